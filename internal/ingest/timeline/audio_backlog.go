package timeline

import (
	"time"

	"github.com/sobel-market/livedge/internal/media"
)

// maxVideoLaneDelay is how long after a live frame the backlog frames that were sent before it may arrive.
const maxVideoLaneDelay = 2 * time.Second

// audioBacklogDetector infers whether a host has audio in its backlog. A request
// for credit does not say so, but a host sends video only once it has no audio left.
type audioBacklogDetector struct {
	isAwaited bool
	skippedAt time.Time
}

// noteSkip takes a live frame of track that does not follow the previous one.
func (d *audioBacklogDetector) noteSkip(track media.Track, now time.Time) {
	if track == media.TrackAudio {
		d.isAwaited, d.skippedAt = true, now
	}
}

func (d *audioBacklogDetector) noteBacklogFrame(track media.Track, now time.Time) {
	d.isAwaited = track == media.TrackAudio || d.isAwaited && now.Sub(d.skippedAt) < maxVideoLaneDelay
}

// AwaitsAudioBacklog reports whether the host would probably spend further credit on audio.
func (c *Cutter) AwaitsAudioBacklog() bool {
	return c.session != nil && c.session.audioBacklog.isAwaited
}
