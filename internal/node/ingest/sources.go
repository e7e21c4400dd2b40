package ingest

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/url"
	"sync"

	"github.com/sobel-market/livedge/internal/ingest/browser"
	"github.com/sobel-market/livedge/internal/ingest/gateway"
	"github.com/sobel-market/livedge/internal/ingest/source"
	"github.com/sobel-market/livedge/internal/ingest/srt"
	"github.com/sobel-market/livedge/internal/ingest/whip"
	"github.com/sobel-market/livedge/publisher"
)

// ListenForSources binds the node's optional srt_url and ingest_url, and returns a function for each that serves it.
func (s *Service) ListenForSources() (services []func(context.Context) error, err error) {
	if s.env.Self.SRTURL != "" {
		_, address, err := s.parseListenURL(s.env.Self.SRTURL)
		if err != nil {
			return nil, err
		}
		server, err := srt.Listen(address, s.env.Logger)
		if err != nil {
			return nil, err
		}
		services = append(services, func(ctx context.Context) error {
			server.Serve(ctx, s.serveSource)
			return nil
		})
	}
	if s.env.Self.IngestURL != "" {
		serveHTTP, err := s.listenForHTTP()
		return append(services, serveHTTP), err
	}
	return services, nil
}

// listenForHTTP binds ingest_url, which serves WHIP, the seller's page and its WebSocket.
func (s *Service) listenForHTTP() (func(context.Context) error, error) {
	ingestURL, address, err := s.parseListenURL(s.env.Self.IngestURL)
	if err != nil {
		return nil, err
	}
	listener, err := s.env.Listen(s.env.Self.IngestURL)
	if err != nil {
		return nil, err
	}
	if ingestURL.Scheme == "https" {
		listener = tls.NewListener(listener, s.env.PublicTLS)
	}
	server, err := whip.Listen(address, ingestURL.Hostname())
	if err != nil {
		listener.Close()
		return nil, err
	}
	return func(ctx context.Context) error {
		defer server.Close()
		var socketServer sync.WaitGroup
		defer socketServer.Wait()
		ctx, endSessions := context.WithCancel(ctx)
		defer endSessions()
		sockets, status := browser.NewListener(listener.Addr()), browser.NewStatusHandler((&sellerStatus{Service: s}).getStatus)
		socketServer.Go(func() { gateway.Serve(ctx, sockets, s.serveNative) })
		routes := http.NewServeMux()
		routes.Handle("/", publisher.Handler())
		routes.Handle("/whip/", server.NewHandler(ctx, s.serveSource))
		routes.Handle("GET "+browser.SocketPath, sockets)
		routes.Handle("GET /publish/{channel}/status", status)
		routes.Handle("OPTIONS /publish/{channel}/status", status)
		return s.env.ServeHTTP(ctx, listener, routes)
	}, nil
}

// parseListenURL also returns the local UDP address for the port of rawURL.
func (s *Service) parseListenURL(rawURL string) (parsed *url.URL, udpAddress string, err error) {
	if parsed, err = url.Parse(rawURL); err != nil {
		return nil, "", err
	}
	resolved, err := net.ResolveUDPAddr("udp", net.JoinHostPort(s.env.Config.ListenHost, parsed.Port()))
	return parsed, resolved.String(), err
}

func (s *Service) serveSource(ctx context.Context, request source.Request, connection source.Connection) {
	defer s.encoders.Delete(&request)
	s.relay.ServeSource(context.WithValue(ctx, encoderKey{}, &request), request, connection)
}
