package gateway

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"sync/atomic"
	"time"

	"github.com/sobel-market/livedge/client"
	"github.com/sobel-market/livedge/internal/ingest/source"
	"github.com/sobel-market/livedge/internal/ingest/timing"
	"github.com/sobel-market/livedge/internal/protocol/rtmp"
)

const (
	// idleTimeout is how long a publishing RTMP encoder may send no packet.
	idleTimeout = 30 * time.Second
	// closeTimeout is how long an encoder has to read the reason of a refusal, or to close its side after its last packet.
	closeTimeout = 2 * time.Second
)

// ServeConn runs ServeSource for an RTMP connection. It is a Handler.
func (g *Gateway) ServeConn(ctx context.Context, conn net.Conn, markAuthenticated func()) {
	request := source.Request{Protocol: "rtmp", RemoteAddress: conn.RemoteAddr().String()}
	encoder := &rtmpSource{conn: conn, server: rtmp.NewServerConn(conn)}
	var err error
	if request.Channel, request.StreamKey, err = encoder.server.ReadRequest(); err != nil {
		g.Logger.Debug("RTMP connection ended before publishing", "remote_address", request.RemoteAddress, "error", err)
		return
	}
	if _, isEncrypted := conn.(*tls.Conn); g.FindReconnectURL != nil {
		encoder.findReconnectURL = func() string { return g.FindReconnectURL(request.Channel, isEncrypted) }
	}
	g.serveSource(ctx, request, encoder, true, markAuthenticated)
}

// rtmpSource is the source.Connection of an RTMP encoder.
type rtmpSource struct {
	conn          net.Conn
	server        *rtmp.ServerConn
	converter     rtmpConverter
	isInterrupted atomic.Bool
	// extendedAt is when the deadline of conn was last moved.
	extendedAt time.Time
	// findReconnectURL is nil once the encoder has been asked to move.
	findReconnectURL func() string
}

func (s *rtmpSource) Accept() error { return s.server.Accept() }

func (s *rtmpSource) ReadPacket() (source.Packet, error) {
	if now := time.Now(); now.Sub(s.extendedAt) > time.Second {
		s.extendedAt = now
		if err := s.conn.SetDeadline(now.Add(idleTimeout)); err != nil {
			return source.Packet{}, err
		} else if s.isInterrupted.Load() {
			return source.Packet{}, net.ErrClosed // The new deadline may have replaced that of Interrupt.
		} else if err := s.requestReconnect(); err != nil {
			return source.Packet{}, err
		}
	}
	packet, err := s.server.ReadPacket()
	if err != nil {
		return source.Packet{}, err
	}
	converted := s.converter.convertPacket(packet, time.Now())
	converted.Uplink = timing.Uplink{BusyTime: s.server.TakeBusyTime(), ReadSize: s.server.TakeReadSize()}
	converted.Uplink.RoundTrip, converted.Uplink.PingAge = s.server.TakeRoundTrip()
	return converted, nil
}

func (s *rtmpSource) requestReconnect() error {
	if s.findReconnectURL != nil {
		if url := s.findReconnectURL(); url != "" {
			s.findReconnectURL = nil
			return s.server.RequestReconnect(url)
		}
	}
	return nil
}

func (s *rtmpSource) Ping() { s.server.Ping() }

func (s *rtmpSource) Interrupt() {
	s.isInterrupted.Store(true)
	_ = s.conn.SetDeadline(time.Now()) // It fails only if conn is closed.
}

// Close lets the encoder close first. GStreamer reports an error otherwise, and closing
// with unread input resets the connection, so that the encoder would not see reason.
func (s *rtmpSource) Close(reason error) {
	defer s.conn.Close()
	_ = s.conn.SetDeadline(time.Now().Add(closeTimeout)) // A failure shows in the next call.
	if reason != nil {
		s.server.Refuse(selectRefusalCode(reason), reason)
	}
	// An evicted connection no longer counts towards a limit, so it must not linger.
	if !errors.Is(reason, errEvicted) {
		_, _ = io.Copy(io.Discard, s.conn)
	}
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

// rtmpConverter unwraps the 32-bit millisecond timestamps of one connection. The zero value is ready to use.
type rtmpConverter struct {
	timestamp  uint32
	decodeTime time.Duration
}

// convertPacket takes differences modulo 2^31, which covers encoders that wrap at 2^31 and at 2^32.
func (c *rtmpConverter) convertPacket(packet rtmp.Packet, arrivedAt time.Time) source.Packet {
	if !packet.IsConfig {
		c.timestamp, c.decodeTime = packet.Timestamp, c.decodeTime+time.Duration(int32((packet.Timestamp-c.timestamp)<<1)>>1)*time.Millisecond
	}
	return source.Packet{
		IsVideo: packet.IsVideo, TrackID: packet.TrackID, IsConfig: packet.IsConfig, Keyframe: packet.Keyframe, Data: packet.Data,
		DecodeTime: c.decodeTime, CompositionOffset: time.Duration(packet.CompositionOffset) * time.Millisecond, ArrivedAt: arrivedAt,
	}
}
