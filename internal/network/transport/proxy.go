package transport

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"net/url"
	"sync"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/network/socks"
	"github.com/sobel-market/livedge/internal/system/bbr"
	"github.com/sobel-market/livedge/internal/system/udpoffload"
)

const (
	schemeSOCKS, schemeGateway = "socks5", "gateway"
	// maxProxiedPacketBytes keeps an emulator's loss and queues those of real packets.
	maxProxiedPacketBytes = 1500
)

// proxy is a parsed Options.DialProxy. The zero value dials directly.
type proxy struct {
	scheme, address, user, password string
	isDirectInSite                  bool

	mutex sync.Mutex // guards the fields below
	// relay takes the node's datagrams until association ends.
	relay       netip.AddrPort
	association context.Context
}

func parseProxy(rawURL, defaultUser string) (*proxy, error) {
	if rawURL == "" {
		return &proxy{}, nil
	}
	parsed, err := url.Parse(rawURL)
	if err != nil || (parsed.Scheme != schemeSOCKS || parsed.Port() == "") && (parsed.Scheme != schemeGateway || parsed.Port() != "") {
		// The URL is left out, because it may contain a password.
		return nil, errors.New("dial_proxy must have the form socks5://host:port or gateway://host")
	}
	settings := &proxy{scheme: parsed.Scheme, address: parsed.Host, user: defaultUser, isDirectInSite: parsed.Query().Get("direct") == "site"}
	if parsed.User != nil {
		settings.user = parsed.User.Username()
		settings.password, _ = parsed.User.Password()
	}
	return settings, nil
}

// getScheme returns "" for a peer that is reached directly.
func (p *proxy) getScheme(isSameSite bool) string {
	if isSameSite && p.isDirectInSite {
		return ""
	}
	return p.scheme
}

func (p *proxy) getPacketLimit(isSameSite bool) int {
	if p.getScheme(isSameSite) != "" {
		return min(maxProxiedPacketBytes, maxPacketBytes)
	}
	return maxPacketBytes
}

// connect returns a *net.TCPConn to the peer at address.
func (p *proxy) connect(ctx context.Context, address string, isSameSite bool) (net.Conn, error) {
	dialer := net.Dialer{Control: bbr.Select}
	switch p.getScheme(isSameSite) {
	case schemeSOCKS:
		return socks.Dial(ctx, p.address, p.user, p.password, address)
	case schemeGateway:
		// A gateway returns packets to their source, so the source is the peer's own address.
		host, port, err := net.SplitHostPort(address)
		if err != nil {
			return nil, err
		}
		dialer.LocalAddr, address = &net.TCPAddr{IP: net.ParseIP(host)}, net.JoinHostPort(p.address, port)
	}
	return dialer.DialContext(ctx, "tcp", address)
}

// associate returns the node's UDP association, and makes one if there is none.
func (t *Transport) associate(ctx context.Context) (netip.AddrPort, context.Context, error) {
	p := t.proxy
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.association == nil || p.association.Err() != nil {
		control, relay, err := socks.Associate(ctx, p.address, p.user, p.password)
		if err != nil {
			return relay, nil, err
		}
		association, end := context.WithCancel(t.lifetime)
		context.AfterFunc(association, func() { control.Close() })
		t.goroutines.Go(func() {
			defer end()
			_, _ = io.Copy(io.Discard, control)
		})
		p.relay, p.association = relay, association
	}
	return p.relay, p.association, nil
}

// route is the way of a connection's datagrams to the UDP port of the peer's address.
type route struct {
	socket      *net.UDPConn
	ownsSocket  bool
	destination netip.AddrPort
	// header precedes each datagram.
	header []byte
	// lifetime ends with the route.
	lifetime context.Context
}

// openRoute uses connectionID to spread routes over the node's sockets.
func (t *Transport) openRoute(ctx context.Context, node cluster.Node, peerAddress netip.AddrPort, connectionID uint32) (opened route, err error) {
	opened = route{socket: t.sockets[connectionID%uint32(len(t.sockets))].UDPConn, destination: peerAddress, lifetime: t.lifetime}
	switch t.proxy.getScheme(node.Site == t.self.Site) {
	case schemeSOCKS:
		opened.header = socks.AppendDatagramHeader(nil, peerAddress)
		opened.destination, opened.lifetime, err = t.associate(ctx)
	case schemeGateway:
		if opened.destination, err = t.resolver.resolveAddress(ctx, net.JoinHostPort(t.proxy.address, fmt.Sprint(peerAddress.Port()))); err == nil {
			opened.ownsSocket = true
			opened.socket, err = listenUDP(netip.AddrPortFrom(peerAddress.Addr(), 0).String(), 1)
		}
	}
	return opened, err
}

// write sends datagrams of segmentSize bytes. Those that the kernel refuses are lost, and the link finds out.
func (r *route) write(datagrams []byte, segmentSize int) {
	_ = udpoffload.WriteBatch(r.socket, datagrams, segmentSize, r.destination)
}

func (r *route) close() {
	if r.ownsSocket {
		r.socket.Close()
	}
}
