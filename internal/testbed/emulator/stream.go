package emulator

import (
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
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
	// copyThreshold is the size below which a chunk is copied to free its read buffer.
	copyThreshold = 16 << 10
)

var chunkPool = sync.Pool{New: func() any { return new([maxChunkBytes]byte) }}

// chunk is data in flight, or the end of a stream if err is set.
type chunk struct {
	data    []byte
	pooled  *[maxChunkBytes]byte
	arrival time.Duration
	err     error
}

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
	r := &relay{ends: [2]net.Conn{client, server}, closed: make(chan struct{}), ctx: ctx}
	r.stopWatching = context.AfterFunc(ctx, func() { client.Close(); server.Close() })
	for index, direction := range []route{upstream, downstream} {
		s := &stream{relay: r, route: direction, source: r.ends[index], sink: r.ends[1-index], drained: make(chan struct{}, 1)}
		if tcp, isTCP := s.source.(*net.TCPConn); isTCP {
			s.raw, _ = tcp.SyscallConn()
		} else {
			s.pipeBuffer = make([]byte, 1<<10)
		}
		go s.readSource()
	}
}

// close closes both connections, with a reset if abortive.
func (r *relay) close(abortive bool) {
	r.closeOnce.Do(func() {
		close(r.closed)
		for _, end := range r.ends {
			if tcp, isTCP := end.(*net.TCPConn); isTCP && abortive {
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
	// raw is set if source is a socket, and pipeBuffer otherwise.
	raw        syscall.RawConn
	pipeBuffer []byte
	path       *path
	drained    chan struct{}
	endOnce    sync.Once

	mutex         sync.Mutex // guards the fields below
	inFlight      []chunk
	inFlightBytes int
	// delivering is set while the timer is pending or deliver runs.
	delivering bool
	timer      *time.Timer
	// writingSince is the arrival time of the chunks that are being written, or 0.
	writingSince time.Duration
}

func (s *stream) getPath() *path {
	if s.path == nil || !s.path.isCurrent() {
		s.path = s.findPath()
	}
	return s.path
}

func (s *stream) readSource() {
	for s.waitForWindow() {
		next := s.readChunk()
		if !s.waitForPath() {
			return
		}
		now := readClock()
		departure, resume := s.path.depart(now, len(next.data))
		next.arrival = departure + s.path.drawDelay() + s.path.drawRecoveryDelay(len(next.data))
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
func (s *stream) readChunk() (next chunk) {
	var size int
	if s.raw == nil {
		// Most in-process clients write only requests, so the buffer starts small.
		size, next.err = s.source.Read(s.pipeBuffer[:min(len(s.pipeBuffer), s.getPath().getChunkLimit())])
		if next.data = slices.Clone(s.pipeBuffer[:size]); size == len(s.pipeBuffer) && size < maxChunkBytes {
			s.pipeBuffer = make([]byte, 2*size)
		}
		return next
	}
	pollErr := s.raw.Read(func(descriptor uintptr) bool {
		next.pooled = chunkPool.Get().(*[maxChunkBytes]byte)
		for next.err = syscall.EINTR; errors.Is(next.err, syscall.EINTR); {
			size, next.err = syscall.Read(int(descriptor), next.pooled[:s.getPath().getChunkLimit()])
		}
		if next.data = next.pooled[:max(size, 0)]; size < copyThreshold {
			next.data = slices.Clone(next.data)
			chunkPool.Put(next.pooled)
			next.pooled = nil
		}
		return !errors.Is(next.err, syscall.EAGAIN)
	})
	if pollErr != nil {
		next.err = pollErr
	} else if size == 0 && next.err == nil {
		next.err = io.EOF
	}
	return next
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
		if s.writingSince > 0 && readClock()-s.writingSince > overdueThreshold {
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

func (s *stream) enqueue(next chunk, now time.Duration) {
	s.mutex.Lock()
	s.inFlight = append(s.inFlight, next)
	s.inFlightBytes += len(next.data)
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
		arrived := s.inFlight[:count]
		s.inFlight, s.writingSince = s.inFlight[count:], now
		s.mutex.Unlock()
		size := s.writeChunks(arrived)
		s.mutex.Lock()
		s.inFlightBytes, s.writingSince = s.inFlightBytes-size, 0
		select {
		case s.drained <- struct{}{}:
		default:
		}
	}
	s.delivering = false
}

// writeChunks writes and releases arrived, and returns their size.
func (s *stream) writeChunks(arrived []chunk) (size int) {
	buffers := make(net.Buffers, 0, len(arrived))
	for _, next := range arrived {
		if len(next.data) > 0 {
			buffers, size = append(buffers, next.data), size+len(next.data)
		}
	}
	// The sender learns of a lost receiver only through the other direction, which may be partitioned.
	if _, err := buffers.WriteTo(s.sink); err != nil {
		s.end()
	}
	if err := arrived[len(arrived)-1].err; err != nil {
		// An in-process pipe cannot be half closed.
		if tcp, isTCP := s.sink.(*net.TCPConn); isTCP && s.raw != nil && errors.Is(err, io.EOF) {
			_ = tcp.CloseWrite()
			s.end()
		} else {
			s.relay.close(!errors.Is(err, io.EOF))
		}
	}
	for _, next := range arrived {
		if next.pooled != nil {
			chunkPool.Put(next.pooled)
		}
	}
	clear(arrived)
	return size
}

func (s *stream) end() {
	s.endOnce.Do(func() {
		if s.relay.endedCount.Add(1) == 2 {
			s.relay.close(false)
		}
	})
}
