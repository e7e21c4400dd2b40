package distribution

import (
	"cmp"
	"context"
	"encoding/binary"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/sobel-market/livedge/internal/cluster"
	"github.com/sobel-market/livedge/internal/config"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/node/service"
	"github.com/sobel-market/livedge/internal/periodic"
	"github.com/sobel-market/livedge/internal/plan"
	"github.com/sobel-market/livedge/internal/transport"
)

const (
	// TickInterval is the period of failure detection. Streams are maintained
	// at every second tick, and at once when a peer fails.
	TickInterval = 50 * time.Millisecond
	// A tick that is maxTickDelay late marks the node as overloaded for overloadMemory.
	maxTickDelay   = 200 * time.Millisecond
	overloadMemory = 2 * time.Second
	// refreshInterval is the period at which subscriptions are repeated.
	refreshInterval = time.Second
	// subscriberTimeout ends a subscription that is not repeated.
	subscriberTimeout = 3500 * time.Millisecond
	// silentSubscriberTimeout applies to a silent peer, which gets no video. If it still
	// gets the audio, its viewers stay until the subscription ends.
	silentSubscriberTimeout = 2200 * time.Millisecond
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
	Handle(kind transport.Kind, handler transport.Handler)
	Peer(name string) transport.PeerStatus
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
}

// NewOptions returns the options of a hub of tier on the node of env.
func NewOptions(env *service.Environment, tier Tier) Options {
	return Options{
		Tier: tier, Self: env.Self, Config: env.Config, Network: env.Transport,
		Directory: env.Directory, Logger: env.Logger, Metrics: env.Metrics,
	}
}

// Hub is one tier of the distribution tree on one node.
type Hub struct {
	Options
	metrics     *metrics
	router      router
	standbys    standbySet
	fetchBudget fetchBudget
	detours     detourGuard
	// backhaulBytes were received from relays since the last refresh.
	backhaulBytes atomic.Int64
	// routeLimiter limits the route changes that no failure forces.
	routeLimiter *rate.Limiter
	entryLimiter plan.EntryLimiter
	// backlogProbeLimiter limits the probes of streams whose relay has a backlog.
	backlogProbeLimiter *rate.Limiter
	// warmUpCount is the number of placement moves in progress.
	warmUpCount       atomic.Int64
	tickCount         atomic.Int64
	subscriptionCount atomic.Int64
	// overloadedUntil is a tick count. tickedAt is the time of the last tick, which only Run uses.
	overloadedUntil atomic.Int64
	tickedAt        time.Time
	isDraining      atomic.Bool
	isFlushPending  atomic.Bool
	sourceCount     atomic.Uint64
	flushSignal     chan struct{}
	peers           sync.Map // node name to *peer

	mutex   sync.RWMutex // guards streams and changed
	changed []*Subscription
	streams map[string]*stream
}

// NewHub returns a hub that handles its messages on options.Network.
func NewHub(options Options) (*Hub, error) {
	hub := &Hub{
		Options:             options,
		routeLimiter:        rate.NewLimiter(minRouteChangeRate, minRouteChangeRate),
		backlogProbeLimiter: rate.NewLimiter(backlogProbeRate, backlogProbeRate),
		flushSignal:         make(chan struct{}, 1),
		streams:             map[string]*stream{},
	}
	hub.router = router{tier: options.Tier, self: options.Self, directory: options.Directory}
	var err error
	if hub.metrics, err = newMetrics(options.Metrics, options.Tier); err != nil {
		return nil, err
	}
	options.Network.Handle(options.Tier.getDownstreamKinds().request, hub.handleBatch)
	if options.Tier != TierReplica {
		options.Network.Handle(options.Tier.getUpstreamKinds().item, hub.handleItem)
	}
	return hub, nil
}

// Run maintains subscriptions, routes and repairs until ctx ends.
func (h *Hub) Run(ctx context.Context) error {
	// A flush waits for a tick in progress, whose requests then leave in one batch.
	var tickMutex sync.Mutex
	var ticks sync.WaitGroup
	defer ticks.Wait()
	ticks.Go(func() {
		periodic.Run(ctx, TickInterval, func() {
			tickMutex.Lock()
			defer tickMutex.Unlock()
			h.Tick()
		})
	})
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-h.flushSignal:
			tickMutex.Lock()
			h.Flush()
			tickMutex.Unlock()
		}
	}
}

// Tick runs the hub's timers. Run calls it every TickInterval, and Flush when
// there is work for it. A simulation calls both itself, never concurrently.
func (h *Hub) Tick() {
	now := h.Network.Now()
	tick := h.tickCount.Add(1)
	if tick > 1 && now.Sub(h.tickedAt) > TickInterval+maxTickDelay {
		h.overloadedUntil.Store(tick + int64(overloadMemory/TickInterval))
	}
	h.tickedAt = now
	isRefresh := tick%int64(refreshInterval/TickInterval) == 2
	if isRefresh {
		h.refreshStandbys()
	}
	if hasPeerChanged := h.pollPeers(now); !hasPeerChanged && tick%2 != 0 {
		return
	}
	streams := h.listStreams()
	for _, s := range streams {
		s.mutex.Lock()
		s.maintain(now, isRefresh)
		s.mutex.Unlock()
	}
	for _, p := range h.listPeers() {
		h.allocateLink(p)
	}
	if isRefresh {
		self, _ := h.Directory.Members().FindNode(h.Self.Name)
		declared, bitsPerSecond := float64(self.Capacity.BackhaulBitsPerSecond), 8*float64(h.backhaulBytes.Swap(0))/refreshInterval.Seconds()
		h.detours.renew(declared > 0 && bitsPerSecond > fullBackhaulShare*declared)
		h.metrics.streams.Set(float64(len(streams)))
		h.routeLimiter.SetLimit(max(minRouteChangeRate, routeChangeShare*rate.Limit(len(streams))))
	}
}

