package ingest

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"time"

	"github.com/sobel-market/livedge/internal/ingest/bitrate"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/publish"
)

const (
	// idleTimeout is how long a native connection may be silent. Hosts ping every 2 s.
	idleTimeout = 15 * time.Second
	// refusalTimeout is how long a refused host has to read the reason.
	refusalTimeout = 2 * time.Second
	// acknowledgementDelay gathers the acknowledgements of one entry's tracks into one write.
	acknowledgementDelay = 25 * time.Millisecond
	// routeRepeatInterval is how long a control lane delivers frames without a Ping before the node repeats its Route.
	routeRepeatInterval = 400 * time.Millisecond
	// maxOutboxBytes limits what is queued for a host that does not read.
	maxOutboxBytes = 256 << 10
)

var errNotReady = errors.New("this node cannot check the stream key, because it reaches neither the registry nor the channel's replicas")

// connection is one lane of a host, by the native protocol.
type connection struct {
	conn  net.Conn
	hello publish.Hello
	// sequence orders the connections of a channel. It is set before the first Route, and so before the host can send a Start.
	sequence uint64
	// start is the host's latest Start, and isClaiming is true during a claim. channel.mutex guards both.
	start      publish.Start
	isClaiming bool
	// isDetached is true once the connection is not among its channel's. channel.mutex guards it.
	isDetached bool
	// batchedAt is when the latest batch of messages was handled, on the monotonic clock. channel.mutex guards it.
	batchedAt time.Time
	// answeredAt is the cluster time at which the node last sent a Route or a Pong. channel.mutex guards it.
	answeredAt time.Time
	credit     creditState
	// sendInterval is the last publish.SendInterval that the host was sent. channel.mutex guards it.
	sendInterval time.Duration
	// advisor follows the uplink since the latest Start. channel.mutex guards it.
	advisor *bitrate.Advisor
	// backlogConfigs apply to the frames on a video lane. channel.mutex guards them.
	backlogConfigs [media.TrackCount]media.TrackConfig

	mutex  sync.Mutex // guards the fields below
	outbox []byte
	// flushTimer runs flush if outbox is not empty, unless isWriting or isCorked is true.
	flushTimer                     *time.Timer
	isWriting, isCorked, isRefused bool
}

func (s *Service) serveNative(ctx context.Context, conn net.Conn, markAuthenticated func()) {
	if isAbandoned(conn) {
		return
	}
	reader := publish.NewReader(conn)
	hello, err := reader.ReadHello()
	if err != nil {
		s.env.Logger.Debug("publish connection ended before its Hello", "remote_address", conn.RemoteAddr().String(), "error", err)
		return
	}
	host := &connection{conn: conn, hello: hello}
	host.flushTimer = time.AfterFunc(idleTimeout, host.flush)
	defer host.flushTimer.Stop()
	if err = s.authenticate(ctx, hello.Channel, hello.StreamKey); err == nil {
		markAuthenticated()
		err = s.connectionLimiter.waitForToken(ctx, hello.Channel, hello.StreamKey, conn.RemoteAddr().String())
	}
	if err == nil {
		err = s.readMessages(ctx, host, reader)
	}
	var refusal publish.Refusal
	if !errors.As(err, &refusal) {
		return
	}
	if hello.Lane == publish.LaneControl || refusal.Code == publish.CodeInvalidMedia {
		s.metrics.refusals.WithLabelValues("native").Inc()
		s.env.Logger.Warn("host refused", "remote_address", conn.RemoteAddr().String(), "error", refusal)
	}
	host.refuse(refusal)
	// Closing with unread input resets the connection, and the host would not see the reason.
	_, _ = io.Copy(io.Discard, conn)
}

func (s *Service) readMessages(ctx context.Context, host *connection, reader *publish.Reader) error {
	// A host takes its session and capture times from this node's clock.
	if err := s.env.Transport.WaitForClock(ctx); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	channel := s.retainChannel(host.hello.Channel)
	defer s.releaseChannel(channel)
	defer reader.ShareBudget(&channel.frameBudget)()
	defer channel.removeConnection(host)
	s.metrics.connections.Inc()
	defer s.metrics.connections.Dec()
	channel.addConnection(host)
	for extendedAt := (time.Time{}); ; {
		if time.Since(extendedAt) > time.Second {
			extendedAt = time.Now()
			host.extendDeadline()
		}
		batch, err := reader.ReadBatch()
		if err = cmp.Or(channel.handleBatch(ctx, host, batch), err); err != nil {
			return err
		}
	}
}

func (c *connection) extendDeadline() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isRefused {
		_ = c.conn.SetDeadline(time.Now().Add(idleTimeout)) // A failure shows in the next read.
	}
}

// send queues message to be written within delay. It never blocks.
func (c *connection) send(message publish.Message, delay time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.enqueue(message, delay)
}

func (c *connection) enqueue(message publish.Message, delay time.Duration) {
	switch {
	case c.isRefused:
	case len(c.outbox) > maxOutboxBytes:
		c.expireDeadline()
	default:
		if !c.isWriting && !c.isCorked && (delay == 0 || len(c.outbox) == 0) {
			c.flushTimer.Reset(delay)
		}
		c.outbox = publish.Append(c.outbox, message)
	}
}

// disconnect ends the connection without a refusal, so a host that still uses it connects again.
func (c *connection) disconnect() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.expireDeadline()
}

// expireDeadline ends the connection without blocking. It requires c.mutex.
func (c *connection) expireDeadline() {
	c.isRefused = true
	_ = c.conn.SetDeadline(time.Now()) // A failure shows in the next read.
}

// refuse makes refusal the last message, and ends the connection after refusalTimeout.
func (c *connection) refuse(refusal publish.Refusal) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isRefused {
		_ = c.conn.SetDeadline(time.Now().Add(refusalTimeout)) // A failure shows in the next read.
	}
	c.enqueue(refusal, 0)
	c.isRefused = true
}

// cork gathers messages until uncork, which saves each its timer, goroutine and write. Only the connection's reader calls it.
func (c *connection) cork() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isCorked = true
}

// uncork writes the queued messages. It blocks while the host does not read them, at most until the deadline.
func (c *connection) uncork() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isCorked = false
	c.writeOutbox()
}

func (c *connection) flush() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.writeOutbox()
}

// writeOutbox requires c.mutex, and releases it during each write.
func (c *connection) writeOutbox() {
	for !c.isWriting && len(c.outbox) > 0 {
		buffer := c.outbox
		c.outbox, c.isWriting = nil, true
		c.mutex.Unlock()
		if _, err := c.conn.Write(buffer); err != nil {
			c.conn.Close()
		}
		c.mutex.Lock()
		if c.isWriting = false; c.outbox == nil {
			c.outbox = buffer[:0]
		}
	}
}
