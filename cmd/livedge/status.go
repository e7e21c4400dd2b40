package main

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/sobel-market/livedge/internal/control/api"
	"github.com/sobel-market/livedge/internal/node/controller"
)

type clusterStatus struct {
	Nodes                 []api.NodeStatus    `json:"nodes"`
	Overview              controller.Overview `json:"overview"`
	ChannelsMissingCopies int                 `json:"channels_missing_copies"`
}

func init() {
	var flags apiFlags
	var asJSON bool
	command := &cobra.Command{
		Use:   "status",
		Short: "Show the health of every site, and fail if a node is not ready or a channel lacks a copy",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			running, err := flags.connect()
			if err != nil {
				return err
			}
			var status clusterStatus
			for path, target := range map[string]any{"/v1/nodes": &status, "/v1/overview": &status.Overview} {
				if err := running.CallAPI(command.Context(), http.MethodGet, path, nil, target); err != nil {
					return err
				}
			}
			failing := slices.DeleteFunc(slices.Clone(status.Nodes), func(node api.NodeStatus) bool { return node.State == api.StateReady })
			if asJSON {
				err = json.NewEncoder(command.OutOrStdout()).Encode(status)
			} else {
				err = printStatus(command.OutOrStdout(), status, failing)
			}
			if err == nil && len(failing) > 0 {
				return fmt.Errorf("%d of %d nodes are not ready", len(failing), len(status.Nodes))
			} else if err == nil && status.ChannelsMissingCopies > 0 {
				return fmt.Errorf("%d channels lack the copy of a removed node: add a regional node in its region, or wait for the repair", status.ChannelsMissingCopies)
			}
			return err
		},
	}
	flags.register(command)
	command.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	rootCommand.AddCommand(command)
}

func printStatus(output io.Writer, status clusterStatus, failing []api.NodeStatus) error {
	readyCounts, nodeCounts := map[string]int{}, map[string]int{}
	for _, node := range status.Nodes {
		if nodeCounts[node.Site]++; node.State == api.StateReady {
			readyCounts[node.Site]++
		}
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "SITE\tSTATE\tNODES READY\tVIEWERS\tP99 DELAY\tPROBLEMS")
	for _, region := range status.Overview.Regions {
		fmt.Fprintf(table, "%s\t%s\t%d/%d\t\t\t%s\n", region.Name, region.State, readyCounts[region.Name], nodeCounts[region.Name], strings.Join(region.Problems, "; "))
		for _, site := range region.Sites {
			fmt.Fprintf(table, "  %s\t%s\t%d/%d\t%d\t%s\t%s\n", site.Name, site.State, readyCounts[site.Name], nodeCounts[site.Name],
				site.CountViewers(), formatDelay("%.0f ms", site.Delay), strings.Join(site.Problems, "; "))
		}
	}
	for _, node := range failing {
		fmt.Fprintf(table, "\n%s is %s. %s", node.Name, strings.ReplaceAll(node.State, "_", " "), strings.Join(slices.Sorted(maps.Values(node.Problems)), "; "))
	}
	fmt.Fprintln(table)
	return table.Flush()
}
