package ingest

import (
	"context"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/node/replica"
	"github.com/sobel-market/livedge/internal/node/shows"
	"github.com/sobel-market/livedge/internal/storage/recording"
)

const (
	// archiveSearchTimeout bounds one search of the archive for the frames of chunks.
	archiveSearchTimeout = 10 * time.Second
	// archiveStartTimeout is how long after its start a node saves no old chunk that it could not look up. A duplicate is better than a loss.
	archiveStartTimeout = 30 * time.Second
)

// newFrameSaver returns saveFrames without the chunks that the archive has. An origin
// knows only its last entries, and would save those of a node that was long away again.
func (s *Service) newFrameSaver() replica.FrameSaver {
	startedAt := time.Now()
	return func(ctx context.Context, chunks []*media.SourceChunk) []*media.SourceChunk {
		record, isKnown := s.env.Directory.FindChannel(chunks[0].Channel)
		cutoff := s.env.Transport.Now().Add(-min(s.env.Config.Retention, media.BacklogReach))
		if s.env.Config.Archive == "" || !isKnown || !slices.ContainsFunc(chunks, func(chunk *media.SourceChunk) bool { return chunk.CaptureTime.Before(cutoff) }) {
			return s.saveFrames(ctx, chunks)
		}
		searchContext, cancel := context.WithTimeout(ctx, archiveSearchTimeout)
		defer cancel()
		archived, others, err := recording.SplitSavedChunks(searchContext, shows.NewArchiveReader(s.env, record, s.reader), chunks)
		if len(others) == 0 || err != nil && time.Since(startedAt) < archiveStartTimeout {
			return archived
		}
		return append(archived, s.saveFrames(ctx, others)...)
	}
}
