package distribution

import (
	"slices"

	"github.com/sobel-market/livedge/internal/cluster"
	"github.com/sobel-market/livedge/internal/transport"
)

const (
	// An edge watches all its standbys if it has at most maxIdleStandbys, or
	// streamsPerStandby streams for each. Otherwise most of their heartbeats
	// would protect no stream.
	maxIdleStandbys   = 8
	streamsPerStandby = 4
	// keepAliveRefreshCount is the number of refreshes in which each standby that
	// is not watched gets one message. The transport closes a link after 60 s without one.
	keepAliveRefreshCount = 40
)

// standbySet has the nodes whose links stay open, so that neither a cold join
// nor a failover waits for a handshake. Only Hub.Run uses it.
type standbySet struct {
	// names starts with the relayCount relays by which an edge tells whether its site is cut off.
	names      []string
	relayCount int
	// names is complete for members up to revision.
	members  *cluster.Members
	revision int64
	// keepAliveCount is the number of keep-alive messages so far, which go to names in turn.
	keepAliveCount int
}

func (s *standbySet) add(candidates []candidate) {
	for _, c := range candidates {
		if !slices.Contains(s.names, c.name) {
			s.names = append(s.names, c.name)
		}
	}
}

// update adds the standbys of the channels that have changed in the directory of r.
func (s *standbySet) update(r *router) {
	members := r.directory.Members()
	if members != s.members {
		*s = standbySet{members: members}
		if r.tier == TierEdge {
			s.add(r.listRelays(members, r.self.Name, nil))
			s.relayCount = len(s.names)
		}
	}
	if r.tier == TierReplica || s.revision == r.directory.Revision() {
		return
	}
	changes := r.directory.ChangesSince(s.revision)
	s.revision = changes.Revision
	for _, channel := range changes.Channels {
		if channel.Deleted || channel.Ended ||
			r.tier == TierRelay && findHomeRelay(members.InRegion(cluster.RoleRegional, r.self.Region), channel.ID, channel.Replicas) != r.self.Name {
			continue
		}
		candidates := r.listCandidates(channel.ID, "")
		if len(candidates) > 0 && candidates[0].depth > 0 {
			candidates = candidates[:1]
		}
		s.add(candidates)
	}
}

// refreshStandbys keeps the standbys' links open, and watches those that a failover may need.
func (h *Hub) refreshStandbys() {
	h.standbys.update(&h.router)
	names, streams := h.standbys.names, h.listStreams()
	if h.Tier != TierEdge || len(names) <= maxIdleStandbys || len(streams) >= streamsPerStandby*len(names) {
		for _, name := range names {
			h.warmLink(h.getPeer(name))
		}
		return
	}
	for _, s := range streams {
		s.mutex.Lock()
		s.watchCandidates(names)
		s.mutex.Unlock()
	}
	// One relay that is heard shows that the site is not cut off.
	if relays := names[:h.standbys.relayCount]; len(relays) > 0 && h.getPeer(relays[0]).state.Load().Silent {
		for _, name := range relays[1:] {
			h.getPeer(name)
		}
	}
	for range (len(names) + keepAliveRefreshCount - 1) / keepAliveRefreshCount {
		h.keepLinkOpen(names[h.standbys.keepAliveCount%len(names)])
		h.standbys.keepAliveCount++
	}
}

// watchCandidates watches the stream's first candidate and, if no other node of
// the site would take over from that one, the relays.
func (s *stream) watchCandidates(standbys []string) {
	for position, c := range s.candidates {
		if c.depth > 0 && position > 0 {
			return
		}
		if slices.Contains(standbys, c.name) {
			s.hub.warmLink(s.hub.getPeer(c.name))
		}
	}
}

// keepLinkOpen sends name a warm-up, or inside the site an empty item. Neither starts heartbeats.
func (h *Hub) keepLinkOpen(name string) {
	message := transport.Message{Kind: relayKinds.item, Class: transport.Control}
	if node, _ := h.Directory.Members().FindNode(name); node.Site != h.Self.Site {
		message.Kind, message.Payload = relayKinds.request, []byte{formatVersion}
	}
	h.Network.Send(name, message)
}
