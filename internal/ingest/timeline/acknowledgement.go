package timeline

import (
	"cmp"
	"maps"
	"slices"
	"sort"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/publish"
)

const (
	// resendWindow is how long a host keeps a frame that is not acknowledged.
	resendWindow = 5 * time.Minute
	// acknowledgementLifetime is how long a saved range's acknowledgement can be repeated.
	acknowledgementLifetime = time.Minute
	// expiryInterval is how often both are applied, and lost slots are looked for.
	expiryInterval = 5 * time.Second
)

// slot names a payload of the channel. Audio that is on time is in a slot of media.TrackIndex.
type slot struct {
	track media.Track
	index uint64
}

// frameRange is consecutive frames of one track that an entry names.
type frameRange struct {
	input *input
	slot  slot
	first uint64
	count int
	// part is nil unless the frames belong to a video part that is not yet encoded.
	part    *videoPart
	isSaved bool
	// hash is that of the audio in an index record. For another slot it is set with isSaved.
	hash uint64
	// backlogBytes is the size of the frames if they are in a backlog record of this origin.
	backlogBytes int
	// changedAt is when the range was named, appended or saved.
	changedAt time.Time
	// ageAtAppend is the age of the first frame when its slot was appended.
	ageAtAppend time.Duration
}

func (r *frameRange) end() uint64 { return r.first + uint64(r.count) }

func (i *input) countRangesUpTo(number uint64) int {
	return sort.Search(len(i.ranges), func(index int) bool { return i.ranges[index].first > number })
}

// findRange returns the range that has the frame with number, or nil. Of a saved range it returns a copy.
func (i *input) findRange(number uint64) (found *frameRange) {
	if number >= i.namedEnd {
		return nil
	}
	if count := i.countRangesUpTo(number); count > 0 {
		found = i.ranges[count-1]
	}
	if count := i.saved.countUpTo(number); count > 0 && (found == nil || found.first <= i.saved[count-1].first) {
		found = i.saved[count-1].expand(i)
	}
	if found == nil || number >= found.end() {
		return nil
	}
	return found
}

func (i *input) addRange(added *frameRange) {
	if added.input, i.namedEnd = i, max(i.namedEnd, added.end()); added.isSaved {
		i.saved.add(added)
	} else {
		i.ranges = slices.Insert(i.ranges, i.countRangesUpTo(added.first), added)
		i.session.unsaved[added.slot] = append(i.session.unsaved[added.slot], added)
	}
}

// removeRange reports whether removed was among i.ranges.
func (i *input) removeRange(removed *frameRange) bool {
	index := slices.Index(i.ranges, removed)
	if index >= 0 {
		i.ranges = slices.Delete(i.ranges, index, index+1)
	}
	return index >= 0
}

// settleSlot acknowledges the frames that notice covers. The slot's content may be that of an earlier origin.
func (c *Cutter) settleSlot(session *session, notice media.SaveNotice) {
	key := slot{notice.Track, notice.Index}
	for _, saved := range session.unsaved[key] {
		if saved.release(); notice.Track != media.TrackIndex {
			saved.hash = notice.Hash
		}
		if saved.isSaved, saved.changedAt = true, c.tickedAt; saved.input.removeRange(saved) {
			saved.input.saved.add(saved)
		}
		c.acknowledgeRange(saved)
	}
	delete(session.unsaved, key)
}

// release frees what the origin holds for r.
func (r *frameRange) release() {
	for number := r.first; r.part != nil && number < r.end(); number++ {
		if held := r.input.held.find(number); held != nil && !held.isLate {
			r.input.releaseFrame(number)
		}
	}
	r.input.session.backlogBytes -= r.backlogBytes
	r.part, r.backlogBytes = nil, 0
}

func (c *Cutter) acknowledgeRange(saved *frameRange) {
	acknowledgement := publish.Acknowledgement{
		Track: saved.input.track, FirstFrame: saved.first, FrameCount: saved.count, Saved: true, PartIndex: saved.slot.index, Hash: saved.hash,
	}
	if saved.slot.track == media.GetBacklogTrack(saved.input.track) {
		acknowledgement.IsBacklog, acknowledgement.PartIndex = true, media.ToBacklogIndex(saved.slot.index)
	}
	c.acknowledge(saved.input.session, acknowledgement)
}

// acknowledge passes an outcome to the host of session.
func (c *Cutter) acknowledge(session *session, acknowledgement publish.Acknowledgement) {
	if !session.isRestored && !session.isReplaced {
		c.options.Acknowledge(acknowledgement)
	} else if session.isRestored && c.options.AcknowledgeReplaced != nil {
		c.options.AcknowledgeReplaced(session.id, acknowledgement)
	}
}

func (c *Cutter) repeatAcknowledgements(session *session, start publish.Start) {
	for track, input := range session.inputs {
		if input == nil {
			continue
		}
		for _, saved := range input.saved {
			if saved.first+uint64(saved.count) > start.FirstUnacknowledged[track] {
				c.acknowledgeRange(saved.expand(input))
			}
		}
	}
}

// discardFrame tells the host that discarded will never be saved. It stays held, so that a duplicate has the same outcome.
func (c *Cutter) discardFrame(discarded *frame) {
	discarded.releaseData()
	discarded.isDiscarded = true
	c.acknowledge(discarded.input.session, publish.Acknowledgement{Track: discarded.Track, FirstFrame: discarded.Number, FrameCount: 1})
}

// discardExpiredSlots tells hosts that the frames of each appended slot that has expired unsaved will never be saved.
func (c *Cutter) discardExpiredSlots() {
	if c.options.GetFirstSavableIndex == nil {
		return
	}
	firstIndex := c.options.GetFirstSavableIndex()
	var expired []*frameRange
	for session := range c.listSessions() {
		for key, ranges := range session.unsaved {
			if key.track != media.TrackIndex && key.index < firstIndex && ranges[0].part == nil {
				expired = append(expired, ranges...)
				delete(session.unsaved, key)
			}
		}
	}
	slices.SortFunc(expired, func(a, b *frameRange) int {
		return cmp.Or(cmp.Compare(a.input.session.id, b.input.session.id), cmp.Compare(a.input.track, b.input.track), cmp.Compare(a.first, b.first))
	})
	for _, named := range expired {
		named.release()
		named.input.removeRange(named)
		c.acknowledge(named.input.session, publish.Acknowledgement{Track: named.input.track, FirstFrame: named.first, FrameCount: named.count})
	}
}

// expire forgets the frames that the host no longer has, and the acknowledgements that it must have received by heardAt.
// The host keeps its frames for backlogDelay longer, and so awaits the acknowledgement of an appended slot for as long.
func (s *session) expire(now, heardAt time.Time, backlogDelay time.Duration) {
	s.expiredAt = now
	isExpired := func(named *frameRange) bool { return now.Sub(named.changedAt) > resendWindow+backlogDelay }
	maps.DeleteFunc(s.unsaved, func(_ slot, ranges []*frameRange) bool { return isExpired(ranges[0]) })
	for _, input := range s.inputs {
		if input == nil {
			continue
		}
		input.saved.removeBefore(heardAt.Add(-acknowledgementLifetime))
		input.ranges = slices.DeleteFunc(input.ranges, func(named *frameRange) bool {
			if isExpired(named) {
				named.release()
			}
			return isExpired(named)
		})
		for held := range input.held.listFrames() {
			isWaiting := held.format == nil || held.isDiscarded || held.isLate && held.Data == nil
			if isWaiting && now.Sub(held.arrivedAt) > resendWindow {
				input.releaseFrame(held.Number)
			}
		}
	}
}
