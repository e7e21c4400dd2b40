package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"runtime/pprof"
	"time"

	"github.com/goccy/go-yaml"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/sobel-market/livedge/internal/system/hugepages"
	"github.com/sobel-market/livedge/internal/testbed/bench"
	"github.com/sobel-market/livedge/internal/testbed/scenario"
)

// benchFlags are the flags of "livedge bench" that are not bench.Options.
type benchFlags struct {
	reportFile, resultFile string
	profileFile            string
	shard, startAt         string
	isDryRun               bool
	// overrides has the keys of the scenario that flags replace.
	overrides scenario.Scenario
}

func init() {
	var options bench.Options
	var flags benchFlags
	command := &cobra.Command{
		Use:   "bench SCENARIO",
		Short: "Run a scenario and check every promise",
		Long: `Start the scenario's cluster, or use a running one, drive its load and faults, and
check what every client sent and received. The exit status is 0 only if the run is
valid and every promise and threshold holds. docs/reference/scenarios.md describes the file.`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return runBench(command, arguments[0], options, flags)
		},
	}
	set := command.Flags()
	set.StringVar(&flags.reportFile, "report", "", "write the report to this JSON file")
	set.StringVar(&options.HistoryPath, "history", "", "write the history to this file, for livedge check")
	set.StringVar(&options.StateDirectory, "state-dir", "", "keep the cluster's data and logs in this directory (default a temporary one)")
	set.StringVar(&options.ClusterPath, "cluster", "", "use the running cluster with this cluster.json or state directory")
	set.StringVar(&options.NodeBinary, "node-binary", "", "livedge executable for the nodes, to compare releases under one load (default this one)")
	set.IntVar(&options.ProcessCount, "processes", 0, "number of generator processes for viewers (default one for 4,000 viewers)")
	set.StringVar(&flags.profileFile, "cpu-profile", "", "write a CPU profile of the first generator process to this file")
	set.BoolVar(&options.IsQuiet, "quiet", false, "show no progress")
	set.BoolVar(&flags.isDryRun, "dry-run", false, "print the scenario with its defaults, scale and faults resolved, and run nothing")

	set.StringVar(&flags.shard, "shard", "", "run only part I/N of the load, with I from 0")
	set.StringSliceVar(&options.Shard.Sites, "sites", nil, "run only the hosts of these regions and the viewers of these edge sites or nodes")
	set.IntVar(&options.Shard.HandoverPort, "handover-port", 0, "run each session on the machine of its edge node, whose generator listens on this TCP port")
	set.StringVar(&flags.startAt, "start-at", "", "RFC 3339 time at which the warm-up ends, the same for every shard")
	set.StringVar(&flags.resultFile, "result", "", "write this shard's result to this file, for livedge check")
	set.BoolVar(&options.Coordinate, "coordinate", false, "make this shard inject the faults and moves and read the nodes' metrics")
	set.BoolVar(&options.ExternalFaults, "external-faults", false, "leave the injection of the scenario's faults to another program")

	addOverrideFlags(set, &flags.overrides)

	rootCommand.AddCommand(command, &cobra.Command{
		Use: bench.ChildCommand, Hidden: true, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			hugepages.Advise()
			return bench.RunChild(command.Context(), command.InOrStdin(), command.OutOrStdout(), command.ErrOrStderr())
		},
	})
}

func runBench(command *cobra.Command, path string, options bench.Options, flags benchFlags) (err error) {
	if options.Scenario, err = scenario.Load(path, func(s *scenario.Scenario) { overrideScenario(s, flags.overrides, command.Flags()) }); err != nil {
		return err
	}
	if err := bench.ValidateFigures(options.Scenario); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	if flags.isDryRun {
		return printScenario(command.OutOrStdout(), options.Scenario)
	}
	if err := parseShardFlags(&options, flags); err != nil {
		return err
	}
	for _, output := range []string{flags.reportFile, flags.resultFile} {
		// These files are written last, so an error then would lose the run.
		if _, err := os.Stat(filepath.Dir(output)); err != nil {
			return fmt.Errorf("cannot write %s: %w", output, err)
		}
	}
	if flags.profileFile != "" {
		file, err := os.Create(flags.profileFile)
		if err != nil {
			return err
		}
		defer file.Close()
		if err := pprof.StartCPUProfile(file); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}
	options.Log = command.ErrOrStderr()
	hugepages.Advise()
	results, err := bench.Run(command.Context(), options)
	if err != nil {
		return err
	}
	if flags.resultFile != "" {
		if err := bench.WriteResults(flags.resultFile, results); err != nil || options.Shard.Count > 0 {
			return err
		}
	}
	return concludeRun(command, results, flags.reportFile)
}

