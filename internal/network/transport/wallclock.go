package transport

import (
	"encoding/binary"
	"time"

	"github.com/sobel-market/livedge/internal/protocol/wire"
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
		response := []uint64{fields.ReadUvarint(), fields.ReadUvarint(), uint64(t.clock.Wall().UnixNano())}
		if t.clock.IsConfirmed() {
			response = append(response, uint64(t.Now().UnixNano()))
		}
		t.sendClockMessage(from, kindClockResponse, response...)
	})
	t.Handle(kindClockResponse, t.handleClockResponse)
}

func (t *Transport) handleClockResponse(from string, header, _ []byte) {
	fields, members := wire.NewReader(header), t.directory.Members()
	incarnation, sentAt, wall := fields.ReadUvarint(), time.Duration(fields.ReadUvarint()), int64(fields.ReadUvarint())
	var clusterTime int64
	if fields.Len() > 0 {
		clusterTime = int64(fields.ReadUvarint())
	}
	node, _ := members.FindNode(from)
	roundTrip := t.clock.Monotonic() - sentAt
	// A response that has waited through a pause is so imprecise that it would agree with a wrong clock.
	if fields.Err() != nil || incarnation != t.incarnation || roundTrip > members.RoundTrip(t.self.Region, node.Region)+2*clockLifetime {
		return
	}
	t.clock.AddSample(from, time.Unix(0, wall), roundTrip)
	if clusterTime != 0 {
		t.clock.Adopt(time.Unix(0, clusterTime), roundTrip)
	}
	if !t.clock.IsConfirmed() {
		t.clock.Synchronize()
	}
}
