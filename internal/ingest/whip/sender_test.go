package whip

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/ingest/timing"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/publish"
)

const (
	senderDuration = 60 * time.Second
	audioInterval  = 20 * time.Millisecond
	// maxAlignmentError is one frame at 30 fps.
	maxAlignmentError = 33 * time.Millisecond
)

// senderTrack describes one track of a simulated host. Times are those of the capture.
type senderTrack struct {
	rate                          uint32
	base                          uint32
	interval, reportInterval, lag time.Duration
	// The track sends nothing from pauseStart until pauseEnd. Its timestamps omit that time if stopsClock is true.
	pauseStart, pauseEnd time.Duration
	stopsClock           bool
	// The timestamps step by step at stepTime.
	stepTime, step time.Duration
	// The first report from badReportTime on has these errors.
	badReportTime, wallError, timestampError time.Duration
}

func (s *senderTrack) getTimestamp(elapsed time.Duration) uint32 {
	if elapsed >= s.stepTime {
		elapsed += s.step
	}
	return s.base + uint32(media.DurationToTicks(elapsed, s.rate))
}

func (s *senderTrack) getPausedTime(elapsed time.Duration) time.Duration {
	if s.stopsClock && elapsed >= s.pauseEnd {
		return s.pauseEnd - s.pauseStart
	}
	return 0
}

// sender is a host with one fault, which starts at faultStart and has ended at faultEnd.
type sender struct {
	audio, video          senderTrack
	faultStart, faultEnd  time.Duration
	wallStep, jitter      time.Duration
	stallDuration, newLag time.Duration
	isAlignedDuringFault  bool
}

type senderEvent struct {
	track                 *senderTrack
	capturedAt, arrivedAt time.Duration
	timestamp             uint32
	// ntpTime is 0 for a frame.
	ntpTime uint64
}

var senderFaults = map[string]func(*sender, func(low, high int) time.Duration){
	"none": func(s *sender, _ func(int, int) time.Duration) { s.isAlignedDuringFault = true },
	"pause button": func(s *sender, draw func(int, int) time.Duration) {
		s.pauseTrack(&s.audio, draw(600, 10000), true)
		s.pauseTrack(&s.video, s.audio.pauseEnd-s.faultStart+draw(-100, 2000), false)
		s.isAlignedDuringFault = true
	},
	"audio pause":       func(s *sender, draw func(int, int) time.Duration) { s.pauseTrack(&s.audio, draw(20, 1000), true) },
	"video clock stops": func(s *sender, draw func(int, int) time.Duration) { s.pauseTrack(&s.video, draw(100, 10000), true) },
	"both clocks stop": func(s *sender, draw func(int, int) time.Duration) {
		s.pauseTrack(&s.audio, draw(100, 10000), true)
		s.pauseTrack(&s.video, max(s.audio.pauseEnd-s.faultStart+draw(-1000, 1000), 0), true)
	},
	"wall clock step": func(s *sender, draw func(int, int) time.Duration) {
		s.wallStep, s.isAlignedDuringFault = drawError(draw), true
	},
	"bad reports": func(s *sender, draw func(int, int) time.Duration) {
		for _, track := range []*senderTrack{&s.audio, &s.video} {
			track.badReportTime, track.wallError, track.timestampError = s.faultStart, drawError(draw)*draw(0, 1)/time.Millisecond, drawError(draw)
		}
		s.faultEnd, s.isAlignedDuringFault = s.faultStart+5*time.Second, true
	},
	"bad first reports": func(s *sender, draw func(int, int) time.Duration) {
		s.audio.timestampError, s.video.timestampError, s.faultStart, s.faultEnd = drawError(draw), drawError(draw), 0, 5*time.Second
	},
	"audio timestamp step": func(s *sender, draw func(int, int) time.Duration) {
		s.audio.stepTime, s.audio.step = s.faultStart, drawError(draw)
	},
	"video timestamp step": func(s *sender, draw func(int, int) time.Duration) {
		s.video.stepTime, s.video.step = s.faultStart, drawError(draw)
	},
	"stall": func(s *sender, draw func(int, int) time.Duration) {
		s.stallDuration, s.isAlignedDuringFault = draw(200, 8000), true
	},
	"slower path": func(s *sender, draw func(int, int) time.Duration) { s.newLag = draw(100, 1500) },
}

