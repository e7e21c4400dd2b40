package client

import (
	"bytes"
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/publish"
)

// fillBacklog writes a 1,000-byte frame each 500 ms on each of tracks, with a keyframe each second.
func fillBacklog(frameCount int, tracks ...Track) *backlog {
	frames := &backlog{maxBytes: defaultMaxBacklogBytes}
	for number := range frameCount {
		for _, track := range tracks {
			if number == 0 {
				frames.tracks[track].config = &TrackConfig{Track: track, Data: []byte{1}}
			}
			frames.add(queuedFrame{
				HostFrame: HostFrame{Track: track, Keyframe: number%2 == 0, Data: make([]byte, 1000)}, writtenAt: time.Duration(number) * time.Second / 2,
			})
		}
	}
	return frames
}

type sentFrame struct {
	track  Track
	number uint64
}

func decodeSentFrames(buffer []byte) (frames []sentFrame) {
	reader := publish.NewReader(bytes.NewReader(buffer))
	for message, err := reader.Read(); err == nil; message, err = reader.Read() {
		switch message := message.(type) {
		case publish.Frame:
			frames = append(frames, sentFrame{message.Track, message.Number})
		case publish.Fragment:
			frames = append(frames, sentFrame{message.Track, message.Number})
		}
	}
	return frames
}

func TestBacklogReportsEachSavedPartWholeAndOnce(t *testing.T) {
	frames := fillBacklog(6, TrackAudio)
	discarded := Acknowledgement{Track: TrackAudio, FirstFrame: 2, FrameCount: 1}
	assert.Equal(t, []Acknowledgement{discarded}, frames.acknowledge(nil, discarded))
	saved := Acknowledgement{Track: TrackAudio, FrameCount: 5, Saved: true, PartIndex: 7}
	assert.Equal(t, []Acknowledgement{saved}, frames.acknowledge(nil, saved))
	assert.Empty(t, frames.acknowledge(nil, discarded))
	assert.Empty(t, frames.acknowledge(nil, saved))
	assert.Equal(t, 1000, frames.bytes)
	assert.EqualValues(t, 5, frames.tracks[TrackAudio].first)
}

func TestFullBacklogDiscardsTheTopRenditionFirst(t *testing.T) {
	frames := fillBacklog(4, TrackAudio, VideoTrack(0), VideoTrack(1))
	frames.maxBytes = 7000
	assert.Equal(t, []Acknowledgement{{Track: VideoTrack(0), FrameCount: 4}, {Track: VideoTrack(1), FrameCount: 2}}, frames.enforceLimits(0), "up to a keyframe")
	assert.Equal(t, []Acknowledgement{{Track: TrackAudio, FrameCount: 1}}, frames.enforceLimits(maxBacklogAge+1))
}

func TestControlLaneResendsUnacknowledgedFramesInOrder(t *testing.T) {
	frames := fillBacklog(3, VideoTrack(0), TrackAudio)
	frames.acknowledge(nil, Acknowledgement{Track: TrackAudio, FrameCount: 1, Saved: true})
	frames.acknowledge(nil, Acknowledgement{Track: VideoTrack(0), FirstFrame: 1, FrameCount: 1, Saved: true})
	var lanes sender
	buffer := lanes.takeControlLane(frames, nil)
	assert.Equal(t, []sentFrame{{VideoTrack(0), 0}, {TrackAudio, 1}, {VideoTrack(0), 2}, {TrackAudio, 2}}, decodeSentFrames(buffer))
	assert.Less(t, len(buffer), 2200, "video data must not be on the control lane")
	assert.Empty(t, lanes.takeControlLane(frames, nil))
}

func TestVideoLaneSendsLiveFramesOfLowRenditionsFirst(t *testing.T) {
	top, low := VideoTrack(0), VideoTrack(1)
	lanes, frames := newSender(1, publish.Route{}), fillBacklog(4, top, low)
	lanes.takeControlLane(frames, nil)
	assert.Equal(t, []sentFrame{{low, 2}, {low, 3}, {top, 2}, {top, 3}, {low, 0}, {low, 1}, {top, 0}, {top, 1}},
		decodeSentFrames(lanes.appendVideoLane(nil, frames, 2500*time.Millisecond, maxBatchSize)))
}

func TestVideoWindowTellsAQueueFromALongerRoute(t *testing.T) {
	const shortRoute, longRoute = 100 * time.Millisecond, 300 * time.Millisecond
	for emptyRoundTrip, expectedSize := range map[time.Duration]int{shortRoute: 20_000, longRoute: initialVideoWindow} {
		window := newVideoWindow(0, 0)
		window.addSent(100_000)
		assert.Equal(t, shortRoute, window.adjust(time.Millisecond, longRoute, shortRoute))
		assert.Zero(t, window.countAvailable(time.Minute))
		assert.False(t, window.confirmDelivery(50_000, rateInterval/2, shortRoute))
		assert.True(t, window.confirmDelivery(100_000, time.Second, shortRoute))
		assert.Equal(t, 20_000, window.countAvailable(time.Minute), "the delivery rate times 200 ms")
		assert.Equal(t, shortRoute, window.adjust(time.Second-1, longRoute, shortRoute), "a ping from before the drain")
		assert.Equal(t, emptyRoundTrip, window.adjust(time.Second, emptyRoundTrip, shortRoute))
		assert.Equal(t, expectedSize, window.size)

		window.adjust(2*time.Second, emptyRoundTrip, emptyRoundTrip)
		assert.Equal(t, expectedSize, window.size, "an unused window does not grow")
		window.addSent(expectedSize)
		assert.Zero(t, window.countAvailable(time.Minute))
		window.adjust(3*time.Second, emptyRoundTrip, emptyRoundTrip)
		assert.GreaterOrEqual(t, window.size, 2*expectedSize)
	}
}

