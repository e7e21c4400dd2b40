package transport

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"time"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/network/pki"
)

const (
	// protocolName is negotiated by ALPN. Nodes of different versions refuse each other.
	protocolName     = "livedge-link/2"
	handshakeTimeout = 10 * time.Second
	maxHelloBytes    = 4096
	// maxPendingHandshakes bounds the memory that unauthenticated clients can hold.
	maxPendingHandshakes = 1024
)

// hello is all that a node writes to a TLS connection. The dialer writes first.
type hello struct {
	Incarnation uint64 `json:"incarnation"`
	// ClusterID is that of the writer's members file. Earlier releases send none, which means the original cluster.
	ClusterID uint64 `json:"cluster_id,omitempty"`
	// Address is the writer's peer address, for a reader that has missed its registration or its move.
	Address string `json:"address"`
	// MembershipRevision is that of the writer's directory if that has Address, and otherwise 0.
	MembershipRevision int64 `json:"membership_revision,omitempty"`
	// Restore and DirectoryRevision are the result of the writer's Directory.GetRestore.
	cluster.Restore
	DirectoryRevision int64 `json:"directory_revision,omitempty"`
	// ConnectionID starts each datagram to the writer.
	ConnectionID uint32 `json:"connection_id"`
	// IsDuplicate refuses a connection, usually because the writer's own has won.
	IsDuplicate bool `json:"is_duplicate,omitempty"`
}

// connection is a mutual TLS connection and the datagram keys that derive from it. After the
// hellos it carries nothing, and its end tells each node at once that the other's process has gone.
type connection struct {
	tcp           net.Conn
	tls           *tls.Conn
	peerName      string
	local, remote hello
	route         route
	// isRedial, which the peer's mutex guards, marks a connection that the process of the previous one has dialed during the present silence.
	isRedial bool
	// sendKeys belongs to the peer's goroutine. receiveKeys and opened are guarded by its deliveryMutex.
	sendKeys, receiveKeys *keySchedule
	opened                [][]byte
	// The fields below are set by peer.connect.
	peer          *peer
	establishedAt time.Duration
	// authorities belongs to monitorAuthorities, which has checked the peer's certificate against it.
	authorities *x509.CertPool
	// needsReplacement is guarded by the peer's mutex.
	needsReplacement bool
}

func (t *Transport) warn(message string, arguments ...any) {
	t.warnings.Do(func() { t.logger.Warn(message, arguments...) })
}

// secure runs the TLS handshake, and then exchange, which writes and reads the hellos. It closes tcp unless both succeed.
func (t *Transport) secure(tcp net.Conn, secured *tls.Conn, exchange func(context.Context, *connection) error) (err error) {
	ctx, cancel := context.WithTimeout(t.lifetime, handshakeTimeout)
	defer cancel()
	stopClosing := context.AfterFunc(ctx, func() { tcp.Close() })
	defer func() {
		if err == nil {
			stopClosing()
		}
	}()
	err = secured.Handshake()
	state := secured.ConnectionState()
	// crypto/tls has no error type for a failed negotiation.
	if err == nil && state.NegotiatedProtocol != protocolName || err != nil && strings.Contains(err.Error(), "application protocol") {
		err = fmt.Errorf("the peer does not speak %s: upgrade all nodes to one version", protocolName)
		t.warn("refused a link", "address", tcp.RemoteAddr(), "error", err)
	}
	if err != nil {
		return fmt.Errorf("TLS handshake: %w", err)
	}
	opened := &connection{tcp: tcp, tls: secured, peerName: pki.PeerName(state)}
	if opened.peerName == "" || opened.peerName == t.self.Name {
		return fmt.Errorf("certificate name %q is not a peer's", opened.peerName)
	}
	opened.local = t.buildHello()
	if opened.sendKeys, err = exportKeys(state, t.self.Name); err != nil {
		return err
	}
	if opened.receiveKeys, err = exportKeys(state, opened.peerName); err != nil {
		return err
	}
	return exchange(ctx, opened)
}

