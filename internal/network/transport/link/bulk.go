package link

import "time"

// bulkStallTimeout is how long a started message of laneBulk outlasts the last acknowledgement in that lane.
const bulkStallTimeout = 5 * time.Second

// headTimer measures how long one message has been the first open one of a lane.
type headTimer struct {
	isOpen bool
	id     uint64
	since  time.Duration
}

func (t *headTimer) measureAge(now time.Duration, headID uint64, isOpen bool) time.Duration {
	if !isOpen || !t.isOpen || headID != t.id {
		*t = headTimer{isOpen, headID, now}
	}
	return now - t.since
}

// bulkTracker follows the messages of laneBulk that are in transit.
type bulkTracker struct {
	sent, received headTimer
	// age is Status.BulkTransferAge.
	age time.Duration
}

// trackBulk requires a connection.
func (l *Link) trackBulk(now time.Duration) {
	sent, received := &l.outboxes[laneBulk], &l.connection.inboxes[laneBulk]
	if sent.hasProgress {
		sent.hasProgress, sent.extendedUntil = false, now+bulkStallTimeout
	}
	l.bulk.age = max(
		l.bulk.sent.measureAge(now, sent.open.head, !sent.open.isEmpty()), l.bulk.received.measureAge(now, received.open.head, !received.open.isEmpty()),
	)
}
