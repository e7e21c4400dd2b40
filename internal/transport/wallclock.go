package transport

import (
	"encoding/binary"
	"time"

	"github.com/sobel-market/livedge/internal/wire"
)

// clockLifetime is the deadline of the messages that compare clocks. The next comparison replaces a late one.
const clockLifetime = 500 * time.Millisecond

func encodeFields(fields ...uint64) (encoded []byte) {
	for _, field := range fields {
		encoded = binary.AppendUvarint(encoded, field)
	}
	return encoded
}

func (t *Transport) sendClockMessage(peer string, kind Kind, fields ...uint64) {
	t.Send(peer, Message{Kind: kind, Header: encodeFields(fields...), Deadline: t.Now().Add(clockLifetime)})
}

// requestWallClock asks reference for its wall clock, which becomes a sample of t.clock.
func (t *Transport) requestWallClock(reference string) {
	t.sendClockMessage(reference, kindClockRequest, t.incarnation, uint64(t.clock.Monotonic()))
}

func (t *Transport) registerClockHandlers() {
	t.Handle(kindClockRequest, func(from string, header, _ []byte) {
		fields := wire.NewReader(header)
		t.sendClockMessage(from, kindClockResponse, fields.ReadUvarint(), fields.ReadUvarint(), uint64(t.clock.Wall().UnixNano()))
	})
	t.Handle(kindClockResponse, func(from string, header, _ []byte) {
		fields := wire.NewReader(header)
		incarnation, sentAt, wall := fields.ReadUvarint(), time.Duration(fields.ReadUvarint()), int64(fields.ReadUvarint())
		if fields.Err() == nil && incarnation == t.incarnation {
			t.clock.AddSample(from, time.Unix(0, wall), t.clock.Monotonic()-sentAt)
		}
	})
}
