package distribution

import (
	"slices"
	"sync"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/stage"
)

const (
	// windowMargin and retentionMargin are added to max_content_age. A new
	// subscriber gets the entries within the first, and rows stay for the second.
	windowMargin    = 500 * time.Millisecond
	retentionMargin = 1500 * time.Millisecond
	// joinMargin is how far behind the newest entry a joining viewer may play.
	joinMargin = 800 * time.Millisecond
	// outageThreshold is the pause after which viewers rejoin at the live edge,
	// so the video of the pause is no longer needed.
	outageThreshold = 2500 * time.Millisecond
	// livePartCount is how far behind the newest index a part still gets a playlist.
	livePartCount = 4
)

// stream is the state of one channel in one hub.
type stream struct {
	hub     *Hub
	channel string

	mutex     sync.Mutex // guards all other fields, and everything they point to
	isRemoved bool

	rows     window
	manifest stage.Manifest
	// next is the index of the first row that is not released, or 0 before the start.
	next uint64
	// newestSaved is the newest saved index record that the node knows of.
	newestSaved uint64
	// isWarm is set once the released rows reach warmIndex, the upstream's newest
	// when it first answered, so that they show where the last keyframe is.
	warmIndex   uint64
	warmAt      time.Time
	isWarm      bool
	releasedAt  time.Time
	audioConfig *media.TrackConfig
	renditions  media.TrackSet
	// saveDelay is the smoothed time for which a replica holds a record before it is saved.
	saveDelay time.Duration
	// hasSlowSaves is set on a replica while it holds a live part for longer than slowSaveDelay.
	hasSlowSaves bool
	// blockedAt is when a later saved row first had to wait for row next.
	blockedAt time.Time

	subscribers []*subscriber
	local       *localState
	need
	upstream
	placement
	measurements
	meter bitrateMeter
	// heldBytes is the size of all payloads in rows.
	heldBytes int64
}

func newStream(hub *Hub, channel string) *stream {
	s := &stream{hub: hub, channel: channel, manifest: stage.Manifest{MaxContentAge: hub.Config.MaxContentAge}}
	s.releasedAt, s.saveDelay = hub.Network.Now(), minEarlyGain
	s.initPlacement()
	return s
}

// maintain runs the stream's timers.
func (s *stream) maintain(now time.Time, isRefresh bool) {
	if s.isRemoved {
		return
	}
	if isRefresh {
		s.evictRows(now)
	}
	s.expireSubscribers(now)
	if len(s.subscribers) == 0 && s.local == nil && (s.hub.Tier != TierReplica || len(s.rows) == 0) {
		s.remove()
		return
	}
	s.skipLostRows(now)
	if s.hub.Tier == TierReplica {
		s.forwardOverdueParts(now)
		return
	}
	if s.isWarm && now.Sub(s.releasedAt) > outageThreshold {
		s.isWarm, s.joining, s.cursors = false, s.demanded, [media.TrackCount]uint64{}
		s.warmIndex = 0
	}
	s.updatePlacement(now)
	s.updateRoute(now, isRefresh)
	s.repairIndex(now)
	s.repairVideo(now)
	s.sendRequests(isRefresh)
	s.redirectIfIsolated(now)
}

func (s *stream) remove() {
	s.finishMove()
	for len(s.sources) > 0 {
		s.closeSource(s.sources[0])
	}
	s.isRemoved = true
	s.hub.mutex.Lock()
	defer s.hub.mutex.Unlock()
	delete(s.hub.streams, s.channel)
}

// ensureRow returns the row at index, or nil if it has left the window.
func (s *stream) ensureRow(index uint64) *row {
	position, found := s.rows.search(index)
	if !found {
		if index < s.next {
			return nil
		}
		s.rows = slices.Insert(s.rows, position, &row{index: index, createdAt: s.hub.Network.Now()})
	}
	return s.rows[position]
}

func (s *stream) evictRows(now time.Time) {
	oldest := now.Add(-s.hub.Config.MaxContentAge - retentionMargin)
	count := 0
	for ; count < len(s.rows) && s.rows[count].createdAt.Before(oldest); count++ {
		s.heldBytes -= s.rows[count].heldBytes
	}
	if count > 0 {
		s.manifest.DropThrough(toMediaIndex(s.rows[count-1].index))
		s.rows = slices.Delete(s.rows, 0, count)
	}
}

// releaseRows releases the saved rows that follow the released ones, and sends
// their playlists. The caller then calls deliverRows.
func (s *stream) releaseRows() {
	for _, r := range s.rows.getRowsFrom(s.next) {
		entry := r.getSavedEntry()
		if r.index != s.next || entry == nil {
			break
		}
		for position, config := range entry.Configs {
			if config.Track == media.TrackAudio {
				s.audioConfig = &entry.Configs[position]
			}
		}
		r.entry, r.audioConfig = entry, s.audioConfig
		s.next, s.renditions = r.index+1, stage.ListRenditions(entry)
		s.releasedAt, s.blockedAt = s.hub.Network.Now(), time.Time{}
		s.manifest.Append(entry)
		s.publishPlaylists(r)
		s.measureRelease(r)
	}
	if !s.isWarm && s.next > s.warmIndex && !s.isInOutage() {
		s.finishJoins()
	}
}

// isInOutage reports whether the newest released entry left its origin more
// than outageThreshold ago. The time of its release would not do, because a
// connection delivers old messages when a partition ends.
func (s *stream) isInOutage() bool {
	last := s.manifest.Last()
	return last == nil || s.getAge(last)-last.CutDelay > outageThreshold
}

// jumpTo continues the stream at index, a segment start.
func (s *stream) jumpTo(index uint64) {
	if s.next != 0 && media.GenerationOf(index) == media.GenerationOf(s.next) {
		s.hub.metrics.skippedEntries.Add(float64(index - s.next))
	}
	s.next, s.blockedAt, s.releasedAt = index, time.Time{}, s.hub.Network.Now()
	s.manifest.DropThrough(toMediaIndex(index))
	s.releaseRows()
	s.deliverRows()
}

// getWindowStart returns the index at which a subscriber starts that gets span
// of the past, or 0 if the stream has no segment start to offer.
func (s *stream) getWindowStart(span time.Duration) uint64 {
	if s.manifest.Last() == nil && s.hub.Network.Now().Sub(s.releasedAt) < outageThreshold {
		return s.next
	}
	if mediaIndex, found := s.manifest.FindSegmentStart(span); found {
		return fromMediaIndex(mediaIndex)
	}
	return 0
}

// getJoinIndex returns the part of track at which a joining viewer starts.
func (s *stream) getJoinIndex(track media.Track) uint64 {
	if mediaIndex, found := s.manifest.FindKeyframe(track, joinMargin); found {
		return fromMediaIndex(mediaIndex)
	}
	return s.next
}