// isOverloaded reports whether the node has lately waited for the CPU. Its
// measurements of other nodes then show its own delay, and a change of route
// would only add work.
func (h *Hub) isOverloaded() bool { return h.tickCount.Load() < h.overloadedUntil.Load() }

// Drain asks every subscriber to move to another node, and serves it until it
// has. It returns when no subscriber is left or when ctx ends.
func (h *Hub) Drain(ctx context.Context) {
	h.isDraining.Store(true)
	ticker := time.NewTicker(2 * TickInterval)
	defer ticker.Stop()
	for {
		isNeeded := false
		for _, s := range h.listStreams() {
			s.mutex.Lock()
			for _, sub := range s.subscribers {
				isNeeded = isNeeded || sub.mode == modeFull
				s.sendRedirect(sub, "", 0)
			}
			s.mutex.Unlock()
		}
		if !isNeeded {
			return
		}
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
	}
}

// IsUpstreamReachable reports whether some regional node that the hub watches is not silent.
func (h *Hub) IsUpstreamReachable() bool {
	tick, members := h.tickCount.Load(), h.Directory.Members()
	for _, p := range h.listPeers() {
		if node, _ := members.FindNode(p.name); node.Role == cluster.RoleRegional && !isIdle(p.usedAt.Load(), tick) {
			if state := p.state.Load(); !state.Silent || h.Network.Now().Sub(state.LastHeard) < time.Second {
				return true
			}
		}
	}
	return tick < 2
}

func (h *Hub) listStreams() []*stream {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	return slices.SortedFunc(maps.Values(h.streams), func(a, b *stream) int { return cmp.Compare(a.channel, b.channel) })
}

// lockStream returns the stream of channel, locked. If there is none, it
// creates one if shouldCreate is set, and otherwise returns nil.
func (h *Hub) lockStream(channel string, shouldCreate bool) *stream {
	for {
		h.mutex.RLock()
		s := h.streams[channel]
		h.mutex.RUnlock()
		if s == nil {
			if !shouldCreate {
				return nil
			}
			h.mutex.Lock()
			if s = h.streams[channel]; s == nil {
				s = newStream(h, channel)
				h.streams[channel] = s
			}
			h.mutex.Unlock()
		}
		if s.mutex.Lock(); !s.isRemoved {
			return s
		}
		s.mutex.Unlock()
	}
}

func (h *Hub) handleItem(from string, header, payload []byte) {
	if len(header) == 0 {
		return
	}
	received, err := decodeItem(header)
	if err != nil {
		h.reportInvalid(from, err)
		return
	}
	if s := h.lockStream(received.Channel, false); s != nil {
		defer s.mutex.Unlock()
		s.receiveItem(from, &received, payload, len(header)+len(payload))
	}
}

func (h *Hub) handleBatch(from string, header, batch []byte) {
	if len(batch) == 1 {
		// An empty batch is a warm-up: the answer makes the transport dial its video connection.
		h.Network.Send(from, transport.Message{Kind: h.Tier.getDownstreamKinds().item, Class: transport.Video})
		return
	}
	p := h.getPeer(from)
	sentAt, _ := binary.Varint(header)
	isStale := h.Network.Now().Sub(time.UnixMilli(sentAt)) > outageThreshold
	err := decodeBatch(batch, func(r *request) {
		if isStale {
			r.dropVideoPositions()
		}
		if s := h.lockStream(r.channel, r.mode != modeClosed); s != nil {
			defer s.mutex.Unlock()
			s.receiveRequest(p, r)
		}
	}, func(f *fetch) {
		if s := h.lockStream(f.Channel, false); s != nil {
			defer s.mutex.Unlock()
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

// OnPrefix implements replica.Observer for TierReplica.
func (h *Hub) OnPrefix(key media.PartKey, epoch uint64, prefix []byte) {
	h.updateRow(key, func(s *stream, r *row) { s.putPrefix(r, key.Track, epoch, prefix) })
}

// OnPart implements replica.Observer for TierReplica.
func (h *Hub) OnPart(part media.Part, epoch uint64) {
	received := item{PartKey: media.PartKey{Track: part.Track}, hash: media.HashPayload(part.Payload), epoch: epoch}
	h.updateRow(part.PartKey, func(s *stream, r *row) {
		if part.Track == media.TrackIndex {
			r.announcedAt = h.Network.Now()
		}
		s.putPart(r, &received, part.Payload)
	})
}

// OnSaved implements replica.Observer for TierReplica.
func (h *Hub) OnSaved(notice media.SaveNotice) {
	h.updateRow(notice.PartKey, func(s *stream, r *row) {
		r.ensureSlot(notice.Track).putNotice(notice.Hash, nil)
		s.settleSlot(r, notice.Track, false)
	})
}

// updateRow calls update unless key is not for live viewers: late audio, or a
// part that has left the window.
func (h *Hub) updateRow(key media.PartKey, update func(*stream, *row)) {
	if key.Track != media.TrackIndex && !key.Track.IsVideo() {
		return
	}
	s := h.lockStream(key.Channel, true)
	defer s.mutex.Unlock()
	if r := s.ensureRow(fromMediaIndex(key.Index)); r != nil {
		update(s, r)
	}
}
