package link

import (
	"testing"
	"time"
)

// BenchmarkPart reports the time of both ends for a 62,500-byte part in 1,500-byte packets, without sockets and encryption.
func BenchmarkPart(b *testing.B) { measureTransfer(b, 1, 62_500) }

// BenchmarkSmallMessages does the same for 32 messages of 300 bytes.
func BenchmarkSmallMessages(b *testing.B) { measureTransfer(b, 32, 300) }

func measureTransfer(b *testing.B, messageCount, payloadBytes int) {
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
		for range messageCount {
			sender.Offer(now, Message{Class: Video, Payload: zeros[:payloadBytes]})
			sender.NextWake(now)
		}
		transfer(sender, receiver)
		transfer(receiver, sender)
	}
}
