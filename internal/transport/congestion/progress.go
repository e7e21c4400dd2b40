package congestion

import (
	"cmp"
	"slices"
	"time"
)

const (
	// A connection trickles in an interval if it advances and its lag grows by trickleSlope of the interval.
	trickleSlope = 0.35
	// Among minPoolSize connections, few wait for a second retransmission at any time.
	minPoolSize = 6
	// minPongSpacing separates the arrivals of pings that were not held up together.
	minPongSpacing = 10 * time.Millisecond
)

// Progress follows the delivery of one connection from pong to pong.
type Progress struct {
	sentAt, receivedAt, lag time.Duration
	backlogBytes            int64
	hasAdvanced             bool
	// trickleCount is the number of consecutive intervals in which data has kept
	// arriving and kept falling behind, as it does through a cap. Behind a lost
	// packet none arrives, and on a longer path none falls behind.
	trickleCount int
}

// Observe records the pong that feedback describes. lag is how long before the ping the
// oldest of the connection's backlogBytes was written, and hasAdvanced reports any arrival since the previous pong.
func (p *Progress) Observe(feedback *Feedback, lag time.Duration, backlogBytes int64, hasAdvanced bool) {
	p.backlogBytes = backlogBytes
	isTrickling := hasAdvanced && feedback.ReceivedAt-p.receivedAt >= minPongSpacing &&
		float64(lag-p.lag) >= trickleSlope*float64(feedback.SentAt-p.sentAt)
	if p.trickleCount++; !isTrickling {
		p.trickleCount = 0
	}
	p.sentAt, p.receivedAt, p.lag, p.hasAdvanced = feedback.SentAt, feedback.ReceivedAt, lag, hasAdvanced
}

// SetProgress completes f with the state of the control connection and the video connections.
func (f *Feedback) SetProgress(control Progress, video []Progress) {
	f.AudioLag, f.trickleCount = control.lag, control.trickleCount
	if len(video) >= minPoolSize {
		// The median ignores the connection that carried everything before the pool opened.
		slices.SortFunc(video, func(a, b Progress) int { return cmp.Compare(a.backlogBytes, b.backlogBytes) })
		f.poolBacklogBytes = control.backlogBytes + int64(len(video))*video[len(video)/2].backlogBytes
	}
	video = slices.DeleteFunc(video, func(p Progress) bool { return p.lag == 0 && !p.hasAdvanced })
	if len(video) == 0 {
		return
	}
	slices.SortFunc(video, func(a, b Progress) int { return a.trickleCount - b.trickleCount })
	f.trickleCount = max(f.trickleCount, video[len(video)/2].trickleCount)
	f.videoAdvanced = slices.ContainsFunc(video, func(p Progress) bool { return p.hasAdvanced })
	video = slices.DeleteFunc(video, func(p Progress) bool { return p.hasAdvanced != f.videoAdvanced })
	for _, progress := range video {
		f.VideoLag += progress.lag / time.Duration(len(video))
	}
}
