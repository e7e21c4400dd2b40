package tlssession

import (
	"bytes"
	"encoding/hex"
	"errors"
	"net"
	"syscall"
	"time"
)

// maxReplyBytes bounds the replies to a peer that does not read them.
const maxReplyBytes = 128 << 10

// errWouldBlock is temporary, so crypto/tls resumes the same record at the next Read.
var errWouldBlock net.Error = syscall.EAGAIN

// buffers is the net.Conn under crypto/tls.
type buffers struct {
	// input is the ciphertext that crypto/tls has not read yet. output has its
	// replies or, while isSealing, is the caller's buffer.
	input, output []byte
	isSealing     bool
	// yield is set during the handshake.
	yield func(struct{}) bool
	// header[:readCount] is the start of the record that the handshake is reading.
	header    [headerSize]byte
	readCount int
	keys      keyLog
}

func (b *buffers) Read(buffer []byte) (int, error) {
	for len(b.input) == 0 {
		if b.yield == nil {
			return 0, errWouldBlock
		}
		if !b.yield(struct{}{}) {
			return 0, net.ErrClosed
		}
	}
	available := b.input[:min(len(b.input), len(buffer))]
	if b.yield != nil {
		available = b.limitToRecord(available)
	}
	b.input = b.input[len(available):]
	return copy(buffer, available), nil
}

// limitToRecord returns the part of available that is in the current record, so that the handshake reads nothing after its last one.
func (b *buffers) limitToRecord(available []byte) []byte {
	if b.readCount < headerSize && b.readCount+copy(b.header[b.readCount:], available) < headerSize {
		b.readCount += len(available)
		return available
	}
	size := readRecordSize(b.header[:])
	available = available[:min(len(available), size-b.readCount)]
	b.readCount = (b.readCount + len(available)) % size
	return available
}

func (b *buffers) Write(records []byte) (int, error) {
	if !b.isSealing && len(b.output) >= maxReplyBytes {
		return 0, errors.New("the peer does not read the replies to its TLS messages")
	}
	if b.yield != nil && b.keys.serverSecret != nil {
		b.keys.laterOutput = append(b.keys.laterOutput, records...)
	}
	b.output = append(b.output, records...)
	return len(records), nil
}

func (*buffers) Close() error                     { return nil }
func (*buffers) LocalAddr() net.Addr              { return &net.TCPAddr{} }
func (*buffers) RemoteAddr() net.Addr             { return &net.TCPAddr{} }
func (*buffers) SetDeadline(time.Time) error      { return nil }
func (*buffers) SetReadDeadline(time.Time) error  { return nil }
func (*buffers) SetWriteDeadline(time.Time) error { return nil }

// keyLog is the KeyLogWriter of one handshake, which is how crypto/tls exports its secrets.
type keyLog struct {
	clientSecret, serverSecret []byte
	// laterOutput has the records that the handshake has written since it derived serverSecret.
	laterOutput []byte
}

// Write takes one line of the NSS key log format: a label, the client's random and a secret.
func (k *keyLog) Write(line []byte) (count int, err error) {
	switch fields := bytes.Fields(line); string(fields[0]) {
	case "CLIENT_TRAFFIC_SECRET_0":
		k.clientSecret, err = hex.AppendDecode(nil, fields[2])
	case "SERVER_TRAFFIC_SECRET_0":
		k.serverSecret, err = hex.AppendDecode(nil, fields[2])
	}
	return len(line), err
}

// newRecordLayer continues a complete TLS 1.3 handshake with an AES-GCM suite.
func (k *keyLog) newRecordLayer() (*recordLayer, error) {
	readKey, readErr := newTrafficKey(k.clientSecret)
	writeKey, writeErr := newTrafficKey(k.serverSecret)
	if err := errors.Join(readErr, writeErr); err != nil {
		return nil, err
	}
	// The handshake's last records, its session tickets, have used the write key. Opening them counts their sequence numbers.
	for records := k.laterOutput; len(records) > 0; records = records[readRecordSize(records):] {
		_, _ = writeKey.openRecord(records[headerSize:headerSize], records[:readRecordSize(records)])
	}
	return &recordLayer{readKey: readKey, writeKey: writeKey}, nil
}
