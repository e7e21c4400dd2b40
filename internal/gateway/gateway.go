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
	// drainTimeout is how long frames are resent after the encoder has left.
	drainTimeout = 15 * time.Second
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
}

// ServeConn relays one encoder until it leaves, is refused, or ctx ends, and
// then waits for its frames to be saved. It is a Handler.
func (g *Gateway) ServeConn(ctx context.Context, conn net.Conn, markAuthenticated func()) {
	server := rtmp.NewServerConn(conn)
	logger := g.Logger.With("remote_address", conn.RemoteAddr().String())
	channel, streamKey, err := server.ReadRequest()
	if err != nil {
		logger.Debug("RTMP connection ended before publishing", "error", err)
		return
	}
	publisher, err := g.startPublisher(ctx, channel, streamKey)
	if err == nil {
		defer publisher.Close()
		markAuthenticated()
		logger = logger.With("channel", channel)
		logger.Info("RTMP encoder connected")
		defectCounts := map[Defect]int{}
		stream := newStream(publisher, func(defect Defect, cause error) {
			if defectCounts[defect]++; defectCounts[defect] == 1 {
				logger.Warn("the encoder's stream has a defect; further ones of its kind are only counted", "defect", defect, "error", cause)
			}
			if g.OnDefect != nil {
				g.OnDefect(defect)
			}
		})
		err = relayPackets(conn, server, stream)
		_ = stream.flush() // Its error is that of the publisher, or repeats err.
		logger = logger.With("defects", defectCounts)
	}
	var drain sync.WaitGroup
	defer drain.Wait()
	if publisher != nil && publisher.Err() == nil {
		drain.Go(func() { drainPublisher(ctx, publisher, logger) })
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

func (g *Gateway) startPublisher(ctx context.Context, channel, streamKey string) (*client.Publisher, error) {
	options, err := g.Authorize(ctx, channel, streamKey)
	if err != nil {
		return nil, err
	}
	waitContext, stopWaiting := context.WithTimeout(ctx, originTimeout)
	defer stopWaiting()
	onOrigin := options.OnOrigin
	options.OnOrigin = func(url string) {
		if stopWaiting(); onOrigin != nil {
			onOrigin(url)
		}
	}
	publisher, err := client.NewPublisher(options)
	if err != nil {
		return nil, err
	}
	select {
	case <-publisher.Done():
		publisher.Close()
		return nil, publisher.Err()
	case <-waitContext.Done():
		return publisher, nil
	}
}

func relayPackets(conn net.Conn, server *rtmp.ServerConn, stream *stream) error {
	if err := server.Accept(); err != nil {
		return err
	}
	for extendedAt := (time.Time{}); ; {
		if time.Since(extendedAt) > time.Second {
			extendedAt = time.Now()
			if err := conn.SetDeadline(extendedAt.Add(idleTimeout)); err != nil {
				return err
			}
		}
		packet, err := server.ReadPacket()
		if err == nil {
			err = stream.writePacket(packet, time.Now())
		} else if bad, isBad := errors.AsType[rtmp.MessageError](err); isBad {
			err = stream.dropMessage(bad, time.Now())
		}
		if err != nil {
			return err
		}
	}
}

// drainPublisher leaves the show open, because RTMP does not tell the end of a
// show from a reconnect. The end of ctx shortens the wait to one second.
func drainPublisher(ctx context.Context, publisher *client.Publisher, logger *slog.Logger) {
	drainContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), drainTimeout)
	defer cancel()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(time.Second, cancel) })()
	if err := publisher.Finish(drainContext, false); err != nil && !errors.Is(err, client.ErrReplaced) {
		logger.Warn("the encoder's last frames are not saved", "error", err)
	}
}
