// Package edge serves channels to viewers, as LL-HLS and as push streams.
//
// Each watched channel keeps a window of recent parts in memory and publishes
// an immutable view of it. A request reads the view without a lock, and either
// responds with shared buffers or waits for the channel's next broadcast.
package edge

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/sobel-market/livedge/internal/control/auth"
	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/delivery/admission"
	"github.com/sobel-market/livedge/internal/delivery/httpserver"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/node/feed"
	"github.com/sobel-market/livedge/internal/node/ingest"
	"github.com/sobel-market/livedge/internal/node/planclient"
	"github.com/sobel-market/livedge/internal/node/replica"
	"github.com/sobel-market/livedge/internal/node/service"
	"github.com/sobel-market/livedge/internal/node/shows"
	"github.com/sobel-market/livedge/internal/protocol/hls"
	"github.com/sobel-market/livedge/internal/system/bytecache"
	"github.com/sobel-market/livedge/internal/system/periodic"
	"github.com/sobel-market/livedge/player"
)

const (
	// SafeguardPlaylistFreshness names the rule that a playlist is never cached
	// by time. Without it, a playlist is renewed once a second and never expires.
	SafeguardPlaylistFreshness = "playlist_freshness"
	// SafeguardWriteCoalescing names the short wait of audio for its video.
	SafeguardWriteCoalescing = "write_coalescing"

	// drainTimeout is how long Drain lets viewers move by themselves.
	drainTimeout = 3 * time.Second
)

// source is the part of feed.Service that the edge uses.
type source interface {
	subscribe(channel string, sink feed.Sink) subscription
	IsUpstreamReachable() bool
	FindSiteOwner(channel string) string
}

// subscription is the part of feed.Subscription that the edge uses.
type subscription interface {
	SetDemand(feed.Demand)
	Backfill(track media.Track, fromIndex uint64)
	Available() media.TrackSet
	Reachable() media.TrackSet
	GroupLength() time.Duration
	Close()
}

type feedSource struct{ *feed.Service }

func (f feedSource) subscribe(channel string, sink feed.Sink) subscription {
	return f.Subscribe(channel, sink)
}

// Service is the viewer-facing side of an edge node.
type Service struct {
	env           *service.Environment
	source        source
	plans         *planclient.Client
	now           func() time.Time
	limits        ageLimits
	playbackKeys  *auth.Secrets
	listeners     []httpserver.Listener
	metrics       *metrics
	admission     *admitter
	assets        assets
	replays       *replayServer
	audience      audienceReporter
	cookies       *cookieTable
	computeBudget computeBudget
	// eventPages has encoded pages of missed events, which viewers request together after an outage.
	eventPages *bytecache.Cache[[]byte]
	// takePeriodicViewerSample runs every viewerSampleInterval.
	takePeriodicViewerSample func(now time.Time)
	// getShowStatus asks the origin or the replicas of a channel.
	getShowStatus      func(ctx context.Context, env *service.Environment, channel string) (ingest.ShowStatus, error)
	showCheckSemaphore chan struct{}
	// listEventEntries asks the replicas of a channel.
	listEventEntries   func(ctx context.Context, env *service.Environment, channel string, start time.Time) ([]media.IndexEntry, error)
	eventReadSemaphore chan struct{}
	// readPrecedingSegment asks the replicas of a channel.
	readPrecedingSegment func(ctx context.Context, env *service.Environment, key media.PartKey) ([][]byte, error)
	segmentReadSemaphore *semaphore.Weighted
	// healthyCMSD and degradedCMSD are the values of CMSD-Dynamic (CTA-5006).
	healthyCMSD, degradedCMSD *httpserver.Field
	// coalescingTimeout is 0 if SafeguardWriteCoalescing is disabled.
	coalescingTimeout time.Duration
	// cachesPlaylists is true if SafeguardPlaylistFreshness is disabled.
	cachesPlaylists bool

	// directorySignal is broadcast when the directory changes, and every healthInterval.
	directorySignal httpserver.Signal

	sampler sampler

	health       atomic.Pointer[health]
	viewerSample atomic.Pointer[nodeViewerSample]
	// lastEntryTime is in Unix nanoseconds.
	lastEntryTime atomic.Int64
	// pushViewers counts those of pushResponses that carry audio.
	pushResponses, pushViewers atomic.Int64
	// waitingJoins counts the admitted requests for a session or a multivariant playlist in progress, and
	// recentJoins the LL-HLS joins since the last viewer sample. Neither have fetched parts that a viewer sample has counted.
	waitingJoins, recentJoins atomic.Int64
	sessionJoins              sessionJoins
	// recentJoinAbsence sums, over recentJoins, the nanoseconds from the last viewer sample until the viewer fetches parts.
	recentJoinAbsence atomic.Int64
	// recentJoinBacklog sums the nanoseconds by which they start behind the live edge.
	recentJoinBacklog atomic.Int64
	// backlogParts counts the audio parts since the last viewer sample that were served over LL-HLS behind the live edge.
	backlogParts atomic.Int64
	// closeTimes maps the ID of each channel that an operator has ended to the time.Time at which delivery stops.
	closeTimes sync.Map
	// isLeaving asks push viewers to move, and isStopping ends their responses.
	isLeaving, isStopping atomic.Bool
	// isStarted caches hasStarted.
	isStarted atomic.Bool

	viewerSampleMutex sync.Mutex // serializes takeViewerSample
	healthMutex       sync.Mutex // guards impairment, and changes of health
	impairment        admission.ImpairmentDetector

	mutex    sync.RWMutex // guards channels
	channels map[string]*channel
}

