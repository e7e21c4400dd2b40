package transport

import "time"

// Kind selects the handler of a Message. The ranges are 1-15 for this package,
// 16-63 for replica, 64-111 for relay, 112-127 for ingest, 128-143 for registry
// and 144-159 for placement.
type Kind uint8

// Class is the priority of a Message.
type Class uint8

// The classes, highest priority first.
const (
	// Control is for small messages. It shares a connection with Audio.
	Control Class = iota
	// Audio is for audio parts and index entries.
	Audio
	// Video is sent earliest deadline first. When the link is short of capacity, it is sent and shed by rank.
	Video
	// Bulk is for backlog, repair and reads. It uses what Video leaves.
	Bulk
)

// MaxMessageBytes limits the sum of a Message's Header and Payload.
const MaxMessageBytes = 64 << 20

// Message is one unit of best-effort delivery: it may be dropped, reordered or
// duplicated. Control messages to one peer stay in order while a connection
// lasts, and so do Audio messages unless the path has just become much longer or a retransmission is late.
type Message struct {
	Kind  Kind
	Class Class
	// Header and Payload are not copied, and must not change after Send.
	Header, Payload []byte
	// Deadline is the cluster time after which the message is dropped rather
	// than sent. Zero means none.
	Deadline time.Time
	// ShedRank and then ShedKey order the Video messages on a congested link: higher
	// ones are sent last and shed first. With one key for each stream, the same
	// streams lose their messages all the time, and the others lose none.
	ShedRank uint8
	ShedKey  uint16
	// OnDrop, if set, is called when the message is dropped from a queue, or
	// when a Video or Bulk message is unacknowledged as its connection closes.
	// It runs on another goroutine than Send, and must not block.
	OnDrop func()
}

// Handler receives messages of one Kind on a connection's reader goroutine, so
// it runs concurrently with itself and must not block. It may retain header and
// payload but must not modify them.
type Handler func(from string, header, payload []byte)

// PeerStatus is what this node knows about the link to one peer.
type PeerStatus struct {
	Name string
	// Alive reports that the peer was heard recently. It is false until the
	// first connection is established.
	Alive bool
	// Silent reports that the peer has had time to answer and has not. Alive
	// and Silent are both false while the first connection is being established.
	Silent bool
	// Stalled reports that packets of the peer arrive but none can be read yet.
	Stalled bool
	// Incarnation is random for each start of the peer's process, and 0 if unknown.
	Incarnation uint64
	// Session increases whenever Control or Audio messages to or from the peer
	// may have been lost with a connection.
	Session uint64
	// LastHeard is a cluster time, and zero if the peer was never heard.
	LastHeard time.Time
	// RTT is the smoothed round trip and MinRTT the recent minimum.
	RTT, MinRTT time.Duration
	// Congested reports that VideoBitsPerSecond limits the link.
	Congested bool
	// Precautionary reports that the only cause of Congested is another link to the
	// peer, and that this one has shown no queue so far.
	Precautionary bool
	// VideoBitsPerSecond is the rate of Video that the link may carry. It is
	// math.MaxInt64 unless Congested.
	VideoBitsPerSecond int64
	// SentBytes and ReceivedBytes count frames, without TLS and TCP overhead.
	SentBytes, ReceivedBytes uint64
}
