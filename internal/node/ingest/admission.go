package ingest

import (
	"cmp"
	"maps"
	"slices"

	"github.com/sobel-market/livedge/internal/ingest/source"
)

// maxChannelConnections limits one channel's native connections on a node. A host has two.
const maxChannelConnections = 16

// evictConnection disconnects the oldest connection if the channel is at its limit, so a host that reconnects is never refused.
// The lanes of the current session go last. It sends no refusal, which would stop a host for good. It requires c.mutex.
func (c *channel) evictConnection() {
	if len(c.connections) < maxChannelConnections {
		return
	}
	getPriority := func(host *connection) int {
		switch {
		case c.show == nil || host.start.Session == 0 || host.start.Session != c.show.cutter.Session():
			return 0
		case host != c.show.host:
			return 1
		}
		return 2
	}
	evicted := slices.MinFunc(slices.Collect(maps.Keys(c.connections)), func(a, b *connection) int {
		return cmp.Or(getPriority(a)-getPriority(b), cmp.Compare(a.sequence, b.sequence))
	})
	c.service.env.Logger.Warn("closed the oldest native connection of a channel at its limit",
		"channel", c.id, "limit", maxChannelConnections, "remote_address", evicted.conn.RemoteAddr().String())
	c.detachConnection(evicted)
	evicted.disconnect()
}

// newAccessCheck returns a function that fails once the key of request is withdrawn, or its channel has been ended since this call.
func (s *Service) newAccessCheck(request source.Request) func() error {
	endedAt := s.env.Directory.GetChannelRecord(request.Channel).EndedAt
	return func() error {
		record, _ := s.env.Directory.FindChannel(request.Channel)
		err := checkStreamKey(record, request.StreamKey)
		if err == nil && !record.EndedAt.IsZero() && !record.EndedAt.Equal(endedAt) {
			return errChannelEnded
		}
		return err
	}
}
