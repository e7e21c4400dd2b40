package emulator

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/sobel-market/livedge/internal/system/nonblocking"
)

const (
	// maxInFlightBytes is the window of an emulated connection, and
	// maxOverdueBytes the window while its receiver does not read.
	maxInFlightBytes = 32 << 20
	maxOverdueBytes  = 64 << 10
	// overdueThreshold is the lateness of a delivery that shows a blocked receiver.
	overdueThreshold = 50 * time.Millisecond
	// After a partition, a connection resumes at its next retransmission. The
	// timeout doubles from minRTO up to maxRTO.
	minRTO = 200 * time.Millisecond
	maxRTO = time.Second
)

// relay carries both directions between two connections.
type relay struct {
	ends      [2]net.Conn
	closed    chan struct{}
	closeOnce sync.Once
	// ctx ends the relay, and stopWatching releases the function that waits for that.
	ctx          context.Context
	stopWatching func() bool
	// endedCount counts the directions that have delivered their end or lost their receiver.
	endedCount atomic.Int32
}

// route gives a stream its current path and its byte counter, which may be nil.
type route struct {
	findPath func() *path
	counter  *atomic.Int64
}

// startRelay carries client to server over upstream and the reverse over
// downstream, until both end or ctx does.
func startRelay(ctx context.Context, client, server net.Conn, upstream, downstream route) {
	for _, s := range newStreams(ctx, client, server, upstream, downstream) {
		go s.readSource()
	}
}

// newStreams returns the upstream and the downstream direction of a new relay.
func newStreams(ctx context.Context, client, server net.Conn, upstream, downstream route) (streams [2]*stream) {
	r := &relay{ends: [2]net.Conn{nonblocking.Wrap(client), nonblocking.Wrap(server)}, closed: make(chan struct{}), ctx: ctx}
	r.stopWatching = context.AfterFunc(ctx, func() { client.Close(); server.Close() })
	for index, direction := range []route{upstream, downstream} {
		s := &stream{relay: r, route: direction, source: r.ends[index], sink: r.ends[1-index], drained: make(chan struct{}, 1)}
		if tcp, isTCP := s.source.(*nonblocking.Conn); isTCP {
			s.raw, _ = tcp.SyscallConn()
			s.attemptRead = s.readSocket
		} else {
			s.pipeBufferSize = 1 << 10
		}
		streams[index] = s
	}
	return streams
}

// close closes both connections, with a reset if abortive.
func (r *relay) close(abortive bool) {
	r.closeOnce.Do(func() {
		close(r.closed)
		for _, end := range r.ends {
			if tcp, isTCP := end.(*nonblocking.Conn); isTCP && abortive {
				_ = tcp.SetLinger(0)
			}
			end.Close()
		}
		r.stopWatching()
	})
}

// stream is one direction of a relay.
type stream struct {
	relay *relay
	route
	source, sink net.Conn
	// receiver, if set, takes the chunks itself, and nothing is written to sink.
	receiver *lastMileConn
	// raw and attemptRead, which sets lastRead, are for a source that is a socket,
	// and pipeBufferSize for any other.
	raw            syscall.RawConn
	attemptRead    func(descriptor uintptr) bool
	lastRead       chunk
	pipeBufferSize int
	// hasWaited is true if the last read found the socket empty.
	hasWaited bool
	path      *path
	drained   chan struct{}
	endOnce   sync.Once

	mutex         sync.Mutex // guards the fields below
	inFlight      []chunk
	inFlightBytes int
	// delivering is set while the timer is pending or deliver runs.
	delivering bool
	timer      *time.Timer
	// writingSince is the arrival time of the chunks that are being written, or 0.
	writingSince time.Duration
	// writing and buffers are reused by each write. Only deliver uses them.
	writing []chunk
	buffers net.Buffers
}

func (s *stream) getPath() *path {
	if s.path == nil || !s.path.isCurrent() {
		s.path = s.findPath()
	}
	return s.path
}

func (s *stream) readSource() {
	// dueTime, unless 0, is when the data that waits in the socket should have been read.
	for dueTime := time.Duration(0); s.waitForWindow(); {
		s.hasWaited = false
		next := s.readChunk()
		if !s.waitForPath() {
			return
		}
		now := readClock()
		sendTime := now
		if dueTime > 0 && !s.hasWaited {
			sendTime = max(dueTime, now-defaultQueue) // A late timer must not leave the link idle.
		}
		departure, resume := s.path.depart(sendTime, len(next.data))
		if dueTime = 0; s.raw != nil && s.path.readAhead > 0 {
			if resume = departure - s.path.readAhead; resume > sendTime {
				dueTime = resume
			}
		}
		next.arrival = s.path.alignArrival(departure + s.path.drawDelay(rand.Float64()) + s.path.drawRecoveryDelay(len(next.data)))
		if s.counter != nil {
			s.counter.Add(int64(len(next.data)))
		}
		if s.enqueue(next, now); next.err != nil {
			return
		}
		if resume <= now {
			continue
		}
		if !s.sleep(resume - now) {
			return
		}
		if s.isSourceReset() {
			// The unread data stands for the sender's buffer, which a reset discards.
			s.enqueue(chunk{arrival: next.arrival, err: syscall.ECONNRESET}, now)
			return
		}
	}
}

// readChunk holds no buffer while a socket is idle.
func (s *stream) readChunk() chunk {
	if s.raw == nil {
		// Most in-process clients write only requests, so the buffer starts small.
		next := allocateChunk(min(s.pipeBufferSize, s.getPath().getChunkLimit()))
		size, err := s.source.Read(next.data)
		if next.data, next.err = next.data[:size], err; size == s.pipeBufferSize && size < maxChunkBytes {
			s.pipeBufferSize *= 2
		}
		return next
	}
	if err := s.raw.Read(s.attemptRead); err != nil {
		return chunk{err: err}
	}
	return s.lastRead
}

