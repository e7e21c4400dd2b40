package client

import (
	"bytes"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/protocol/publish"
)

const (
	scheduleInterval   = 40 * time.Millisecond
	scheduleLength     = 40 * time.Second
	scheduleFrameCount = int(scheduleLength / scheduleInterval)
	stallStart         = 4 * time.Second
	// minCatchUpStep and catchUpTimeout are the documented tolerances of a default capture time.
	minCatchUpStep = 50 * time.Millisecond
	catchUpTimeout = 100 * time.Millisecond
)

var scheduledTracks = []Track{TrackAudio, VideoTrack(0)}

// sentHeader is a frame as the origin receives it at sentAt. That and its capture time count from the publisher's start.
type sentHeader struct {
	publish.Frame
	sentAt time.Duration
}

// runWriteSchedule writes two tracks without CaptureTime, and returns what the control lane sends.
// getDelay returns how long after its decode time a frame is written. Frames after scheduleLength are omitted.
func runWriteSchedule(t *testing.T, getDelay func(track Track, decodeTime time.Duration) time.Duration) map[Track][]sentHeader {
	sent := map[Track][]sentHeader{}
	synctest.Test(t, func(t *testing.T) {
		publisher, lanes, nextTimes := newOfflinePublisher(t, PublisherOptions{}), &sender{}, map[Track]time.Duration{}
		collectHeaders := func() {
			publisher.mutex.Lock()
			defer publisher.mutex.Unlock()
			reader := publish.NewReader(bytes.NewReader(lanes.takeControlLane(&publisher.backlog, nil)))
			for message, err := reader.Read(); err == nil; message, err = reader.Read() {
				if frame, isFrame := message.(publish.Frame); isFrame {
					frame.CaptureOffset += publisher.sessionDelay
					sent[frame.Track] = append(sent[frame.Track], sentHeader{frame, time.Since(publisher.startTime)})
				}
			}
		}
		for now := time.Duration(0); now < scheduleLength; now += scheduleInterval {
			for _, track := range scheduledTracks {
				for ; nextTimes[track]+getDelay(track, nextTimes[track]) <= now; nextTimes[track] += scheduleInterval {
					require.NoError(t, publisher.WriteFrame(HostFrame{Track: track, DecodeTime: nextTimes[track], Data: []byte{1}}))
				}
				collectHeaders()
			}
			time.Sleep(scheduleInterval)
			synctest.Wait()
		}
		time.Sleep(2 * (maxVideoLag + time.Second))
		collectHeaders()
		for _, track := range scheduledTracks {
			require.Len(t, sent[track], int(nextTimes[track]/scheduleInterval), "sent frames of track %s", track)
		}
	})
	return sent
}

func TestTrackThatResumesFromItsOldTimestampIsLiveAndAligned(t *testing.T) {
	for _, pausedTrack := range scheduledTracks {
		for _, pause := range []time.Duration{3800 * time.Millisecond, 5 * time.Second, 20 * time.Second} {
			for _, videoLag := range []time.Duration{0, 600 * time.Millisecond} {
				t.Run(fmt.Sprint(pausedTrack, " ", pause, " ", videoLag), func(t *testing.T) {
					getPause := func(track Track, decodeTime time.Duration) time.Duration {
						if track == pausedTrack && decodeTime >= stallStart {
							return pause
						}
						return 0
					}
					for track, headers := range runWriteSchedule(t, func(track Track, decodeTime time.Duration) time.Duration {
						if track.IsVideo() {
							return getPause(track, decodeTime) + videoLag
						}
						return getPause(track, decodeTime)
					}) {
						for number, header := range headers {
							timestamp := time.Duration(number) * scheduleInterval
							require.Equal(t, timestamp+getPause(track, timestamp), header.DecodeTime, "frame %d of track %s", number, track)
							require.Zero(t, header.CaptureOffset, "frame %d of track %s", number, track)
							if track != pausedTrack || timestamp > stallStart+3*time.Second {
								require.LessOrEqual(t, header.sentAt-header.DecodeTime, videoLag, "delay of frame %d of track %s", number, track)
							}
						}
					}
				})
			}
		}
	}
}

func TestQueuedFramesKeepTheirCaptureTimes(t *testing.T) {
	for _, stallEnds := range [][2]time.Duration{{9 * time.Second, 9 * time.Second}, {9 * time.Second, 10 * time.Second}, {0, 9 * time.Second}, {9 * time.Second, 0}} {
		for track, headers := range runWriteSchedule(t, func(track Track, decodeTime time.Duration) time.Duration {
			if decodeTime < stallStart {
				return 0
			} else if track.IsVideo() {
				return max(stallEnds[1]-decodeTime, 0)
			}
			return max(stallEnds[0]-decodeTime, 0)
		}) {
			require.Len(t, headers, scheduleFrameCount)
			for number, header := range headers {
				require.Equal(t, time.Duration(number)*scheduleInterval, header.DecodeTime)
				require.Zero(t, header.CaptureOffset.Truncate(minCatchUpStep), "frame %d of track %s with stalls until %v", number, track, stallEnds)
			}
		}
	}
}

func TestHostWhoseTimestampsAllPauseIsLiveAtOnce(t *testing.T) {
	const pause = 5 * time.Second
	getDelay := func(_ Track, decodeTime time.Duration) time.Duration { return min(decodeTime/stallStart, 1) * pause }
	for track, headers := range runWriteSchedule(t, getDelay) {
		for number, header := range headers {
			timestamp := time.Duration(number) * scheduleInterval
			require.Equal(t, timestamp+getDelay(track, timestamp), header.DecodeTime+header.CaptureOffset)
			require.Less(t, header.sentAt-header.DecodeTime-header.CaptureOffset, 2*catchUpTimeout)
		}
	}
}

