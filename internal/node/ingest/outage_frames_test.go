package ingest

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/ingest/timeline"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/network/transport"
)

// A spare has no chunk log, so the last replica to answer can have the only copy.
func TestOutageFramesAreFetchedFromTheSlowestReplica(t *testing.T) {
	f := newFixture(t)
	run := media.BacklogRun{
		Session: 1, Config: media.TrackConfig{Track: media.TrackAudio, Data: []byte{0x11, 0x90}},
		Frames: []media.SourceFrame{{CaptureTime: time.Now(), Keyframe: true, Data: []byte{1}}},
	}
	transport.Serve(f.cluster.Node("c").Transport, methodListOutageFrames, func(_ context.Context, _ string, request listOutageFramesRequest) ([]byte, error) {
		if request.After.Session != 0 {
			return nil, nil
		}
		time.Sleep(300 * time.Millisecond)
		return (&media.BacklogRecord{Runs: []media.BacklogRun{run}}).Encode(), nil
	})
	service, _ := f.services.Load("c")
	require.Len(t, service.(*Service).fetchOutageFrames(testChannel), 1)
}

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
