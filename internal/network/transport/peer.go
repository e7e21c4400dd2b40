package transport

import (
	"sync"
	"time"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/network/transport/link"
)

// idleTimeout closes a link that carries no messages and that nobody watches.
const idleTimeout = 60 * time.Second

// peer runs the link to one node: its goroutine sends the link's datagrams and runs its timers.
type peer struct {
	transport *Transport
	name      string
	timer     *time.Timer
	// wakeups has room for one, and is cheaper than a timer that expires at once.
	wakeups chan struct{}
	// deliveryMutex keeps the peer's messages in order. It is acquired before mutex, and held while handlers run.
	deliveryMutex sync.Mutex

	mutex      sync.Mutex // guards the fields below
	link       *link.Link
	connection *connection
	dialer     dialState
	calls      map[uint64]*pendingCall
	// members is the membership from which the link's ceiling was set.
	members *cluster.Members
	// wakeAt is when the goroutine runs next, and usedAt the last use by either end.
	wakeAt, usedAt time.Duration
	// connectedAt is when the latest connection was established, even if it has ended.
	connectedAt time.Duration
	// processConnectedAt is when the process of that connection first connected.
	processConnectedAt time.Duration
	// collected is what the metrics have counted.
	collected link.Counters
	isClosed  bool
}

// startPeer requires t.mutex.
func startPeer(t *Transport, name string) *peer {
	now, members := t.clock.Monotonic(), t.directory.Members()
	node, _ := members.FindNode(name)
	p := &peer{
		transport: t, name: name, timer: time.NewTimer(idleTimeout), wakeups: make(chan struct{}, 1),
		calls: map[uint64]*pendingCall{}, wakeAt: now + idleTimeout, usedAt: now, isClosed: t.lifetime.Err() != nil,
	}
	p.link = link.New(now, link.Config{
		Name: name, RoundTrip: members.RoundTrip(t.self.Region, node.Region), FirstSession: t.sequence.Add(1) << 24,
		OverheadBytes: countOverheadBytes(node.PeerAddress), MaxPacketBytes: t.proxy.getPacketLimit(node.Site == t.self.Site),
		IgnoresCongestion: t.testing.IsDisabled(SafeguardRateControl), ClusterTime: t.clock.ToClusterTime, OnDrop: t.handleDrop, LateAudio: &t.lateAudio,
		Destination: link.FindDestination(t.self, node),
	})
	if !p.isClosed {
		t.goroutines.Go(p.run)
	}
	return p
}

// unlock releases p.mutex, and wakes the goroutine earlier if the caller has given it work.
func (p *peer) unlock(now time.Duration) {
	if wakeAt := p.findWakeTime(now); wakeAt < p.wakeAt {
		if p.wakeAt = wakeAt; wakeAt > now {
			p.timer.Reset(wakeAt - now)
		} else {
			select {
			case p.wakeups <- struct{}{}:
			default:
			}
		}
	}
	p.mutex.Unlock()
}

// unlockLazily is unlock for work that can wait for a wake-up within minBatchInterval.
func (p *peer) unlockLazily(now time.Duration) {
	if p.wakeAt > now+minBatchInterval {
		p.unlock(now)
	} else {
		p.mutex.Unlock()
	}
}

// findWakeTime requires p.mutex.
func (p *peer) findWakeTime(now time.Duration) time.Duration {
	return min(p.link.NextWake(now), p.findDialTime(now), p.findCallExpiry(now), p.usedAt+idleTimeout)
}

func (p *peer) run() {
	t := p.transport
	for isOpen := true; isOpen; {
		select {
		case <-p.wakeups:
		case <-p.timer.C:
		case <-t.lifetime.Done():
		}
		p.sendDatagrams()
		isOpen = p.runTimers()
	}
	t.removePeer(p)
}

// runTimers reports whether the peer is still open.
func (p *peer) runTimers() bool {
	t := p.transport
	p.mutex.Lock()
	now := t.clock.Monotonic()
	defer p.unlock(now)
	if len(p.calls) > 0 {
		p.usedAt = now
	}
	if now-p.usedAt >= idleTimeout || t.lifetime.Err() != nil {
		p.isClosed = true
		p.disconnect()
		p.link.Close()
		t.metrics.collect(p)
		return false
	}
	if members := t.directory.Members(); members != p.members {
		p.members = members
		p.link.SetCeiling(findCeiling(members, t.self, p.name))
	}
	if p.connection != nil && !p.link.IsSilent() {
		p.connection.isRedial = false
	}
	if now >= p.findDialTime(now) {
		p.startDial(now)
	}
	p.expireCalls(now)
	p.wakeAt = link.Never
	return true
}

// findCeiling returns the declared backhaul of the site of the node called name, or 0 for no limit.
func findCeiling(members *cluster.Members, self cluster.Node, name string) (bitsPerSecond int64) {
	node, _ := members.FindNode(name)
	if node.Site == self.Site {
		return 0
	}
	for _, neighbor := range members.InSite(node.Role, node.Site) {
		bitsPerSecond += neighbor.Capacity.BackhaulBitsPerSecond
	}
	return bitsPerSecond
}

// getStatus requires p.mutex.
func (p *peer) getStatus(now time.Duration) PeerStatus {
	status := p.link.Status(now)
	status.Alive = status.Alive && (p.connection != nil || p.link.IsNeeded(now))
	return status
}

// connect makes opened the peer's only connection. It requires p.mutex.
func (p *peer) connect(opened *connection, now time.Duration) {
	t := p.transport
	// The peer closes the former connection when it accepts opened, so p.connection may be nil already.
	if p.link.HeardAt() < p.connectedAt && now-p.connectedAt >= redialSilence && opened.remote.Incarnation == p.dialer.lastHello.Incarnation {
		t.warn("a peer accepts TCP connections, but no datagram arrives: open the UDP port of peer_address in both directions", "peer", p.name)
	}
	if p.connection != nil {
		p.disconnect()
	}
	if opened.remote.Incarnation != p.dialer.lastHello.Incarnation {
		p.processConnectedAt = now
	}
	p.connection, p.connectedAt, opened.peer, opened.establishedAt = opened, now, p, now
	p.dialer.failureCount, p.dialer.lastHello = 0, opened.remote
	p.link.Connect(now, opened.remote.Incarnation)
	t.register(opened)
	t.goroutines.Go(func() {
		opened.waitForClose()
		p.closeConnection(opened)
	})
}

// closeConnection ends closing unless it has been replaced.
func (p *peer) closeConnection(closing *connection) {
	p.mutex.Lock()
	defer p.unlock(p.transport.clock.Monotonic())
	if p.connection == closing {
		p.disconnect()
	}
}

// disconnect requires p.mutex.
func (p *peer) disconnect() {
	if p.connection != nil {
		p.transport.unregister(p.connection)
		p.connection = nil
		p.link.Disconnect()
	}
	p.failCalls()
}
