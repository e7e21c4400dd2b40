package simulation

import (
	"cmp"
	"encoding/binary"
	"time"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/media"
)

const (
	// Every track has one frame of frameTicks for each picture.
	frameTicks = media.AudioFrameSamples
	// frameHeaderSize is about what media.Frame.AppendTo adds to a frame's data.
	frameHeaderSize = 8
	hostSession     = 1
	// aacLowComplexityStereo is the configuration of every track.
	aacLowComplexityStereo = "\x11\x90"
)

func (h *host) getFramesPerPart() int { return max(int(h.Group.FrameRate*partDuration.Seconds()), 1) }

func (h *host) getTimescale() uint32 {
	return uint32(h.getFramesPerPart() * frameTicks * int(time.Second/partDuration))
}

// getFrameStart returns the position of frame on the timeline.
func (h *host) getFrameStart(frame int) time.Duration {
	return time.Duration(frame) * partDuration / time.Duration(h.getFramesPerPart())
}

func (h *host) getRelease() cluster.Release {
	return cmp.Or(h.Group.Release, h.world.scenario.Release, cluster.ReleaseSaved)
}

func (h *host) getKbps(track media.Track) float64 {
	if track.IsVideo() {
		return h.Group.LadderKbps[track.Rendition()]
	}
	return h.Group.AudioKbps
}

func (h *host) getPartSize(track media.Track) int {
	return max(int(h.getKbps(track)*1000/8*partDuration.Seconds()), 8)
}

func (h *host) isKeyframe(part hostPart) bool {
	return !part.track.IsVideo() || part.number%int(max(h.Group.KeyframeInterval/partDuration, 1)) == 0
}

// generateEntry returns the index record at index for the parts with number.
func (h *host) generateEntry(index uint64, number int) []byte {
	start, frameCount := time.Duration(number)*partDuration, h.getFramesPerPart()
	record := media.IndexRecord{Audio: h.generatePart(hostPart{number, media.TrackAudio}), Entry: media.IndexEntry{
		Index: index, Segment: index / partsPerSegment, PartInSegment: int(index % partsPerSegment), Session: hostSession,
		Start: start, Duration: partDuration, CaptureTime: h.world.toClusterTime(h.start + start), CutDelay: encoderDelay,
	}}
	for track := range h.listVideoTracks().With(media.TrackAudio).All() {
		record.Entry.Tracks = append(record.Entry.Tracks, media.TrackEntry{
			Track: track, Timescale: h.getTimescale(), StartTicks: int64(number * frameCount * frameTicks), DurationTicks: int64(frameCount * frameTicks),
			Present: true, Keyframe: h.isKeyframe(hostPart{number, track}), FirstFrame: uint64(number * frameCount), FrameCount: frameCount,
		})
		if record.Entry.PartInSegment == 0 {
			record.Entry.Configs = append(record.Entry.Configs, media.TrackConfig{Track: track, Data: []byte(aacLowComplexityStereo), Bitrate: int(1000 * h.getKbps(track))})
		}
	}
	return record.Encode()
}

func (h *host) generatePart(part hostPart) []byte {
	payload := make([]byte, 0, h.getPartSize(part.track)+2*frameHeaderSize*h.getFramesPerPart())
	for frame := range h.getFramesPerPart() {
		payload = h.generateFrame(part.track, part.number*h.getFramesPerPart()+frame).AppendTo(payload)
	}
	return payload
}

func (h *host) generateFrame(track media.Track, frame int) media.Frame {
	frameCount := h.getFramesPerPart()
	return media.Frame{
		DecodeTime: int64(frame * frameTicks), Duration: frameTicks,
		Keyframe: !track.IsVideo() || frame%frameCount == 0 && h.isKeyframe(hostPart{frame / frameCount, track}),
		Data:     generateData(hostPart{frame, track}, max(h.getPartSize(track)/frameCount-frameHeaderSize, 8)),
	}
}

// generateChunk returns the chunk with one frame, without its Epoch and Index.
func (h *host) generateChunk(track media.Track, frame int) *media.SourceChunk {
	generated, start := h.generateFrame(track, frame), h.getFrameStart(frame)
	return &media.SourceChunk{
		Chunk: media.Chunk{
			Channel: h.ID, Track: track, IsImmediate: h.getRelease() == cluster.ReleaseImmediate, Session: hostSession, FirstFrame: uint64(frame), FrameCount: 1,
			Timescale: h.getTimescale(), StartTicks: generated.DecodeTime, DurationTicks: frameTicks, CaptureTime: h.world.toClusterTime(h.start + start),
			Keyframe: generated.Keyframe, Payload: generated.AppendTo(nil),
		},
		Config: media.TrackConfig{Track: track, Data: []byte(aacLowComplexityStereo)}, Times: []media.SourceTimes{{DecodeTime: start}},
	}
}

// generateData returns size bytes that identify part, and are zero from the ninth on.
func generateData(part hostPart, size int) []byte {
	data := make([]byte, size)
	binary.BigEndian.PutUint64(data, uint64(part.number)<<8|uint64(part.track))
	return data
}
