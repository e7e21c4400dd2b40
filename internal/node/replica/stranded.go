package replica

import (
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/timeline"
)

// strandedInterval is how often the backlog of sealed streams is checked against its entries.
const strandedInterval = 500 * time.Millisecond

// resolveStranded saves the backlog of sealed streams as far as its entries have a digest of the host's frames.
// Every origin builds the same part from those, whereas each chooses the frames of a late part, which only recordings get.
func (s *Service) resolveStranded() {
	s.lock()
	keys := s.machine.ListStranded()
	s.unlock()
	for _, key := range keys {
		payload := s.readSaved(media.PartKey{Channel: key.Channel, Index: key.Index}).Payload
		if payload == nil {
			continue
		}
		record, err := media.DecodeIndexRecord(payload)
		isDetermined := err == nil && timeline.IsPartDetermined(record, key.Track)
		s.lock()
		s.machine.ResolveStranded(key, isDetermined)
		s.unlock()
	}
}
