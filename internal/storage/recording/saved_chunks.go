package recording

import (
	"context"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/storage/recording/source"
)

// frameIdentity names a frame of a host.
type frameIdentity struct {
	session, number uint64
	track           media.Track
}

func listFrameIdentities(session uint64, track media.Track, first uint64, count int) (identities []frameIdentity) {
	for offset := range uint64(count) {
		identities = append(identities, frameIdentity{session, first + offset, track})
	}
	return identities
}

// SplitSavedChunks separates the chunks of one channel whose frames a recording from store has from the others. There must be at least one.
func SplitSavedChunks(ctx context.Context, store Store, chunks []*media.SourceChunk) (saved, others []*media.SourceChunk, _ error) {
	isUnsaved, from, to := map[frameIdentity]bool{}, maxTime, time.Time{}
	for _, chunk := range chunks {
		from, to = getEarlier(from, chunk.CaptureTime), getLater(to, chunk.CaptureTime)
		for _, identity := range listFrameIdentities(chunk.Session, chunk.Track, chunk.FirstFrame, chunk.FrameCount) {
			isUnsaved[identity] = true
		}
	}
	hasUnsaved := func(identities []frameIdentity) bool {
		return slices.ContainsFunc(identities, func(identity frameIdentity) bool { return isUnsaved[identity] })
	}
	channel := chunks[0].Channel
	for record, err := range store.ScanIndex(ctx, channel, from.Add(-source.KeyframeSearchWindow), to.Add(media.BacklogReach)) {
		var runs []Run
		if err == nil {
			runs, err = ListRuns(record)
		}
		if err != nil {
			return nil, chunks, err
		}
		for _, run := range runs {
			if run.isDerived() || !hasUnsaved(listFrameIdentities(run.Session, run.Track, run.First, run.Count)) {
				continue
			}
			frames, _, err := run.Read(ctx, store, channel, media.TrackConfig{})
			if err != nil {
				return nil, chunks, err
			}
			for _, frame := range frames {
				delete(isUnsaved, frameIdentity{run.Session, frame.Number, run.Track})
			}
		}
		if len(isUnsaved) == 0 {
			break
		}
	}
	for _, chunk := range chunks {
		if hasUnsaved(listFrameIdentities(chunk.Session, chunk.Track, chunk.FirstFrame, chunk.FrameCount)) {
			others = append(others, chunk)
		} else {
			saved = append(saved, chunk)
		}
	}
	return saved, others, nil
}
