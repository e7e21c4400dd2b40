package link

import (
	"math"
	"slices"
	"time"
)

// Kind selects the handler of a Message. The ranges are 1-15 for the transport,
// 16-63 for replica, 64-111 for relay, 112-127 for ingest, 128-143 for registry
// and 144-159 for placement.
type Kind uint8

// Class is the most significant part of a Message's Priority.
type Class uint8

// The classes, highest priority first.
const (
	// Control is for small messages, which are delivered in order.
	Control Class = iota
	// Audio is for one copy of audio parts and index entries. It is never shed.
	Audio
	// Video is shed by ShedRank and ShedKey.
	Video
	// RedundantAudio is for further copies of audio. It is shed by ShedKey.
	RedundantAudio
	// Bulk is for backlog, repair and reads. It waits for what the other classes leave.
	Bulk
	// ClassCount is the number of classes.
	ClassCount
)

// String returns the name of c in metrics.
func (c Class) String() string {
	return [...]string{"control", "audio", "video", "redundant_audio", "bulk"}[c]
}

// Priority orders messages by class, rank and key. Lower values are sent first and shed last.
type Priority uint32

// NoCutoff is the cutoff of a link that sheds nothing.
const NoCutoff Priority = math.MaxUint32

// NewPriority returns the priority of messages with these values of Class, ShedRank and ShedKey.
func NewPriority(class Class, rank uint8, key uint16) Priority {
	return Priority(class)<<24 | Priority(rank)<<16 | Priority(key)
}

// Class returns the class of p.
func (p Priority) Class() Class { return Class(p >> 24) }

// Rank returns the rank of p.
func (p Priority) Rank() uint8 { return uint8(p >> 16) }

// The ranks of Video form bands. A band is sent before the next, and its admitted messages
// in the order offered. The first liveBands are live media. Ranks beyond the last band count as its last.
const (
	RanksPerBand         = 5
	bandCount, liveBands = 4, 2
)

// lane is a queue of a link, with its own message IDs: a class, one band of Video, or the calls in Bulk.
type lane uint8

const (
	laneControl lane = iota
	laneAudio
	laneCall
	laneVideo
	laneRedundantAudio = laneVideo + bandCount
	laneBulk           = laneRedundantAudio + 1
	laneCount          = laneBulk + 1
)

var laneClasses = [laneCount]Class{Control, Audio, Bulk, Video, Video, Video, Video, RedundantAudio, Bulk}

func (m *Message) findLane() lane {
	switch {
	case m.Class == Video:
		return laneVideo + lane(min(m.ShedRank/RanksPerBand, bandCount-1))
	case m.Class == Bulk && !m.IsCall:
		return laneBulk
	}
	return lane(slices.Index(laneClasses[:], m.Class))
}

// MaxMessageBytes limits the sum of a Message's Header and Payload.
const MaxMessageBytes = 64 << 20

// Message is one unit of best-effort delivery. The link repairs lost datagrams,
// and delivers a message at most once. Control messages to one
// peer stay in order. The others are delivered as they become complete.
type Message struct {
	Kind  Kind
	Class Class
	// Header and Payload are not copied, and must not change after Send.
	Header, Payload []byte
	// Deadline is the cluster time after which the message is dropped unless it has been
	// started. It is then completed and repaired for another second, and Bulk without IsCall for as long as it makes progress.
	// Zero means 5 s from now, or 30 s for Bulk, which are also the limits.
	Deadline time.Time
	// ShedRank is 0 for a channel's lowest rendition, 1 for the next, and so on.
	// ShedKey is a hash of the channel, uniform over all 16 bits. With one key for
	// each channel, the same channels are shed all the time, and the others lose nothing.
	ShedRank uint8
	ShedKey  uint16
	// IsCall sends Bulk that someone waits for before other Bulk, and guarantees it a small share of the link.
	IsCall bool
	// IsUrgent sends Bulk without IsCall before the rest of it, also before the remainder of a started message.
	IsUrgent bool
	// Flow, unless empty, names a kind of Control message whose volume clients decide. Beyond a small share of the
	// link, its messages travel as Bulk with IsCall, and so are not in order. The number of names must be bounded.
	Flow string
	// IsCanceled, if set, lets the message expire early. Its drop never changes Status.Session.
	IsCanceled func() bool
	// OnDrop, if set, is called when the link gives up on the message, which
	// may have arrived nevertheless. It runs on another goroutine than Send, and must not block.
	OnDrop func()
}

// Priority returns the priority of m.
func (m *Message) Priority() Priority { return NewPriority(m.Class, m.ShedRank, m.ShedKey) }
