package edge

import (
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/delivery/httpserver"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/fmp4"
	"github.com/sobel-market/livedge/internal/protocol/push"
)

// trackOutput is what a push response has sent of its audio, or of its video.
type trackOutput struct {
	init   *initSection
	cursor frameCursor
	// keyframeStart is the position on the timeline of the latest keyframe that was sent.
	keyframeStart time.Duration
}

func (t *trackOutput) writeInit(output *httpserver.Output, format *format) {
	if t.init != format.initSection {
		output.Write(format.pushMessage)
		t.init = format.initSection
	}
}

func (t *trackOutput) writeChunk(output *httpserver.Output, chunk *chunk) {
	t.writeInit(output, chunk.format)
	chunk.writeTo(output)
	if t.cursor.passChunk(chunk); chunk.Keyframe {
		t.keyframeStart = chunk.Start
	}
}

// measureCoverage returns how much of the part of track in slot the response has sent in chunks.
func (e *exchange) measureCoverage(sent *trackOutput, slot *slot, track media.Track) coverage {
	if !e.push.request.AllowsChunks {
		return coverageNone
	}
	return sent.cursor.measureCoverage(slot.entry, track)
}

// maySend reports whether chunk may be served under current, which can be older than it.
func (e *exchange) maySend(chunk *chunk, current *view, now time.Time) bool {
	if current.isRestricted && chunk.accessVersion < current.accessVersion {
		return false
	}
	return chunk.accessVersion <= current.accessVersion && now.Sub(chunk.CaptureTime) < e.service.limits.unlist
}

// writeContinuation writes the chunks of track that continue sent and start before endFrame.
func (e *exchange) writeContinuation(output *httpserver.Output, current *view, sent *trackOutput, track media.Track, endFrame uint64, now time.Time) {
	for _, chunk := range e.channel.chunks[track].findUnsent(&sent.cursor) {
		nextFrame := sent.cursor.nextFrame
		if chunk.FirstFrame > nextFrame || nextFrame >= endFrame || !e.maySend(chunk, current, now) {
			return
		}
		// After a failover, silence can have taken the position of an earlier origin's frames.
		if chunk = trimChunk(chunk, nextFrame); chunk == nil || track == media.TrackAudio && chunk.Start < sent.cursor.end-minTimeTolerance {
			return
		}
		sent.writeChunk(output, chunk)
	}
}

// completeFromChunks continues a part that chunks have begun, and returns its new coverage.
func (e *exchange) completeFromChunks(output *httpserver.Output, current *view, sent *trackOutput, slot *slot, track media.Track, now time.Time) coverage {
	if trackEntry, _ := slot.entry.FindTrack(track); slot.entry.Session == sent.cursor.session && !e.isCongested() {
		e.writeContinuation(output, current, sent, track, trackEntry.EndFrame(), now)
	}
	return sent.cursor.measureCoverage(slot.entry, track)
}

// writePart writes what the response lacks of the part of track in slot, which must have arrived unless covered is coverageFull.
func (t *trackOutput) writePart(output *httpserver.Output, slot *slot, track media.Track, covered coverage) {
	if covered == coverageFull || covered == coveragePartial && t.writeRemainder(output, slot, track) {
		output.Write(slot.getEmptyPartMessage(track))
		return
	}
	part := slot.loadPart(track)
	if slot.startsVideo(track) {
		t.keyframeStart = slot.entry.Start
	}
	t.writeInit(output, slot.formats[track])
	output.Write(part.pushHeader)
	part.writeFragment(output)
}

// writeRemainder writes the unsent samples of a part as a chunk. It reports false if that is the whole part.
func (t *trackOutput) writeRemainder(output *httpserver.Output, slot *slot, track media.Track) bool {
	entry, format := slot.entry, slot.formats[track]
	trackEntry, _ := entry.FindTrack(track)
	samples := slot.loadPart(track).loadSamples()
	sentCount, frameCount := t.cursor.countSentSamples(entry, trackEntry, samples, format.silence)
	if sentCount == 0 || sentCount == len(samples) {
		return sentCount > 0
	}
	after := t.cursor
	after.passIndex(entry, track)
	t.writeInit(output, format)
	slot.loadPart(track).loadRemainder(push.Chunk{
		Track: track, Index: entry.Index, DiscontinuitySequence: entry.DiscontinuitySequence,
		Session: after.session, FirstFrame: after.nextFrame - uint64(frameCount), FrameCount: uint64(frameCount),
		Start: entry.Start, CaptureTime: entry.CaptureTime,
	}, samples[sentCount:], trackEntry.Timescale).writeTo(output)
	return true
}

// loadSamples returns the frames of p, or none if it is malformed.
func (p *part) loadSamples() []media.Frame {
	if samples := p.samples.Load(); samples != nil {
		return *samples
	}
	samples, _ := fmp4.DecodeFragment(slices.Concat(p.pieces...)) // The viewer then gets the whole part.
	p.samples.Store(&samples)
	return samples
}

// loadRemainder returns newChunk for the last samples of p. After a lost chunk, all viewers need the same one.
func (p *part) loadRemainder(header push.Chunk, samples []media.Frame, timescale uint32) *chunk {
	remainder := p.remainder.Load()
	if remainder == nil || remainder.Start != media.TicksToDuration(samples[0].DecodeTime, timescale) ||
		remainder.Session != header.Session || remainder.FirstFrame != header.FirstFrame {
		remainder = newChunk(header, samples, timescale)
		p.remainder.Store(remainder)
	}
	return remainder
}

