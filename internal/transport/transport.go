// Package transport carries messages and calls between nodes over TCP with
// mutual TLS, schedules them by priority, and keeps cluster time.
// docs/links.md describes the design and the wire format.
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

	"github.com/sobel-market/livedge/internal/cluster"
	"github.com/sobel-market/livedge/internal/config"
	"github.com/sobel-market/livedge/internal/periodic"
	"github.com/sobel-market/livedge/internal/pki"
	"github.com/sobel-market/livedge/internal/transport/clock"
)

// The safeguards of this package that config.Testing can disable.
const (
	SafeguardRateControl      = "link_rate_control"
	SafeguardBacklogReset     = "link_backlog_reset"
	SafeguardAudioDuplication = "link_audio_duplication"
	SafeguardVideoPool        = "link_video_pool"
)

const (
	// tickInterval is the resolution of the links' timers.
	tickInterval = 50 * time.Millisecond
	// overloadMemory is how long one late tick counts as a shortage of CPU.
	overloadMemory = 2 * time.Second
)

// Options are the arguments of New.
type Options struct {
	Self      cluster.Node
	Directory *cluster.Directory
	Identity  *pki.Identity
	// Listener is a TCP listener on the port of Self.PeerAddress. Run closes it.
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
	listener    net.Listener
	proxy       proxySettings
	testing     config.Testing
	logger      *slog.Logger
	metrics     *metrics
	clock       *clock.Clock
	incarnation uint64
	// sequence numbers sessions and calls.
	sequence atomic.Uint64
	handlers [math.MaxUint8 + 1]atomic.Pointer[Handler]
	server   callServer
	// loopback queues the messages that the node sends to itself.
	loopback        *link
	warnOnce        sync.Once
	overloadedUntil atomic.Int64
	narrowPeers     narrowPeers
	batchGrid       batchGrid

	// lifetime ends when Run is told to stop.
	lifetime   context.Context
	stop       context.CancelFunc
	goroutines sync.WaitGroup

	mutex sync.RWMutex // guards links; never acquired while a link's mutex is held
	links map[string]*link
}

// New returns a transport that accepts connections once Run is called. Set the
// handlers before that: a message without one is dropped.
func New(options Options) (*Transport, error) {
	t := &Transport{
		self: options.Self, directory: options.Directory, identity: options.Identity, listener: options.Listener,
		testing: options.Testing, logger: options.Logger, clock: clock.New(), incarnation: rand.Uint64() | 1,
		links: map[string]*link{},
	}
	var err error
	if t.proxy, err = parseProxy(options.DialProxy, t.self.Name); err != nil {
		return nil, err
	}
	t.lifetime, t.stop = context.WithCancel(context.Background())
	t.metrics = newMetrics(t, options.Metrics)
	t.loopback = newLink(t, t.self.Name)
	t.registerCallHandlers()
	return t, nil
}

// Run serves links until ctx ends, and then closes them.
func (t *Transport) Run(ctx context.Context) error {
	t.goroutines.Go(t.acceptConnections)
	t.goroutines.Go(t.deliverLoopback)
	t.goroutines.Go(t.synchronizeClock)
	t.runTimers(ctx)
	t.stop()
	t.listener.Close()
	for _, l := range append(t.listLinks(), t.loopback) {
		l.mutex.Lock()
		l.close()
		l.ready[laneControl].Broadcast()
		l.mutex.Unlock()
	}
	t.goroutines.Wait()
	return nil
}

func (t *Transport) runTimers(ctx context.Context) {
	previous := t.clock.Monotonic()
	periodic.Run(ctx, tickInterval, func() {
		now := t.clock.Monotonic()
		// After a pause of this process, the peers' messages are still in the socket buffers.
		paused := now-previous > 3*tickInterval
		if now-previous > tickInterval*3/2 {
			t.overloadedUntil.Store(int64(now + overloadMemory))
		}
		previous = now
		t.batchGrid.update(now)
		for _, l := range t.listLinks() {
			if !paused && l.isResting(now) {
				continue
			}
			l.mutex.Lock()
			if paused {
				l.detector.postpone(now + tickInterval)
			}
			l.tick(t.clock.Monotonic())
			l.updateRest(now)
			closed := l.closed
			l.mutex.Unlock()
			if closed {
				t.removeLink(l)
			}
		}
	})
}

