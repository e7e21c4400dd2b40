package edge

import (
	"time"

	"github.com/sobel-market/livedge/internal/media"
)

// A viewer is underserved if its path does not carry the host's lowest rendition. The count decides which channels are transcoded.

// underservedCounts belongs to channel.mutex.
type underservedCounts struct {
	// sampled has the viewers with only audio or a derived rendition, at the last two viewer samples. A join counts in one at most.
	sampled [2]int
	// reported is what the feed was last told.
	reported int
}

// findLowestHostRendition returns an entry that is not Present if the host has no video.
func (s *slot) findLowestHostRendition() media.TrackEntry {
	if tracks := s.entry.ListHostTracks(); len(tracks) > 0 && tracks[len(tracks)-1].Track.IsVideo() {
		return tracks[len(tracks)-1]
	}
	return media.TrackEntry{}
}

// sampleUnderserved takes the viewers on each rung.
func (c *channel) sampleUnderserved(sample *channelViewerSample) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// While the host's video is missing, every viewer has only audio.
	if newest := c.next.newest(); newest != nil && newest.findLowestHostRendition().Present {
		count, lowest := 0, newest.findLowestHostRendition().Track
		for track := media.TrackAudio; int(track) < media.TrackCount; track++ {
			if !track.IsVideo() || track > lowest {
				count += sample.pushViewers[track] + sample.hlsViewers[track]
			}
		}
		c.underserved.sampled = [2]int{count, c.underserved.sampled[0]}
	}
	c.reportUnderserved()
}

// reportUnderserved requires c.mutex.
func (c *channel) reportUnderserved() {
	counts := &c.underserved
	if count := min(counts.sampled[0], counts.sampled[1]) + int(c.usage.shortResponses.Load()); count != counts.reported {
		counts.reported = count
		c.sendDemand()
	}
}

// observeShortfall counts an adaptive response whose path is falling behind the host's lowest rendition.
// The first one is reported at once, since it will lose its picture within a second.
func (e *exchange) observeShortfall(current *view, now time.Time) {
	e.setShort(e.push.adaptive.controller.NeedsLowerRendition(now.Sub(e.startTime)) && e.track <= current.newest().findLowestHostRendition().Track)
}

func (e *exchange) setShort(isShort bool) {
	if isShort == e.push.needsLowerRendition {
		return
	}
	if e.push.needsLowerRendition = isShort; !isShort {
		e.channel.usage.shortResponses.Add(-1)
	} else if e.channel.usage.shortResponses.Add(1) == 1 {
		e.channel.mutex.Lock()
		defer e.channel.mutex.Unlock()
		e.channel.reportUnderserved()
	}
}
