package distribution

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/sobel-market/livedge/internal/cluster"
	"github.com/sobel-market/livedge/internal/transport"
)

const (
	// peerIdleTimeout ends the polling of a peer that nothing uses.
	peerIdleTimeout = 5 * time.Second
	// A peer that has failed must stay alive for minReturnDelay before channels
	// return to it. Each failure within failureMemory doubles the delay.
	minReturnDelay = 3 * time.Second
	maxReturnDelay = time.Minute
	failureMemory  = 2 * time.Minute
	// The transport takes up to 1.2 s to call a peer silent if its link is lossy
	// or the node is busy. A watched peer that is quiet for suspectTimeout is not
	// chosen while another is heard, and one that is quiet for abandonTimeout is left for it.
	suspectTimeout = 250 * time.Millisecond
	abandonTimeout = 500 * time.Millisecond
	// maxBatchBytes is the size at which a batch of requests is sent at once.
	maxBatchBytes = 8 << 10
)

// peer is another node, upstream or downstream. A hub never removes one.
type peer struct {
	name         string
	now          func() time.Time
	state        atomic.Pointer[peerState]
	fetchLimiter *rate.Limiter
	// usedAt is the tick count at the last use.
	usedAt atomic.Int64
	// isShedding is set while some subscriber on the link loses demanded video.
	isShedding atomic.Bool
	// droppedAt is when the transport last dropped video for the peer, which it reports to onDrop.
	droppedAt atomic.Pointer[time.Time]
	onDrop    func()
	// lateScore rises with each late entry that the peer delivers, and falls with each other one.
	lateScore atomic.Int32
	// hasSpareRate is set while a congested link carries all demanded video with room to spare.
	hasSpareRate atomic.Bool
	// backoff is the share of the link's rate that is left unused because the
	// transport has dropped video. Only Hub.Run uses it.
	backoff float64
	// isAllocated is set while subscribers are limited to a rate.
	isAllocated atomic.Bool
	// warmSession is 1 more than the session in which the link was warmed. Only Hub.Run uses it.
	warmSession uint64

	mutex       sync.Mutex // guards the fields below
	batch       []byte
	subscribers map[*subscriber]struct{}
}

// peerState is an immutable snapshot of a peer's link.
type peerState struct {
	transport.PeerStatus
	// heartbeatsFrom is the cluster time from which the peer knows that it is
	// watched, and quietFor the time since then in which it was not heard.
	heartbeatsFrom time.Time
	quietFor       time.Duration
	failedAt       time.Time
	returnDelay    time.Duration
}

// health ranks the candidates of a failover. Nodes fail together with their site,
// and overloaded nodes fail again and again, so a node that is not silent may
// still be a poor choice.
type health uint8

const (
	healthSilent health = iota
	healthQuiet
	healthDialing
	// healthUnstable is a peer that is being heard and has failed recently.
	healthUnstable
	healthStable
)

func (s *peerState) getHealth(now time.Time) health {
	switch {
	case s.Silent:
		return healthSilent
	case !s.Alive:
		return healthDialing
	case s.quietFor >= suspectTimeout:
		return healthQuiet
	case !s.isStable(now):
		return healthUnstable
	}
	return healthStable
}

// hasFailed is false for a peer that was never heard, which has not started yet.
func (s *peerState) hasFailed() bool {
	return (s.Silent || s.quietFor > abandonTimeout) && !s.LastHeard.IsZero()
}

// isStable reports whether channels that work elsewhere may move to the peer.
func (s *peerState) isStable(now time.Time) bool {
	return !s.Silent && now.Sub(s.failedAt) >= s.returnDelay
}

// hasQueue reports whether the link is much slower than it has been, or has stalled.
func (s *peerState) hasQueue() bool {
	return s.Alive && (s.MinRTT > 0 && s.RTT > s.MinRTT+queueThreshold || s.quietFor > suspectTimeout || s.Stalled)
}

// isFull reports whether the link to the peer has no room for backfill or repair.
func (p *peer) isFull() bool { return p.state.Load().Congested && !p.hasSpareRate.Load() }

func (p *peer) recordDrop() { p.droppedAt.Store(new(p.now())) }

func (p *peer) hasDroppedWithin(duration time.Duration) bool {
	droppedAt := p.droppedAt.Load()
	return droppedAt != nil && p.now().Sub(*droppedAt) < duration
}

