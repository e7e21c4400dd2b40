package replica

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/network/transport"
	"github.com/sobel-market/livedge/internal/storage/replication"
	"github.com/sobel-market/livedge/internal/system/periodic"
)

const (
	// generationExpiryInterval is how often the holders of an expired generation are asked to confirm that.
	generationExpiryInterval = 5 * time.Second
	// cutoffsPerRetention bounds how far a cutoff from the peers lags behind theirs.
	cutoffsPerRetention = 100

	// expiryMethod takes an expiryRequest, and returns whether the node has expired the generation.
	expiryMethod = "replica.has_expired.v1"
	// cutoffMethod takes the caller's retention, and returns the result of Store.GetProvenCutoff.
	cutoffMethod = "replica.get_cutoff.v1"
)

type expiryRequest struct {
	Channel    string `json:"channel"`
	Generation uint32 `json:"generation"`
	// EndedAt is the creation time of the next generation.
	EndedAt time.Time `json:"ended_at"`
}

// buildExpiryRequest describes the oldest generation of a channel that has several.
func buildExpiryRequest(channel *cluster.Channel) expiryRequest {
	sets := listReplicaSets(channel)
	return expiryRequest{Channel: channel.ID, Generation: sets[0].Generation, EndedAt: sets[1].CreatedAt}
}

func (s *Service) serveRetentionChecks() {
	transport.Serve(s.env.Transport, expiryMethod, func(_ context.Context, _ string, request expiryRequest) (bool, error) {
		s.lock()
		defer s.unlock()
		return s.hasExpired(request), nil
	})
	transport.Serve(s.env.Transport, cutoffMethod, func(_ context.Context, _ string, retention time.Duration) (int64, error) {
		return s.store.GetProvenCutoff(retention), nil
	})
	transport.Serve(s.env.Transport, holdMethod, s.handleHold)
}

// hasExpired reports whether this node's retention has passed the end of a generation, and has left no entry of it.
func (s *Service) hasExpired(request expiryRequest) bool {
	if request.EndedAt.Add(generationOverlap).UnixMilli() >= s.cutoff {
		return false
	}
	first, next := s.machine.FindRange(replication.StreamID{Channel: request.Channel, Generation: request.Generation}, s.cutoff)
	return first >= next
}

// listExpiredChannels returns the channels whose oldest generation this node must try to drop.
func (s *Service) listExpiredChannels() (channels []*cluster.Channel) {
	s.lock()
	defer s.unlock()
	for channel := range s.listHeldChannels() {
		if len(channel.EarlierSets) > 0 && channel.Replicas[0] == s.env.Self.Name && s.hasExpired(buildExpiryRequest(channel)) {
			channels = append(channels, channel)
		}
	}
	return channels
}

// dropExpiredGenerations removes from the registry the generations that all their holders have expired.
func (s *Service) dropExpiredGenerations(ctx context.Context) {
	if s.registry == nil {
		return
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentChanges)
	for _, channel := range s.listExpiredChannels() {
		group.Go(func() error { return s.dropOldestGeneration(ctx, channel) })
	}
	if err := group.Wait(); err != nil && !errors.Is(err, context.Canceled) {
		s.env.Logger.Warn("cannot remove an expired generation", "error", err)
	}
}

// dropOldestGeneration returns an error only if the registry fails.
func (s *Service) dropOldestGeneration(ctx context.Context, channel *cluster.Channel) error {
	ctx, cancel := context.WithTimeout(ctx, registryTimeout)
	defer cancel()
	request := buildExpiryRequest(channel)
	for _, name := range channel.EarlierSets[0].ListHolders() {
		if _, isMember := s.env.Directory.Members().FindNode(name); !isMember {
			continue
		}
		if hasExpired, _ := transport.Call[expiryRequest, bool](ctx, s.env.Transport, name, expiryMethod, request); !hasExpired {
			return nil
		}
	}
	_, err := s.registry.UpdateChannel(ctx, channel.ID, func(current *cluster.Channel) error {
		if current.Revision != channel.Revision {
			return errOutdated
		}
		current.EarlierSets = current.EarlierSets[1:]
		return nil
	})
	if errors.Is(err, errOutdated) {
		return nil
	}
	return err
}

// followPeerCutoffs lets the peers prove the age of parts for the first retention after a start. The
// store alone counts neither this node's downtime nor the age that a part had when repair copied it.
func (s *Service) followPeerCutoffs(ctx context.Context) {
	retention := s.env.Config.Retention
	ctx, cancel := context.WithTimeout(ctx, retention)
	defer cancel()
	periodic.Run(ctx, max(expiryInterval, retention/cutoffsPerRetention), func() { s.store.SetPeerCutoff(s.fetchPeerCutoff(ctx)) })
}

// fetchPeerCutoff returns the earliest cutoff that a peer can prove, or 0 if none can.
func (s *Service) fetchPeerCutoff(ctx context.Context) int64 {
	ctx, cancel := context.WithTimeout(ctx, registryTimeout)
	defer cancel()
	s.lock()
	names := slices.DeleteFunc(slices.Collect(maps.Keys(s.sharedStreamCounts)), func(name string) bool { return s.getSilence(name) > 0 })
	s.unlock()
	cutoffs := make([]int64, len(names))
	var group sync.WaitGroup
	for index, name := range names {
		group.Go(func() {
			cutoffs[index], _ = transport.Call[time.Duration, int64](ctx, s.env.Transport, name, cutoffMethod, s.env.Config.Retention)
		})
	}
	group.Wait()
	if cutoffs = slices.DeleteFunc(cutoffs, func(cutoff int64) bool { return cutoff == 0 }); len(cutoffs) == 0 {
		return 0
	}
	return slices.Min(cutoffs)
}

func (s *Service) renewPromises() {
	s.lock()
	defer s.unlock()
	s.machine.RenewPromises()
}
