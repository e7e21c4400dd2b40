package main

import (
	"fmt"
	"io"
	"os"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/topology"
	"github.com/sobel-market/livedge/internal/testbed/demo"
	"github.com/sobel-market/livedge/internal/testbed/launcher"
)

func init() {
	var options launcher.Options
	var topologyFile string
	var noDemo bool
	command := &cobra.Command{
		Use:   "up",
		Short: "Start a whole cluster on loopback",
		Long: `Start a cluster on loopback, one process a node, with emulated link delays and a
few synthetic channels and viewers. SIGINT or SIGTERM stops every process. A node
that ends is not restarted.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if topologyFile != "" {
				if options.Topology, err = topology.Load(topologyFile); err != nil {
					return err
				}
			}
			if options.StateDirectory == "" {
				if options.StateDirectory, err = os.MkdirTemp("", "livedge-"); err != nil {
					return err
				}
				defer os.RemoveAll(options.StateDirectory)
			}
			command.PrintErrln("Starting the cluster in", options.StateDirectory)
			running, err := launcher.Start(command.Context(), options)
			if err != nil {
				return err
			}
			defer running.Stop()
			if noDemo {
				printClusterURLs(command.OutOrStdout(), running, nil)
				<-command.Context().Done()
				return nil
			}
			shows, err := demo.Prepare(command.Context(), running)
			if err != nil {
				return err
			}
			printClusterURLs(command.OutOrStdout(), running, shows)
			return shows.Run(command.Context())
		},
	}
	command.Flags().StringVar(&topologyFile, "topology", "", "topology file (default 3 regions and 6 edge sites)")
	command.Flags().StringVar(&options.StateDirectory, "state-dir", "", "directory for data, logs and cluster.json, kept for the next start (default a temporary one)")
	command.Flags().IntVar(&options.HostCount, "hosts", 0, "number of hosts that livedge bench --cluster will run, if over 500; it sizes the link emulator")
	command.Flags().StringVar(&options.Archive, "archive", "", "file:///DIRECTORY or s3://BUCKET/PREFIX to which every show is copied, kept for the next start")
	command.Flags().BoolVar(&noDemo, "no-demo", false, "start no synthetic channels or viewers")
	rootCommand.AddCommand(command)
}

// printClusterURLs prints placeholders for the channel if shows is nil.
func printClusterURLs(output io.Writer, running *launcher.Cluster, shows *demo.Demo) {
	edgeURL := running.WithRole(cluster.RoleEdge)[0].HTTPURL
	watched, publishURL := "CHANNEL", running.WithRole(cluster.RoleRegional)[0].RTMPURL+"/live/CHANNEL?key=STREAM_KEY"
	pageURL := "the publish_url in the response to POST /v1/channels"
	if shows != nil {
		watched, publishURL, pageURL = shows.Channels[0].ID, shows.OpenChannel.RTMPURLs[0], shows.OpenChannel.PublishURL
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	defer table.Flush()
	fmt.Fprintf(table, "Console\t%s\n", running.ConsoleURL)
	fmt.Fprintf(table, "Player\t%s/watch/%s\n", edgeURL, watched)
	fmt.Fprintf(table, "LL-HLS\t%s/live/%s/index.m3u8\n", edgeURL, watched)
	fmt.Fprintf(table, "Publish\t%s\n", publishURL)
	if pageURL != "" {
		fmt.Fprintf(table, "Go live\t%s\n", pageURL)
	}
	if shows != nil {
		fmt.Fprintf(table, "\tand watch it at %s/watch/%s\n", edgeURL, shows.OpenChannel.ID)
	}
	fmt.Fprintf(table, "Explain\tlivedge explain %s --state-dir %s\n", watched, running.StateDirectory)
	fmt.Fprintln(table, "Press Ctrl+C to stop.")
}
