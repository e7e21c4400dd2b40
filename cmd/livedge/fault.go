package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/sobel-market/livedge/internal/testbed/emulator"
	"github.com/sobel-market/livedge/internal/testbed/launcher"
)

func init() {
	command := &cobra.Command{
		Use:   "fault",
		Short: "Inject and remove faults in a cluster started by up",
		Long: `Inject and remove link and node faults in a cluster started by "livedge up".

TARGET is node/NAME, site/NAME, region/NAME or role/NAME. A link fault applies to the
links that cross the target's boundary, and a node fault to each of its nodes.`,
		Example: `  livedge fault degrade site/london --delay 100ms --loss 0.03 --mbps 2
  livedge fault partition region/eu-west --for 10s
  livedge fault heal
  livedge fault kill site/us-east
  livedge fault restart site/us-east --disk empty`,
		// Without Args and RunE, a misspelled subcommand prints the help and succeeds.
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.PersistentFlags().String("state-dir", "", `state directory of "livedge up" (default $LIVEDGE_STATE_DIR)`)
	command.AddCommand(newLinkFaultCommand("degrade", "Add delay, jitter, loss or a shared cap to links"))
	command.AddCommand(newLinkFaultCommand("partition", "Silently stop the traffic of links"))
	command.AddCommand(&cobra.Command{
		Use:   "heal [ID]",
		Short: "Remove one link fault, or all",
		Args:  cobra.MaximumNArgs(1),
		RunE:  withAttachedCluster(healFault),
	})
	command.AddCommand(&cobra.Command{
		Use:   "list",
		Short: "Print the link faults, one JSON object a line",
		Args:  cobra.NoArgs,
		RunE: withAttachedCluster(func(command *cobra.Command, attached *launcher.Cluster, _ string) error {
			faults, err := emulator.Client{URL: attached.EmulatorURL}.ListFaults(command.Context())
			for _, fault := range faults {
				err = errors.Join(err, json.NewEncoder(command.OutOrStdout()).Encode(fault))
			}
			return err
		}),
	})
	for action, summary := range map[launcher.Action]string{
		launcher.ActionKill:         "End nodes with SIGKILL",
		launcher.ActionStop:         "End nodes with SIGTERM",
		launcher.ActionPause:        "Suspend nodes",
		launcher.ActionResume:       "Continue suspended nodes",
		launcher.ActionRestart:      "Start nodes again, on an intact, empty or earlier disk",
		launcher.ActionSnapshotDisk: "Copy the nodes' data for restart --disk earlier",
		launcher.ActionLimitCPU:     "Limit the nodes' CPU",
	} {
		command.AddCommand(newNodeFaultCommand(action, summary))
	}
	rootCommand.AddCommand(command)
}

// healFault removes the link fault called id, or every link fault if id is empty.
func healFault(command *cobra.Command, attached *launcher.Cluster, id string) error {
	links := emulator.Client{URL: attached.EmulatorURL}
	faults, err := links.ListFaults(command.Context())
	if err != nil {
		return err
	}
	if id != "" && !slices.ContainsFunc(faults, func(fault emulator.Fault) bool { return fault.ID == id }) {
		return fmt.Errorf(`no fault has ID %q: "livedge fault list" prints the IDs`, id)
	}
	return links.RemoveFault(command.Context(), id)
}

// withAttachedCluster passes run the cluster in --state-dir and the command's argument, if any.
func withAttachedCluster(run func(command *cobra.Command, attached *launcher.Cluster, argument string) error) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, arguments []string) error {
		directory := cmp.Or(command.Flag("state-dir").Value.String(), os.Getenv("LIVEDGE_STATE_DIR"))
		if directory == "" {
			return errors.New("set --state-dir or LIVEDGE_STATE_DIR")
		}
		attached, err := launcher.Attach(directory)
		if err != nil {
			return err
		}
		return run(command, attached, strings.Join(arguments, ""))
	}
}

func newLinkFaultCommand(kind, summary string) *cobra.Command {
	fault := emulator.Fault{Conditions: emulator.Conditions{Partition: kind == "partition"}}
	command := &cobra.Command{
		Use:   kind + " TARGET",
		Short: summary,
		Args:  cobra.ExactArgs(1),
		RunE: withAttachedCluster(func(command *cobra.Command, attached *launcher.Cluster, target string) error {
			if fault.Conditions == (emulator.Conditions{}) {
				return errors.New("set --delay, --jitter, --loss or --mbps")
			}
			fault.Target, fault.ID = target, cmp.Or(fault.ID, kind+":"+target)
			if err := (emulator.Client{URL: attached.EmulatorURL}).SetFault(command.Context(), fault); err != nil {
				return err
			}
			fmt.Fprintln(command.OutOrStdout(), fault.ID)
			return nil
		}),
	}
	flags := command.Flags()
	flags.StringVar(&fault.ID, "id", "", "name of the fault, which replaces one of the same name (default "+kind+":TARGET)")
	flags.StringVar(&fault.Peer, "peer", "", "affect only the links between TARGET and this target")
	flags.StringVar(&fault.Direction, "direction", "", "inbound or outbound, seen from TARGET (default both)")
	flags.DurationVar((*time.Duration)(&fault.For), "for", 0, "remove the fault after this time")
	flags.DurationVar((*time.Duration)(&fault.On), "on", 0, "apply the fault for this time in each cycle")
	flags.DurationVar((*time.Duration)(&fault.Off), "off", 0, "lift the fault for this time in each cycle")
	if !fault.Partition {
		flags.DurationVar((*time.Duration)(&fault.Delay), "delay", 0, "delay added in each direction")
		flags.DurationVar((*time.Duration)(&fault.Jitter), "jitter", 0, "largest random addition to the delay")
		flags.Float64Var(&fault.Loss, "loss", 0, "fraction of packets that is lost, such as 0.03")
		flags.Float64Var(&fault.Mbps, "mbps", 0, "cap in Mbit/s that the links share in each direction")
		flags.DurationVar((*time.Duration)(&fault.Queue), "queue", 0, "size of the queue before the cap (default 200ms)")
	}
	return command
}

func newNodeFaultCommand(action launcher.Action, summary string) *cobra.Command {
	fault := launcher.NodeFault{Action: action}
	command := &cobra.Command{
		Use:   strings.ReplaceAll(string(action), "_", "-") + " TARGET",
		Short: summary,
		Args:  cobra.ExactArgs(1),
		RunE: withAttachedCluster(func(command *cobra.Command, attached *launcher.Cluster, target string) error {
			for _, node := range attached.Nodes {
				if !emulator.Selects(target, node.Node) {
					continue
				}
				fault.Node = node.Name
				if err := attached.ApplyFault(command.Context(), fault); err != nil {
					return err
				}
				fmt.Fprintln(command.OutOrStdout(), node.Name)
			}
			if fault.Node == "" {
				return fmt.Errorf("%q must be node/NAME, site/NAME, region/NAME or role/NAME, with a NAME of this cluster", target)
			}
			return nil
		}),
	}
	switch action {
	case launcher.ActionRestart:
		command.Flags().StringVar((*string)(&fault.Disk), "disk", string(launcher.DiskIntact), "intact, empty or earlier")
	case launcher.ActionLimitCPU:
		command.Flags().Float64Var(&fault.CPUCores, "cores", 0, "cores for each node; 0 restores the topology's limit")
	}
	return command
}
