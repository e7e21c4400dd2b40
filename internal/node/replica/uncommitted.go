package replica

import (
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/ingest/timeline"
	"github.com/sobel-market/livedge/internal/media"
)

// uncommittedInterval is how often the backlog of sealed streams is checked against its entries.
const uncommittedInterval = 500 * time.Millisecond

// resolveUncommitted saves the tentative parts and backlog records of sealed streams as far as their entries determine them.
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
		isDetermined := err == nil && isSlotDetermined(record, key.Track)
		s.call(key.Channel, func() { s.machine.ResolveUncommitted(key, isDetermined) })
	}
}

// isSlotDetermined reports whether the slot of track can have only one content under record.
func isSlotDetermined(record *media.IndexRecord, track media.Track) bool {
	state, err := record.DecodeOriginState()
	isNamedBacklog := err == nil && slices.ContainsFunc(state.Backlog, func(frames media.BacklogRange) bool { return media.GetBacklogTrack(frames.Track) == track })
	return isNamedBacklog || timeline.IsPartDetermined(record, track)
}
