// Package ingest accepts hosts on a regional node, by RTMP, RTMPS and the
// native publish protocol, and cuts the timeline of each channel whose origin
// the node is.
package ingest

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"maps"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sobel-market/livedge/client"
	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/ingest/gateway"
	"github.com/sobel-market/livedge/internal/ingest/source"
	"github.com/sobel-market/livedge/internal/network/pki"
	"github.com/sobel-market/livedge/internal/network/transport"
	"github.com/sobel-market/livedge/internal/node/directory"
	"github.com/sobel-market/livedge/internal/node/registry"
	"github.com/sobel-market/livedge/internal/node/replica"
	"github.com/sobel-market/livedge/internal/node/service"
	"github.com/sobel-market/livedge/internal/node/transcoders"
	"github.com/sobel-market/livedge/internal/node/webhook"
	"github.com/sobel-market/livedge/internal/protocol/publish"
	"github.com/sobel-market/livedge/internal/protocol/rtmp"
	"github.com/sobel-market/livedge/internal/system/nonblocking"
	"github.com/sobel-market/livedge/internal/system/periodic"
)

const (
	tickInterval = 100 * time.Millisecond
	// registryTimeout bounds each attempt to confirm a record before a host is refused.
	registryTimeout = 2 * time.Second
	// refreshTimeout covers a call to a silent replica and one to the registry.
	refreshTimeout = 5 * time.Second
)

var errChannelEnded = publish.Refusal{Code: publish.CodeUnauthorized, Reason: "the channel has ended"}

var errStreamKeySuspended = publish.Refusal{Code: publish.CodeUnauthorized, Reason: "the stream key is suspended, because the cluster was restored from a backup: set a new key"}

// Service is the ingest of one regional node.
type Service struct {
	env      *service.Environment
	replicas *replica.Service
	reader   logReader
	metrics  *metrics
	// authorities verify other nodes' publish listeners.
	authorities *pki.Reloader[*x509.CertPool]
	listeners   []boundListener
	outbox      *webhook.Outbox
	registry    *registry.Client
	archive     *eventArchive
	repair      *archiveRepair
	eventBudget eventBudget
	// histories maps a historyKey to the read of its events.
	histories sync.Map
	// encoders maps the net.Conn of each authenticated RTMP encoder to its channel.
	encoders sync.Map
	relay    gateway.Gateway
	// transcoders is nil until EnableTranscoding.
	transcoders       *transcoders.Service
	ratesByPopularity func() bool
	// localConnections serve the publishers of relay.
	localConnections sync.WaitGroup
	// unfinishedShows has plan.ShowInterrupted or plan.ShowRunning for each replicated channel whose show has not ended.
	unfinishedShows atomic.Pointer[map[string]string]

	ticks             tickMonitor
	connectionLimiter connectionLimiter

	mutex         sync.Mutex // guards channels, their referenceCount and originWorkers
	channels      map[string]*channel
	originWorkers map[*originWorker]struct{}
}

type boundListener struct {
	net.Listener
	handler gateway.Handler
}

// New binds the node's publish listeners.
func New(env *service.Environment, replicas *replica.Service) (*Service, error) {
	s := &Service{
		env: env, replicas: replicas, reader: replica.NewReader(env), metrics: newMetrics(env.Metrics),
		outbox: webhook.NewOutbox(env), registry: registry.NewClient(env), archive: newEventArchive(env), channels: map[string]*channel{},
		originWorkers: map[*originWorker]struct{}{},
	}
	s.relay = gateway.Gateway{
		Authorize: s.authorizeEncoder, NewAccessCheck: s.newAccessCheck,
		Logger: env.Logger, OnDefect: s.metrics.countDefect, RefusesUnsavedMedia: true, FindReconnectURL: s.findReconnectURL,
		OnRefused: func(request source.Request, _ error) { s.metrics.refusals.WithLabelValues(request.Protocol).Inc() },
	}
	var err error
	if s.authorities, err = pki.NewReloader(parseAuthorities, env.Config.CAFile); err != nil {
		return nil, err
	}
	nativeTLS := env.PublicTLS.Clone()
	nativeTLS.NextProtos, nativeTLS.MinVersion, nativeTLS.SessionTicketsDisabled = []string{publish.ALPN}, tls.VersionTLS13, true
	nativeTLS.GetCertificate = s.selectCertificate
	for _, endpoint := range []struct {
		url     string
		tls     *tls.Config
		handler gateway.Handler
	}{
		{env.Self.PublishURL, nativeTLS, s.serveNative},
		{env.Self.RTMPURL, nil, s.serveRTMP},
		{env.Self.RTMPSURL, env.PublicTLS, s.serveRTMP},
	} {
		if endpoint.url == "" {
			continue
		}
		listener, err := env.Listen(endpoint.url)
		if err != nil {
			for _, bound := range s.listeners {
				bound.Close()
			}
			return nil, err
		}
		if listener = (nonblocking.Listener{Listener: listener}); endpoint.url == env.Self.RTMPSURL {
			listener = rtmp.NewTLSListener(listener, endpoint.tls)
		} else if endpoint.tls != nil {
			listener = tls.NewListener(listener, endpoint.tls)
		}
		s.listeners = append(s.listeners, boundListener{listener, endpoint.handler})
	}
	s.repair = newArchiveRepair(s.archive, replicas)
	replicas.OnOrigin(s.runOrigin)
	replicas.SetFrameSaver(s.newFrameSaver())
	transport.Serve(env.Transport, methodSaveFrames, s.serveSaveFrames)
	transport.Serve(env.Transport, methodListOutageFrames, s.serveListOutageFrames)
	transport.Serve(env.Transport, methodHasUnsavedFrames, s.serveHasUnsavedFrames)
	transport.Serve(env.Transport, methodGetShowStatus, s.serveGetShowStatus)
	transport.Serve(env.Transport, methodListEventEntries, s.serveListEventEntries)
	transport.Serve(env.Transport, methodListEventEntriesV1, s.serveListEventEntries)
	transport.Serve(env.Transport, methodReportShows, s.serveReportShows)
	transport.Serve(env.Transport, methodAppendEvent, s.serveAppendEvent)
	transport.Serve(env.Transport, methodRequestHandover, s.serveRequestHandover)
	return s, nil
}

