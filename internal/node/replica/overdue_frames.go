package replica

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/storage/replication"
	"github.com/sobel-market/livedge/internal/system/periodic"
)

const (
	overdueInterval = 500 * time.Millisecond
	// maxOverdueInterval is reached by a stream that has had no origin for four times as long.
	maxOverdueInterval = 4 * time.Second
	// maxOverdueStreams limits the streams whose overdue chunks are handled at the same time.
	maxOverdueStreams = 64
	// maxSettlingEntries is the number of entries after a chunk's Index that can name its frames.
	maxSettlingEntries = 8
)

// FrameSaver has the origin of a channel save the frames of chunks, which are of one generation. It returns
// the chunks whose frames are saved by now, or never can be. It is called again for the others.
type FrameSaver func(ctx context.Context, chunks []*media.SourceChunk) (settled []*media.SourceChunk)

// SetFrameSaver sets the function that takes the streamed frames that no saved part has. Call it before Run.
func (s *Service) SetFrameSaver(saver FrameSaver) { s.saveFrames = saver }

// saveOverdueFrames runs until ctx ends. A stream whose origin does not answer delays no other.
func (s *Service) saveOverdueFrames(ctx context.Context) {
	var workers sync.WaitGroup
	defer workers.Wait()
	// runningStreams has the replication.StreamID of each worker.
	var runningStreams sync.Map
	slots := make(chan struct{}, maxOverdueStreams)
	periodic.Run(ctx, overdueInterval, func() {
		var streams []replication.StreamID
		for _, shard := range s.shards {
			shard.call(func() { streams = append(streams, shard.streaming.ListOverdueStreams()...) })
		}
		for _, stream := range streams {
			if _, isRunning := runningStreams.LoadOrStore(stream, nil); isRunning {
				continue
			}
			workers.Go(func() {
				slots <- struct{}{}
				age := s.saveOverdueChunks(ctx, stream)
				<-slots
				select {
				case <-time.After(min(age/4, maxOverdueInterval)):
				case <-ctx.Done():
				}
				runningStreams.Delete(stream)
			})
		}
	})
}

// HasUnsettledChunks reports whether this node's chunk log has frames of channel that it does not know to be saved.
func (s *Service) HasUnsettledChunks(channel string) (hasChunks bool) {
	s.call(channel, func() { hasChunks = s.findShard(channel).streaming.HasLoggedChunks(channel) })
	return hasChunks
}

// ListUnsettledChunks returns the overdue chunks of every generation of channel.
func (s *Service) ListUnsettledChunks(channel string) (chunks []*media.SourceChunk) {
	var streams []replication.StreamID
	s.call(channel, func() { streams = s.findShard(channel).streaming.ListOverdueStreams() })
	for _, stream := range streams {
		if stream.Channel == channel {
			chunks = append(chunks, s.settleOverdueChunks(stream)...)
		}
	}
	return chunks
}

func (s *Service) listOverdueChunks(stream replication.StreamID) (chunks []*media.SourceChunk) {
	s.call(stream.Channel, func() { chunks = s.findShard(stream.Channel).streaming.ListOverdueChunks(stream) })
	return chunks
}

// settleOverdueChunks drops the chunks that need no origin, and returns the others.
func (s *Service) settleOverdueChunks(stream replication.StreamID) []*media.SourceChunk {
	s.settleFromLog(stream, s.listOverdueChunks(stream))
	now, maxAge := s.env.Transport.Now(), s.env.Config.Retention
	if s.env.Config.Archive != "" {
		maxAge = math.MaxInt64
	}
	// The parts of such a chunk may have been saved and deleted, and a backlog record would keep its frames beyond retention.
	s.settleChunks(stream, slices.DeleteFunc(s.listOverdueChunks(stream), func(chunk *media.SourceChunk) bool {
		return now.Sub(chunk.CaptureTime) < maxAge
	}))
	return s.listOverdueChunks(stream)
}

// saveOverdueChunks returns the age of a chunk that it has offered to the origin, or 0.
func (s *Service) saveOverdueChunks(ctx context.Context, stream replication.StreamID) (age time.Duration) {
	chunks, now := s.settleOverdueChunks(stream), s.env.Transport.Now()
	if len(chunks) == 0 || s.saveFrames == nil || ctx.Err() != nil {
		return 0
	}
	s.settleChunks(stream, s.saveFrames(ctx, chunks))
	return now.Sub(chunks[len(chunks)-1].CaptureTime)
}

func (s *Service) settleChunks(stream replication.StreamID, chunks []*media.SourceChunk) {
	s.call(stream.Channel, func() {
		for _, chunk := range chunks {
			s.findShard(stream.Channel).streaming.Settle(stream, chunk.Session, chunk.Track, media.FrameRange{First: chunk.FirstFrame, End: chunk.EndFrame()})
		}
	})
}

// settleFromLog drops those of chunks that this node's saved parts have. It has missed their notices, or has restarted since.
func (s *Service) settleFromLog(stream replication.StreamID, chunks []*media.SourceChunk) {
	slices.SortFunc(chunks, func(a, b *media.SourceChunk) int { return cmp.Compare(a.Index, b.Index) })
	var index uint64
	for _, chunk := range chunks {
		for index = max(index, chunk.Index); index < chunk.Index+maxSettlingEntries; index++ {
			if record, err := media.DecodeIndexRecord(s.readSaved(stream.Key(replication.Slot{Index: index})).Payload); err == nil {
				s.settleEntry(stream, &record.Entry)
			}
		}
	}
}

func (s *Service) settleEntry(stream replication.StreamID, entry *media.IndexEntry) {
	s.call(stream.Channel, func() {
		for _, trackEntry := range entry.Tracks {
			slot := replication.Slot{Index: entry.Index}
			if trackEntry.Track.IsVideo() {
				slot.Track = trackEntry.Track
			}
			if s.isConfirmed(stream, slot) {
				s.findShard(stream.Channel).streaming.Settle(stream, entry.Session, trackEntry.Track, media.FrameRange{First: trackEntry.FirstFrame, End: trackEntry.EndFrame()})
			}
		}
	})
}
