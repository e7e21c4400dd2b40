package rtmp

import (
	"crypto/tls"
	"encoding/binary"
	"io"
	"net"
	"time"
)

// recordHeaderSize is that of a TLS record, whose last two bytes are the length of its body (RFC 8446, section 5.1).
const recordHeaderSize = 5

// NewTLSListener is tls.NewListener for RTMPS. TLS delivers a record only once it is
// complete, so ServerConn.TakeBusyTime would otherwise count its transfer as idle time.
func NewTLSListener(listener net.Listener, config *tls.Config) net.Listener {
	return tls.NewListener(recordListener{listener}, config)
}

type recordListener struct{ net.Listener }

func (l recordListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &recordConn{Conn: conn}, nil
}

// recordConn follows the boundaries of the TLS records that it reads.
type recordConn struct {
	net.Conn
	// header has the bytes of an incomplete header, and remainingSize is what the current body lacks.
	header        []byte
	remainingSize int
	// transferTime is how long reads have waited inside a record.
	transferTime time.Duration
}

func (c *recordConn) Read(buffer []byte) (int, error) {
	startedAt := time.Now()
	count, err := c.Conn.Read(buffer)
	if len(c.header)+c.remainingSize > 0 {
		c.transferTime += time.Since(startedAt)
	}
	for data := buffer[:count]; len(data) > 0; {
		size := min(len(data), c.remainingSize)
		if c.remainingSize -= size; size == 0 {
			size = min(len(data), recordHeaderSize-len(c.header))
			c.header = append(c.header, data[:size]...)
		}
		if data = data[size:]; len(c.header) == recordHeaderSize {
			c.header, c.remainingSize = c.header[:0], int(binary.BigEndian.Uint16(c.header[recordHeaderSize-2:]))
		}
	}
	return count, err
}

// findTransferTime returns the transferTime below conn, or a constant 0 if conn is not from NewTLSListener.
func findTransferTime(conn io.Reader) *time.Duration {
	if encrypted, isTLS := conn.(*tls.Conn); isTLS {
		if records, found := encrypted.NetConn().(*recordConn); found {
			return &records.transferTime
		}
	}
	return new(time.Duration)
}
