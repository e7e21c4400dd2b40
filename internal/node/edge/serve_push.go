package edge

import (
	"cmp"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/delivery/httpserver"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/push"
)

const (
	// pushGracePeriod extends a part's deadline. A player with its own ladder
	// can use video that comes too late for a playlist.
	pushGracePeriod = 300 * time.Millisecond
	// maxVideoBacklog is how long video may wait for a viewer before it becomes a gap.
	maxVideoBacklog = 2 * time.Second
	// maxAudioBacklog is how long audio may wait for a viewer before the
	// response omits the video that has accumulated.
	maxAudioBacklog = 500 * time.Millisecond
	// maxAudioLag is how far behind the newest entry audio is still worth sending
	// to a viewer that has fallen behind.
	maxAudioLag = 2 * time.Second
	// maxPushBatchBytes ends a Poll, so that new audio precedes the remaining video.
	maxPushBatchBytes = 32 << 10
)

// fieldNoProxyBuffering makes nginx pass on each message when it arrives.
var fieldNoProxyBuffering = httpserver.NewField("X-Accel-Buffering", "no")

// pushStream is the position of one push response. It holds no media.
type pushStream struct {
	request push.Request
	// hasStarted is true once the header is sent, and isPositioned once
	// nextEntry and nextVideo are valid.
	hasStarted, isPositioned bool
	hasSentLastEntry         bool
	// moveTime is when the last move was sent.
	moveTime time.Time
	// newestIndex is that of the newest entry at the last Poll.
	newestIndex uint64
	// isStarved is true while the response counts in usage.starvedResponses.
	isStarved bool
	// needsLowerRendition is true while it counts in usage.shortResponses.
	needsLowerRendition bool
	// gapCause is set while video waits for a keyframe.
	gapCause             push.Cause
	nextEntry, nextVideo uint64
	// shedBefore is the index before which video is omitted to let audio catch up.
	shedBefore   uint64
	sentStatus   *status
	audio, video trackOutput
	// settledSerial is that of the view that has nothing left for the response, or 0.
	settledSerial uint64
	// rank decides whether the viewer is among those whose renditions a saturated node lowers.
	rank float32
	// preferred is the video track that the viewer has requested or that its path carries. substitute
	// is the one from the next keyframe on, which differs while offered lacks preferred.
	preferred, substitute media.Track
	offered               media.TrackSet
	switchReason          push.SwitchReason
	// backlogStart is the time from which earlier video counts as waiting: that of the request, or of a return to a keyframe.
	backlogStart time.Time
	// adaptive points to adaptiveState if the edge chooses the rendition, and is nil otherwise. isVideoWithheld is true while it has chosen none.
	adaptive        *adaptiveStream
	isVideoWithheld bool
	adaptiveState   adaptiveStream
}

func (e *exchange) startPush(query []byte) *failure {
	values, _ := url.ParseQuery(string(query)) // The valid parameters are kept.
	request, err := push.ParseRequest(values)
	if err != nil {
		return newFailure(http.StatusBadRequest, err.Error())
	}
	e.push = &pushStream{request: request, isPositioned: request.Resume, nextEntry: request.From, nextVideo: request.From, rank: rand.Float32()}
	if request.VideoFrom != 0 || request.IsVideoFromZero {
		e.push.nextVideo = request.VideoFrom
	}
	e.push.audio.cursor, e.push.video.cursor = newFrameCursor(request.AudioAfter, request.From), newFrameCursor(request.VideoAfter, request.From)
	if request.AlignToKeyframe || !request.Resume {
		e.push.gapCause = push.CauseKeyframe
	}
	e.track, _ = request.VideoTrack()
	e.push.preferred, e.push.substitute, e.push.switchReason, e.push.backlogStart = e.track, e.track, push.SwitchAvailability, e.startTime
	if request.MaxRendition != 0 && e.join.socket != nil {
		e.push.adaptive, e.push.adaptiveState.socket = &e.push.adaptiveState, e.join.socket
	}
	if e.countPushResponse(1); request.Resume && request.Tracks.Contains(media.TrackAudio) {
		e.service.sessionJoins.removeOldestJoin(e.channel.id)
	}
	return nil
}

