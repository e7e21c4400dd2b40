package host

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/client"
	"github.com/sobel-market/livedge/internal/ingest/timing"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/testbed/synthetic"
)

// writeRecorder is a sender that keeps each frame, and when it was written.
type writeRecorder struct {
	frames    []client.HostFrame
	writtenAt []time.Time
}

func (r *writeRecorder) WriteFrame(frame client.HostFrame) error {
	r.frames, r.writtenAt = append(r.frames, frame), append(r.writtenAt, time.Now())
	return nil
}

func (*writeRecorder) Finish(context.Context, bool) error { return nil }

func TestDeferredAudioDelaysNoFrameThatAPublisherSendsAtOnce(t *testing.T) {
	for _, frameRate := range []float64{5, 15, 30, 60} {
		synctest.Test(t, func(t *testing.T) {
			options := Options{DefersAudio: true, OnLateFrame: func() { t.Error("a frame is late") }, Source: synthetic.Options{
				Channel: "show", AudioBitrate: 64000, VideoBitrates: []int{100_000, 50_000}, FrameRate: frameRate, StartTime: time.Now(),
			}}
			source, err := synthetic.NewSource(options.Source)
			require.NoError(t, err)
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			defer cancel()
			var recorder writeRecorder
			require.NoError(t, sendFrames(ctx, options, source, &recorder))
			require.Equal(t, 5*time.Second, time.Since(options.Source.StartTime))

			deferredCount := 0
			for index, frame := range recorder.frames {
				deferral := recorder.writtenAt[index].Sub(frame.CaptureTime) - EncoderDelay
				if frame.Track.IsVideo() || timing.CompletesPart(frame.DecodeTime%time.Second, media.TicksToDuration(media.AudioFrameSamples, 48000)) {
					require.Zero(t, deferral, "%g fps, track %s at %s", frameRate, frame.Track, frame.DecodeTime)
				} else if deferral > 0 {
					require.Less(t, deferral, timing.MaxAudioDeferral)
					deferredCount++
				}
			}
			require.Equal(t, frameRate >= 15, deferredCount > 100, "%g fps", frameRate)
		})
	}
}
