// Package virtualtcp models Linux's TCP with BBR packet by packet, for tests in virtual time.
//
// It has the handshake, slow start, pacing, delayed and selective acknowledgements, loss
// probes, timeouts and resets. It has no receive window, and its paths must not reorder packets.
package virtualtcp

import (
	"context"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/sobel-market/livedge/internal/delivery/httpserver"
	"github.com/sobel-market/livedge/internal/testbed/emulator"
)

const (
	handshakeTimeout = time.Second
	ackDelay         = 40 * time.Millisecond
	// quickAckCount segments at the start are acknowledged one by one.
	quickAckCount = 16
	// unsentLimit is an edge's TCP_NOTSENT_LOWAT.
	unsentLimit = 16 << 10
)

func readClock() time.Duration { return time.Duration(time.Now().UnixNano()) }

// Conn is one end of a connection. It implements net.Conn and httpserver.Socket.
type Conn struct {
	flow *emulator.Flow
	peer *Conn
	// changed has the mutex of both ends, which guards the fields below.
	changed *sync.Cond
	sender  sender
	// unread is in order, and early has the segments after a hole by their offset.
	unread                   []byte
	early                    map[int64][]byte
	receivedBytes            int64
	arrivalCount, ackedCount int
	readDeadline             time.Time
	isClosed, isReset        bool
	unsentLimit              int
}

// Dial performs the handshake over lastMile, and returns the ends of the client and of the server.
func Dial(ctx context.Context, lastMile *emulator.LastMile) (*Conn, *Conn, error) {
	uplink, downlink := lastMile.NewFlows()
	changed := sync.NewCond(new(sync.Mutex))
	client, server := &Conn{flow: uplink, changed: changed}, &Conn{flow: downlink, changed: changed}
	client.peer, server.peer = server, client
	for {
		start, answered := time.Now(), make(chan struct{})
		client.lock(func() {
			client.transmit(0, func(*Conn) { server.transmit(0, func(*Conn) { close(answered) }) })
		})()
		select {
		case <-answered:
			client.lock(func() {
				for _, end := range []*Conn{client, server} {
					end.early, end.unsentLimit = map[int64][]byte{}, unsentLimit
					end.sender.start(end, max(time.Since(start), time.Microsecond))
				}
			})()
			return client, server, nil
		case <-time.After(handshakeTimeout):
		case <-ctx.Done():
			return nil, nil, ctx.Err()
		}
	}
}

// lock returns a function that runs action under the mutex, unless c is reset.
func (c *Conn) lock(action func()) func() {
	return func() {
		c.changed.L.Lock()
		defer c.changed.L.Unlock()
		if !c.isReset {
			action()
		}
	}
}

// transmit sends a packet with size bytes of payload, and calls deliver if it arrives.
func (c *Conn) transmit(size int, deliver func(peer *Conn)) {
	now := readClock()
	if arrival, isDelivered := c.flow.Transmit(now, size+headerBytes); isDelivered {
		time.AfterFunc(arrival-now, c.peer.lock(func() { deliver(c.peer) }))
	}
}

func (c *Conn) receive(arrived *segment) {
	if c.isClosed {
		c.transmit(0, (*Conn).reset)
		return
	}
	isInOrder := arrived.offset == c.receivedBytes && len(c.early) == 0
	if c.arrivalCount++; arrived.arrivalNumber == 0 {
		arrived.arrivalNumber, c.early[arrived.offset] = c.arrivalCount, arrived.data
	}
	for data := c.early[c.receivedBytes]; data != nil; data = c.early[c.receivedBytes] {
		delete(c.early, c.receivedBytes)
		c.unread, c.receivedBytes = append(c.unread, data...), c.receivedBytes+int64(len(data))
		c.changed.Broadcast()
	}
	if !isInOrder || c.arrivalCount <= quickAckCount || c.arrivalCount-c.ackedCount >= 2 {
		c.sendAck()
		return
	}
	arrivalCount := c.arrivalCount
	time.AfterFunc(ackDelay, c.lock(func() {
		if c.ackedCount < arrivalCount {
			c.sendAck()
		}
	}))
}

