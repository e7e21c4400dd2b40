package replica

import (
	"time"

	"github.com/sobel-market/livedge/internal/ingest/timeline"
	"github.com/sobel-market/livedge/internal/media"
)

// uncommittedInterval is how often the backlog of sealed streams is checked against its entries.
const uncommittedInterval = 500 * time.Millisecond

// resolveUncommitted saves the backlog of sealed streams as far as its entries have a digest of the host's frames.
// Every origin builds the same part from those, whereas each chooses the frames of a late part, which only recordings get.
func (s *Service) resolveUncommitted() {
	s.lock()
	keys := s.machine.ListUncommitted()
	s.unlock()
	for _, key := range keys {
		payload := s.readSaved(media.PartKey{Channel: key.Channel, Index: key.Index}).Payload
		if payload == nil {
			continue
		}
		record, err := media.DecodeIndexRecord(payload)
		isDetermined := err == nil && timeline.IsPartDetermined(record, key.Track)
		s.lock()
		s.machine.ResolveUncommitted(key, isDetermined)
		s.unlock()
	}
}
