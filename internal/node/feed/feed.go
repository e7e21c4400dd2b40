// Package feed brings channels to an edge node: from a regional relay if the
// node owns the channel in its site, and otherwise from another node of the site.
package feed

import (
	"github.com/sobel-market/livedge/internal/delivery/distribution"
	"github.com/sobel-market/livedge/internal/node/planclient"
	"github.com/sobel-market/livedge/internal/node/service"
)

type (
	// Service feeds the channels that have subscriptions on this node or in its site.
	Service = distribution.Hub
	// Sink receives the saved media of one channel.
	Sink = distribution.Sink
	// Demand is what a node's viewers need of one channel.
	Demand = distribution.Demand
	// Subscription is the interest of one Sink.
	Subscription = distribution.Subscription
)

// New returns a Service that follows the placements of plans and reports to it.
func New(env *service.Environment, plans *planclient.Client) (*Service, error) {
	options := distribution.NewOptions(env, distribution.TierEdge)
	options.GetPlan = plans.Plan
	hub, err := distribution.NewHub(options)
	if err != nil {
		return nil, err
	}
	plans.AddSource(hub.AddToReport)
	return hub, nil
}
