package ingest

import (
	"time"

	"github.com/sobel-market/livedge/internal/protocol/publish"
)

// batchedSendInterval gives about one write for each part on each lane.
const batchedSendInterval = 150 * time.Millisecond

// adviseSendInterval tells the host when the node starts or ceases to need its frames in batches.
func (s *show) adviseSendInterval() {
	var interval time.Duration
	if s.origin.NeedsBatchedFrames() {
		interval = batchedSendInterval
	}
	if s.host != nil && s.host.sendInterval != interval {
		s.host.sendInterval = interval
		s.host.send(publish.SendInterval{Duration: interval}, 0)
	}
}
