package main

import (
	"fmt"
	"path/filepath"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/sobel-market/livedge/internal/control/provision"
	"github.com/sobel-market/livedge/internal/control/topology"
	"github.com/sobel-market/livedge/internal/testbed/launcher"
)

func init() {
	var outputDirectory string
	var exposeAdmin bool
	command := &cobra.Command{
		Use:   "init TOPOLOGY",
		Short: "Write node configurations and certificates for real machines",
		Long: `Write one directory for each node of a topology file whose regions and sites list
their hosts. Copy a node's directory to its host and run
"livedge node --config DIRECTORY/node.yaml" there. Run again on the same output
directory, init keeps the certificate authority, the secrets, and each node's host,
ports and node.yaml, and issues new certificates. It adds archive, transcode_cores
and --expose-admin to a node.yaml that lacks them, and refuses one that has another
value. An api-token, playback-key or ca.pem that was edited anywhere in the output
directory replaces the other copies there. A deleted copy is restored from the others.`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			layout, err := topology.Load(arguments[0])
			if err != nil {
				return err
			}
			nodes, err := provision.ListNodes(outputDirectory, layout)
			if err != nil {
				return err
			}
			deployment, err := provision.Write(provision.Options{
				Directory: outputDirectory, Nodes: nodes, RoundTrips: layout.RoundTrips, Archive: layout.Archive,
				SeparateMachines: true, ExposeAdmin: exposeAdmin,
			})
			if err != nil {
				return err
			}
			if err := launcher.WriteDescription(outputDirectory, layout, deployment); err != nil {
				return err
			}
			table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
			fmt.Fprintln(table, "NODE\tPEER ADDRESS\tDIRECTORY")
			for _, node := range deployment.Nodes {
				fmt.Fprintf(table, "%s\t%s\t%s\n", node.Name, node.PeerAddress, filepath.Dir(node.ConfigFile))
			}
			for _, change := range deployment.Changes {
				fmt.Fprintf(table, "Set %s. Apply that on the node's host, and restart the node.\n", change)
			}
			fmt.Fprintf(table, "\nThe API token is in %s. Keep %s off the nodes.\n",
				filepath.Join(outputDirectory, provision.APITokenFile), filepath.Join(outputDirectory, provision.CAKeyFile))
			return table.Flush()
		},
	}
	command.Flags().StringVar(&outputDirectory, "output-dir", "livedge-cluster", "directory to write to")
	command.Flags().BoolVar(&exposeAdmin, "expose-admin", false, "serve metrics, health and profiles, which have no authentication, on every interface")
	rootCommand.AddCommand(command)
}
