package emulator

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"time"

	"github.com/sobel-market/livedge/internal/network/socks"
)

// Values of RFC 1928 and RFC 1929.
const (
	socksVersion        = 5
	methodUserPassword  = 2
	methodNone          = 0xff
	commandConnect      = 1
	commandAssociate    = 3
	addressIPv4         = 1
	addressDomain       = 3
	addressIPv6         = 4
	replySucceeded      = 0
	replyNotAllowed     = 2
	replyRefused        = 5
	userPasswordVersion = 1
)

// connectTimeout ends a connection attempt across a partition.
const connectTimeout = 10 * time.Second

// acceptConnections runs handle on a goroutine for each connection, until listener is closed.
func acceptConnections(listener net.Listener, handle func(net.Conn) error) {
	for {
		client, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			slog.Error("accept a connection", "address", listener.Addr(), "error", err)
			time.Sleep(100 * time.Millisecond)
			continue
		}
		go func() {
			if err := handle(client); err != nil {
				slog.Debug("connection failed", "address", listener.Addr(), "error", err)
				client.Close()
			}
		}()
	}
}

// serveProxy serves SOCKS5 until ctx ends. It connects only to the cluster's own addresses.
func (n *network) serveProxy(ctx context.Context, listener net.Listener) {
	acceptConnections(listener, func(client net.Conn) error {
		_ = client.SetDeadline(time.Now().Add(connectTimeout))
		command, user, address, err := readSOCKSRequest(client)
		if err != nil {
			return err
		}
		source, isKnownSource := n.byName[user]
		if isKnownSource && command == commandAssociate {
			return n.serveAssociation(ctx, client, source)
		}
		destination, isKnownDestination := n.byAddress[address]
		if !isKnownSource || !isKnownDestination {
			return errors.Join(fmt.Errorf("source %q or destination %q is not in the cluster", user, address), writeSOCKSReply(client, replyNotAllowed))
		}
		upstream, downstream := n.newRoute(source, destination), n.newRoute(destination, source)
		connectCtx, cancel := context.WithTimeout(ctx, connectTimeout)
		defer cancel()
		// A client that gives up during a partition frees its descriptor.
		watched := make(chan struct{})
		go func() {
			defer close(watched)
			_, _ = client.Read(make([]byte, 1))
			cancel()
		}()
		if err := waitForHandshake(connectCtx, upstream, downstream); err != nil {
			return err
		}
		server, err := new(net.Dialer).DialContext(connectCtx, "tcp", address)
		if err != nil {
			return errors.Join(err, writeSOCKSReply(client, replyRefused))
		}
		_ = client.SetReadDeadline(time.Now())
		<-watched
		_ = client.SetDeadline(time.Time{})
		if err := writeSOCKSReply(client, replySucceeded); err != nil {
			server.Close()
			return err
		}
		startRelay(ctx, client, server, upstream, downstream)
		return nil
	})
}

// socksReader retains the first error, after which it returns zeros.
type socksReader struct {
	client io.Reader
	err    error
}

func (r *socksReader) read(size int) []byte {
	buffer := make([]byte, size)
	if r.err == nil {
		_, r.err = io.ReadFull(r.client, buffer)
	}
	return buffer
}

func (r *socksReader) readPrefixed() []byte { return r.read(int(r.read(1)[0])) }

// readSOCKSRequest returns the command, the user name and the address of a CONNECT or UDP ASSOCIATE request.
func readSOCKSRequest(client io.ReadWriter) (command byte, user, address string, err error) {
	reader := socksReader{client: client}
	if reader.read(1)[0] != socksVersion || !slices.Contains(reader.readPrefixed(), methodUserPassword) {
		_, _ = client.Write([]byte{socksVersion, methodNone})
		return 0, "", "", errors.New("client does not offer SOCKS5 with a user name")
	}
	_, _ = client.Write([]byte{socksVersion, methodUserPassword})
	reader.read(1)
	user = string(reader.readPrefixed())
	reader.readPrefixed()
	_, _ = client.Write([]byte{userPasswordVersion, replySucceeded})
	request := reader.read(4)
	var host string
	switch request[3] {
	case addressIPv4:
		host = net.IP(reader.read(net.IPv4len)).String()
	case addressIPv6:
		host = net.IP(reader.read(net.IPv6len)).String()
	case addressDomain:
		host = string(reader.readPrefixed())
	}
	port := binary.BigEndian.Uint16(reader.read(2))
	if reader.err == nil && request[1] != commandConnect && request[1] != commandAssociate {
		reader.err = fmt.Errorf("SOCKS command %d is neither CONNECT nor UDP ASSOCIATE", request[1])
	}
	return request[1], user, net.JoinHostPort(host, strconv.Itoa(int(port))), reader.err
}

func writeSOCKSReply(client io.Writer, reply byte) error {
	return writeSOCKSAddress(client, reply, netip.AddrPortFrom(netip.IPv4Unspecified(), 0))
}

func writeSOCKSAddress(client io.Writer, reply byte, bound netip.AddrPort) error {
	host := bound.Addr().As4()
	_, err := client.Write(binary.BigEndian.AppendUint16(append([]byte{socksVersion, reply, 0, addressIPv4}, host[:]...), bound.Port()))
	return err
}

// NewHostDialer returns a DialFunc for a host or another client in region. Its
// connections pass the emulator at proxyAddress, and are *net.TCPConn.
func NewHostDialer(proxyAddress, region string) DialFunc {
	return func(ctx context.Context, _, address string) (net.Conn, error) {
		return socks.Dial(ctx, proxyAddress, hostPrefix+region, "", address)
	}
}