// parseAuthorities trusts the cluster's authorities and the system's, because
// a publish listener may present a public certificate.
func parseAuthorities(contents [][]byte) (*x509.CertPool, error) {
	pool, err := x509.SystemCertPool()
	if err != nil {
		pool = x509.NewCertPool()
	}
	if !pool.AppendCertsFromPEM(contents[0]) {
		return nil, errors.New("ca_file has no PEM certificate")
	}
	return pool, nil
}

// Run serves hosts until ctx ends.
func (s *Service) Run(ctx context.Context) error {
	defer s.localConnections.Wait()
	var workers sync.WaitGroup
	defer workers.Wait()
	for _, bound := range s.listeners {
		workers.Go(func() { gateway.Serve(ctx, bound, bound.handler) })
	}
	workers.Go(func() { s.env.Directory.Watch(ctx, s.applyDirectoryUpdate) })
	workers.Go(func() { s.outbox.Run(ctx) })
	workers.Go(func() { s.repair.run(ctx) })
	workers.Go(func() { periodic.Run(ctx, archiveExpiryInterval, s.archive.removeExpiredFiles) })
	workers.Go(func() { newShowMonitor(s).run(ctx) })
	periodic.Run(ctx, tickInterval, func() {
		s.ticks.observeTick(time.Now())
		s.requestTicks()
		s.connectionLimiter.addTokens()
	})
	return nil
}

func (s *Service) applyDirectoryUpdate(update cluster.Update) {
	for _, record := range update.Channels {
		if channel := s.findChannel(record.ID); channel != nil {
			channel.applyRecord(record)
		}
	}
}

func (s *Service) listChannels() []*channel {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Collect(maps.Values(s.channels))
}

func (s *Service) findChannel(id string) *channel {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.channels[id]
}

// retainChannel returns the state of the channel called id, which lasts until each caller calls releaseChannel.
func (s *Service) retainChannel(id string) *channel {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.channels[id] == nil {
		s.channels[id] = &channel{service: s, id: id, connections: map[*connection]struct{}{}}
	}
	s.channels[id].referenceCount++
	return s.channels[id]
}

func (s *Service) releaseChannel(released *channel) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if released.referenceCount--; released.referenceCount == 0 {
		delete(s.channels, released.id)
	}
}

// startRecordRefresh returns a channel that is closed once this node has the record that
// its voter had. Normally it has, and a failover takes no further round trip.
func (s *Service) startRecordRefresh(origin *replica.Origin) <-chan struct{} {
	refreshed := make(chan struct{})
	markRefreshed := sync.OnceFunc(func() { close(refreshed) })
	if origin.HasCurrentRecord() {
		markRefreshed()
	}
	// A vote may have been in transit during a withdrawal, so the record is read in any case.
	go func() {
		for s.refreshRecord(context.Background(), origin.Channel()) != nil {
			select {
			case <-time.After(originCallRetryDelay):
			case <-origin.Done():
				return
			}
		}
		markRefreshed()
	}()
	return refreshed
}

// authenticate returns a publish.Refusal only for a current record, because a refusal stops the host for good.
func (s *Service) authenticate(ctx context.Context, channel, streamKey string) error {
	record, _ := s.env.Directory.FindChannel(channel)
	if checkStreamKey(record, streamKey) == nil {
		return nil
	}
	registryContext, cancel := context.WithTimeout(ctx, registryTimeout)
	defer cancel()
	_, err := s.registry.GetRevision(registryContext)
	if err != nil && record != nil {
		replicaContext, cancel := context.WithTimeout(ctx, registryTimeout)
		defer cancel()
		err = directory.Refresh(replicaContext, s.env, channel)
	}
	record, _ = s.env.Directory.FindChannel(channel)
	refusal := checkStreamKey(record, streamKey)
	if refusal != nil && err != nil {
		return errNotReady
	}
	return refusal
}

