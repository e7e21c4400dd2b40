package bench

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"strings"
	"time"

	"github.com/google/renameio/v2"

	"github.com/sobel-market/livedge/internal/system/threads"
	"github.com/sobel-market/livedge/internal/testbed/checker"
	"github.com/sobel-market/livedge/internal/testbed/launcher"
	"github.com/sobel-market/livedge/internal/testbed/load"
	"github.com/sobel-market/livedge/internal/testbed/scenario"
)

const (
	resultVersion = 2
	// A viewer has two connections and a host about eight, so these counts leave
	// over half of a limit of 20,000 open files for failover.
	viewersPerProcess = 4000
	hostsPerProcess   = 400
	// coresPerProcess keeps viewers with costly last miles from saturating a process.
	coresPerProcess = 2.5
	// Above maxSharedViewers, hosts get their own processes: a pause of the
	// viewers' process would otherwise delay the media of every viewer.
	maxSharedViewers = 500
)

// ShardResult is the outcome of one generator process.
type ShardResult struct {
	Version int `json:"version"`
	// Scenario is normalized, and has the faults' targets resolved.
	Scenario    *scenario.Scenario `json:"scenario"`
	Start       time.Time          `json:"start"`
	Shard       load.Shard         `json:"shard"`
	ViewerCount int                `json:"viewer_count"`
	// CPUSeconds and MemoryMB are what this process used during the measurement.
	CPUSeconds float64         `json:"cpu_seconds"`
	MemoryMB   float64         `json:"memory_mb"`
	Checked    *checker.Result `json:"checked,omitempty"`
	// Observations is set by the shard that coordinates the run.
	Observations *Observations `json:"observations,omitempty"`
}

// divideShard returns one shard for each local process, those with viewers first.
// Part i of N and process p of P select the numbers that are i+p*N modulo N*P.
func divideShard(options Options) (shards []load.Shard) {
	whole := options.Shard
	if options.IsPrepared {
		return []load.Shard{whole}
	}
	hostCount, viewerCount := whole.EstimateSize(options.Scenario)
	if options.ProcessCount == 0 && viewerCount <= maxSharedViewers && hostCount <= hostsPerProcess {
		return []load.Shard{whole}
	}
	appendShards := func(only string, count int) {
		for index := range count {
			shards = append(shards, load.Shard{Index: whole.Index + index*whole.Count, Count: whole.Count * count, Sites: whole.Sites, Only: only, HandoverPort: whole.HandoverPort})
		}
	}
	share := max(1.0/viewersPerProcess, load.EstimateViewerCores(options.Scenario)/coresPerProcess)
	appendShards(load.OnlyViewers, cmp.Or(options.ProcessCount, int(math.Ceil(share*float64(viewerCount)))))
	appendShards(load.OnlyHosts, (hostCount+hostsPerProcess-1)/hostsPerProcess)
	return shards
}

// tuneRuntime trades memory for fewer collections, during which clients run
// late, and adapts the number of threads until ctx ends. The environment
// overrides the first and sets the limit of the second.
func tuneRuntime(ctx context.Context) {
	const gcPercent, maxThreadCount = 300, 8
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
	}
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), maxThreadCount))
	}
	go threads.Adapt(ctx)
}

// childJob is what a child process reads from its standard input.
type childJob struct {
	Scenario    *scenario.Scenario `json:"scenario"`
	ClusterPath string             `json:"cluster_path"`
	Shard       load.Shard         `json:"shard"`
	Start       time.Time          `json:"start"`
	HistoryPath string             `json:"history_path"`
}

// ChildCommand is the hidden subcommand that calls RunChild.
const ChildCommand = "bench-shard"