func (e *exchange) countPushResponse(change int32) {
	e.setShort(false)
	e.countVideoTrack(change)
	e.channel.usage.pushResponses[media.TrackIndex].Add(change)
	e.service.pushResponses.Add(int64(change))
	if e.push.request.Tracks.Contains(media.TrackAudio) {
		e.channel.usage.pushResponses[media.TrackAudio].Add(change)
		e.service.pushViewers.Add(int64(change))
		if e.push.request.AllowsChunks {
			e.channel.usage.chunkViewers.Add(change)
		}
	}
}

func (e *exchange) countVideoTrack(change int32) {
	if e.setStarved(false); e.track != media.TrackIndex {
		e.channel.usage.pushResponses[e.track].Add(change)
	}
}

// setStarved records whether the latest video part of the response was omitted.
func (e *exchange) setStarved(isStarved bool) {
	if isStarved == e.push.isStarved {
		return
	}
	if e.push.isStarved = isStarved; isStarved {
		e.channel.usage.starvedResponses[e.track].Add(1)
	} else {
		e.channel.usage.starvedResponses[e.track].Add(-1)
	}
}

// pollPush writes what the viewer has not received. e.track is its video track,
// or TrackIndex if it has none.
func (e *exchange) pollPush(output *httpserver.Output, current *view, denial *failure, now time.Time) {
	stream := e.push
	if reason := e.findEndReason(denial); reason != 0 && stream.hasStarted {
		endPush(output, reason)
		return
	}
	if stream.settledSerial != current.serial && !e.preparePush(output, current, now) {
		return
	}
	polledSerial := current.serial
	if stream.adaptive != nil {
		defer stream.adaptive.finishPoll(output)
		if !e.skipSample(output, now) {
			e.adapt(output, current, now)
		}
	}
	isSettled := stream.settledSerial == polledSerial
	if !isSettled && !e.writeEntries(output, current, now) {
		e.service.sampler.wait(output)
		return
	}
	e.writeAudioChunks(output, current, now)
	isLimited := false
	if !isSettled {
		current = e.requireTracks(current, now)
		isLimited = e.track != media.TrackIndex && (stream.adaptive != nil && !stream.adaptive.hasStarted || e.writeVideo(output, current, now))
		if isSettled = e.track == media.TrackIndex || stream.nextVideo >= stream.nextEntry; isSettled {
			stream.settledSerial = polledSerial
		}
	}
	if isSettled && stream.hasSentLastEntry {
		endPush(output, e.channel.explainEndOfShow())
		return
	}
	awaited := e.track
	if !isLimited {
		awaited = e.writeVideoChunks(output, current, now)
		isLimited = output.Size() >= e.getVideoLimit() && e.acceptsChunks() && len(e.channel.chunks[e.track].findUnsent(&stream.video.cursor)) > 0
	}
	if isLimited && !e.isWindowFull(output) {
		return // The batch is full, and the next Poll follows at once.
	}
	if stream.adaptive == nil || !e.finishAdaptivePoll(output, now) {
		e.waitForPush(output, awaited)
	}
}

// preparePush writes the status and finds the response's position. It reports false if the response waits or has ended.
func (e *exchange) preparePush(output *httpserver.Output, current *view, now time.Time) bool {
	stream := e.push
	e.writeStatus(output, current, now)
	if !stream.isPositioned && current.isLive(now, e.service.limits) {
		leadingTrack := max(e.track, media.TrackAudio)
		if stream.adaptive != nil {
			leadingTrack = cmp.Or(e.track, current.newest().formats.findLowestRendition(), media.TrackAudio)
		}
		index := current.findJoinSlot(leadingTrack, now.Add(-e.service.limits.unlist), now.Add(-stream.request.Delay)).entry.Index
		stream.isPositioned, stream.nextEntry, stream.nextVideo = true, index, index
	}
	e.channel.requireShowCheck(current, now.Add(-idleCheckInterval), now)
	if e.hasMissedEnd(current, now) {
		endPush(output, e.channel.explainEndOfShow())
		return false
	}
	// While a cold channel receives its backlog, the newest entry says nothing about what is too old.
	if !stream.isPositioned || len(current.window) == 0 || !current.isWarm && stream.request.MaxBacklog > 0 {
		e.channel.requireVideo(current, e.track, noIndex, now)
		e.waitForPush(output, e.track)
		return false
	}
	return true
}

