// Package srt accepts encoders that send an MPEG transport stream over SRT.
package srt

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"strings"
	"sync"
	"time"

	gosrt "github.com/datarhei/gosrt"
	"github.com/datarhei/gosrt/packet"

	"github.com/sobel-market/livedge/client"
	"github.com/sobel-market/livedge/internal/ingest/source"
)

const (
	// minLatency is the time that a lost datagram has for its retransmissions, unless the encoder asks for more.
	minLatency = 300 * time.Millisecond
	// maxLatency is below the library's idle timeout of 5 s, which discards the datagrams that wait for their latency.
	maxLatency = 4 * time.Second
	// maxUnauthenticated limits the requests that wait for the check of their stream key.
	maxUnauthenticated = 1024
	// lingerSeconds makes an encoder retransmit its last datagrams before it exits.
	lingerSeconds = 2
	// accessControlPrefix starts a stream ID in the syntax of SRT's access control guidelines.
	accessControlPrefix = "#!::"
)

// FormatURL returns the URL with which ffmpeg publishes channel to the node at nodeURL. streamKey may be empty.
func FormatURL(nodeURL, channel, streamKey string) string {
	return fmt.Sprintf("%s?linger=%d&streamid=%s:%s", nodeURL, lingerSeconds, channel, streamKey)
}

// Server is a bound SRT listener.
type Server struct {
	listener gosrt.Listener
	// unauthenticated has an element for each request that is neither accepted nor rejected.
	unauthenticated chan struct{}
}

// Listen binds the UDP address, whose host is empty or an IP address.
func Listen(address string, logger *slog.Logger) (*Server, error) {
	config := gosrt.DefaultConfig()
	config.ReceiverLatency, config.ListenerControl = minLatency, configureSocket
	config.Logger = newHandshakeLog(logger)
	listener, err := gosrt.Listen("srt", address, config)
	if err != nil {
		return nil, fmt.Errorf("listen for SRT on %s: %w", address, err)
	}
	return &Server{listener: listener, unauthenticated: make(chan struct{}, maxUnauthenticated)}, nil
}

// Close ends the listener and its connections.
func (s *Server) Close() { s.listener.Close() }

// Serve runs handler for each encoder until ctx ends, and then waits for them.
func (s *Server) Serve(ctx context.Context, handler func(context.Context, source.Request, source.Connection)) {
	defer context.AfterFunc(ctx, s.Close)()
	var handlers sync.WaitGroup
	defer handlers.Wait()
	for {
		handshake, err := s.listener.Accept2()
		if err != nil {
			return
		}
		request, rejection := parseHandshake(handshake)
		if rejection != 0 {
			handshake.Reject(rejection)
			continue
		}
		select {
		case s.unauthenticated <- struct{}{}:
			accepted := &connection{Queue: source.NewQueue(), handshake: handshake, endHandshake: sync.OnceFunc(func() { <-s.unauthenticated })}
			handlers.Go(func() { handler(ctx, request, accepted) })
		default:
			handshake.Reject(packet.REJX_OVERLOAD)
		}
	}
}

// parseHandshake returns a rejection of 0 for a request that may be authorized.
func parseHandshake(handshake gosrt.ConnRequest) (source.Request, packet.RejectionReason) {
	request := source.Request{Protocol: "srt", IsByteStream: true, RemoteAddress: handshake.RemoteAddr().String()}
	fields := parseStreamID(handshake.StreamId())
	switch request.Channel, request.StreamKey = fields["r"], fields["s"]; {
	case handshake.IsEncrypted():
		return request, packet.REJ_UNSECURE
	case fields["m"] != "" && fields["m"] != "publish":
		return request, packet.REJX_BAD_MODE
	case request.Channel == "" || request.StreamKey == "":
		return request, packet.REJX_BAD_REQUEST
	}
	return request, 0
}

// parseStreamID returns the access control fields of streamID. The short form CHANNEL:KEY sets r and s.
func parseStreamID(streamID string) map[string]string {
	fields := map[string]string{}
	list, isList := strings.CutPrefix(strings.TrimSpace(streamID), accessControlPrefix)
	if !isList {
		fields["r"], fields["s"], _ = strings.Cut(list, ":")
		return fields
	}
	for field := range strings.SplitSeq(list, ",") {
		name, value, _ := strings.Cut(field, "=")
		fields[name] = value
	}
	return fields
}

// connection implements source.Connection.
type connection struct {
	*source.Queue
	handshake    gosrt.ConnRequest
	endHandshake func()
	// input is nil before Accept.
	input  *datagramReader
	reader sync.WaitGroup
}

func (c *connection) Accept() error {
	defer c.endHandshake()
	conn, err := c.handshake.Accept()
	if err != nil {
		return fmt.Errorf("accept the SRT connection: %w", err)
	}
	c.input = &datagramReader{conn: conn}
	latency := time.Duration(c.input.readStatistics().Instantaneous.MsRecvTsbPdDelay) * time.Millisecond
	if latency > maxLatency {
		return fmt.Errorf("the encoder's SRT latency of %s exceeds the limit of %s", latency, maxLatency)
	}
	c.reader.Go(func() { c.Finish(readTransportStream(c.input, latency, c.Queue)) })
	return nil
}

func (c *connection) Interrupt() { c.input.stop() }

func (c *connection) Close(reason error) {
	defer c.endHandshake()
	c.Finish(io.EOF)
	switch {
	case c.input != nil:
		c.input.conn.Close()
		c.reader.Wait()
	case errors.Is(reason, client.ErrUnauthorized):
		c.handshake.Reject(packet.REJX_UNAUTHORIZED)
	case errors.Is(reason, client.ErrUnknownChannel):
		c.handshake.Reject(packet.REJX_NOTFOUND)
	default:
		c.handshake.Reject(packet.REJX_DOWN)
	}
}
