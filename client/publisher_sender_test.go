package client

import (
	"bytes"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/publish"
	"github.com/sobel-market/livedge/internal/testbed/property"
)

var currentRoute = publish.Route{Version: publish.Version}

func (s *sender) takeControlLane(frames *backlog, finish *publish.Finish) []byte {
	buffer, _ := s.appendControlLane(nil, frames, finish)
	return buffer
}

// takeFrames returns the frames of both lanes at now, without a limit from the network.
func (s *sender) takeFrames(frames *backlog, now time.Duration) (control, video []sentFrame) {
	s.skipToLivePoint(frames, now)
	for buffer := s.takeControlLane(frames, nil); len(buffer) > 0; buffer = s.takeControlLane(frames, nil) {
		control = append(control, decodeSentFrames(buffer)...)
	}
	return control, decodeSentFrames(s.appendVideoLane(nil, frames, now, math.MaxInt))
}

func TestHostResumesAtTheLivePointAndSendsItsBacklogAgainstCredit(t *testing.T) {
	const frameCount, now = 501, 250 * time.Second
	top, low := VideoTrack(0), VideoTrack(1)
	frames, lanes := fillBacklog(frameCount, top, low, TrackAudio), newSender(1, currentRoute)
	lanes.start(frames, now)
	control, video := lanes.takeFrames(frames, now)
	require.Equal(t, []sentFrame{{top, 500}, {low, 500}, {TrackAudio, 500}}, control)
	require.Equal(t, []sentFrame{{low, 500}, {top, 500}}, video)
	require.Zero(t, lanes.planCreditRequest(frames), "the origin has not told what is saved")

	frames.acknowledge(nil, Acknowledgement{Track: TrackAudio, FrameCount: 498, Saved: true})
	frames.acknowledge(nil, Acknowledgement{Track: top, FrameCount: 500, Saved: true})
	lanes.isResumed = true
	cost := publish.GetBacklogCost(1000)
	require.Equal(t, 502*cost, lanes.planCreditRequest(frames))
	require.Zero(t, lanes.planCreditRequest(frames), "the request is outstanding")
	lanes.addCredit(publish.Credit{Bytes: 3 * cost, RenditionCount: media.MaxRenditions})
	_, video = lanes.takeFrames(frames, now)
	require.Equal(t, []sentFrame{{TrackAudio, 498}, {TrackAudio, 499}, {low, 0}, {low, 0}}, video, "audio, and then a header with its data")
}

func TestBacklogOfAReplacedHostDoesNotAgeBeforeTheResume(t *testing.T) {
	frames, lanes := fillBacklog(100, TrackAudio), newSender(1, currentRoute)
	lanes.start(frames, time.Minute)
	lanes.markReplaced(frames)
	lanes.takeFrames(frames, time.Minute)
	require.True(t, lanes.awaitsOrigin(frames))
	lanes.isResumed = true
	lanes.addCredit(publish.Credit{Bytes: lanes.planCreditRequest(frames)})
	require.False(t, lanes.awaitsOrigin(frames), "only the uplink delays the frames")
}

func TestFramesOfAShortFailoverStayLive(t *testing.T) {
	frames, lanes := fillBacklog(4, TrackAudio), newSender(1, currentRoute)
	lanes.start(frames, maxLiveLag)
	control, _ := lanes.takeFrames(frames, maxLiveLag+time.Millisecond)
	require.Len(t, control, 4)
}

func TestFailoverWithABacklogLeavesNoGapInTheLiveFrames(t *testing.T) {
	const now = 50 * time.Second
	video := VideoTrack(0)
	frames, lanes := fillBacklog(100, video, TrackAudio), newSender(1, currentRoute)
	for _, track := range []Track{video, TrackAudio} {
		frames.acknowledge(nil, Acknowledgement{Track: track, FirstFrame: 50, FrameCount: 47, Saved: true})
	}
	lanes.start(frames, now)
	control, data := lanes.takeFrames(frames, now)
	require.Equal(t, []sentFrame{{video, 97}, {TrackAudio, 97}, {video, 98}, {TrackAudio, 98}, {video, 99}, {TrackAudio, 99}}, control)
	require.Equal(t, []sentFrame{{video, 97}, {video, 98}, {video, 99}}, data)
}

