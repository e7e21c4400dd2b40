package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/sobel-market/livedge/internal/control/placement"
	"github.com/sobel-market/livedge/internal/control/plan"
	"github.com/sobel-market/livedge/internal/control/transcoding"
	"github.com/sobel-market/livedge/internal/node/controller"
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
	if reserved := result.Reservation; reserved != nil {
		fmt.Fprintf(table, "Reserved for %d viewers from %s to %s\n", reserved.Viewers, reserved.Start.Local().Format(time.DateTime), reserved.End.Local().Format(time.DateTime))
	}
	fmt.Fprintln(table, formatTranscoding(result.Transcoding))
	for _, region := range result.Regions {
		switch {
		case region.Controller == "":
			fmt.Fprintf(table, "\nRegion %s: no controller answers, so the last plan is in force\n", region.Name)
		case len(region.Sites) == 0:
			fmt.Fprintf(table, "\nRegion %s: no reporting site has the channel\n", region.Name)
		default:
			printRegionPlacement(table, region)
		}
		if len(region.UnreachableSites) > 0 {
			fmt.Fprintln(table, "  Unknown, without a report:", strings.Join(region.UnreachableSites, ", "))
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

// printRegionPlacement prints one column for each site.
func printRegionPlacement(table io.Writer, region controller.RegionPlacement) {
	printRow := func(label string, formatCell func(placement.FeedStatus) any) {
		fmt.Fprint(table, label)
		for _, feed := range region.Sites {
			fmt.Fprint(table, "\t", formatCell(feed))
		}
		fmt.Fprintln(table)
	}
	printRow("\nRegion "+region.Name, func(feed placement.FeedStatus) any { return feed.Site })
	printRow("  viewers", func(feed placement.FeedStatus) any { return formatViewers(feed.Playback) })
	printRow("  placement", func(feed placement.FeedStatus) any {
		return fmt.Sprintf("%s (%s)", formatAssignment(feed.Assignment), feed.Reason)
	})
	printRow("  gain and cost", func(feed placement.FeedStatus) any { return formatGain(feed) })
	for _, hop := range slices.MaxFunc(region.Sites, func(a, b placement.FeedStatus) int { return len(a.Waterfall) - len(b.Waterfall) }).Waterfall {
		printRow("  "+hop.Name, func(feed placement.FeedStatus) any { return formatHop(feed, hop.Name) })
	}
	printRow("  p99 delay in players", func(feed placement.FeedStatus) any { return formatDelay("%7.1f ms", feed.Delay) })
	printRow("  estimate for stock LL-HLS", func(feed placement.FeedStatus) any { return formatDelay("%7.1f ms", feed.HLSDelay) })
	printRow("  prediction error", func(feed placement.FeedStatus) any { return fmt.Sprintf("%+7.1f ms", feed.PredictionError) })
	fmt.Fprintln(table, "  saved against cut 4, whole parts and no cap"+strings.Repeat("\t", len(region.Sites)))
	printRow("    age at the site", func(feed placement.FeedStatus) any { return fmt.Sprintf("%+7.1f ms", feed.Gain.Age) })
	printRow("    delay in players", func(feed placement.FeedStatus) any { return fmt.Sprintf("%+7.1f ms", feed.Gain.Delay) })
	printRow("    edge CPU", func(feed placement.FeedStatus) any { return fmt.Sprintf("%+7.2f millicores", 1000*feed.Gain.EdgeCPU) })
	printRow("    regional CPU", func(feed placement.FeedStatus) any {
		return fmt.Sprintf("%+7.2f millicores", 1000*feed.Gain.RegionalCPU)
	})
	printRow("    backhaul", func(feed placement.FeedStatus) any { return fmt.Sprintf("%+7d kbit/s", feed.Gain.Backhaul/1000) })
	for index, form := range region.Sites[0].Forms {
		printRow("  predicted at "+formatAssignment(plan.Assignment{Cut: form.Cut, ChunkMilliseconds: form.ChunkMilliseconds}), func(feed placement.FeedStatus) any {
			predicted := feed.Forms[index]
			return fmt.Sprintf("%7.1f ms, %.0f%% late, %.1f millicores, %d kbit/s", predicted.Delay, 100*predicted.LateShare, 1000*predicted.EdgeCPU, predicted.Backhaul/1000)
		})
	}
	if len(region.JoinSites) > 0 {
		fmt.Fprintln(table, "  Joins are steered to", strings.Join(region.JoinSites, ", "))
	}
}

// formatGain returns what a streamed feed gains and costs against whole parts, or what single frames would for any other.
func formatGain(feed placement.FeedStatus) string {
	if feed.IsStreamed() {
		return fmt.Sprintf("gains %.0f ms for %.4f edge cores", feed.Gain.Delay, -feed.Gain.EdgeCPU)
	}
	return fmt.Sprintf("single frames would gain %.0f ms for %.4f edge cores", feed.FramesGain.Delay, -feed.FramesGain.EdgeCPU)
}

// formatDelay applies format to a delay that is known.
func formatDelay(format string, delay *float64) string {
	if delay == nil {
		return "unknown"
	}
	return fmt.Sprintf(format, *delay)
}

// formatViewers returns a count for each rung, such as "2 audio_only, 5 v0".
func formatViewers(playback placement.Playback) string {
	var counts []string
	for _, rung := range slices.Sorted(maps.Keys(playback.Viewers)) {
		counts = append(counts, fmt.Sprint(playback.Viewers[rung], " ", rung))
	}
	return cmp.Or(strings.Join(counts, ", "), "0")
}

// formatHop returns the delay of the hop called name, with its tier if it is a stage.
func formatHop(feed placement.FeedStatus, name string) string {
	text := "unknown"
	for _, hop := range feed.Waterfall {
		if hop.Name == name {
			text = fmt.Sprintf("%7.1f ms", hop.Delay)
		}
	}
	for _, stage := range feed.Stages {
		if stage.Name == name {
			text = fmt.Sprintf("%7.3f ms, %s", stage.Delay, stage.Tier)
		}
	}
	return text
}

func formatAssignment(assignment plan.Assignment) string {
	text := fmt.Sprint("cut ", assignment.Cut)
	if !assignment.IsStreamed() {
		text += ", whole parts"
	} else if assignment.ChunkMilliseconds > 0 {
		text += fmt.Sprintf(", chunks of %d ms", assignment.ChunkMilliseconds)
	}
	switch assignment.RenditionCap {
	case 0:
		return text
	case plan.LowestRendition:
		return text + ", lowest rendition"
	case plan.AudioOnly:
		return text + ", audio only"
	}
	return fmt.Sprintf("%s, at most v%d", text, assignment.RenditionCap)
}

func formatTranscoding(status transcoding.Status) string {
	text := fmt.Sprintf("Transcoding (%s): %s", status.Mode, status.State)
	if status.Node != "" {
		text += " on " + status.Node
	}
	for _, rendition := range status.Renditions {
		text += fmt.Sprintf(", %dx%d at %d kbit/s", rendition.Width, rendition.Height, rendition.Bitrate/1000)
	}
	if status.Cores > 0 {
		text += fmt.Sprintf(", %.2f cores", status.Cores)
	}
	if status.State == transcoding.StateRunning {
		text += fmt.Sprintf(", %.1f ms", status.DelayMilliseconds)
	}
	if status.UnderservedViewers > 0 {
		text += fmt.Sprintf(", underserved viewers: %d", status.UnderservedViewers)
	}
	if status.Reason != "" {
		text += " (" + status.Reason + ")"
	}
	return text
}
