package bench

import (
	"context"
	"time"

	"github.com/sobel-market/livedge/internal/testbed/launcher"
)

// runStops stops and continues node as the faults of kind scenario.FaultSteal say.
func (c *coordinator) runStops(ctx context.Context, node launcher.Node) {
	applyAt := func(at time.Duration, action launcher.Action) bool {
		return c.performAt(ctx, at, "the steal of node/"+node.Name, func(ctx context.Context) error {
			return c.cluster.ApplyFault(ctx, launcher.NodeFault{Node: node.Name, Action: action})
		})
	}
	for _, stop := range c.scenario.ListStops(node.Node) {
		if !applyAt(stop.From, launcher.ActionPause) {
			return
		}
		if !applyAt(stop.To, launcher.ActionResume) {
			_ = c.cluster.Resume(context.WithoutCancel(ctx), node.Name) // The run has ended or is invalid already.
			return
		}
	}
}