func (t *Transport) buildHello() hello {
	local := hello{Incarnation: t.incarnation, ClusterID: t.clusterID, Address: t.self.PeerAddress, ConnectionID: t.allocateConnectionID()}
	local.Restore, local.DirectoryRevision = t.directory.GetRestore()
	// A lost host of the previous release closes all its links when it reads a later RestoreID.
	local.RestoreID = max(local.RestoreID, t.clusterID)
	_, revision := t.directory.GetMembership()
	// Revision 1 is a members file.
	if self, _ := t.directory.Members().FindNode(t.self.Name); self.PeerAddress == local.Address && revision > 1 {
		local.MembershipRevision = revision
	}
	return local
}

// allocateConnectionID returns consecutive IDs, which spread evenly over the sockets. They start at random for each process.
func (t *Transport) allocateConnectionID() uint32 {
	for {
		id := uint32(t.incarnation>>32) + t.connectionCount.Add(1)
		if _, isUsed := t.connections.Load(id); !isUsed {
			return id
		}
	}
}

func (c *connection) writeHello() error { return c.local.encode(c.tls) }

func (c *connection) readHello() error { return c.remote.decode(c.tls) }

func (h *hello) encode(writer io.Writer) error { return json.NewEncoder(writer).Encode(h) }

func (h *hello) decode(reader io.Reader) error {
	if err := json.NewDecoder(io.LimitReader(reader, maxHelloBytes)).Decode(h); err != nil {
		return fmt.Errorf("read the hello: %w", err)
	}
	return nil
}

// waitForClose returns when either end has closed the connection, or its route has ended.
func (c *connection) waitForClose() {
	defer context.AfterFunc(c.route.lifetime, func() { c.tcp.Close() })()
	_, _ = io.Copy(io.Discard, c.tcp)
	c.route.close()
}

func (t *Transport) register(opened *connection) {
	t.connections.Store(opened.local.ConnectionID, opened)
	t.metrics.connections.Inc()
}

func (t *Transport) unregister(closing *connection) {
	closing.tcp.Close()
	t.connections.Delete(closing.local.ConnectionID)
	t.metrics.connections.Dec()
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
			if err := t.secure(accepted, tls.Server(accepted, config), t.answerHello); err != nil {
				t.logger.Debug("peer connection rejected", "address", accepted.RemoteAddr(), "error", err)
			}
		})
	}
}

// answerHello adopts an accepted connection. If both nodes dial at once, that of the lower name wins.
func (t *Transport) answerHello(ctx context.Context, opened *connection) (err error) {
	if err := opened.readHello(); err != nil {
		return err
	}
	if err := t.checkSameCluster(opened); err != nil {
		opened.local.IsDuplicate = true
		return errors.Join(err, opened.writeHello())
	}
	node := t.findNode(opened.peerName, opened.remote)
	address, err := t.resolver.resolveAddress(ctx, node.PeerAddress)
	if err != nil {
		return err
	}
	if opened.route, err = t.openRoute(ctx, node, address, opened.local.ConnectionID); err != nil {
		return err
	}
	p, now := t.lockPeer(opened.peerName)
	defer p.unlock(now)
	isFresh := p.connection != nil && p.connection.remote.Incarnation == opened.remote.Incarnation && now-p.connection.establishedAt < redialSilence
	opened.local.IsDuplicate = t.self.Name < p.name && (p.dialer.hasSentHello || isFresh)
	// A dialer with another address may be a replaced host, so this node dials the registered one instead. It may also
	// be a member whose file has an earlier address, which therefore needs an outdated directory or a connected successor to be refused.
	// With equal addresses, only the silence of the connected process shows that the dialer is its successor.
	hasOtherProcess := p.connection != nil && p.connection.remote.Incarnation != opened.remote.Incarnation
	if opened.remote.Address != node.PeerAddress && (opened.remote.MembershipRevision > 0 || hasOtherProcess) ||
		hasOtherProcess && opened.remote.Address == p.connection.remote.Address && (!p.link.IsSilent() || now-p.processConnectedAt < redialSilence) {
		opened.local.IsDuplicate = true
		p.link.Watch(now)
	}
	// The socket's buffer is empty, so the write does not block.
	if err = opened.writeHello(); err == nil && (opened.local.IsDuplicate || p.isClosed) {
		err = errDuplicate
	}
	if err != nil {
		opened.route.close()
		return err
	}
	opened.isRedial = p.link.IsSilent() && opened.remote.Incarnation == p.dialer.lastHello.Incarnation
	p.connect(opened, now)
	return nil
}
