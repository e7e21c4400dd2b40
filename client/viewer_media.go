package client

import (
	"fmt"
	"time"

	"github.com/sobel-market/livedge/client/internal/scan"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/playback/failover"
	"github.com/sobel-market/livedge/internal/playback/ladder"
	"github.com/sobel-market/livedge/internal/playback/playout"
	"github.com/sobel-market/livedge/internal/protocol/push"
)

const (
	// Video is continuous if it resumes within maxVideoHole, since the duration of a chunk is a prediction.
	maxVideoHole = 100 * time.Millisecond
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
	// lateStreamCount streams of the selected rendition have been abandoned since a video part was in time.
	lateStreamCount int
	// reorderDelay is the last keyframe's composition offset. B-frames delay the display of all video by it.
	reorderDelay time.Duration
	// audioChunk and videoChunk are the latest chunks that play, and videoEnd ends all video of videoTrack.
	audioChunk, videoChunk chunkPosition
	videoEnd               playout.Point
	// audioFrames and videoFrames are those of the audio and of videoTrack that the buffer has got.
	audioFrames, videoFrames frameSet
	entryFrames              entryFrames
	// firstVideoTime is when the join's video began to arrive, at firstVideoPoint.
	firstVideoTime  time.Duration
	firstVideoPoint playout.Point
	// Until joinSwitchTime, the edge may replace that video with a higher rendition.
	joinSwitchTime time.Duration
	// isAudioChunked and isVideoChunked describe the latest media, and hasChunks is true once both were.
	isAudioChunked, isVideoChunked bool
	hasChunks                      bool
	// reported is what the trace has received of each track.
	reported [media.TrackCount]reportedMedia
	// keyframeIndex is the newest known keyframe, and keyframeInterval its distance from the one before.
	keyframeIndex, keyframeInterval uint64
	// lastAudio arrived at audioTime, audioAge after its capture. Audio has arrived
	// without a failover.SilenceTimeout since audioResumeTime.
	lastAudio                            playout.Part
	audioTime, audioAge, audioResumeTime time.Duration
	// The audio so far ends at the capture time audioEndCaptured. None has arrived sooner after its capture than lowestAudioAge.
	audioEndCaptured, lowestAudioAge time.Duration
	// bufferedAudio had not played at audioTime.
	bufferedAudio time.Duration
	// timelyAudioTime is audioTime without the parts that were late at a degraded edge.
	timelyAudioTime time.Duration
	// discontinuitySequence is that of lastAudio, over LL-HLS.
	discontinuitySequence uint64
	// listedPosition is the newest part in any playlist, and nextListed follows
	// the newest index in the audio playlists and in the video playlists.
	listedPosition playlistPosition
	nextListed     [2]uint64
}

// chunkPosition is the end of a chunk.
type chunkPosition struct {
	push.FramePosition
	index uint64
}

// findResumePosition returns what a request that continues at the index from omits.
func (p chunkPosition) findResumePosition(from uint64) push.FramePosition {
	if media.GenerationOf(p.index) != media.GenerationOf(from) {
		return push.FramePosition{}
	}
	return p.FramePosition
}

