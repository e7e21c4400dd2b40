package transcoders

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/network/transport"
	"github.com/sobel-market/livedge/internal/node/service"
)

const (
	// maxPeerCount is the number of other nodes that an origin asks for cores.
	maxPeerCount = 3
	// roundTripResolution makes nodes of one data centre equally near, so that channels spread over them.
	roundTripResolution = 5 * time.Millisecond
	callTimeout         = time.Second
)

// Start runs a transcoder on the node that adds the least delay: this one, or else the nearest of its region. It takes free cores
// on any of them before it preempts a transcoder. The error has this node's refusal. handlePicture is called on other goroutines.
func (s *Service) Start(ctx context.Context, request Request, handlePicture func(media.DerivedPicture)) (_ Job, node string, refusal error) {
	peers := s.listPeers(request.Channel)
	for _, request.MayPreempt = range []bool{false, true} {
		job, err := s.startLocally(request, handlePicture)
		if refusal = err; err == nil {
			return job, s.env.Self.Name, nil
		}
		for _, peer := range peers {
			if job, err := s.startRemotely(ctx, peer, request, handlePicture); err == nil {
				s.withdrawClaim(request.Channel)
				return job, peer, nil
			}
		}
	}
	return nil, "", fmt.Errorf("on %s, %w", s.env.Self.Name, refusal)
}

// listPeers returns the nearest other regional nodes of the region that are in service.
func (s *Service) listPeers(channel string) (names []string) {
	for _, node := range s.env.Directory.Members().InRegion(cluster.RoleRegional, s.env.Self.Region) {
		if node.Name != s.env.Self.Name && !node.Draining && !s.env.Transport.Peer(node.Name).Silent {
			names = append(names, node.Name)
		}
	}
	getDistance := func(name string) time.Duration {
		return s.env.Transport.Peer(name).MinRTT.Truncate(roundTripResolution)
	}
	slices.SortFunc(names, func(a, b string) int {
		return cmp.Or(cmp.Compare(getDistance(a), getDistance(b)), cmp.Compare(xxhash.Sum64String(channel+a), xxhash.Sum64String(channel+b)))
	})
	return names[:min(len(names), maxPeerCount)]
}

// CheckRegion returns an error that names a cause if every regional node of region states that it cannot transcode.
func CheckRegion(ctx context.Context, env *service.Environment, region string) (refusal error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	for _, node := range env.Directory.Members().InRegion(cluster.RoleRegional, region) {
		inability, err := transport.Call[struct{}, string](ctx, env.Transport, node.Name, methodCheck, struct{}{})
		if err != nil || inability == "" {
			return nil //nolint:nilerr // A node that does not answer may be able to.
		}
		refusal = cmp.Or(refusal, fmt.Errorf("on %s, %s", node.Name, inability))
	}
	return refusal
}