// confirmStreamKey is authenticate for an answer that no origin checks again. A node that is cut
// off has an old record, so the channel's replicas or the registry must confirm an accepted key.
func (s *Service) confirmStreamKey(ctx context.Context, channel, streamKey string) error {
	if err := s.authenticate(ctx, channel, streamKey); err != nil {
		return err
	}
	replicaContext, cancel := context.WithTimeout(ctx, registryTimeout)
	defer cancel()
	if directory.ConfirmRecord(replicaContext, s.env, channel) != nil {
		registryContext, cancel := context.WithTimeout(ctx, registryTimeout)
		defer cancel()
		if _, err := s.registry.GetRevision(registryContext); err != nil {
			return errNotReady
		}
	}
	record, _ := s.env.Directory.FindChannel(channel)
	return checkStreamKey(record, streamKey)
}

// refreshRecord makes the directory have every withdrawal of access to channel
// that the API has confirmed. It asks the registry only if no other replica answers.
func (s *Service) refreshRecord(ctx context.Context, channel string) error {
	ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
	defer cancel()
	err := directory.Refresh(ctx, s.env, channel)
	if err != nil {
		_, err = s.registry.GetRevision(ctx)
	}
	return err
}

// checkStreamKey returns a publish.Refusal unless record, which may be nil, accepts streamKey.
func checkStreamKey(record *cluster.Channel, streamKey string) error {
	switch {
	case record == nil || record.AppearsDeleted():
		return client.ErrUnknownChannel
	case record.Ended:
		return errChannelEnded
	case record.StreamKeySuspended && record.HasStreamKey(streamKey):
		return errStreamKeySuspended
	case !record.AcceptsStreamKey(streamKey):
		return client.ErrUnauthorized
	}
	return nil
}

// checkSession is checkStreamKey for a host whose session, unless it is 0, must also be later than the channel's last end.
func (s *Service) checkSession(record *cluster.Channel, streamKey string, session uint64) error {
	err := checkStreamKey(record, streamKey)
	if err == nil && session != 0 && hasEndedSince(record, time.UnixMicro(int64(session)), s.env.Transport.Now()) {
		return errChannelEnded
	}
	return err
}

// hasEndedSince reports whether the channel is ended, or was ended after since. record is nil for a deleted channel.
// An EndedAt after now comes from a wrong clock, and must not refuse the hosts of later shows.
func hasEndedSince(record *cluster.Channel, since, now time.Time) bool {
	return record == nil || record.Ended || record.EndedAt.After(since) && record.EndedAt.Before(now.Add(maxNodeClockError))
}

// listVoters returns the replicas that can become the origin.
func listVoters(record *cluster.Channel) []string {
	if len(record.ProposedReplicas) > 0 {
		return record.ProposedReplicas
	}
	return record.Replicas
}

// listPublishURLs returns the URLs of the channel's replicas, the likeliest origin first.
func (s *Service) listPublishURLs(id, origin string) (urls []string) {
	names := []string{origin}
	if record, found := s.env.Directory.FindChannel(id); found {
		names = append(names, listVoters(record)...)
	}
	for _, name := range names {
		if node, found := s.env.Directory.Members().FindNode(name); found && node.PublishURL != "" && !slices.Contains(urls, node.PublishURL) {
			urls = append(urls, node.PublishURL)
		}
	}
	return urls
}

// encoderKey is the context key of an RTMP encoder's net.Conn.
type encoderKey struct{}

func (s *Service) serveRTMP(ctx context.Context, conn net.Conn, markAuthenticated func()) {
	defer s.encoders.Delete(conn)
	s.relay.ServeConn(context.WithValue(ctx, encoderKey{}, conn), conn, markAuthenticated)
}

// authorizeEncoder returns the options of a publisher that reaches this node in memory and other nodes over TLS.
func (s *Service) authorizeEncoder(ctx context.Context, request source.Request) (client.PublisherOptions, error) {
	channel, streamKey := request.Channel, request.StreamKey
	if err := s.authenticate(ctx, channel, streamKey); err != nil {
		return client.PublisherOptions{}, err
	} else if err = s.connectionLimiter.waitForToken(ctx, channel, streamKey, request.RemoteAddress); err != nil {
		return client.PublisherOptions{}, err
	} else if err = s.confirmStreamKey(ctx, channel, streamKey); err != nil {
		return client.PublisherOptions{}, err
	}
	s.encoders.Store(ctx.Value(encoderKey{}), channel)
	connectLocally := func(address string) net.Conn {
		if address != strings.TrimPrefix(s.env.Self.PublishURL, publish.Scheme+"://") {
			return nil
		}
		hostSide, nodeSide := net.Pipe()
		s.localConnections.Go(func() {
			defer nodeSide.Close()
			s.serveNative(ctx, nodeSide, func() {})
		})
		return hostSide
	}
	return client.PublisherOptions{
		URLs: []string{s.env.Self.PublishURL}, Channel: channel, StreamKey: streamKey,
		TLSConfig: s.newRelayTLSConfig(), Dial: s.env.Transport.DialContext, Connect: connectLocally, IsOnNode: true,
	}, nil
}
