package httpserver

import (
	"cmp"
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"time"
)

const (
	// maxHeaderBytes limits a request's target and header fields together.
	maxHeaderBytes = 16 << 10
	// maxHostBytes is the longest domain name, with a port.
	maxHostBytes = 255 + len(":65535")
	// maxConcurrentStreams limits the requests in progress on an HTTP/2 connection.
	maxConcurrentStreams = 100
	// maxPrivateBytes is the unsent header fields and private bodies of a connection at which it starts no further response.
	maxPrivateBytes = 128 << 10
	// maxActiveTargetBytes limits the sum of the targets of a connection's requests in progress, which handlers may copy.
	maxActiveTargetBytes = 128 << 10
	// unsentLowWatermark is TCP_NOTSENT_LOWAT. Bytes in the kernel can be neither
	// dropped nor overtaken, so a slow reader's backlog stays in the Exchange.
	unsentLowWatermark = 16 << 10
)

// Listener is a TCP listener. With TLS set, it serves HTTPS.
type Listener struct {
	net.Listener
	TLS *tls.Config
}

// Options configures Serve.
type Options struct {
	NewExchange func() Exchange
	Logger      *slog.Logger
	// HeaderTimeout limits the time from a connection's start until its first
	// request, the TLS handshake included. The default is 10 s.
	HeaderTimeout time.Duration
	// IdleTimeout closes a connection with no request in progress. The default is 60 s.
	IdleTimeout time.Duration
	// WriteTimeout closes a connection that accepts no output. The default is 10 s.
	WriteTimeout time.Duration
	// MaxConnections makes the event loops close further connections at once. The
	// default is 500,000, or what the limit on file descriptors allows.
	MaxConnections int
	// Lag, if set, measures the event loops.
	Lag *LagMonitor
	// UsesStandardLibrary serves with net/http, as on systems other than Linux.
	UsesStandardLibrary bool
}

// Serve serves listeners until ctx ends, then closes them and all connections.
func Serve(ctx context.Context, options Options, listeners ...Listener) error {
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	options.HeaderTimeout = cmp.Or(options.HeaderTimeout, 10*time.Second)
	options.IdleTimeout = cmp.Or(options.IdleTimeout, time.Minute)
	options.WriteTimeout = cmp.Or(options.WriteTimeout, 10*time.Second)
	options.MaxConnections = cmp.Or(options.MaxConnections, 500_000)
	if options.UsesStandardLibrary {
		return serveStandard(ctx, options, listeners)
	}
	return serveEventLoops(ctx, options, listeners)
}