// isReadyForChunks reports whether the cursor of sent includes the index before nextIndex, and tries to make it so.
func (t *trackOutput) isReadyForChunks(current *view, track media.Track, nextIndex uint64) bool {
	if !t.cursor.hasPassedIndex {
		if previous := current.find(nextIndex - 1); previous != nil {
			t.cursor.passIndex(previous.entry, track)
		}
	}
	return t.cursor.hasPassedIndex
}

// writeAudioChunks writes the audio that follows the sent entries.
func (e *exchange) writeAudioChunks(output *httpserver.Output, current *view, now time.Time) {
	stream := e.push
	if e.acceptsChunks() && !e.isCongested() && stream.request.Tracks.Contains(media.TrackAudio) && stream.audio.isReadyForChunks(current, media.TrackAudio, stream.nextEntry) {
		e.writeContinuation(output, current, &stream.audio, media.TrackAudio, noIndex, now)
	}
}

// acceptsChunks reports whether the response may start a part with a chunk. Their headers
// would add 60% to the audio of a path that has no room for video.
func (e *exchange) acceptsChunks() bool {
	return e.push.request.AllowsChunks && !e.push.hasSentLastEntry && !e.push.isVideoWithheld
}

// writeVideoChunks writes the video that follows the sent parts, and returns the track whose next chunk the response needs.
func (e *exchange) writeVideoChunks(output *httpserver.Output, current *view, now time.Time) (awaited media.Track) {
	stream, sent := e.push, &e.push.video
	if !e.acceptsChunks() || !e.track.IsVideo() || !sent.isReadyForChunks(current, e.track, stream.nextVideo) {
		return e.track
	}
	for output.Size() < e.getVideoLimit() {
		var next *chunk
		if unsent := e.channel.chunks[e.track].findUnsent(&sent.cursor); len(unsent) > 0 {
			next = unsent[0]
		}
		if stream.substitute != e.track || stream.gapCause != 0 {
			if keyframe := e.findKeyframeChunk(current, next, now); keyframe != nil {
				e.restartVideo(output, keyframe, now)
				continue
			}
			if stream.gapCause != 0 || e.isSubstituteBehind(next, now) {
				return stream.substitute
			}
			// A derived rendition has no chunks, so the change needs the whole part that starts with this keyframe.
			if next != nil && next.Keyframe && next.FirstFrame == sent.cursor.nextFrame && current.hasRecentDerivedPart(stream.substitute) {
				break
			}
		}
		if next == nil || next.FirstFrame > sent.cursor.nextFrame || !e.maySend(next, current, now) {
			break
		}
		if next = trimChunk(next, sent.cursor.nextFrame); next == nil {
			break
		}
		sent.writeChunk(output, next)
	}
	return e.track
}

// findKeyframeChunk returns a chunk at which video can resume after a gap, or change to the substitute
// without a gap or an overlap. next is the first unsent chunk of the present track, or nil.
func (e *exchange) findKeyframeChunk(current *view, next *chunk, now time.Time) *chunk {
	stream, cursor := e.push, &e.push.video.cursor
	if stream.nextVideo < stream.nextEntry {
		return nil
	}
	for _, candidate := range e.channel.chunks[stream.substitute].load() {
		if !candidate.Keyframe || candidate.Start < cursor.end-cursor.getTolerance() || cursor.hasSentCapture(candidate.CaptureTime) ||
			candidate.Session != cursor.session ||
			media.GenerationOf(candidate.Index) != cursor.generation || stream.substitute == e.track && candidate.FirstFrame < cursor.nextFrame {
			continue
		}
		isAdjacent := candidate.Start < cursor.end+cursor.getTolerance() || next != nil && next.FirstFrame == cursor.nextFrame && next.Start >= candidate.Start
		if (isAdjacent || stream.gapCause != 0) && e.maySend(candidate, current, now) {
			return candidate
		}
	}
	return nil
}

// isSubstituteBehind reports whether next must wait for the substitute's frame of the same time, which may be a keyframe.
func (e *exchange) isSubstituteBehind(next *chunk, now time.Time) bool {
	list := &e.channel.chunks[e.push.substitute]
	chunks := list.load()
	return next != nil && next.Keyframe && len(chunks) > 0 && list.isFlowing(now) &&
		chunks[len(chunks)-1].Start < next.Start-e.push.video.cursor.getTolerance()
}

// restartVideo continues the video at keyframe, on its track.
func (e *exchange) restartVideo(output *httpserver.Output, keyframe *chunk, now time.Time) {
	stream, cursor := e.push, e.push.video.cursor
	skipsFrames := keyframe.FirstFrame > cursor.nextFrame
	if keyframe.Track != e.track {
		skipsFrames = keyframe.Start >= cursor.end+cursor.getTolerance()
		e.switchTrack(output, keyframe.Track, stream.nextVideo, now)
	}
	if skipsFrames && stream.gapCause != 0 {
		e.writeGap(output, push.Gap{Track: e.track, From: stream.nextVideo, To: stream.nextVideo, Cause: stream.gapCause})
	}
	stream.video.writeChunk(output, keyframe)
	stream.gapCause = 0
	e.setStarved(false)
}
