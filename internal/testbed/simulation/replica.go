package simulation

import (
	"maps"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/sobel-market/livedge/internal/distribution"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/replication"
	"github.com/sobel-market/livedge/internal/transport/link"
	"github.com/sobel-market/livedge/internal/wire"
)

const (
	replicationKind         link.Kind = 16
	replicationTickInterval           = 25 * time.Millisecond
	flushDuration                     = 2 * time.Millisecond
)

var replicationClasses = [...]struct {
	class    link.Class
	lifetime time.Duration
}{
	replication.PriorityControl:    {link.Control, 2 * time.Second},
	replication.PriorityEntry:      {link.Audio, 2 * time.Second},
	replication.PriorityVideo:      {link.Video, 700 * time.Millisecond},
	replication.PriorityBackground: {link.Bulk, replication.BackgroundLifetime},
}

// replica connects the replication state machine of a regional node to its links,
// its replica hub and a disk of unlimited throughput. It implements replication.Effects.
type replica struct {
	node    *node
	machine *replication.Machine
	hub     *distribution.Hub
	// peerNames are the nodes that share a stream with this one, in order.
	peerNames []string
	// stored has the records without payloads, which their hosts can generate again.
	stored map[media.PartKey]replication.Record
	// controlBatches and announcements wait for flush.
	controlBatches map[string][]byte
	announcements  []func()
}

func (n *node) startReplica() (err error) {
	r := &replica{node: n, stored: map[media.PartKey]replication.Record{}, controlBatches: map[string][]byte{}}
	n.replica, r.machine = r, replication.NewMachine(n.Name, n.world.random.Uint64(), r)
	r.machine.FinishRestore(nil)
	n.Handle(replicationKind, r.receiveMessages)
	n.repeat(n.world.drawPhase(replicationTickInterval), replicationTickInterval, func(time.Duration) { r.tick() })
	if r.hub, err = n.startHub(distribution.TierReplica); err == nil {
		_, err = n.startHub(distribution.TierRelay)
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
		r.machine.SetPeer(name, replication.PeerState{Silent: status.Silent, Congested: status.Congested, RoundTrip: status.RTT})
	}
	r.machine.Tick(r.node.scheduler.now)
	r.node.requestFlush()
}

func (r *replica) receiveMessages(from string, header, payload []byte) {
	for reader := wire.NewReader(header); reader.Len() > 0; {
		r.machine.Receive(from, replication.ReadMessage(&reader, payload))
	}
}

func (r *replica) flush() {
	for _, to := range slices.Sorted(maps.Keys(r.controlBatches)) {
		r.node.Send(to, r.newMessage(replication.PriorityControl, r.controlBatches[to], nil))
	}
	clear(r.controlBatches)
	for _, announce := range r.announcements {
		announce()
	}
	r.announcements = r.announcements[:0]
}

func (r *replica) newMessage(priority replication.Priority, header, payload []byte) link.Message {
	return link.Message{
		Kind: replicationKind, Class: replicationClasses[priority].class, Header: header, Payload: payload,
		Deadline: r.node.Now().Add(replicationClasses[priority].lifetime),
	}
}

func (r *replica) Send(to string, message replication.Message) {
	if message.Priority == replication.PriorityControl && len(message.Records) != 1 {
		r.controlBatches[to], _ = message.AppendTo(r.controlBatches[to])
		return
	}
	source := r.node.world.hostByChannel[message.Stream.Channel]
	if len(message.Records) == 1 && message.Records[0].Payload == nil {
		record := message.Records[0]
		stored, found := r.stored[message.Stream.Key(record.Slot)]
		if !found {
			return
		} else if record.Saved {
			record = stored
			record.Saved = true
		}
		record.Payload = source.generatePayload(record.Slot)
		message.Records = []replication.Record{record}
	}
	header, payload := message.AppendTo(nil)
	outgoing := r.newMessage(message.Priority, header, payload)
	if message.Priority == replication.PriorityVideo {
		outgoing.ShedRank = uint8(len(source.Group.LadderKbps) - 1 - message.Records[0].Track.Rendition())
		outgoing.ShedKey = uint16(xxhash.Sum64String(source.ID))
	}
	r.node.Send(to, outgoing)
}

func (r *replica) Write(write replication.Write) bool {
	n := r.node
	if write.Kind == replication.WritePart {
		record := write.Record
		record.Payload = nil
		r.stored[write.Stream.Key(write.Slot)] = record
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
	r.announcements = append(r.announcements, func() {
		r.hub.OnPart(media.Part{PartKey: stream.Key(record.Slot), Payload: record.Payload}, record.Epoch)
	})
}

func (r *replica) OnSaved(stream replication.StreamID, record replication.Record) {
	r.announcements = append(r.announcements, func() {
		r.hub.OnSaved(media.SaveNotice{PartKey: stream.Key(record.Slot), Size: record.Size, Hash: record.Hash})
	})
}

func (r *replica) OnDurable(replication.StreamID, replication.Record) {}

func (r *replica) OnStatusChange(replication.StreamID) {}
