package ingest

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/ingest/timeline"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/node/replica"
	"github.com/sobel-market/livedge/internal/node/shows"
	"github.com/sobel-market/livedge/internal/storage/recording"
)

// An origin knows only its last entries, and would save the chunks of a node that was long away again.
// So a node looks up its old chunks in the log and the archive, and keeps them for as long as it cannot.

const (
	// archiveSearchTimeout bounds one search for the frames of chunks.
	archiveSearchTimeout = 10 * time.Second
	// offerDuration is the time after its capture within which a running replica offers a chunk.
	offerDuration = 5 * time.Second
)

// frameSaver has the replica.FrameSaver of a Service.
type frameSaver struct {
	service *Service
	// failureTimes has the time of the first failed search for each streamKey that still has old chunks.
	failureTimes sync.Map
}

type streamKey struct {
	channel    string
	generation uint32
}

func (s *Service) newFrameSaver() replica.FrameSaver { return (&frameSaver{service: s}).saveChunks }

// saveChunks is Service.saveFrames without the chunks that are saved, or may be.
func (f *frameSaver) saveChunks(ctx context.Context, chunks []*media.SourceChunk) (settled []*media.SourceChunk) {
	s, key := f.service, streamKey{chunks[0].Channel, media.GenerationOf(chunks[0].Epoch)}
	// A node that has just started may not know the age of its chunks yet. If that lasts, its own clock decides.
	_ = s.env.Transport.WaitForClock(ctx)
	record, isKnown := s.env.Directory.FindChannel(key.channel)
	cutoff := s.env.Transport.Now().Add(-min(s.env.Config.Retention, timeline.LongOutage))
	var old, recent []*media.SourceChunk
	for _, chunk := range chunks {
		if isKnown && !isDeletedGeneration(record, key.generation) && chunk.CaptureTime.Before(cutoff) {
			old = append(old, chunk)
		} else {
			recent = append(recent, chunk)
		}
	}
	if len(recent) > 0 {
		settled = s.saveFrames(ctx, recent, false)
	}
	var settledOld []*media.SourceChunk
	if len(old) > 0 {
		settledOld = f.saveOldChunks(ctx, record, key, old)
	}
	if len(settledOld) == len(old) {
		f.failureTimes.Delete(key)
	}
	return append(settled, settledOld...)
}

func (f *frameSaver) saveOldChunks(ctx context.Context, record *cluster.Channel, key streamKey, chunks []*media.SourceChunk) (settled []*media.SourceChunk) {
	s, store := f.service, recording.Store(f.service.reader)
	if s.env.Config.Archive != "" {
		store = shows.NewArchiveReader(s.env, record, s.reader)
	}
	searchContext, cancel := context.WithTimeout(ctx, archiveSearchTimeout)
	defer cancel()
	saved, others, err := recording.SplitSavedChunks(searchContext, store, chunks)
	if len(others) == 0 {
		return saved
	}
	capturedAt := slices.MaxFunc(others, func(a, b *media.SourceChunk) int { return a.CaptureTime.Compare(b.CaptureTime) }).CaptureTime
	hadOrigin := false
	if err == nil {
		hadOrigin, err = hasOriginRunAfter(searchContext, store, key.channel, capturedAt)
	}
	if err != nil {
		if _, hasFailed := f.failureTimes.LoadOrStore(key, s.env.Transport.Now()); !hasFailed {
			s.env.Logger.Info("keeping old chunks until they can be looked up", "channel", key.channel, "error", err)
		}
		return saved
	}
	// A chunk must not become too old by waiting for its search.
	failedAt, hasFailed := f.failureTimes.Load(key)
	wasDelayed := hasFailed && failedAt.(time.Time).Sub(capturedAt) < timeline.LongOutage
	return append(saved, s.saveFrames(ctx, others, !hadOrigin || wasDelayed)...)
}

// hasOriginRunAfter reports whether channel had an origin to which the other replicas could offer the chunks of capturedAt.
// One of them has each released chunk.
func hasOriginRunAfter(ctx context.Context, store recording.Store, channel string, capturedAt time.Time) (bool, error) {
	end := capturedAt.Add(timeline.LongOutage)
	for record, err := range store.ScanIndex(ctx, channel, capturedAt.Add(offerDuration), end) {
		if err != nil || record.Entry.CaptureTime.Add(record.Entry.CutDelay).Before(end) {
			return err == nil, err
		}
	}
	return false, nil
}
