package distribution

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/config"
	"github.com/sobel-market/livedge/internal/control/plan"
	"github.com/sobel-market/livedge/internal/network/transport"
	"github.com/sobel-market/livedge/internal/node/service"
	"github.com/sobel-market/livedge/internal/system/periodic"
)

const (
	// TickInterval is the period of Hub.Tick.
	TickInterval = 50 * time.Millisecond
	// flushInterval is the least time between two flushes, in which a busy hub fills its batches.
	flushInterval = 2 * time.Millisecond
)

// Tier is a hub's position in the distribution tree.
type Tier string

// The tiers, in the order in which a part passes them.
const (
	// TierReplica has no upstream: its parts come from the node's replica.
	TierReplica Tier = "replica"
	// TierRelay subscribes at replicas and serves edge sites.
	TierRelay Tier = "relay"
	// TierEdge subscribes at a relay or inside its site, and serves a Sink and its site.
	TierEdge Tier = "edge"
)

// kinds are the message kinds of one hop. A regional node runs two hubs, so the
// hop between them has its own.
type kinds struct{ request, item transport.Kind }

var replicaKinds, relayKinds = kinds{64, 65}, kinds{66, 67}

func (t Tier) getUpstreamKinds() kinds {
	if t == TierRelay {
		return replicaKinds
	}
	return relayKinds
}

func (t Tier) getDownstreamKinds() kinds {
	if t == TierReplica {
		return replicaKinds
	}
	return relayKinds
}

// Network is the part of transport.Transport that a hub uses.
type Network interface {
	Send(peer string, message transport.Message)
	Offer(peer string, message transport.Message) bool
	ReportDemand(peer string, priority transport.Priority, byteCount int) bool
	Handle(kind transport.Kind, handler transport.Handler)
	Peer(name string) transport.PeerStatus
	GetLag() time.Duration
	Now() time.Time
}

// Options are the dependencies of a Hub.
type Options struct {
	Tier      Tier
	Self      cluster.Node
	Config    config.Node
	Network   Network
	Directory *cluster.Directory
	Logger    *slog.Logger
	Metrics   prometheus.Registerer
	// GetPlan returns the placements in force. Only TierEdge calls it.
	GetPlan func() *plan.Plan
	// LocalRelay is the node's hub of TierRelay, for TierReplica. Without it, items reach that hub through Network.
	LocalRelay *Hub
}

// NewOptions returns the options of a hub of tier on the node of env.
func NewOptions(env *service.Environment, tier Tier) Options {
	return Options{
		Tier: tier, Self: env.Self, Config: env.Config, Network: env.Transport,
		Directory: env.Directory, Logger: env.Logger, Metrics: env.Metrics,
	}
}

// change is work for a stream: a changed Subscription, or a chunkMessage that the link has dropped.
type change interface{ apply() }

// Hub is one tier of the distribution tree on one node.
type Hub struct {
	Options
	metrics      *metrics
	router       router
	peers        peerSet
	standbys     standbySet
	probeBudgets probeBudgets
	// failoverLimiter limits the route changes that have no probe.
	failoverLimiter *rate.Limiter
	entryLimiter    plan.EntryLimiter
	// warmUpCount is the number of placement moves in progress.
	warmUpCount       atomic.Int64
	subscriptionCount atomic.Int64
	newDemandCount    atomic.Uint64
	isDraining        atomic.Bool
	// isIsolated is set while the hub watches other regional nodes and all of them are silent.
	isIsolated atomic.Bool
	// isBacklogged is set while the node waits for the CPU, or every path from another
	// site has a queue. Lateness then says nothing about other nodes. isImpaired
	// is set once that has lasted for confirmationTime, and subscribers are told.
	isBacklogged, isImpaired atomic.Bool
	// isBackhaulFull is set while a regional node has recently shed video towards this node.
	isBackhaulFull atomic.Bool
	// shouldWakeAll makes the next tick maintain every stream.
	shouldWakeAll atomic.Bool

	// changes come from callers that may hold a lock, and so cannot lock a stream.
	changes        workQueue[change]
	unflushedPeers workQueue[*peer]

	// Only Tick uses these: what the streams last saw of the directory and the plan, and where a tick starts.
	members   *cluster.Members
	cursor    cluster.Cursor
	plan      *plan.Plan
	tickCount int

	mutex   sync.RWMutex // guards the fields below
	streams map[string]*stream
	// streamList has the values of streams, oldest first. Its elements are never overwritten.
	streamList []*stream
}

