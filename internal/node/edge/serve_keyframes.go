package edge

import (
	"time"

	"github.com/sobel-market/livedge/internal/media"
)

// measureKeyframeBitrate returns the bit/s at which the last keyframe of track up to position passes
// in maxAudioBacklog, or 0 if the edge does not have it.
func (v *view) measureKeyframeBitrate(track media.Track, position int) float64 {
	slot := v.window[v.findKeyframe(track, position)]
	if keyframe := slot.loadPart(track); keyframe != nil && slot.startsVideo(track) {
		if samples := keyframe.loadSamples(); len(samples) > 0 {
			return float64(8*len(samples[0].Data)) / maxAudioBacklog.Seconds()
		}
	}
	return 0
}

// reportDelayedAudio tells the controller the size of the keyframe before the audio at index. A keyframe is one message, which audio cannot pass.
func (e *exchange) reportDelayedAudio(current *view, index uint64, now time.Time) {
	if e.push.adaptive == nil || e.push.adaptive.controller == nil || !e.track.IsVideo() {
		return
	}
	position, _ := current.search(index)
	if bitrate := current.measureKeyframeBitrate(e.track, position); bitrate > 0 {
		e.push.adaptive.controller.ObserveDelayedAudio(now.Sub(e.startTime), e.track.Rendition(), bitrate)
	}
}

// listOversizedTracks returns the offered renditions whose keyframes the controller follows.
func (e *exchange) listOversizedTracks(now time.Time) (tracks media.TrackSet) {
	if adaptive := e.push.adaptive; adaptive != nil {
		elapsed := now.Sub(e.startTime)
		for rendition := range media.MaxRenditions {
			if adaptive.controller.HasOversizedKeyframes(elapsed, rendition) {
				tracks = tracks.With(media.VideoTrack(rendition))
			}
		}
	}
	return tracks & e.push.offered
}

// reportOversizedKeyframes tells the controller whether those keyframes are still as large.
func (e *exchange) reportOversizedKeyframes(current *view, now time.Time) {
	for track := range e.listOversizedTracks(now).All() {
		if bitrate := current.measureKeyframeBitrate(track, len(current.window)-1); bitrate > 0 {
			e.push.adaptive.controller.ObserveKeyframe(now.Sub(e.startTime), track.Rendition(), bitrate)
		}
	}
}
