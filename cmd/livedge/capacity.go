package main

import (
	"fmt"
	"runtime"
	"time"

	"github.com/spf13/cobra"

	"github.com/sobel-market/livedge/internal/control/config"
	"github.com/sobel-market/livedge/internal/testbed/capacity"
)

func init() {
	var options capacity.Options
	var coreCount int
	command := &cobra.Command{
		Use:   "capacity SERVER/PROTOCOL/TRANSPORT[@VIEWERS]...",
		Short: "Measure the viewers that an edge carries on this machine",
		Long: `Start a cluster on loopback, pin one server to its own cores and add viewers until
their delay passes the limit. Linux only; the machine should be otherwise idle.

  SERVER     livedge, net-http, baseline, floor, nginx, varnish or mediamtx
  PROTOCOL   hls, push (whole parts), frames (push with single frames) or webrtc (mediamtx)
  TRANSPORT  http1, http1-tls, http2-tls or udp (webrtc)
  VIEWERS    where the search starts`,
		Example: "  livedge capacity livedge/hls/http2-tls nginx/hls/http2-tls",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := config.ValidateSafeguards(options.DisabledSafeguards); err != nil {
				return fmt.Errorf("--disable: %w", err)
			}
			for _, argument := range arguments {
				parsed, err := capacity.ParseCase(argument)
				if err != nil {
					return err
				}
				options.Cases = append(options.Cases, parsed)
			}
			if !command.Flags().Changed("server-cpus") {
				for cpu := range runtime.NumCPU() {
					if cpu < runtime.NumCPU()-coreCount {
						options.LoadCores = append(options.LoadCores, cpu)
					} else {
						options.ServerCores = append(options.ServerCores, cpu)
					}
				}
			}
			options.Progress = command.ErrOrStderr()
			results, err := capacity.Run(command.Context(), options)
			for _, result := range results {
				for _, measurement := range result.Rounds {
					fmt.Fprintf(command.OutOrStdout(), "%-25s %s\n", result.Case, measurement)
				}
			}
			return err
		},
	}
	flags := command.Flags()
	flags.IntVar(&coreCount, "cores", 1, "number of cores for the server; the load gets the others")
	flags.IntSliceVar(&options.ServerCores, "server-cpus", nil, "CPU numbers for the server, in place of --cores")
	flags.IntSliceVar(&options.LoadCores, "load-cpus", nil, "CPU numbers for the viewers and the cluster")
	flags.IntVar(&options.Rounds, "rounds", 3, "number of times that the list of cases is run")
	flags.IntVar(&options.ChannelCount, "channels", 20, "number of channels, with Zipf popularity")
	flags.IntVar(&options.VideoBitrate, "video-bitrate", 1_200_000, "in bit/s")
	flags.DurationVar(&options.MaxDelay, "max-delay", 500*time.Millisecond, "limit on the p99 time from the host's sending of a part's last frame to the part's arrival")
	flags.DurationVar(&options.Window, "window", 4*time.Second, "length of each measurement")
	flags.IntVar(&options.FixedWindows, "fixed-windows", 0, "measure VIEWERS viewers this many times, without searching")
	flags.DurationVar(&options.SessionLength, "session-length", 0, "mean time after which a new viewer replaces one (default never)")
	flags.IntVar(&options.BurstViewerCount, "burst", 0, "further push viewers that join in the first second of each window")
	flags.StringVar(&options.BaselineBinary, "baseline", "", "livedge executable for the server called baseline")
	flags.StringSliceVar(&options.DisabledSafeguards, "disable", nil, "safeguards to switch off, such as write_coalescing")
	command.MarkFlagsRequiredTogether("server-cpus", "load-cpus")
	command.AddCommand(&cobra.Command{
		Use: "floor UPSTREAM PLAIN_ADDRESS TLS_ADDRESS CERTIFICATE_FILE KEY_FILE", Hidden: true, Args: cobra.ExactArgs(5),
		RunE: func(command *cobra.Command, arguments []string) error {
			return capacity.ServeFloor(command.Context(), capacity.FloorOptions{
				Upstream: arguments[0], PlainAddress: arguments[1], TLSAddress: arguments[2], CertificateFile: arguments[3], KeyFile: arguments[4],
			})
		},
	})
	rootCommand.AddCommand(command)
}
