package main

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"strconv"
	"strings"
	"time"
	"unicode"

	"github.com/spf13/cobra"

	"github.com/sobel-market/livedge/client"
)

var watchProtocols = map[string]client.Protocol{"push": client.ProtocolPush, "push-single": client.ProtocolPushSingle, "hls": client.ProtocolHLS}

func init() {
	var options client.ViewerOptions
	var protocolName, caFile string
	var duration time.Duration
	command := &cobra.Command{
		Use:   "watch CHANNEL --edge URL",
		Short: "Play a channel without a display, and print its rung and delay",
		Long: "Play a channel without a display. Prints the rung and the delay from capture each second, and each\n" +
			"gap, failover and timed event. A private channel needs its playback token in LIVEDGE_PLAYBACK_TOKEN.",
		Example: "  livedge watch ch0 --edge http://127.0.0.1:8080 --duration 10s",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			protocol, ok := watchProtocols[protocolName]
			if !ok {
				return fmt.Errorf("--protocol %q must be push, push-single or hls", protocolName)
			}
			options.Channel, options.Protocol, options.Token = arguments[0], protocol, os.Getenv("LIVEDGE_PLAYBACK_TOKEN")
			var err error
			if options.TLSConfig, err = loadClientTLS(caFile); err != nil {
				return err
			}
			ctx, cancel := limitDuration(command.Context(), duration)
			defer cancel()
			return watchChannel(ctx, options, command.OutOrStdout())
		},
	}
	command.Flags().StringSliceVar(&options.EdgeURLs, "edge", nil, "base URL of an edge node; repeat it for fallbacks")
	command.Flags().StringVar(&caFile, "ca-file", "", caFileUsage)
	command.Flags().StringVar(&protocolName, "protocol", "push", "push, push-single or hls")
	command.Flags().DurationVar(&duration, "duration", 0, "stop after this long (default: at the end of the show)")
	cobra.CheckErr(command.MarkFlagRequired("edge"))
	rootCommand.AddCommand(command)
}

// escapeUnprintable replaces line breaks, terminal escapes and direction marks with their Go escapes.
func escapeUnprintable(text string) string {
	var escaped strings.Builder
	for _, character := range text {
		if quoted := strconv.QuoteRuneToGraphic(character); strconv.IsGraphic(character) {
			escaped.WriteRune(character)
		} else {
			escaped.WriteString(quoted[1 : len(quoted)-1])
		}
	}
	return escaped.String()
}

// formatEvent quotes an ID or a type that would read as several fields.
func formatEvent(event client.TimedEvent) string {
	quote := func(field string) string {
		if strings.ContainsFunc(field, unicode.IsSpace) || strings.HasPrefix(field, `"`) {
			return strconv.Quote(field)
		}
		return field
	}
	return fmt.Sprintf("%s %s %s", quote(event.ID), quote(event.Type), event.Data)
}

// watchChannel prints what a viewer plays. It fails if nothing has played.
func watchChannel(ctx context.Context, options client.ViewerOptions, output io.Writer) error {
	printLine := func(format string, arguments ...any) {
		fmt.Fprintf(output, "%s  %s\n", time.Now().Format("15:04:05.000"), escapeUnprintable(fmt.Sprintf(format, arguments...)))
	}
	rung := client.RungHold
	var printedAt time.Time
	options.Trace = client.ViewerTrace{
		OnResponse: func(response client.ViewerResponse) {
			switch {
			case ctx.Err() != nil:
			case response.Err != nil:
				printLine("%s request failed: %v", response.Kind, response.Err)
			case response.Status != http.StatusOK:
				printLine("%s request to %s: status %d %s", response.Kind, response.EdgeURL, response.Status, response.Refusal)
			}
		},
		OnState: func(edgeURL string, degraded bool) { printLine("edge %s, degraded: %t", edgeURL, degraded) },
		OnGap:   func(gap client.ViewerGap) { printLine("gap on %s from part %d: %s", gap.Track, gap.From, gap.Cause) },
		OnRung: func(next client.Rung, _ time.Time) {
			rung = next
			printLine("rung %s", rung)
		},
		OnTimedEvent: func(event client.TimedEvent) { printLine("event %s", formatEvent(event)) },
		OnPlayed: func(played client.ViewerPlayed) {
			if rung != client.RungHold && played.Start.Sub(printedAt) >= time.Second {
				printedAt = played.Start
				printLine("%s, part %d, delay %d ms", rung, played.Index, played.Delay.Milliseconds())
			}
		},
	}
	viewer, err := client.NewViewer(options)
	if err != nil {
		return err
	}
	if err := viewer.Run(ctx); err != nil {
		return err
	}
	if printedAt.IsZero() {
		return fmt.Errorf("channel %s played no live media", options.Channel)
	}
	return nil
}
