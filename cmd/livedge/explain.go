package main

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/sobel-market/livedge/internal/node/controller"
	"github.com/sobel-market/livedge/internal/placement"
	"github.com/sobel-market/livedge/internal/plan"
)

func init() {
	var api apiFlags
	var asJSON bool
	command := &cobra.Command{
		Use:   "explain CHANNEL",
		Short: "Show a channel's placement, its measured delay and the reason for it",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			running, err := api.connect()
			if err != nil {
				return err
			}
			var result controller.ChannelPlacement
			if err := running.CallAPI(command.Context(), http.MethodGet, "/v1/channels/"+url.PathEscape(arguments[0])+"/placement", nil, &result); err != nil {
				return err
			}
			if asJSON {
				return json.NewEncoder(command.OutOrStdout()).Encode(result)
			}
			return printPlacement(command.OutOrStdout(), result)
		},
	}
	api.register(command)
	command.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	rootCommand.AddCommand(command)
}

func printPlacement(output io.Writer, result controller.ChannelPlacement) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "Channel %s: budget %d ms, priority %d\n", result.Channel, result.Budget, result.Priority)
	if result.Pin != nil {
		fmt.Fprintln(table, "Pinned to", formatAssignment(result.Pin.Assignment), strings.Join(result.Pin.Sites, " "))
	}
	for _, region := range result.Regions {
		switch {
		case region.Controller == "":
			fmt.Fprintf(table, "\nRegion %s: no controller answers, so the last plan is in force\n", region.Name)
		case len(region.Sites) == 0:
			fmt.Fprintf(table, "\nRegion %s: no viewers\n", region.Name)
		case len(region.JoinSites) > 0:
			fmt.Fprintf(table, "\nRegion %s steers joins to %s\n", region.Name, strings.Join(region.JoinSites, ", "))
		}
		for _, feed := range region.Sites {
			printFeed(table, region.Name, feed)
		}
	}
	if len(result.Moves) > 0 {
		fmt.Fprintln(table, "\nRecent moves")
	}
	const shownMoveCount = 10
	for _, move := range result.Moves[:min(len(result.Moves), shownMoveCount)] {
		fmt.Fprintf(table, "  %s\t%s\t%s to %s\t%s\n", move.Time.Local().Format(time.TimeOnly), move.Site, formatAssignment(move.From), formatAssignment(move.To), move.Reason)
	}
	return table.Flush()
}

func printFeed(table io.Writer, region string, feed placement.FeedStatus) {
	viewerCount := 0
	for _, count := range feed.Viewers {
		viewerCount += count
	}
	fmt.Fprintf(table, "\nSite %s in %s: %d viewers, p99 %.0f ms, %s (reason: %s)\n", feed.Site, region, viewerCount, feed.Delay, formatAssignment(feed.Assignment), feed.Reason)
	tiers := map[string]string{}
	for _, stage := range feed.Stages {
		tiers[stage.Name] = " (" + stage.Tier + ")"
	}
	total := 0.0
	fmt.Fprintln(table, "  STEP\t     MS\t  TOTAL")
	for _, hop := range feed.Waterfall {
		total += hop.Delay
		fmt.Fprintf(table, "  %s%s\t%7.2f\t%7.0f\n", hop.Name, tiers[hop.Name], hop.Delay, total)
	}
	fmt.Fprintln(table, "\n  OPTION\tP99 MS\tWITHIN BUDGET\tEDGE MILLICORES\tBACKHAUL KBIT/S")
	for _, option := range feed.Options {
		fmt.Fprintf(table, "  cut %d\t%.0f\t%t\t%.2f\t%d\n", option.Cut, option.Delay, option.WithinBudget, option.EdgeCPU*1000, option.Backhaul/1000)
	}
}

func formatAssignment(assignment plan.Assignment) string {
	switch assignment.RenditionCap {
	case 0:
		return fmt.Sprint("cut ", assignment.Cut)
	case plan.AudioOnly:
		return fmt.Sprintf("cut %d, audio only", assignment.Cut)
	}
	return fmt.Sprintf("cut %d, at most v%d", assignment.Cut, assignment.RenditionCap)
}