// NewHub returns a hub that handles its messages on options.Network.
func NewHub(options Options) (*Hub, error) {
	hub := &Hub{
		Options:         options,
		router:          router{tier: options.Tier, self: options.Self, directory: options.Directory},
		failoverLimiter: rate.NewLimiter(failoverRate, 2*failoverRate/int(time.Second/TickInterval)),
		streams:         map[string]*stream{},
	}
	hub.peers.hub, hub.standbys.hub = hub, hub
	hub.changes.signal, hub.unflushedPeers.signal = make(chan struct{}, 1), make(chan struct{}, 1)
	var err error
	if hub.metrics, err = newMetrics(options.Metrics, options.Tier); err != nil {
		return nil, err
	}
	options.Network.Handle(options.Tier.getDownstreamKinds().request, hub.handleRequests)
	if options.Tier != TierReplica {
		options.Network.Handle(options.Tier.getUpstreamKinds().item, hub.handleItems)
	}
	return hub, nil
}

// Run calls Tick every TickInterval, and does the work of Flush as it arises, until ctx ends.
func (h *Hub) Run(ctx context.Context) error {
	var group sync.WaitGroup
	group.Go(func() { h.changes.run(ctx, 0, change.apply) })
	group.Go(func() { h.unflushedPeers.run(ctx, flushInterval, (*peer).flush) })
	periodic.Run(ctx, TickInterval, h.Tick)
	group.Wait()
	return nil
}

// Flush applies the queued changes and sends the queued messages. It
// returns at once if there are none. A simulation calls it in place of Run.
func (h *Hub) Flush() {
	h.changes.process(change.apply)
	h.unflushedPeers.process((*peer).flush)
}

// Tick evaluates the peers, renews leases, and maintains the streams whose timer
// has expired. A stream that receives its parts in time from its first candidate
// has none. Calls must not be concurrent.
func (h *Hub) Tick() {
	now := h.Network.Now()
	h.followDirectory(now)
	h.standbys.refresh(now)
	h.peers.poll(now)
	shouldWakeAll := h.shouldWakeAll.Swap(false)
	if h.Tier == TierEdge {
		if current := h.GetPlan(); current != h.plan {
			h.plan, shouldWakeAll = current, true
		}
	}
	streams, hasRemoved := h.listStreams(), false
	// The start rotates, so that no stream is always the first to ask for a budget.
	h.tickCount++
	for position := range streams {
		s := streams[(position+h.tickCount)%len(streams)]
		if shouldWakeAll || s.wakeAt.Load() <= now.UnixNano() {
			s.lock(now)
			s.maintain()
			hasRemoved = hasRemoved || s.isRemoved
			s.mutex.Unlock()
		}
	}
	if hasRemoved {
		h.mutex.Lock()
		// Only this goroutine writes isRemoved.
		h.streamList = slices.DeleteFunc(slices.Clone(h.streamList), func(s *stream) bool { return s.isRemoved })
		h.mutex.Unlock()
	}
	h.metrics.streams.Set(float64(len(streams)))
}

// followDirectory passes the directory's changes to the standbys and to the streams that they concern.
func (h *Hub) followDirectory(now time.Time) {
	if members := h.Directory.Members(); members != h.members {
		h.members = members
		h.standbys.reset(members)
		h.shouldWakeAll.Store(true)
	}
	for _, channel := range h.readChanges(&h.standbys.cursor) {
		h.standbys.addChannel(h.members, channel)
	}
	for _, channel := range h.readChanges(&h.cursor) {
		if s := h.lockStream([]byte(channel.ID), now); s != nil {
			for _, sub := range s.subscribers {
				sub.updateShedKey()
			}
			s.wake()
			s.mutex.Unlock()
		}
	}
}

