package gateway

import (
	"cmp"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/ingest/source"
	"github.com/sobel-market/livedge/internal/ingest/timeline"
	"github.com/sobel-market/livedge/internal/media/tracklag"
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
	source.Packet
	// lead is that of the encoderClock at ArrivedAt.
	lead time.Duration
}

// findTrackClock returns the state of the running track of packet, or nil.
func (s *stream) findTrackClock(packet source.Packet) (*trackClock, *lateTrack) {
	if !packet.IsVideo && packet.TrackID == 0 && s.audio.clock.sequence != nil {
		return &s.audio.clock, &s.audio.late
	}
	for _, video := range s.renditions {
		if packet.IsVideo && video.trackID == packet.TrackID && video.retimer.clock.sequence != nil {
			return &video.retimer.clock, &video.late
		}
	}
	return nil, nil
}

func (s *stream) holdOrConvertPacket(packet source.Packet) error {
	clock, late := s.findTrackClock(packet)
	if clock == nil || packet.IsConfig {
		return cmp.Or(s.releasePackets(late), s.convertPacket(packet))
	}
	mediaTime := clock.sequence.convert(packet.DecodeTime)
	lag := s.clock.lead - mediaTime
	isLate := lag > timeline.MaxTrackLag && mediaTime >= clock.latest-maxTimestampJump && clock.latest <= s.clock.lead-timeline.MaxTrackLag+maxTimestampJump
	missingShift := s.clock.maxShift - clock.shift
	decision := late.detector.AddFrame(tracklag.Frame{
		MediaTime: mediaTime, Lag: lag, Delay: packet.ArrivedAt.Sub(s.clock.startedAt) - mediaTime,
		IsLate: isLate && late.size <= maxLateBytes, IsVideo: packet.IsVideo, FollowsRealignedTrack: missingShift > 0,
	})
	if decision == tracklag.Release {
		return cmp.Or(s.releasePackets(late), s.convertPacket(packet))
	}
	late.packets, late.size = append(late.packets, latePacket{packet, s.clock.lead}), late.size+len(packet.Data)+latePacketOverhead
	switch decision {
	case tracklag.Hold:
		return nil
	case tracklag.Rejoin:
		s.clock.shiftTrack(clock, late.packets[0].DecodeTime, missingShift)
	default:
		s.clock.shiftTrack(clock, late.packets[0].DecodeTime, s.clock.measurePause(clock, late.findLeastDelayed()))
	}
	s.onDefect(DefectTimestamp, nil)
	return s.releasePackets(late)
}

// findLeastDelayed returns the packet that arrived soonest after its media time, such as the last of a burst.
func (l *lateTrack) findLeastDelayed() latePacket {
	return slices.MinFunc(l.packets, func(a, b latePacket) int {
		return cmp.Compare(a.ArrivedAt.Sub(b.ArrivedAt), a.DecodeTime-b.DecodeTime)
	})
}

// releasePackets converts the packets of late, which may be nil.
func (s *stream) releasePackets(late *lateTrack) (err error) {
	if late == nil {
		return nil
	}
	for _, held := range late.packets {
		if err == nil {
			err = s.convertPacket(held.Packet)
		}
	}
	late.detector.ReleaseFrames()
	late.packets, late.size = nil, 0
	return err
}
