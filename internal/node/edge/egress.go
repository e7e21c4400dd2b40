package edge

import (
	"math"

	"github.com/sobel-market/livedge/internal/delivery/admission"
	"github.com/sobel-market/livedge/internal/media"
)

// getTotalBitrate returns the bit/s of a viewer that plays track, with the audio.
func (f *formats) getTotalBitrate(track media.Track) int {
	bitrate := f[track].bitrate
	if audio := f[media.TrackAudio]; audio != nil && track != media.TrackAudio {
		bitrate += audio.bitrate
	}
	return bitrate
}

// findLowestOffered returns the lowest rendition in offered. If that has none, it returns findLowestRendition, which is the first to return.
func (f *formats) findLowestOffered(offered media.TrackSet) media.Track {
	for rendition := media.MaxRenditions - 1; rendition >= 0; rendition-- {
		if track := media.VideoTrack(rendition); f[track] != nil && offered.Contains(track) {
			return track
		}
	}
	return f.findLowestRendition()
}

// getLowestBitrate returns getTotalBitrate of findLowestOffered, or 0 if f has no video.
func (f *formats) getLowestBitrate(offered media.TrackSet) int {
	if track := f.findLowestOffered(offered); track.IsVideo() {
		return f.getTotalBitrate(track)
	}
	return 0
}

// findLowestBitrate returns getLowestBitrate of the channel with id, or 0 if the node has no entry of it.
func (s *Service) findLowestBitrate(id string) int {
	if channel := s.findChannel(id); channel != nil {
		if current := channel.view.Load(); len(current.window) > 0 {
			return current.newest().formats.getLowestBitrate(current.available)
		}
	}
	return 0
}

// withholdRenditions returns available without the renditions that the node's
// egress cannot carry. The lowest of them always remains.
func (a *admitter) withholdRenditions(available media.TrackSet, formats *formats) media.TrackSet {
	maxBitrate, hasLower := int(a.maxBitrate.Load()), false
	for rendition := media.MaxRenditions - 1; rendition >= 0; rendition-- {
		if track := media.VideoTrack(rendition); formats[track] != nil && available.Contains(track) {
			if hasLower && formats.getTotalBitrate(track) > maxBitrate {
				available = available.Without(track)
			}
			hasLower = true
		}
	}
	return available
}

// reduceRenditions returns available without the highest renditions that a saturated
// node withholds from the viewer with rank. The lowest of them always remains.
func (a *admitter) reduceRenditions(available media.TrackSet, formats *formats, rank float32) media.TrackSet {
	stepCount := math.Float64frombits(a.reduction.Load()) - float64(rank)
	var higher media.TrackSet
	for rendition := 0; rendition < media.MaxRenditions && stepCount > 0; rendition++ {
		if track := media.VideoTrack(rendition); formats[track] != nil && available.Contains(track) {
			if available &^= higher; higher != 0 {
				stepCount--
			}
			higher = higher.With(track)
		}
	}
	return available
}

// listAudiences returns the viewers of each channel by the rendition that they request.
func (s *Service) listAudiences() (audiences []admission.Audience) {
	viewerSample := s.viewerSample.Load()
	for _, channel := range s.listChannels() {
		if current := channel.view.Load(); len(current.window) > 0 && !current.hasShowEnded() {
			audiences = channel.appendAudiences(audiences, current, viewerSample.channels[channel.id].hlsViewers)
		}
	}
	return audiences
}

func (c *channel) appendAudiences(audiences []admission.Audience, current *view, hlsViewers viewerCounts) []admission.Audience {
	formats := current.newest().formats
	lowest, viewerCount := formats.findLowestOffered(current.available), 0
	var video admission.Audience
	// A viewer that is changing renditions has a response for each, and counts under the lower.
	remaining := int(c.usage.pushResponses[media.TrackAudio].Load())
	for rendition := media.MaxRenditions - 1; rendition >= 0; rendition-- {
		if track := media.VideoTrack(rendition); formats[track] != nil {
			pushCount := min(int(c.usage.pushResponses[track].Load()), remaining)
			remaining -= pushCount
			// The viewers of a rendition below lowest are about to change to lowest.
			if viewerCount += pushCount + hlsViewers[track]; track <= lowest {
				video.Bitrates = append([]int{formats.getTotalBitrate(track)}, video.Bitrates...)
				video.ViewerCounts, viewerCount = append([]int{viewerCount}, video.ViewerCounts...), 0
			}
		}
	}
	if len(video.Bitrates) > 0 {
		audiences = append(audiences, video)
	}
	if count := remaining + hlsViewers[media.TrackAudio] + hlsViewers[media.TrackSlate]; count > 0 && formats[media.TrackAudio] != nil {
		audiences = append(audiences, admission.Audience{Bitrates: []int{formats[media.TrackAudio].bitrate}, ViewerCounts: []int{count}, ReservedBitrate: formats.getLowestBitrate(current.available)})
	}
	return audiences
}
