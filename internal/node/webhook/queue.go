package webhook

import (
	"cmp"
	"slices"

	"github.com/sobel-market/livedge/internal/media"
)

// maxEarlierCount limits queue.EarlierSettled. Older generations count as settled.
const maxEarlierCount = 8

// queue is a channel's notifications as one replica knows them. Copies of it
// can be merged in any order and repeatedly.
//
// Each generation is settled on its own, because a later one can have other
// replicas, which know nothing of what is left of an earlier one.
type queue struct {
	// Settled is the latest notification that was delivered or discarded, or nil.
	Settled *Notification `json:"settled,omitempty"`
	// EarlierSettled has the same for each earlier generation, oldest first.
	EarlierSettled []Notification `json:"earlier_settled,omitempty"`
	// Pending are the later ones of each generation, in order of PartIndex.
	Pending []Notification `json:"pending,omitempty"`
}

// compareNotifications puts the first copy of a notification that several replicas have made before the others.
func compareNotifications(a, b Notification) int {
	return cmp.Or(cmp.Compare(a.PartIndex, b.PartIndex), a.Time.Compare(b.Time))
}

func hasSameIndex(a, b Notification) bool { return a.PartIndex == b.PartIndex }

func hasSameGeneration(a, b Notification) bool {
	return media.GenerationOf(a.PartIndex) == media.GenerationOf(b.PartIndex)
}

func (q *queue) listSettled() []Notification {
	if q.Settled == nil {
		return nil
	}
	return append(slices.Clone(q.EarlierSettled), *q.Settled)
}

// merge adds what other knows, and reports whether q has changed. It replaces
// the slices of q and does not modify their elements.
func (q *queue) merge(other queue) (hasChanged bool) {
	previous := q.listSettled()
	settled := slices.SortedFunc(slices.Values(slices.Concat(previous, other.listSettled())), compareNotifications)
	slices.Reverse(settled)
	settled = slices.CompactFunc(settled, hasSameGeneration)
	settled = settled[:min(len(settled), maxEarlierCount+1)]
	if slices.Reverse(settled); len(settled) > 0 {
		q.EarlierSettled, q.Settled = settled[:len(settled)-1], &settled[len(settled)-1]
	}
	pending := slices.DeleteFunc(slices.Concat(q.Pending, other.Pending), q.isSettled)
	slices.SortStableFunc(pending, compareNotifications)
	pending = slices.CompactFunc(pending, hasSameIndex)
	hasChanged = !slices.EqualFunc(settled, previous, hasSameIndex) || !slices.EqualFunc(pending, q.Pending, hasSameIndex)
	q.Pending = pending
	return hasChanged
}

func (q *queue) isSettled(notification Notification) bool {
	if len(q.EarlierSettled) == maxEarlierCount && notification.PartIndex <= q.EarlierSettled[0].PartIndex {
		return true
	}
	return slices.ContainsFunc(q.listSettled(), func(settled Notification) bool {
		return hasSameGeneration(settled, notification) && notification.PartIndex <= settled.PartIndex
	})
}

// findLatest returns the latest notification whose generation is at most maxGeneration.
func (q *queue) findLatest(maxGeneration uint32) (latest Notification, found bool) {
	for _, notification := range slices.Concat(q.listSettled(), q.Pending) {
		if media.GenerationOf(notification.PartIndex) <= maxGeneration && (!found || notification.PartIndex > latest.PartIndex) {
			latest, found = notification, true
		}
	}
	return latest, found
}
