// Package service defines what the services of a node share.
package service

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"strings"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/config"
	"github.com/sobel-market/livedge/internal/network/pki"
	"github.com/sobel-market/livedge/internal/network/transport"
)

// Environment is passed to the constructor of every service.
type Environment struct {
	Config config.Node
	// Self is this node's entry in the membership at start.
	Self    cluster.Node
	Logger  *slog.Logger
	Metrics prometheus.Registerer
	// Admin serves Config.AdminAddress.
	Admin     *http.ServeMux
	Directory *cluster.Directory
	Transport *transport.Transport
	Identity  *pki.Identity
	// PublicTLS is for listeners that serve hosts and viewers. Clone it before changing it.
	PublicTLS *tls.Config
	// Ready adds a check that must return nil for /readyz to succeed.
	Ready func(name string, check func() error)
}

// Listen binds the port of addressOrURL, a host:port or a URL, on Config.ListenHost.
func (e *Environment) Listen(addressOrURL string) (net.Listener, error) {
	address := addressOrURL
	if strings.Contains(address, "://") {
		parsed, err := url.Parse(address)
		if err != nil {
			return nil, err
		}
		address = parsed.Host
	}
	_, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, fmt.Errorf("listen on %q: %w", addressOrURL, err)
	}
	// Connections inherit TCP options such as TCP_NOTSENT_LOWAT only from a plain TCP listener.
	var listenConfig net.ListenConfig
	listenConfig.SetMultipathTCP(false)
	return listenConfig.Listen(context.Background(), "tcp", net.JoinHostPort(e.Config.ListenHost, port))
}
