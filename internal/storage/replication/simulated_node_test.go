package replication

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/wire"
)

// simulatedLink is one direction of a link. Each time is the end of a fault.
// A capped link carries nothing below PriorityEntry.
type simulatedLink struct {
	cutUntil, cappedUntil, heldUntil, suspectedUntil time.Duration
	// bulk, if set, carries the messages of PriorityBackground.
	bulk *simulatedBulkLane
}

// simulatedNode runs a Machine with a disk, links and a host. It implements Effects.
type simulatedNode struct {
	*simulation
	name  string
	links map[string]*simulatedLink
	// disk and unflushed have the index log and the media log.
	disk, unflushed                             [2][]Write
	directory                                   Config
	monotonicOffset, wallOffset                 time.Duration
	lastHeldVideoIndex                          uint64
	lastAnnouncedIndex, lastAnnouncedVideoIndex uint64
	pausedUntil, fullUntil, slowUntil           time.Duration
	// destroyedAt is when the node was lost for good, or 0.
	destroyedAt time.Duration
	isDraining  bool
	// Until sealsUntil, a host here asks for a new generation whenever the stream has no quorum.
	sealsUntil time.Duration
	// heardAt is when each other node was last not silent.
	heardAt map[string]time.Duration
	// state is passed to the machine, and its Lag to the peers.
	state NodeState

	// machine is nil while the node is down.
	machine *Machine
	// entryHashes has the hash of each entry that the host has seen from the origin of hostEpoch.
	hostEpoch   uint64
	entryHashes map[uint64]uint64
}

func newSimulatedNode(s *simulation, name string) *simulatedNode {
	links := map[string]*simulatedLink{"a": {}, "b": {}, "c": {}, "d": {}, "e": {}}
	return &simulatedNode{simulation: s, name: name, links: links, directory: s.config, heardAt: map[string]time.Duration{}}
}

func selectLog(slot Slot) int { return min(int(slot.Track), 1) }

func (n *simulatedNode) isRunning() bool { return n.machine != nil && n.now >= n.pausedUntil }

func (n *simulatedNode) isRepaired() bool {
	return n.machine != nil && n.machine.GetStatus(simulatedStream).Repaired
}

func (n *simulatedNode) start(isNew bool) {
	n.trace("%s starts", n.name)
	n.machine, n.hostEpoch = NewMachine(n.name, n.random.Uint64(), n), 0
	if !n.happens(n.oldReleaseRate) {
		n.machine.SetRangeSender(n)
	}
	for _, write := range slices.Concat(n.disk[0], n.disk[1]) {
		write.Payload = nil
		n.machine.Restore(write)
	}
	n.machine.FinishRestore(func(key media.PartKey) []byte { return n.read(Slot{key.Index, key.Track}).Payload })
	n.machine.Configure(simulatedStream, n.directory, isNew)
	n.machine.SetNodes([]string{"a", "b", "c", "d", "e"})
}

// crash loses a suffix of each log's unflushed writes, as the store does, and restarts the node after outage.
func (n *simulatedNode) crash(outage time.Duration) {
	if n.machine == nil {
		return
	}
	n.trace("%s crashes", n.name)
	n.noteRestart(n)
	n.hasRestartDuringChange = true
	for log, writes := range n.unflushed {
		kept, _ := n.splitWrites(log, writes[:n.random.IntN(len(writes)+1)])
		for _, write := range kept {
			n.persist(log, write)
		}
	}
	n.machine, n.unflushed = nil, [2][]Write{}
	n.schedule(outage, func() { n.start(false) })
}

// splitWrites lets some slots of the media log wait for a later flush, as the store's priorities do.
func (n *simulatedNode) splitWrites(log int, writes []Write) (flushed, waiting []Write) {
	remainder := n.random.Uint64N(8)
	for _, write := range writes {
		if log == 1 && write.Index%4 == remainder {
			waiting = append(waiting, write)
		} else {
			flushed = append(flushed, write)
		}
	}
	return flushed, waiting
}

// destroy loses the node and its disk for good.
func (n *simulatedNode) destroy() {
	n.crash(time.Hour)
	n.disk, n.destroyedAt = [2][]Write{}, n.now
}

func (n *simulatedNode) learnConfig(config Config) {
	// Within a version, each change ends the replacement or drops a predecessor.
	countSteps := func(config Config) int { return len(config.listPredecessors()) + min(len(config.Joining), 1) }
	if config.Version > n.directory.Version || config.Version == n.directory.Version && countSteps(config) < countSteps(n.directory) {
		if n.directory = config; n.machine != nil {
			n.machine.Configure(simulatedStream, config, false)
		}
	}
}

// read returns the last part that the disk holds for slot, or the zero Record.
func (n *simulatedNode) read(slot Slot) Record {
	writes := n.disk[selectLog(slot)]
	for position := len(writes) - 1; position >= 0; position-- {
		if write := &writes[position]; write.Slot == slot && write.Kind == WritePart {
			return write.Record
		}
	}
	return Record{}
}

