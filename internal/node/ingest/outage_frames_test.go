package ingest

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/ingest/timeline"
	"github.com/sobel-market/livedge/internal/media"
)

func TestOriginSettlesNoOfferedFrameBeforeItsOutageRestore(t *testing.T) {
	f := newFixture(t)
	// The control lane starts an origin, whose restore is then made to seem pending.
	require.NoError(t, f.openControlLane().startSession(time.Now()))
	var origin *Service
	f.services.Range(func(_, candidate any) bool {
		if candidate.(*Service).withShow(testChannel, func(current *show) { current.recordRefreshed = make(chan struct{}) }) {
			origin = candidate.(*Service)
		}
		return true
	})
	require.NotNil(t, origin)

	capturedAt := time.Now().Add(-10 * time.Minute)
	run := media.BacklogRun{
		Session: uint64(capturedAt.UnixMicro()), Config: media.TrackConfig{Track: media.TrackAudio, Data: []byte{0x11, 0x90}},
		Frames: []media.SourceFrame{{CaptureTime: capturedAt, Keyframe: true, Data: []byte{1}}},
	}
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	_, err := origin.serveSaveFrames(ctx, "", saveFramesRequest{Channel: testChannel, Generation: 1, Record: (&media.BacklogRecord{Runs: []media.BacklogRun{run}}).Encode()})
	origin.withShow(testChannel, func(current *show) {
		require.Equal(t, timeline.FramesMissing, current.cutter.FindFrameState(run.Session, media.TrackAudio, media.FrameRange{End: 1}))
	})
	require.ErrorIs(t, err, context.DeadlineExceeded)
}
