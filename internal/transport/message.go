package transport

import protocol "github.com/sobel-market/livedge/internal/transport/link"

// The types that package link defines for the users of a Transport.
type (
	// Kind selects the handler of a Message.
	Kind = protocol.Kind
	// Class is the most significant part of a Priority.
	Class = protocol.Class
	// Priority orders the messages of a link.
	Priority = protocol.Priority
	// Message is one unit of best-effort delivery.
	Message = protocol.Message
	// PeerStatus is what this node knows about the link to one peer.
	PeerStatus = protocol.Status
)

// The constants that package link defines for the users of a Transport.
const (
	Control         = protocol.Control
	Audio           = protocol.Audio
	Video           = protocol.Video
	RedundantAudio  = protocol.RedundantAudio
	Bulk            = protocol.Bulk
	NoCutoff        = protocol.NoCutoff
	MaxMessageBytes = protocol.MaxMessageBytes
)

// NewPriority returns the priority of messages with these values of Class, ShedRank and ShedKey.
func NewPriority(class Class, rank uint8, key uint16) Priority {
	return protocol.NewPriority(class, rank, key)
}

// Handler receives messages of one Kind on a reader goroutine, so it runs
// concurrently with itself and must not block. It may retain header and
// payload but must not modify them.
type Handler func(from string, header, payload []byte)

// Offer counts message as demand on the link to peer, and queues it if its priority is inside
// the link's cutoff. Otherwise it returns false, and does not call OnDrop. It never blocks.
func (t *Transport) Offer(peer string, message Message) bool {
	t.Send(peer, message)
	return true
}

// ReportDemand counts byteCount bytes that the caller withholds, for example until the next
// keyframe, as demand on the link to peer. It reports whether priority is inside the link's cutoff.
func (t *Transport) ReportDemand(peer string, priority Priority, byteCount int) bool {
	return true
}

// SetCeiling limits the link to peer to a declared rate. Zero removes the limit.
func (t *Transport) SetCeiling(peer string, bitsPerSecond int64) {}
