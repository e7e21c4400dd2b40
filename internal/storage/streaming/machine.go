package streaming

import (
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/network/transport/link"
	"github.com/sobel-market/livedge/internal/storage/replication"
)

// sweepInterval is how often leases, references and chunks are checked for expiry.
const sweepInterval = 500 * time.Millisecond

// Effects carries out a Machine's decisions. No method may block or call the Machine.
type Effects interface {
	Send(to string, message link.Message)
	// Now returns the cluster time, for the deadlines of messages.
	Now() time.Time
	// Write queues an encoded media.SourceChunk for the chunk log, and returns its sequence, or 0 if the log refuses it.
	// Sequences rise, also across restarts. Several Machines may share a log.
	Write(encoded []byte) (sequence uint64)
	// Deliver passes on a link message of replication.LinkKind that the Machine has rebuilt.
	Deliver(from string, header, payload []byte)
	// OnDemand reports the result of Machine.ListStreamedTracks after each lease.
	OnDemand(id replication.StreamID, tracks media.TrackSet)
	// OnChunk reports a chunk on arrival, and OnChunksSaved chunks that two replicas have flushed.
	OnChunk(chunk *media.Chunk)
	OnChunksSaved(notice *media.ChunkNotice)
}

// Replication is what a Machine reads of the node's *replication.Machine.
type Replication interface {
	ListStreamingPeers(peers []replication.StreamingPeer, id replication.StreamID) []replication.StreamingPeer
	GetStreamingCapacity(channel string) replication.StreamingCapacity
	AdmitsChunks(id replication.StreamID, from string, epoch uint64) bool
}

// Machine is the streaming state of one node's replicas. It is not safe for concurrent use.
type Machine struct {
	effects      Effects
	replication  Replication
	now, sweepAt time.Duration
	streams      map[replication.StreamID]*stream
	// order has the streams in a deterministic order.
	order []*stream
	// batches has the control messages for each peer, until Flush.
	batches []batch
	// unflushed has the writes that are queued for the chunk log, in order.
	unflushed []logWrite
	// parked has the references whose chunks have not arrived, oldest first.
	parked []reference
	// The fields below are buffers for one call.
	livePeers     []replication.StreamingPeer
	notices       []pendingNotice
	received      media.SourceChunk
	rebuildChunks []media.Chunk
}

// stream is the state of a stream that has demand or chunks here.
type stream struct {
	id replication.StreamID
	// lease is the demand of this node's hub, which the peers were told at leaseSentAt.
	lease
	leaseSentAt time.Duration
	// ending follows the capacity of this node.
	ending ending
	peers  []*peer
	// held has the chunks of each track that no saved part is known to have, in order of arrival.
	held [media.TrackCount][]heldChunk
	// flushedByOrigin has the frames that the origin has lately flushed, which may not have arrived.
	flushedByOrigin media.ChunkNotice
	rows            rowRing
}

// peer is another replica of a stream.
type peer struct {
	name string
	lease
	// ending follows the capacity of the link to the peer.
	ending ending
	// sent has the latest consecutive frames that the peer was sent.
	sent media.ChunkNotice
	// proposals has the recent ones that the peer was sent as references, oldest first.
	proposals []proposal
	// referencedEnds is above the index of each track's proposals.
	referencedEnds [media.TrackCount]uint64
}

// NewMachine returns a Machine without state. Call Restore for each chunk in the log before any other method.
func NewMachine(replicas Replication, effects Effects) *Machine {
	return &Machine{effects: effects, replication: replicas, streams: map[replication.StreamID]*stream{}}
}

func findStreamID(channel string, indexOrEpoch uint64) replication.StreamID {
	return replication.StreamID{Channel: channel, Generation: media.GenerationOf(indexOrEpoch)}
}

// findStream returns nil if there is no such stream. It does not allocate.
func (m *Machine) findStream(channel []byte, indexOrEpoch uint64) *stream {
	return m.streams[replication.StreamID{Channel: string(channel), Generation: media.GenerationOf(indexOrEpoch)}]
}

func (m *Machine) getOrAddStream(id replication.StreamID) *stream {
	s := m.streams[id]
	if s == nil {
		s = &stream{id: id}
		m.streams[id], m.order = s, append(m.order, s)
	}
	return s
}

// findPeer returns nil if the peer has no lease.
func (s *stream) findPeer(name string) *peer {
	if position := slices.IndexFunc(s.peers, func(other *peer) bool { return other.name == name }); position >= 0 {
		return s.peers[position]
	}
	return nil
}

// Tick advances the monotonic clock to now. Call it about every 25 ms.
func (m *Machine) Tick(now time.Duration) {
	m.now = now
	m.requestOverdueProposals()
	if now < m.sweepAt {
		return
	}
	m.sweepAt = now + sweepInterval
	m.order = slices.DeleteFunc(m.order, func(s *stream) bool {
		m.expireLeases(s)
		isUnused := !m.sweepChunks(s) && s.tracks == 0 && len(s.peers) == 0
		if isUnused {
			delete(m.streams, s.id)
		}
		return isUnused
	})
}
