package client

import (
	"fmt"
	"math"
	"time"

	"github.com/sobel-market/livedge/client/internal/scan"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/playback/failover"
	"github.com/sobel-market/livedge/internal/playback/ladder"
	"github.com/sobel-market/livedge/internal/playback/playout"
	"github.com/sobel-market/livedge/internal/protocol/push"
)

const (
	// minLiveIdle is the wait before a part that shows that it is not part of a backlog.
	minLiveIdle = 30 * time.Millisecond
	// maxLiveParts is the most by which live video trails the audio, and
	// joinAudioParts reaches from the newest part back to the highest playout target.
	maxLiveParts   = 4
	joinAudioParts = 5
	// defaultKeyframeInterval, in parts, applies until two keyframes are known, or a multiple
	// of it if the last keyframe is older. An edge that has only one keyframe
	// has had no other for most of its window, so the next may be seconds away.
	defaultKeyframeInterval = 25
)

// viewerPosition is how far the viewer has received each kind of item, from any stream.
type viewerPosition struct {
	nextEntry, nextAudio uint64
	// The newest part at joinTime had joinIndex, and was captured at joinCaptured.
	joinIndex              uint64
	joinTime, joinCaptured time.Duration
	// nextVideo continues videoTrack, which is noVideo before the first keyframe.
	nextVideo  uint64
	videoTrack Track
	// videoTime is when the last part of videoTrack arrived that was not a fallback.
	videoTime time.Duration
	// reorderDelay is the last keyframe's composition offset. B-frames delay the display of all video by it.
	reorderDelay time.Duration
	// reported has the reported parts of each video track.
	reported [media.TrackCount]recentIndexes
	// keyframeIndex is the newest known keyframe, and keyframeInterval its distance from the one before.
	keyframeIndex, keyframeInterval uint64
	// lastAudio arrived at audioTime, audioAge after its capture. Audio has arrived
	// without a failover.SilenceTimeout since audioResumeTime.
	lastAudio                            playout.Part
	audioTime, audioAge, audioResumeTime time.Duration
	// timelyAudioTime is audioTime without the parts that were late at a degraded edge.
	timelyAudioTime time.Duration
	// discontinuitySequence is that of lastAudio, over LL-HLS.
	discontinuitySequence uint64
	// listedPosition is the newest part in any playlist, and nextListed follows
	// the newest index in the audio playlists and in the video playlists.
	listedPosition playlistPosition
	nextListed     [2]uint64
}

func (v *Viewer) setStartPosition(now time.Duration, position *push.Position) {
	// Audio needs no keyframe, but it must reach back to the playout point.
	v.keyframeIndex, v.nextVideo, v.keyframeInterval = position.KeyframeIndex, position.KeyframeIndex, position.KeyframeInterval
	if v.keyframeInterval == 0 {
		v.keyframeInterval = (position.Index-position.KeyframeIndex)/defaultKeyframeInterval*defaultKeyframeInterval + defaultKeyframeInterval
	}
	v.joinIndex, v.joinTime, v.joinCaptured = position.Index, now, v.clock.ToLocal(time.UnixMicro(position.CaptureTimeMicroseconds))
	v.nextAudio = max(position.KeyframeIndex, max(position.Index, joinAudioParts)-joinAudioParts)
	v.nextEntry, v.audioTime, v.audioResumeTime = v.nextAudio, now+2*v.clock.RoundTrip(), now
	v.timelyAudioTime = v.audioTime
	v.listedPosition = playlistPosition{position.Segment, position.PartInSegment}
}

// viewerTracks is what the viewer knows of the channel's tracks.
type viewerTracks struct {
	// bitrates are in bit/s by track, and available has the tracks that the serving edge can deliver.
	bitrates  [media.TrackCount]int
	available media.TrackSet
}

// findDeclaredVideo returns the renditions that the host has declared.
func (t *viewerTracks) findDeclaredVideo() (tracks media.TrackSet) {
	for rendition := range media.MaxRenditions {
		if track := media.VideoTrack(rendition); t.bitrates[track] > 0 {
			tracks = tracks.With(track)
		}
	}
	return tracks
}

// lacksAllVideo reports whether the channel has video but the serving edge can deliver none.
func (t *viewerTracks) lacksAllVideo() bool {
	declared := t.findDeclaredVideo()
	return declared != 0 && declared&t.available == 0
}

func (v *Viewer) updateRenditions(now time.Duration) {
	var renditions [media.MaxRenditions]ladder.Rendition
	for track := range v.findDeclaredVideo().All() {
		renditions[track.Rendition()] = ladder.Rendition{Bitrate: v.bitrates[track] + v.bitrates[media.TrackAudio], Available: v.available.Contains(track)}
	}
	v.ladder.SetRenditions(now, renditions[:])
}

