package capacity

import (
	"bufio"
	"bytes"
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"regexp"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/sobel-market/livedge/internal/protocol/push"
	"github.com/sobel-market/livedge/internal/system/descriptor"
)

// FloorOptions configure ServeFloor.
type FloorOptions struct {
	// Upstream is the host:port of an edge.
	Upstream                 string
	PlainAddress, TLSAddress string
	CertificateFile, KeyFile string
}

// floor copies push streams to viewers with the least work possible: one write
// for each viewer and part, and for TLS one pass of AES-GCM over a shared
// plaintext. It has no flow control, limits, joins or slow-reader handling.
type floor struct {
	options FloorOptions
	group   *errgroup.Group

	mutex   sync.Mutex // guards viewers
	viewers map[string][]*floorViewer
}

type floorViewer struct {
	connection net.Conn
	// aead is nil on a plain connection.
	aead         cipher.AEAD
	iv, nonce    [12]byte
	recordNumber uint64
	// hasLeft is set by a failed write.
	hasLeft bool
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
	for address, certificates := range map[string][]tls.Certificate{options.PlainAddress: nil, options.TLSAddress: {certificate}} {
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
					if server.addViewer(ctx, connection, certificates) != nil {
						_ = connection.Close()
					}
				}()
			}
		})
	}
	return group.Wait()
}

func (f *floor) addViewer(ctx context.Context, connection net.Conn, certificates []tls.Certificate) error {
	viewer, source := &floorViewer{connection: connection}, io.Reader(connection)
	var keyLog bytes.Buffer
	if certificates != nil {
		source = tls.Server(connection, &tls.Config{Certificates: certificates, MinVersion: tls.VersionTLS13, SessionTicketsDisabled: true, KeyLogWriter: &keyLog})
	}
	request, err := http.ReadRequest(bufio.NewReader(source))
	if err == nil && certificates != nil {
		err = viewer.deriveKey(keyLog.Bytes())
	}
	if err != nil {
		return err
	}
	header := []byte("HTTP/1.0 200 OK\r\n\r\n")
	if err := viewer.send(header, splitRecords(header), new([]byte)); err != nil {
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

var trafficSecretPattern = regexp.MustCompile(`SERVER_TRAFFIC_SECRET_0 \w+ (\w{64})\n`)

// deriveKey takes over the sending direction of TLS_AES_128_GCM_SHA256 (RFC 8446 §7.3).
func (v *floorViewer) deriveKey(keyLog []byte) error {
	match := trafficSecretPattern.FindSubmatch(keyLog)
	if match == nil {
		return errors.New("the handshake has no SHA-256 traffic secret")
	}
	secret, decodeErr := hex.DecodeString(string(match[1]))
	key, keyErr := hkdf.Expand(sha256.New, secret, "\x00\x10\x09tls13 key\x00", 16)
	iv, ivErr := hkdf.Expand(sha256.New, secret, "\x00\x0c\x08tls13 iv\x00", len(v.iv))
	block, err := aes.NewCipher(key)
	if err := errors.Join(decodeErr, keyErr, ivErr, err); err != nil {
		return err
	}
	copy(v.iv[:], iv)
	v.aead, err = cipher.NewGCM(block)
	return err
}

// tlsRecord is the header and the inner plaintext of a record (RFC 8446 §5.2).
type tlsRecord struct{ header, plaintext []byte }

func splitRecords(data []byte) (records []tlsRecord) {
	const applicationData, maxRecordSize, tagSize = 23, 16 << 10, 16
	for chunk := range slices.Chunk(data, maxRecordSize) {
		header := binary.BigEndian.AppendUint16([]byte{applicationData, 3, 3}, uint16(len(chunk)+1+tagSize))
		records = append(records, tlsRecord{header, append(chunk, applicationData)})
	}
	return records
}

// send writes data, or its records encrypted in scratch.
func (v *floorViewer) send(data []byte, records []tlsRecord, scratch *[]byte) error {
	if v.aead != nil {
		data = (*scratch)[:0]
		for _, record := range records {
			v.nonce = v.iv
			binary.BigEndian.PutUint64(v.nonce[4:], binary.BigEndian.Uint64(v.iv[4:])^v.recordNumber)
			data = v.aead.Seal(append(data, record.header...), v.nonce[:], record.plaintext, record.header)
			v.recordNumber++
		}
		*scratch = data
	}
	_, err := v.connection.Write(data)
	return err
}

// sendToAll divides viewers among at most as many goroutines as there are scratches.
func sendToAll(viewers []*floorViewer, data []byte, scratches [][]byte) {
	const minViewersPerSender = 32
	records := splitRecords(data)
	var senders sync.WaitGroup
	var takenCount atomic.Int64
	sendShare := func(position int) {
		scratch := scratches[position]
		for next := int(takenCount.Add(1)); next <= len(viewers); next = int(takenCount.Add(1)) {
			if viewer := viewers[next-1]; viewer.send(data, records, &scratch) != nil {
				viewer.hasLeft, _ = true, viewer.connection.Close()
			}
		}
		scratches[position] = scratch
	}
	for position := 1; position < min(len(scratches), len(viewers)/minViewersPerSender); position++ {
		senders.Go(func() { sendShare(position) })
	}
	sendShare(0)
	senders.Wait()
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
	scratches := make([][]byte, runtime.GOMAXPROCS(0))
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
		viewers := slices.DeleteFunc(f.viewers[path], func(viewer *floorViewer) bool { return viewer.hasLeft })
		f.viewers[path] = viewers
		f.mutex.Unlock()
		sendToAll(viewers, data, scratches)
		data = data[:0]
	}
}
