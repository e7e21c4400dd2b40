package bench

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/sobel-market/livedge/internal/testbed/history"
	"github.com/sobel-market/livedge/internal/testbed/launcher"
	"github.com/sobel-market/livedge/internal/testbed/load"
	"github.com/sobel-market/livedge/internal/testbed/scenario"
)

const (
	// maxActionLag is how late a fault or a move may start in a valid run.
	maxActionLag  = 500 * time.Millisecond
	actionTimeout = 30 * time.Second
)

// Observations is what the coordinator learned from the nodes. No promise is checked on it.
type Observations struct {
	// Metrics has the nodes' metrics by region, role and name.
	Metrics      map[string]map[string]map[string]*MetricSeries `json:"metrics"`
	Placement    *PlacementRecord                               `json:"placement,omitempty"`
	OriginStarts *OriginStarts                                  `json:"origin_starts,omitempty"`
	// StoppedNodes were stopped by a fault, and EndedNodes ended without one.
	StoppedNodes []string `json:"stopped_nodes,omitempty"`
	EndedNodes   []string `json:"ended_nodes,omitempty"`
}

// coordinator performs the parts of a run that happen once, however many shards it has.
type coordinator struct {
	scenario *scenario.Scenario
	traffic  *scenario.Traffic
	cluster  *launcher.Cluster
	start    time.Time
	recorder history.Recorder
	display  *progress

	mutex        sync.Mutex
	observations Observations
}

func (c *coordinator) run(ctx context.Context, injectsFaults bool) *Observations {
	if strategy := c.scenario.PlacementStrategy; strategy != "" {
		c.setStrategy(ctx, strategy)
		defer c.setStrategy(context.WithoutCancel(ctx), "")
	}
	var workers sync.WaitGroup
	for index, fault := range c.scenario.Faults {
		if injectsFaults && fault.Kind != scenario.FaultSteal {
			workers.Go(func() { c.runFault(ctx, fmt.Sprintf("bench-%d", index), fault) })
		}
	}
	if injectsFaults && slices.ContainsFunc(c.scenario.Faults, func(fault scenario.Fault) bool { return fault.Kind == scenario.FaultSteal }) {
		for _, node := range c.cluster.Nodes {
			workers.Go(func() { c.runStops(ctx, node) })
		}
	}
	for _, move := range c.scenario.Moves {
		workers.Go(func() { c.runMove(ctx, move) })
	}
	workers.Go(func() { c.observations.Metrics = c.collectMetrics(ctx) })
	workers.Go(func() { c.observations.Placement = c.collectPlacement(ctx) })
	workers.Go(func() { c.observations.OriginStarts = c.collectOriginStarts(ctx) })
	workers.Wait()
	return &c.observations
}

// setStrategy selects a fixed placement strategy, or the solver if strategy is empty.
func (c *coordinator) setStrategy(ctx context.Context, strategy string) {
	ctx, cancel := context.WithTimeout(ctx, actionTimeout)
	defer cancel()
	if err := c.cluster.CallAPI(ctx, http.MethodPut, "/v1/placement/strategy", map[string]string{"strategy": strategy}, nil); err != nil {
		c.invalidate("setting the placement strategy to %q failed: %v", strategy, err)
	}
}

func (c *coordinator) sleepUntil(ctx context.Context, at time.Duration) bool {
	return load.SleepUntil(ctx, c.start.Add(at))
}

// performAt runs action at a time. If it is late or fails, the run is invalid.
func (c *coordinator) performAt(ctx context.Context, at time.Duration, description string, action func(context.Context) error) bool {
	if !c.sleepUntil(ctx, at) {
		return false
	}
	if lag := time.Since(c.start) - at; lag > maxActionLag {
		c.invalidate("%s started %s late", description, lag.Round(time.Millisecond))
	}
	ctx, cancel := context.WithTimeout(ctx, actionTimeout)
	defer cancel()
	err := action(ctx)
	if err != nil {
		c.invalidate("%s at %s failed: %v", description, at, err)
	}
	return err == nil
}

func (c *coordinator) invalidate(format string, arguments ...any) {
	text := fmt.Sprintf(format, arguments...)
	c.display.printLine(text)
	c.recorder.Record(&history.Event{Kind: history.KindInvalid, Time: time.Since(c.start), Text: text})
}

func (c *coordinator) runMove(ctx context.Context, move scenario.Move) {
	paths := []string{"/v1/placement/pin"}
	if len(move.Channels) > 0 || move.Over > 0 {
		paths = nil
		for _, channel := range c.scenario.ListChannels() {
			if channel.IsInGroups(move.Channels) {
				paths = append(paths, "/v1/channels/"+channel.ID+"/placement/pin")
			}
		}
	}
	var requests sync.WaitGroup
	defer requests.Wait()
	for index, path := range paths {
		requests.Go(func() {
			c.performAt(ctx, move.At+move.Over*time.Duration(index)/time.Duration(len(paths)), "a placement move", func(ctx context.Context) error {
				if move.Cut == nil {
					return c.cluster.CallAPI(ctx, http.MethodDelete, path, nil, nil)
				}
				return c.cluster.CallAPI(ctx, http.MethodPut, path, map[string]int{"cut": *move.Cut, "chunk_ms": move.ChunkMilliseconds}, nil)
			})
		})
	}
}
