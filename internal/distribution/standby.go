package distribution

import (
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/cluster"
	"github.com/sobel-market/livedge/internal/transport"
)

// keepAliveInterval is the period at which each standby gets a message. The transport closes a link after 60 s without one.
const keepAliveInterval = 20 * time.Second

// standbySet has the nodes that a hub may need, and keeps their links open so
// that a cold join does not wait for a handshake. Only Hub.Tick uses it.
type standbySet struct {
	hub *Hub
	// names is complete for members up to revision. It starts with the
	// relayCount relays by which an edge tells whether its site is cut off.
	names      []string
	relayCount int
	members    *cluster.Members
	revision   int64
	// watched are those of the relays whose verdict the set keeps current.
	watched []*peer
	// openCount of names have had a message since keptAliveAt.
	openCount   int
	keptAliveAt time.Time
}

func (s *standbySet) refresh(now time.Time) {
	h := s.hub
	if h.Tier == TierReplica {
		return
	}
	s.update()
	if now.Sub(s.keptAliveAt) > keepAliveInterval {
		s.openCount, s.keptAliveAt = 0, now
	}
	for ; s.openCount < len(s.names); s.openCount++ {
		h.Network.Send(s.names[s.openCount], transport.Message{Kind: h.Tier.getUpstreamKinds().request, Class: transport.Control})
	}
	// One relay that is heard shows that the site is not cut off.
	count := min(s.relayCount, 1)
	if len(s.watched) > 0 && s.watched[0].verdict.Load().health <= healthUnknown {
		count = s.relayCount
	}
	s.watchRelays(count, now)
}

func (s *standbySet) watchRelays(count int, now time.Time) {
	for len(s.watched) < count {
		s.watched = append(s.watched, s.hub.peers.ensure(s.names[len(s.watched)]))
		s.watched[len(s.watched)-1].watch(now)
	}
	for _, p := range s.watched[count:] {
		p.watchCount.Add(-1)
	}
	s.watched = s.watched[:count]
}

// update adds the standbys of the channels that have changed in the directory.
func (s *standbySet) update() {
	h := s.hub
	members := h.Directory.Members()
	if members != s.members {
		s.watchRelays(0, time.Time{})
		*s = standbySet{hub: h, members: members}
		if h.Tier == TierEdge {
			s.add(h.router.listRelays(members, h.Self.Name, nil))
			s.relayCount = len(s.names)
		}
	}
	if s.revision == h.Directory.Revision() {
		return
	}
	changes := h.Directory.ChangesSince(s.revision)
	s.revision = changes.Revision
	for _, channel := range changes.Channels {
		if channel.Deleted || channel.Ended ||
			h.Tier == TierRelay && findHomeRelay(members.InRegion(cluster.RoleRegional, h.Self.Region), channel.ID, getLiveReplicas(channel)) != h.Self.Name {
			continue
		}
		candidates := h.router.listCandidates(channel.ID, "")
		if len(candidates) > 0 && candidates[0].depth > 0 {
			candidates = candidates[:1]
		}
		s.add(candidates)
	}
}

func (s *standbySet) add(candidates []candidate) {
	for _, c := range candidates {
		if !slices.Contains(s.names, c.name) {
			s.names = append(s.names, c.name)
		}
	}
}