// readChanges returns the next page of changed channels after cursor, ordered by ID, and advances cursor.
func (h *Hub) readChanges(cursor *cluster.Cursor) []*cluster.Channel {
	if !cursor.HasMore() && cursor.Revision == h.Directory.Revision() {
		return nil
	}
	page := h.Directory.ReadPage(*cursor)
	*cursor = page.Next
	slices.SortFunc(page.Update.Channels, func(a, b *cluster.Channel) int { return cmp.Compare(a.ID, b.ID) })
	return page.Update.Channels
}

// Drain asks every subscriber to move to another node, and serves it until it
// has. It returns when no subscriber is left or when ctx ends.
func (h *Hub) Drain(ctx context.Context) {
	h.isDraining.Store(true)
	isNeeded := func(s *stream) bool {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		return slices.ContainsFunc(s.subscribers, func(sub *subscriber) bool { return sub.mode == modeFull })
	}
	for slices.ContainsFunc(h.listStreams(), isNeeded) && ctx.Err() == nil {
		time.Sleep(TickInterval)
	}
}

// IsUpstreamReachable reports whether some regional node that the hub watches is neither silent nor, for an edge, cut off itself.
func (h *Hub) IsUpstreamReachable() bool { return !h.isIsolated.Load() }

func (h *Hub) listStreams() []*stream {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	return h.streamList
}

// lockStream returns the stream of channel, locked, or nil if there is none.
func (h *Hub) lockStream(channel []byte, now time.Time) *stream {
	h.mutex.RLock()
	s := h.streams[string(channel)]
	h.mutex.RUnlock()
	if s == nil {
		return nil
	}
	if s.lock(now); s.isRemoved {
		s.mutex.Unlock()
		return nil
	}
	return s
}

// ensureStream returns the stream of channel, locked, and creates it if necessary.
func (h *Hub) ensureStream(channel string, now time.Time) *stream {
	for {
		if s := h.lockStream([]byte(channel), now); s != nil {
			return s
		}
		h.mutex.Lock()
		if h.streams[channel] == nil {
			h.streams[channel] = newStream(h, channel, now)
			h.streamList = append(h.streamList, h.streams[channel])
		}
		h.mutex.Unlock()
	}
}

func (h *Hub) handleItems(from string, header, payload []byte) {
	now := h.Network.Now()
	p := h.peers.ensure(from)
	err := decodeItems(header, payload, now, func(received item) { h.receiveItem(p, &received, now) })
	if err != nil {
		h.reportInvalid(from, err)
	}
}

func (h *Hub) receiveItem(from *peer, received *item, now time.Time) {
	h.metrics.receivedBytes[received.itemType].Add(float64(received.size))
	if received.itemType == itemStatus {
		from.receiveStatus(received, now)
	} else if s := h.lockStream(received.channel, now); s != nil {
		defer s.mutex.Unlock()
		s.receiveItem(from, received)
	}
}

func (h *Hub) handleRequests(from string, header, _ []byte) {
	if len(header) == 0 {
		return // The message only keeps the link open.
	}
	now := h.Network.Now()
	p := h.peers.ensure(from)
	err := decodeRequests(header, func(position leasePosition) bool { return p.acceptBatch(position, now) }, func(r *request) {
		s := h.ensureStream(r.channel, now)
		defer s.mutex.Unlock()
		s.endDormancy()
		s.receiveRequest(p, r)
	}, func(f *fetch) {
		if s := h.lockStream([]byte(f.Channel), now); s != nil {
			defer s.mutex.Unlock()
			s.endDormancy()
			s.answerFetch(p, f)
		}
	})
	if err != nil {
		h.reportInvalid(from, err)
	}
}

// reportInvalid counts a message or a part that cannot be processed.
func (h *Hub) reportInvalid(origin string, err error) {
	h.metrics.invalid.Inc()
	h.metrics.invalidLog.Do(func() {
		h.Logger.Warn("dropped invalid distribution data", "tier", h.Tier, "from", origin, "error", err)
	})
}
