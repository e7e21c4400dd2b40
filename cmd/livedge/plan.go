package main

import (
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/sobel-market/livedge/internal/control/placement"
	"github.com/sobel-market/livedge/internal/control/topology"
)

func init() {
	workload := placement.DefaultWorkload()
	var asJSON bool
	command := &cobra.Command{
		Use:   "plan TOPOLOGY",
		Short: "Size a topology offline with the placement solver",
		Long: `Place a workload on a topology file with the controllers' solver and default
costs, and print what each edge site would need and deliver. A site without
limits shows what the workload needs.`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			layout, err := topology.Load(arguments[0])
			if err != nil {
				return err
			}
			sizings, err := placement.SizeTopology(layout, workload)
			if err != nil {
				return err
			}
			if asJSON {
				return json.NewEncoder(command.OutOrStdout()).Encode(sizings)
			}
			return printSizings(command.OutOrStdout(), sizings)
		},
	}
	flags := command.Flags()
	flags.IntVar(&workload.ChannelCount, "channels", workload.ChannelCount, "number of live channels")
	flags.IntVar(&workload.ViewerCount, "viewers", workload.ViewerCount, "number of viewers")
	flags.Float64Var(&workload.ZipfExponent, "zipf", workload.ZipfExponent, "exponent of the channels' popularity; 0 is uniform")
	flags.Float64SliceVar(&workload.LadderKbps, "ladder", nil, "video bitrates in kbit/s, highest first (default 2500,1200,500)")
	flags.Float64Var(&workload.AudioKbps, "audio", workload.AudioKbps, "audio bitrate in kbit/s")
	flags.Float64Var(&workload.HLSShare, "hls-share", workload.HLSShare, "fraction of viewers on LL-HLS")
	flags.Float64Var(&workload.LowerShare, "lower-share", workload.LowerShare, "fraction of viewers on the renditions below the top one")
	flags.BoolVar(&workload.JoinsAnyNode, "any-node", false, "viewers join any node of a site, and not the one that /edges names for their channel")
	flags.StringVar(&workload.Strategy, "strategy", "", "fixed placement strategy in place of the solver; all-regional sizes for whole parts")
	flags.Float64Var(&workload.Budget, "budget-ms", workload.Budget, "p99 delay budget")
	flags.Float64Var(&workload.Uplink, "uplink-ms", workload.Uplink, "delay of a host's encoder and uplink")
	flags.Float64Var(&workload.LastMileRoundTrip, "last-mile-ms", workload.LastMileRoundTrip, "round-trip time between a viewer and its site")
	flags.BoolVar(&asJSON, "json", false, "print JSON")
	rootCommand.AddCommand(command)
}

func printSizings(output io.Writer, sizings []placement.RegionSizing) error {
	formatUse := func(resource placement.Resource, unit float64) string {
		if resource.Limit == 0 {
			return fmt.Sprintf("%.1f", resource.Used/unit)
		}
		return fmt.Sprintf("%.1f of %.1f", resource.Used/unit, resource.Limit/unit)
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "SITE\tVIEWERS\tP99 MS\tLATE\tCAPPED\tAUDIO ONLY\tBUSY CORES\tNEEDED CORES\tMEMORY GIB\tBACKHAUL MBIT/S\tEGRESS GBIT/S\tDELAYED CHANNELS\tOVERLOADED")
	for _, region := range sizings {
		for _, site := range region.Sites {
			fmt.Fprintf(table, "%s\t%d\t%.0f\t%d\t%d\t%d\t%s\t%.1f\t%s\t%s\t%s\t%d\t%s\n", site.Name, site.Viewers, site.Delay, site.LateViewers, site.CappedViewers, site.AudioOnlyViewers,
				formatUse(site.Resources["cpu"], 1), site.NeededCores, formatUse(site.Resources["memory"], 1<<30), formatUse(site.Resources["backhaul"], 1e6),
				formatUse(site.Resources["egress"], 1e9), site.DelayedFeeds, strings.Join(site.Overloaded, ", "))
		}
	}
	fmt.Fprintln(table, "\nREGION\tRELAY CORES\tREPLICA CORES\tSOLVER GAP")
	for _, region := range sizings {
		fmt.Fprintf(table, "%s\t%.1f\t%.1f\t%.2f%%\n", region.Region, region.RelayCPU, region.ReplicaCPU, 100*region.SolverGap)
	}
	return table.Flush()
}
