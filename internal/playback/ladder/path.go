package ladder

import "time"

// RequestRoundTrips cover a new connection with TLS, a request and its backlog.
const RequestRoundTrips = 4

const (
	// A lag below maxCalmLag is the wait for a part or a heartbeat.
	maxCalmLag = 350 * time.Millisecond
	// A path is behind from a lag of minBehindLag if it delivers less than the rendition's bitrate, and from
	// maxToleratedLag in any case. That leaves time for a new request before the audio is too old to play.
	minBehindLag    = 600 * time.Millisecond
	maxToleratedLag = time.Second
	// minPathBytes in minPathDuration, plus the time that the protocol takes to catch up, tell a slow path from a pause.
	minPathBytes    = 1000
	minPathDuration = 150 * time.Millisecond
	// A path with heartbeats that has been silent for minPathSilence may have collapsed. The repair of the video would then fill it.
	minPathSilence = 460 * time.Millisecond
	// A path that is still maxToleratedLag behind after retryDuration falls behind again.
	retryDuration = 1500 * time.Millisecond
	// A lag that lasts maxBehindDuration without video has another cause, such as a host that has become late.
	maxBehindDuration = 4 * time.Second
)

// PathMonitor detects that the path from the edge is behind: it delivers, but audio waits in it. That holds for any
// buffer, also a proxy's, and for any load, also the viewer's own retries, which the speed of one transfer does not show.
type PathMonitor struct {
	// freshTime is when the newest data of the audio's response would have arrived over an idle path.
	freshTime time.Duration
	// audioEnd and byteCount are those of the last call of Observe.
	audioEnd  time.Duration
	byteCount int
	// The first read since the lag exceeded maxCalmLag was at startTime, and ended at startBytes.
	startTime  time.Duration
	startBytes int
	// The path has been behind since behindTime, and was last reported at reportTime.
	behindTime, reportTime, readTime time.Duration

	hasAudioEnd, isMeasuring, isBehind, isSilent bool
}

// PathSample is what a viewer has received so far.
type PathSample struct {
	// AudioEnd is the capture time of the end of the audio.
	AudioEnd time.Duration
	// ByteCount is that of all responses but hedges.
	ByteCount int
	// Bitrate is that of the selected rendition, or 0 without video.
	Bitrate int
	// HasHeartbeats is true if the edge sends something also while it waits for media.
	HasHeartbeats bool
	// CatchUpTime is how long the protocol takes to deliver a backlog over an idle path.
	CatchUpTime time.Duration
}

// ObserveStatus records a status on a response with audio, which an idle path would have delivered at freshTime.
// An edge that waits for media sends one as its heartbeat, so that wait is no lag.
func (m *PathMonitor) ObserveStatus(freshTime time.Duration) {
	m.freshTime = max(m.freshTime, freshTime)
}

// IsBehind reports whether the caller must keep the path free for one response with audio.
func (m *PathMonitor) IsBehind() bool { return m.isBehind }

// ExcludesVideo reports whether the path is behind, or has been silent and has not caught up since.
func (m *PathMonitor) ExcludesVideo() bool { return m.isBehind || m.isSilent }

// IsRequestSooner reports whether a new request brings current audio sooner than the response that is behind.
func (m *PathMonitor) IsRequestSooner(now, roundTrip time.Duration) bool {
	return now-m.freshTime > RequestRoundTrips*roundTrip
}

// Observe reports whether the path has just fallen behind, and then returns its throughput in bit/s.
func (m *PathMonitor) Observe(now time.Duration, sample PathSample) (throughput int, hasFallenBehind bool) {
	if !m.hasAudioEnd || m.isBehind && now-m.behindTime >= maxBehindDuration {
		m.freshTime = now
	} else {
		m.freshTime = min(m.freshTime+sample.AudioEnd-m.audioEnd, now)
	}
	lag, hasRead := now-m.freshTime, sample.ByteCount > m.byteCount
	m.audioEnd, m.byteCount, m.hasAudioEnd = sample.AudioEnd, sample.ByteCount, true
	if hasRead {
		// Without heartbeats, the edge may have been waiting for media.
		m.isMeasuring = m.isMeasuring && (sample.HasHeartbeats || now-m.readTime < minPathSilence)
		m.readTime = now
	}
	m.isSilent = m.isSilent || sample.HasHeartbeats && lag >= minBehindLag && now-m.readTime >= minPathSilence
	switch {
	case lag < maxCalmLag:
		m.isMeasuring, m.isBehind, m.isSilent = false, false, false
	case !m.isMeasuring && hasRead:
		m.isMeasuring, m.startTime, m.startBytes = true, now, sample.ByteCount
	}
	duration, byteCount := now-m.startTime, sample.ByteCount-m.startBytes
	if m.isBehind && (lag < maxToleratedLag || now-m.reportTime < retryDuration || !hasRead) || !m.isMeasuring || lag < minBehindLag || byteCount < minPathBytes || duration < minPathDuration+sample.CatchUpTime {
		return 0, false
	}
	if throughput = int(computeRate(byteCount, duration)); throughput >= sample.Bitrate && lag < maxToleratedLag {
		return 0, false
	}
	if !m.isBehind {
		m.isBehind, m.behindTime = true, now
	}
	m.reportTime = now
	return throughput, true
}
