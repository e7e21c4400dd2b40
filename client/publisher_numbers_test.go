package client

import (
	"bytes"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/publish"
	"github.com/sobel-market/livedge/internal/testbed/property"
)

func TestEachWrittenFrameGetsOneOutcomeUnderItsOwnNumber(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		var numbering frameNumbering
		var reports []Acknowledgement
		var sentCount uint64
		areSurplus := rapid.SliceOf(rapid.Bool()).Draw(t, "are surplus")
		for _, isSurplus := range areSurplus {
			if isSurplus {
				reports = append(reports, numbering.skipFrame(TrackAudio, sentCount))
			} else {
				sentCount++
			}
		}
		for first := uint64(0); first < sentCount; {
			count := rapid.Uint64Range(1, sentCount-first).Draw(t, "frame count")
			reports = numbering.appendConverted(reports, Acknowledgement{Track: TrackAudio, FirstFrame: first, FrameCount: int(count), Saved: true})
			first += count
		}
		outcomes := map[int]bool{}
		for _, report := range reports {
			require.Positive(t, report.FrameCount)
			for number := int(report.FirstFrame); number < int(report.FirstFrame)+report.FrameCount; number++ {
				require.NotContains(t, outcomes, number)
				require.Equal(t, areSurplus[number], !report.Saved, "frame %d", number)
				outcomes[number] = report.Saved
			}
		}
		require.Len(t, outcomes, len(areSurplus))
	})
}

func TestClockIsNotSettledByPongsThatWaitedInAnOutage(t *testing.T) {
	var clock clockEstimator
	start := time.Unix(1_800_000_000, 0)
	for sentAt := time.Duration(0); sentAt < time.Second; sentAt += 100 * time.Millisecond {
		clock.addSample(sentAt, 3*time.Second, start.Add(3*time.Second))
		require.False(t, clock.isSettled)
	}
	clock.addSample(3*time.Second, 3800*time.Millisecond, start.Add(3400*time.Millisecond))
	require.True(t, clock.isSettled)
	require.Equal(t, start, clock.start)
}

// A starting node holds the first ping until it knows cluster time.
func TestSessionOfAHostWithABacklogIgnoresAHeldPing(t *testing.T) {
	const sentAt, delay = 16 * time.Second, 10 * time.Millisecond
	start := time.Unix(1_800_000_000, 0)
	for holdDuration := time.Duration(0); holdDuration < time.Second; holdDuration += 50 * time.Millisecond {
		var clock clockEstimator
		receivedAt := sentAt + holdDuration + 2*delay
		clock.addSample(sentAt, receivedAt, start.Add(receivedAt-delay))
		if !clock.isSettled {
			clock.addSample(receivedAt, receivedAt+2*delay, start.Add(receivedAt+delay))
		}
		require.True(t, clock.isSettled)
		require.Equal(t, start, clock.start, "the ping was held for %s", holdDuration)
	}
}

func TestResendIsIdenticalAfterTheClockEstimateChanges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const frameCount, fastInterval = 500, media.AudioFrameSamples * time.Second / 48480
		var discardedCount int
		publisher := newOfflinePublisher(t, PublisherOptions{OnAcknowledgement: func(Acknowledgement) { discardedCount++ }})
		require.NoError(t, publisher.Configure(TrackConfig{Track: TrackAudio, Data: []byte{0x11, 0x90}}))
		addClockSample := func(clockError time.Duration) {
			publisher.mutex.Lock()
			defer publisher.mutex.Unlock()
			publisher.handlePong(&nodeLink{}, publish.Pong{Value: uint64(time.Since(publisher.startTime)), Time: time.Now().Add(clockError)}, time.Now())
		}
		encodeBacklog := func() []byte {
			publisher.mutex.Lock()
			defer publisher.mutex.Unlock()
			return new(sender).takeControlLane(&publisher.backlog, nil)
		}
		for number := range frameCount {
			if number == frameCount/2 {
				addClockSample(time.Hour)
			}
			require.NoError(t, publisher.WriteFrame(HostFrame{Track: TrackAudio, DecodeTime: time.Duration(number) * fastInterval, CaptureTime: time.Now(), Data: []byte{1}}))
			time.Sleep(fastInterval)
		}
		sent := encodeBacklog()
		addClockSample(time.Hour + time.Second)
		require.Equal(t, sent, encodeBacklog())

		sentCount, reader := 0, publish.NewReader(bytes.NewReader(sent))
		for message, err := reader.Read(); err == nil; message, err = reader.Read() {
			if frame, isFrame := message.(publish.Frame); isFrame {
				require.EqualValues(t, sentCount, frame.Number)
				require.EqualValues(t, sentCount*media.AudioFrameSamples, media.DurationToTicks(frame.DecodeTime, 48000))
				require.Less(t, frame.CaptureOffset.Abs(), time.Millisecond)
				sentCount++
			}
		}
		synctest.Wait()
		require.Equal(t, 5, discardedCount, "surplus frames of a clock that is 1% fast")
		require.Equal(t, frameCount-discardedCount, sentCount)
		require.EqualValues(t, frameCount, publisher.Stats().WrittenFrames[TrackAudio])
	})
}
