package ingest

import (
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/node/registry"
	"github.com/sobel-market/livedge/internal/node/webhook"
)

// isUndoneByRestore reports whether notification is of a generation that started after the backup from which
// the registry was restored. No record will have it, because every later generation is at or above the floor.
func (s *Service) isUndoneByRestore(notification webhook.Notification) bool {
	record, generation := s.env.Directory.GetChannelRecord(notification.Channel), media.GenerationOf(notification.PartIndex)
	return (record.Revision == 0 || record.Generation < generation) && generation < registry.GetGenerationFloor(s.env.Directory)
}

// endUndoneShow reports the end of the show of latest, for which isUndoneByRestore is true.
func (m *showMonitor) endUndoneShow(latest webhook.Notification) {
	if getNotifiedState(latest) != StateEnded {
		// The cluster ID is the time of the restore, so every replica makes the same notification.
		restoredAt := time.UnixMicro(int64(m.env.Directory.Members().ClusterID))
		m.outbox.Hold(m.newInterruption(latest.Channel, media.GenerationOf(latest.PartIndex), StateEnded, restoredAt))
	}
}
