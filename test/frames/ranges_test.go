package frames

import "github.com/sobel-market/livedge/internal/storage/replication"

// SendRange implements replication.RangeSender.
func (n *node) SendRange(to string, answer replication.RangeAnswer) {
	var stored []replication.Record
	for _, slot := range answer.Slots {
		stored = append(stored, n.records[answer.Stream.Key(slot)])
	}
	n.Send(to, answer.Complete(stored))
}
