package link

import "time"

const (
	// A flow is limited for flowLimitTime once the path's queue has exceeded maxFlowQueueDelay for videoDrainTime. The shedding
	// of video has then not removed it, and audio has no room to catch up. Until then, calls take their room from video.
	maxFlowQueueDelay, videoDrainTime, flowLimitTime = headroomDelay / 2, 400 * time.Millisecond, time.Second
	// A limited flow may send flowShare of the link's rate as Control, and at least minFlowRate. It
	// may send a second of that at once.
	flowShare, minFlowRate = 0.05, 12e3
	// maxFlowWindowBytes of a flow may be unacknowledged as Control. A link's rate has no limit until it has seen a queue.
	maxFlowWindowBytes = 32 << 10
	// A flow is full if its deferred messages exceed both what the link sends in maxFlowWait and minFlowBacklogBytes.
	maxFlowWait, minFlowBacklogBytes = 400 * time.Millisecond, 64 << 10
)

// flow is the state of the Control messages that have one value of Message.Flow.
type flow struct {
	// controlBytes were sent as Control and not yet covered by the flow's rate at updatedAt.
	controlBytes float64
	updatedAt    time.Duration
	// shortQueueAt is when a message last found no long queue.
	shortQueueAt, limitedUntil time.Duration
	// unacknowledged are Control, and deferred wait in laneCall.
	unacknowledged, deferred flowQueue
}

type flowQueue struct {
	messages  deque[*outgoing]
	byteCount int
}

func (q *flowQueue) push(message *outgoing) {
	q.messages.push(message)
	q.byteCount += message.size
}

func (q *flowQueue) popWhile(matches func(*outgoing) bool) {
	for !q.messages.isEmpty() && matches(*q.messages.front()) {
		q.byteCount -= q.messages.pop().size
	}
}

// findFlow returns the flow called name, with current queues.
func (l *Link) findFlow(name string) *flow {
	f := l.flows[name]
	if f == nil {
		f = &flow{}
		l.flows[name] = f
	}
	f.unacknowledged.popWhile(func(message *outgoing) bool { return message.isEnded })
	f.deferred.popWhile(func(message *outgoing) bool { return message.isEnded || message.isStarted })
	return f
}

// getRate returns the rate of which flows get a share.
func (l *Link) getRate() float64 {
	if l.connection == nil {
		return l.ceiling
	}
	return max(l.connection.budget.getRate(), l.connection.budget.essentialFloor)
}

// noteDeferral lets a flow that begins to exceed its share start at minCallRate. The queues of other
// links lower the rate of an idle one to the little that it sends, which says nothing about the path.
func (l *Link) noteDeferral(now time.Duration) {
	if l.connection != nil && now >= l.demand.deferredUntil && !l.demand.isShedding() {
		l.connection.budget.total.RaiseShare(now, minCallRate)
	}
	l.demand.deferredUntil = now + demandTime
}

// IsFlowFull reports whether a further message of the flow called name would wait too long. Its producer should then refuse work.
func (l *Link) IsFlowFull(name string) bool {
	return float64(l.findFlow(name).deferred.byteCount) > max(l.getRate()*maxFlowWait.Seconds(), minFlowBacklogBytes)
}

func (l *Link) hasLongQueue() bool {
	return l.connection != nil && l.connection.budget.estimator.QueueDelay > maxFlowQueueDelay
}

// admitControl reports whether a message of byteCount bytes is within the flow's window, and
// while the flow is limited, within its share of linkRate. It then charges the message.
func (f *flow) admitControl(now time.Duration, byteCount int, linkRate float64, hasLongQueue bool) bool {
	rate := max(flowShare*linkRate, minFlowRate)
	burstBytes := rate * time.Second.Seconds()
	f.controlBytes, f.updatedAt = min(max(f.controlBytes-rate*(now-f.updatedAt).Seconds(), 0), burstBytes), now
	if !hasLongQueue {
		f.shortQueueAt = now
	} else if now-f.shortQueueAt > videoDrainTime {
		f.limitedUntil = now + flowLimitTime
	}
	if f.unacknowledged.byteCount+byteCount > maxFlowWindowBytes || now < f.limitedUntil && f.controlBytes+float64(byteCount) > burstBytes {
		return false
	}
	f.controlBytes += float64(byteCount)
	return true
}

func (f *flow) addMessage(message *outgoing) {
	if message.Class == Control {
		f.unacknowledged.push(message)
	} else {
		f.deferred.push(message)
	}
}
