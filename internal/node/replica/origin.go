package replica

import (
	"math"
	"sync"
	"sync/atomic"

	"github.com/sobel-market/livedge/internal/delivery/stage"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/storage/replication"
)

// Origin is the right to append to a channel during one epoch. Its methods are
// safe for concurrent use, and do nothing once Done is closed.
type Origin struct {
	service *Service
	shard   *shard
	stream  replication.StreamID
	epoch   uint64
	done    chan struct{}
	onSaved atomic.Pointer[func(media.SaveNotice)]
	// streamedTracks is a media.TrackSet. Each lease and each entry updates it.
	streamedTracks atomic.Uint32
	// backlogCreditBytes are granted, and not yet returned by TakeBacklogCredit.
	backlogCreditBytes atomic.Int64
	// lostSlots has each replication.Slot that is found lost, and not yet reported by IsSlotLost.
	lostSlots sync.Map
	// firstSavableIndex is the latest result for GetFirstSavableIndex.
	firstSavableIndex atomic.Uint64

	// The lock of shard guards the fields below.
	isClosed bool
	// renditions are those of the last entry.
	renditions media.TrackSet
}

// updateOrigin makes shard.origins agree with the machine after a status change of stream.
func (s *Service) updateOrigin(stream replication.StreamID) {
	shard := s.findShard(stream.Channel)
	if waiter := shard.waiters[stream.Channel]; waiter != nil {
		close(waiter)
		delete(shard.waiters, stream.Channel)
	}
	status, origin := s.machine.GetStatus(stream), shard.origins[stream.Channel]
	isWritable := s.isCurrent(stream)
	if origin != nil && origin.stream == stream && (!status.Leading || status.Epoch != origin.epoch || !isWritable) {
		s.closeOrigin(origin)
	}
	switch {
	case !status.Leading:
	case !isWritable:
		s.machine.Release(stream)
	case shard.origins[stream.Channel] == nil && !status.Idle:
		origin = &Origin{
			service: s, shard: shard, stream: stream, epoch: status.Epoch, done: make(chan struct{}),
		}
		if top, err := media.DecodeIndexRecord(status.Top.Payload); err == nil {
			origin.renditions = stage.ListRenditions(&top.Entry)
		}
		origin.streamedTracks.Store(uint32(shard.streaming.ListStreamedTracks(stream)))
		shard.origins[stream.Channel] = origin
		s.metrics.originChanges.Inc()
		s.env.Logger.Info("became the origin", "channel", stream.Channel, "epoch", status.Epoch, "next_index", status.NextIndex)
		go s.onOrigin(origin)
	}
}

func (s *Service) closeOrigin(origin *Origin) {
	origin.isClosed = true
	close(origin.done)
	delete(origin.shard.origins, origin.stream.Channel)
}

// withLock runs run under the lock of the channel's shard, unless the origin is done.
func (o *Origin) withLock(run func()) { o.shard.call(action{o, run}.runIfOpen) }

// submit is withLock without the wait.
func (o *Origin) submit(run func()) { o.shard.submit(action{o, run}) }

// Channel returns the channel's ID.
func (o *Origin) Channel() string { return o.stream.Channel }

// Epoch returns a number that increases with each election of the channel's origin.
func (o *Origin) Epoch() uint64 { return qualifyEpoch(o.stream, o.epoch) }

// HasCurrentRecord reports whether this node's record of the channel is as new as its voter's.
// The two are a majority, so it then has every change that a majority had before the election.
func (o *Origin) HasCurrentRecord() (isCurrent bool) {
	o.withLock(func() {
		isCurrent = o.service.env.Directory.GetChannelRecord(o.Channel()).Revision >= o.shard.voterRevisions[o.Channel()]
	})
	return isCurrent
}

// Done is closed when the origin is fenced, handed over or released.
func (o *Origin) Done() <-chan struct{} { return o.done }

// NextIndex returns the index of the next record to append.
func (o *Origin) NextIndex() uint64 { return o.service.getStatus(o.stream).NextIndex }

// IsSaved reports whether this node knows the slot to be saved, and may tell the host so.
func (o *Origin) IsSaved(track media.Track, index uint64) (isSaved bool) {
	o.shard.call(func() { isSaved = o.service.isConfirmed(o.stream, replication.Slot{Index: index, Track: track}) })
	return isSaved
}

// isConfirmed is Origin.IsSaved for a caller that holds the lock of the stream's shard.
func (s *Service) isConfirmed(stream replication.StreamID, slot replication.Slot) bool {
	return s.machine.GetSlotState(stream, slot) == replication.SlotSaved && !s.machine.IsUnconfirmed(stream, slot)
}

