package gateway

import (
	"context"
	"errors"

	"github.com/sobel-market/livedge/internal/ingest/source"
)

// startedConnection is a connection that start has accepted, and whose first packet it has read.
type startedConnection struct {
	source.Connection
	// first and firstError are the next result of ReadPacket while hasFirst is true.
	first      source.Packet
	firstError error
	hasFirst   bool
}

// start returns nil once the encoder has sent media.
func (c *startedConnection) start(ctx context.Context) error {
	defer context.AfterFunc(ctx, c.Interrupt)()
	if err := c.Connection.Accept(); err != nil {
		return err
	}
	c.first, c.firstError = c.Connection.ReadPacket()
	if c.hasFirst = c.firstError == nil || errors.As(c.firstError, new(source.MalformedError)); c.hasFirst {
		return nil
	}
	return c.firstError
}

func (*startedConnection) Accept() error { return nil }

func (c *startedConnection) ReadPacket() (source.Packet, error) {
	if c.hasFirst {
		c.hasFirst = false
		return c.first, c.firstError
	}
	return c.Connection.ReadPacket()
}
