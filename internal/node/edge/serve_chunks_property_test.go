package edge

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/node/service/servicetest"
	"github.com/sobel-market/livedge/internal/protocol/fmp4"
	"github.com/sobel-market/livedge/internal/protocol/push"
	"github.com/sobel-market/livedge/internal/testbed/property"
)

// modelTrackViewer checks the audio or the video that one viewer receives, over all its responses.
type modelTrackViewer struct {
	track      media.Track
	nextIndex  uint64
	position   push.FramePosition
	decodeTime int64
	// picture is the latest, or -1. needsKeyframe is set by a switch and by a gap, which also sets maySkip.
	picture                         int
	needsKeyframe, maySkip, hasInit bool
}

func (v *modelTrackViewer) receiveFrames(t *rapid.T, track media.Track, data []byte) (pictures []int) {
	require.Equal(t, v.track, track)
	frames, err := fmp4.DecodeFragment(data)
	require.NoError(t, err)
	require.True(t, v.hasInit || len(frames) == 0, "media before its initialization section")
	for _, frame := range frames {
		require.Greater(t, frame.DecodeTime, v.decodeTime, "%s overlaps itself on the timeline", track)
		v.decodeTime = frame.DecodeTime
		if len(frame.Data) != 5 || frame.Data[0] != byte(track) {
			require.Equal(t, media.TrackAudio, track, "only audio has filler")
			v.maySkip = true
			continue
		}
		picture := int(binary.BigEndian.Uint32(frame.Data[1:]))
		require.Greater(t, picture, v.picture, "%s repeats a picture", track)
		require.True(t, picture <= v.picture+1 || v.maySkip, "%s skips from %d to %d without a gap", track, v.picture, picture)
		require.True(t, frame.Keyframe || !v.needsKeyframe, "%s resumes at %d without a keyframe", track, picture)
		v.picture, v.needsKeyframe, v.maySkip, pictures = picture, false, false, append(pictures, picture)
	}
	return pictures
}

func (v *modelTrackViewer) receiveChunk(t *rapid.T, chunk push.Chunk) {
	pictures := v.receiveFrames(t, chunk.Track, chunk.Data)
	require.Len(t, pictures, int(chunk.FrameCount))
	if len(pictures) > 0 {
		require.Equal(t, getModelNumber(chunk.Track, pictures[0]), chunk.FirstFrame)
	}
	v.position = chunk.NextPosition()
}

// closeIndexes follows a part or a gap.
func (v *modelTrackViewer) closeIndexes(t *rapid.T, from, to uint64) {
	if v.nextIndex != 0 {
		require.Equal(t, v.nextIndex, from, "the next index of %s", v.track)
	}
	v.nextIndex = to
}

// modelViewer reconnects as docs/protocols.md says.
type modelViewer struct {
	exchange      *exchange
	audio, video  modelTrackViewer
	allowsSilence bool
}

func (v *modelViewer) selectTrack(track media.Track) *modelTrackViewer {
	if track == media.TrackAudio {
		return &v.audio
	}
	return &v.video
}

func (v *modelViewer) connect(t *rapid.T, channel *channel) {
	request := push.Request{Tracks: media.TrackSet(0).With(media.TrackAudio).With(v.video.track), AllowsChunks: true, AllowsSubstitute: true, AllowsSilence: v.allowsSilence}
	if v.exchange != nil {
		v.exchange.Finish()
	}
	if v.audio.nextIndex != 0 && v.video.nextIndex != 0 {
		request.Resume, request.From, request.VideoFrom, request.AlignToKeyframe = true, v.audio.nextIndex, v.video.nextIndex, v.video.needsKeyframe
		request.AudioAfter, request.VideoAfter = v.audio.position, v.video.position
	}
	v.audio.hasInit, v.video.hasInit, v.exchange = false, false, startPushExchange(t, channel, request)
}

func (v *modelViewer) receive(t *rapid.T, messages []push.Message) {
	for _, message := range messages {
		switch message := message.(type) {
		case push.Init:
			v.selectTrack(message.Track).hasInit = true
		case push.Chunk:
			v.selectTrack(message.Track).receiveChunk(t, message)
		case push.Part:
			v.selectTrack(message.Track).receiveFrames(t, message.Track, message.Data)
			v.selectTrack(message.Track).closeIndexes(t, message.Index, message.Index+1)
		case push.Switch:
			v.video.closeIndexes(t, message.Index, message.Index)
			v.video.track, v.video.position, v.video.needsKeyframe, v.video.hasInit = message.Track, push.FramePosition{}, true, false
		case push.Gap:
			require.NotEqual(t, media.TrackIndex, message.Track, "no viewer of this test is that far behind")
			viewer := v.selectTrack(message.Track)
			viewer.closeIndexes(t, message.From, message.To)
			viewer.maySkip, viewer.needsKeyframe = true, true
		}
	}
}

