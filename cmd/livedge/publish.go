package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/sobel-market/livedge/client"
	"github.com/sobel-market/livedge/internal/ingest/gateway"
	"github.com/sobel-market/livedge/internal/ingest/source"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/testbed/host"
)

const streamKeyVariable = "LIVEDGE_STREAM_KEY"

type publishFlags struct {
	urls                  []string
	caFile, listenAddress string
	duration              time.Duration
	videoKilobits         []int
	audioKilobits         int
	host                  host.Options
}

func init() {
	var flags publishFlags
	command := &cobra.Command{
		Use:   "publish --url URL (--channel ID | --listen ADDRESS)",
		Short: "Publish a synthetic show, or run a gateway for a local RTMP encoder",
		Long: `Publish a synthetic show, or run a gateway for a local RTMP encoder.

With --listen, an encoder publishes to rtmp://ADDRESS/live/CHANNEL?key=STREAM_KEY.
The gateway resends its frames until they are saved, so a failover loses none.`,
		Example: `  livedge publish --url livedge://eu.example.com:5935 --channel ch0 --key "$STREAM_KEY"
  livedge publish --url livedge://eu.example.com:5935 --listen 127.0.0.1:1935`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return runPublish(command, flags) },
	}
	set := command.Flags()
	set.StringSliceVar(&flags.urls, "url", nil, "a regional node's livedge:// `URL`, repeatable; a synthetic host also takes rtmp:// or rtmps://")
	set.StringVar(&flags.caFile, "ca-file", "", caFileUsage)
	set.StringVar(&flags.listenAddress, "listen", "", "run a gateway that accepts RTMP on this `host:port`")
	set.StringVar(&flags.host.Publisher.Channel, "channel", "", "the channel `ID` of the synthetic show")
	set.StringVar(&flags.host.Publisher.StreamKey, "key", "", "the channel's stream `key` (default: $"+streamKeyVariable+")")
	set.DurationVar(&flags.duration, "duration", 0, "stop after this time (default: when interrupted)")
	set.IntSliceVar(&flags.videoKilobits, "video-kbps", []int{2500, 1200, 500}, "the synthetic renditions' bitrates, from the top down")
	set.IntVar(&flags.audioKilobits, "audio-kbps", 64, "the synthetic audio's bitrate, or 0 for none")
	set.Float64Var(&flags.host.Source.FrameRate, "frame-rate", 30, "the synthetic video's frames per second")
	set.DurationVar(&flags.host.Source.KeyframeInterval, "keyframe-interval", time.Second, "the synthetic video's keyframe interval")
	set.BoolVar(&flags.host.EndShow, "end-show", true, "end the synthetic show on exit, instead of after the reconnect window")
	cobra.CheckErr(command.MarkFlagRequired("url"))
	command.MarkFlagsOneRequired("channel", "listen")
	command.MarkFlagsMutuallyExclusive("channel", "listen")
	rootCommand.AddCommand(command)
}

func runPublish(command *cobra.Command, flags publishFlags) error {
	ctx, cancel := limitDuration(command.Context(), flags.duration)
	defer cancel()
	logger := slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
	options := &flags.host.Publisher
	options.URLs, options.StreamKey = flags.urls, cmp.Or(options.StreamKey, os.Getenv(streamKeyVariable))
	options.OnOrigin = func(url string) { logger.Info("publishing", "origin", url) }
	options.OnConnectionError = func(url string, err error) { logger.Warn("connection failed", "url", url, "error", err) }
	var err error
	if options.TLSConfig, err = loadClientTLS(flags.caFile); err != nil {
		return err
	}
	if flags.listenAddress != "" {
		return runGateway(ctx, command, flags.listenAddress, *options, logger)
	}
	return runSyntheticHost(ctx, command, flags)
}

func runGateway(ctx context.Context, command *cobra.Command, address string, options client.PublisherOptions, logger *slog.Logger) error {
	for _, url := range options.URLs {
		if !strings.HasPrefix(url, "livedge://") {
			return errors.New("a gateway's --url must start with livedge://")
		}
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	fmt.Fprintf(command.OutOrStdout(), "Publish to rtmp://%s/live/CHANNEL?key=STREAM_KEY\n", listener.Addr())
	relay := gateway.Gateway{Logger: logger, Authorize: func(_ context.Context, request source.Request) (client.PublisherOptions, error) {
		streamOptions := options
		streamOptions.Channel, streamOptions.StreamKey = request.Channel, request.StreamKey
		return streamOptions, nil
	}}
	gateway.Serve(ctx, listener, relay.ServeConn)
	return nil
}

func runSyntheticHost(ctx context.Context, command *cobra.Command, flags publishFlags) error {
	options := flags.host
	if options.Publisher.StreamKey == "" {
		return errors.New("--key or $" + streamKeyVariable + " is required")
	}
	if strings.HasPrefix(flags.urls[0], "rtmp") {
		options.RTMPURLs = flags.urls
	}
	for _, kilobits := range flags.videoKilobits {
		options.Source.VideoBitrates = append(options.Source.VideoBitrates, kilobits*1000)
	}
	options.Source.AudioBitrate = flags.audioKilobits * 1000
	var publisher *client.Publisher
	options.OnStart = func(started *client.Publisher) { publisher = started }
	err := host.Run(ctx, options)
	if publisher != nil {
		stats := publisher.Stats()
		for track, written := range stats.WrittenFrames {
			if written > 0 {
				fmt.Fprintf(command.OutOrStdout(), "%s: %d of %d frames saved\n", media.Track(track), stats.SavedFrames[track], written)
			}
		}
	}
	return err
}
