package replica

import (
	"context"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/network/transport"
	"github.com/sobel-market/livedge/internal/storage/replication"
)

const (
	// lateMediaMethod takes a lateMediaRequest, and returns whether the node has such media that is not saved yet.
	lateMediaMethod  = "replica.has_late_media.v1"
	lateMediaTimeout = time.Second
)

type lateMediaRequest struct {
	Channel    string    `json:"channel"`
	Generation uint32    `json:"generation"`
	From       time.Time `json:"from"`
	To         time.Time `json:"to"`
}

// LateMedia tells whether a range of a channel can still get frames from the disks of its replicas.
type LateMedia struct {
	// IsPending is true if a replica is saving some.
	IsPending bool
	// IsUnknown is true if a node that may have some has not answered.
	IsUnknown bool
}

// FindLateMedia asks each holder of channel for unsaved media with capture times from from until to.
func (r *Reader) FindLateMedia(ctx context.Context, channel *cluster.Channel, from, to time.Time) (found LateMedia) {
	ctx, cancel := context.WithTimeout(ctx, lateMediaTimeout)
	defer cancel()
	answers, askedCount := make(chan LateMedia), 0
	for _, set := range listReplicaSets(channel) {
		for _, name := range set.ListHolders() {
			if r.env.Directory.Members().IsRemoved(name) || set.CreatedAt.After(to.Add(media.BacklogReach)) {
				continue
			} else if r.isSilent(name) {
				found.IsUnknown = true
				continue
			}
			askedCount++
			go func() {
				request := lateMediaRequest{channel.ID, set.Generation, from.Add(-captureTimeSlack), to.Add(captureTimeSlack)}
				isPending, err := transport.Call[lateMediaRequest, bool](ctx, r.env.Transport, name, lateMediaMethod, request)
				answers <- LateMedia{IsPending: isPending, IsUnknown: transport.IgnoreUnknownMethod(err) != nil}
			}()
		}
	}
	for range askedCount {
		answer := <-answers
		found = LateMedia{IsPending: found.IsPending || answer.IsPending, IsUnknown: found.IsUnknown || answer.IsUnknown}
	}
	return found
}

func (s *Service) handleLateMedia(_ context.Context, _ string, request lateMediaRequest) (isPending bool, _ error) {
	stream := replication.StreamID{Channel: request.Channel, Generation: request.Generation}
	s.call(request.Channel, func() {
		isPending = s.machine.HasUndecidedParts(stream, request.From.UnixMilli(), request.To.Add(media.BacklogReach).UnixMilli())
	})
	return isPending || slices.ContainsFunc(s.listOverdueChunks(stream), func(chunk *media.SourceChunk) bool {
		return chunk.CaptureTime.After(request.From) && chunk.CaptureTime.Before(request.To)
	}), nil
}
