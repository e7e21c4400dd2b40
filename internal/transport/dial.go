package transport

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"time"

	"github.com/sobel-market/livedge/internal/cluster"
	"github.com/sobel-market/livedge/internal/pki"
)

const (
	// A connection attempt ends after connectTimeout plus two round trips. Another
	// one starts beside it each attemptInterval plus one round trip, because a new
	// SYN finds a healed path sooner than the kernel's exponential backoff does.
	connectTimeout   = time.Second
	attemptInterval  = 200 * time.Millisecond
	handshakeTimeout = 10 * time.Second
	minRedialDelay   = 25 * time.Millisecond
	maxRedialDelay   = 400 * time.Millisecond
	// After slowRedialFailures consecutive failures the delay is slowRedialDelay.
	slowRedialFailures = 60
	slowRedialDelay    = 1500 * time.Millisecond
	// maxPendingHandshakes bounds the memory that unauthenticated clients can hold.
	maxPendingHandshakes = 1024
)

// DialContext opens a plain TCP connection to another node's public listener,
// by the same route and with the same socket options as a link.
func (t *Transport) DialContext(ctx context.Context, _, address string) (net.Conn, error) {
	opened, err := t.proxy.connect(ctx, address, false)
	if err == nil {
		t.tune(opened.(*net.TCPConn))
	}
	return opened, err
}

func (t *Transport) tune(tcp *net.TCPConn) {
	if err := tuneSocket(tcp, tcp.RemoteAddr().(*net.TCPAddr).IP.IsLoopback()); err != nil {
		t.warnOnce.Do(func() {
			t.logger.Warn("BBR is unavailable, so 1% packet loss limits a link to about 2 Mbit/s; load the tcp_bbr module and add bbr to net.ipv4.tcp_allowed_congestion_control", "error", err)
		})
	}
}

// handshake secures tcp, or closes it and returns an error.
func (t *Transport) handshake(tcp *net.TCPConn, secure func(net.Conn) *tls.Conn) (*connection, error) {
	t.tune(tcp)
	opened := newConnection(tcp, secure)
	ctx, cancel := context.WithTimeout(t.lifetime, handshakeTimeout)
	defer cancel()
	err := opened.tls.HandshakeContext(ctx)
	if err == nil && opened.tls.ConnectionState().NegotiatedProtocol != protocolName {
		err = fmt.Errorf("peer does not speak %s", protocolName)
	}
	if err != nil {
		opened.abort()
		return nil, fmt.Errorf("TLS handshake: %w", err)
	}
	return opened, nil
}

// dialState is the retry state of one lane of a link.
type dialState struct {
	activeCount int
	failures    int
	notBefore   time.Duration
}

// fail schedules the dial after the one that began at startedAt, with exponential backoff and jitter.
func (d *dialState) fail(startedAt time.Duration) {
	delay := min(minRedialDelay<<min(d.failures, 8), maxRedialDelay)
	if d.failures++; d.failures > slowRedialFailures {
		delay = slowRedialDelay
	}
	d.notBefore = startedAt + delay/2 + rand.N(delay/2)
}

// startDial opens a connection for dialLane unless a dial is running or backing
// off. The caller holds l.mutex.
func (l *link) startDial(dialLane lane, now time.Duration) { l.startDials(dialLane, 1, now) }

// startDials is startDial for count connections at once.
func (l *link) startDials(dialLane lane, count int, now time.Duration) {
	state := &l.dials[dialLane]
	if state.activeCount >= count || now < state.notBefore || l.closed {
		return
	}
	address, roundTrip, startedAt := l.announcedAddress, l.estimateRoundTrip(), now
	run := func() {
		opened, err := l.transport.dial(l.name, address, roundTrip)
		l.mutex.Lock()
		defer l.mutex.Unlock()
		state.activeCount--
		now := l.transport.clock.Monotonic()
		switch {
		case err != nil:
			state.fail(startedAt)
			if dialLane == laneControl {
				l.handleDialFailure(err, now)
			}
		case l.closed, dialLane == laneControl && !l.needsNewControl(now):
			opened.abort()
		default:
			opened.id, opened.lane, opened.dialed = uint64(rand.Uint32()), dialLane, true
			l.addConnection(opened, now)
		}
	}
	for ; state.activeCount < count; state.activeCount++ {
		l.transport.goroutines.Go(run)
	}
}

