package replica

import (
	"sync/atomic"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/replication"
)

// Origin is the right to append to a channel during one epoch. Its methods are
// safe for concurrent use, and do nothing once Done is closed.
type Origin struct {
	service   *Service
	stream    replication.StreamID
	epoch     uint64
	createdAt time.Time
	// hasInheritedShow reports that a show was running when this node took over.
	hasInheritedShow bool
	done             chan struct{}
	onSaved          atomic.Pointer[func(media.SaveNotice)]

	// Service.mutex guards the fields below.
	isClosed  bool
	reachable []string
	// handOverAt is when the next handover may be attempted.
	handOverAt    time.Time
	handOverCount int
}

// updateOrigin makes s.origins agree with the machine after a status change of stream.
func (s *Service) updateOrigin(stream replication.StreamID) {
	if waiter := s.waiters[stream.Channel]; waiter != nil {
		close(waiter)
		delete(s.waiters, stream.Channel)
	}
	status, origin := s.machine.GetStatus(stream), s.origins[stream.Channel]
	isWritable := s.isCurrent(stream) && !s.isAmbiguous(&status)
	if origin != nil && origin.stream == stream && (!status.Leading || status.Epoch != origin.epoch || !isWritable) {
		s.closeOrigin(origin)
	}
	switch {
	case !status.Leading:
	case !isWritable:
		s.machine.Release(stream)
	case s.origins[stream.Channel] == nil && !status.Idle:
		origin = &Origin{
			service: s, stream: stream, epoch: status.Epoch, createdAt: time.Now(), done: make(chan struct{}),
			hasInheritedShow: status.IsShowRunning(),
		}
		s.origins[stream.Channel] = origin
		s.metrics.originChanges.Inc()
		s.env.Logger.Info("became the origin", "channel", stream.Channel, "epoch", status.Epoch, "next_index", status.NextIndex)
		go s.onOrigin(origin)
	}
}

func (s *Service) closeOrigin(origin *Origin) {
	origin.isClosed = true
	close(origin.done)
	delete(s.origins, origin.stream.Channel)
}

// isAmbiguous reports whether the stream must continue in a new generation.
func (s *Service) isAmbiguous(status *replication.Status) bool {
	return status.Ambiguous && s.registry != nil
}

// withLock runs action under the service's mutex, unless the origin is done.
func (o *Origin) withLock(action func(*Service)) {
	o.service.mutex.Lock()
	defer o.service.unlock()
	if !o.isClosed {
		action(o.service)
	}
}

// Channel returns the channel's ID.
func (o *Origin) Channel() string { return o.stream.Channel }

// Epoch returns a number that increases with each election of the channel's origin.
func (o *Origin) Epoch() uint64 { return qualifyEpoch(o.stream, o.epoch) }

// Done is closed when the origin is fenced, handed over or released.
func (o *Origin) Done() <-chan struct{} { return o.done }

// NextIndex returns the index of the next record to append.
func (o *Origin) NextIndex() uint64 { return o.service.getStatus(o.stream).NextIndex }

// IsSaved reports whether this node knows the slot to be saved.
func (o *Origin) IsSaved(track media.Track, index uint64) bool {
	return o.service.getSlotState(o.stream.Key(replication.Slot{Index: index, Track: track})) == replication.SlotSaved
}

// FindSaved returns the notice of a slot for which IsSaved holds.
func (o *Origin) FindSaved(track media.Track, index uint64) (notice media.SaveNotice, found bool) {
	notice.PartKey = o.stream.Key(replication.Slot{Index: index, Track: track})
	if o.IsSaved(track, index) {
		notice.Size, notice.Hash, found = o.service.store.Describe(notice.PartKey)
	}
	return notice, found
}

// Append starts to save part and never blocks. Index records must be consecutive,
// and precede the other slots of their index. If a slot already has content, also
// from an earlier origin, that content stays, and the SaveNotice describes it.
// A part that the disk or the backlog has no room for is never saved.
func (o *Origin) Append(part media.Part) {
	_, slot := replication.SplitKey(part.PartKey)
	record := replication.NewRecord(slot, part.Payload, o.service.env.Transport.Now().UnixMilli())
	if slot.IsEntry() {
		decoded, err := media.DecodeIndexRecord(part.Payload)
		record.EndsShow = err == nil && decoded.Entry.EndOfShow
	}
	o.withLock(func(s *Service) {
		if !s.machine.Append(o.stream, o.epoch, record) {
			s.metrics.refusedParts.Inc()
		}
	})
}

// AppendPrefix passes the open video part so far to the observers, from media.MinChunkBytes on.
func (o *Origin) AppendPrefix(key media.PartKey, prefix []byte) {
	if len(prefix) < media.MinChunkBytes {
		return
	}
	o.withLock(func(s *Service) {
		s.events = append(s.events, event{kind: eventPrefix, notice: media.SaveNotice{PartKey: key}, epoch: o.Epoch(), payload: prefix})
	})
}

// OnSaved sets the function that is called for each slot that becomes saved from
// now on, inherited ones included. It runs on another goroutine and must not block.
func (o *Origin) OnSaved(callback func(media.SaveNotice)) { o.onSaved.Store(&callback) }

// SetReachable names the other replicas that the host can reach, best first.
// The origin moves to one of them when its video saves keep missing their budget.
func (o *Origin) SetReachable(nodes []string) { o.withLock(func(*Service) { o.reachable = nodes }) }

// HandOver asks the replica called node to become the origin. If it does, Done is closed.
func (o *Origin) HandOver(node string) {
	o.withLock(func(s *Service) { s.machine.HandOver(o.stream, node, false) })
}

// Release lets any replica become the origin. Parts that were appended are still saved.
func (o *Origin) Release() {
	o.withLock(func(s *Service) {
		s.machine.Release(o.stream)
		s.closeOrigin(o)
	})
}
