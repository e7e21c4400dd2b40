// Package httpserver serves HTTP/1.1 and HTTP/2 to many clients that wait for
// the same data.
//
// A handler never blocks. The server polls an Exchange, which either produces
// output from immutable, shared buffers or names the Signal that it waits for.
// One broadcast then serves all waiting requests in a batch, with no goroutine,
// timer or copy for each of them.
package httpserver

import (
	"bytes"
	"encoding/binary"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2/hpack"
)

// Request is the part of a request that handlers use. Its slices are valid only
// during Exchange.Start. The server discards request bodies.
type Request struct {
	Method []byte
	// Path and Query are not unescaped. Query has no question mark.
	Path, Query []byte
	Host        []byte
	// CMCD joins the CMCD-Request and CMCD-Status headers with a comma.
	CMCD []byte
	// BearerToken is from the Authorization header. Cookie joins the Cookie headers.
	BearerToken, Cookie []byte
	// IsFromBrowser is true if User-Agent starts as every browser's does.
	IsFromBrowser bool
	// HasRange is true if there is a Range header, which the server ignores.
	HasRange    bool
	AcceptsGzip bool
	// IsTLS is true if the connection has TLS, or X-Forwarded-Proto is https.
	IsTLS bool
	// IsForwarded is true if a header shows that a proxy has forwarded the request.
	IsForwarded bool
	// ConnectionValue is for the handler, and all requests of a connection share
	// it. It stays valid after Exchange.Start, and is nil if the request is the connection's last.
	ConnectionValue *atomic.Int64
	// BudgetValue is like ConnectionValue, for the handler's account of the connection's cost. A server never leaves it nil.
	BudgetValue *atomic.Int64

	// Socket is nil if the system cannot measure the connection. It stays valid until Exchange.Finish.
	Socket Socket

	resetsConnection bool
}

// Socket is the sending side of a TCP connection. No response tunes it for another: the methods that do so
// have no effect while the connection has several requests, and each new request removes the pacing limit.
type Socket interface {
	// Measure costs a system call. It returns the zero value if that fails.
	Measure() SocketState
	// RestartCongestionControl makes BBR forget the path's bandwidth, and postpones by 10 s the
	// pause in which it measures the round trip. It costs three system calls, and does nothing without BBR.
	RestartCongestionControl()
	// LimitPacingRate spaces the packets to at most bitrate bit/s. 0 removes the limit. It costs a system call.
	LimitPacingRate(bitrate int)
}

// SocketState counts the bytes of all responses of a connection, with their framing.
type SocketState struct {
	// WrittenBytes is what the kernel has taken, and DeliveredBytes what the peer has acknowledged, selectively too.
	WrittenBytes, DeliveredBytes int64
	// RoundTrip is the smoothed round-trip time.
	RoundTrip time.Duration
	// IsRecovering is true while lost segments are sent again.
	IsRecovering bool
}

// MeasureRoundTrip returns the kernel's smoothed round-trip time of the
// connection, or 0 if it is unknown. It costs a system call.
func (r *Request) MeasureRoundTrip() time.Duration {
	if r.Socket == nil {
		return 0
	}
	return r.Socket.Measure().RoundTrip
}

// Clone returns a copy of r that stays valid.
func (r *Request) Clone() *Request {
	clone := *r
	for _, field := range []*[]byte{&clone.Method, &clone.Path, &clone.Query, &clone.Host, &clone.CMCD, &clone.BearerToken, &clone.Cookie} {
		*field = bytes.Clone(*field)
	}
	return &clone
}

// ResetIdleConnection, during Exchange.Start, resets an HTTP/2 connection with TLS if it has had other
// requests and none is in progress. That discards the output of cancelled ones that has not arrived.
func (r *Request) ResetIdleConnection() { r.resetsConnection = true }

