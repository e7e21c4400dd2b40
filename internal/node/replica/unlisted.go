package replica

import (
	"context"
	"maps"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/storage/replication"
)

// findUnlistedStreams returns the streams that the disk has and whose record does not list this node.
// After the restore of a backup, the node may have their only copies.
func (s *Service) findUnlistedStreams() map[replication.StreamID]bool {
	streams := map[replication.StreamID]bool{}
	for _, channel := range s.channels {
		for _, set := range listReplicaSets(channel) {
			stream := replication.StreamID{Channel: channel.ID, Generation: set.Generation}
			if s.machine.HasStream(stream) && !slices.Contains(set.ListHolders(), s.env.Self.Name) {
				streams[stream] = true
			}
		}
	}
	return streams
}

// CountUnlistedChannels returns the number of channels whose replicas may still need this node,
// although the registry does not list it. It returns 1 until the node has read the registry.
func (s *Service) CountUnlistedChannels() int {
	s.lock()
	defer s.unlock()
	if !s.hasBaseline {
		return 1
	}
	channels := map[string]bool{}
	for stream := range s.unlistedStreams {
		channels[stream.Channel] = true
	}
	return len(channels)
}

// releaseUnlistedStreams removes from s.unlistedStreams the streams that no longer need this node.
func (s *Service) releaseUnlistedStreams(ctx context.Context) {
	s.lock()
	streams := slices.Collect(maps.Keys(s.unlistedStreams))
	s.unlock()
	var group errgroup.Group
	group.SetLimit(maxConcurrentChanges)
	for _, stream := range streams {
		group.Go(func() error {
			if !s.isNeededBy(ctx, stream) {
				s.lock()
				defer s.unlock()
				delete(s.unlistedStreams, stream)
			}
			return nil
		})
	}
	_ = group.Wait()
}

// isNeededBy reports whether this node has unexpired entries of stream, and fewer than two repaired replicas have searched it.
func (s *Service) isNeededBy(ctx context.Context, stream replication.StreamID) bool {
	s.lock()
	sets := listReplicaSets(s.channels[stream.Channel])
	first, next := s.machine.FindRange(stream, 0)
	s.unlock()
	position := slices.IndexFunc(sets, func(set cluster.ReplicaSet) bool { return set.Generation == stream.Generation })
	if position < 0 || first >= next {
		return false
	}
	request := rangeRequest{Channel: stream.Channel, Generation: stream.Generation, UnixMilliseconds: math.MaxInt64}
	answers := NewReader(s.env).fetchRanges(ctx, sets[position].ListHolders(), request, needsQuorum)
	return !hasQuorum(answers, func(answer *indexRange) bool { return answer.Repaired && !answer.SearchesCaller })
}
