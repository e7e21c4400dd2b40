package edge

import (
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

// planSubstitute sets the rendition to which the response changes, given the offered ones.
func (e *exchange) planSubstitute(current *view, offered media.TrackSet) {
	if requested, _ := e.push.request.VideoTrack(); e.push.request.AllowsSubstitute && requested.IsVideo() && current.isWarm {
		if selected, found := selectSubstitute(requested, offered, current.newest().formats); found {
			e.push.substitute = selected
		} else {
			e.push.substitute = e.track
		}
	}
}

// applySubstitute changes to the planned rendition if that has a keyframe at
// position. While the present one still arrives, it first waits until the other
// does too. It returns the view to use.
func (e *exchange) applySubstitute(output *httpserver.Output, current *view, position int, now time.Time) *view {
	track, slot := e.push.substitute, current.window[position]
	isArriving := slot.loadPart(track) != nil || position > 0 && current.window[position-1].loadPart(track) != nil
	if !slot.startsVideo(track) || e.measureCoverage(&e.push.video, slot, e.track) != coverageNone ||
		e.push.video.cursor.hasSentCapture(slot.entry.CaptureTime) || !isArriving && current.reachable.Contains(e.track) && slot.startsVideo(e.track) {
		return current
	}
	e.switchTrack(output, track, slot.entry.Index)
	return e.channel.requireVideo(current, track, slot.entry.Index, now)
}

// switchTrack continues the video on track, from index.
func (e *exchange) switchTrack(output *httpserver.Output, track media.Track, index uint64) {
	e.setStarved(false)
	e.channel.usage.pushResponses[e.track].Add(-1)
	e.channel.usage.pushResponses[track].Add(1)
	e.track, e.push.video = track, trackOutput{}
	output.Write(push.Switch{Track: track, Reason: push.SwitchAvailability, Index: index}.AppendTo(nil))
}