func TestTracksAreAlignedAgainAfterAConstantDelayEnds(t *testing.T) {
	const delay, delayEnd = 5 * time.Second, 12 * time.Second
	for _, delayedTrack := range scheduledTracks {
		for _, catchUpFraction := range []float64{1, 0.3} {
			for track, headers := range runWriteSchedule(t, func(track Track, decodeTime time.Duration) time.Duration {
				if track != delayedTrack || decodeTime < stallStart {
					return 0
				}
				return max(delay-time.Duration(catchUpFraction*float64(max(decodeTime-delayEnd, 0))), 0)
			}) {
				last := headers[scheduleFrameCount-1]
				require.Equal(t, scheduleLength-scheduleInterval+delay, last.DecodeTime, "track %s after track %s caught up by %v", track, delayedTrack, catchUpFraction)
				require.Equal(t, last.sentAt, last.DecodeTime+last.CaptureOffset)
			}
		}
	}
}

func TestSlowCatchUpIsSentWhileItLasts(t *testing.T) {
	for _, stall := range []time.Duration{1200 * time.Millisecond, 10 * time.Second} {
		getDelay := func(_ Track, decodeTime time.Duration) time.Duration {
			return min(decodeTime/stallStart, 1) * max(stall-(decodeTime-stallStart)/2, 0)
		}
		for track, headers := range runWriteSchedule(t, getDelay) {
			for _, header := range headers {
				require.Less(t, header.sentAt-header.DecodeTime-getDelay(track, header.DecodeTime), 300*time.Millisecond, "frame at %s", header.DecodeTime)
				require.Less(t, header.CaptureOffset.Abs(), 2*minCatchUpStep, "frame at %s", header.DecodeTime)
			}
		}
	}
}

func TestTrackThatIsLateFromItsFirstFrameKeepsItsDecodeTimes(t *testing.T) {
	for _, headers := range runWriteSchedule(t, func(track Track, _ time.Duration) time.Duration {
		if track == TrackAudio {
			return 3200 * time.Millisecond
		}
		return 0
	}) {
		for number, header := range headers {
			require.Equal(t, time.Duration(number)*scheduleInterval, header.DecodeTime)
		}
	}
}

// newBatchDelay returns the getDelay of a writer that writes one batch in each period, until end.
func newBatchDelay(period, end time.Duration) func(Track, time.Duration) time.Duration {
	return func(_ Track, decodeTime time.Duration) time.Duration {
		if decodeTime >= end {
			return 0
		}
		return period - decodeTime%period
	}
}

func TestBatchesAreSentInRealTimeAndWithoutAge(t *testing.T) {
	for _, period := range []time.Duration{1200 * time.Millisecond, 2 * time.Second, 3 * time.Second} {
		for _, headers := range runWriteSchedule(t, newBatchDelay(period, scheduleLength)) {
			for number := int(period/scheduleInterval) + 1; headers[number].DecodeTime < scheduleLength-3*period; number++ {
				header, previous := headers[number], headers[number-1]
				require.InDelta(t, 0, header.sentAt-header.DecodeTime-header.CaptureOffset, float64(catchUpTimeout), "age of frame %d with period %s", number, period)
				require.InDelta(t, previous.CaptureOffset, header.CaptureOffset, float64(minCatchUpStep), "frame %d with period %s", number, period)
			}
		}
	}
}

func TestPacingEndsWithoutADiscontinuityAfterTheLastBatch(t *testing.T) {
	for _, headers := range runWriteSchedule(t, newBatchDelay(1200*time.Millisecond, 6*time.Second)) {
		for number := int(2 * time.Second / scheduleInterval); number < scheduleFrameCount; number++ {
			require.InDelta(t, headers[number-1].CaptureOffset, headers[number].CaptureOffset, float64(minCatchUpStep), "frame %d", number)
		}
		require.Zero(t, headers[scheduleFrameCount-1].CaptureOffset)
	}
}

func TestPacedFramesPrecedeFinishAndAreNotLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const period, frameCount = 2 * time.Second, int(4 * time.Second / scheduleInterval)
		publisher, lanes := newOfflinePublisher(t, PublisherOptions{}), &sender{}
		for number := range frameCount {
			if number == frameCount/2 {
				time.Sleep(period)
			}
			require.NoError(t, publisher.WriteFrame(HostFrame{Track: TrackAudio, DecodeTime: time.Duration(number) * scheduleInterval, Data: []byte{1}}))
		}
		sentCount := 0
		for elapsed := time.Duration(0); sentCount < frameCount; elapsed += scheduleInterval {
			require.Less(t, elapsed, period+catchUpTimeout)
			require.Nil(t, lanes.sentFinish)
			time.Sleep(scheduleInterval)
			publisher.mutex.Lock()
			sentCount += len(decodeSentFrames(lanes.takeControlLane(&publisher.backlog, &publish.Finish{})))
			audioDelay := publisher.backlog.measureAudioDelay()
			publisher.mutex.Unlock()
			require.LessOrEqual(t, audioDelay, period+elapsed+scheduleInterval)
		}
		require.NotNil(t, lanes.sentFinish)
	})
}
