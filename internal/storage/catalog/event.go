package catalog

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/storage/recording"
)

// A generation saves an event again if it cannot read the first copy. Like a recording, a replay has only the later one.

// idHashSize is the size of an element of EntryEvents.IDHashes.
const idHashSize = 8

// EntryEvents describes the events of the entry at Index.
type EntryEvents struct {
	Index uint64 `json:"index"`
	// Time is that of the earliest one, in Unix milliseconds.
	Time int64 `json:"time_ms"`
	// IDHashes has the XXH64 of each ID whose event is not replaced, in big-endian order.
	IDHashes []byte `json:"id_hashes"`
}

// EventKey is one copy of an event.
type EventKey struct {
	Index uint64 `json:"index"`
	ID    string `json:"id"`
}

func (e *EntryEvents) hasExpired(now time.Time) bool {
	return now.Sub(time.UnixMilli(e.Time)) > recording.EventIDLifetime
}

// removeID reports whether e had the ID with hash.
func (e *EntryEvents) removeID(hash uint64) bool {
	for offset := 0; offset+idHashSize <= len(e.IDHashes); offset += idHashSize {
		if binary.BigEndian.Uint64(e.IDHashes[offset:]) == hash {
			e.IDHashes = slices.Delete(e.IDHashes, offset, offset+idHashSize)
			return true
		}
	}
	return false
}

// addEvents replaces the copies of the events of entry that earlier generations have.
func (c *Catalog) addEvents(entry *media.IndexEntry) {
	added := EntryEvents{Index: entry.Index}
	for position, event := range entry.Events {
		hash, eventTime := xxhash.Sum64String(event.ID), recording.GetEventTime(entry, event)
		for index := range c.RecentEvents {
			if earlier := &c.RecentEvents[index]; media.GenerationOf(earlier.Index) == media.GenerationOf(entry.Index) {
				break
			} else if !earlier.hasExpired(eventTime) && earlier.removeID(hash) {
				c.replaceEvent(EventKey{earlier.Index, event.ID})
			}
		}
		if position == 0 || eventTime.UnixMilli() < added.Time {
			added.Time = eventTime.UnixMilli()
		}
		added.IDHashes = binary.BigEndian.AppendUint64(added.IDHashes, hash)
	}
	for len(c.RecentEvents) > 0 && c.RecentEvents[0].hasExpired(entry.CaptureTime) {
		c.RecentEvents = c.RecentEvents[1:]
	}
	if len(entry.Events) > 0 {
		c.RecentEvents = append(c.RecentEvents, added)
	}
}

func (c *Catalog) replaceEvent(key EventKey) {
	for _, show := range slices.Backward(c.Shows) {
		if show.Timeline == nil || key.Index < show.First || key.Index >= show.Next {
			continue
		}
		if segment := show.Timeline.FindSegment(show.Timeline.FindSegmentOfEntry(key.Index)); segment != nil {
			segment.ReplacedEvents = append(segment.ReplacedEvents, key)
			segment.EventCount--
			segment.Revision++
			show.Revision++
		}
	}
}

// forgetEventsOfClosedShows frees the memory of an idle channel.
func (c *Catalog) forgetEventsOfClosedShows() {
	if latest := c.GetLatest(); latest != nil && latest.Timeline == nil {
		c.RecentEvents = nil
	}
}
