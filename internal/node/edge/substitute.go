package edge

import (
	"cmp"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/delivery/httpserver"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/push"
)

// A push response with substitute=1 changes its own rendition when the one that
// was requested is not offered. A fault that takes a rendition from a whole site
// then causes no request and no connection.

// selectSubstitute returns the rendition that a response for requested should
// carry: the best offered one that is not higher. Without any video it is the
// lowest, which is the first to return. found is false if only higher ones are offered.
func selectSubstitute(requested media.Track, offered media.TrackSet, formats *formats) (selected media.Track, found bool) {
	for rendition := range media.MaxRenditions {
		if track := media.VideoTrack(rendition); formats[track] != nil {
			if offered.Contains(track) && track >= requested {
				return track, true
			}
			selected, found = track, found || offered.Contains(track)
		}
	}
	return selected, !found && selected >= requested
}

// planSubstitute sets the track to which the response changes.
func (e *exchange) planSubstitute(current *view, now time.Time) {
	stream := e.push
	if !stream.request.AllowsSubstitute && stream.request.MaxRendition == 0 || !current.isWarm {
		return
	}
	absenceStart := cmp.Or(stream.adaptiveState.absenceStart, now)
	stream.adaptiveState.absenceStart = time.Time{}
	if stream.substitute = stream.preferred; !stream.preferred.IsVideo() {
		return
	}
	formats := current.newest().formats
	// preferred can exceed MaxRendition, from a time when only higher renditions were offered.
	requested := max(stream.preferred, min(stream.request.MaxRendition, formats.findLowestRendition()))
	if selected, found := selectSubstitute(requested, stream.offered, formats); found {
		stream.substitute = selected
		return
	}
	stream.adaptiveState.absenceStart = absenceStart
	if lowest := formats.findLowestOffered(stream.offered); stream.adaptive != nil && stream.offered.Contains(lowest) && e.canCarry(formats, lowest, now) {
		stream.substitute = lowest
	} else if e.track != media.TrackIndex {
		stream.substitute = e.track
	}
}

// canCarry reports whether an adaptive response may change to track, the lowest offered one, without a probe.
func (e *exchange) canCarry(formats *formats, track media.Track, now time.Time) bool {
	controller := e.push.adaptive.controller
	return controller != nil && controller.CanCarryLowest(now.Sub(e.startTime), now.Sub(e.push.adaptive.absenceStart), e.estimateBitrate(formats, track, now))
}

// applySubstitute changes to the planned rendition if that has a keyframe at
// position. While the present one still arrives, it first waits until the other
// does too. It returns the view to use.
func (e *exchange) applySubstitute(output *httpserver.Output, current *view, position int, now time.Time) *view {
	track, slot := e.push.substitute, current.window[position]
	isArriving := slot.loadPart(track) != nil || position > 0 && current.window[position-1].loadPart(track) != nil ||
		current.window[:position].hasRecentDerivedPart(track)
	if !slot.startsVideo(track) || e.measureCoverage(&e.push.video, slot, e.track) != coverageNone ||
		e.push.video.cursor.hasSentCapture(slot.entry.CaptureTime) || !isArriving && current.reachable.Contains(e.track) && slot.startsVideo(e.track) {
		return current
	}
	e.switchTrack(output, track, slot.entry.Index, now)
	return e.channel.requireVideo(current, track, slot.entry.Index, now)
}

// hasRecentDerivedPart reports whether a transcoder delivers track. Its parts can arrive several entries after their own.
func (w window) hasRecentDerivedPart(track media.Track) bool {
	const recentSlotCount = 4
	return slices.ContainsFunc(w[max(0, len(w)-recentSlotCount):], func(slot *slot) bool {
		trackEntry, _ := slot.entry.FindTrack(track)
		return trackEntry.IsDerived && slot.loadPart(track) != nil
	})
}

// switchTrack continues the video on track, from index. TrackIndex ends it.
func (e *exchange) switchTrack(output *httpserver.Output, track media.Track, index uint64, now time.Time) {
	if adaptive := e.push.adaptive; adaptive != nil && e.push.switchReason != push.SwitchAvailability && track != media.TrackIndex && e.track != media.TrackIndex {
		adaptive.controller.ObserveSwitch(now.Sub(e.startTime))
	}
	if e.setVideoTrack(track); e.push.gapCause == push.CauseHost {
		e.push.gapCause = push.CauseKeyframe // Only the previous track was absent.
	}
	e.push.video = trackOutput{}
	e.announceTrack(output, index, now)
}

func (e *exchange) setVideoTrack(track media.Track) {
	e.countVideoTrack(-1)
	e.track = track
	e.countVideoTrack(1)
}

func (e *exchange) announceTrack(output *httpserver.Output, index uint64, now time.Time) {
	message := push.Switch{Track: max(e.track, media.TrackAudio), Reason: e.push.switchReason, Index: index}
	if adaptive := e.push.adaptive; adaptive != nil {
		message.Bandwidth = adaptive.controller.GetCapacity(now.Sub(e.startTime))
	}
	output.Write(message.AppendTo(nil))
	e.service.metrics.switches[message.Reason].Inc()
	e.push.switchReason = push.SwitchAvailability
}