// requireTracks demands what the response sends, and what it may change to. It returns the view to use.
func (e *exchange) requireTracks(current *view, now time.Time) *view {
	stream := e.push
	if stream.adaptive != nil && !stream.adaptive.hasStarted {
		return current
	}
	tracks := e.listStandbyTracks(current, now).With(stream.substitute).With(e.track)
	for track := range (tracks | e.listOversizedTracks(now)).Without(e.track).All() {
		e.channel.requireVideo(current, track, noIndex, now)
	}
	// An index beyond the window is requested when its entry arrives.
	if stream.nextVideo <= current.newest().entry.Index {
		current = e.channel.requireVideo(current, e.track, stream.nextVideo, now)
	} else {
		e.channel.requireVideo(current, e.track, noIndex, now)
	}
	if stream.adaptive != nil && stream.adaptive.controller.IsJoining() {
		tracks = 0 // Most joins leave their first rendition before its chunks would arrive.
	}
	if stream.request.AllowsChunks {
		e.channel.requireChunks(current, tracks|stream.request.Tracks&(1<<media.TrackAudio), now)
	}
	return current
}

func (e *exchange) waitForPush(output *httpserver.Output, track media.Track) {
	if e.acceptsChunks() {
		output.Wait(&e.channel.waker.signal, httpserver.Topic(track))
	} else {
		output.Wait(&e.channel.signal, httpserver.Topic(track))
	}
}

// hasMissedEnd reports whether the show is over, and the node has nothing left that it may send.
func (e *exchange) hasMissedEnd(current *view, now time.Time) bool {
	stream, limits := e.push, e.service.limits
	return stream.isPositioned && current.searchYounger(stream.nextEntry, limits.unlist, now) == len(current.window) &&
		(e.track == media.TrackIndex || stream.nextVideo >= stream.nextEntry || current.searchYounger(stream.nextVideo, limits.abandon, now) == len(current.window)) &&
		e.confirmShowEnd(current, now)
}

func (e *exchange) findEndReason(denial *failure) push.EndReason {
	switch {
	case denial == failureClosed:
		return push.EndChannelClosed
	case denial != nil:
		return push.EndUnauthorized
	case e.service.isStopping.Load():
		return push.EndShutdown
	}
	return 0
}

func endPush(output *httpserver.Output, reason push.EndReason) {
	output.Write(push.End{Reason: reason}.AppendTo(nil))
	output.Close()
}

func (e *exchange) writeStatus(output *httpserver.Output, current *view, now time.Time) {
	stream := e.push
	if !stream.hasStarted {
		e.sendHeader(output, http.StatusOK, typePush, fieldNoStore, fieldNoProxyBuffering)
		if !e.track.IsVideo() && stream.adaptive == nil {
			output.SetUrgent()
		}
	}
	// The channel renews no status while entries arrive, but not every entry is sent.
	needsHeartbeat := false
	if newest := current.newest(); newest != nil && newest.entry.Index != stream.newestIndex {
		stream.newestIndex, needsHeartbeat = newest.entry.Index, !stream.isPositioned || newest.entry.Index < stream.nextEntry || newest.age(now) >= e.service.limits.unlist
	}
	if stream.sentStatus != current.status || needsHeartbeat {
		available := current.available
		if newest := current.newest(); newest != nil {
			available = e.service.admission.reduceRenditions(available, newest.formats, stream.rank)
			stream.offered = available
			e.planSubstitute(current, now)
		}
		if stream.hasStarted && !needsHeartbeat && available == current.status.available {
			output.Write(current.status.pushMessage)
		} else {
			output.Write(current.encodeStatus(current.status, available, now))
		}
	}
	stream.hasStarted, stream.sentStatus = true, current.status
	e.writeMove(output, current, now)
}

