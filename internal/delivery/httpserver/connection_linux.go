package httpserver

import (
	"bytes"
	"errors"
	"io"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/sobel-market/livedge/internal/delivery/httpserver/tlssession"
)

const (
	// maxBufferedInput bounds an incomplete frame or pipelined requests.
	maxBufferedInput = 64 << 10
	// maxReceivesPerEvent keeps one sender from occupying the loop.
	maxReceivesPerEvent = 4
	// lingerTimeout lets the peer read the last response before unread input resets the connection.
	lingerTimeout = 2 * time.Second

	// A connection that could not write for congestionDelay is congested for
	// congestionPeriod. It then writes congestedBatchBytes each time that the
	// kernel has sent nearly everything, so urgent output waits behind little.
	// Each write that leaves within recoveryDelay doubles that amount. An HTTP/2
	// connection with TLS starts congested, and only such writes end its congestion.
	congestionDelay     = 100 * time.Millisecond
	congestionPeriod    = 3 * time.Second
	recoveryDelay       = 25 * time.Millisecond
	congestedBatchBytes = 4 << 10
)

// protocol is HTTP/1.1 or HTTP/2. It performs no I/O.
type protocol interface {
	// consume parses input and returns the number of bytes that it has finished with.
	consume(input []byte) int
	// produce appends output to batch, and reports whether more may be ready.
	produce(batch *batch) bool
	// isIdle reports whether no request is in progress.
	isIdle() bool
	// checkTimeouts is called by each sweep. beginShutdown ends an idle connection.
	checkTimeouts()
	beginShutdown()
	finishStreams()
	listStreams(yield func(*stream) bool)
}

// connection is an accepted socket, owned by one loop at a time.
type connection struct {
	loop *loop
	// destination, unless nil, gets the connection once it leaves loop's queue.
	destination *loop
	regroupTime time.Time
	// next links the loop's queue.
	next     *connection
	protocol protocol
	// tls is nil on a plain connection, and otherwise points to tlsSession.
	tls        *tlssession.Session
	descriptor int
	key        int32
	// handlerValue is Request.ConnectionValue, and budgetValue is Request.BudgetValue.
	handlerValue, budgetValue atomic.Int64

	isQueued, isClosed bool
	// mustAbort takes effect once the protocol has stopped consuming input.
	mustAbort bool
	// Until isAdmitted, input waits in the loop's joining list. isJoining is true while it does.
	isAdmitted, isJoining bool
	// hasRequested is true once the protocol has had input.
	hasRequested bool
	// isBlocked is true from a short write until the socket is writable again.
	isBlocked bool
	// isClosing discards input, and ends the output once the protocol has no
	// more. isLingering follows.
	isClosing, isLingering bool
	// isPaced is true while the socket has a pacing limit.
	isPaced bool

	// batchBytes is less than maxBatchBytes while the connection is congested.
	batchBytes int
	// input is what the protocol has not consumed.
	input []byte
	// backlog is what the socket has not accepted.
	backlog [][]byte
	// idleDeadline applies while no request is in progress.
	idleDeadline              time.Time
	blockTime, congestionTime time.Time

	// A write finds its connection's memory outside the CPU's caches, so the usual protocol and the session share its allocation.
	http1      http1Protocol
	tlsSession tlssession.Session
}

// open makes loop the owner of a connection that is new or has moved.
func (c *connection) open(loop *loop) {
	if c.loop = loop; c.protocol == nil {
		c.protocol, c.batchBytes, c.idleDeadline = &c.http1, maxBatchBytes, loop.now.Add(loop.server.options.HeaderTimeout)
		c.http1.stream.connection = c
	} else {
		loop.enqueue(c)
	}
	c.watchSocket(unix.EPOLL_CTL_ADD)
}

// watchSocket also makes epoll report the socket's current state as an event.
func (c *connection) watchSocket(operation int) {
	event := unix.EpollEvent{Events: socketEvents, Fd: c.key}
	if err := controlEpoll(c.loop.epollDescriptor, operation, c.descriptor, &event); err != nil {
		c.loop.server.options.Logger.Warn("cannot watch a connection", "error", err)
		c.close()
	}
}

func (c *connection) close() {
	if !c.isClosed {
		c.loop.removeConnection(c)
		c.release()
	}
}

// release ends a connection that no loop watches.
func (c *connection) release() {
	c.isClosed = true
	c.protocol.finishStreams()
	if c.tls != nil {
		c.tls.Close()
	}
	c.loop.server.closeSocket(c.descriptor)
}

// abort closes the connection and discards what the kernel has not sent, which
// a peer that resumes reading would get long after it expired.
func (c *connection) abort() {
	_ = unix.SetsockoptLinger(c.descriptor, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1})
	c.close()
}

func (c *connection) handleEvents(events uint32) {
	if events&unix.EPOLLOUT != 0 && c.isBlocked {
		if delay := c.loop.now.Sub(c.blockTime); delay > congestionDelay {
			c.batchBytes, c.congestionTime = congestedBatchBytes, c.loop.now
		} else if delay < recoveryDelay {
			c.batchBytes = min(2*c.batchBytes, maxBatchBytes)
		}
		c.isBlocked = false
		c.loop.enqueue(c)
	}
	isEnding := events&closeEvents != 0
	switch {
	case events&unix.EPOLLIN == 0 && !isEnding:
	case c.hasRequested:
		c.receive(isEnding)
	case c.isAdmitted:
		c.receive(isEnding)
		c.flush()
	case isEnding && c.tls != nil:
		c.close()
	case !c.isJoining:
		c.isJoining, c.loop.joining = true, append(c.loop.joining, c)
	}
}

