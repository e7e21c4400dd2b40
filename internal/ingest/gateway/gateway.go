// Package gateway converts an RTMP encoder's stream to the native publish
// protocol. It runs in every regional node, and beside the encoder in
// `livedge publish`, where it makes failover lossless.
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
	"github.com/sobel-market/livedge/internal/protocol/rtmp"
)

const (
	// idleTimeout is how long a publishing encoder may send no packet.
	idleTimeout = 30 * time.Second
	// originTimeout is how long the answer to a publish command waits for a refusal by the cluster.
	originTimeout = 2 * time.Second
	// refusalTimeout is how long a refused encoder has to read the reason.
	refusalTimeout = 2 * time.Second
)

// Gateway serves RTMP connections.
type Gateway struct {
	// Authorize returns the options of the publisher for a stream, or the reason to refuse it.
	Authorize func(ctx context.Context, channel, streamKey string) (client.PublisherOptions, error)
	// OnRefused, if set, reports each stream that is refused or ends with an error.
	OnRefused func(error)
	// OnDefect, if set, reports each packet that is dropped or repaired.
	OnDefect func(Defect)
	Logger   *slog.Logger
	// RefusesUnsavedMedia disconnects an encoder once its frames are discarded for lack of an origin, so that it can try another node.
	RefusesUnsavedMedia bool

	publishers publisherTable
}

// ServeConn relays one encoder until it leaves, is refused, or ctx ends, and
// then waits until its frames are saved or have expired. It is a Handler.
func (g *Gateway) ServeConn(ctx context.Context, conn net.Conn, markAuthenticated func()) {
	server := rtmp.NewServerConn(conn)
	logger := g.Logger.With("remote_address", conn.RemoteAddr().String())
	channel, streamKey, err := server.ReadRequest()
	if err != nil {
		logger.Debug("RTMP connection ended before publishing", "error", err)
		return
	}
	var lease *publisherLease
	options, err := g.Authorize(ctx, channel, streamKey)
	if err == nil {
		if lease = g.publishers.acquireLease(ctx, streamID{channel, streamKey}); lease.publisher == nil {
			err = g.startPublisher(lease, options)
		}
	}
	if err == nil {
		markAuthenticated()
		logger = logger.With("channel", channel)
		logger.Info("RTMP encoder connected")
		defectCounts := map[Defect]int{}
		stream := newStream(lease.publisher, func(defect Defect, cause error) {
			if defectCounts[defect]++; defectCounts[defect] == 1 {
				logger.Warn("the encoder's stream has a defect; further ones of its kind are only counted", "defect", defect, "error", cause)
			}
			if g.OnDefect != nil {
				g.OnDefect(defect)
			}
		})
		monitor := &saveMonitor{getStats: lease.publisher.Stats, logger: logger, refusesUnsavedMedia: g.RefusesUnsavedMedia}
		err = relayPackets(lease.ctx, conn, server, stream, monitor)
		_ = stream.flush() // Its error is that of the publisher, or repeats err.
		logger = logger.With("defects", defectCounts)
	}
	var drain sync.WaitGroup
	defer drain.Wait()
	if lease != nil {
		drain.Go(func() { g.publishers.releaseLease(lease, logger) })
	}
	var networkError net.Error
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.As(err, &networkError) {
		logger.Info("RTMP encoder disconnected", "cause", err)
		conn.Close()
		return
	}
	logger.Warn("RTMP stream refused", "error", err)
	if g.OnRefused != nil {
		g.OnRefused(err)
	}
	_ = conn.SetDeadline(time.Now().Add(refusalTimeout)) // A failure shows in the next write.
	server.Refuse(selectRefusalCode(err), err)
	// Closing with unread input resets the connection, and the encoder would not see the reason.
	_, _ = io.Copy(io.Discard, conn)
	conn.Close()
}

func selectRefusalCode(reason error) rtmp.RefusalCode {
	switch {
	case errors.Is(reason, client.ErrUnauthorized):
		return rtmp.CodeDenied
	case errors.Is(reason, client.ErrUnknownChannel):
		return rtmp.CodeBadName
	}
	return rtmp.CodeRejected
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
func relayPackets(ctx context.Context, conn net.Conn, server *rtmp.ServerConn, stream *stream, monitor *saveMonitor) (err error) {
	interrupted := make(chan struct{})
	stop := context.AfterFunc(ctx, func() {
		_ = conn.SetDeadline(time.Now()) // It fails only if conn is closed.
		close(interrupted)
	})
	defer func() {
		if stop() {
			return
		}
		if <-interrupted; errors.Is(context.Cause(ctx), client.ErrReplaced) {
			err = client.ErrReplaced
		}
	}()
	if err := server.Accept(); err != nil {
		return err
	}
	for extendedAt := (time.Time{}); ; {
		if time.Since(extendedAt) > time.Second {
			extendedAt = time.Now()
			if err := conn.SetDeadline(extendedAt.Add(idleTimeout)); err != nil {
				return err
			} else if ctx.Err() != nil {
				return net.ErrClosed // The new deadline may have replaced that of the interruption.
			} else if err := monitor.checkSaves(extendedAt); err != nil {
				return err
			}
		}
		packet, err := server.ReadPacket()
		if stream.clock.delays.busyTime += server.TakeBusyTime(); err == nil {
			now := time.Now()
			err = stream.writePacket(packet, now)
			stream.measurePacing(server.TakeReadSize(), now)
		} else if bad, isBad := errors.AsType[rtmp.MessageError](err); isBad {
			err = stream.dropMessage(bad, time.Now())
		}
		if err != nil {
			return err
		}
	}
}
