package gateway

import (
	"cmp"
	"time"

	"github.com/sobel-market/livedge/internal/protocol/rtmp"
	"github.com/sobel-market/livedge/internal/timeline"
)

const (
	// lateTrackWindow is the media time in which a track can show that it is only delayed.
	lateTrackWindow = 2 * time.Second
	// minLagStep is the least growth of the lag at a pause. maxLagNoise is how much interleaving changes it afterwards.
	minLagStep  = 500 * time.Millisecond
	maxLagNoise = 100 * time.Millisecond
	// maxLateBytes limits the packets of one track that wait for that.
	maxLateBytes = 16 << 20
	// latePacketOverhead is about the size of a latePacket.
	latePacketOverhead = 100
)

// lateTrack holds the packets of a track that is further behind the others than a cutter absorbs. Either
// they were delayed, or its timestamps paused, and it needs a new sequence.
type lateTrack struct {
	packets []latePacket
	size    int
	// lag and mediaTime are those of the latest packet, and firstLag is that of packets[0].
	lag, mediaTime, firstLag time.Duration
	// decisionTime is the media time from which the timestamps count as paused.
	decisionTime time.Duration
}

type latePacket struct {
	rtmp.Packet
	arrivedAt time.Time
	// lead is that of the encoderClock at arrivedAt.
	lead time.Duration
}

// findTrackClock returns the state of the running track of packet, or nil.
func (s *stream) findTrackClock(packet rtmp.Packet) (*trackClock, *lateTrack) {
	if !packet.IsVideo && packet.TrackID == 0 && s.audio.clock.sequence != nil {
		return &s.audio.clock, &s.audio.late
	}
	for _, source := range s.renditions {
		if packet.IsVideo && source.trackID == packet.TrackID && source.retimer.clock.sequence != nil {
			return &source.retimer.clock, &source.late
		}
	}
	return nil, nil
}

// writePacket returns an error if the encoder must be refused.
func (s *stream) writePacket(packet rtmp.Packet, now time.Time) error {
	clock, late := s.findTrackClock(packet)
	if clock == nil || packet.IsConfig {
		return cmp.Or(s.releasePackets(late), s.convertPacket(packet, now))
	}
	mediaTime := clock.sequence.convert(packet.Timestamp)
	lag, previousLag, interval := s.clock.lead-mediaTime, late.lag, mediaTime-late.mediaTime
	late.lag, late.mediaTime = lag, mediaTime
	isLate := lag > timeline.MaxTrackLag && mediaTime >= clock.latest-maxTimestampJump && clock.latest <= s.clock.lead-timeline.MaxTrackLag+maxTimestampJump
	if isLate && late.testPause(packet, clock, previousLag, interval) {
		late.packets, late.size = append(late.packets, latePacket{packet, now, s.clock.lead}), late.size+len(packet.Data)+latePacketOverhead
		if mediaTime < late.decisionTime || len(late.packets) < minRegularCount {
			return nil
		}
		first := late.packets[0]
		s.clock.restartTrack(clock, first.Timestamp, first.lead, first.arrivedAt)
		s.onDefect(DefectTimestamp, nil)
		late.lag = 0
		return s.releasePackets(late)
	}
	return cmp.Or(s.releasePackets(late), s.convertPacket(packet, now))
}

// testPause reports whether packet, which is late, agrees with timestamps that paused: the lag
// and the frame rate stay constant. A video encoder's lookahead changes both with the camera's frame rate.
func (l *lateTrack) testPause(packet rtmp.Packet, clock *trackClock, previousLag, interval time.Duration) bool {
	if len(l.packets) == 0 {
		if l.lag-previousLag <= minLagStep || packet.IsVideo && clock.regularCount < minRegularCount {
			return false
		}
		// As much media as the earlier lag may be from before a gap in the capture.
		l.firstLag, l.decisionTime = l.lag, l.mediaTime+min(max(previousLag, 0), timeline.MaxTrackLag)+lateTrackWindow
	}
	return l.size <= maxLateBytes && (l.lag-l.firstLag).Abs() <= maxLagNoise && (!packet.IsVideo || interval <= clock.interval*3/2)
}

// releasePackets converts the packets of late, which may be nil.
func (s *stream) releasePackets(late *lateTrack) (err error) {
	if late == nil {
		return nil
	}
	for _, held := range late.packets {
		if err == nil {
			err = s.convertPacket(held.Packet, held.arrivedAt)
		}
	}
	late.packets, late.size = nil, 0
	return err
}
