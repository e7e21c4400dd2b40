package emulator

import (
	"context"
	"io"
	"math"
	"net"
	"os"
	"slices"
	"time"
)

// never is a time of readClock that is not reached.
const never = time.Duration(math.MaxInt64)

// lastMileConn is the client's end of a connection through a LastMile. It writes
// to a pipe that the uplink reads. It reads straight from the downlink's queue,
// which saves a goroutine switch for each read. One goroutine may read at a time.
type lastMileConn struct {
	net.Conn
	server   net.Conn
	downlink *stream
	// wake fires when a read may succeed or fail.
	wake *time.Timer

	// downlink.mutex guards the fields below.
	readDeadline time.Duration
	isClosed     bool
}

func newLastMileConn(server net.Conn, uplink, downlink route) *lastMileConn {
	near, far := net.Pipe()
	streams := newStreams(context.Background(), far, server, uplink, downlink)
	c := &lastMileConn{Conn: near, server: server, downlink: streams[1], wake: time.NewTimer(0), readDeadline: never}
	c.downlink.receiver = c
	for _, s := range streams {
		go s.readSource()
	}
	return c
}

// LocalAddr is the address that the server sees, unless the connection passes a second link. That link
// has a buffer which the server does not feel, so it acts as a proxy, and has an address of its own.
func (c *lastMileConn) LocalAddr() net.Addr {
	if _, isChained := c.server.(*lastMileConn); isChained {
		return c.Conn.LocalAddr()
	}
	return c.server.LocalAddr()
}

func (c *lastMileConn) RemoteAddr() net.Addr { return c.server.RemoteAddr() }

func (c *lastMileConn) Read(buffer []byte) (int, error) {
	s := c.downlink
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for {
		switch now := readClock(); {
		case c.isClosed:
			return 0, io.ErrClosedPipe
		case now >= c.readDeadline:
			return 0, os.ErrDeadlineExceeded
		case len(s.inFlight) == 0 || s.inFlight[0].arrival > now:
			c.scheduleRead(now)
		case s.inFlight[0].err != nil:
			s.relay.close(false)
			return 0, io.EOF
		default:
			return c.takeArrived(buffer, now), nil
		}
		s.mutex.Unlock()
		<-c.wake.C
		s.mutex.Lock()
	}
}

// takeArrived moves the data that has arrived by now to buffer. It requires downlink.mutex.
func (c *lastMileConn) takeArrived(buffer []byte, now time.Duration) (size int) {
	s, count := c.downlink, 0
	for ; count < len(s.inFlight) && s.inFlight[count].arrival <= now && s.inFlight[count].err == nil; count++ {
		next := &s.inFlight[count]
		copied := copy(buffer[size:], next.data)
		if size, next.data = size+copied, next.data[copied:]; len(next.data) > 0 {
			break
		}
		next.release()
	}
	s.inFlight = slices.Delete(s.inFlight, 0, count)
	s.openWindow(size)
	return size
}

// scheduleRead sets c.wake. It requires downlink.mutex.
func (c *lastMileConn) scheduleRead(now time.Duration) {
	wakeAt := c.readDeadline
	if c.isClosed {
		wakeAt = now
	} else if queued := c.downlink.inFlight; len(queued) > 0 {
		wakeAt = min(wakeAt, queued[0].arrival)
	}
	if wakeAt == never {
		c.wake.Stop()
	} else {
		// With -race, Go 1.26 crashes if two goroutines of a synctest bubble reset timers to 0.
		c.wake.Reset(max(wakeAt-now, time.Nanosecond))
	}
}

func (c *lastMileConn) SetDeadline(deadline time.Time) error {
	_ = c.SetReadDeadline(deadline) // It never fails.
	return c.SetWriteDeadline(deadline)
}

func (c *lastMileConn) SetReadDeadline(deadline time.Time) error {
	c.downlink.mutex.Lock()
	defer c.downlink.mutex.Unlock()
	now := readClock()
	if c.readDeadline = never; !deadline.IsZero() {
		c.readDeadline = now + min(time.Until(deadline), never-now)
	}
	c.scheduleRead(now)
	return nil
}

func (c *lastMileConn) Close() error {
	c.downlink.mutex.Lock()
	defer c.downlink.mutex.Unlock()
	c.isClosed = true
	c.scheduleRead(readClock())
	return c.Conn.Close()
}