// Exchange serves one request at a time. The server reuses it for later
// requests of the same connection, and never calls it concurrently.
type Exchange interface {
	// Start begins a request. Poll follows.
	Start(request *Request)
	// Poll adds to the response. It is called again once the socket has taken
	// all earlier output and, if Poll called Output.Wait, after the broadcast.
	// It may also be called spuriously.
	Poll(output *Output)
	// Finish ends the request, whether it was completed or cancelled.
	Finish()
}

// Output collects the result of one Exchange.Poll.
type Output struct {
	status      int
	fields      []*Field
	chunks      [][]byte
	size        int
	isUrgent    bool
	isDone      bool
	hasFastPath bool
	isPrivate   bool
	signal      *Signal
	topic       Topic
}

// Respond starts the response. It must precede Write and Close, once per request.
func (o *Output) Respond(status int, fields ...*Field) {
	o.status = status
	o.AddFields(fields...)
}

// AddFields adds header fields in the same Poll as Respond.
func (o *Output) AddFields(fields ...*Field) { o.fields = append(o.fields, fields...) }

// SetUrgent, in the same Poll as Respond, sends this response's body before
// those of other responses on the same HTTP/2 connection.
func (o *Output) SetUrgent() { o.isUrgent = true }

// SetFastPath states that the path keeps up with the response, and that the client does not measure
// it by the body of this Poll. That body may then have larger TLS records, which cost less.
func (o *Output) SetFastPath() { o.hasFastPath = true }

// SetPrivate states that no other response shares the body of this Poll. An HTTP/2
// connection starts no response while it holds 128 KiB of such bodies.
func (o *Output) SetPrivate() { o.isPrivate = true }

// Write appends chunk to the body. chunk is not copied and must never change.
func (o *Output) Write(chunk []byte) {
	if len(chunk) > 0 {
		o.chunks = append(o.chunks, chunk)
		o.size += len(chunk)
	}
}

// Size returns the number of bytes written in this Poll.
func (o *Output) Size() int { return o.size }

// Close ends the response. In the same Poll as Respond, it adds Content-Length.
func (o *Output) Close() { o.isDone = true }

// Wait defers the next Poll until topic is broadcast on signal. A Poll that
// writes nothing must call Wait or Close.
func (o *Output) Wait(signal *Signal, topic Topic) { o.signal, o.topic = signal, topic }

// Take appends the body of this Poll to buffer and resets o, for a caller that polls an Exchange without a server.
func (o *Output) Take(buffer []byte) (body []byte, needsPoll bool) {
	for _, chunk := range o.chunks {
		buffer = append(buffer, chunk...)
	}
	needsPoll = !o.isDone && o.signal == nil
	o.reset()
	return buffer, needsPoll
}

func (o *Output) reset() {
	clear(o.chunks)
	*o = Output{fields: o.fields[:0], chunks: o.chunks[:0]}
}

// Field is an immutable response header field with its encodings.
type Field struct {
	name, value string
	// line is the HTTP/1.1 form.
	line []byte
	// literal is the HPACK form without its first byte (RFC 7541 §6.2).
	literal    []byte
	isConstant bool
}

// NewField returns a field. name and value must not contain a line break.
func NewField(name, value string) *Field {
	return &Field{
		name: name, value: value,
		line:    []byte(name + ": " + value + "\r\n"),
		literal: appendHPACKString(appendHPACKString(nil, strings.ToLower(name)), value),
	}
}

// NewConstantField is NewField for a field that lives as long as the process.
// After its first use on an HTTP/2 connection it takes one byte.
func NewConstantField(name, value string) *Field {
	field := NewField(name, value)
	field.isConstant = true
	return field
}

// appendHPACKString appends a Huffman-coded string literal (RFC 7541 §5.2).
func appendHPACKString(buffer []byte, value string) []byte {
	const huffmanFlag, prefixLimit = 0x80, 0x7f
	length := hpack.HuffmanEncodeLength(value)
	buffer = append(buffer, huffmanFlag|byte(min(length, prefixLimit)))
	if length >= prefixLimit {
		buffer = binary.AppendUvarint(buffer, length-prefixLimit)
	}
	return hpack.AppendHuffmanString(buffer, value)
}
