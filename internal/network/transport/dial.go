package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"time"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/network/transport/link"
)

const (
	// A connection attempt ends after connectTimeout plus two round trips. Another
	// one starts beside it each attemptInterval plus one round trip, because a new
	// SYN finds a healed path sooner than the kernel's exponential backoff does.
	connectTimeout  = time.Second
	attemptInterval = 200 * time.Millisecond
	minRedialDelay  = 25 * time.Millisecond
	maxRedialDelay  = 400 * time.Millisecond
	// After slowRedialFailures consecutive failures the delay is slowRedialDelay.
	slowRedialFailures = 60
	slowRedialDelay    = 1500 * time.Millisecond
	// redialSilence is the silence after which a new connection is dialed, in case the
	// peer's machine has restarted. A partition needs none: datagrams pass again when it ends.
	redialSilence = 1500 * time.Millisecond
)

var errDuplicate = errors.New("the link has another connection")

// DialContext opens a plain TCP connection to another node's public listener, by the same route as a link.
func (t *Transport) DialContext(ctx context.Context, _, address string) (net.Conn, error) {
	resolved, err := t.resolver.resolveAddress(ctx, address)
	if err != nil {
		return nil, err
	}
	return t.proxy.connect(ctx, resolved.String(), false)
}

// dialState is the state of the dials to one peer. At most one runs.
type dialState struct {
	isActive, hasSentHello bool
	failureCount           int
	notBefore              time.Duration
	// endedAt is when the last dial ended.
	endedAt time.Duration
	// lastHello is the peer's.
	lastHello hello
}

// backOff schedules the dial after the one that began at startedAt, with exponential backoff and jitter.
func (d *dialState) backOff(startedAt time.Duration) {
	delay := min(minRedialDelay<<min(d.failureCount, 8), maxRedialDelay)
	if d.failureCount++; d.failureCount > slowRedialFailures {
		delay = slowRedialDelay
	}
	d.notBefore = startedAt + delay/2 + rand.N(delay/2)
}

// findConnectTime returns from when the peer needs a new connection. It requires p.mutex, as do the next two methods.
func (p *peer) findConnectTime() time.Duration {
	switch {
	case p.isClosed:
		return link.Never
	case p.connection == nil || p.connection.needsReplacement:
		return 0
	case !p.link.IsSilent():
		return link.Never
	case p.connection.isRedial:
		// The dialer may be a replaced host, whose datagrams and dials must not postpone a dial of the registered address.
		return max(p.processConnectedAt, p.dialer.endedAt) + redialSilence
	}
	return max(p.link.HeardAt(), p.connection.establishedAt) + redialSilence
}

func (p *peer) findDialTime(now time.Duration) time.Duration {
	connectAt := p.findConnectTime()
	if connectAt == link.Never || p.dialer.isActive || !p.link.IsNeeded(now) && len(p.calls) == 0 {
		return link.Never
	}
	return max(connectAt, p.dialer.notBefore)
}

func (p *peer) startDial(startedAt time.Duration) {
	t := p.transport
	p.dialer.isActive = true
	node := t.findNode(p.name, p.dialer.lastHello)
	t.goroutines.Go(func() {
		err := p.dial(node)
		p.mutex.Lock()
		defer p.unlock(t.clock.Monotonic())
		p.dialer.isActive, p.dialer.hasSentHello, p.dialer.endedAt = false, false, t.clock.Monotonic()
		if p.dialer.backOff(startedAt); err == nil || errors.Is(err, errDuplicate) || p.connection != nil {
			return
		}
		if !p.link.IsSilent() && !p.isClosed {
			t.logger.Debug("dial failed", "peer", p.name, "error", err)
		}
		p.link.MarkSilent()
		p.failCalls()
	})
}

// findNode returns the node called name. It has the address of announced if it is no member, or if the directory is stale and announced is from a newer membership.
func (t *Transport) findNode(name string, announced hello) cluster.Node {
	node, isMember := t.directory.Members().FindNode(name)
	if !isMember || !t.directory.IsCurrent() && t.directory.IsMembershipOlder(announced.MembershipRevision) {
		node.Name, node.PeerAddress = name, announced.Address
	}
	return node
}

// GetMembershipRevision returns the revision of the membership that the peer called name had when it last connected, or 0.
func (t *Transport) GetMembershipRevision(name string) int64 {
	t.mutex.RLock()
	p := t.peers[name]
	t.mutex.RUnlock()
	if p == nil {
		return 0
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.dialer.lastHello.MembershipRevision
}

func (p *peer) dial(node cluster.Node) error {
	t := p.transport
	if node.PeerAddress == "" {
		return fmt.Errorf("node %q is not a member", p.name)
	}
	address, err := t.resolver.resolveAddress(t.lifetime, node.PeerAddress)
	if err != nil {
		return err
	}
	tcp, err := t.connect(node, address)
	if err != nil {
		return err
	}
	config := t.identity.ClientConfig(node.Name)
	config.NextProtos = []string{protocolName}
	return t.secure(tcp, tls.Client(tcp, config), func(ctx context.Context, opened *connection) (err error) {
		if opened.route, err = t.openRoute(ctx, node, address, opened.local.ConnectionID); err != nil {
			return err
		}
		if err = p.sendHello(opened); err != nil {
			opened.route.close()
		}
		return err
	})
}

// sendHello adopts a dialed connection, unless the need for it has passed or the peer refuses it.
func (p *peer) sendHello(opened *connection) error {
	clock := p.transport.clock
	p.mutex.Lock()
	isNeeded := clock.Monotonic() >= p.findConnectTime()
	p.dialer.hasSentHello = isNeeded
	p.mutex.Unlock()
	if !isNeeded {
		return errDuplicate
	}
	if err := opened.writeHello(); err != nil {
		return err
	}
	if err := opened.readHello(); err != nil {
		return err
	}
	if err := p.transport.checkDialedCluster(opened); err != nil {
		return err
	}
	p.mutex.Lock()
	now := clock.Monotonic()
	defer p.unlock(now)
	if opened.remote.IsDuplicate || p.isClosed {
		return errDuplicate
	}
	p.connect(opened, now)
	return nil
}

// connect returns the outcome of the first of its staggered attempts that has one.
func (t *Transport) connect(node cluster.Node, address netip.AddrPort) (net.Conn, error) {
	type outcome struct {
		opened net.Conn
		err    error
	}
	outcomes, decided := make(chan outcome), make(chan struct{})
	defer close(decided)
	// A node that is short of CPU time notices an answer late, and further attempts would make that worse.
	responseTime := t.directory.Members().RoundTrip(t.self.Region, node.Region) + 10*t.GetLag()
	ctx, cancel := context.WithTimeout(t.lifetime, connectTimeout+2*responseTime)
	defer cancel()
	for {
		t.goroutines.Go(func() {
			opened, err := t.proxy.connect(ctx, address.String(), node.Site == t.self.Site)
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
		case <-time.After(attemptInterval + responseTime):
		}
	}
}