// admit handles the input of a new connection. The end of the stream may have
// arrived while it waited. The handshake and the first response skip the queue,
// so an overloaded server's redirect or refusal does not wait for several passes.
func (c *connection) admit() {
	c.receive(true)
	c.flush()
	c.isJoining, c.isAdmitted = false, c.tls == nil || c.tls.HasAnswered()
}

// receive reads until the socket is empty. A short read shows that, unless the
// end of the stream is also pending.
func (c *connection) receive(expectsEnd bool) {
	c.loop.enqueue(c)
	for range maxReceivesPerEvent {
		buffer := c.loop.received[:]
		count, errno := receiveBytes(c.descriptor, buffer)
		switch {
		case errno == unix.EAGAIN:
			return
		case errno != 0 || count == 0:
			c.handleEndOfInput()
		case c.isClosing:
		case c.tls != nil:
			c.decrypt(buffer[:count])
		default:
			c.deliver(buffer[:count])
		}
		if c.isClosed || count < len(buffer) && !expectsEnd {
			return
		}
	}
	c.watchSocket(unix.EPOLL_CTL_MOD)
}

// handleEndOfInput sends what is ready, and cancels every other request.
func (c *connection) handleEndOfInput() {
	c.flush()
	c.close()
}

func (c *connection) decrypt(ciphertext []byte) {
	if err := c.tls.Receive(ciphertext, c.loop.plaintext[:], c.deliver); err != nil {
		if !errors.Is(err, io.EOF) {
			c.loop.server.options.Logger.Debug("TLS failed", "error", err)
		}
		c.handleEndOfInput()
	}
}

// deliver passes the buffered input and data to the protocol, and buffers the rest.
func (c *connection) deliver(data []byte) {
	if c.isClosed {
		return
	}
	defer c.abortOnPanic()
	c.hasRequested = true
	isBuffered := len(c.input) > 0
	if isBuffered {
		data = append(c.input, data...)
	}
	for len(data) > 0 && !c.isClosing {
		count := c.protocol.consume(data)
		if count == 0 {
			break
		}
		data = data[count:]
	}
	switch {
	case c.mustAbort:
		c.abort()
	case len(data) == 0 || c.isClosing:
		c.input = nil
	case len(data) > maxBufferedInput:
		c.close()
	case isBuffered:
		c.input = data
	default:
		c.input = bytes.Clone(data)
	}
}

// flush performs at most one write of new output, and queues the connection
// again if there is more.
func (c *connection) flush() {
	if c.isClosed || c.isBlocked {
		return
	}
	if len(c.backlog) > 0 {
		if c.backlog = c.send(c.backlog); len(c.backlog) > 0 || c.isClosed {
			return
		}
	}
	if c.isLingering {
		_ = unix.Shutdown(c.descriptor, unix.SHUT_WR)
		return
	}
	defer c.abortOnPanic()
	batch := &c.loop.batch
	batch.reset(c.batchBytes)
	hasMore := c.protocol.produce(batch)
	c.sendBatch(batch)
	if !hasMore && c.isClosing && !c.isClosed {
		if c.tls != nil {
			c.tls.EndOutput()
			batch.reset(c.batchBytes)
			c.sendBatch(batch)
		}
		c.isLingering, c.idleDeadline, hasMore = true, c.loop.now.Add(lingerTimeout), true
		c.protocol.finishStreams()
	}
	if hasMore {
		c.loop.enqueue(c)
	}
}

func (c *connection) sendBatch(batch *batch) {
	if c.tls != nil && batch.encrypt(c.tls) != nil {
		c.close()
	}
	if batch.seal(); len(batch.chunks) == 0 || c.isClosed {
		return
	}
	if unsent := c.send(batch.chunks); len(unsent) > 0 {
		c.backlog = batch.retain(unsent)
	} else if c.batchBytes < maxBatchBytes && batch.room == 0 && !c.isClosed {
		// The kernel adds small writes to its last buffer regardless of the low
		// watermark, which only epoll applies.
		c.isBlocked, c.blockTime = true, c.loop.now
		c.watchSocket(unix.EPOLL_CTL_MOD)
	}
}

// send writes chunks and returns the suffix that the socket did not accept.
func (c *connection) send(chunks [][]byte) [][]byte {
	count, errno := sendChunks(c.descriptor, chunks, c.loop.vectors[:])
	if errno == unix.EAGAIN {
		count = 0
	} else if errno != 0 {
		c.close()
		return nil
	}
	for index, chunk := range chunks {
		if count < len(chunk) {
			chunks[index], c.isBlocked, c.blockTime = chunk[count:], true, c.loop.now
			return chunks[index:]
		}
		count -= len(chunk)
	}
	return nil
}

// markIdle starts the idle timeout.
func (c *connection) markIdle() { c.idleDeadline = c.loop.now.Add(c.loop.server.options.IdleTimeout) }

func (c *connection) checkTimeouts() {
	now := c.loop.now
	if _, isMultiplexed := c.protocol.(*http2Protocol); !isMultiplexed && now.Sub(c.congestionTime) > congestionPeriod {
		c.batchBytes = maxBatchBytes
	}
	switch {
	case c.isBlocked:
		if now.Sub(c.blockTime) > c.loop.server.options.WriteTimeout {
			c.abort()
		}
	case c.isLingering:
		if now.After(c.idleDeadline) {
			c.close()
		}
	case c.protocol.isIdle() && now.After(c.idleDeadline):
		c.protocol.beginShutdown()
		c.loop.enqueue(c)
	default:
		c.protocol.checkTimeouts()
	}
}