// IsSlotLost reports whether a slot may have been saved and has no copy left, so that it takes no content.
// It never blocks, so on a busy node only a later call returns true.
func (o *Origin) IsSlotLost(track media.Track, index uint64) bool {
	slot := replication.Slot{Index: index, Track: track}
	o.submit(func() {
		if o.service.machine.GetSlotState(o.stream, slot) == replication.SlotLost {
			o.lostSlots.Store(slot, struct{}{})
		}
	})
	_, isLost := o.lostSlots.LoadAndDelete(slot)
	return isLost
}

// GetFirstSavableIndex returns the index below which retention keeps unsaved slots from being saved.
// It never blocks, so on a busy node it returns the result for an earlier call.
func (o *Origin) GetFirstSavableIndex() uint64 {
	o.submit(func() { o.firstSavableIndex.Store(o.service.machine.GetFirstSavableIndex(o.stream)) })
	return o.firstSavableIndex.Load()
}

// FindSaved returns the notice of a slot for which IsSaved holds.
func (o *Origin) FindSaved(track media.Track, index uint64) (media.SaveNotice, bool) {
	return o.ReadSavedSlots(index, index+1).FindSaved(track, index)
}

// Append starts to save part and never blocks. Index records must be consecutive,
// and precede the other slots of their index. If a slot already has content, also
// from an earlier origin, that content stays, and the SaveNotice describes it.
// A part that must wait for the disk or for repair is saved later. If it cannot be
// kept, a new Origin follows once there is room, to which the host sends it again.
func (o *Origin) Append(part media.Part) {
	_, slot := replication.SplitKey(part.PartKey)
	record := replication.NewRecord(slot, part.Payload, o.service.env.Transport.Now().UnixMilli())
	var entry *media.IndexEntry
	if slot.IsEntry() {
		if decoded, err := media.DecodeIndexRecord(part.Payload); err == nil {
			entry, record.EndsShow = &decoded.Entry, decoded.Entry.EndOfShow
		}
	}
	o.submit(func() {
		if entry != nil {
			o.renditions = stage.ListRenditions(entry)
			o.streamedTracks.Store(uint32(o.shard.streaming.ListStreamedTracks(o.stream)))
		}
		record.Rank = replication.RankTrack(slot.Track, o.renditions)
		if !o.service.machine.Append(o.stream, o.epoch, record) {
			o.service.metrics.refusedParts.Inc()
		}
	})
}

// OnSaved sets the function that is called for each slot that becomes saved from
// now on, inherited ones included. It runs under the lock of the channel's shard, and must neither block nor call the service.
func (o *Origin) OnSaved(callback func(media.SaveNotice)) { o.onSaved.Store(&callback) }

// SetReachable names the other replicas that the host can reach, best first. The origin prefers them as successors.
func (o *Origin) SetReachable(nodes []string) {
	o.submit(func() {
		home := ""
		for _, name := range nodes {
			if node, _ := o.service.env.Directory.Members().FindNode(name); o.service.isCurrent(o.stream) && node.Region == o.service.channels[o.Channel()].Region && !node.Draining {
				home = name
			}
		}
		o.service.machine.SetReachable(o.stream, nodes, home)
	})
}

// CountLiveRenditions returns how many renditions, from the lowest up, this node has the CPU time and the disk space to take live from the host.
func (o *Origin) CountLiveRenditions() int {
	return replication.Cutoff(math.Float64frombits(o.service.videoCutoff.Load())).CountRenditions(o.Channel())
}

// TakeBacklogCredit returns how many of the requestedBytes of its backlog the host may send now. It never
// blocks, so on a busy node a later call returns the grant. Calls must not be concurrent.
func (o *Origin) TakeBacklogCredit(requestedBytes int) (grantedBytes int) {
	return o.takeCredit(requestedBytes, (*replication.Machine).TakeBacklogCredit)
}

// TakeAudioBacklogCredit is TakeBacklogCredit for a host that will spend the credit on audio.
func (o *Origin) TakeAudioBacklogCredit(requestedBytes int) (grantedBytes int) {
	return o.takeCredit(requestedBytes, (*replication.Machine).TakeAudioBacklogCredit)
}

func (o *Origin) takeCredit(requestedBytes int, take func(*replication.Machine, replication.StreamID, int) int) (grantedBytes int) {
	o.submit(func() {
		if missingBytes := requestedBytes - int(o.backlogCreditBytes.Load()); missingBytes > 0 {
			o.backlogCreditBytes.Add(int64(take(o.service.machine, o.stream, missingBytes)))
		}
	})
	grantedBytes = min(int(o.backlogCreditBytes.Load()), requestedBytes)
	o.backlogCreditBytes.Add(-int64(grantedBytes))
	return grantedBytes
}

// HandOver asks the replica called node to become the origin. If it does, Done is closed.
func (o *Origin) HandOver(node string) {
	o.withLock(func() { o.service.machine.HandOver(o.stream, node) })
}

// Release lets any replica become the origin. Parts that were appended are still saved.
func (o *Origin) Release() {
	o.withLock(func() {
		o.service.machine.Release(o.stream)
		o.service.closeOrigin(o)
	})
}
