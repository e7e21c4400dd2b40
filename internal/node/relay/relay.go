// Package relay is the regional side of distribution. It offers the live parts
// of the node's replica to the relays of all regions, and relays channels to the
// edge sites that subscribe at this node.
package relay

import (
	"context"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/sobel-market/livedge/internal/control/transcoding"
	"github.com/sobel-market/livedge/internal/delivery/distribution"
	"github.com/sobel-market/livedge/internal/node/planclient"
	"github.com/sobel-market/livedge/internal/node/replica"
	"github.com/sobel-market/livedge/internal/node/service"
)

// Service runs the two tiers of distribution that a regional node has.
type Service struct{ replicaHub, relayHub *distribution.Hub }

// New returns a Service that observes replicas and reports to plans.
func New(env *service.Environment, plans *planclient.Client, replicas *replica.Service) (*Service, error) {
	relayHub, err := distribution.NewHub(distribution.NewOptions(env, distribution.TierRelay))
	if err != nil {
		return nil, err
	}
	replicaOptions := distribution.NewOptions(env, distribution.TierReplica)
	replicaOptions.LocalRelay = relayHub
	replicaHub, err := distribution.NewHub(replicaOptions)
	if err != nil {
		return nil, err
	}
	replicas.Observe(replicaHub)
	plans.AddSource(relayHub.AddToReport)
	return &Service{replicaHub: replicaHub, relayHub: relayHub}, nil
}

// ListAudiences implements ingest.AudienceSource.
func (s *Service) ListAudiences(includesServed bool) map[string]transcoding.Audience {
	return s.replicaHub.ListAudiences(includesServed)
}

// CountNewDemands implements ingest.AudienceSource.
func (s *Service) CountNewDemands() uint64 { return s.replicaHub.CountNewDemands() }

// Run serves until ctx ends.
func (s *Service) Run(ctx context.Context) error {
	var group errgroup.Group
	group.Go(func() error { return s.replicaHub.Run(ctx) })
	group.Go(func() error { return s.relayHub.Run(ctx) })
	return group.Wait()
}

// Drain moves this node's subscribers to other nodes without a gap. It returns
// when none is left or when ctx ends. Run must continue until then.
func (s *Service) Drain(ctx context.Context) {
	var group sync.WaitGroup
	group.Go(func() { s.replicaHub.Drain(ctx) })
	group.Go(func() { s.relayHub.Drain(ctx) })
	group.Wait()
}
