package main

import (
	"errors"
	"os"

	"github.com/spf13/cobra"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/config"
	"github.com/sobel-market/livedge/internal/control/topology"
	"github.com/sobel-market/livedge/internal/system/threads"
	"github.com/sobel-market/livedge/internal/testbed/emulator"
)

func init() {
	var options emulator.Options
	var topologyFile, membersFile string
	command := &cobra.Command{
		Use:   "emulate",
		Short: "Run the link emulator, as up and bench do",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if topologyFile == "" || membersFile == "" {
				return errors.New("--topology and --members are required")
			}
			if options.Topology, err = topology.Load(topologyFile); err != nil {
				return err
			}
			var membership cluster.MembersFile
			if err := config.DecodeFile(membersFile, &membership); err != nil {
				return err
			}
			binary, err := os.Executable()
			if err != nil {
				return err
			}
			options.Nodes, options.WorkerCommand = membership.Nodes, []string{binary, "emulate", "worker"}
			server, err := emulator.Start(command.Context(), options)
			if err != nil {
				return err
			}
			command.Printf("SOCKS5 on %s, control API at %s\n", server.ProxyAddress, server.ControlURL)
			threads.Adapt(command.Context())
			<-command.Context().Done()
			return nil
		},
	}
	command.Flags().StringVar(&topologyFile, "topology", "", "topology file, for delays and backhaul caps")
	command.Flags().StringVar(&membersFile, "members", "", "members file, for the nodes' addresses")
	command.Flags().StringVar(&options.ProxyAddress, "proxy", "127.0.0.1:0", "address of the SOCKS5 listener, which does not authenticate")
	command.Flags().StringVar(&options.ControlAddress, "control", "127.0.0.1:0", "address of the control API, which does not authenticate")
	command.Flags().IntVar(&options.HostCount, "hosts", 0, "expected number of hosts; each 500 get an emulator process")
	command.AddCommand(&cobra.Command{
		Use:    "worker",
		Hidden: true,
		RunE: func(command *cobra.Command, _ []string) error {
			go threads.Adapt(command.Context())
			return emulator.RunWorker(command.Context())
		},
	})
	command.AddCommand(&cobra.Command{
		Use:   "packets -- COMMAND [ARGUMENT...]",
		Short: "Run a command whose cluster loses real packets (requires root)",
		Long: `Run COMMAND, such as "livedge bench", in a new network namespace. There the emulator
forwards the nodes' packets through a TUN device, so that the kernel's TCP meets
real loss and real queues. The cluster is reachable only from that namespace.`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return emulator.RunWithPackets(command.Context(), arguments[0], arguments[1:]...)
		},
	})
	rootCommand.AddCommand(command)
}