// drawError returns 150 ms to 1 h of either sign.
func drawError(draw func(int, int) time.Duration) time.Duration {
	size := []time.Duration{draw(150, 1000), draw(1000, 10_000), draw(10_000, 3_600_000)}[draw(0, 2)/time.Millisecond]
	return size * (2*draw(0, 1)/time.Millisecond - 1)
}

func (s *sender) pauseTrack(track *senderTrack, duration time.Duration, stopsClock bool) {
	track.pauseStart, track.pauseEnd, track.stopsClock = s.faultStart, s.faultStart+duration.Truncate(audioInterval), stopsClock
	s.faultEnd = max(s.faultEnd, track.pauseEnd)
}

// listEvents returns frames and reports in the order of their arrival.
func (s *sender) listEvents(draw func(int, int) time.Duration) (events []senderEvent) {
	addEvent := func(event senderEvent, lag, minArrival time.Duration) time.Duration {
		if event.arrivedAt = event.capturedAt + lag + draw(0, int(s.jitter.Milliseconds())); event.arrivedAt >= s.faultStart {
			event.arrivedAt = max(event.arrivedAt+s.newLag, s.faultStart+s.stallDuration)
		}
		event.arrivedAt = max(event.arrivedAt, minArrival)
		events = append(events, event)
		return event.arrivedAt
	}
	for _, track := range []*senderTrack{&s.audio, &s.video} {
		for elapsed, arrivedAt := time.Duration(0), time.Duration(0); elapsed < senderDuration; elapsed += track.interval {
			if elapsed < track.pauseStart || elapsed >= track.pauseEnd {
				arrivedAt = addEvent(senderEvent{track: track, capturedAt: elapsed, timestamp: track.getTimestamp(elapsed) - uint32(media.DurationToTicks(track.getPausedTime(elapsed), track.rate))}, track.lag, arrivedAt)
			}
		}
		for elapsed := draw(0, 1000); elapsed < senderDuration; elapsed += track.reportInterval {
			wallTime, timestampError := 3_900_000_000*time.Second+elapsed, -track.getPausedTime(elapsed)
			if elapsed >= s.faultStart {
				wallTime += s.wallStep
			}
			if elapsed >= track.badReportTime && elapsed < track.badReportTime+track.reportInterval {
				wallTime, timestampError = wallTime+track.wallError, timestampError+track.timestampError
			}
			ntpTime := uint64(wallTime/time.Second)<<32 | uint64(wallTime%time.Second)<<32/uint64(time.Second)
			addEvent(senderEvent{track: track, capturedAt: elapsed, timestamp: track.getTimestamp(elapsed) + uint32(media.DurationToTicks(timestampError, track.rate)), ntpTime: ntpTime}, 0, 0)
		}
	}
	slices.SortStableFunc(events, func(a, b senderEvent) int { return cmp.Compare(a.arrivedAt, b.arrivedAt) })
	return events
}

