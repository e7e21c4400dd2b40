// Package transport carries messages and calls between nodes in encrypted datagrams, and keeps cluster time.
// It owns the sockets, keys and goroutines. Package link makes the decisions, and docs/reference/links.md describes both.
package transport

import (
	"context"
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/config"
	"github.com/sobel-market/livedge/internal/network/pki"
	"github.com/sobel-market/livedge/internal/network/transport/clock"
	"github.com/sobel-market/livedge/internal/network/transport/link"
)

// SafeguardRateControl is the safeguard of this package that config.Testing can disable.
const SafeguardRateControl = "link_rate_control"

// A message with more than maxLazyPayloadBytes may fill a batch, which is then sent at once.
const maxLazyPayloadBytes = 16 << 10

// The kinds of this package's own messages.
const (
	kindRequest Kind = iota + 1
	kindResponse
	kindCancel
	kindClockRequest
	kindClockResponse
)

// Options are the arguments of New.
type Options struct {
	Self        cluster.Node
	Directory   *cluster.Directory
	Identity    *pki.Identity
	Permissions Permissions
	// Listener is a TCP listener on the port of Self.PeerAddress. New binds the same UDP address, and Run closes both.
	Listener net.Listener
	// DialProxy is empty, socks5://[user[:password]@]host:port or gateway://host.
	// The user defaults to Self.Name. A gateway is dialed on the peer's port.
	// With ?direct=site, peers in the same site are dialed directly.
	DialProxy string
	Testing   config.Testing
	Logger    *slog.Logger
	Metrics   prometheus.Registerer
}

// Transport is a node's endpoint for links to its peers.
type Transport struct {
	self        cluster.Node
	directory   *cluster.Directory
	identity    *pki.Identity
	permissions Permissions
	isVoter     atomic.Pointer[func(name string) bool]
	listener    net.Listener
	sockets     []*socket
	proxy       *proxy
	resolver    resolver
	testing     config.Testing
	logger      *slog.Logger
	metrics     *metrics
	clock       *clock.Clock
	incarnation uint64
	// sequence numbers peers and calls.
	sequence atomic.Uint64
	handlers [math.MaxUint8 + 1]atomic.Pointer[Handler]
	server   callServer
	// calls maps the ID of each call of this node to its *pendingCall.
	calls    sync.Map
	loopback *loopback
	load     loadMonitor
	// lateAudio is shared by all links.
	lateAudio link.LateAudio
	// connections maps the ID in a received datagram to its *connection.
	connections     sync.Map
	connectionCount atomic.Uint32
	// warnings limits the log lines about misconfigured peers, which are dialed again and again.
	warnings rate.Sometimes
	// clusterID is that of Options.Directory at New, when it has only the members file.
	clusterID uint64
	// foreignMembers maps the name of each member whose last dial has reached another cluster to that error.
	foreignMembers sync.Map

	// lifetime ends when Run is told to stop.
	lifetime   context.Context
	stop       context.CancelFunc
	goroutines sync.WaitGroup

	mutex sync.RWMutex // guards peers; never acquired while a peer's mutex is held
	peers map[string]*peer
}

// New returns a transport that accepts connections once Run is called. Set the
// handlers before that: a message without one is dropped.
func New(options Options) (*Transport, error) {
	t := &Transport{
		self: options.Self, directory: options.Directory, identity: options.Identity, permissions: options.Permissions, listener: options.Listener,
		testing: options.Testing, logger: options.Logger, clock: clock.New(), incarnation: rand.Uint64() | 1, clusterID: options.Directory.Members().ClusterID,
		resolver: resolver{lookup: net.DefaultResolver.LookupNetIP}, peers: map[string]*peer{}, warnings: rate.Sometimes{Interval: 10 * time.Second},
	}
	var err error
	if t.proxy, err = parseProxy(options.DialProxy, t.self.Name); err != nil {
		return nil, err
	}
	if t.sockets, err = openSockets(t.listener.Addr().String(), t.logger); err != nil {
		return nil, err
	}
	t.lifetime, t.stop = context.WithCancel(context.Background())
	t.metrics = newMetrics(t, options.Metrics)
	t.loopback = newLoopback(t)
	t.registerCallHandlers()
	t.registerClockHandlers()
	return t, nil
}