func TestOriginOfVersion1GetsEveryFrameInOrderWithoutCredit(t *testing.T) {
	frames, lanes := fillBacklog(100, VideoTrack(0)), newSender(1, publish.Route{})
	lanes.start(frames, time.Minute)
	control, video := lanes.takeFrames(frames, 2*time.Minute)
	require.Len(t, control, 100)
	require.Equal(t, sentFrame{VideoTrack(0), 0}, control[0])
	require.ElementsMatch(t, control, video)
}

func TestOriginOfVersion1GetsNoFrameThatALaterVersionMayHaveShown(t *testing.T) {
	video := VideoTrack(0)
	frames, lanes := fillBacklog(4, video, TrackAudio), newSender(1, currentRoute)
	lanes.start(frames, maxLiveLag)
	lanes.takeFrames(frames, maxLiveLag)
	for stream := range uint64(2) {
		lanes = newSender(2+stream, publish.Route{})
		lanes.start(frames, maxLiveLag)
		if stream == 0 {
			for _, track := range []Track{video, TrackAudio} {
				frames.add(queuedFrame{HostFrame: HostFrame{Track: track, Keyframe: true, Data: []byte{1}}, writtenAt: maxLiveLag})
			}
		}
		control, data := lanes.takeFrames(frames, maxLiveLag)
		require.Equal(t, []sentFrame{{video, 4}, {TrackAudio, 4}}, control)
		require.Equal(t, []sentFrame{{video, 4}}, data)
	}

	lanes = newSender(4, currentRoute)
	lanes.start(frames, time.Minute)
	lanes.takeFrames(frames, time.Minute)
	lanes.isResumed = true
	require.Equal(t, 8*publish.GetBacklogCost(1000)+2*publish.GetBacklogCost(1), lanes.planCreditRequest(frames), "the next upgraded origin saves them")
}

func TestWithheldRenditionResumesAtAKeyframe(t *testing.T) {
	top, low := VideoTrack(0), VideoTrack(1)
	frames, lanes := fillBacklog(1, top, low), newSender(1, currentRoute)
	lanes.addCredit(publish.Credit{RenditionCount: 1})
	control, video := lanes.takeFrames(frames, 0)
	require.Len(t, control, 2)
	require.Equal(t, []sentFrame{{low, 0}}, video)

	lanes.addCredit(publish.Credit{RenditionCount: 2})
	for _, isKeyframe := range []bool{false, true} {
		frames.add(queuedFrame{HostFrame: HostFrame{Track: top, Keyframe: isKeyframe, Data: []byte{1}}})
	}
	_, video = lanes.takeFrames(frames, 0)
	require.Equal(t, []sentFrame{{top, 2}}, video)
}

func TestBacklogDoesNotMakeTheOriginLookLate(t *testing.T) {
	link := &nodeLink{linkState: linkState{route: publish.Route{IsOrigin: true, Term: publish.Term{Epoch: 1}, Version: publish.Version}}}
	publisher := &Publisher{session: 1, links: []*nodeLink{link}, backlog: *fillBacklog(121, TrackAudio, VideoTrack(0)), startTime: time.Now().Add(-time.Minute)}
	require.Equal(t, time.Minute, publisher.measureDelay())
	publisher.selectOrigin()
	require.Less(t, publisher.measureDelay(), suspectDelay)
}

// receivedLanes is what an origin has read from both lanes.
type receivedLanes struct {
	streams      [2]bytes.Buffer
	headers      map[sentFrame]bool
	dataCounts   map[sentFrame]int
	nextLive     [media.TrackCount]uint64
	backlogBytes int
}

func (r *receivedLanes) decode(t *rapid.T) {
	for lane := range r.streams {
		var hasConfig media.TrackSet
		reader := publish.NewReader(&r.streams[lane])
		for message, err := reader.Read(); err == nil; message, err = reader.Read() {
			switch message := message.(type) {
			case publish.Config:
				hasConfig = hasConfig.With(message.Track)
			case publish.Frame:
				require.True(t, hasConfig.Contains(message.Track))
				require.Equal(t, publish.Lane(lane) == publish.LaneVideo, message.IsBacklog)
				if message.IsBacklog {
					r.backlogBytes += publish.GetBacklogCost(message.Size)
				} else {
					require.GreaterOrEqual(t, message.Number, r.nextLive[message.Track])
					r.nextLive[message.Track] = message.Number + 1
				}
				if r.headers[sentFrame{message.Track, message.Number}] = true; !message.Track.IsVideo() {
					r.dataCounts[sentFrame{message.Track, message.Number}]++
				}
			case publish.Fragment:
				require.True(t, r.headers[sentFrame{message.Track, message.Number}])
				r.dataCounts[sentFrame{message.Track, message.Number}]++
			}
		}
	}
}

