package transport

import (
	"context"
	"errors"
	"net"
	"net/url"

	"github.com/sobel-market/livedge/internal/socks"
)

// proxySettings is a parsed Options.DialProxy. The zero value dials directly.
type proxySettings struct {
	scheme, address, user, password string
	directInSite                    bool
}

func parseProxy(rawURL, defaultUser string) (proxySettings, error) {
	if rawURL == "" {
		return proxySettings{}, nil
	}
	parsed, err := url.Parse(rawURL)
	if err != nil || (parsed.Scheme != "socks5" || parsed.Port() == "") && (parsed.Scheme != "gateway" || parsed.Port() != "") {
		// The URL is left out, because it may contain a password.
		return proxySettings{}, errors.New("dial_proxy must have the form socks5://host:port or gateway://host")
	}
	settings := proxySettings{scheme: parsed.Scheme, address: parsed.Host, user: defaultUser, directInSite: parsed.Query().Get("direct") == "site"}
	if parsed.User != nil {
		settings.user = parsed.User.Username()
		settings.password, _ = parsed.User.Password()
	}
	return settings, nil
}

// connect returns a *net.TCPConn to the peer at address.
func (p proxySettings) connect(ctx context.Context, address string, sameSite bool) (net.Conn, error) {
	var dialer net.Dialer
	switch {
	case p.scheme == "" || sameSite && p.directInSite:
	case p.scheme == "socks5":
		return socks.Dial(ctx, p.address, p.user, p.password, address)
	default:
		// A gateway returns packets to their source, so the source is the peer's own address.
		host, port, err := net.SplitHostPort(address)
		if err != nil {
			return nil, err
		}
		dialer.LocalAddr, address = &net.TCPAddr{IP: net.ParseIP(host)}, net.JoinHostPort(p.address, port)
	}
	return dialer.DialContext(ctx, "tcp", address)
}
