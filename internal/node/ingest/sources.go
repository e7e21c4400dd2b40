package ingest

import (
	"context"
	"crypto/tls"
	"net"
	"net/url"

	"github.com/sobel-market/livedge/internal/ingest/source"
	"github.com/sobel-market/livedge/internal/ingest/srt"
	"github.com/sobel-market/livedge/internal/ingest/whip"
)

// ListenForSources binds the node's optional SRT and WHIP listeners, and returns a function for each that serves it.
func (s *Service) ListenForSources() (services []func(context.Context) error, err error) {
	if s.env.Self.SRTURL != "" {
		_, address, err := s.parseListenURL(s.env.Self.SRTURL)
		if err != nil {
			return nil, err
		}
		server, err := srt.Listen(address)
		if err != nil {
			return nil, err
		}
		services = append(services, func(ctx context.Context) error {
			server.Serve(ctx, s.serveSource)
			return nil
		})
	}
	if s.env.Self.IngestURL != "" {
		serveWHIP, err := s.listenForWHIP()
		return append(services, serveWHIP), err
	}
	return services, nil
}

func (s *Service) listenForWHIP() (func(context.Context) error, error) {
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
		ctx, endSessions := context.WithCancel(ctx)
		defer endSessions()
		return s.env.ServeHTTP(ctx, listener, server.NewHandler(ctx, s.serveSource))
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
