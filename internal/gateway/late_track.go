package gateway

import (
	"cmp"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/protocol/rtmp"
	"github.com/sobel-market/livedge/internal/timeline"
)

const (
	// lateTrackWindow is the least media time in which a track can show that it is only delayed.
	// With an uneven lag, the decision takes up to maxLateTrackWindow.
	lateTrackWindow    = 2 * time.Second
	maxLateTrackWindow = 20 * time.Second
	// maxLagSlope is the change of the lag, as a fraction of the media time, from which a track is catching up or falling behind.
	maxLagSlope = 0.01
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
	// samples belong to packets, and earlier to the packets of the lateTrackWindow before them.
	samples, earlier lagSamples
	// maxLagChange is how far a constant lag may be from that of packets[0].
	maxLagChange time.Duration
	// decisionTime is the media time of the next test for paused timestamps.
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
	sample := lagSample{mediaTime: mediaTime, lag: s.clock.lead - mediaTime}
	isLate := sample.lag > timeline.MaxTrackLag && mediaTime >= clock.latest-maxTimestampJump && clock.latest <= s.clock.lead-timeline.MaxTrackLag+maxTimestampJump
	if !isLate || !late.testPause(sample) {
		err := s.releasePackets(late)
		late.earlier = late.earlier.addRecent(sample)
		return cmp.Or(err, s.convertPacket(packet, now))
	}
	late.packets, late.size = append(late.packets, latePacket{packet, now, s.clock.lead}), late.size+len(packet.Data)+latePacketOverhead
	if late.samples = append(late.samples, sample); mediaTime < late.decisionTime || len(late.packets) < minRegularCount {
		return nil
	}
	switch {
	case packet.IsVideo && late.samples.selectRecent().measureInterval() > late.earlier.measureInterval()*3/2:
		// An encoder's lookahead is a number of frames, so its lag grows when the camera slows down.
	case late.samples.boundSlope() < maxLagSlope:
		s.clock.restartTrack(clock, late.packets[0].Timestamp, late.findLeastDelayed())
		s.onDefect(DefectTimestamp, nil)
		late.samples, late.earlier = nil, nil
	default:
		late.decisionTime = mediaTime + lateTrackWindow/4
		return nil
	}
	return s.releasePackets(late)
}

// testPause reports whether sample, which is late, agrees with timestamps that paused:
// the lag has grown in one step, and varies no more than before it.
func (l *lateTrack) testPause(sample lagSample) bool {
	if len(l.packets) > 0 {
		first := l.samples[0]
		return l.size <= maxLateBytes && (sample.lag-first.lag).Abs() <= l.maxLagChange && sample.mediaTime-first.mediaTime <= maxLateTrackWindow
	}
	minLag, maxLag := l.earlier.findLagRange()
	// As much media as the earlier lag may be from before a gap in the capture.
	l.maxLagChange, l.decisionTime = maxLag-minLag+maxLagNoise, sample.mediaTime+min(max(maxLag, 0), timeline.MaxTrackLag)+lateTrackWindow
	return sample.lag-maxLag > minLagStep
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
	for _, sample := range late.samples {
		late.earlier = late.earlier.addRecent(sample)
	}
	late.packets, late.samples, late.size = nil, nil, 0
	return err
}
