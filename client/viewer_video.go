package client

import (
	"math"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/playback/ladder"
	"github.com/sobel-market/livedge/internal/playback/playout"
)

// startsRendition reports whether part is the keyframe from which another rendition plays.
func (v *Viewer) startsRendition(stream *viewerStream, part *receivedPart) bool {
	// After a hole, the first keyframe of any rendition is used.
	followsHole := part.Index > v.nextVideo && (v.videoChunk.End == 0 && !part.isChunk || part.timing.StartPoint().Sub(v.videoEnd) > maxVideoHole)
	return part.Track != v.videoTrack && part.keyframe && !part.isFallback &&
		(part.Track == v.selectVideo() || followsHole || stream.isInterim && v.videoTrack == noVideo)
}

func (v *Viewer) handleVideo(now time.Duration, stream *viewerStream, part *receivedPart) {
	v.observeForm(now, part)
	isSwitch := v.startsRendition(stream, part)
	if isSwitch && v.videoTrack != noVideo {
		v.reportGap(ViewerGap{Track: v.videoTrack, From: min(v.nextVideo, part.Index), To: math.MaxUint64, Cause: ViewerGapLadderStep})
	}
	if from := stream.request.VideoFrom; !stream.hasVideoPart && from > v.nextVideo {
		v.reportGap(ViewerGap{Track: part.Track, From: v.nextVideo, To: from - 1, Cause: stream.skipCause})
	}
	// Video streams start at different keyframes, so one can deliver a part that another has passed.
	reported := &v.reported[part.Track].indexes
	v.reportReceived(now, stream, part, isOverlap(part.Index, stream.request.VideoFrom, stream.nextVideo, reported.next) && reported.contains(part.Index))
	stream.isVideoLive = stream.isVideoLive || stream.hasVideoPart && v.isVideoLive(now, stream, part)
	stream.hasVideoPart, stream.messageTime, stream.progress, v.route.videoFailureCount = true, now, transfer{}, 0
	if isSwitch {
		// After a step down, the frames that the viewer has of the higher rendition are decoded but not shown.
		if part.Track < v.videoTrack || !v.buffer.HasStarted() {
			v.videoEnd = playout.Point{}
		}
		v.videoTrack, v.nextVideo, v.videoChunk, v.videoFrames = part.Track, part.Index, chunkPosition{}, frameSet{}
		for _, other := range v.streams {
			other.isDecoded = false
		}
	}
	if !v.buffer.HasStarted() && !part.isEnd {
		v.observeJoinVideo(now, stream, part)
	}
	v.decodeVideo(now, stream, part)
	if part.isChunk {
		stream.videoChunk = chunkPosition{part.after, part.Index}
		return
	}
	if stream.nextVideo = max(stream.nextVideo, part.Index+1); part.isFallback {
		v.fallbackTime, v.buffer.IsLive = now, v.buffer.IsLive || stream.isVideoLive
		return
	}
	v.observeVideoTransfer(now, stream, part)
}

// decodeVideo passes part to the buffer if it continues the video that plays.
func (v *Viewer) decodeVideo(now time.Duration, stream *viewerStream, part *receivedPart) {
	isContinuation := part.Index == v.nextVideo || part.Index > v.nextVideo && part.keyframe
	if part.isChunk || part.isEnd {
		// After a gap, an edge resumes with a keyframe.
		isContinuation = stream.isDecoded || part.keyframe || max(stream.nextVideo, stream.request.VideoFrom) <= v.nextVideo && !stream.request.AlignToKeyframe
	}
	if part.Track != v.videoTrack || part.isFallback || !isContinuation {
		return
	}
	switch {
	case !part.isChunk:
		v.nextVideo = max(v.nextVideo, part.Index+1)
	case part.keyframe && stream.isDecoded:
		// The chunk overtakes the end of the previous part, which a reconnect must still request.
		v.nextVideo = max(v.nextVideo, min(part.Index, stream.nextVideo))
	case part.keyframe:
		v.nextVideo = max(v.nextVideo, part.Index)
	}
	stream.isDecoded = true
	span := part.timing
	isNew := !part.isEnd && span.TrimBefore(selectLaterPoint(v.videoEnd, part.findKnownEnd(&v.videoFrames)))
	if isNew || !part.isEnd && stream.role == roleActive && span.EndPoint().Sub(v.videoEnd) > -maxLiveParts*ladder.PartDuration {
		v.observeVideoArrival(now, stream, span, part.isChunk)
	}
	if !isNew {
		return
	}
	v.videoFrames.add(part.frames)
	if v.videoEnd, v.videoTime = span.EndPoint(), now; part.isChunk {
		v.videoChunk = chunkPosition{part.after, part.Index}
	} else if part.keyframe {
		v.observeKeyframe(part.Index) // For chunks, the entry has the exact index.
	}
	if part.keyframe {
		v.reorderDelay = part.compositionOffset
	}
	if clock := part.timing; part.isChunk && v.bitrates[media.TrackAudio] == 0 && clock.TrimBefore(v.lastAudio.EndPoint()) {
		// Without audio the entries are the clock, and they follow the chunks.
		clock.Track = media.TrackIndex
		v.lastAudio, v.audioTime, v.audioEndCaptured = clock, now, clock.Captured+clock.End-clock.Start
		v.buffer.AddAudio(now, clock)
	}
	offset := v.reorderDelay + v.audioDrift
	span.Start, span.End = span.Start+offset, span.End+offset
	v.buffer.AddVideo(now, span)
}

// observeVideoTransfer passes a complete part to the ladder, and abandons stream if it is too slow.
func (v *Viewer) observeVideoTransfer(now time.Duration, stream *viewerStream, part *receivedPart) {
	playing, _, isPlaying := v.buffer.FindPlayhead(now)
	isLate, isBehind, lag := part.Index <= playing, part.Index < playing, time.Duration(v.nextAudio-part.Index)*ladder.PartDuration
	if part.isEnd {
		playhead, _ := v.buffer.FindPosition(now)
		end := stream.ends[part.Track]
		isLate, isBehind, lag = playhead.Sub(end) > 0, playhead.Sub(end) > 0, v.lastAudio.EndPoint().Sub(end)
	}
	if stream.lateCount++; !isPlaying || !isLate {
		stream.lateCount, v.lateStreamCount = 0, 0
	}
	if isPlaying && isBehind && part.byteCount > 0 && part.idle < minLiveIdle {
		v.observeBacklog(now, stream, lag, part.transfer)
	}
	if !stream.closed && part.byteCount > 0 {
		v.ladder.ObserveTransfer(now, part.byteCount, part.duration)
	}
	v.abandonLateVideo(now, stream)
}
