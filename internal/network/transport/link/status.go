package link

import (
	"time"

	"github.com/sobel-market/livedge/internal/system/starvation"
)

// Status is what a node knows about the link to one peer. Rates and delays describe the direction towards the peer.
type Status struct {
	Name string
	// Alive reports that the peer was heard recently. It is false until the
	// first connection is established.
	Alive bool
	// Silent reports that the peer has had time to answer and has not. Alive
	// and Silent are both false while the first connection is being established.
	Silent bool
	// Incarnation is random for each start of the peer's process, and 0 if unknown.
	Incarnation uint64
	// Session increases whenever Control or Audio messages to or from the peer
	// may have been lost for another reason than their own Deadline.
	Session uint64
	// LastHeard is a cluster time, and zero if the peer was never heard.
	LastHeard time.Time
	// RTT is the smoothed round trip and MinRTT the round trip without queues.
	RTT, MinRTT time.Duration
	// QueueDelay is the time that datagrams wait in the path's queues.
	QueueDelay time.Duration
	// PeerLag is how late the peer's event loop has recently run, by its own report.
	PeerLag time.Duration
	// PeerStarvation is the peer's verdict on its machine.
	PeerStarvation starvation.Level
	// Congested reports that the link's rate is below its demand of live media, so that it sheds.
	Congested bool
	// BitsPerSecond is the link's budget for all classes, with headers and repair.
	// It is math.MaxInt64 while neither the path nor a ceiling limits the link.
	BitsPerSecond int64
	// Cutoff is the lowest Priority value that is shed, or NoCutoff. Offer may admit higher renditions for a little longer.
	Cutoff Priority
	// PeerCutoff is the Cutoff of the opposite direction, by the peer's report.
	PeerCutoff Priority
	// QueuedBulkBytes have not been sent yet. Producers of Bulk keep them small.
	QueuedBulkBytes int
	// BulkTransferAge is how long the oldest incomplete Bulk message, in either direction, has been in transit. Calls do not count.
	BulkTransferAge time.Duration
	// SentBytes and ReceivedBytes count datagrams.
	SentBytes, ReceivedBytes uint64
}

// Counter is an index of Counters. Below ClassCount it is the Class whose sent bytes it counts, with repairs.
type Counter uint8

// The other values of Counter. Bytes include Config.OverheadBytes.
const (
	// ProtocolBytes are sent in headers, acknowledgements, pings and heartbeats.
	ProtocolBytes = Counter(ClassCount) + iota
	PaddingBytes
	ReceivedBytes
	SentDatagrams
	LostDatagrams
	// Silences and Congestions count the times that Status.Silent and Status.Congested became true.
	Silences
	Congestions
	counterCount
)

// Counters are the totals of a link.
type Counters [counterCount]uint64