// findNext returns the first index of which nothing has arrived, given that the parts before next are complete.
func (p chunkPosition) findNext(next uint64) uint64 {
	if p.End == 0 {
		return next
	}
	return max(next, p.index+1)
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
	v.audioEndCaptured, v.lowestAudioAge = v.joinCaptured, v.audioTime-v.joinCaptured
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

// receivedPart is a part, a chunk or the end of a chunked part, with what its stream knows about it.
type receivedPart struct {
	push.Part
	transfer
	timing            playout.Part
	compositionOffset time.Duration
	keyframe          bool
	isFallback        bool
	// frames is empty if the numbers of the host's frames are unknown. isRepeat is true if the same response has had one of them.
	frames   frameRange
	isRepeat bool
	// after is set for a chunk.
	after   push.FramePosition
	isChunk bool
	// isEnd is true if the message only ends a part.
	isEnd bool
}

// readTiming fills in the position of part on the timeline from its bytes.
func (part *receivedPart) readTiming(timescale uint32) error {
	if part.isEnd {
		return nil
	}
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

// handleAudio takes the next part or chunk of the master clock. It has no Data if the channel has no audio.
func (v *Viewer) handleAudio(now time.Duration, stream *viewerStream, part *receivedPart) {
	v.observeForm(now, part)
	v.reportReceived(now, stream, part, isOverlap(part.Index, stream.request.From, stream.nextAudio, v.nextAudio))
	if part.isChunk {
		stream.isLive = stream.isLive || part.followsIdle()
	} else {
		stream.isLive = stream.isLive || stream.nextAudio > 0 && now-stream.messageTime >= minLiveIdle
		stream.nextAudio = max(stream.nextAudio, part.Index+1)
	}
	stream.messageTime = now
	span, isNewIndex := part.timing, !part.isChunk && part.Index >= v.nextAudio
	knownEnd := v.lastAudio.EndPoint()
	if knownEnd.Sub(span.StartPoint()) <= overlapTolerance {
		// A new origin can list known frames at later positions.
		knownEnd = selectLaterPoint(knownEnd, part.findKnownEnd(&v.audioFrames))
	}
	isNewMedia := (part.isChunk || isNewIndex && !part.isEnd) && span.TrimBefore(knownEnd)
	if part.Data != nil || isNewMedia {
		stream.audioAge = now - span.Captured
	}
	v.observeAudio(now, stream, isNewIndex || isNewMedia, stream.degraded && stream.audioAge > ladder.MaxTarget)
	if stream.isLive {
		v.buffer.IsLive = v.buffer.IsLive || v.available&v.findDeclaredVideo() == 0 || v.selectVideo() == noVideo || v.isInOutage
	}
	// The audio of a join waits behind the video's backlog. Only a slow link starts to play before that has arrived.
	isSlowJoin := v.buffer.StartsEarly && !v.buffer.IsLive && part.Index >= v.joinIndex
	isTypical := stream.isLive && (v.buffer.IsLive || v.buffer.HasStarted()) || isSlowJoin
	// The buffer must suit the serving edge before the stream that it replaces closes.
	if isTypical && (isNewMedia || part.Data != nil && stream.role == roleActive) {
		v.buffer.Pacer.ObserveArrival(now, stream.audioAge)
	}
	if isNewIndex {
		v.nextAudio = part.Index + 1
	}
	if !isNewMedia {
		return
	}
	if now-v.audioTime >= failover.SilenceTimeout {
		v.audioResumeTime = now
	}
	v.audioFrames.add(part.frames)
	span.Index = max(span.Index, v.lastAudio.Index) // The bound of a chunk can be lower than the previous one.
	v.lastAudio, v.audioTime, v.audioAge = span, now, stream.audioAge
	if part.isChunk {
		v.audioChunk = chunkPosition{part.after, part.Index}
	} else {
		v.ladder.ObserveAudio(part.byteCount, part.duration)
	}
	v.audioEndCaptured, v.lowestAudioAge = max(v.audioEndCaptured, span.Captured+span.End-span.Start), min(v.lowestAudioAge, v.audioAge)
	v.buffer.AddAudio(now, span)
	v.bufferedAudio = max(v.buffer.Delay()-v.audioAge, 0) + span.End - span.Start
	if v.options.DisableAudioClock && v.buffer.Rung() == ladder.AudioOnly {
		const countedDuration = 9 * media.AudioFrameSamples * time.Second / 48000
		v.audioDrift += (span.End - span.Start) * (ladder.PartDuration - countedDuration) / ladder.PartDuration
	}
	// A video stream that is silent while audio arrives has stalled. A report without progress
	// restarts the confirmation of a slow transfer, so it must not come with every chunk.
	if video := v.streams.find(func(other *viewerStream) bool { return other.role == roleActive && !other.audio }); video != nil {
		if lag := now - max(time.Duration(video.meter.readTime.Load()), v.audioResumeTime); video.answered && (!part.isChunk || lag >= ladder.PartDuration) || lag >= answerTimeout {
			v.observeBacklog(now, video, lag, transfer{})
		}
	}
}

// handleGap takes the indexes [gap.From, gap.To) that stream omits.
func (v *Viewer) handleGap(stream *viewerStream, gap push.Gap) {
	if gap.To < gap.From {
		return
	}
	if gap.To == gap.From {
		// The track's next chunk skips frames of this part.
		v.reportGap(ViewerGap{Track: gap.Track, From: gap.From, To: gap.From, Cause: gap.Cause.String(), FromEdge: true})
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
