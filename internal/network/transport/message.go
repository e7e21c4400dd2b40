package transport

import "github.com/sobel-market/livedge/internal/network/transport/link"

// The types that package link defines for the users of a Transport.
type (
	// Kind selects the handler of a Message.
	Kind = link.Kind
	// Class is the most significant part of a Priority.
	Class = link.Class
	// Priority orders the messages of a link.
	Priority = link.Priority
	// Message is one unit of best-effort delivery.
	Message = link.Message
	// PeerStatus is what this node knows about the link to one peer.
	PeerStatus = link.Status
)

// The constants that package link defines for the users of a Transport.
const (
	Control         = link.Control
	Audio           = link.Audio
	Video           = link.Video
	RedundantAudio  = link.RedundantAudio
	Bulk            = link.Bulk
	NoCutoff        = link.NoCutoff
	RanksPerBand    = link.RanksPerBand
	MaxMessageBytes = link.MaxMessageBytes
)

// NewPriority returns the priority of messages with these values of Class, ShedRank and ShedKey.
func NewPriority(class Class, rank uint8, key uint16) Priority {
	return link.NewPriority(class, rank, key)
}

// Handler receives messages of one Kind on a reader goroutine, so it runs
// concurrently with itself and must not block. It may retain header and
// payload but must not modify them.
type Handler func(from string, header, payload []byte)