// New binds the node's HTTP and HTTPS ports.
func New(env *service.Environment, feeds *feed.Service, plans *planclient.Client) (*Service, error) {
	s, err := newService(env, feedSource{feeds}, plans)
	if err != nil {
		return nil, err
	}
	for _, endpoint := range []struct {
		url string
		tls *tls.Config
	}{{env.Self.HTTPURL, nil}, {env.Self.HTTPSURL, env.PublicTLS}} {
		if endpoint.url == "" {
			continue
		}
		listener, err := env.Listen(endpoint.url)
		if err != nil {
			for _, opened := range s.listeners {
				err = errors.Join(err, opened.Close())
			}
			return nil, err
		}
		s.listeners = append(s.listeners, httpserver.Listener{Listener: listener, TLS: endpoint.tls})
	}
	return s, nil
}

func newService(env *service.Environment, source source, plans *planclient.Client) (*Service, error) {
	playbackKeys, err := auth.LoadSecrets(env.Config.PlaybackKeyFile)
	if err != nil {
		return nil, fmt.Errorf("playback_key_file: %w", err)
	}
	s := &Service{
		env: env, source: source, plans: plans, now: env.Transport.Now, playbackKeys: playbackKeys,
		limits:          newAgeLimits(env.Config.MaxContentAge),
		cookies:         newCookieTable(env.Self.Name),
		metrics:         newMetrics(env.Metrics),
		assets:          assets{handler: player.Handler()},
		healthyCMSD:     httpserver.NewConstantField("CMSD-Dynamic", fmt.Sprintf("%q", env.Self.Site)),
		degradedCMSD:    httpserver.NewConstantField("CMSD-Dynamic", fmt.Sprintf("%q;du", env.Self.Site)),
		cachesPlaylists: env.Config.Testing.IsDisabled(SafeguardPlaylistFreshness),
		channels:        map[string]*channel{},
		getShowStatus:   ingest.GetShowStatus, showCheckSemaphore: make(chan struct{}, maxConcurrentShowChecks),
		listEventEntries: ingest.ListEventEntries, eventReadSemaphore: make(chan struct{}, maxConcurrentEventReads),
		readPrecedingSegment: replica.ReadPrecedingSegment, segmentReadSemaphore: semaphore.NewWeighted(maxConcurrentSegmentReads),
	}
	s.takePeriodicViewerSample = s.takeViewerSample
	if !env.Config.Testing.IsDisabled(SafeguardWriteCoalescing) {
		s.coalescingTimeout = coalescingTimeout
	}
	s.health.Store(&health{})
	s.viewerSample.Store(&nodeViewerSample{})
	s.lastEntryTime.Store(s.now().UnixNano())
	s.admission, s.replays, s.audience.AudienceRelay = newAdmitter(s), newReplayServer(s), shows.NewAudienceRelay(env)
	s.computeBudget.readClock, s.eventPages = s.admission.readClock, bytecache.New[[]byte](eventPageCacheBytes)
	plans.AddSource(s.fillReport)
	env.Ready("edge", s.checkReadiness)
	return s, nil
}

// Run serves viewers until ctx ends. Call Drain first to let them move.
func (s *Service) Run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { s.admission.run(ctx); return nil })
	group.Go(func() error { s.audience.Run(ctx); return nil })
	group.Go(func() error { return s.serve(ctx) })
	return group.Wait()
}

