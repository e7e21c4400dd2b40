package host

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/url"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sobel-market/livedge/client"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/rtmp"
)

const (
	rtmpConnectTimeout = 4 * time.Second
	rtmpRetryDelay     = 500 * time.Millisecond
	// rtmpQueueLength is about 2 s of a full ladder. A connection that falls further behind is replaced.
	rtmpQueueLength = 300
)

var errDisconnected = errors.New("the RTMP connection is down")

// rtmpSender behaves like an encoder that reconnects: timestamps restart on each connection.
type rtmpSender struct {
	options Options
	configs []media.TrackConfig
	ctx     context.Context
	cancel  context.CancelCauseFunc
	workers sync.WaitGroup
	// current is nil while the sender is disconnected.
	current atomic.Pointer[rtmpConnection]
}

type rtmpConnection struct {
	conn  net.Conn
	queue chan client.HostFrame
}

func newRTMPSender(ctx context.Context, options Options, configs []media.TrackConfig) (*rtmpSender, error) {
	var urls []*url.URL
	for _, text := range options.RTMPURLs {
		parsed, err := url.Parse(text)
		if err != nil || parsed.Scheme != "rtmp" && parsed.Scheme != "rtmps" || parsed.Port() == "" {
			return nil, errors.New("an RTMP URL must have the form rtmp://host:port or rtmps://host:port")
		}
		urls = append(urls, parsed)
	}
	s := &rtmpSender{options: options, configs: configs}
	s.ctx, s.cancel = context.WithCancelCause(ctx)
	s.workers.Go(func() {
		for attempt := 0; s.ctx.Err() == nil; attempt++ {
			target := urls[attempt%len(urls)]
			err := s.publish(target)
			if errors.As(err, new(rtmp.RefusalError)) {
				s.cancel(err)
			} else if onError := options.Publisher.OnConnectionError; onError != nil && s.ctx.Err() == nil {
				onError(target.Scheme+"://"+target.Host, err)
			}
			select {
			case <-time.After(rtmpRetryDelay):
			case <-s.ctx.Done():
			}
		}
	})
	return s, nil
}

func (s *rtmpSender) connect(target *url.URL) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(s.ctx, rtmpConnectTimeout)
	defer cancel()
	dial := s.options.Publisher.Dial
	if dial == nil {
		dial = new(net.Dialer).DialContext
	}
	conn, err := dial(ctx, "tcp", target.Host)
	if err != nil || target.Scheme == "rtmp" {
		return conn, err
	}
	config := &tls.Config{}
	if s.options.Publisher.TLSConfig != nil {
		config = s.options.Publisher.TLSConfig.Clone()
	}
	config.ServerName = target.Hostname()
	return tls.Client(conn, config), nil
}

func (s *rtmpSender) publish(target *url.URL) error {
	conn, err := s.connect(target)
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(s.ctx, func() { time.AfterFunc(rtmpRetryDelay, func() { conn.Close() }) })()
	timeout := time.AfterFunc(rtmpConnectTimeout, func() { conn.Close() })
	stream, err := rtmp.NewClient(conn, s.options.Publisher.Channel, s.options.Publisher.StreamKey)
	if timeout.Stop(); err != nil {
		return err
	}
	status := make(chan error, 1)
	s.workers.Go(func() { status <- stream.ReadStatus() })
	for _, config := range s.configs {
		if err := stream.WritePacket(newPacket(config.Track, rtmp.Packet{IsConfig: true, Data: config.Data})); err != nil {
			return err
		}
	}
	connection := &rtmpConnection{conn: conn, queue: make(chan client.HostFrame, rtmpQueueLength)}
	s.current.Store(connection)
	defer s.current.Store(nil)
	for firstTime := time.Duration(-1); ; {
		var frame client.HostFrame
		select {
		case frame = <-connection.queue:
		case err := <-status:
			return fmt.Errorf("read from %s: %w", target.Host, err)
		case <-s.ctx.Done():
			if len(connection.queue) == 0 {
				return nil
			}
			continue
		}
		if firstTime < 0 {
			firstTime = frame.DecodeTime
		}
		timestamp := uint32((frame.DecodeTime - firstTime).Round(time.Millisecond).Milliseconds())
		if err := stream.WritePacket(newPacket(frame.Track, rtmp.Packet{Keyframe: frame.Keyframe, Timestamp: timestamp, Data: frame.Data})); err != nil {
			return err
		}
	}
}

func newPacket(track media.Track, packet rtmp.Packet) rtmp.Packet {
	if packet.IsVideo = track.IsVideo(); packet.IsVideo {
		packet.TrackID = uint8(track.Rendition())
	}
	return packet
}

// WriteFrame returns errDisconnected if it drops frame, and the server's reason after a refusal.
func (s *rtmpSender) WriteFrame(frame client.HostFrame) error {
	if cause := context.Cause(s.ctx); errors.As(cause, new(rtmp.RefusalError)) {
		return cause
	}
	connection := s.current.Load()
	if connection == nil {
		return errDisconnected
	}
	select {
	case connection.queue <- frame:
		return nil
	default:
		s.current.CompareAndSwap(connection, nil)
		go connection.conn.Close()
		return errDisconnected
	}
}

// Finish sends the queued frames and disconnects. RTMP has no acknowledgements to wait for.
func (s *rtmpSender) Finish(context.Context, bool) error {
	s.cancel(nil)
	s.workers.Wait()
	return nil
}
