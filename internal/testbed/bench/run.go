// Package bench runs a scenario: it starts or attaches to a cluster, drives the
// load, injects the faults, observes the nodes and builds the report.
package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/config"
	"github.com/sobel-market/livedge/internal/system/descriptor"
	"github.com/sobel-market/livedge/internal/testbed/checker"
	"github.com/sobel-market/livedge/internal/testbed/emulator"
	"github.com/sobel-market/livedge/internal/testbed/history"
	"github.com/sobel-market/livedge/internal/testbed/launcher"
	"github.com/sobel-market/livedge/internal/testbed/load"
	"github.com/sobel-market/livedge/internal/testbed/scenario"
)

// Options configures Run.
type Options struct {
	Scenario *scenario.Scenario
	// ClusterPath is the cluster.json of a running cluster. Without it, Run
	// starts the scenario's cluster in StateDirectory, or in a temporary one.
	ClusterPath    string
	StateDirectory string
	// NodeBinary is the executable of the nodes that Run starts. The default is the running one.
	NodeBinary string
	// Shard is this process's part of the load. A Count of 0 means the whole run.
	Shard load.Shard
	// ProcessCount divides Shard's viewers among local processes. The default follows their number.
	ProcessCount int
	// Start is time 0, which all shards of a run share. The default is as soon as possible.
	Start time.Time
	// Coordinate makes a shard inject faults and moves and observe the nodes, as a whole run does.
	Coordinate bool
	// ExternalFaults leaves the injection of the scenario's faults to another program.
	ExternalFaults bool
	// IsPrepared is true in a child process, whose parent has created the channels.
	IsPrepared bool
	// HistoryPath, unless empty, receives the history. Child processes add a number to it.
	HistoryPath string
	// Log receives violations as they are found, and the progress unless IsQuiet.
	Log     io.Writer
	IsQuiet bool
}

// Run performs the run, or one shard of it, and returns the result of each process.
func Run(ctx context.Context, options Options) ([]*ShardResult, error) {
	if options.Shard.Count == 0 {
		options.Shard.Count, options.Coordinate = 1, true
	}
	running, stop, err := openCluster(ctx, options)
	if err != nil {
		return nil, err
	}
	defer stop()
	s := options.Scenario
	if !options.IsPrepared {
		if err := resolveLeaderSites(ctx, s, running); err != nil {
			return nil, err
		}
		if err := load.CreateChannels(ctx, s, &running.Description, options.Shard); err != nil {
			return nil, fmt.Errorf("create the channels: %w", err)
		}
	}
	descriptor.ReserveTable()
	shards := divideShard(options)
	tuneRuntime(ctx)
	encodingStart := time.Now()
	if err := load.EncodeClips(s); err != nil {
		return nil, err
	}
	if options.Start.IsZero() {
		// Each child process starts, and encodes the clips again.
		options.Start = time.Now().Add(s.Warmup + time.Duration(min(len(shards)-1, 2))*(time.Second+time.Since(encodingStart)))
	}
	results, errs := make([]*ShardResult, len(shards)), make([]error, len(shards))
	var processes sync.WaitGroup
	for index, shard := range shards {
		processes.Go(func() {
			own := options
			if own.Shard = shard; index == 0 {
				results[index], errs[index] = runShard(ctx, own, running)
			} else {
				results[index], errs[index] = runChildProcess(ctx, own, running, index)
			}
		})
	}
	processes.Wait()
	return results, errors.Join(errs...)
}

func openCluster(ctx context.Context, options Options) (running *launcher.Cluster, stop func(), err error) {
	if options.ClusterPath != "" {
		if running, err = launcher.Attach(options.ClusterPath); err != nil {
			return nil, nil, err
		}
		return running, func() {}, checkEmulatorSize(&running.Description, len(options.Scenario.ListChannels()))
	}
	s, directory, removeDirectory := options.Scenario, options.StateDirectory, func() {}
	if directory == "" {
		if directory, err = os.MkdirTemp("", "livedge-bench-"); err != nil {
			return nil, nil, err
		}
		removeDirectory = func() { os.RemoveAll(directory) }
	}
	if !options.IsQuiet {
		fmt.Fprintf(options.Log, "Starting %d nodes in %s\n", len(s.Topology.ListNodes()), directory)
	}
	startedAt := time.Now()
	running, err = launcher.Start(ctx, launcher.Options{
		Topology: s.Topology, Binary: options.NodeBinary, StateDirectory: directory, HostCount: len(s.ListChannels()),
		ConfigureNode: func(_ cluster.Node, settings *config.Node) {
			settings.Testing.DisabledSafeguards = s.DisabledSafeguards
		},
	})
	if err != nil {
		removeDirectory()
		return nil, nil, err
	}
	if !options.IsQuiet {
		fmt.Fprintf(options.Log, "All nodes are ready after %.1f s\n", time.Since(startedAt).Seconds())
	}
	return running, func() { running.Stop(); removeDirectory() }, nil
}

// checkEmulatorSize refuses more hosts than the running cluster's emulator has file descriptors for.
func checkEmulatorSize(running *launcher.Description, hostCount int) error {
	if running.ProxyAddress != "" && emulator.CountProcesses(len(running.Nodes), hostCount) > max(running.ProxyCount, 1) {
		return fmt.Errorf("the cluster's link emulator is too small for %d hosts: start it with livedge up --hosts %[1]d", hostCount)
	}
	return nil
}

func runShard(ctx context.Context, options Options, running *launcher.Cluster) (*ShardResult, error) {
	s := options.Scenario
	result := &ShardResult{Version: resultVersion, Scenario: s, Start: options.Start.Round(0), Shard: options.Shard}
	display := newProgress(options)
	check := checker.New(s)
	check.OnViolation = func(violation checker.Violation) { display.printLine(violation.String()) }
	var recorder history.Recorder = check
	var writer *history.Writer
	if options.HistoryPath != "" {
		header, err := json.Marshal(result)
		if err != nil {
			return nil, err
		}
		if writer, err = history.Create(options.HistoryPath, header, check); err != nil {
			return nil, err
		}
		recorder = writer
	}
	generator, err := load.New(load.Options{Scenario: s, Cluster: &running.Description, Shard: options.Shard, Recorder: recorder})
	if err != nil {
		return nil, err
	}
	var workers sync.WaitGroup
	workers.Go(func() { display.follow(ctx, generator, check) })
	workers.Go(func() { result.CPUSeconds, result.MemoryMB = measureOwnUsage(ctx, result.Start, s.Duration) })
	if options.Coordinate {
		c := &coordinator{scenario: s, traffic: s.EstimateTraffic(), cluster: running, start: result.Start, recorder: recorder, display: display}
		workers.Go(func() { result.Observations = c.run(ctx, !options.ExternalFaults) })
	}
	result.ViewerCount = generator.Run(ctx, result.Start)
	workers.Wait()
	if options.Coordinate {
		result.Observations.EndedNodes = slices.DeleteFunc(running.ListEndedNodes(), func(name string) bool {
			return slices.Contains(result.Observations.StoppedNodes, name)
		})
	}
	if ctx.Err() != nil {
		recorder.Record(&history.Event{Kind: history.KindInvalid, Text: "the run was interrupted"})
	}
	if writer != nil {
		trailer, err := json.Marshal(result)
		if err := errors.Join(err, writer.Close(trailer)); err != nil {
			return nil, fmt.Errorf("write history %s: %w", options.HistoryPath, err)
		}
	}
	result.Checked = check.Result()
	return result, nil
}