// serve is Run without the measurement of the node's load.
func (s *Service) serve(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	var tasks sync.WaitGroup
	tasks.Go(func() { s.env.Directory.Watch(ctx, s.applyUpdate) })
	tasks.Go(func() {
		periodic.Run(ctx, healthInterval, func() {
			s.updateHealth(s.now())
			s.directorySignal.Broadcast(httpserver.AllTopics)
		})
	})
	tasks.Go(func() { periodic.Run(ctx, viewerSampleInterval, func() { s.takePeriodicViewerSample(s.now()) }) })
	err := httpserver.Serve(ctx, httpserver.Options{
		NewExchange:         func() httpserver.Exchange { return &exchange{service: s} },
		Logger:              s.env.Logger,
		Lag:                 &s.admission.lag,
		UsesStandardLibrary: s.env.Config.StandardHTTPServer,
	}, s.listeners...)
	cancel()
	tasks.Wait()
	for _, channel := range s.listChannels() {
		channel.retire()
	}
	return err
}

// Drain sends new viewers elsewhere and asks present ones to move. It returns
// when they have left, after a few seconds at most, or when ctx ends. The feed
// must keep running until then.
func (s *Service) Drain(ctx context.Context) {
	s.isLeaving.Store(true)
	s.updateHealth(s.now())
	if s.admission.hasNeighbors() {
		// hls.js does not return to an edge that has failed it.
		waitUntil(ctx, drainTimeout, func() bool { return s.pushResponses.Load() == 0 && !s.hasPlaylistReaders() })
	}
	s.isStopping.Store(true)
	for _, channel := range s.listChannels() {
		channel.wakeAll()
	}
	waitUntil(ctx, heartbeatInterval, func() bool { return s.pushResponses.Load() == 0 })
}

// hasPlaylistReaders reports whether a media playlist was requested within the longest interval between reloads.
func (s *Service) hasPlaylistReaders() bool {
	now := s.now()
	for _, channel := range s.listChannels() {
		for track := range channel.usage.playlists {
			if !channel.usage.playlists[track].isIdle(now, 3*hls.TargetDuration/2) {
				return true
			}
		}
	}
	return false
}

func waitUntil(ctx context.Context, timeout time.Duration, condition func() bool) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	periodic.Run(ctx, 20*time.Millisecond, func() {
		if condition() {
			cancel()
		}
	})
}

func (s *Service) applyUpdate(update cluster.Update) {
	for _, record := range update.Channels {
		s.updateCloseTime(record)
		if channel := s.findChannel(record.ID); channel != nil {
			channel.setRecord(record)
		}
	}
	s.directorySignal.Broadcast(httpserver.AllTopics)
}

// getSelf returns this node as the directory has it, because an operator can change a running node.
func (s *Service) getSelf() cluster.Node {
	if self, isMember := s.env.Directory.Members().FindNode(s.env.Self.Name); isMember {
		return self
	}
	return s.env.Self
}

func (s *Service) findChannel(id string) *channel {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.channels[id]
}

func (s *Service) listChannels() []*channel {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return slices.AppendSeq(make([]*channel, 0, len(s.channels)), maps.Values(s.channels))
}

// openChannel returns the channel of record, and subscribes to it if necessary.
// The channel stays subscribed for channelIdleTimeout.
func (s *Service) openChannel(record *cluster.Channel, now time.Time) *channel {
	if channel := s.findChannel(record.ID); channel != nil && channel.usage.channel.renew(now) {
		return channel
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	channel := s.channels[record.ID]
	if channel == nil {
		// applyUpdate may have passed this channel since the caller read record.
		latest, found := s.env.Directory.FindChannel(record.ID)
		if !found {
			latest = &cluster.Channel{ID: record.ID, Deleted: true}
		}
		channel = newChannel(s, latest)
		s.channels[record.ID] = channel
	}
	channel.usage.channel.renew(now)
	return channel
}

// retireIfIdle unsubscribes from channel if no viewer uses it.
func (s *Service) retireIfIdle(channel *channel, now time.Time) bool {
	if channel.usage.pushResponses[media.TrackIndex].Load() > 0 || channel.usage.waitingJoins.Load() > 0 {
		channel.usage.channel.renew(now)
	}
	if !channel.usage.channel.isIdle(now, channelIdleTimeout) {
		return false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !channel.usage.channel.retireIfIdle(now, channelIdleTimeout) {
		return false
	}
	delete(s.channels, channel.id)
	channel.retire()
	return true
}

// selectStateFields returns the Livedge-State and CMSD-Dynamic fields.
func (s *Service) selectStateFields(isDegraded bool) (state, cmsd *httpserver.Field) {
	if isDegraded {
		return fieldDegraded, s.degradedCMSD
	}
	return fieldHealthy, s.healthyCMSD
}
