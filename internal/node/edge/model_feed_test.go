package edge

import (
	"bytes"
	"encoding/binary"
	"io"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/delivery/httpserver"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/media/filler"
	"github.com/sobel-market/livedge/internal/protocol/fmp4"
	"github.com/sobel-market/livedge/internal/protocol/push"
)

// In the model, every track has one frame in each step of the timeline.
const (
	modelSession          = 7
	modelStepsPerSecond   = 30
	modelKeyframeInterval = 15
	// modelNumberOffset times a track's number separates its frame numbers from those of the others.
	modelNumberOffset = 1000
)

var modelTracks = []media.Track{media.TrackAudio, topTrack, lowTrack}

func getModelTimescale(track media.Track) uint32 {
	if track.IsVideo() {
		return media.VideoTimescale
	}
	return modelStepsPerSecond * media.AudioFrameSamples
}

func getModelTime(step int) time.Duration {
	return time.Duration(step) * time.Second / modelStepsPerSecond
}

func getModelNumber(track media.Track, picture int) uint64 {
	return uint64(picture + int(track)*modelNumberOffset)
}

// modelFeed is an origin whose frames have their track and their picture, which counts the host's frames, as data.
type modelFeed struct {
	configs   []media.TrackConfig
	startTime time.Time
	// step and index are those of the next entry.
	step  int
	index uint64
	// nextInPart and nextInChunk are pictures.
	nextInPart, nextInChunk [media.TrackCount]int
	wasPresent              media.TrackSet
	accessVersion           uint64
}

func (f *fixture) newModelFeed() *modelFeed {
	return &modelFeed{configs: f.timeline.Configs, startTime: f.service.now().Add(-pipelineDelay), index: media.FirstIndex(1)}
}

func (f *fixture) newModelChannel() *channel {
	return newChannel(f.service, &cluster.Channel{ID: testChannel, ReplicaSet: cluster.ReplicaSet{Generation: 1}})
}

func (m *modelFeed) findConfig(track media.Track) media.TrackConfig {
	return m.configs[max(0, int(track)-int(media.TrackSlate))]
}

// makeFrame returns silence for a negative picture.
func (m *modelFeed) makeFrame(track media.Track, picture, step int) media.Frame {
	ticks := int64(getModelTimescale(track) / modelStepsPerSecond)
	frame := media.Frame{DecodeTime: int64(step) * ticks, Duration: ticks, Keyframe: !track.IsVideo() || picture%modelKeyframeInterval == 0}
	if frame.Data = binary.BigEndian.AppendUint32([]byte{byte(track)}, uint32(picture)); picture < 0 {
		frame.Data = filler.SilentFrame(m.findConfig(track))
	}
	return frame
}

// streamChunk returns up to maxCount frames of track that no chunk or part has had, or nil if the track does not stream.
func (m *modelFeed) streamChunk(track media.Track, maxCount int) *media.Chunk {
	if !m.wasPresent.Contains(track) {
		return nil
	}
	first := max(m.nextInChunk[track], m.nextInPart[track])
	step := m.step + first - m.nextInPart[track]
	count, frame := min(maxCount, modelKeyframeInterval-first%modelKeyframeInterval), m.makeFrame(track, first, step)
	chunk := &media.Chunk{
		Channel: testChannel, Track: track, AccessVersion: m.accessVersion, Session: modelSession, FirstFrame: getModelNumber(track, first), FrameCount: count,
		Index: m.index, InitVersion: m.findConfig(track).Version(), Timescale: getModelTimescale(track), Keyframe: frame.Keyframe,
		StartTicks: frame.DecodeTime, DurationTicks: int64(count) * frame.Duration, CaptureTime: m.startTime.Add(getModelTime(first)),
	}
	for offset := range count {
		chunk.Payload = m.makeFrame(track, first+offset, step+offset).AppendTo(chunk.Payload)
	}
	m.nextInChunk[track] = first + count
	return chunk
}

// modelCut describes one entry.
type modelCut struct {
	maxStepCount int
	absent       media.TrackSet
	// keepsFrames leaves the frames of the absent tracks for later entries, as a new origin with another offset does.
	keepsFrames bool
	// Bit n of silenceMask makes sample n of the audio silence.
	silenceMask uint
}

