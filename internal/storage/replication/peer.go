package replication

import (
	"cmp"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/system/starvation"
)

const (
	// transferWindow limits the background parts in flight per peer: about 14 MB.
	transferWindow = 512
	// staleMessagePeriod is how long after a peer's return its messages may be from before its silence.
	staleMessagePeriod = 100 * time.Millisecond
	// congestionMemory outlasts the connection that has reported congestion, and a probe that briefly admits all video.
	congestionMemory = 3 * time.Second
)

// PeerState is what this node observes of a peer and of the link to it. No slot's content depends on it.
type PeerState struct {
	// Silent reports that the peer does not answer, and Lost that it is due for replacement. It may still return.
	Silent, Lost bool
	// Removed reports that the peer is Lost and that an operator has removed it from the cluster.
	Removed bool
	// Draining reports that the peer must give up its replica indexes.
	Draining bool
	// Congested reports that the link sheds live video, and AudioOnly that this includes lowest renditions.
	Congested, AudioOnly bool
	// InboundCongested is Congested for the link from the peer, by its last report.
	InboundCongested bool
	// RoundTrip includes queues and MinRoundTrip does not. NominalRoundTrip is the configured one.
	RoundTrip, MinRoundTrip, NominalRoundTrip time.Duration
	// Lag is how late the peer's event loop runs.
	Lag        time.Duration
	Starvation starvation.Level
	// TransferAge is how long the oldest incomplete background message to or from the peer has been in transit.
	TransferAge time.Duration
}

type peer struct {
	name string
	PeerState
	// isLegacy reports a node of release 65ef63e. As the successor of an upgraded origin, it cannot tell which frames that has saved.
	isLegacy atomic.Bool
	// staleUntil is when the messages that waited for the peer's return have arrived.
	staleUntil time.Duration
	// impairedAt is when isImpaired last held, and keptUpAt when Lag was last at most overloadLag.
	impairedAt, keptUpAt time.Duration
	// inboundCongestedUntil is congestionMemory after InboundCongested last held.
	inboundCongestedUntil time.Duration
	// transferRate is the peer's last reported Machine.GetTransferRate, or 0 if it reports none.
	transferRate atomic.Uint64
	// transferCredit is the number of background parts that it may be sent or asked for in this tick.
	transferCredit float64
	// backlog and fetches have the deadline of each background transfer, by clock.
	backlog, fetches map[media.PartKey]time.Duration
	ranges           rangeWindow
	clock            transferClock
}

// isImpaired reports whether saves through the peer take longer than usual.
func (p *peer) isImpaired() bool {
	return p.Silent || p.Congested || p.Lag > overloadLag || p.Starvation.IsAvoided() || p.MinRoundTrip > p.NominalRoundTrip+maxExcessRoundTrip
}

// isBusy reports whether the peer has no CPU time to spare.
func (p *peer) isBusy() bool { return p.Lag > BusyLag || p.Starvation.IsAvoided() }

// getTransferWindow returns the number of background parts that may be in flight in each direction.
func (p *peer) getTransferWindow() int {
	if p.Congested || p.isBusy() || p.RoundTrip > p.MinRoundTrip+maxExcessRoundTrip {
		return fetchBatchSize
	}
	return transferWindow
}

// hasTransferCredit reports whether the peer has the CPU and disk time for a further background part.
func (p *peer) hasTransferCredit() bool { return p.transferRate.Load() == 0 || p.transferCredit > 0 }

// comparePeers puts the peer first that should take a copy: the nearest one that keeps up.
func comparePeers(a, b *peer) int {
	getCost := func(other *peer) time.Duration {
		cost := other.MinRoundTrip
		for _, isSlow := range [...]bool{other.Congested, other.Lag > overloadLag || other.Starvation.IsAvoided()} {
			if isSlow {
				cost += time.Hour
			}
		}
		return cost
	}
	return cmp.Compare(getCost(a), getCost(b))
}

// getOrAddPeer takes no lock if name is a replica of s.
func (s *stream) getOrAddPeer(name string) *peer {
	if other := s.findPeer(name); other != nil {
		return other
	}
	return s.machine.getOrAddPeer(name)
}

// observeMessage notes what message says about its sender. It writes only changes, since all streams share the cache line.
func (p *peer) observeMessage(message *Message) {
	if message.hasTransferRate() && p.transferRate.Load() != message.index {
		p.transferRate.Store(message.index)
	}
	if isLegacy := !message.hasFlag(flagUpgraded) && message.kind != typeRange; p.isLegacy.Load() != isLegacy {
		p.isLegacy.Store(isLegacy)
	}
}

func (m *Machine) getOrAddPeer(name string) *peer {
	m.peersMutex.Lock()
	defer m.peersMutex.Unlock()
	if m.peers[name] == nil {
		m.peers[name] = &peer{name: name, backlog: map[media.PartKey]time.Duration{}, fetches: map[media.PartKey]time.Duration{}}
	}
	return m.peers[name]
}

// replicaList is a Config.Replicas, and its peers. It is never modified.
type replicaList struct {
	names []string
	peers []*peer
}

// internReplicas returns the same slices for all streams with these replicas, so that they stay in the cache.
func (m *Machine) internReplicas(names []string) replicaList {
	list := replicaList{names: slices.Clone(names)}
	for index, name := range names {
		if list.names[index] = m.self; name != m.self {
			other := m.getOrAddPeer(name)
			list.names[index], list.peers = other.name, append(list.peers, other)
		}
	}
	list.names, list.peers = slices.Clip(list.names), slices.Clip(list.peers)
	shared, _ := m.replicaLists.LoadOrStore(strings.Join(names, "\x00"), list)
	return shared.(replicaList)
}

// SetPeer updates the state of a peer. It takes effect at the next Tick.
func (m *Machine) SetPeer(name string, state PeerState) {
	target := m.getOrAddPeer(name)
	if target.Silent != state.Silent {
		m.timersDueAt, target.staleUntil = 0, m.now+staleMessagePeriod
		for _, s := range m.order {
			if slices.Contains(s.peers, target) {
				s.wake()
				s.scheduleRepair(time.Second + m.drawDelay(2*time.Second))
			}
		}
	}
	target.clock.update(m.now, &state)
	if target.PeerState = state; target.isImpaired() {
		target.impairedAt = m.now
	}
	if state.InboundCongested {
		target.inboundCongestedUntil = m.now + congestionMemory
	}
	if state.Lag <= overloadLag || state.Silent {
		target.keptUpAt = m.now
	}
}