// explainJump returns the cause of a jump from index to first.
func (e *exchange) explainJump(index uint64, first *slot, now time.Time) push.Cause {
	switch {
	case media.GenerationOf(index) != media.GenerationOf(first.entry.Index):
		return push.CauseNewGeneration
	case index == e.push.request.From || index == e.push.request.VideoFrom:
		return push.CauseExpired
	case e.measureBacklog(first, now) < maxVideoBacklog:
		return push.CauseUpstream
	}
	return push.CauseSlowReader
}

func (e *exchange) writeGap(output *httpserver.Output, gap push.Gap) {
	output.Write(gap.AppendTo(nil))
	e.service.metrics.gaps[gap.Cause].Inc()
}

// measureBacklog returns how long slot has waited for this response.
func (e *exchange) measureBacklog(slot *slot, now time.Time) time.Duration {
	return min(now.Sub(slot.arrivalTime), now.Sub(e.startTime))
}

// writeEntries lists entries, so it applies the same age limit as a playlist. It reports false if some
// must wait: on a path that has no room for video, a backlog of audio would overflow the buffer.
func (e *exchange) writeEntries(output *httpserver.Output, current *view, now time.Time) bool {
	stream := e.push
	hasAudio := stream.request.Tracks.Contains(media.TrackAudio)
	for position := current.searchYounger(stream.nextEntry, e.service.limits.unlist, now); position < len(current.window) && !stream.hasSentLastEntry; position++ {
		if e.isAudioLimited(output) {
			return false
		}
		slot := current.window[position]
		if slot.entry.Index != stream.nextEntry {
			cause := e.explainJump(stream.nextEntry, slot, now)
			e.writeGap(output, push.Gap{Track: media.TrackIndex, From: stream.nextEntry, To: slot.entry.Index, Cause: cause})
			if stream.nextVideo >= stream.nextEntry && stream.nextVideo < slot.entry.Index {
				stream.nextVideo, stream.gapCause = slot.entry.Index, cause
			}
		}
		output.Write(slot.entryMessage)
		if hasAudio && slot.loadPart(media.TrackAudio) != nil && slot.formats[media.TrackAudio] != nil {
			e.writeAudio(output, current, slot, now)
		}
		if hasAudio && stream.request.AllowsChunks {
			stream.audio.cursor.passIndex(slot.entry, media.TrackAudio)
		}
		stream.nextEntry, stream.hasSentLastEntry = slot.entry.Index+1, slot.entry.EndOfShow
	}
	return true
}

// writeAudio writes the audio of slot, or a gap if it is too old to play or is silence that the request does not allow.
func (e *exchange) writeAudio(output *httpserver.Output, current *view, slot *slot, now time.Time) {
	newest, index := current.newest().entry, slot.entry.Index
	sent := &e.push.audio
	covered := e.measureCoverage(sent, slot, media.TrackAudio)
	isBacklogged, cause := e.measureBacklog(slot, now) > maxAudioBacklog, push.CauseExpired
	if isBacklogged {
		e.push.shedBefore, cause = newest.Index+1, push.CauseSlowReader
		e.reportDelayedAudio(current, index, now)
	}
	maxLag := maxAudioLag
	if limit := e.push.request.MaxBacklog; limit > 0 && sent.init == nil {
		maxLag = min(maxLag, limit)
	}
	isTooOld := (isBacklogged || e.push.request.Resume) && newest.CaptureTime.Sub(slot.entry.CaptureTime) > maxLag
	if covered == coveragePartial && !isTooOld {
		covered = e.completeFromChunks(output, current, sent, slot, media.TrackAudio, now)
	}
	if covered == coverageFull {
		sent.writePart(output, slot, media.TrackAudio, covered)
	} else if isTooOld {
		e.writeGap(output, push.Gap{Track: media.TrackAudio, From: index, To: index + 1, Cause: cause})
	} else if trackEntry, _ := slot.entry.FindTrack(media.TrackAudio); !trackEntry.Present && !e.push.request.AllowsSilence {
		// The host's audio may still be saved under this index.
		e.writeGap(output, push.Gap{Track: media.TrackAudio, From: index, To: index + 1, Cause: push.CauseHost})
	} else {
		sent.writePart(output, slot, media.TrackAudio, covered)
	}
}

