package link

import (
	"testing"
	"time"
)

// BenchmarkPart reports the time of both ends for a 62,500-byte part in 1,500-byte packets, without sockets and encryption.
func BenchmarkPart(b *testing.B) {
	sender, receiver := newNetwork(b, 0).connect(ms)
	now := max(sender.getTime(), receiver.getTime())
	var buffer []byte
	var deliveries []Delivery
	transfer := func(from, to *endpoint) {
		for buffer = from.AppendDatagram(now, buffer[:0]); len(buffer) > 0; buffer = from.AppendDatagram(now, buffer[:0]) {
			deliveries, _ = to.Receive(now, buffer, deliveries[:0])
		}
	}
	b.ReportAllocs()
	for b.Loop() {
		now += 4 * time.Millisecond
		sender.Offer(now, Message{Class: Video, Payload: zeros[:62_500]})
		transfer(sender, receiver)
		transfer(receiver, sender)
	}
}