func runChildProcess(ctx context.Context, options Options, running *launcher.Cluster, number int) (*ShardResult, error) {
	job := childJob{Scenario: options.Scenario, ClusterPath: options.ClusterPath, Shard: options.Shard, Start: options.Start}
	if job.ClusterPath == "" {
		job.ClusterPath = filepath.Join(running.StateDirectory, launcher.DescriptionFile)
	}
	if options.HistoryPath != "" {
		job.HistoryPath = fmt.Sprintf("%s.%d", options.HistoryPath, number)
	}
	input, err := json.Marshal(job)
	if err != nil {
		return nil, err
	}
	binary, err := os.Executable()
	if err != nil {
		return nil, err
	}
	var output bytes.Buffer
	command := exec.CommandContext(ctx, binary, ChildCommand)
	command.Stdin, command.Stdout, command.Stderr = bytes.NewReader(input), &output, options.Log
	if err := command.Run(); err != nil {
		return nil, fmt.Errorf("generator process %d: %w", number, err)
	}
	result := &ShardResult{}
	return result, json.Unmarshal(output.Bytes(), result)
}

// RunChild runs the shard that input describes and writes its result to output.
func RunChild(ctx context.Context, input io.Reader, output, log io.Writer) error {
	var job childJob
	if err := json.NewDecoder(input).Decode(&job); err != nil {
		return fmt.Errorf("read the shard's description: %w", err)
	}
	results, err := Run(ctx, Options{
		Scenario: job.Scenario, ClusterPath: job.ClusterPath, Shard: job.Shard, Start: job.Start, HistoryPath: job.HistoryPath,
		IsPrepared: true, IsQuiet: true, Log: log,
	})
	if err != nil {
		return err
	}
	return json.NewEncoder(output).Encode(results[0])
}

// WriteResults writes the results of one machine's processes for ReadResults. It
// merges what they checked into the first, which keeps the file small.
func WriteResults(path string, results []*ShardResult) error {
	for _, result := range results[1:] {
		results[0].Checked.Merge(result.Checked)
		result.Checked = &checker.Result{}
	}
	return WriteJSON(path, results, "")
}

// WriteJSON replaces the file at path with value.
func WriteJSON(path string, value any, indent string) error {
	var content bytes.Buffer
	encoder := json.NewEncoder(&content)
	encoder.SetIndent("", indent)
	if err := encoder.Encode(value); err != nil {
		return err
	}
	return renameio.WriteFile(path, content.Bytes(), 0o644)
}

// ReadResults returns the results in a result file, or checks a history file again.
func ReadResults(path string) ([]*ShardResult, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var firstByte [1]byte
	if _, err := file.ReadAt(firstByte[:], 0); err != nil || firstByte[0] != '[' {
		result, err := recheckHistory(path)
		return []*ShardResult{result}, err
	}
	var results []*ShardResult
	if err := json.NewDecoder(file).Decode(&results); err != nil {
		return nil, fmt.Errorf("read results %s: %w", path, err)
	}
	for _, result := range results {
		if err := result.validate(); err != nil || result.Checked == nil {
			return nil, errors.Join(fmt.Errorf("%s is not a result of livedge bench", path), err)
		}
	}
	return results, nil
}

func (r *ShardResult) validate() error {
	if r == nil || r.Scenario == nil {
		return errors.New("the scenario is missing")
	}
	if r.Version != resultVersion {
		return fmt.Errorf("format version %d is not supported, expected %d", r.Version, resultVersion)
	}
	return nil
}

// checkShardsMatch returns an error unless results are different shards of one run.
func checkShardsMatch(results []*ShardResult) error {
	if len(results) == 0 {
		return errors.New("there is no result")
	}
	expected, _ := json.Marshal(results[0].Scenario) // It was decoded from JSON or YAML.
	seen := map[string]bool{}
	for _, result := range results {
		name := strings.TrimSpace(fmt.Sprintf("%d/%d %s %s", result.Shard.Index, result.Shard.Count, result.Shard.Only, strings.Join(result.Shard.Sites, ",")))
		actual, _ := json.Marshal(result.Scenario)
		switch {
		case !bytes.Equal(actual, expected) || !result.Start.Equal(results[0].Start):
			return fmt.Errorf("shard %s has another scenario or start time than the first", name)
		case seen[name]:
			return fmt.Errorf("shard %s is given twice", name)
		}
		seen[name] = true
	}
	return nil
}
