package simulation

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/delivery/distribution"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/storage/replication"
	"github.com/sobel-market/livedge/internal/storage/streaming"
)

const (
	replicationTickInterval = 25 * time.Millisecond
	// maxPrefixBytes covers the header of a frame and what generateData puts into it.
	maxPrefixBytes = 48
	flushDuration  = 2 * time.Millisecond
)

// replica connects the replication state machine of a regional node to its links,
// its replica hub and a disk of unlimited throughput. It implements replication.Effects.
type replica struct {
	node      *node
	machine   *replication.Machine
	hub       *distribution.Hub
	streaming *streaming.Machine
	// unflushedChunk is the sequence of the newest chunk that waits for the disk, or 0. rebuilt has the proposals that streaming has restored.
	unflushedChunk, lastChunkSequence uint64
	rebuilt                           []func()
	// peerNames are the nodes that share a stream with this one, in order.
	peerNames []string
	stored    map[media.PartKey]storedRecord
	// outbox and announcements wait for flush.
	outbox        *replication.Outbox
	announcements []func()
	// reads has the messages that wait for their payload, and readCredit the number that may be read in this tick.
	reads      []queuedRead
	readCredit float64
	ranges     rangeSender
}

// storedRecord has the first bytes of the payload in prefix, from which restoreRecord derives the others.
type storedRecord struct {
	replication.Record
	prefix []byte
}

type queuedRead struct {
	to       string
	message  replication.Message
	deadline time.Time
}

func (n *node) startReplica() (err error) {
	r := &replica{node: n, stored: map[media.PartKey]storedRecord{}, outbox: replication.NewOutbox(n)}
	n.replica, r.machine = r, replication.NewMachine(n.Name, n.world.random.Uint64(), r)
	r.ranges.replica = r
	r.machine.SetRangeSender(&r.ranges)
	r.machine.FinishRestore(nil)
	r.streaming = streaming.NewMachine(r.machine, (*streamingEffects)(r))
	n.Handle(streaming.LinkKind, r.receiveStreamingMessage)
	n.Handle(replication.LinkKind, r.receiveMessages)
	n.repeat(n.world.drawPhase(replicationTickInterval), replicationTickInterval, func(time.Duration) { r.tick() })
	relay, err := n.startHub(distribution.TierRelay, nil)
	if err == nil {
		r.hub, err = n.startHub(distribution.TierReplica, relay)
	}
	return err
}

func (r *replica) configureStream(stream replication.StreamID, replicaNames []string) {
	r.machine.Configure(stream, replication.Config{Replicas: replicaNames}, true)
	for _, name := range replicaNames {
		if position, found := slices.BinarySearch(r.peerNames, name); !found && name != r.node.Name {
			r.peerNames = slices.Insert(r.peerNames, position, name)
		}
	}
}

func (r *replica) tick() {
	for _, name := range r.peerNames {
		status := r.node.Peer(name)
		state := replication.DescribeLink(&status)
		state.NominalRoundTrip = r.node.world.directory.Members().RoundTrip(r.node.Region, r.node.world.nodeByName[name].Region)
		r.machine.SetPeer(name, state)
	}
	r.machine.SetNode(replication.NodeState{Lag: r.node.GetLag(), Starvation: r.node.starvation.GetLevel(), CPUTime: r.node.used, Cores: getNominalCores(r.node.Node)})
	r.machine.Tick(r.node.scheduler.now)
	r.streaming.Tick(r.node.scheduler.now)
	r.readPayloads()
	r.ranges.tick()
	r.node.requestFlush()
}

// readPayloads sends backlog and single copies at the machine's transfer rate.
func (r *replica) readPayloads() {
	r.readCredit = min(r.readCredit, 0) + r.machine.GetTransferRate()*replicationTickInterval.Seconds()
	for ; len(r.reads) > 0 && r.readCredit > 0; r.reads = r.reads[1:] {
		read := &r.reads[0]
		stored, found := r.stored[read.message.Stream.Key(read.message.Records[0].Slot)]
		if !found || r.node.Now().After(read.deadline) {
			continue
		}
		r.readCredit -= read.message.GetWeight()
		r.node.charge(scaleCost(diskCost, stored.Size))
		if read.message.Complete(r.restoreRecord(read.message.Stream.Channel, stored)) {
			r.outbox.Add(read.to, &read.message)
		}
	}
}

// restoreRecord returns stored, a record of channel, with its payload.
func (r *replica) restoreRecord(channel string, stored storedRecord) replication.Record {
	if h := r.node.world.hostByChannel[channel]; stored.Track.IsVideo() {
		decodeTime, _ := binary.Varint(stored.prefix)
		stored.Payload = h.generatePart(hostPart{int(decodeTime) / frameTicks / h.getFramesPerPart(), stored.Track})
	} else {
		stored.Payload = make([]byte, stored.Size)
		copy(stored.Payload, stored.prefix)
	}
	return stored.Record
}

func (r *replica) receiveMessages(from string, header, payload []byte) {
	if err := replication.Decode(header, payload, func(message replication.Message) { r.machine.Receive(from, message) }); err != nil {
		panic(err)
	}
}

func (r *replica) flush() {
	r.outbox.Flush()
	r.streaming.Flush()
	for _, announce := range r.announcements {
		announce()
	}
	r.announcements = r.announcements[:0]
}

func (r *replica) Send(to string, message replication.Message) {
	if message.NeedsPayload() {
		r.reads = append(r.reads, queuedRead{to, message, message.GetDeadline(r.node.Now())})
	} else if !r.streaming.SendReference(to, &message) {
		r.outbox.Add(to, &message)
	}
}

func (r *replica) Write(write replication.Write) bool {
	n := r.node
	if write.Kind == replication.WritePart {
		n.charge(scaleCost(diskCost, write.Size))
		stored := storedRecord{Record: write.Record, prefix: write.Payload}
		if stored.Payload = nil; !write.IsEntry() {
			stored.prefix = slices.Clone(write.Payload[:min(write.Size, maxPrefixBytes)])
		}
		r.stored[write.Stream.Key(write.Slot)] = stored
	}
	n.scheduler.schedule(n.scheduler.now+flushDuration, func() {
		n.submit(messageCost, func() {
			r.machine.OnFlushed(write)
			n.requestFlush()
		})
	})
	return true
}

func (r *replica) OnHeld(stream replication.StreamID, record replication.Record) {
	if record.IsBacklog() {
		return
	}
	r.streaming.OnHeld(stream, &record)
	r.announcements = append(r.announcements, func() {
		if r.hub.OnPart(media.Part{PartKey: stream.Key(record.Slot), Payload: record.Payload}, record.Epoch); record.IsEntry() {
			r.renewDemand(stream)
		}
	})
}

func (r *replica) OnSaved(stream replication.StreamID, record replication.Record) {
	if record.IsBacklog() {
		return
	}
	r.streaming.OnSaved(stream, &record)
	r.announcements = append(r.announcements, func() {
		r.hub.OnSaved(media.SaveNotice{PartKey: stream.Key(record.Slot), Size: record.Size, Hash: record.Hash})
	})
}

func (r *replica) OnDurable(stream replication.StreamID, record replication.Record) {
	r.node.world.hostByChannel[stream.Channel].acknowledge(record)
}

func (r *replica) OnStatusChange(stream replication.StreamID) {
	r.announcements = append(r.announcements, func() {
		if status := r.machine.GetStatus(stream); status.Leading {
			r.node.world.hostByChannel[stream.Channel].countOriginStart(status.Epoch)
		}
	})
}
