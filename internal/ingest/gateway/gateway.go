// Package gateway converts an encoder's stream, from any source protocol, to the
// native publish protocol. It runs in every regional node, and beside the
// encoder in `livedge publish`, where it makes failover lossless.
package gateway

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/sobel-market/livedge/client"
	"github.com/sobel-market/livedge/internal/ingest/source"
)

// originTimeout is how long the answer to an encoder waits for a refusal by the cluster.
const originTimeout = 2 * time.Second

// Gateway serves encoders.
type Gateway struct {
	// Authorize returns the options of the publisher for a stream, or the reason to refuse it.
	Authorize func(ctx context.Context, request source.Request) (client.PublisherOptions, error)
	// OnRefused, if set, reports each stream that is refused or ends with an error.
	OnRefused func(source.Request, error)
	// OnDefect, if set, reports each packet that is dropped or repaired.
	OnDefect func(Defect)
	// FindReconnectURL, if set, returns the URL of another node once the RTMP encoders of channel should move there, and otherwise "".
	FindReconnectURL func(channel string, isEncrypted bool) string
	Logger           *slog.Logger
	// RefusesUnsavedMedia disconnects an encoder once its frames are discarded for lack of an origin, so that it can try another node.
	RefusesUnsavedMedia bool

	publishers publisherTable
}

// ServeSource relays one encoder until it leaves, is refused, or ctx ends. It then
// closes connection, and waits until the frames are saved or have expired. Authorize must check the stream key.
// The encoder replaces the channel's host only with its first packet, since its request may be unusable or abandoned.
func (g *Gateway) ServeSource(ctx context.Context, request source.Request, connection source.Connection) {
	started := &startedConnection{Connection: connection}
	g.serveSource(ctx, request, started, started.start, func() {})
}

// serveSource calls prepare before the encoder replaces the channel's host.
func (g *Gateway) serveSource(ctx context.Context, request source.Request, connection source.Connection, prepare func(context.Context) error, markAuthenticated func()) {
	logger := g.Logger.With("protocol", request.Protocol, "remote_address", request.RemoteAddress)
	var lease *publisherLease
	options, err := g.Authorize(ctx, request)
	if err == nil {
		err = prepare(ctx)
	}
	if err == nil {
		if lease = g.publishers.acquireLease(ctx, streamID{request.Channel, request.StreamKey}); lease.publisher == nil {
			err = g.startPublisher(lease, options)
		}
	}
	if err == nil {
		markAuthenticated()
		logger = logger.With("channel", request.Channel)
		logger.Info("encoder connected")
		defectCounts := map[Defect]int{}
		stream := newStream(lease.publisher, func(defect Defect, cause error) {
			if defectCounts[defect]++; defectCounts[defect] == 1 {
				logger.Warn("the encoder's stream has a defect; further ones of its kind are only counted", "defect", defect, "error", cause)
			}
			if g.OnDefect != nil {
				g.OnDefect(defect)
			}
		})
		stream.isByteStream = request.IsByteStream
		monitor := &saveMonitor{getStats: lease.publisher.Stats, logger: logger, refusesUnsavedMedia: g.RefusesUnsavedMedia}
		err = relayPackets(lease.ctx, connection, stream, monitor)
		_ = stream.flush() // Its error is that of the publisher, or repeats err.
		logger = logger.With("defects", defectCounts)
	}
	var drain sync.WaitGroup
	defer drain.Wait()
	if lease != nil {
		drain.Go(func() { g.publishers.releaseLease(lease, logger) })
	}
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.As(err, new(net.Error)) {
		logger.Info("encoder disconnected", "cause", err)
		connection.Close(nil)
		return
	}
	logger.Warn("stream refused", "error", err)
	if g.OnRefused != nil {
		g.OnRefused(request, err)
	}
	connection.Close(err)
}

func (g *Gateway) startPublisher(lease *publisherLease, options client.PublisherOptions) error {
	options.URLs = slices.Concat(options.URLs, g.publishers.listLearnedURLs())
	waitContext, stopWaiting := context.WithTimeout(lease.ctx, originTimeout)
	defer stopWaiting()
	onOrigin := options.OnOrigin
	options.OnOrigin = func(url string) {
		if stopWaiting(); onOrigin != nil {
			onOrigin(url)
		}
	}
	publisher, err := client.NewPublisher(options)
	if err != nil {
		return err
	}
	g.publishers.setPublisher(lease, publisher)
	select {
	case <-publisher.Done():
	case <-waitContext.Done():
	}
	return publisher.Err()
}

// relayPackets returns client.ErrReplaced if that is the cause of the end of ctx.
func relayPackets(ctx context.Context, connection source.Connection, stream *stream, monitor *saveMonitor) (err error) {
	interrupted := make(chan struct{})
	stop := context.AfterFunc(ctx, func() {
		connection.Interrupt()
		close(interrupted)
	})
	defer func() {
		if stop() {
			return
		}
		if <-interrupted; errors.Is(context.Cause(ctx), client.ErrReplaced) {
			err = client.ErrReplaced
		} else {
			err = net.ErrClosed
		}
	}()
	err = connection.Accept()
	for checkedAt := (time.Time{}); err == nil; {
		var packet source.Packet
		if packet, err = connection.ReadPacket(); err == nil && len(packet.Data) > 0 {
			err = stream.writePacket(packet)
		} else if malformed, isMalformed := errors.AsType[source.MalformedError](err); isMalformed {
			err = stream.dropMessage(malformed, time.Now())
		}
		if pinger, canPing := connection.(source.Pinger); canPing && stream.output.estimator.TakePingRequest() {
			pinger.Ping()
		}
		if now := time.Now(); err == nil && now.Sub(checkedAt) > time.Second {
			checkedAt, err = now, monitor.checkSaves(now)
		}
	}
	return err
}
