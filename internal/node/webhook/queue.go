package webhook

import (
	"cmp"
	"slices"
)

// queue is a channel's notifications as one replica knows them. Copies of it
// can be merged in any order and repeatedly.
type queue struct {
	// Settled is the latest notification that was delivered or discarded, or nil.
	Settled *Notification `json:"settled,omitempty"`
	// Pending are the later ones, in order of PartIndex.
	Pending []Notification `json:"pending,omitempty"`
}

// merge adds what other knows, and reports whether q has changed. It replaces
// q.Pending and does not modify its elements.
func (q *queue) merge(other queue) (hasChanged bool) {
	if other.Settled != nil && (q.Settled == nil || other.Settled.PartIndex > q.Settled.PartIndex) {
		q.Settled, hasChanged = other.Settled, true
	}
	pending := slices.DeleteFunc(slices.Concat(q.Pending, other.Pending), func(notification Notification) bool {
		return q.Settled != nil && notification.PartIndex <= q.Settled.PartIndex
	})
	slices.SortStableFunc(pending, func(a, b Notification) int { return cmp.Compare(a.PartIndex, b.PartIndex) })
	pending = slices.CompactFunc(pending, func(a, b Notification) bool { return a.PartIndex == b.PartIndex })
	hasChanged = hasChanged || len(pending) != len(q.Pending)
	q.Pending = pending
	return hasChanged
}

func (q *queue) findLatest() (Notification, bool) {
	if len(q.Pending) > 0 {
		return q.Pending[len(q.Pending)-1], true
	} else if q.Settled != nil {
		return *q.Settled, true
	}
	return Notification{}, false
}