// modelEdge gets the feed's calls late, and in order.
type modelEdge struct {
	channel *channel
	pending []func(*channel)
}

// streamingModel is a feed, two edges and a viewer, with faults unless isCalm.
type streamingModel struct {
	t      *rapid.T
	f      *fixture
	feed   *modelFeed
	edges  [2]modelEdge
	viewer modelViewer
	isCalm bool
	// stallCount is the number of events for which the viewer does not read.
	stallCount int
	lateVideo  []func(*channel)
}

// drawFault reports true once in about period times.
func (m *streamingModel) drawFault(label string, period uint64) bool {
	// rapid prefers small numbers, which the multiplication spreads.
	return !m.isCalm && rapid.Uint64().Draw(m.t, label)*0x9e3779b97f4a7c15>>32%period == period-1
}

// deliver passes call to each edge that does not lose it, and lets the viewer act.
func (m *streamingModel) deliver(call func(*channel), mayBeLost bool) {
	for index := range m.edges {
		edge := &m.edges[index]
		if !mayBeLost || !m.drawFault("loss", 15) {
			edge.pending = append(edge.pending, call)
		}
		if index == 0 || m.isCalm || len(edge.pending) > 40 || m.drawFault("catch up", 20) {
			for _, pending := range edge.pending {
				pending(edge.channel)
			}
			edge.pending = nil
		}
	}
	if m.viewer.exchange == nil {
		return
	}
	if m.drawFault("stall", 100) {
		m.stallCount = rapid.IntRange(1, 60).Draw(m.t, "stall length")
	}
	if m.stallCount = max(0, m.stallCount-1); m.stallCount > 0 && !m.isCalm {
		return
	}
	messages := pollMessages(m.t, m.viewer.exchange)
	if m.viewer.video.nextIndex != 0 && m.drawFault("reconnect", 25) {
		m.viewer.receive(m.t, messages[:rapid.IntRange(0, len(messages)).Draw(m.t, "received messages")])
		m.viewer.connect(m.t, m.edges[rapid.IntRange(0, 1).Draw(m.t, "edge")].channel)
	} else {
		m.viewer.receive(m.t, messages)
	}
}

// stream sends the chunks of every track until they are lead frames ahead of the parts.
func (m *streamingModel) stream(lead int) {
	for hasStreamed := true; hasStreamed; {
		hasStreamed = false
		for _, track := range rapid.Permutation(modelTracks).Draw(m.t, "order") {
			if m.feed.nextInChunk[track] < m.feed.nextInPart[track]+lead {
				if chunk := m.feed.streamChunk(track, rapid.IntRange(1, 3).Draw(m.t, "frame count")); chunk != nil {
					hasStreamed = true
					m.deliver(func(c *channel) { c.PutChunk(chunk) }, true)
				}
			}
		}
	}
}

func (m *streamingModel) cutEntry() {
	cut := modelCut{maxStepCount: rapid.IntRange(3, 6).Draw(m.t, "part length")}
	switch {
	case m.drawFault("hold", 12):
		cut.absent, cut.keepsFrames = ^media.TrackSet(0), rapid.Bool().Draw(m.t, "new offset")
	case m.drawFault("absent video", 20):
		cut.absent = cut.absent.With(rapid.SampledFrom(modelTracks[1:]).Draw(m.t, "absent track"))
	case m.drawFault("silence", 8):
		cut.silenceMask = rapid.UintRange(1, 62).Draw(m.t, "silence mask")
	}
	if m.drawFault("withdrawal", 6) {
		m.f.source.withdrawnTracks.Store(m.f.source.withdrawnTracks.Load() ^ 1<<topTrack)
	}
	entry, parts := m.feed.cutEntry(cut)
	m.f.clock.Store(m.feed.startTime.Add(entry.End() + pipelineDelay).UnixNano())
	m.deliver(func(c *channel) { c.PutEntry(entry, parts[media.TrackAudio]) }, false)
	calls := m.lateVideo
	m.lateVideo = nil
	for _, track := range modelTracks[1:] {
		if parts[track] != nil {
			calls = append(calls, func(c *channel) { c.PutVideo(track, entry.Index, parts[track]) })
		}
	}
	for _, call := range calls {
		if m.drawFault("late video", 6) {
			m.lateVideo = append(m.lateVideo, call)
		} else {
			m.deliver(call, true)
		}
	}
}