// readSocket reports false if the socket has no data.
func (s *stream) readSocket(descriptor uintptr) bool {
	next := allocateChunk(s.getPath().getChunkLimit())
	size, err := nonblocking.Read(descriptor, next.data)
	if size == 0 {
		next.release()
		s.hasWaited = true
		s.lastRead = chunk{err: cmp.Or(err, io.EOF)}
		return !errors.Is(err, syscall.EAGAIN)
	}
	s.lastRead = next.truncate(size)
	return true
}

func (s *stream) isSourceReset() bool { return s.raw != nil && isReset(s.raw) }

// sleep reports false if the relay closed first.
func (s *stream) sleep(duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return true
	case <-s.relay.ctx.Done():
		return false
	case <-s.relay.closed:
		return false
	}
}

// waitForPath waits until a retransmission finds the path open, and reports false if the relay closed first.
func (s *stream) waitForPath() bool {
	for timeout := minRTO; s.getPath().blocked; timeout = min(2*timeout, maxRTO) {
		if !s.sleep(timeout) {
			return false
		}
	}
	return true
}

// waitForWindow reports false if the relay closed first.
func (s *stream) waitForWindow() bool {
	for {
		s.mutex.Lock()
		limit := maxInFlightBytes
		if s.isReceiverBlocked() {
			limit = maxOverdueBytes
		}
		open := s.inFlightBytes < limit
		s.mutex.Unlock()
		if open {
			return true
		}
		select {
		case <-s.drained:
		case <-s.relay.ctx.Done():
			return false
		case <-s.relay.closed:
			return false
		}
	}
}

// isReceiverBlocked requires s.mutex.
func (s *stream) isReceiverBlocked() bool {
	offeredAt := s.writingSince
	if s.receiver != nil && len(s.inFlight) > 0 {
		offeredAt = s.inFlight[0].arrival
	}
	return offeredAt > 0 && readClock()-offeredAt > overdueThreshold
}

// openWindow records that the receiver has taken size bytes. It requires s.mutex.
func (s *stream) openWindow(size int) {
	s.inFlightBytes -= size
	select {
	case s.drained <- struct{}{}:
	default:
	}
}

func (s *stream) enqueue(next chunk, now time.Duration) {
	s.mutex.Lock()
	s.inFlight = append(s.inFlight, next)
	s.inFlightBytes += len(next.data)
	if s.receiver != nil {
		if len(s.inFlight) == 1 {
			s.receiver.scheduleRead(now)
		}
		s.mutex.Unlock()
		return
	}
	idle := !s.delivering
	s.delivering = true
	if idle && next.arrival > now {
		s.startTimer(next.arrival - now)
	}
	s.mutex.Unlock()
	if idle && next.arrival <= now {
		s.deliver()
	}
}

// startTimer requires s.mutex.
func (s *stream) startTimer(delay time.Duration) {
	if s.timer == nil {
		s.timer = time.AfterFunc(delay, s.deliver)
	} else {
		s.timer.Reset(delay)
	}
}

// deliver writes the chunks that have arrived. A late chunk holds up those behind it.
func (s *stream) deliver() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for len(s.inFlight) > 0 {
		now := readClock()
		count := slices.IndexFunc(s.inFlight, func(next chunk) bool { return next.arrival > now })
		if count == 0 {
			s.startTimer(s.inFlight[0].arrival - now)
			return
		} else if count < 0 {
			count = len(s.inFlight)
		}
		s.writing, s.writingSince = append(s.writing[:0], s.inFlight[:count]...), now
		s.inFlight = slices.Delete(s.inFlight, 0, count)
		s.mutex.Unlock()
		size := s.writeChunks(s.writing)
		s.mutex.Lock()
		s.writingSince = 0
		s.openWindow(size)
	}
	s.delivering = false
}

// writeChunks writes and releases arrived, and returns their size.
func (s *stream) writeChunks(arrived []chunk) (size int) {
	s.buffers = s.buffers[:0]
	for _, next := range arrived {
		if len(next.data) > 0 {
			s.buffers, size = append(s.buffers, next.data), size+len(next.data)
		}
	}
	// The sender learns of a lost receiver only through the other direction, which may be partitioned.
	if err := writeBuffers(s.sink, s.buffers); err != nil {
		s.end()
	}
	if err := arrived[len(arrived)-1].err; err != nil {
		// An in-process pipe cannot be half closed.
		if tcp, isTCP := s.sink.(*nonblocking.Conn); isTCP && s.raw != nil && errors.Is(err, io.EOF) {
			_ = tcp.CloseWrite()
			s.end()
		} else {
			s.relay.close(!errors.Is(err, io.EOF))
		}
	}
	for _, next := range arrived {
		next.release()
	}
	clear(arrived)
	clear(s.buffers)
	return size
}

func writeBuffers(sink net.Conn, buffers net.Buffers) error {
	if tcp, isTCP := sink.(*nonblocking.Conn); isTCP {
		return tcp.WriteBuffers(buffers)
	}
	for _, buffer := range buffers {
		if _, err := sink.Write(buffer); err != nil {
			return err
		}
	}
	return nil
}

func (s *stream) end() {
	s.endOnce.Do(func() {
		if s.relay.endedCount.Add(1) == 2 {
			s.relay.close(false)
		}
	})
}
