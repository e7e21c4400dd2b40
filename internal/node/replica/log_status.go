package replica

import (
	"time"

	"github.com/sobel-market/livedge/internal/ingest/timeline"
	"github.com/sobel-market/livedge/internal/media"
)

// LogStatus is what this replica knows about the end of a channel's current generation.
type LogStatus struct {
	Generation uint32
	// IsCaughtUp reports that the replica votes, so it holds every entry that it has ever accepted.
	IsCaughtUp bool
	// HasPending reports parts of which the replica does not know whether they are saved.
	HasPending bool
	// IsClosed reports that the generation will get no further entry.
	IsClosed bool
	// SealAge is the time since this process closed the generation.
	SealAge time.Duration
	// Last is the last entry that is saved here, or nil.
	Last *media.IndexEntry
	// LastSession is the host session of Last.
	LastSession uint64
}

// GetLogStatus returns the zero LogStatus if the channel does not exist.
func (s *Service) GetLogStatus(channel string) LogStatus {
	stream, _ := s.findCurrentStream(channel)
	status := s.getStatus(stream)
	result := LogStatus{Generation: stream.Generation, IsCaughtUp: status.CaughtUp, HasPending: status.PendingCount > 0, IsClosed: status.Ambiguous, SealAge: status.SealAge}
	if record, err := media.DecodeIndexRecord(status.Top.Payload); err == nil {
		result.Last, result.LastSession = &record.Entry, timeline.FindSession(record)
	}
	return result
}