// applyState adopts the last state of stream if that is the serving edge's audio stream.
func (v *Viewer) applyState(now time.Duration, stream *viewerStream) {
	if stream.role != roleActive || !stream.audio {
		return
	}
	v.setDegraded(stream.degraded)
	// A cold edge reports no track, not even audio, until its first entry.
	if v.options.Protocol != ProtocolHLS && stream.available != v.available && stream.nextEntry > 0 {
		v.available = stream.available
		v.updateRenditions(now)
	}
}

// isOverlap reports whether index is in order on its own stream, but another
// stream has delivered it. Such a copy is the viewer's doing and is not reported.
func isOverlap(index, streamFrom, streamNext, viewerNext uint64) bool {
	return index >= max(streamFrom, streamNext) && index < viewerNext
}

// recentIndexes is a set of the 64 indexes before next. Bit n stands for next-1-n.
type recentIndexes struct{ next, bits uint64 }

func (r *recentIndexes) contains(index uint64) bool {
	return index < r.next && r.bits>>(r.next-1-index)&1 == 1
}

func (r *recentIndexes) add(index uint64) {
	if index >= r.next {
		r.next, r.bits = index+1, r.bits<<(index+1-r.next)
	}
	r.bits |= 1 << (r.next - 1 - index)
}

// removeFrom removes index, which must be less than next, and all later ones.
func (r *recentIndexes) removeFrom(index uint64) { r.next, r.bits = index, r.bits>>(r.next-index) }

// receivedPart is a part with what its stream knows about it.
type receivedPart struct {
	push.Part
	transfer
	timing            playout.Part
	compositionOffset time.Duration
	keyframe          bool
	isFallback        bool
}

// readTiming fills in the position of part on the timeline from its bytes.
func (part *receivedPart) readTiming(timescale uint32) error {
	fragment, err := scan.ReadFragment(part.Data)
	if err != nil {
		return fmt.Errorf("read part %d of track %s: %w", part.Index, part.Track, err)
	}
	part.timing.Track, part.timing.Index, part.keyframe = part.Track, part.Index, fragment.Keyframe
	part.timing.Start = media.TicksToDuration(fragment.DecodeTime, timescale)
	part.compositionOffset = media.TicksToDuration(fragment.CompositionOffset, timescale)
	part.timing.End = media.TicksToDuration(fragment.DecodeTime+fragment.Duration, timescale)
	return nil
}

func (v *Viewer) reportPart(now time.Duration, stream *viewerStream, part *receivedPart) {
	if v.options.Trace.OnPart != nil && part.Data != nil {
		v.options.Trace.OnPart(ViewerPart{
			EdgeURL: stream.edge.URL, Track: part.Track, Index: part.Index, Data: part.Data, Fallback: part.isFallback,
			Started: v.origin.Add(part.started), Finished: v.origin.Add(now),
		})
	}
}

// handleAudio takes the next part of the master clock. It has no Data if the channel has no audio.
func (v *Viewer) handleAudio(now time.Duration, stream *viewerStream, part *receivedPart) {
	if !isOverlap(part.Index, stream.request.From, stream.nextAudio, v.nextAudio) {
		v.reportPart(now, stream, part)
	}
	stream.isLive = stream.isLive || stream.nextAudio > 0 && now-stream.messageTime >= minLiveIdle
	stream.nextAudio, stream.messageTime = max(stream.nextAudio, part.Index+1), now
	isFirstCopy := part.Index >= v.nextAudio
	v.observeAudio(now, stream, isFirstCopy, stream.degraded && now-part.timing.Captured > ladder.MaxTarget)
	if !isFirstCopy {
		return
	}
	if now-v.audioTime >= failover.SilenceTimeout {
		v.audioResumeTime = now
	}
	v.nextAudio, v.lastAudio, v.audioTime, v.audioAge = part.Index+1, part.timing, now, now-part.timing.Captured
	if stream.isLive {
		v.buffer.Pacer.ObserveArrival(now, v.audioAge)
		v.buffer.IsLive = v.buffer.IsLive || v.available&v.findDeclaredVideo() == 0 || v.selectVideo() == noVideo || v.isInOutage
	}
	v.ladder.ObserveAudio(part.byteCount, part.duration)
	v.buffer.AddAudio(now, part.timing)
	if v.options.DisableAudioClock && v.buffer.Rung() == ladder.AudioOnly {
		const countedDuration = 9 * media.AudioFrameSamples * time.Second / 48000
		v.audioDrift += part.timing.End - part.timing.Start - countedDuration
	}
	// A video stream that is silent while audio arrives has stalled.
	if video := v.streams.find(func(other *viewerStream) bool { return other.role == roleActive && !other.audio }); video != nil {
		if lag := now - max(time.Duration(video.meter.readTime.Load()), v.audioResumeTime); video.answered || lag >= answerTimeout {
			v.observeBacklog(now, video, lag, transfer{})
		}
	}
}

