package link

import (
	"encoding/binary"
	"slices"
	"time"
)

const (
	partDuration = 200 * ms
	// audioPartBytes is 64 kbit/s with an index entry.
	audioPartBytes = 1750
	audioMbps      = 0.064
	warningTime    = 3 * partDuration
	videoDeadline  = 700 * ms
	// maxVideoDelay is the delay up to which video counts as delivered.
	maxVideoDelay = time.Second
	// A keyframe makes every keyframeParts-th part keyframeRatio times as large as the others.
	keyframeParts, keyframeRatio = 10, 2.5
)

var (
	// topRendition is what a viewer's edge asks for, and ladder what replication carries. Both are in Mbit/s, by rank.
	topRendition = []float64{2.5}
	ladder       = []float64{0.5, 1.2, 2.5}
	zeros        = make([]byte, 1<<20)
)

// part is a message of a workload. arrivedAt is zero until it arrives.
type part struct {
	class             Class
	rank              uint8
	size              int
	sentAt, arrivedAt time.Duration
}

// workload sends channels over one link as a relay does: a rendition that has been shed resumes at a keyframe.
type workload struct {
	sender, receiver *endpoint
	parts            []part
	// stops are the parts that the link refused after one that it took, and withheldAt is the last time that any was not.
	stops      []part
	withheldAt time.Duration
	// omitsAudio is for a follower that gets the entries from the other follower.
	omitsAudio bool
}

func (n *network) startWorkload(roundTrip time.Duration, configure ...func(*Config)) *workload {
	w := &workload{}
	w.sender, w.receiver = n.connect(roundTrip, configure...)
	w.receiver.onDelivery = func(delivery Delivery) {
		arrived := &w.parts[binary.BigEndian.Uint32(delivery.Header)]
		if arrived.arrivedAt != 0 {
			n.t.Fatalf("part %+v arrived twice", *arrived)
		}
		arrived.arrivedAt = n.now
	}
	n.repeat(n.now, 100*ms, func() {
		w.sender.watch()
		w.receiver.watch()
	})
	return w
}

func (w *workload) offer(message Message, size int) bool {
	message.Header, message.Payload = binary.BigEndian.AppendUint32(nil, uint32(len(w.parts))), zeros[:size]
	isAdmitted := w.sender.offer(message)
	if isAdmitted {
		w.parts = append(w.parts, part{class: message.Class, rank: message.ShedRank, size: size, sentAt: w.sender.network.now})
	}
	return isAdmitted
}

func (w *workload) addChannels(count int, renditions []float64) {
	n := w.sender.network
	for range count {
		key, index, isShed := uint16(n.random.Uint32()), n.random.IntN(keyframeParts), make([]bool, len(renditions))
		insideAt := make([]time.Duration, len(renditions))
		n.repeat(n.now+time.Duration(n.random.Int64N(int64(partDuration))), partDuration, func() {
			if !w.omitsAudio {
				w.offer(Message{Class: Audio}, audioPartBytes)
			}
			index++
			scale, isKeyframe := (0.75+n.random.Float64()/2)*keyframeParts/(keyframeParts-1+keyframeRatio), index%keyframeParts == 0
			if isKeyframe {
				scale *= keyframeRatio
			}
			for rank, mbps := range renditions {
				size, wasShed := int(scale*mbps*1e6/8*partDuration.Seconds()), isShed[rank]
				message := Message{Class: Video, ShedRank: uint8(rank), ShedKey: key, Deadline: epoch.Add(n.now + videoDeadline)}
				if isOutside := message.Priority() >= w.sender.getStatus().Cutoff; !isOutside {
					insideAt[rank] = n.now
				}
				// Viewers need warningTime to change to a lower rendition at a keyframe.
				if isWithdrawn := n.now-insideAt[rank] >= warningTime; wasShed && (!isKeyframe || insideAt[rank] < n.now) || isKeyframe && isWithdrawn {
					w.sender.ReportDemand(w.sender.getTime(), message.Priority(), size)
					isShed[rank], wasShed = true, true
				} else {
					isShed[rank] = !w.offer(message, size)
				}
				if isShed[rank] {
					w.withheldAt = n.now
					if !wasShed {
						w.stops = append(w.stops, part{rank: uint8(rank), sentAt: n.now})
					}
				}
			}
		})
	}
}

// countStops returns how often the renditions of each rank stopped in an interval.
func (w *workload) countStops(from, to time.Duration) (counts [3]int) {
	for _, stop := range w.stops {
		if stop.sentAt >= from && stop.sentAt < to {
			counts[stop.rank]++
		}
	}
	return counts
}

// addBulk keeps the link's queue of Bulk from running empty.
func (w *workload) addBulk() {
	w.sender.network.repeat(w.sender.network.now, 10*ms, func() {
		for w.sender.getStatus().QueuedBulkBytes < 1<<20 {
			w.offer(Message{Class: Bulk}, 60_000)
		}
	})
}

// summary describes the parts of one class that were sent in an interval.
type summary struct {
	// delays are those of the parts that arrived, in ascending order.
	delays       []time.Duration
	missingCount int
	// mbps counts the parts that arrived within maxVideoDelay, and rankMbps divides them by rank.
	mbps     float64
	rankMbps [3]float64
}

func summarize(loads []*workload, class Class, from, to time.Duration) (result summary) {
	for _, w := range loads {
		for _, sent := range w.parts {
			if class == Bulk {
				sent.sentAt = sent.arrivedAt
			}
			switch delay := sent.arrivedAt - sent.sentAt; {
			case sent.class != class || sent.sentAt < from || sent.sentAt >= to:
			case sent.arrivedAt == 0:
				result.missingCount++
			default:
				if result.delays = append(result.delays, delay); delay <= maxVideoDelay {
					mbps := float64(sent.size) * 8 / 1e6 / (to - from).Seconds()
					result.mbps, result.rankMbps[sent.rank] = result.mbps+mbps, result.rankMbps[sent.rank]+mbps
				}
			}
		}
	}
	slices.Sort(result.delays)
	return result
}

func (s summary) getPercentile(percent int) time.Duration {
	if len(s.delays) == 0 {
		return 0
	}
	return s.delays[(len(s.delays)-1)*percent/100]
}
