package gateway

import (
	"fmt"
	"log/slog"
	"time"

	"github.com/sobel-market/livedge/client"
)

// saveWarningDelay exceeds a failover.
const saveWarningDelay = 5 * time.Second

// saveMonitor reports a stream whose frames are not being saved, which RTMP cannot tell its encoder.
type saveMonitor struct {
	getStats            func() client.PublisherStats
	logger              *slog.Logger
	refusesUnsavedMedia bool
	previous            client.PublisherStats
	savedAt             time.Time
	hasWarned           bool
}

// checkSaves returns the reason to refuse the stream, or nil. Call it about once a second.
func (m *saveMonitor) checkSaves(now time.Time) error {
	stats, previous := m.getStats(), m.previous
	m.previous = stats
	duration := now.Sub(m.savedAt).Round(time.Second)
	switch {
	case stats.IsReplaced:
		return client.ErrReplaced
	case m.savedAt.IsZero() || stats.SavedFrames != previous.SavedFrames || previous.BacklogBytes == 0:
		if m.hasWarned && stats.SavedFrames != previous.SavedFrames {
			m.logger.Info("the encoder's frames are being saved again", "duration", duration)
		}
		m.savedAt, m.hasWarned = now, false
	case duration < saveWarningDelay:
	case !m.hasWarned:
		m.hasWarned = true
		m.logger.Warn("the encoder's frames are not being saved: check the connections to the publish URLs of the channel's replicas",
			"duration", duration, "origin", stats.OriginURL, "backlog_bytes", stats.BacklogBytes, "error", stats.ConnectionError)
	case m.refusesUnsavedMedia && stats.OriginURL == "" && stats.DiscardedFrames != previous.DiscardedFrames:
		return fmt.Errorf("this node has saved no frame for %s and its backlog is full: publish to another node", duration)
	}
	return nil
}
