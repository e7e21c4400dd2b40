package gateway

import (
	"cmp"
	"time"

	"github.com/sobel-market/livedge/internal/protocol/rtmp"
	"github.com/sobel-market/livedge/internal/timeline"
)

const (
	// lateTrackWindow is how long a track has to show that it is catching up.
	lateTrackWindow = 500 * time.Millisecond
	// maxLateBytes limits the packets of one track that wait for that.
	maxLateBytes = 16 << 20
	// latePacketOverhead is about the size of a latePacket.
	latePacketOverhead = 100
)

// lateTrack holds the packets of a track that is further behind the others than a cutter absorbs. Either
// they were delayed, and the track catches up, or its timestamps paused, and it needs a new sequence.
type lateTrack struct {
	packets []latePacket
	size    int
	// isCatchingUp is true from that finding until the track's lag is absorbed.
	isCatchingUp bool
	// minLag is the smallest lag since then, at minLagAt.
	minLag   time.Duration
	minLagAt time.Time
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
	lag := s.clock.lead - mediaTime
	if lag <= timeline.MaxTrackLag || mediaTime < clock.latest-maxTimestampJump || clock.latest > s.clock.lead-timeline.MaxTrackLag+maxTimestampJump {
		late.isCatchingUp = false
		return cmp.Or(s.releasePackets(late), s.convertPacket(packet, now))
	}
	if len(late.packets) == 0 && !late.isCatchingUp {
		late.minLag, late.minLagAt = lag, now
	} else if lag < late.minLag-maxArrivalJitter {
		late.isCatchingUp, late.minLag, late.minLagAt = true, lag, now
	}
	late.packets, late.size = append(late.packets, latePacket{packet, now, s.clock.lead}), late.size+len(packet.Data)+latePacketOverhead
	if now.Sub(late.minLagAt) >= lateTrackWindow {
		first := late.packets[0]
		s.clock.restartTrack(clock, first.Timestamp, first.lead, first.arrivedAt)
		s.onDefect(DefectTimestamp, nil)
		late.isCatchingUp = false
	} else if !late.isCatchingUp && late.size < maxLateBytes {
		return nil
	}
	return s.releasePackets(late)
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
