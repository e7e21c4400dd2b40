package simulation

import (
	"time"

	"github.com/sobel-market/livedge/internal/storage/replication"
)

// rangeSender sends the ranges of a replica at its machine's repair rate. It implements replication.RangeSender.
type rangeSender struct {
	replica *replica
	queue   []queuedRange
	// credit is the cost that may be read in this tick.
	credit float64
}

type queuedRange struct {
	replication.RangeAnswer
	to       string
	deadline time.Time
}

func (s *rangeSender) SendRange(to string, answer replication.RangeAnswer) {
	s.queue = append(s.queue, queuedRange{answer, to, answer.GetDeadline(s.replica.node.Now())})
}

func (s *rangeSender) tick() {
	r := s.replica
	s.credit = min(s.credit, 0) + r.machine.GetRepairRate()*replicationTickInterval.Seconds()
	for ; len(s.queue) > 0 && s.credit > 0; s.queue = s.queue[1:] {
		next, cost := &s.queue[0], 0
		if r.node.Now().After(next.deadline) {
			continue
		}
		var records []replication.Record
		for position := 0; position < len(next.Slots) && cost < next.MaxBytes; position++ {
			stored := r.stored[next.Stream.Key(next.Slots[position])]
			stored.Payload = make([]byte, stored.Size)
			copy(stored.Payload, stored.prefix)
			records, cost = append(records, stored.Record), cost+replication.WeighRange(1, stored.Size)
		}
		s.credit -= float64(cost)
		r.machine.OnRangeRead(cost)
		r.node.charge(scaleCost(diskCost, cost))
		r.node.Send(next.to, next.Encode(records, next.deadline))
	}
}