// pollPeer updates the state of p and reports whether subscriptions through it
// need attention. isNewWatch is set if p was not polled before.
func (h *Hub) pollPeer(p *peer, isNewWatch bool) bool {
	now, clusterTime := h.Network.Now(), h.Network.Now()
	status := transport.PeerStatus{Name: p.name, Alive: true, LastHeard: clusterTime}
	if p.name != h.Self.Name {
		status = h.Network.Peer(p.name)
	}
	previous := p.state.Load()
	next := *previous
	if next.PeerStatus = status; isNewWatch {
		next.heartbeatsFrom = clusterTime.Add(status.RTT)
	}
	next.quietFor = min(clusterTime.Sub(status.LastHeard), clusterTime.Sub(next.heartbeatsFrom))
	if next.hasFailed() {
		if !previous.hasFailed() {
			next.returnDelay = min(max(2*previous.returnDelay, minReturnDelay), maxReturnDelay)
			if now.Sub(previous.failedAt) > failureMemory {
				next.returnDelay = minReturnDelay
			}
		}
		next.failedAt = now
	}
	p.state.Store(&next)
	return status.Silent != previous.Silent || status.Session != previous.Session ||
		next.quietFor > abandonTimeout && previous.quietFor <= abandonTimeout
}

// getPeer returns the peer called name, and keeps its link watched.
func (h *Hub) getPeer(name string) *peer {
	value, found := h.peers.Load(name)
	if !found {
		created := &peer{name: name, now: h.Network.Now, fetchLimiter: rate.NewLimiter(maxFetchRate, maxFetchBurst), subscribers: map[*subscriber]struct{}{}}
		created.onDrop = created.recordDrop
		created.state.Store(&peerState{})
		h.pollPeer(created, true)
		created.usedAt.Store(h.tickCount.Load())
		value, _ = h.peers.LoadOrStore(name, created)
	}
	result := value.(*peer)
	h.touchPeer(result)
	return result
}

func (h *Hub) touchPeer(p *peer) {
	tick := h.tickCount.Load()
	if usedAt := p.usedAt.Load(); usedAt != tick {
		p.usedAt.Store(tick)
		if isIdle(usedAt, tick) {
			h.pollPeer(p, true)
		}
	}
}

func isIdle(usedAt, tick int64) bool { return tick-usedAt > int64(peerIdleTimeout/TickInterval) }

// pollPeers refreshes the peers in use and reports whether any has changed.
func (h *Hub) pollPeers(now time.Time) (hasChanged bool) {
	tick, members := h.tickCount.Load(), h.Directory.Members()
	for _, p := range h.listPeers() {
		if !isIdle(p.usedAt.Load(), tick) {
			hasChanged = h.pollPeer(p, false) || hasChanged
			if node, _ := members.FindNode(p.name); node.Role == cluster.RoleRegional {
				h.detours.observeLink(node.Region, p.state.Load(), now)
			}
		}
	}
	return hasChanged
}

// queueRecord adds a request or a fetch to the next batch for p.
func (h *Hub) queueRecord(p *peer, record interface{ appendTo([]byte) []byte }) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.batch == nil {
		p.batch = []byte{formatVersion}
		h.requestFlush()
	}
	if p.batch = record.appendTo(p.batch); len(p.batch) >= maxBatchBytes {
		h.sendBatch(p)
	}
}

// warmLink asks an upstream node in another site to open its video connection,
// once in each session, so that the first part does not wait for the handshakes.
func (h *Hub) warmLink(p *peer) {
	state := p.state.Load()
	if node, _ := h.Directory.Members().FindNode(p.name); node.Site != h.Self.Site && state.Alive && p.warmSession != state.Session+1 {
		p.warmSession = state.Session + 1
		h.Network.Send(p.name, transport.Message{Kind: h.Tier.getUpstreamKinds().request, Class: transport.Control, Payload: []byte{formatVersion}})
	}
}

// sendBatch requires p.mutex.
func (h *Hub) sendBatch(p *peer) {
	if p.batch != nil {
		now := h.Network.Now()
		h.Network.Send(p.name, transport.Message{
			Kind: h.Tier.getUpstreamKinds().request, Class: transport.Control, Deadline: now.Add(refreshInterval),
			Header: binary.AppendVarint(nil, now.UnixMilli()), Payload: p.batch,
		})
		p.batch = nil
	}
}

func (h *Hub) listPeers() (peers []*peer) {
	for _, value := range h.peers.Range {
		peers = append(peers, value.(*peer))
	}
	slices.SortFunc(peers, func(a, b *peer) int { return cmp.Compare(a.name, b.name) })
	return peers
}

func (h *Hub) requestFlush() {
	if !h.isFlushPending.Swap(true) {
		select {
		case h.flushSignal <- struct{}{}:
		default:
		}
	}
}

// Flush applies the changes of Subscriptions and sends the queued messages. It
// returns at once if there are none.
func (h *Hub) Flush() {
	if !h.isFlushPending.Swap(false) {
		return
	}
	h.mutex.Lock()
	changed := h.changed
	h.changed = nil
	h.mutex.Unlock()
	for _, subscription := range changed {
		target := h.lockStream(subscription.channel, true)
		target.applySubscription(subscription)
		target.mutex.Unlock()
	}
	for _, p := range h.listPeers() {
		p.mutex.Lock()
		h.sendBatch(p)
		p.mutex.Unlock()
	}
}