// hasSavedCopy reports whether the disk alone shows that slot is saved, and has its content.
func (n *simulatedNode) hasSavedCopy(slot Slot) bool {
	hasContent := false
	for _, write := range n.disk[selectLog(slot)] {
		if write.Slot == slot && write.Kind != WritePromise && write.Hash == n.saved[slot] {
			if hasContent = hasContent || write.Kind == WritePart; hasContent && write.Saved {
				return true
			}
		}
	}
	return false
}

func (n *simulatedNode) persist(log int, write Write) {
	n.disk[log] = append(n.disk[log], write)
	if write.Kind == WritePart {
		n.noteFlush(n, &write.Record)
	}
	if write.Saved {
		n.checkAnnouncement(n, &write.Record) // A restarted node serves it to readers.
	}
}

func (n *simulatedNode) tick(isPartDue bool) {
	if !n.isRunning() {
		return
	}
	for _, other := range n.nodes {
		link := other.links[n.name]
		isSilent := !other.isRunning() || n.now < max(link.cutUntil, link.suspectedUntil)
		isCapped := n.now < n.links[other.name].cappedUntil
		if !isSilent {
			n.heardAt[other.name] = n.now
		}
		// An operator removes a destroyed node.
		isRemoved := other.destroyedAt != 0 && n.now > other.destroyedAt+simulatedLossDelay
		isLost := isRemoved || n.hasLongOutages && n.now > n.heardAt[other.name]+simulatedLossDelay || n.hasNoSpares && isSilent
		n.machine.SetPeer(other.name, PeerState{
			Silent: isSilent, Lost: isLost, Removed: isRemoved, Draining: other.isDraining,
			Congested: isCapped, AudioOnly: isCapped, InboundCongested: other.isRunning() && n.now < link.cappedUntil, Lag: other.state.Lag,
			TransferAge: max(link.bulk.getAge(n.now), n.links[other.name].bulk.getAge(n.now)),
			RoundTrip:   simulatedRoundTrip, MinRoundTrip: simulatedRoundTrip, NominalRoundTrip: simulatedRoundTrip,
		})
	}
	state := n.state
	state.Leaving = n.isDraining
	n.machine.SetNode(state)
	n.machine.Tick(n.now + n.monotonicOffset)
	if !isPartDue {
		return
	}
	for _, change := range n.machine.PlanChanges(simulatedStream, n.directory.Version) {
		n.requestChange(n.machine, n.directory, change)
	}
	for _, key := range n.machine.ListUncommitted() {
		n.machine.ResolveUncommitted(key, key.Track != media.TrackVideo0)
	}
	status := n.machine.GetStatus(simulatedStream)
	if status.Fenced && n.fencedAt == 0 && status.Version >= n.minFenceVersion {
		n.fencedAt = n.now
	}
	if n.now < n.sealsUntil {
		n.machine.Seal(simulatedStream)
	}
	if status.Leading && (n.isEndless || !n.hasProgressAfterFaults) {
		n.publish(&status)
	} else if status.Top.Size == 0 && n.random.IntN(2) == 0 {
		n.machine.RequestOrigin(simulatedStream)
	}
}

// publish appends an entry, its video, and video for an earlier entry. Every
// payload is unique, so a slot that is written twice is noticed.
func (n *simulatedNode) publish(status *Status) {
	if n.hostEpoch != status.Epoch {
		n.hostEpoch, n.entryHashes = status.Epoch, map[uint64]uint64{status.Top.Index: status.Top.Hash}
	}
	index := status.NextIndex
	entry, isAppended := n.appendPart(Slot{Index: index}, n.entryHashes[index-1])
	if !isAppended {
		return
	}
	n.entryHashes[index] = entry.Hash
	if n.random.IntN(4) > 0 {
		n.appendPart(Slot{index, media.TrackVideo0}, entry.Hash)
	}
	if earlier := index - 1 - n.random.Uint64N(8); media.GenerationOf(earlier) == simulatedStream.Generation {
		n.appendPart(Slot{earlier, media.TrackVideo0}, n.entryHashes[earlier])
	}
	if n.hasDeterminedParts {
		n.appendDeterminedPart(index, entry.Hash)
		if earlier := index - 1 - n.random.Uint64N(8); n.saved[Slot{Index: earlier}] != 0 {
			n.appendDeterminedPart(earlier, n.saved[Slot{Index: earlier}])
		}
	}
}

// appendDeterminedPart appends a part whose content depends only on its entry, as it does if the entry names its frames.
func (n *simulatedNode) appendDeterminedPart(index, entryHash uint64) {
	record := NewRecord(Slot{index, media.VideoTrack(1)}, binary.BigEndian.AppendUint64(nil, entryHash), 0)
	n.appended[record.Hash] = appendedPart{parentHash: entryHash, at: n.appended[entryHash].at}
	n.machine.Append(simulatedStream, n.hostEpoch, record)
}