func TestOriginGetsEveryFrameOnceAndNoBacklogBeyondItsCredit(t *testing.T) {
	const maxFrameSize = 40_000
	property.Check(t, func(t *rapid.T) {
		tracks := []Track{TrackAudio, VideoTrack(0), VideoTrack(2), VideoTrack(4)}
		frames, lanes := fillBacklog(1, tracks...), newSender(1, currentRoute)
		received := receivedLanes{headers: map[sentFrame]bool{}, dataCounts: map[sentFrame]int{}}
		lanes.isResumed = true
		var now time.Duration
		grantedBytes, grantCount := 0, 0
		writeControlLane := func() {
			lanes.skipToLivePoint(frames, now)
			received.streams[publish.LaneControl].Write(lanes.takeControlLane(frames, nil))
		}
		writeVideoLane := func(limit int) {
			received.streams[publish.LaneVideo].Write(lanes.appendVideoLane(nil, frames, now, limit))
			lanes.planCreditRequest(frames)
		}
		grant := func(byteCount, renditionCount int) {
			lanes.addCredit(publish.Credit{Bytes: byteCount, RenditionCount: renditionCount})
			grantedBytes, grantCount = grantedBytes+byteCount, grantCount+min(byteCount, 1)
		}
		t.Repeat(map[string]func(*rapid.T){
			"write frames": func(t *rapid.T) {
				for _, track := range rapid.SliceOfN(rapid.SampledFrom(tracks), 1, 8).Draw(t, "tracks") {
					size := rapid.IntRange(1, maxFrameSize).Draw(t, "size")
					if !track.IsVideo() {
						size = 1 + size%publish.MaxAudioFrameSize
					}
					frames.add(queuedFrame{HostFrame: HostFrame{Track: track, Keyframe: rapid.Bool().Draw(t, "keyframe"), Data: make([]byte, size)}, writtenAt: now})
				}
			},
			"wait":         func(t *rapid.T) { now += time.Duration(rapid.IntRange(0, 3000).Draw(t, "ms")) * time.Millisecond },
			"control lane": func(*rapid.T) { writeControlLane() },
			"video lane":   func(t *rapid.T) { writeVideoLane(rapid.IntRange(0, 2*maxFrameSize).Draw(t, "limit")) },
			"grant": func(t *rapid.T) {
				grant(rapid.IntRange(0, lanes.requestedBytes).Draw(t, "credit"), rapid.IntRange(0, media.MaxRenditions).Draw(t, "renditions"))
			},
		})
		for range frames.frameCount + 2 {
			writeControlLane()
			grant(lanes.requestedBytes, lanes.renditionCount)
			writeVideoLane(math.MaxInt)
		}
		received.decode(t)
		require.Len(t, received.dataCounts, int(frames.frameCount))
		for frame, count := range received.dataCounts {
			require.Equal(t, 1, count, frame)
		}
		require.LessOrEqual(t, received.backlogBytes, grantedBytes+grantCount*publish.GetBacklogCost(maxFrameSize))
	})
}

func TestAudioBacklogIsSentWhileLiveVideoFillsTheUplink(t *testing.T) {
	const frameCount, now = 21, 10 * time.Second
	video := VideoTrack(0)
	frames, lanes := fillBacklog(frameCount, video, TrackAudio), newSender(1, currentRoute)
	lanes.start(frames, now)
	lanes.addCredit(publish.Credit{Bytes: 1 << 20, RenditionCount: media.MaxRenditions})
	for number := range uint64(frameCount - 1) {
		frames.add(queuedFrame{HostFrame: HostFrame{Track: video, Data: make([]byte, 1000)}, writtenAt: now})
		lanes.takeControlLane(frames, nil)
		sent := decodeSentFrames(lanes.appendVideoLane(nil, frames, now, 1000))
		require.Equal(t, []sentFrame{{video, frameCount - 1 + number}, {TrackAudio, number}}, sent)
	}
}