// receiveEvents passes events through a sessionClock and the later stages of timing. It returns each track's decode times by capture time.
func (s *sender) receiveEvents(events []senderEvent) (audioTimes, videoTimes map[time.Duration]time.Duration) {
	var clock sessionClock
	var sequencer timing.Sequencer
	var now time.Duration
	estimator := timing.Estimator[time.Duration]{HasUplink: true, HasFinalDecodeTimes: true}
	times := map[media.Track]map[time.Duration]time.Duration{media.TrackAudio: {}, media.VideoTrack(0): {}}
	newWriter := func(track media.Track, rate uint32, duration time.Duration) *timedWriter[time.Duration] {
		return &timedWriter[time.Duration]{clock: clock.addTrack(rate, !track.IsVideo()), write: func(decodeTime, capturedAt time.Duration) {
			estimator.AddFrame(timing.Frame[time.Duration]{Times: timing.Times{Track: track, DecodeTime: decodeTime, Duration: duration, ArrivedAt: now}, Payload: capturedAt})
		}}
	}
	writers := map[*senderTrack]*timedWriter[time.Duration]{&s.audio: newWriter(media.TrackAudio, s.audio.rate, audioInterval), &s.video: newWriter(media.VideoTrack(0), s.video.rate, 0)}
	for _, event := range events {
		if now = event.arrivedAt; event.ntpTime != 0 {
			writers[event.track].clock.addSenderReport(event.ntpTime, event.timestamp, testStart.Add(now))
		} else {
			writers[event.track].addFrame(event.timestamp, testStart.Add(now), event.capturedAt)
		}
		estimator.Advance(now)
		for frame, found := estimator.TakeFrame(math.MaxInt64); found; frame, found = estimator.TakeFrame(math.MaxInt64) {
			stamped, _ := sequencer.Stamp(publish.Frame{Track: frame.Track, DecodeTime: frame.DecodeTime, CaptureOffset: frame.CapturedAt - frame.DecodeTime})
			times[frame.Track][frame.Payload] = stamped.DecodeTime
		}
	}
	return times[media.TrackAudio], times[media.VideoTrack(0)]
}

func TestTracksAlignAfterTwoValidReports(t *testing.T) {
	for name, applyFault := range senderFaults {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(40) {
				random := rand.New(rand.NewPCG(seed, 1))
				draw := func(low, high int) time.Duration {
					return time.Duration(low+random.IntN(high-low+1)) * time.Millisecond
				}
				s := &sender{
					audio:      senderTrack{rate: 48000, base: random.Uint32(), interval: audioInterval, reportInterval: draw(1000, 5000), lag: draw(0, 60)},
					video:      senderTrack{rate: 90000, base: random.Uint32(), interval: audioInterval * time.Duration([]int{1, 2, 2, 5, 50}[random.IntN(5)]), reportInterval: draw(1000, 5000), lag: draw(0, 250)},
					faultStart: draw(10_000, 15_000).Truncate(audioInterval), jitter: draw(0, 80),
				}
				s.faultEnd = s.faultStart
				applyFault(s, draw)
				s.checkAlignment(t, fmt.Sprintf("seed %d, %+v", seed, *s), draw)
			}
		})
	}
}

func (s *sender) checkAlignment(t *testing.T, description string, draw func(int, int) time.Duration) {
	audioTimes, videoTimes := s.receiveEvents(s.listEvents(draw))
	// Video moves back by at most its progress.
	alignedAt := s.faultEnd + 2*max(s.audio.reportInterval, s.video.reportInterval) + s.video.interval
	var checkedCount int
	var backlog time.Duration
	for elapsed := time.Duration(0); elapsed < senderDuration; elapsed += s.video.interval {
		audioTime, hasAudio := audioTimes[elapsed]
		videoTime, hasVideo := videoTimes[elapsed]
		if !hasAudio || !hasVideo {
			continue
		}
		limit := maxAlignmentError
		switch {
		case elapsed < alignedAt && elapsed+s.audio.lag+s.jitter >= s.faultStart && !s.isAlignedDuringFault || elapsed < 3*time.Second:
			backlog = max(videoTime-audioTime, 0)
			continue
		case elapsed < alignedAt && s.audio.stopsClock:
			// Arrival times measure the pause.
			limit += s.jitter
		case elapsed >= alignedAt:
			limit += max(backlog-(elapsed-alignedAt)*9/10, 0)
			checkedCount++
		}
		if difference := videoTime - audioTime; difference.Abs() > limit {
			t.Fatalf("after %s, video follows audio by %s: %s", elapsed, difference, description)
		}
	}
	require.Greater(t, checkedCount, 10, description)
}

func TestStoppedTimestampsFollowTheArrivals(t *testing.T) {
	var clock sessionClock
	video := clock.addTrack(90000, false)
	for elapsed := time.Duration(0); elapsed < 5*time.Second; elapsed += 40 * time.Millisecond {
		if decodeTime := video.convert(7, testStart.Add(elapsed)); elapsed > time.Second {
			require.Equal(t, initialTime+elapsed, decodeTime)
		}
	}
}