// Run serves links until ctx ends, and then closes them.
func (t *Transport) Run(ctx context.Context) error {
	for _, open := range t.sockets {
		t.goroutines.Go(func() { t.readDatagrams(open) })
	}
	t.goroutines.Go(t.acceptConnections)
	t.goroutines.Go(t.loopback.run)
	t.goroutines.Go(t.synchronizeClock)
	t.goroutines.Go(t.monitorAuthorities)
	t.monitorLoad(ctx)
	// No peer starts its goroutine after this.
	t.mutex.Lock()
	t.stop()
	t.mutex.Unlock()
	t.listener.Close()
	closeSockets(t.sockets)
	t.goroutines.Wait()
	return nil
}

func (t *Transport) listPeers() []*peer {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return slices.Collect(maps.Values(t.peers))
}

func (t *Transport) removePeer(closed *peer) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.peers[closed.name] == closed {
		delete(t.peers, closed.name)
	}
}

// lockPeer returns the peer called name with its mutex held, and creates it if
// necessary. The peer is closed only if the transport has stopped.
func (t *Transport) lockPeer(name string) (p *peer, now time.Duration) {
	for {
		t.mutex.RLock()
		p = t.peers[name]
		t.mutex.RUnlock()
		if p == nil {
			t.mutex.Lock()
			if p = t.peers[name]; p == nil {
				p = startPeer(t, name)
				t.peers[name] = p
			}
			t.mutex.Unlock()
		}
		p.mutex.Lock()
		if !p.isClosed || t.lifetime.Err() != nil {
			p.usedAt = t.clock.Monotonic()
			return p, p.usedAt
		}
		p.mutex.Unlock()
		t.removePeer(p)
	}
}

// Offer counts message as demand on the link to peer, which may be this node, and queues it if the
// link admits its priority (see link.Link.Offer). Otherwise it returns false, and does not call OnDrop. It never blocks.
func (t *Transport) Offer(peer string, message Message) bool {
	if peer == t.self.Name {
		t.loopback.push(message)
		return true
	}
	p, now := t.lockPeer(peer)
	if len(message.Payload) <= maxLazyPayloadBytes {
		defer p.unlockLazily(now)
	} else {
		defer p.unlock(now)
	}
	if p.isClosed {
		t.handleDrop(&message, link.DropConnection)
		return true
	}
	return p.link.Offer(now, message)
}

// Send is Offer for a caller that treats a refusal as a drop.
func (t *Transport) Send(peer string, message Message) {
	if !t.Offer(peer, message) {
		t.handleDrop(&message, link.DropShed)
	}
}

// ReportDemand counts byteCount bytes that the caller withholds, for example until the next
// keyframe, as demand on the link to peer. It reports whether priority is inside the link's cutoff.
func (t *Transport) ReportDemand(peer string, priority Priority, byteCount int) bool {
	if peer == t.self.Name {
		return true
	}
	p, now := t.lockPeer(peer)
	defer p.unlockLazily(now)
	return p.link.ReportDemand(now, priority, byteCount)
}

func (t *Transport) handleDrop(message *Message, reason link.DropReason) {
	t.metrics.drops.WithLabelValues(message.Class.String(), string(reason)).Inc()
	if message.OnDrop != nil {
		go message.OnDrop()
	}
}

// Handle sets the handler of kind.
func (t *Transport) Handle(kind Kind, handler Handler) { t.handlers[kind].Store(&handler) }

func (t *Transport) deliver(from string, delivery link.Delivery) {
	if handler := t.handlers[delivery.Kind].Load(); handler != nil && t.authorizeMessage(from, delivery.Kind) {
		(*handler)(from, delivery.Header, delivery.Payload)
	}
}

// Peer returns the status of the link to name, and dials it if necessary. The
// caller is watching the peer: for 3 s after each call, heartbeats are fast
// enough to detect silence in about 350 ms. A removed node is silent, since its messages are refused.
func (t *Transport) Peer(name string) PeerStatus {
	if name == t.self.Name {
		return t.loopback.getStatus()
	} else if t.directory.Members().IsRemoved(name) {
		return PeerStatus{Name: name, Silent: true}
	}
	p, now := t.lockPeer(name)
	defer p.unlock(now)
	p.link.Watch(now)
	return p.getStatus(now)
}

// Peers returns the status of every open link, and has no side effects.
func (t *Transport) Peers() []PeerStatus {
	var statuses []PeerStatus
	for _, p := range t.listPeers() {
		p.mutex.Lock()
		statuses = append(statuses, p.getStatus(t.clock.Monotonic()))
		p.mutex.Unlock()
	}
	return statuses
}

// Now returns cluster time.
func (t *Transport) Now() time.Time { return t.clock.Now() }
