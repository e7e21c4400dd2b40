package streaming

import (
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/storage/replication"
)

const (
	leaseRenewalInterval = time.Second
	// leaseDuration outlasts a failover, in which no entry renews a lease.
	leaseDuration = 4 * time.Second
)

// lease is the tracks that a replica's hub needs as chunks.
type lease struct {
	tracks    media.TrackSet
	expiresAt time.Duration
}

// SetDemand states which tracks of a stream this node's hub needs as chunks. Repeat it with each entry while there are any.
func (m *Machine) SetDemand(id replication.StreamID, tracks media.TrackSet) {
	if tracks == 0 && m.streams[id] == nil {
		return
	}
	s := m.getOrAddStream(id)
	if !m.hasCapacity(s) {
		tracks = 0
	}
	isDue := tracks != s.tracks || tracks != 0 && m.now >= s.leaseSentAt+leaseRenewalInterval
	if s.lease = (lease{tracks, m.now + leaseDuration}); isDue {
		s.leaseSentAt, m.livePeers = m.now, m.replication.ListStreamingPeers(m.livePeers[:0], id)
		for _, other := range m.livePeers {
			m.sendLease(other.Name, s, false)
		}
		m.effects.OnDemand(id, m.ListStreamedTracks(id))
	}
}

func (m *Machine) receiveLease(from string, id replication.StreamID, tracks media.TrackSet, isAnswer bool) {
	s := m.getOrAddStream(id)
	sender := s.findPeer(from)
	if sender == nil {
		sender = &peer{name: from}
		s.peers = append(s.peers, sender)
	}
	if sender.lease = (lease{tracks, m.now + leaseDuration}); !isAnswer && tracks != 0 && m.hasCapacity(s) {
		m.sendLease(from, s, true)
	}
	m.effects.OnDemand(id, m.ListStreamedTracks(id))
}

func (m *Machine) expireLeases(s *stream) {
	if m.now >= s.expiresAt {
		s.tracks = 0
	}
	s.peers = slices.DeleteFunc(s.peers, func(other *peer) bool {
		other.proposals = slices.DeleteFunc(other.proposals, func(sent proposal) bool { return m.now >= sent.expiresAt })
		return m.now >= other.expiresAt
	})
}

// ListStreamedTracks returns the tracks of a stream that this node should stream if it is the origin.
func (m *Machine) ListStreamedTracks(id replication.StreamID) media.TrackSet {
	s := m.streams[id]
	if s == nil || !m.hasCapacity(s) {
		return 0
	}
	tracks := s.tracks
	for _, other := range s.peers {
		tracks |= other.tracks
	}
	return tracks
}
