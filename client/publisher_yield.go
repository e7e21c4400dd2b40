package client

import (
	"time"

	"github.com/sobel-market/livedge/internal/media"
)

// yieldInterval is how often a publisher that yields checks its successor.
const yieldInterval = 10 * time.Millisecond

// YieldTo makes the video of p wait whenever live video of successor does. It is for a publisher that
// saves its backlog over the same uplink as the one that replaces it. successor must be newer than p.
func (p *Publisher) YieldTo(successor *Publisher) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.successor = successor
}

// hasWaitingVideo reports whether the origin has the header of a live picture whose data p has not begun to send.
func (p *Publisher) hasWaitingVideo() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.active == nil || p.ctx.Err() != nil {
		return false
	}
	for track := media.TrackVideo0; int(track) < media.TrackCount; track++ {
		cursors := &p.active.sender.tracks[track]
		if _, number := p.backlog.tracks[track].findUnacknowledged(max(cursors.nextData, cursors.firstLive)); number < cursors.nextHeader {
			return true
		}
	}
	return false
}
