// Package httpconn is a pipelining HTTP/1.1 client for one connection.
//
// net/http's Transport costs two more goroutines per connection, does not
// pipeline, allocates a map for each header, and hides the timing of socket reads, from which a viewer measures
// its throughput.
package httpconn

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/url"
	"sync/atomic"
	"time"
)

// readBufferSize holds a response header, or an entry with its audio part.
// Larger reads bypass the buffer.
const readBufferSize = 4096

// backupDelay replaces the kernel's wait of 1 s after a lost SYN, as browsers do.
const backupDelay = 350 * time.Millisecond

// Dialer opens connections. Its zero value uses net.Dialer and the system's roots.
// It must not be copied after its first use.
type Dialer struct {
	DialContext func(ctx context.Context, network, address string) (net.Conn, error)
	TLSConfig   *tls.Config

	// Slow dials must not breed more, so at most one backup attempt and one optional dial are in progress.
	hasBackup, hasOptional atomic.Bool
}

var errDialInProgress = errors.New("another optional dial is in progress")

// Conn is one connection. Only one goroutine may use it.
type Conn struct {
	// BaseURL is the argument of Dial.
	BaseURL string
	// OnRead, if set, is called after each read from the socket.
	OnRead func(byteCount int)

	socket    net.Conn
	reader    bufio.Reader
	host      string
	response  Response
	requests  []byte
	stop      func() bool
	idleTimer *time.Timer
}

// HasLocalPort reports whether port, which may be 0, is the connection's own TCP port.
func (c *Conn) HasLocalPort(port int) bool {
	address, isTCP := c.socket.LocalAddr().(*net.TCPAddr)
	return isTCP && port != 0 && address.Port == port
}

// ParseBaseURL checks that baseURL is an http or https URL with a host.
func ParseBaseURL(baseURL string) (*url.URL, error) {
	parsed, err := url.Parse(baseURL)
	if err != nil || parsed.Host == "" || parsed.Scheme != "http" && parsed.Scheme != "https" {
		return nil, fmt.Errorf("edge URL %.200q must be http://HOST[:PORT] or https://HOST[:PORT]", baseURL)
	}
	return parsed, nil
}

// Dial connects to the server of baseURL. The connection closes when ctx is done.
func (d *Dialer) Dial(ctx context.Context, baseURL string) (*Conn, error) {
	return d.open(ctx, baseURL, d.connectWithBackup)
}

// DialOptional is Dial for a connection that playback does not wait for. It fails at once during another one.
func (d *Dialer) DialOptional(ctx context.Context, baseURL string) (*Conn, error) {
	if d.hasOptional.Swap(true) {
		return nil, errDialInProgress
	}
	defer d.hasOptional.Store(false)
	return d.open(ctx, baseURL, d.connect)
}

func (d *Dialer) open(ctx context.Context, baseURL string, connect func(context.Context, string) (net.Conn, error)) (*Conn, error) {
	parsed, err := ParseBaseURL(baseURL)
	if err != nil {
		return nil, err
	}
	address := parsed.Host
	if parsed.Port() == "" {
		address = net.JoinHostPort(parsed.Hostname(), map[string]string{"http": "80", "https": "443"}[parsed.Scheme])
	}
	socket, err := connect(ctx, address)
	if err != nil {
		return nil, err
	}
	conn := &Conn{BaseURL: baseURL, socket: socket, host: parsed.Host, stop: context.AfterFunc(ctx, func() { socket.Close() })}
	if parsed.Scheme == "https" {
		config := new(tls.Config)
		if d.TLSConfig != nil {
			config = d.TLSConfig.Clone()
		}
		if config.NextProtos = []string{"http/1.1"}; config.ServerName == "" {
			config.ServerName = parsed.Hostname()
		}
		conn.socket = tls.Client(socket, config)
	}
	conn.reader = *bufio.NewReaderSize((*socketReader)(conn), readBufferSize)
	return conn, nil
}

func (d *Dialer) connect(ctx context.Context, address string) (net.Conn, error) {
	if d.DialContext == nil {
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	}
	return d.DialContext(ctx, "tcp", address)
}

// connectWithBackup starts a second attempt if the first takes backupDelay, and returns the first that succeeds.
func (d *Dialer) connectWithBackup(ctx context.Context, address string) (net.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	backups := make(chan net.Conn, 1)
	timer := time.AfterFunc(backupDelay, func() {
		defer close(backups)
		if d.hasBackup.Swap(true) {
			return
		}
		defer d.hasBackup.Store(false)
		if backup, err := d.connect(ctx, address); err == nil {
			cancel()
			backups <- backup
		}
	})
	socket, err := d.connect(ctx, address)
	if timer.Stop() {
		return socket, err
	}
	cancel()
	backup, hasBackup := <-backups
	if hasBackup && err != nil {
		return backup, nil
	} else if hasBackup {
		backup.Close()
	}
	return socket, err
}

// CompleteHandshake performs the TLS handshake, if any, which the first request does otherwise.
func (c *Conn) CompleteHandshake() error {
	if encrypted, isTLS := c.socket.(*tls.Conn); isTLS {
		return encrypted.HandshakeContext(context.Background()) // The connection's own context closes the socket.
	}
	return nil
}

// Rebind makes the connection close when ctx is done, instead of with its earlier context.
func (c *Conn) Rebind(ctx context.Context) {
	c.stop()
	c.stop = context.AfterFunc(ctx, c.closeSocket)
}

// SetIdle closes the connection after timeout, unless Resume is called first.
func (c *Conn) SetIdle(timeout time.Duration) { c.idleTimer = time.AfterFunc(timeout, c.Close) }

// Resume ends the idle period and calls Rebind. It returns false if the period has expired.
func (c *Conn) Resume(ctx context.Context) bool {
	isOpen := c.idleTimer.Stop()
	if isOpen {
		c.Rebind(ctx)
	}
	return isOpen
}

// Close closes the connection.
func (c *Conn) Close() {
	c.stop()
	c.closeSocket()
}

func (c *Conn) closeSocket() {
	if encrypted, ok := c.socket.(*tls.Conn); ok {
		encrypted.NetConn().Close() // A close_notify alert could block.
		return
	}
	c.socket.Close()
}

// QueueGet queues a request for the concatenation of target. It accepts gzip.
func (c *Conn) QueueGet(target ...string) {
	c.requests = append(c.requests, "GET "...)
	for _, piece := range target {
		c.requests = append(c.requests, piece...)
	}
	c.requests = append(append(c.requests, " HTTP/1.1\r\nHost: "...), c.host...)
	c.requests = append(c.requests, "\r\nAccept-Encoding: gzip\r\n\r\n"...)
}

// ReadResponse sends the queued requests and returns the next response. The
// caller reads its body to the end before the next call, or closes the connection.
func (c *Conn) ReadResponse() (*Response, error) {
	if len(c.requests) > 0 {
		_, err := c.socket.Write(c.requests)
		if c.requests = c.requests[:0]; err != nil {
			return nil, err
		}
	}
	return &c.response, c.response.readHeader(&c.reader)
}

type socketReader Conn

func (r *socketReader) Read(buffer []byte) (int, error) {
	byteCount, err := r.socket.Read(buffer)
	if byteCount > 0 && r.OnRead != nil {
		r.OnRead(byteCount)
	}
	return byteCount, err
}
