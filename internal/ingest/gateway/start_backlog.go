package gateway

import (
	"time"

	"github.com/sobel-market/livedge/client"
)

// A backlog is draining while the capture clock falls by minDrainStep in each drainWindow of media.
const (
	minDrainStep = 10 * time.Millisecond
	drainWindow  = 50 * time.Millisecond
)

// startBacklog is the media that an encoder has captured while it waited for the gateway's answer.
// Its first frames are dated by their arrival, and only the later ones show how old they were.
type startBacklog struct {
	// maxDuration is how long the encoder has waited.
	maxDuration time.Duration
	// clockStart is the earliest capture time of the decode time 0, or zero before the first frame.
	// steppedStart is its value after the latest fall by minDrainStep.
	clockStart, steppedStart time.Time
	// The backlog is draining while lead, the largest decode time, is before drainEnd. That is at most maxDrainEnd.
	lead, drainEnd, maxDrainEnd time.Duration
}

func (b *startBacklog) addFrame(frame client.HostFrame) {
	clockStart := frame.CaptureTime.Add(-frame.DecodeTime)
	if b.clockStart.IsZero() {
		// An encoder that catches up at twice real time has done so by maxDrainEnd.
		b.clockStart, b.steppedStart = clockStart, clockStart
		b.lead, b.drainEnd, b.maxDrainEnd = frame.DecodeTime, frame.DecodeTime, frame.DecodeTime+2*b.maxDuration
	}
	if b.lead = max(b.lead, frame.DecodeTime); clockStart.Before(b.clockStart) {
		b.clockStart = clockStart
	}
	if b.steppedStart.Sub(clockStart) >= minDrainStep {
		b.steppedStart, b.drainEnd = clockStart, min(b.lead+drainWindow, b.maxDrainEnd)
	}
}

func (b *startBacklog) isDraining() bool { return b.lead < b.drainEnd }

// correctFrame dates frame by the least delayed frame so far, and at most maxDuration earlier than before.
func (b *startBacklog) correctFrame(frame client.HostFrame) client.HostFrame {
	if excess := frame.CaptureTime.Sub(b.clockStart.Add(frame.DecodeTime)); !b.clockStart.IsZero() && excess > 0 {
		frame.CaptureTime = frame.CaptureTime.Add(-min(excess, b.maxDuration))
	}
	return frame
}
