package distribution

import (
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/network/transport"
)

// keepAliveInterval is the period at which each standby gets a message. The transport closes a link after 60 s without one.
const keepAliveInterval = 20 * time.Second

// standbySet has the nodes that a hub may need, and keeps their links open so
// that a cold join does not wait for a handshake. Only Hub.Tick uses it.
type standbySet struct {
	hub *Hub
	// names starts with the relayCount relays by which an edge tells whether its site is cut off.
	names      []string
	relayCount int
	// watched are those of the relays whose verdict the set keeps current.
	watched []*peer
	// openCount of names have had a message since keptAliveAt.
	openCount   int
	keptAliveAt time.Time
	// cursor is after the channels that were added.
	cursor cluster.Cursor
}

func (s *standbySet) refresh(now time.Time) {
	h := s.hub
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

// reset forgets all standbys but the relays of an edge. It then adds every channel again, a page in each tick.
func (s *standbySet) reset(members *cluster.Members) {
	h := s.hub
	s.watchRelays(0, time.Time{})
	if *s = (standbySet{hub: h}); h.Tier == TierEdge {
		s.add(h.router.listRelays(members, h.Self.Name, nil))
		s.relayCount = len(s.names)
	}
}

// addChannel adds the nodes that would feed channel to this one.
func (s *standbySet) addChannel(members *cluster.Members, channel *cluster.Channel) {
	h := s.hub
	if h.Tier == TierReplica || channel.Deleted || channel.Ended ||
		h.Tier == TierRelay && findHomeRelay(members.InRegion(cluster.RoleRegional, h.Self.Region), channel.ID, getLiveReplicas(channel)) != h.Self.Name {
		return
	}
	candidates := h.router.listCandidatesForReplicas(channel.ID, "", getLiveReplicas(channel))
	if len(candidates) > 0 && candidates[0].depth > 0 {
		candidates = candidates[:1]
	}
	s.add(candidates)
}

func (s *standbySet) add(candidates []candidate) {
	for _, c := range candidates {
		if !slices.Contains(s.names, c.name) {
			s.names = append(s.names, c.name)
		}
	}
}
