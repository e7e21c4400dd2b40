package gateway

import (
	"cmp"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/ingest/timeline"
	"github.com/sobel-market/livedge/internal/media/tracklag"
	"github.com/sobel-market/livedge/internal/protocol/rtmp"
)

const (
	// maxLateBytes limits the packets of one track that wait for a tracklag.Decision.
	maxLateBytes = 16 << 20
	// latePacketOverhead is about the size of a latePacket.
	latePacketOverhead = 100
)

// lateTrack holds the packets of a track that is further behind the others than a cutter absorbs. Either
// they were delayed, or its timestamps paused, and it needs a new sequence.
type lateTrack struct {
	packets  []latePacket
	size     int
	detector tracklag.PauseDetector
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
	isLate := lag > timeline.MaxTrackLag && mediaTime >= clock.latest-maxTimestampJump && clock.latest <= s.clock.lead-timeline.MaxTrackLag+maxTimestampJump
	missingShift := s.clock.maxShift - clock.shift
	decision := late.detector.AddFrame(tracklag.Frame{
		MediaTime: mediaTime, Lag: lag, Delay: now.Sub(s.clock.startedAt) - mediaTime,
		IsLate: isLate && late.size <= maxLateBytes, IsVideo: packet.IsVideo, FollowsRealignedTrack: missingShift > 0,
	})
	if decision == tracklag.Release {
		return cmp.Or(s.releasePackets(late), s.convertPacket(packet, now))
	}
	late.packets, late.size = append(late.packets, latePacket{packet, now, s.clock.lead}), late.size+len(packet.Data)+latePacketOverhead
	switch decision {
	case tracklag.Hold:
		return nil
	case tracklag.Rejoin:
		s.clock.shiftTrack(clock, late.packets[0].Timestamp, missingShift)
	default:
		s.clock.shiftTrack(clock, late.packets[0].Timestamp, s.clock.measurePause(clock, late.findLeastDelayed()))
	}
	s.onDefect(DefectTimestamp, nil)
	return s.releasePackets(late)
}

// findLeastDelayed returns the packet that arrived soonest after its media time, such as the last of a burst.
func (l *lateTrack) findLeastDelayed() latePacket {
	return slices.MinFunc(l.packets, func(a, b latePacket) int {
		sequence := timestampSequence{timestamp: b.Timestamp}
		return cmp.Compare(a.arrivedAt.Sub(b.arrivedAt), sequence.convert(a.Timestamp))
	})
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
	late.detector.ReleaseFrames()
	late.packets, late.size = nil, 0
	return err
}