func (c *Conn) sendAck() {
	arrivalCount := c.arrivalCount
	c.ackedCount = arrivalCount
	c.transmit(0, func(peer *Conn) { peer.sender.acknowledge(arrivalCount) })
}

func (c *Conn) reset() {
	c.isReset = true
	c.sender.timer.Stop()
	c.changed.Broadcast()
}

// Read implements net.Conn.
func (c *Conn) Read(buffer []byte) (int, error) {
	c.changed.L.Lock()
	defer c.changed.L.Unlock()
	for ; !c.isClosed; c.changed.Wait() {
		switch size := copy(buffer, c.unread); {
		case !c.readDeadline.IsZero() && !time.Now().Before(c.readDeadline):
			return 0, os.ErrDeadlineExceeded
		case size > 0:
			c.unread = c.unread[size:]
			return size, nil
		case c.isReset:
			return 0, io.EOF
		}
	}
	return 0, net.ErrClosed
}

// Write implements net.Conn. Like the kernel, it takes all of data once less than unsentLimit is waiting.
func (c *Conn) Write(data []byte) (int, error) {
	c.changed.L.Lock()
	defer c.changed.L.Unlock()
	for ; !c.isClosed && !c.isReset; c.changed.Wait() {
		if len(c.sender.unsent) < c.unsentLimit {
			c.sender.write(data)
			return len(data), nil
		}
	}
	return 0, syscall.EPIPE
}

// Close resets the connection. The peer stops within a minute even if no packet reaches it.
func (c *Conn) Close() error {
	c.lock(func() {
		c.transmit(0, (*Conn).reset)
		c.sender.unsent, c.sender.segments, c.isClosed = nil, nil, true
		c.changed.Broadcast()
		time.AfterFunc(time.Minute, c.lock(c.reset))
		time.AfterFunc(time.Minute, c.peer.lock(c.peer.reset))
	})()
	return nil
}

// Measure implements httpserver.Socket.
func (c *Conn) Measure() (state httpserver.SocketState) {
	c.lock(func() {
		s := &c.sender
		state = httpserver.SocketState{
			WrittenBytes: s.sentBytes + int64(len(s.unsent)), DeliveredBytes: s.deliveredBytes, RoundTrip: s.roundTrip, IsRecovering: s.isRecovering(),
		}
		if len(s.segments) == 1 && !state.IsRecovering {
			state.DeliveredBytes = s.sentBytes
		}
	})()
	return state
}

// RestartCongestionControl implements httpserver.Socket.
func (c *Conn) RestartCongestionControl() {
	c.lock(func() {
		s := &c.sender
		s.congestion = newBBR(readClock(), s.congestion.window, s.deliveredCount, s.roundTrip, s.minRoundTrip)
	})()
}

// LimitPacingRate implements httpserver.Socket.
func (c *Conn) LimitPacingRate(bitrate int) {
	c.lock(func() { c.sender.maxPacingRate = float64(bitrate) / 8 / segmentBytes })()
}

// SetReadDeadline implements net.Conn.
func (c *Conn) SetReadDeadline(deadline time.Time) error {
	c.lock(func() {
		if c.readDeadline = deadline; !deadline.IsZero() {
			time.AfterFunc(time.Until(deadline), c.lock(c.changed.Broadcast))
		}
	})()
	return nil
}

// SetDeadline implements net.Conn, for reads.
func (c *Conn) SetDeadline(deadline time.Time) error { return c.SetReadDeadline(deadline) }

// SetWriteDeadline implements net.Conn, and has no effect.
func (c *Conn) SetWriteDeadline(time.Time) error { return nil }

// LocalAddr implements net.Conn.
func (c *Conn) LocalAddr() net.Addr { return &net.TCPAddr{} }

// RemoteAddr implements net.Conn.
func (c *Conn) RemoteAddr() net.Addr { return &net.TCPAddr{} }