// dial connects to peer at its address in the membership, or else at announcedAddress.
func (t *Transport) dial(peer, announcedAddress string, roundTrip time.Duration) (*connection, error) {
	node, found := t.directory.Members().FindNode(peer)
	if !found {
		if node.PeerAddress = announcedAddress; announcedAddress == "" {
			return nil, fmt.Errorf("node %q is not a member", peer)
		}
	}
	tcp, err := t.connect(node, roundTrip)
	if err != nil {
		return nil, err
	}
	config := t.identity.ClientConfig(peer)
	config.NextProtos = []string{protocolName}
	return t.handshake(tcp.(*net.TCPConn), func(below net.Conn) *tls.Conn { return tls.Client(below, config) })
}

// connect returns the outcome of the first of its staggered attempts that has one.
func (t *Transport) connect(node cluster.Node, roundTrip time.Duration) (net.Conn, error) {
	type outcome struct {
		opened net.Conn
		err    error
	}
	outcomes, decided := make(chan outcome), make(chan struct{})
	defer close(decided)
	timeout, interval := connectTimeout+2*roundTrip, attemptInterval+roundTrip
	if t.isOverloaded(t.clock.Monotonic()) {
		timeout, interval = timeout+2*connectTimeout, interval+connectTimeout
	}
	ctx, cancel := context.WithTimeout(t.lifetime, timeout)
	defer cancel()
	for {
		t.goroutines.Go(func() {
			opened, err := t.proxy.connect(ctx, node.PeerAddress, node.Site == t.self.Site)
			select {
			case outcomes <- outcome{opened, err}:
			case <-decided:
				if err == nil {
					opened.Close()
				}
			}
		})
		select {
		case first := <-outcomes:
			return first.opened, first.err
		case <-time.After(interval):
		}
	}
}

// acceptConnections returns when the listener is closed.
func (t *Transport) acceptConnections() {
	config := t.identity.ServerConfig(protocolName)
	pending := make(chan struct{}, maxPendingHandshakes)
	for {
		accepted, err := t.listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			t.logger.Warn("accept a peer connection", "error", err)
			time.Sleep(maxRedialDelay)
			continue
		}
		pending <- struct{}{}
		t.goroutines.Go(func() {
			defer func() { <-pending }()
			if err := t.admit(accepted.(*net.TCPConn), config); err != nil {
				t.logger.Debug("peer connection rejected", "address", accepted.RemoteAddr(), "error", err)
			}
		})
	}
}

// admit authenticates an accepted connection and adds it to its peer's link.
func (t *Transport) admit(tcp *net.TCPConn, config *tls.Config) error {
	opened, err := t.handshake(tcp, func(below net.Conn) *tls.Conn { return tls.Server(below, config) })
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(t.lifetime, handshakeTimeout)
	defer cancel()
	stopAbort := context.AfterFunc(ctx, opened.abort)
	first, err := readFrame(opened.reader)
	if err != nil {
		return err
	}
	greeting, err := decodeHello(first)
	if err != nil {
		return err
	}
	peer := pki.PeerName(opened.tls.ConnectionState())
	if peer == "" || peer == t.self.Name {
		return fmt.Errorf("certificate name %q is not a peer's", peer)
	}
	stopAbort()
	opened.id, opened.lane = greeting.connectionID, greeting.lane
	if opened.lane >= laneVideo {
		opened.socket.readBuffer = bufio.NewReaderSize(opened.socket.Conn, dataReadBufferBytes)
	}
	l := t.lockLink(peer)
	defer l.mutex.Unlock()
	if l.closed {
		opened.abort()
		return net.ErrClosed
	}
	now := t.clock.Monotonic()
	l.handleHello(opened, greeting, now)
	l.addConnection(opened, now)
	return nil
}
