package host

import (
	"context"
	"time"

	"github.com/sobel-market/livedge/internal/ingest/timing"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/testbed/synthetic"
)

// schedule paces the frames of a source.
type schedule struct {
	ctx          context.Context
	source       *synthetic.Source
	startTime    time.Time
	sendInterval time.Duration
	// timer also fires when ctx ends, which costs less than a select for each frame.
	timer *time.Timer
	stop  func() bool
	// audioDuration is that of one frame, or 0 if no audio is deferred.
	audioDuration time.Duration
	// keyframeTime and videoTime are those of the latest video frames. The frames up to dueTime are due.
	keyframeTime, videoTime, dueTime time.Duration
}

func newSchedule(ctx context.Context, options Options, source *synthetic.Source) *schedule {
	s := &schedule{ctx: ctx, source: source, startTime: options.Source.StartTime, sendInterval: options.SendInterval, timer: time.NewTimer(0), dueTime: -1}
	s.stop = context.AfterFunc(ctx, func() { s.timer.Reset(0) })
	if configs := source.Configs(); options.DefersAudio && options.SendInterval == 0 && len(configs) > 1 && configs[0].Track == media.TrackAudio {
		s.audioDuration = timing.FindFrameDuration(configs[0])
	}
	return s
}

// waitForFrame waits until the source's next frame is due, and returns false if the context ends. sendsVideo is false while a rendition is suspended.
func (s *schedule) waitForFrame(sendsVideo bool) bool {
	if s.source.NextTime() > s.dueTime {
		s.dueTime = s.findDueTime(sendsVideo)
		sendTime := s.dueTime
		if s.sendInterval > 0 {
			sendTime = (sendTime + s.sendInterval - time.Millisecond).Truncate(s.sendInterval)
		}
		if delay := time.Until(s.startTime.Add(sendTime + EncoderDelay)); delay > 0 {
			if s.timer.Reset(delay); s.ctx.Err() == nil {
				<-s.timer.C
			}
		}
	}
	return s.ctx.Err() == nil
}

// findDueTime returns the time of the next frame that makes a publisher write.
func (s *schedule) findDueTime(sendsVideo bool) time.Duration {
	dueTime := s.source.NextTime()
	if s.audioDuration == 0 || !sendsVideo || s.source.NextVideoTime()-s.videoTime >= timing.MaxAudioDeferral {
		return dueTime
	}
	for dueTime < s.source.NextVideoTime() && !timing.CompletesPart(dueTime-s.keyframeTime, s.audioDuration) {
		dueTime += s.audioDuration
	}
	return min(dueTime, s.source.NextVideoTime())
}

// addFrame takes each frame of the source, and returns how long it was deferred.
func (s *schedule) addFrame(frame synthetic.Frame) time.Duration {
	if frame.Track.IsVideo() {
		if s.videoTime = frame.Time; frame.Keyframe {
			s.keyframeTime = frame.Time
		}
	}
	return s.dueTime - frame.Time
}
