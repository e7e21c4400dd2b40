package capacity

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// browserFields are the request header fields of a browser's fetch.
var browserFields = []hpack.HeaderField{
	{Name: "user-agent", Value: "Mozilla/5.0 (Linux; Android 10; K) AppleWebKit/537.36 (KHTML, like Gecko) Chrome/156.0.0.0 Mobile Safari/537.36"},
	{Name: "accept", Value: "*/*"},
	{Name: "origin", Value: "https://shop.example"},
	{Name: "sec-fetch-site", Value: "cross-site"},
	{Name: "sec-fetch-mode", Value: "cors"},
	{Name: "sec-fetch-dest", Value: "empty"},
	{Name: "referer", Value: "https://shop.example/"},
	{Name: "accept-encoding", Value: "gzip, deflate, br, zstd"},
	{Name: "accept-language", Value: "en-US,en;q=0.9"},
}

// http1RequestEnd follows the path of a request.
var http1RequestEnd = func() string {
	var text strings.Builder
	text.WriteString(" HTTP/1.1\r\nHost: " + loopbackHost + "\r\n")
	for _, field := range browserFields {
		text.WriteString(http.CanonicalHeaderKey(field.Name) + ": " + field.Value + "\r\n")
	}
	return text.String() + "\r\n"
}()

// bodyPool keeps a waiting viewer from holding a buffer.
var bodyPool = sync.Pool{New: func() any { return &bytes.Buffer{} }}

// finishBody passes body to receiver and returns it to bodyPool.
func finishBody(receiver chain, body *bytes.Buffer) error {
	defer bodyPool.Put(body)
	defer body.Reset()
	return receiver.handleBody(body.Bytes())
}

// requestOverHTTP1 returns the body of a successful response, which needs no closing.
func requestOverHTTP1(connection net.Conn, reader *bufio.Reader, path string) (io.Reader, error) {
	if _, err := io.WriteString(connection, "GET "+path+http1RequestEnd); err != nil {
		return nil, err
	}
	response, err := http.ReadResponse(reader, nil) //nolint:bodyclose // The caller closes the connection.
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("GET %s: %s", path, response.Status)
	}
	return response.Body, nil
}

func runChainOverHTTP1(connection net.Conn, requests chain) error {
	for reader := bufio.NewReader(connection); ; {
		source, err := requestOverHTTP1(connection, reader, requests.formatPath())
		if err != nil {
			return err
		}
		body := bodyPool.Get().(*bytes.Buffer)
		if _, err := body.ReadFrom(source); err != nil {
			return err
		}
		if err := finishBody(requests, body); err != nil {
			return err
		}
	}
}

// Chromium's receive windows. It reopens each when half is used.
const (
	streamWindow     = 6 << 20
	connectionWindow = 15 << 20
)

// http2Client sends each request in a write of its own, as a browser does.
type http2Client struct {
	framer       *http2.Framer
	encoder      *hpack.Encoder
	block        bytes.Buffer
	nextStreamID uint32
	// usedWindow counts DATA bytes since the connection's window was last reopened.
	usedWindow uint32
}

func newHTTP2Client(connection net.Conn) (*http2Client, error) {
	c := &http2Client{framer: http2.NewFramer(connection, connection), nextStreamID: 1}
	c.framer.SetReuseFrames()
	c.framer.ReadMetaHeaders, c.encoder = hpack.NewDecoder(4096, nil), hpack.NewEncoder(&c.block)
	_, err := io.WriteString(connection, http2.ClientPreface)
	return c, errors.Join(err,
		c.framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: streamWindow}), c.framer.WriteWindowUpdate(0, connectionWindow))
}

func (c *http2Client) sendRequest(path string) (streamID uint32, err error) {
	c.block.Reset()
	// Browsers keep the path out of the dynamic table. A bytes.Buffer accepts every write.
	for _, fields := range [][]hpack.HeaderField{
		{{Name: ":method", Value: "GET"}, {Name: ":authority", Value: loopbackHost}, {Name: ":scheme", Value: "https"}, {Name: ":path", Value: path, Sensitive: true}},
		browserFields,
	} {
		for _, field := range fields {
			_ = c.encoder.WriteField(field)
		}
	}
	streamID, c.nextStreamID = c.nextStreamID, c.nextStreamID+2
	return streamID, c.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: streamID, BlockFragment: c.block.Bytes(), EndStream: true, EndHeaders: true})
}

// readData returns the next DATA frame, which is valid until the next call.
func (c *http2Client) readData() (*http2.DataFrame, error) {
	for {
		frame, err := c.framer.ReadFrame()
		switch frame := frame.(type) {
		case *http2.DataFrame:
			if c.usedWindow += frame.Length; c.usedWindow > connectionWindow/2 {
				err, c.usedWindow = c.framer.WriteWindowUpdate(0, c.usedWindow), 0
			}
			return frame, err
		case *http2.MetaHeadersFrame:
			if status := frame.PseudoValue("status"); status != "200" || frame.StreamEnded() {
				err = fmt.Errorf("response with status %s or without a body", status)
			}
		case *http2.SettingsFrame:
			if !frame.IsAck() {
				err = c.framer.WriteSettingsAck()
			}
		case *http2.RSTStreamFrame, *http2.GoAwayFrame:
			err = fmt.Errorf("received %s", frame.Header().Type)
		}
		if err != nil {
			return nil, err
		}
	}
}

func runChainsOverHTTP2(connection net.Conn, chains []chain) error {
	client, err := newHTTP2Client(connection)
	streamIDs, bodies := make([]uint32, len(chains)), make([]*bytes.Buffer, len(chains))
	for position := 0; position < len(chains) && err == nil; position++ {
		streamIDs[position], err = client.sendRequest(chains[position].formatPath())
	}
	for err == nil {
		var frame *http2.DataFrame
		if frame, err = client.readData(); err != nil {
			break
		}
		position := slices.Index(streamIDs, frame.StreamID)
		if position < 0 {
			return fmt.Errorf("received DATA on stream %d, which is not open", frame.StreamID)
		}
		if bodies[position] == nil {
			bodies[position] = bodyPool.Get().(*bytes.Buffer)
		}
		if bodies[position].Write(frame.Data()); !frame.StreamEnded() {
			continue
		}
		if err, bodies[position] = finishBody(chains[position], bodies[position]), nil; err == nil {
			streamIDs[position], err = client.sendRequest(chains[position].formatPath())
		}
	}
	return err
}

// http2Stream is the body of the only response on a connection.
type http2Stream struct {
	client     *http2Client
	unread     []byte
	usedWindow uint32
}

func openHTTP2Stream(connection net.Conn, path string) (*http2Stream, error) {
	client, err := newHTTP2Client(connection)
	if err == nil {
		_, err = client.sendRequest(path)
	}
	return &http2Stream{client: client}, err
}

func (s *http2Stream) Read(buffer []byte) (int, error) {
	for len(s.unread) == 0 {
		frame, err := s.client.readData()
		if err != nil {
			return 0, err
		}
		if frame.StreamEnded() {
			return 0, io.ErrUnexpectedEOF
		}
		if s.unread, s.usedWindow = frame.Data(), s.usedWindow+frame.Length; s.usedWindow > streamWindow/2 {
			if err, s.usedWindow = s.client.framer.WriteWindowUpdate(frame.StreamID, s.usedWindow), 0; err != nil {
				return 0, err
			}
		}
	}
	count := copy(buffer, s.unread)
	s.unread = s.unread[count:]
	return count, nil
}
