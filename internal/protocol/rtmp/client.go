package rtmp

import (
	"cmp"
	"fmt"
	"io"
	"net/url"
	"strings"
)

// Client publishes packets on one connection. It sends its commands without
// waiting for answers, so it assumes a server that grants stream ID 1.
type Client struct {
	chunks *chunkConn
}

// NewClient performs the handshake on conn and returns when the server accepts the stream.
func NewClient(conn io.ReadWriter, channel, streamKey string) (*Client, error) {
	client := &Client{chunks: newChunkConn(conn)}
	handshake := make([]byte, 1+2*handshakeSize)
	handshake[0] = protocolVersion
	if _, err := conn.Write(handshake[:1+handshakeSize]); err != nil {
		return nil, err
	}
	if _, err := io.ReadFull(client.chunks.reader, handshake); err != nil {
		return nil, fmt.Errorf("RTMP handshake: %w", err)
	}
	_, err := conn.Write(handshake[1 : 1+handshakeSize])
	err = cmp.Or(err,
		client.chunks.writeControl(typeSetChunkSize, outgoingChunkSize),
		client.chunks.writeCommand(0, "connect", 1, object{"app": application, "tcUrl": "rtmp://localhost/" + application}),
		client.chunks.writeCommand(0, "createStream", 2, nil),
		client.chunks.writeCommand(publishStreamID, "publish", 3, nil, channel+"?key="+strings.ReplaceAll(url.QueryEscape(streamKey), "+", "%20"), "live"),
	)
	if err != nil {
		return nil, err
	}
	return client, client.ReadStatus()
}

// RefusalError is the description in a server's error status.
type RefusalError string

func (e RefusalError) Error() string { return "the RTMP server refused the stream: " + string(e) }

// ReadStatus waits for the server's next status, and returns a RefusalError if
// it is an error. It may be called concurrently with WritePacket.
func (c *Client) ReadStatus() error {
	for {
		command, err := c.chunks.readCommand()
		if err != nil {
			return err
		}
		if status := getValue[object](command, 3); status["level"] == "error" {
			return RefusalError(fmt.Sprint(status["description"]))
		} else if getValue[string](command, 0) == "onStatus" {
			return nil
		}
	}
}

// WritePacket sends packet.
func (c *Client) WritePacket(packet Packet) error { return c.chunks.writeMessage(encodePacket(packet)) }