// isOverloaded reports that this process has recently waited for the CPU. That
// delays messages as loss does, but further connections would make it worse.
func (t *Transport) isOverloaded(now time.Duration) bool {
	return int64(now) < t.overloadedUntil.Load()
}

func (t *Transport) listLinks() []*link {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return slices.AppendSeq(make([]*link, 0, len(t.links)+1), maps.Values(t.links))
}

func (t *Transport) removeLink(closed *link) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.links[closed.name] == closed {
		delete(t.links, closed.name)
	}
}

// lockLink returns the link to peer with its mutex held, and creates it if
// necessary. The link is closed only if the transport has stopped.
func (t *Transport) lockLink(peer string) *link {
	if peer == t.self.Name {
		t.loopback.mutex.Lock()
		return t.loopback
	}
	for {
		t.mutex.RLock()
		l := t.links[peer]
		t.mutex.RUnlock()
		if l == nil {
			t.mutex.Lock()
			if l = t.links[peer]; l == nil {
				l = newLink(t, peer)
				l.closed = t.lifetime.Err() != nil
				t.links[peer] = l
			}
			t.mutex.Unlock()
		}
		l.mutex.Lock()
		if !l.closed || t.lifetime.Err() != nil {
			return l
		}
		l.mutex.Unlock()
		t.removeLink(l)
	}
}

// Send queues message for peer, which may be this node. It never blocks.
func (t *Transport) Send(peer string, message Message) {
	l := t.lockLink(peer)
	defer l.mutex.Unlock()
	l.enqueue(t.newItem(message))
}

func (t *Transport) newItem(message Message) item {
	now := t.clock.Monotonic()
	queued := item{
		frame: frame{message.Kind, message.Header, message.Payload}, class: message.Class, shedOrder: uint32(message.ShedRank)<<16 | uint32(message.ShedKey),
		queuedAt: now, deadline: now + maxQueueTime[message.Class], onDrop: message.OnDrop,
	}
	if !message.Deadline.IsZero() {
		if remaining := message.Deadline.Sub(t.clock.ToClusterTime(now)); remaining < maxQueueTime[message.Class] {
			queued.deadline, queued.hasDeadline = now+remaining, true
		}
	}
	return queued
}

// Handle sets the handler of kind.
func (t *Transport) Handle(kind Kind, handler Handler) { t.handlers[kind].Store(&handler) }

func (t *Transport) deliver(from string, received frame) {
	if handler := t.handlers[received.kind].Load(); handler != nil {
		(*handler)(from, received.header, received.payload)
	}
}

// deliverLoopback delivers the node's messages to itself, all classes in the order sent.
func (t *Transport) deliverLoopback() {
	l := t.loopback
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for !l.closed {
		if l.queues[laneControl].isEmpty() {
			l.ready[laneControl].Wait()
			continue
		}
		next := l.queues[laneControl].pop()
		if next.isExpired(t.clock.Monotonic()) {
			l.drop(&next, dropExpired)
			continue
		}
		l.mutex.Unlock()
		t.deliver(l.name, next.frame)
		l.mutex.Lock()
	}
}

// Peer returns the status of the link to name, and dials it if necessary. The
// caller is watching the peer: for 3 s after each call, heartbeats are fast
// enough to detect silence in about 350 ms.
func (t *Transport) Peer(name string) PeerStatus {
	l := t.lockLink(name)
	defer l.mutex.Unlock()
	if l == t.loopback {
		status := l.getStatus()
		status.Alive, status.Incarnation, status.LastHeard = true, t.incarnation, t.Now()
		return status
	}
	l.watch(t.clock.Monotonic())
	return l.getStatus()
}

// Peers returns the status of every open link, and has no side effects.
func (t *Transport) Peers() []PeerStatus {
	var statuses []PeerStatus
	for _, l := range t.listLinks() {
		l.mutex.Lock()
		statuses = append(statuses, l.getStatus())
		l.mutex.Unlock()
	}
	return statuses
}

// Now returns cluster time.
func (t *Transport) Now() time.Time { return t.clock.Now() }
