package transport

import (
	"encoding/binary"
	"errors"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/sobel-market/livedge/internal/network/transport/link"
	"github.com/sobel-market/livedge/internal/system/udpoffload"
)

// lateReadDelay is the wait in the socket from which a read counts as late.
const lateReadDelay = 50 * time.Millisecond

// batch holds datagrams between the link and the socket. Each is the route's
// header, the connection's ID, what the link has appended, and room for the tag.
type batch struct {
	buffer []byte
	sizes  []int
}

var batches = sync.Pool{New: func() any { return &batch{buffer: make([]byte, 0, 2*udpoffload.MaxBatchBytes)} }}

// sendDatagrams sends what is due. The mutex is released while datagrams are encrypted and written.
func (p *peer) sendDatagrams() {
	pending := batches.Get().(*batch)
	defer batches.Put(pending)
	for hasMore := true; hasMore && p.transport.lifetime.Err() == nil; {
		var current *connection
		current, hasMore = p.fillBatch(pending)
		if len(pending.sizes) > 0 {
			p.transport.load.writeCount.Add(1)
			current.writeBatch(pending)
		}
	}
}

func (p *peer) fillBatch(pending *batch) (current *connection, hasMore bool) {
	t := p.transport
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.link.SetLag(t.GetLag())
	p.link.SetStarvation(t.GetStarvation())
	p.link.SetBatchInterval(t.load.getBatchInterval())
	now, current := t.clock.Monotonic(), p.connection
	pending.buffer, pending.sizes = pending.buffer[:0], pending.sizes[:0]
	for {
		start, header := len(pending.buffer), pending.buffer
		if current != nil {
			header = binary.BigEndian.AppendUint32(append(header, current.route.header...), current.remote.ConnectionID)
		}
		extended := p.link.AppendDatagram(now, header)
		if len(extended) == len(header) {
			return current, false
		}
		pending.buffer = append(extended, make([]byte, tagBytes)...)
		size := len(pending.buffer) - start
		isProbe := len(extended)-len(header) > p.link.GetDatagramLimit()
		if pending.sizes = append(pending.sizes, size); isProbe || len(pending.buffer)+size > udpoffload.MaxBatchBytes || len(pending.sizes) == udpoffload.MaxSegmentCount {
			return current, true
		}
	}
}

// writeBatch needs one system call for each run of datagrams of one size, which may end with a
// shorter one. A probe is the last of its batch and the longest, so it is written alone.
func (c *connection) writeBatch(pending *batch) {
	runStart, end, segmentSize := 0, 0, 0
	for _, size := range pending.sizes {
		if runBytes := end - runStart; runBytes == 0 {
			segmentSize = size
		} else if size > segmentSize || runBytes%segmentSize != 0 || runBytes+size > udpoffload.MaxBatchBytes {
			c.route.write(pending.buffer[runStart:end], segmentSize)
			runStart, segmentSize = end, size
		}
		c.sendKeys.seal(pending.buffer[end+len(c.route.header) : end+size])
		end += size
	}
	c.route.write(pending.buffer[runStart:end], segmentSize)
}

// readDatagrams returns when the socket is closed. Handlers run on its goroutine, so a
// node that cannot keep up delays acknowledgements, and its peers send less.
func (t *Transport) readDatagrams(source *socket) {
	var deliveries []link.Delivery
	for {
		received, segmentSize, err := source.reader.ReadBatch()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		source.busySince.Store(int64(t.clock.Monotonic()))
		readDelay := source.reader.MeasureWait()
		if readDelay > lateReadDelay {
			t.metrics.lateReads.Inc()
		}
		for len(received) >= idBytes {
			// The kernel may coalesce the datagrams of several connections.
			end := min(segmentSize, len(received))
			for end+idBytes <= len(received) && [idBytes]byte(received[end:]) == [idBytes]byte(received) {
				end = min(end+segmentSize, len(received))
			}
			if found, isKnown := t.connections.Load(binary.BigEndian.Uint32(received)); isKnown {
				deliveries = found.(*connection).receive(received[:end], segmentSize, readDelay, deliveries)
			} else {
				t.metrics.rejectedDatagrams.Inc()
			}
			received = received[end:]
		}
		source.busySince.Store(0)
	}
}

// receive decrypts datagrams, applies them and runs the handlers. deliveries is empty, and returned for reuse.
func (c *connection) receive(datagrams []byte, segmentSize int, readDelay time.Duration, deliveries []link.Delivery) []link.Delivery {
	p, t := c.peer, c.peer.transport
	p.deliveryMutex.Lock()
	defer p.deliveryMutex.Unlock()
	c.opened = c.opened[:0]
	for datagram := range slices.Chunk(datagrams, segmentSize) {
		if plaintext, isAuthentic := c.receiveKeys.open(datagram); isAuthentic {
			c.opened = append(c.opened, plaintext)
		} else {
			t.metrics.rejectedDatagrams.Inc()
		}
	}
	p.mutex.Lock()
	now := t.clock.Monotonic()
	p.link.SetReadDelay(readDelay)
	if p.connection == c && t.isUndoneByRestore(&c.remote) {
		p.disconnect()
	}
	for index := 0; index < len(c.opened) && p.connection == c; index++ {
		var err error
		if deliveries, err = p.link.Receive(now, c.opened[index], deliveries); err != nil {
			t.warn("a peer violates the link protocol", "peer", p.name, "error", err)
			p.disconnect()
		}
		p.usedAt = now
	}
	p.unlock(now)
	for _, delivery := range deliveries {
		t.deliver(p.name, delivery)
	}
	clear(deliveries)
	return deliveries[:0]
}