// printScenario ends with a comment for each cap, which a program that injects the faults needs.
func printScenario(output io.Writer, s *scenario.Scenario) error {
	if err := yaml.NewEncoder(output).Encode(s); err != nil {
		return err
	}
	traffic := s.EstimateTraffic()
	for index, fault := range s.Faults {
		if kbps := traffic.GetCapKbps(fault); kbps > 0 {
			fmt.Fprintf(output, "# faults[%d] caps its links at %.0f kbit/s\n", index, kbps)
		}
	}
	return nil
}

func addOverrideFlags(set *pflag.FlagSet, overrides *scenario.Scenario) {
	set.Uint64Var(&overrides.Seed, "seed", 0, "replace the scenario's seed")
	set.StringVar(&overrides.PlacementStrategy, "strategy", "", "replace the scenario's placement_strategy")
	set.StringVar((*string)(&overrides.Release), "release", "", "replace the scenario's release: saved or immediate")
	set.StringVar((*string)(&overrides.Transcode), "transcode", "", "replace the scenario's transcode: auto, always or off")
	set.StringSliceVar(&overrides.DisabledSafeguards, "disable-safeguard", nil, "add to the scenario's disabled_safeguards")
	set.Float64Var(&overrides.Scale.Viewers, "scale-viewers", 0, "replace the scenario's scale.viewers")
	set.Float64Var(&overrides.Scale.Channels, "scale-channels", 0, "replace the scenario's scale.channels")
	set.Float64Var(&overrides.Scale.Sites, "scale-sites", 0, "replace the scenario's scale.sites")
	set.Float64Var(&overrides.Scale.Nodes, "scale-nodes", 0, "replace the scenario's scale.nodes")
	set.Float64Var(&overrides.Scale.Payload, "scale-payload", 0, "replace the scenario's scale.payload")
	set.Float64Var(&overrides.Scale.Audio, "scale-audio", 0, "replace the scenario's scale.audio")
}

func overrideScenario(s *scenario.Scenario, overrides scenario.Scenario, set *pflag.FlagSet) {
	if set.Changed("seed") {
		s.Seed = overrides.Seed
	}
	s.PlacementStrategy, s.Release = cmp.Or(overrides.PlacementStrategy, s.PlacementStrategy), cmp.Or(overrides.Release, s.Release)
	s.Transcode = cmp.Or(overrides.Transcode, s.Transcode)
	s.DisabledSafeguards = append(s.DisabledSafeguards, overrides.DisabledSafeguards...)
	scale := overrides.Scale
	s.Scale = scenario.Scale{
		Viewers: cmp.Or(scale.Viewers, s.Scale.Viewers), Channels: cmp.Or(scale.Channels, s.Scale.Channels),
		Sites: cmp.Or(scale.Sites, s.Scale.Sites), Nodes: cmp.Or(scale.Nodes, s.Scale.Nodes), Payload: cmp.Or(scale.Payload, s.Scale.Payload),
		Audio: cmp.Or(scale.Audio, s.Scale.Audio),
	}
}

func parseShardFlags(options *bench.Options, flags benchFlags) (err error) {
	if flags.startAt != "" {
		if options.Start, err = time.Parse(time.RFC3339Nano, flags.startAt); err != nil {
			return fmt.Errorf("--start-at %q must be an RFC 3339 time", flags.startAt)
		}
	}
	switch shard, s := &options.Shard, options.Scenario; {
	case options.ProcessCount < 0:
		return fmt.Errorf("--processes %d must not be negative", options.ProcessCount)
	case options.ClusterPath != "" && len(s.DisabledSafeguards) > 0:
		return errors.New("disabled_safeguards configures nodes at their start, so it cannot apply to --cluster")
	case shard.HandoverPort < 0 || shard.HandoverPort > math.MaxUint16 || shard.HandoverPort > 0 && len(shard.Sites) == 0:
		return fmt.Errorf("--handover-port %d must be from 1 to 65535, and needs --sites with this machine's edge nodes", shard.HandoverPort)
	case flags.shard == "" && len(shard.Sites) == 0:
	case options.ClusterPath == "" || flags.startAt == "" || flags.resultFile == "":
		return errors.New("--shard and --sites need --cluster, --start-at and --result")
	default:
		if _, err := fmt.Sscanf(cmp.Or(flags.shard, "0/1"), "%d/%d", &shard.Index, &shard.Count); err != nil || shard.Index < 0 || shard.Index >= shard.Count {
			return fmt.Errorf("--shard %q must be I/N, with I from 0 to N-1", flags.shard)
		}
	}
	return nil
}
