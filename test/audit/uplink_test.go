package audit

import (
	"cmp"
	"context"
	"net"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/net/proxy"
)

// uplink opens a native host's connections, and can lose one as a NAT does that forgets it.
type uplink struct {
	dialer proxy.ContextDialer

	mutex       sync.Mutex // guards connections
	connections []*uplinkConn
}

// uplinkConn discards the bytes of both directions, and the peer's close, once isLost is set.
type uplinkConn struct {
	net.Conn
	writtenBytes atomic.Int64
	isLost       atomic.Bool
	closed       context.Context
	markClosed   context.CancelFunc
}

func (u *uplink) dialContext(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := u.dialer.DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	wrapped := &uplinkConn{Conn: conn}
	wrapped.closed, wrapped.markClosed = context.WithCancel(context.Background())
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.connections = append(u.connections, wrapped)
	return wrapped, nil
}

func (u *uplink) resetCounts() {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	for _, conn := range u.connections {
		conn.writtenBytes.Store(0)
	}
}

// loseBusiestConnection loses the connection that has sent most since resetCounts, which carries the video.
func (u *uplink) loseBusiestConnection() {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	slices.MaxFunc(u.connections, func(a, b *uplinkConn) int { return cmp.Compare(a.writtenBytes.Load(), b.writtenBytes.Load()) }).isLost.Store(true)
}

func (c *uplinkConn) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer)
	if c.isLost.Load() {
		<-c.closed.Done()
		return 0, net.ErrClosed
	}
	return size, err
}

func (c *uplinkConn) Write(buffer []byte) (int, error) {
	if c.isLost.Load() {
		return len(buffer), nil
	}
	c.writtenBytes.Add(int64(len(buffer)))
	return c.Conn.Write(buffer)
}

func (c *uplinkConn) Close() error {
	c.markClosed()
	return c.Conn.Close()
}