func TestEachFrameIsSentOnceAndStreamingResumes(t *testing.T) {
	f := newFixture(t, servicetest.Options{})
	property.Check(t, func(t *rapid.T) {
		f.source.withdrawnTracks.Store(0)
		m := &streamingModel{t: t, f: f, feed: f.newModelFeed(), isCalm: true}
		for index := range m.edges {
			m.edges[index].channel = f.newModelChannel()
			defer m.edges[index].channel.retire()
		}
		for range rapid.IntRange(1, 6).Draw(t, "entries before the join") {
			m.cutEntry()
		}
		viewer := &m.viewer
		viewer.audio = modelTrackViewer{track: media.TrackAudio, picture: -1, decodeTime: -1, maySkip: true}
		viewer.video = modelTrackViewer{track: topTrack, picture: -1, decodeTime: -1, maySkip: true, needsKeyframe: true}
		viewer.allowsSilence, m.isCalm = rapid.Bool().Draw(t, "allows silence"), false
		viewer.connect(t, m.edges[0].channel)
		defer func() { viewer.exchange.Finish() }()
		for range rapid.IntRange(5, 30).Draw(t, "entry count") {
			m.stream(rapid.IntRange(0, 14).Draw(t, "lead"))
			m.cutEntry()
		}

		m.isCalm = true
		for range 16 {
			m.cutEntry()
			m.stream(8)
		}
		require.Equal(t, m.feed.nextInChunk[media.TrackAudio]-1, viewer.audio.picture, "the viewer has the newest audio")
		require.GreaterOrEqual(t, viewer.video.picture, m.feed.nextInChunk[viewer.video.track]-1, "the viewer has the newest video")
	})
}

func TestSubstituteRepeatsNoPictureThatANewOriginListsAgain(t *testing.T) {
	f := newFixture(t, servicetest.Options{})
	property.Check(t, func(t *rapid.T) {
		f.source.withdrawnTracks.Store(0)
		feed, channel := f.newModelFeed(), f.newModelChannel()
		defer channel.retire()
		viewer := modelViewer{
			audio: modelTrackViewer{track: media.TrackAudio, picture: -1, decodeTime: -1, maySkip: true},
			video: modelTrackViewer{track: topTrack, picture: -1, decodeTime: -1, maySkip: true, needsKeyframe: true},
		}
		putEntry := func(cut modelCut) {
			entry, parts := feed.cutEntry(cut)
			f.clock.Store(feed.startTime.Add(entry.End() + pipelineDelay).UnixNano())
			channel.PutEntry(entry, parts[media.TrackAudio])
			for _, track := range modelTracks[1:] {
				if parts[track] != nil {
					channel.PutVideo(track, entry.Index, parts[track])
				}
			}
			viewer.receive(t, pollMessages(t, viewer.exchange))
		}
		viewer.connect(t, channel)
		for range modelKeyframeInterval / 5 {
			putEntry(modelCut{maxStepCount: 5})
		}
		for range rapid.IntRange(1, 5).Draw(t, "streamed frames from the keyframe on") {
			feed.putFrame(channel)
		}
		viewer.receive(t, pollMessages(t, viewer.exchange))
		putEntry(modelCut{maxStepCount: 5, absent: ^media.TrackSet(0), keepsFrames: true})
		require.GreaterOrEqual(t, viewer.video.picture, modelKeyframeInterval)

		f.source.withdrawnTracks.Store(1 << topTrack)
		viewer.connect(t, channel)
		defer viewer.exchange.Finish()
		for range 2 * modelKeyframeInterval / 5 {
			putEntry(modelCut{maxStepCount: 5, absent: media.TrackSet(0).With(topTrack)})
		}
		require.Equal(t, lowTrack, viewer.video.track)
		require.Equal(t, feed.nextInPart[lowTrack]-1, viewer.video.picture)
	})
}