// cutEntry returns the next entry and its parts. An absent video track has none.
func (m *modelFeed) cutEntry(cut modelCut) (*media.IndexEntry, [media.TrackCount][]byte) {
	stepCount := min(cut.maxStepCount, modelKeyframeInterval-m.nextInPart[topTrack]%modelKeyframeInterval)
	entry := &media.IndexEntry{
		Index: m.index, Segment: m.index, Session: modelSession, Configs: m.configs, AccessVersion: m.accessVersion,
		Start: getModelTime(m.step), Duration: getModelTime(m.step+stepCount) - getModelTime(m.step), CaptureTime: m.startTime.Add(getModelTime(m.nextInPart[topTrack])),
	}
	var parts [media.TrackCount][]byte
	for _, track := range modelTracks {
		first := m.makeFrame(track, m.nextInPart[track], m.step)
		trackEntry := media.TrackEntry{
			Track: track, Timescale: getModelTimescale(track), InitVersion: m.findConfig(track).Version(), StartTicks: first.DecodeTime,
			DurationTicks: int64(stepCount) * first.Duration, Keyframe: first.Keyframe, FirstFrame: getModelNumber(track, m.nextInPart[track]),
			Present: !cut.absent.Contains(track) && (first.Keyframe || m.wasPresent.Contains(track)),
		}
		var frames []media.Frame
		for offset := range stepCount {
			picture := m.nextInPart[track] + trackEntry.FrameCount
			if !track.IsVideo() && (!trackEntry.Present || cut.silenceMask>>offset&1 != 0) {
				picture = -1
			} else if trackEntry.Present {
				trackEntry.FrameCount++
			}
			frames = append(frames, m.makeFrame(track, picture, m.step+offset))
		}
		if m.nextInPart[track] += trackEntry.FrameCount; !trackEntry.Present && !cut.keepsFrames {
			m.nextInPart[track] += stepCount
		}
		if m.wasPresent = m.wasPresent.Without(track); trackEntry.Present {
			m.wasPresent = m.wasPresent.With(track)
		}
		if entry.Tracks = append(entry.Tracks, trackEntry); trackEntry.Present || !track.IsVideo() {
			parts[track] = fmp4.AppendPart(nil, m.index, frames)
		}
	}
	m.step, m.index = m.step+stepCount, m.index+1
	return entry, parts
}

// putPart delivers a regular entry with its parts to channel.
func (m *modelFeed) putPart(channel *channel) {
	entry, parts := m.cutEntry(modelCut{maxStepCount: 5})
	channel.PutEntry(entry, parts[media.TrackAudio])
	channel.PutVideo(topTrack, entry.Index, parts[topTrack])
	channel.PutVideo(lowTrack, entry.Index, parts[lowTrack])
}

// putFrame delivers the next frame of every track to channel as chunks.
func (m *modelFeed) putFrame(channel *channel) {
	for _, track := range modelTracks {
		channel.PutChunk(m.streamChunk(track, 1))
	}
}

// startPushExchange returns a push response that the test polls itself.
func startPushExchange(t require.TestingT, channel *channel, request push.Request) *exchange {
	e := &exchange{service: channel.service, channel: channel}
	e.startTime, e.resource, e.join = channel.service.now(), resourcePush, &joinRequest{}
	require.Nil(t, e.startPush([]byte(request.Encode())))
	return e
}

// pollMessages polls e until it waits.
func pollMessages(t require.TestingT, e *exchange) []push.Message {
	var output httpserver.Output
	var body []byte
	for needsPoll := true; needsPoll; {
		e.Poll(&output)
		body, needsPoll = output.Take(body)
	}
	var messages []push.Message
	for reader := push.NewReader(bytes.NewReader(body)); ; {
		message, err := reader.ReadMessage()
		if err == io.EOF { //nolint:errorlint // ReadMessage returns it unwrapped.
			return messages
		}
		require.NoError(t, err)
		messages = append(messages, message)
	}
}
