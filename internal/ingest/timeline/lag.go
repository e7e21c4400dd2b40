package timeline

import (
	"time"

	"github.com/sobel-market/livedge/internal/ingest/timing"
	"github.com/sobel-market/livedge/internal/media"
)

const (
	// MaxTrackLag is the longest constant lag of one track behind another that is absorbed as delay.
	MaxTrackLag = timing.MaxTrackLag
	// maxTrackJitter is the longest that a cut waits for a track beyond its constant lag, in media time.
	maxTrackJitter = 700 * time.Millisecond
	// trackLagMargin is how long a cut waits for a track beyond its usual lag.
	trackLagMargin = 150 * time.Millisecond
	// maxAudioPause is how long a cut waits for audio that stops. It covers a change of
	// the audio device of 500 ms, and viewers' buffers cover it if the audio has a gap instead.
	maxAudioPause = maxTrackJitter - trackLagMargin
	// lagWindow is the media time in which a lag must recur to count as constant.
	lagWindow = 1500 * time.Millisecond
	// A show's first cut waits until its capture offset has not fallen by
	// minBurstStep for maxBurstPause, or for maxFirstBurst of media.
	minBurstStep  = 5 * time.Millisecond
	maxBurstPause = 50 * time.Millisecond
	maxFirstBurst = 10 * time.Second
	// minReportedLag exceeds the lag that interleaving gives every track.
	minReportedLag = 200 * time.Millisecond
)

// lagMeter measures how far the other tracks of a session lead one track when its frames arrive.
type lagMeter struct {
	isStarted bool
	// latest is the lag of the latest frame.
	latest time.Duration
	// peaks has the largest lag of the current window, and of the two before it.
	peaks       [3]time.Duration
	windowStart time.Duration
	// allowance is a decaying maximum of how far the other tracks lead just before a frame arrives.
	allowance time.Duration
}

// newLagMeter returns the state after a constant lag.
func newLagMeter(lag, lead time.Duration) lagMeter {
	return lagMeter{isStarted: true, latest: lag, peaks: [3]time.Duration{lag, lag, lag}, windowStart: lead, allowance: lag}
}

// addFrame takes the session's largest decode time, and the decode times of the track's new and previous frame.
func (m *lagMeter) addFrame(lead, decodeTime, previousDecodeTime time.Duration) {
	lag := lead - decodeTime
	if lag > MaxTrackLag {
		return
	}
	if !m.isStarted {
		*m = newLagMeter(lag, lead)
	}
	if (lead - m.windowStart).Abs() >= lagWindow {
		m.peaks, m.windowStart = [3]time.Duration{0, m.peaks[0], m.peaks[1]}, lead
	}
	m.latest, m.peaks[0] = lag, max(m.peaks[0], lag)
	if decodeTime-previousDecodeTime < 2*maxTrackJitter {
		m.allowance = max(lead-previousDecodeTime, m.allowance-time.Millisecond)
	}
	// A single late frame must not make audio wait long when the track next stops.
	m.allowance = min(max(m.allowance, lag), max(lag, m.findConstant())+maxTrackJitter-trackLagMargin)
}

// findConstant returns the lag that has recurred in the last two windows.
func (m *lagMeter) findConstant() time.Duration { return min(m.peaks[1], m.peaks[2]) }

// findReported returns findConstant in whole milliseconds, or 0 for an ordinary track.
func (m *lagMeter) findReported() time.Duration {
	if lag := m.findConstant(); lag >= minReportedLag {
		return lag.Round(time.Millisecond)
	}
	return 0
}

// findLag returns the largest constant lag of the session's tracks.
func (s *session) findLag() (lag time.Duration) {
	for input := range s.listInputs() {
		lag = max(lag, input.lag.findReported())
	}
	return lag
}

// isStalled reports whether the entry that ends at end should not wait for input any longer.
func (c *Cutter) isStalled(input *input, end time.Duration) bool {
	lead, timeout := c.session.lead, input.lag.allowance+trackLagMargin
	if input.track == media.TrackAudio && c.wasPresent(input.track) && len(input.pending) == 0 {
		// A change of the audio device delays all later audio, which must not be replaced by silence.
		// An entry that ends with the pending audio has no silence, so it does not wait.
		timeout = max(timeout, input.lag.latest+maxAudioPause)
	}
	// Cuts keep a constant lag during a gap, or the track's next keyframe would miss its part.
	return !input.hasFrames || input.format == nil || lead-input.lastDecodeTime > timeout && lead+c.session.offset >= end+input.lag.findReported()-maxEdgeMismatch
}

// isInFirstBurst reports whether a show is starting with a backlog that has no capture
// times, as from an RTMP relay. Each frame then shows that the earlier ones are older than estimated.
func (c *Cutter) isInFirstBurst(now time.Time) bool {
	if c.IsLive() || now.Sub(c.session.burstAt) >= maxBurstPause {
		return false
	}
	first := c.session.findFirstPending()
	return first != nil && c.session.lead-first.DecodeTime < maxFirstBurst
}
