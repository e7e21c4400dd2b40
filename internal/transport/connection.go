package transport

import (
	"bufio"
	"crypto/tls"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sobel-market/livedge/internal/nonblocking"
)

const (
	// maxBatchBytes is the size at which a writer stops adding messages to one system call.
	maxBatchBytes = 256 << 10
	// dataReadBufferBytes lets one read system call return several TLS records.
	dataReadBufferBytes = 64 << 10
	// recordBytes is the most plaintext that a TLS record holds.
	recordBytes = 16 << 10
)

var bufferPool = sync.Pool{New: func() any { return new([]byte) }}

// socket is the layer below TLS. It gathers the records of a batch into one write.
type socket struct {
	*nonblocking.Conn
	// readBuffer is set only on connections that receive video or bulk.
	readBuffer *bufio.Reader
	// onReceive is set before the reader's goroutine starts. Any byte is a sign of
	// life, because a whole TLS record can take seconds on a congested link.
	onReceive func()

	mutex    sync.Mutex // guards gathered; TLS also writes from the reading goroutine
	gathered *[]byte
}

func (s *socket) Read(buffer []byte) (size int, err error) {
	if s.readBuffer != nil {
		size, err = s.readBuffer.Read(buffer)
	} else {
		size, err = s.Conn.Read(buffer)
	}
	if size > 0 && s.onReceive != nil {
		s.onReceive()
	}
	return size, err
}

func (s *socket) Write(record []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.gathered == nil {
		return s.Conn.Write(record)
	}
	*s.gathered = append(*s.gathered, record...)
	return len(record), nil
}

// gather sends everything that write produces in one system call.
func (s *socket) gather(write func() error) error {
	buffer := bufferPool.Get().(*[]byte)
	defer bufferPool.Put(buffer)
	*buffer = (*buffer)[:0]
	s.mutex.Lock()
	s.gathered = buffer
	s.mutex.Unlock()
	err := write()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.gathered = nil
	if err == nil {
		_, err = s.Conn.Write(*buffer)
	}
	return err
}

// connection is one TLS connection of a link.
type connection struct {
	socket *socket
	tls    *tls.Conn
	reader *bufio.Reader
	// id is random and chosen by the dialer.
	id     uint64
	lane   lane
	dialed bool
	// receivedBytes counts plaintext from the start, incomplete frames included.
	receivedBytes atomic.Int64
	heardAt       atomic.Int64

	// deliveryMutex serializes the frames of laneControl with their duplicates.
	deliveryMutex   sync.Mutex
	deliveredFrames uint64

	// The link's mutex guards the fields below.
	// ready wakes the writer. Only a video connection has its own.
	ready         *sync.Cond
	closed        bool
	establishedAt time.Duration
	writtenFrames uint64
	// reportedBytes and reportedHeardAt are receivedBytes and heardAt at the last pong.
	reportedBytes, reportedHeardAt int64
	flight                         flight
	kernel                         kernelState
	// remainder is the unwritten end of the current video or bulk message, or nil.
	remainder []byte
	// duplicates holds the batches that wait for a laneDuplicate or lanePing connection.
	duplicates []byte
}

func newConnection(tcp *net.TCPConn, secure func(net.Conn) *tls.Conn) *connection {
	created := &connection{socket: &socket{Conn: nonblocking.NewConn(tcp)}}
	created.tls = secure(created.socket)
	created.reader = bufio.NewReaderSize(created, 512)
	return created
}

func (c *connection) isWritable() bool {
	return c.dialed || c.lane == laneControl || c.lane == lanePing
}

// Read counts the plaintext that it returns.
func (c *connection) Read(buffer []byte) (int, error) {
	size, err := c.tls.Read(buffer)
	c.receivedBytes.Add(int64(size))
	return size, err
}

// write sends pieces in one system call. It merges small pieces into one
// record, and passes large ones to TLS without a copy.
func (c *connection) write(pieces ...[]byte) error {
	if len(pieces) == 1 && len(pieces[0]) <= recordBytes {
		_, err := c.tls.Write(pieces[0])
		return err
	}
	merged := bufferPool.Get().(*[]byte)
	defer bufferPool.Put(merged)
	*merged = (*merged)[:0]
	return c.socket.gather(func() error {
		for _, piece := range pieces {
			if len(piece) < recordBytes/4 {
				*merged = append(*merged, piece...)
				continue
			}
			if _, err := c.tls.Write(*merged); err != nil {
				return err
			}
			*merged = (*merged)[:0]
			if _, err := c.tls.Write(piece); err != nil {
				return err
			}
		}
		_, err := c.tls.Write(*merged)
		return err
	})
}

// abort closes the connection with a reset, which discards its unsent bytes.
func (c *connection) abort() {
	_ = c.socket.SetLinger(0)
	_ = c.socket.Close()
}