func TestVideoWindowTellsAQueueFromARetransmission(t *testing.T) {
	const route, delayed = 200 * time.Millisecond, 450 * time.Millisecond
	window := newVideoWindow(0, 0)
	window.addSent(100_000)
	for number, roundTrip := range []time.Duration{route, delayed, route, delayed, delayed, route, delayed, delayed, delayed} {
		assert.Equal(t, phaseSending, window.phase, "before ping %d", number)
		window.adjust(time.Duration(number+1)*maintenanceInterval, roundTrip, route)
	}
	assert.Equal(t, phaseDraining, window.phase)
}

func TestClockEstimatorPrefersShortRoundTripsAndFollowsSteps(t *testing.T) {
	var clock clockEstimator
	start := time.Unix(1000, 0)
	addSample := func(sentAt, upDelay, downDelay, step time.Duration) {
		clock.addSample(sentAt, sentAt+upDelay+downDelay, start.Add(sentAt+upDelay+step))
	}
	addSample(0, 300*time.Millisecond, 10*time.Millisecond, 0)
	addSample(time.Second, 10*time.Millisecond, 10*time.Millisecond, 0)
	addSample(2*time.Second, 500*time.Millisecond, 10*time.Millisecond, 0)
	assert.Equal(t, start, clock.start)
	addSample(3*time.Second, 50*time.Millisecond, 50*time.Millisecond, time.Minute)
	assert.Equal(t, start.Add(time.Minute), clock.start)
}

func TestPublisherRejectsInvalidArguments(t *testing.T) {
	_, err := NewPublisher(PublisherOptions{URLs: []string{"rtmp://127.0.0.1:1935"}, Channel: "ch0", StreamKey: "key"})
	assert.ErrorContains(t, err, "livedge://host:port")
	publisher, err := NewPublisher(PublisherOptions{URLs: []string{"livedge://127.0.0.1:1"}, Channel: "ch0", StreamKey: "key", Dial: failDial})
	require.NoError(t, err)
	assert.ErrorContains(t, publisher.Configure(TrackConfig{Track: media.TrackSlate, Data: []byte{1}}), "must be audio or v0")
	assert.ErrorContains(t, publisher.WriteFrame(HostFrame{Track: TrackAudio}), "frame size 0")
	assert.ErrorContains(t, publisher.WriteFrame(HostFrame{Track: TrackAudio, Data: []byte{1}}), "call Configure first")
	publisher.Close()
	assert.ErrorIs(t, publisher.WriteFrame(HostFrame{Track: TrackAudio, Data: []byte{1}}), ErrPublisherClosed)
}

func failDial(context.Context, string, string) (net.Conn, error) { return nil, net.ErrClosed }

func TestOnlyTheAudioBeforeACutIsSentWithoutVideo(t *testing.T) {
	var batch batcher
	isFlushed := func(track Track, milliseconds time.Duration) bool {
		at := milliseconds * time.Millisecond
		return batch.addFrame(&queuedFrame{HostFrame: HostFrame{Track: track, DecodeTime: at, Keyframe: milliseconds == 1000}, writtenAt: at}, 21333*time.Microsecond)
	}
	assert.True(t, isFlushed(TrackAudio, 990), "there is no video yet")
	assert.True(t, isFlushed(VideoTrack(0), 1000))
	assert.False(t, isFlushed(TrackAudio, 1011))
	assert.True(t, isFlushed(VideoTrack(0), 1167))
	assert.True(t, isFlushed(TrackAudio, 1181), "a cut is due at 1200 ms")
	assert.False(t, isFlushed(TrackAudio, 1195), "it belongs to the next part")
	assert.False(t, isFlushed(TrackAudio, 1203))
	assert.True(t, isFlushed(TrackAudio, 1245), "video has stopped")
}

func TestSilentVideoLaneIsDetectedUnlessTheUplinkHasAQueue(t *testing.T) {
	start := time.Unix(1_800_000_000, 0)
	for roundTrip, expected := range map[time.Duration]bool{60 * time.Millisecond: true, time.Second: false} {
		state := linkState{roundTrip: roundTrip, minRoundTrip: 50 * time.Millisecond, videoAwaitingSince: start}
		for elapsed := time.Duration(0); elapsed <= 2*pongTimeout; elapsed += maintenanceInterval {
			state.heardAt = start.Add(elapsed)
			require.Equal(t, expected && elapsed > pongTimeout, state.isVideoLaneSilent(state.heardAt), "round trip %s after %s", roundTrip, elapsed)
		}
	}
}

func TestPublisherNeverReturnsToAnEarlierGeneration(t *testing.T) {
	newLink := func(generation uint32) *nodeLink {
		return &nodeLink{linkState: linkState{connection: &linkConnection{}, route: publish.Route{IsOrigin: true, Term: publish.Term{Generation: generation, Epoch: 1}}}}
	}
	isResumed := func(link *nodeLink) bool {
		message, err := publish.NewReader(bytes.NewReader(link.connection.queues[publish.LaneControl])).Read()
		require.NoError(t, err)
		return message.(publish.Start).IsResumed()
	}
	earlier, later := newLink(1), newLink(2)
	publisher := &Publisher{session: 1, links: []*nodeLink{earlier}}
	publisher.selectOrigin()
	assert.False(t, isResumed(earlier))
	publisher.links = append(publisher.links, later)
	publisher.selectOrigin()
	assert.True(t, isResumed(later))
	later.route.IsOrigin = false
	publisher.selectOrigin()
	assert.Nil(t, publisher.active)
}
