package client

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"time"

	"github.com/sobel-market/livedge/internal/protocol/publish"
)

const (
	connectTimeout = 5 * time.Second
	// dialInterval separates the attempts to reach a node while the publisher has no
	// origin. It bounds how late the end of an outage is noticed, so it never grows.
	dialInterval = 200 * time.Millisecond
	// synTimeout is the time after which the kernel would repeat a SYN, with backoff (RFC 6298).
	synTimeout = time.Second
)

// connect returns a connection that is closed when ctx ends.
func (p *Publisher) connect(ctx context.Context, address string) (net.Conn, error) {
	if p.options.Connect != nil {
		if conn := p.options.Connect(address); conn != nil {
			context.AfterFunc(ctx, func() { conn.Close() })
			return conn, nil
		}
	}
	conn, err := p.dialNode(ctx, address)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { conn.Close() })
	config := &tls.Config{}
	if p.options.TLSConfig != nil {
		config = p.options.TLSConfig.Clone()
	}
	config.NextProtos, config.MinVersion, config.DynamicRecordSizingDisabled = []string{publish.ALPN}, tls.VersionTLS13, true
	if config.ServerName == "" {
		config.ServerName, _, _ = net.SplitHostPort(address)
	}
	handshakeContext, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	secure := tls.Client(conn, config)
	if err := secure.HandshakeContext(handshakeContext); err != nil {
		return nil, fmt.Errorf("TLS handshake with %s: %w", address, err)
	}
	return secure, nil
}

// dialError is a failure before the node had to do any work.
type dialError struct{ error }

func (e dialError) Unwrap() error { return e.error }

// dialNode returns the outcome of its first attempt, unless a later one connects sooner. While the
// publisher has no origin, it starts one each dialInterval, because a SYN that is sent into an outage is lost.
func (p *Publisher) dialNode(ctx context.Context, address string) (net.Conn, error) {
	type outcome struct {
		conn net.Conn
		err  error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	outcomes := make(chan outcome)
	startAttempt := func(timeout time.Duration, isFirst bool) {
		p.workers.Go(func() {
			attemptContext, cancel := context.WithTimeout(ctx, timeout)
			defer cancel()
			conn, err := p.options.Dial(attemptContext, "tcp", address)
			if err != nil && !isFirst {
				return
			}
			select {
			case outcomes <- outcome{conn, err}:
			case <-ctx.Done():
				if err == nil {
					conn.Close()
				}
			}
		})
	}
	startAttempt(connectTimeout, true)
	ticker := time.NewTicker(dialInterval)
	defer ticker.Stop()
	for {
		select {
		case result := <-outcomes:
			if result.err != nil {
				return nil, dialError{result.err}
			}
			return result.conn, nil
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-ticker.C:
			if p.needsOrigin() {
				startAttempt(synTimeout, false)
			}
		}
	}
}

// needsOrigin reports whether a show that has started has no origin that answers.
func (p *Publisher) needsOrigin() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.session != 0 && (p.active == nil || p.isOriginMissing(time.Now()))
}
