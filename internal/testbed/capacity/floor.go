package capacity

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"runtime"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/sobel-market/livedge/internal/descriptor"
	"github.com/sobel-market/livedge/internal/httpserver/tlssession"
	"github.com/sobel-market/livedge/internal/protocol/push"
)

// FloorOptions configure ServeFloor.
type FloorOptions struct {
	// Upstream is the host:port of an edge.
	Upstream                 string
	PlainAddress, TLSAddress string
	CertificateFile, KeyFile string
}

// floor copies push streams to viewers with the least work possible: one write
// for each viewer and part, and for TLS one pass of the edge's AES-GCM. It has
// no flow control, limits, joins or slow-reader handling.
type floor struct {
	options FloorOptions
	group   *errgroup.Group

	mutex   sync.Mutex // guards viewers
	viewers map[string][]*floorViewer
}

type floorViewer struct {
	connection net.Conn
	// tls is nil on a plain connection.
	tls *tlssession.Session
}

// ServeFloor runs the server that measures the floor, until ctx ends.
func ServeFloor(ctx context.Context, options FloorOptions) error {
	certificate, err := tls.LoadX509KeyPair(options.CertificateFile, options.KeyFile)
	if err != nil {
		return err
	}
	descriptor.ReserveTable()
	group, ctx := errgroup.WithContext(ctx)
	server := &floor{options: options, group: group, viewers: map[string][]*floorViewer{}}
	tlsConfig := tlssession.NewConfig(&tls.Config{Certificates: []tls.Certificate{certificate}})
	for address, tlsConfig := range map[string]*tlssession.Config{options.PlainAddress: nil, options.TLSAddress: tlsConfig} {
		group.Go(func() error {
			listener, err := net.Listen("tcp", address)
			if err != nil {
				return err
			}
			context.AfterFunc(ctx, func() { _ = listener.Close() })
			for {
				connection, err := listener.Accept()
				if err != nil {
					return err
				}
				go func() {
					if server.addViewer(ctx, connection, tlsConfig) != nil {
						_ = connection.Close()
					}
				}()
			}
		})
	}
	return group.Wait()
}

func (f *floor) addViewer(ctx context.Context, connection net.Conn, tlsConfig *tlssession.Config) error {
	viewer := &floorViewer{connection: connection}
	if tlsConfig != nil {
		viewer.tls = tlssession.NewSession(tlsConfig)
		defer viewer.tls.Close()
	}
	request, err := viewer.readRequest()
	if err != nil {
		return err
	}
	if err := viewer.send([]byte("HTTP/1.0 200 OK\r\n\r\n"), new([]byte)); err != nil {
		return err
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if _, isCopied := f.viewers[request.RequestURI]; !isCopied {
		f.group.Go(func() error { return f.copyStream(ctx, request.RequestURI) })
	}
	f.viewers[request.RequestURI] = append(f.viewers[request.RequestURI], viewer)
	return nil
}

func (v *floorViewer) readRequest() (*http.Request, error) {
	var header []byte
	collect := func(data []byte) { header = append(header, data...) }
	for buffer := make([]byte, 2048); !bytes.HasSuffix(header, []byte("\r\n\r\n")); {
		count, err := v.connection.Read(buffer)
		if err == nil && v.tls == nil {
			collect(buffer[:count])
		} else if err == nil {
			err = errors.Join(v.tls.Receive(buffer[:count], collect), v.send(nil, new([]byte)))
		}
		if err != nil {
			return nil, err
		}
	}
	return http.ReadRequest(bufio.NewReader(bytes.NewReader(header)))
}

// send writes data, or its records encrypted in scratch.
func (v *floorViewer) send(data []byte, scratch *[]byte) (err error) {
	if v.tls != nil {
		if data, err = v.tls.Seal((*scratch)[:0], data); err != nil {
			return err
		}
		*scratch = data
	}
	_, err = v.connection.Write(data)
	return err
}

// floorSender has the buffers of one processor. Sealing writes to the plaintext, so each has a copy.
type floorSender struct{ plaintext, ciphertext []byte }

// sendToAll divides viewers among senders.
func sendToAll(viewers []*floorViewer, data []byte, senders []floorSender) {
	var tasks sync.WaitGroup
	var takenCount atomic.Int64
	for position := range senders {
		tasks.Go(func() {
			sender := &senders[position]
			sender.plaintext = append(sender.plaintext[:0], data...)
			for next := int(takenCount.Add(1)); next <= len(viewers); next = int(takenCount.Add(1)) {
				_ = viewers[next-1].send(sender.plaintext, &sender.ciphertext) // A viewer that has left stays in the list.
			}
		})
	}
	tasks.Wait()
}

// copyStream sends each video part of path, with the audio before it, to its viewers.
func (f *floor) copyStream(ctx context.Context, path string) error {
	connection, err := (&net.Dialer{}).DialContext(ctx, "tcp", f.options.Upstream)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = connection.Close() })
	body, err := requestOverHTTP1(connection, bufio.NewReader(connection), path)
	if err != nil {
		return err
	}
	var data []byte
	senders := make([]floorSender, runtime.GOMAXPROCS(0))
	for reader := push.NewReader(body); ; {
		message, err := reader.ReadMessage()
		if err != nil {
			return fmt.Errorf("read %s: %w", path, err)
		}
		data = message.AppendTo(data)
		if part, isPart := message.(push.Part); !isPart || !part.Track.IsVideo() {
			continue
		}
		f.mutex.Lock()
		viewers := f.viewers[path]
		f.mutex.Unlock()
		sendToAll(viewers, data, senders)
		data = data[:0]
	}
}