// writeVideo writes a part or a gap for each sent entry, until a part must be
// awaited or the output has reached its limit.
func (e *exchange) writeVideo(output *httpserver.Output, current *view, now time.Time) (isLimited bool) {
	stream := e.push
	for stream.nextVideo < stream.nextEntry {
		position := current.searchYounger(stream.nextVideo, e.service.limits.abandon, now)
		if position == len(current.window) || current.window[position].entry.Index >= stream.nextEntry && !stream.hasSentLastEntry {
			return false
		}
		slot := current.window[position]
		if output.Size() >= e.getVideoLimit() && e.measureCoverage(&stream.video, slot, e.track) != coverageFull {
			return true
		}
		if slot.entry.Index != stream.nextVideo {
			e.omitVideo(output, min(slot.entry.Index, stream.nextEntry), e.explainJump(stream.nextVideo, slot, now))
			continue
		}
		if stream.substitute != e.track {
			current = e.applySubstitute(output, current, position, now)
		}
		if isSettled := e.writeVideoIndex(output, current, slot, now); !isSettled {
			return false
		}
		stream.video.cursor.passIndex(slot.entry, e.track)
	}
	return false
}

// writeVideoIndex writes the part or the gap of slot, and reports false if the part must be awaited.
func (e *exchange) writeVideoIndex(output *httpserver.Output, current *view, slot *slot, now time.Time) bool {
	stream := e.push
	covered := e.measureCoverage(&stream.video, slot, e.track)
	if covered != coverageFull {
		part, cause := e.selectVideo(current, slot, covered, now)
		if covered == coveragePartial && cause == 0 {
			covered = e.completeFromChunks(output, current, &stream.video, slot, e.track, now)
		}
		if cause != 0 {
			e.omitVideo(output, stream.nextVideo+1, cause)
			return true
		}
		if part == nil && covered != coverageFull {
			return false
		}
		stream.gapCause = 0
		e.setStarved(false)
	}
	stream.video.writePart(output, slot, e.track, covered)
	stream.nextVideo++
	return true
}

func (e *exchange) omitVideo(output *httpserver.Output, end uint64, cause push.Cause) {
	e.writeGap(output, push.Gap{Track: e.track, From: e.push.nextVideo, To: end, Cause: cause})
	e.push.nextVideo, e.push.gapCause = end, cause
	// A response that waits for its first keyframe is a join or a switch, not a loss of video.
	e.setStarved(cause != push.CauseKeyframe)
}

// selectVideo returns the part to send for slot, or the cause for omitting it,
// or neither if the part may still arrive.
func (e *exchange) selectVideo(current *view, slot *slot, covered coverage, now time.Time) (*part, push.Cause) {
	if e.track == media.TrackSlate {
		return slot.loadPart(e.track), 0
	}
	trackEntry, _ := slot.entry.FindTrack(e.track)
	part := slot.loadPart(e.track)
	switch {
	case !trackEntry.Present || slot.formats[e.track] == nil:
		return nil, push.CauseHost
	case e.push.gapCause != 0 && (!trackEntry.Keyframe || covered != coverageNone):
		return nil, e.push.gapCause
	case part == nil && (!current.reachable.Contains(e.track) || e.isVideoOverdue(current, slot, now)):
		return nil, push.CauseUpstream
	case slot.entry.Index < e.push.shedBefore || min(now.Sub(slot.arrivalTime), now.Sub(e.push.backlogStart)) > maxVideoBacklog:
		return nil, push.CauseSlowReader
	}
	return part, 0
}

// isVideoOverdue reports whether the missing part of awaited should become a gap. Video resumes only
// at a keyframe, so a gap gains nothing until a later one has arrived or another rendition is planned.
func (e *exchange) isVideoOverdue(current *view, awaited *slot, now time.Time) bool {
	if now.UnixNano() <= awaited.tracks[e.track].deadline.Load()+int64(pushGracePeriod) {
		return false
	}
	return e.push.substitute != e.track || now.Sub(awaited.arrivalTime) >= maxVideoBacklog || slices.ContainsFunc(current.window, func(later *slot) bool {
		return later.entry.Index > awaited.entry.Index && later.loadPart(e.track) != nil && later.startsVideo(e.track)
	})
}