// appendPart appends a payload that starts with the hash of its parent, or 0 if that is unknown.
func (n *simulatedNode) appendPart(slot Slot, parentHash uint64) (Record, bool) {
	payload := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, parentHash), n.random.Uint64())
	record := NewRecord(slot, payload, (1000*time.Hour + n.now + n.wallOffset).Milliseconds())
	n.appended[record.Hash] = appendedPart{parentHash: parentHash, at: n.now}
	return record, n.machine.Append(simulatedStream, n.hostEpoch, record)
}

func (n *simulatedNode) Send(to string, message Message) {
	if message.NeedsPayload() && !message.Complete(n.read(message.Records[0].Slot)) {
		return
	}
	if n.onSend != nil {
		n.onSend(n.name, to, &message)
	}
	link := n.links[to]
	if n.now < link.cutUntil || n.now < link.cappedUntil && message.Priority >= PriorityVideo || n.happens(n.dropRate) {
		return
	}
	var amnesiaDelay time.Duration
	if message.kind == n.amnesiaType && n.happens(n.amnesiaRate) {
		amnesiaDelay = n.drawDelay(2 * time.Second)
		n.schedule(0, func() { n.loseDiskOf(n, n.drawDelay(20*time.Millisecond)) })
		if third := n.chooseReplica(); third != n {
			// The receiver learns nothing from the third replica in the meantime.
			third.links[to].cutUntil = n.now + amnesiaDelay
		}
	}
	header, payload := message.AppendTo(nil)
	if link.bulk != nil && message.Priority == PriorityBackground {
		link.bulk.offer(n.simulation, len(header)+len(payload), message.HasAudioBacklog(), func() { n.findNode(to).deliver(n.name, header, payload) })
		return
	}
	for isFirst := true; isFirst || n.happens(n.duplicateRate); isFirst = false {
		delay := n.drawDelay(60*time.Millisecond) + max(0, link.heldUntil-n.now, amnesiaDelay)
		if n.happens(n.stallRate) {
			delay += n.drawOutage()
		}
		n.schedule(delay, func() { n.findNode(to).deliver(n.name, header, payload) })
	}
}

func (n *simulatedNode) deliver(from string, header, payload []byte) {
	if n.now < n.pausedUntil {
		n.schedule(n.pausedUntil-n.now, func() { n.deliver(from, header, payload) })
		return
	}
	reader := wire.NewReader(header)
	message := ReadMessage(&reader, payload)
	if reader.Err() != nil {
		n.fail("%s sent an invalid message: %v", from, reader.Err())
	} else if n.machine != nil {
		if *traceEvents {
			n.trace("%s -> %s %+v", from, n.name, message)
		}
		n.machine.Receive(from, message)
	}
}

func (n *simulatedNode) Write(write Write) bool {
	if write.Kind == WritePart && n.now < n.fullUntil {
		return false
	}
	if *traceEvents {
		n.trace("%s writes %+v", n.name, write)
	}
	log := selectLog(write.Slot)
	if n.unflushed[log] = append(n.unflushed[log], write); len(n.unflushed[log]) == 1 {
		n.scheduleFlush(log)
	}
	return true
}

func (n *simulatedNode) scheduleFlush(log int) {
	machine, count := n.machine, len(n.unflushed[log])
	n.schedule(n.drawDelay(n.maxFlushDelay)+max(0, n.pausedUntil-n.now, n.slowUntil-n.now), func() {
		if n.machine != machine {
			return
		}
		batch, waiting := n.splitWrites(log, n.unflushed[log][:count])
		if n.unflushed[log] = append(waiting, n.unflushed[log][count:]...); len(n.unflushed[log]) > 0 {
			n.scheduleFlush(log)
		}
		for _, write := range batch {
			n.persist(log, write)
		}
		for _, write := range batch {
			machine.OnFlushed(write)
		}
	})
}

func (n *simulatedNode) OnStatusChange(StreamID) {}

func (n *simulatedNode) OnHeld(_ StreamID, record Record) {
	if record.Track.IsVideo() {
		n.lastHeldVideoIndex = max(n.lastHeldVideoIndex, record.Index)
	}
}

func (n *simulatedNode) OnSaved(_ StreamID, record Record) {
	if n.lastAnnouncedIndex = max(n.lastAnnouncedIndex, record.Index); record.Track.IsVideo() {
		n.lastAnnouncedVideoIndex = max(n.lastAnnouncedVideoIndex, record.Index)
	}
	n.OnDurable(simulatedStream, record)
}

func (n *simulatedNode) OnDurable(_ StreamID, record Record) {
	n.confirmed[record.Slot] = true
	n.checkAnnouncement(n, &record)
}