func (v *Viewer) handleVideo(now time.Duration, stream *viewerStream, part *receivedPart) {
	isSameTrack := part.Track == v.videoTrack
	// After a hole, the first keyframe of any rendition is used.
	isSwitch := !isSameTrack && part.keyframe && !part.isFallback && (part.Track == v.selectVideo() || part.Index > v.nextVideo || stream.isInterim && v.videoTrack == noVideo)
	if isSwitch && v.videoTrack != noVideo {
		v.reportGap(ViewerGap{Track: v.videoTrack, From: min(v.nextVideo, part.Index), To: math.MaxUint64, Cause: ViewerGapLadderStep})
	}
	if from := stream.request.VideoFrom; !stream.hasVideoPart && from > v.nextVideo {
		v.reportGap(ViewerGap{Track: part.Track, From: v.nextVideo, To: from - 1, Cause: stream.skipCause})
	}
	// Video streams start at different keyframes, so one can deliver a part that another has passed.
	if reported := &v.reported[part.Track]; !isOverlap(part.Index, stream.request.VideoFrom, stream.nextVideo, reported.next) || !reported.contains(part.Index) {
		reported.add(part.Index)
		v.reportPart(now, stream, part)
	}
	isRecent := part.Index+maxLiveParts > v.nextAudio
	stream.isLive = stream.isLive || stream.hasVideoPart && part.idle >= minLiveIdle && isRecent
	stream.nextVideo, stream.messageTime, v.route.videoFailureCount = max(stream.nextVideo, part.Index+1), now, 0
	if stream.hasVideoPart = true; part.isFallback {
		v.fallbackTime, v.buffer.IsLive = now, v.buffer.IsLive || stream.isLive
		return
	}
	if isSwitch || isSameTrack && (part.Index == v.nextVideo || part.Index > v.nextVideo && part.keyframe) {
		v.videoTrack, v.nextVideo, v.videoTime = part.Track, part.Index+1, now
		if part.keyframe {
			v.observeKeyframe(part.Index)
			v.reorderDelay = part.compositionOffset
		}
		if stream.isLive && v.lastAudio.End > 0 && media.GenerationOf(part.Index) == media.GenerationOf(v.lastAudio.Index) {
			v.buffer.Pacer.ObserveArrival(now, now-v.lastAudio.Captured-(part.timing.Start-v.lastAudio.Start))
			v.buffer.IsLive = true
		}
		offset := v.reorderDelay + v.audioDrift
		part.timing.Start, part.timing.End = part.timing.Start+offset, part.timing.End+offset
		v.buffer.AddVideo(now, part.timing)
	}
	playing, _, isPlaying := v.buffer.FindPlayhead(now)
	if stream.lateCount++; !isPlaying || part.Index > playing {
		stream.lateCount = 0
	}
	if isPlaying && part.Index < playing && part.idle < minLiveIdle {
		v.observeBacklog(now, stream, time.Duration(v.nextAudio-part.Index)*ladder.PartDuration, part.transfer)
	}
	if !stream.closed {
		v.ladder.ObserveTransfer(now, part.byteCount, part.duration)
	}
	v.abandonLateVideo(now, stream)
}

// handleGap takes the indexes [gap.From, gap.To) that stream omits.
func (v *Viewer) handleGap(stream *viewerStream, gap push.Gap) {
	if gap.To <= gap.From {
		return
	}
	// After a gap in the entries, the edge still sends video that was due before it.
	isVideoPending := gap.Track == media.TrackIndex && gap.From > max(stream.nextVideo, stream.request.VideoFrom)
	if gap.Track == media.TrackIndex && !stream.audio {
		gap.Track = stream.video
	}
	if gap.Track.IsVideo() && gap.Cause != push.CauseKeyframe && !isVideoPending {
		stream.nextVideo = max(stream.nextVideo, gap.To)
		v.buffer.IsLive = v.buffer.IsLive || gap.To >= v.nextAudio && v.audioAge > 0 && v.readClock()-v.audioResumeTime > 2*ladder.PartDuration
	}
	v.reportGap(ViewerGap{Track: gap.Track, From: gap.From, To: gap.To - 1, Cause: gap.Cause.String(), FromEdge: true})
}
