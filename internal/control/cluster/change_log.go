package cluster

import (
	"cmp"
	"slices"
	"sort"
)

// changeLog orders the current record of each channel by revision.
type changeLog struct {
	entries []changeEntry
	// replacedCount is the number of entries without a channel.
	replacedCount int
}

// changeEntry has a nil channel once a later record has replaced it.
type changeEntry struct {
	revision int64
	channel  *Channel
}

func compareRevisions(a, b *Channel) int { return cmp.Compare(a.Revision, b.Revision) }

// search returns the position of the first entry that is newer than revision.
func (l *changeLog) search(revision int64) int {
	return sort.Search(len(l.entries), func(position int) bool { return l.entries[position].revision > revision })
}

// replace adds next, and removes previous unless that is nil. It is fastest if next is the newest record.
func (l *changeLog) replace(previous, next *Channel) {
	if previous != nil {
		// The records of a restored backup can share one revision.
		candidates := l.entries[l.search(previous.Revision-1):]
		candidates[slices.IndexFunc(candidates, func(entry changeEntry) bool { return entry.channel == previous })].channel = nil
		l.replacedCount++
	}
	l.entries = slices.Insert(l.entries, l.search(next.Revision), changeEntry{next.Revision, next})
	if l.replacedCount > len(l.entries)/2 {
		l.entries, l.replacedCount = slices.DeleteFunc(l.entries, func(entry changeEntry) bool { return entry.channel == nil }), 0
	}
}

// listSince returns the records that are newer than revision, oldest first.
func (l *changeLog) listSince(revision int64) (channels []*Channel) {
	for _, entry := range l.entries[l.search(revision):] {
		if entry.channel != nil {
			channels = append(channels, entry.channel)
		}
	}
	return channels
}
