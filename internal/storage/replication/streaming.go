package replication

import (
	"math"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/network/transport/link"
)

// Chunks only shorten the delay, so a node gives them up before any rendition.
const (
	// The share of channels that a node streams falls once live media takes maxStreamingUtilization. It rises while
	// all work takes less than resumeStreamingUtilization, so chunks and a backlog never claim the same CPU time.
	maxStreamingUtilization, resumeStreamingUtilization = 0.8, 0.7
	// streamingShedTime and streamingRecoveryTime are the times in which that share falls from 1 to 0, and rises from 0 to 1.
	streamingShedTime, streamingRecoveryTime = time.Second, 10 * time.Second
)

func (m *Machine) updateStreamingShare(elapsed time.Duration) {
	switch {
	case m.isShedding():
		m.unstreamedShare = 1
	case m.cpu.utilization*m.cpu.getLiveShare() > maxStreamingUtilization, m.isSaturated(), m.node.DiskFull, m.node.RefusesChunks:
		m.unstreamedShare = min(m.unstreamedShare+elapsed.Seconds()/streamingShedTime.Seconds(), 1)
	case m.cpu.getLoad() < resumeStreamingUtilization:
		m.unstreamedShare = max(m.unstreamedShare-elapsed.Seconds()/streamingRecoveryTime.Seconds(), 0)
	}
}

// GetStreamingShare returns the share of the channels that have CapacityAmple.
func (m *Machine) GetStreamingShare() float64 { return 1 - m.unstreamedShare }

// StreamingCapacity is the room that a node or a link has for chunks.
type StreamingCapacity uint8

const (
	// CapacityAmple allows chunks.
	CapacityAmple StreamingCapacity = iota
	// CapacityScarce allows them for as long as it takes to announce their end.
	CapacityScarce
	// CapacityExhausted ends them at once, because they would displace audio or the last video.
	CapacityExhausted
)

// GetStreamingCapacity returns the CPU time and the disk that this node has for the chunks of channel.
func (m *Machine) GetStreamingCapacity(channel string) StreamingCapacity {
	switch {
	case m.unstreamedShare == 0 || float64(getShedKey(channel))/(math.MaxUint16+1) < m.GetStreamingShare():
		return CapacityAmple
	case m.isShedding(), m.node.DiskFull, m.node.RefusesChunks:
		return CapacityExhausted
	}
	return CapacityScarce
}

// StreamingPeer is another replica of a stream, and the capacity of the link to it.
type StreamingPeer struct {
	Name     string
	Capacity StreamingCapacity
}

// ListStreamingPeers appends the other replicas of a stream that answer, and whose links are not exhausted.
func (m *Machine) ListStreamingPeers(peers []StreamingPeer, id StreamID) []StreamingPeer {
	if s := m.streams[id]; s != nil && s.isVoter() {
		for _, other := range s.peers {
			switch {
			case other.Silent, other.Congested && other.AudioOnly, s.isExcluded(other):
			case other.Congested:
				peers = append(peers, StreamingPeer{other.name, CapacityScarce})
			default:
				peers = append(peers, StreamingPeer{other.name, CapacityAmple})
			}
		}
	}
	return peers
}

// AdmitsChunks reports whether this replica would accept a proposal of epoch from the node called from.
func (m *Machine) AdmitsChunks(id StreamID, from string, epoch uint64) bool {
	s := m.streams[id]
	return s != nil && s.isVoter() && !s.ambiguous && epoch >= s.promised && s.config.getOwner(epoch) == from &&
		slices.ContainsFunc(s.peers, func(other *peer) bool { return other.name == from && !s.isExcluded(other) })
}

// IsLiveProposal reports whether m proposes a part that viewers wait for, and has its payload.
func (m *Message) IsLiveProposal() bool {
	return m.kind == typeAccept && (m.Priority == PriorityEntry || m.Priority == PriorityVideo) && !m.NeedsPayload() && !m.Records[0].IsBacklog()
}

// NewMediaMessage returns an empty link message with the priority and the deadline of a live proposal that has track, created at now.
func NewMediaMessage(channel string, track media.Track, rank uint8, now time.Time) link.Message {
	if !track.IsVideo() {
		return link.Message{Class: link.Audio, Deadline: now.Add(priorityClasses[PriorityEntry].lifetime)}
	}
	return link.Message{Class: link.Video, Deadline: now.Add(priorityClasses[PriorityVideo].lifetime), ShedRank: rank, ShedKey: getShedKey(channel)}
}
