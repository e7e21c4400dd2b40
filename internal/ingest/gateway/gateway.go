// Package gateway converts an encoder's stream, from any source protocol, to the
// native publish protocol. It runs in every regional node, and beside the
// encoder in `livedge publish`, where it makes failover lossless.
package gateway

import (
	"cmp"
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
	// NewAccessCheck, if set, is called after Authorize. The stream ends once the function that it returns fails.
	NewAccessCheck func(source.Request) func() error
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
	sessions   sessionTable
}

// ServeSource relays one encoder until it leaves, is refused, or ctx ends. It then
// closes connection, and waits until the frames are saved or have expired. Authorize must check the stream key.
// The encoder replaces the channel's host only with its first usable frame, since it may be refused or leave before that.
func (g *Gateway) ServeSource(ctx context.Context, request source.Request, connection source.Connection) {
	g.serveSource(ctx, request, connection, false, func() {})
}

// serveSource is ServeSource. If isRTMP is true, the request names no codecs, and the encoder shows a refusal of its key only before Accept.
func (g *Gateway) serveSource(ctx context.Context, request source.Request, connection source.Connection, isRTMP bool, markAuthenticated func()) {
	logger, id := g.Logger.With("protocol", request.Protocol, "remote_address", request.RemoteAddress), streamID{request.Channel, request.StreamKey}
	var lease *publisherLease
	var admitted *session
	var drain sync.WaitGroup
	defer drain.Wait()
	requestedAt := time.Now()
	options, err := g.Authorize(ctx, request)
	if err == nil {
		checkAccess := func() error { return nil }
		if g.NewAccessCheck != nil {
			checkAccess = g.NewAccessCheck(request)
		}
		admitted = g.sessions.openSession(id, checkAccess)
		defer admitted.close()
	}
	if err == nil && isRTMP {
		// Beside the encoder only the cluster knows the key. A publisher without frames replaces no host.
		if lease = g.publishers.acquireFreeLease(ctx, id); lease != nil {
			err = g.ensurePublisher(lease, options)
		}
	}
	if err == nil {
		markAuthenticated()
		err = connection.Accept()
	}
	if err == nil {
		logger = logger.With("channel", request.Channel)
		logger.Info("encoder connected")
		defectCounts, writer := map[Defect]int{}, &deferredWriter{backlog: startBacklog{maxDuration: time.Since(requestedAt)}}
		stream := newStream(writer, func(defect Defect, cause error) {
			if defectCounts[defect]++; defectCounts[defect] == 1 {
				logger.Warn("the encoder's stream has a defect; further ones of its kind are only counted", "defect", defect, "error", cause)
			}
			if g.OnDefect != nil {
				g.OnDefect(defect)
			}
		})
		stream.isByteStream, stream.output.estimator.HasFinalDecodeTimes = request.IsByteStream, request.HasFinalDecodeTimes
		err = admitted.runInterruptibly(connection, func() error {
			probeContext := ctx
			if lease != nil {
				probeContext = lease.ctx
			}
			err := relayPackets(probeContext, connection, stream, func() (bool, error) {
				return writer.isFull() || writer.hasFrames && !writer.backlog.isDraining() && (!isRTMP || stream.hasShownCodecs()), nil
			})
			hasLeft := isDisconnect(err) || errors.Is(err, client.ErrReplaced)
			if hasLeft {
				_ = stream.flush() // The frames before an error are still saved.
			}
			if err != nil && (!hasLeft || !writer.hasFrames) {
				return err
			} else if refusal := admitted.startPublishing(probeContext); refusal != nil {
				return refusal
			}
			if lease == nil {
				lease = g.publishers.acquireLease(ctx, id)
			}
			if startError := g.ensurePublisher(lease, options); startError != nil {
				return startError
			} else if err = cmp.Or(writer.attach(lease.publisher), err); err != nil {
				return err
			}
			return g.relayToPublisher(lease, connection, stream, logger)
		})
		logger = logger.With("defects", defectCounts)
	}
	if lease != nil {
		drain.Go(func() { g.publishers.releaseLease(ctx, lease, logger) })
	}
	if isDisconnect(err) {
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

func isDisconnect(err error) bool {
	return errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.As(err, new(net.Error))
}

// ensurePublisher starts a publisher unless lease has one.
func (g *Gateway) ensurePublisher(lease *publisherLease, options client.PublisherOptions) error {
	if lease.publisher != nil {
		return nil
	}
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

// relayToPublisher runs until the encoder leaves, is refused or is replaced.
func (g *Gateway) relayToPublisher(lease *publisherLease, connection source.Connection, stream *stream, logger *slog.Logger) error {
	monitor := &saveMonitor{getStats: lease.publisher.Stats, logger: logger, refusesUnsavedMedia: g.RefusesUnsavedMedia}
	var checkedAt time.Time
	err := relayPackets(lease.ctx, connection, stream, func() (_ bool, err error) {
		if now := time.Now(); now.Sub(checkedAt) > time.Second {
			checkedAt, err = now, monitor.checkSaves(now)
		}
		return false, err
	})
	_ = stream.flush() // Its error is that of the publisher, or repeats err.
	return err
}

// relayPackets calls checkProgress after each packet, until that is done or fails.
// It returns client.ErrReplaced if that is the cause of the end of ctx.
func relayPackets(ctx context.Context, connection source.Connection, stream *stream, checkProgress func() (isDone bool, err error)) (err error) {
	interrupted := make(chan struct{})
	stop := context.AfterFunc(ctx, func() {
		connection.Interrupt()
		close(interrupted)
	})
	defer func() {
		// If checkProgress is done, the next call reads the packets that have arrived.
		if stop() || err == nil {
			return
		}
		if <-interrupted; errors.Is(context.Cause(ctx), client.ErrReplaced) {
			err = client.ErrReplaced
		} else {
			err = net.ErrClosed
		}
	}()
	for isDone := false; err == nil && !isDone; {
		var packet source.Packet
		if packet, err = connection.ReadPacket(); err == nil && len(packet.Data) > 0 {
			err = stream.writePacket(packet)
		} else if malformed, isMalformed := errors.AsType[source.MalformedError](err); isMalformed {
			err = stream.dropMessage(malformed, time.Now())
		}
		if pinger, canPing := connection.(source.Pinger); canPing && stream.output.estimator.TakePingRequest() {
			pinger.Ping()
		}
		if err == nil {
			isDone, err = checkProgress()
		}
	}
	return err
}
