package tlssession

import (
	"bytes"
	"crypto/tls"
	"encoding/hex"
	"errors"
	"fmt"
	"iter"
	"net"
	"syscall"
	"time"
)

// errWouldBlock is temporary, so crypto/tls resumes at the next Read.
var errWouldBlock net.Error = syscall.EAGAIN

// libraryConnection runs a tls.Conn on buffers, and is the net.Conn under it.
// crypto/tls cannot resume a handshake after a Read has failed, so the handshake
// is a coroutine that yields when it needs input.
type libraryConnection struct {
	tls *tls.Conn
	// input is ciphertext that crypto/tls has not read yet.
	input []byte
	// replies receives ciphertext, except during encrypt, when output does.
	replies, output *[]byte

	isEstablished bool
	// resume, stop and yield are set while the coroutine runs.
	resume func() (struct{}, bool)
	stop   func()
	yield  func(struct{}) bool
	// handshakeOutput has every record that the handshake has written.
	handshakeOutput []byte
	handshakeErr    error
	secrets         trafficSecrets
}

func newLibraryConnection(config *tls.Config, replies *[]byte) *libraryConnection {
	c := &libraryConnection{replies: replies}
	c.tls = tls.Server(c, config)
	return c
}

// continueHandshake runs the handshake until it ends or needs the record after record.
func (c *libraryConnection) continueHandshake(record []byte) error {
	if c.resume == nil {
		c.resume, c.stop = iter.Pull(func(yield func(struct{}) bool) {
			c.yield = yield
			c.handshakeErr = c.tls.Handshake()
			c.yield, c.isEstablished = nil, c.handshakeErr == nil
		})
	}
	c.input = record
	if _, isRunning := c.resume(); !isRunning {
		c.resume, c.stop = nil, nil
	}
	c.input = nil
	return c.handshakeErr
}

func (c *libraryConnection) abandonHandshake() {
	if c.stop != nil {
		c.stop()
	}
}

// decrypt passes the application data of record to deliver, in record's memory.
func (c *libraryConnection) decrypt(record []byte, deliver func([]byte)) error {
	// crypto/tls copies the whole record before it returns any of the content.
	for c.input = record; ; {
		count, err := c.tls.Read(record)
		if count > 0 {
			deliver(record[:count])
		}
		if err == nil {
			continue
		}
		if c.input = nil; errors.Is(err, errWouldBlock) {
			return nil
		}
		return err
	}
}

func (c *libraryConnection) encrypt(output, plaintext []byte) ([]byte, error) {
	if len(plaintext) == 0 {
		return output, nil
	}
	c.output = &output
	_, err := c.tls.Write(plaintext)
	c.output = nil
	return output, err
}

func (c *libraryConnection) Read(buffer []byte) (int, error) {
	for len(c.input) == 0 {
		if c.yield == nil {
			return 0, errWouldBlock
		}
		if !c.yield(struct{}{}) {
			return 0, net.ErrClosed
		}
	}
	count := copy(buffer, c.input)
	c.input = c.input[count:]
	return count, nil
}

func (c *libraryConnection) Write(records []byte) (int, error) {
	switch {
	case c.output != nil:
		*c.output = append(*c.output, records...)
	case len(*c.replies) < maxReplyBytes:
		*c.replies = append(*c.replies, records...)
	default:
		return 0, errors.New("the peer does not read the replies to its TLS messages")
	}
	if !c.isEstablished {
		c.handshakeOutput = append(c.handshakeOutput, records...)
	}
	return len(records), nil
}

func (*libraryConnection) Close() error                     { return nil }
func (*libraryConnection) LocalAddr() net.Addr              { return &net.TCPAddr{} }
func (*libraryConnection) RemoteAddr() net.Addr             { return &net.TCPAddr{} }
func (*libraryConnection) SetDeadline(time.Time) error      { return nil }
func (*libraryConnection) SetReadDeadline(time.Time) error  { return nil }
func (*libraryConnection) SetWriteDeadline(time.Time) error { return nil }

// trafficSecrets is the tls.Config.KeyLogWriter that learns the first
// application traffic secrets of one connection. They never leave the process.
type trafficSecrets struct{ client, server []byte }

// Write takes one line in the NSS key log format: a label, the client's random and a secret.
func (s *trafficSecrets) Write(line []byte) (count int, err error) {
	fields := bytes.Fields(line)
	if len(fields) != 3 {
		return 0, fmt.Errorf("key log line has %d fields, expected 3", len(fields))
	}
	switch string(fields[0]) {
	case "CLIENT_TRAFFIC_SECRET_0":
		s.client, err = hex.AppendDecode(nil, fields[2])
	case "SERVER_TRAFFIC_SECRET_0":
		s.server, err = hex.AppendDecode(nil, fields[2])
	}
	return len(line), err
}
