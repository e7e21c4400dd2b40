package replication

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
)

// concurrentCluster has three machines, and runs the inputs of each stream on a goroutine of its own between the ticks.
// Streams share nothing else, so no lock of the test hides a data race in a Machine from the race detector.
type concurrentCluster struct {
	t        *testing.T
	now      time.Duration
	machines map[string]*Machine
	streams  map[StreamID]*concurrentStream
}

type concurrentStream struct {
	inputs []func()
	disks  map[string]map[Slot]Record
}

// concurrentNode implements the Effects and the RangeSender of one machine.
type concurrentNode struct {
	*concurrentCluster
	name string
}

func (n concurrentNode) Send(to string, message Message) {
	if message.NeedsPayload() && !message.Complete(n.streams[message.Stream].disks[n.name][message.Records[0].Slot]) {
		return
	}
	encoded := message.Encode(time.Time{})
	n.deliver(to, message.Stream, encoded.Header, encoded.Payload)
}

func (n concurrentNode) SendRange(to string, answer RangeAnswer) {
	var records []Record
	for _, slot := range answer.Slots {
		records = append(records, n.streams[answer.Stream].disks[n.name][slot])
	}
	encoded := answer.Encode(records, time.Time{})
	n.deliver(to, answer.Stream, encoded.Header, encoded.Payload)
	n.addInput(answer.Stream, func() { n.machines[n.name].OnRangeRead(len(encoded.Header)) })
}

func (n concurrentNode) deliver(to string, id StreamID, header, payload []byte) {
	n.addInput(id, func() {
		if err := Decode(header, payload, func(message Message) { n.machines[to].Receive(n.name, message) }); err != nil {
			n.t.Error(err)
		}
	})
}

func (n concurrentNode) Write(write Write) bool {
	if disk := n.streams[write.Stream].disks[n.name]; write.Kind == WritePart {
		disk[write.Slot] = write.Record
	} else if stored := disk[write.Slot]; write.Kind == WriteMark {
		stored.Saved, stored.Epoch = write.Saved, write.Epoch
		disk[write.Slot] = stored
	}
	n.addInput(write.Stream, func() { n.machines[n.name].OnFlushed(write) })
	return true
}

func (concurrentNode) OnHeld(StreamID, Record)    {}
func (concurrentNode) OnSaved(StreamID, Record)   {}
func (concurrentNode) OnDurable(StreamID, Record) {}
func (concurrentNode) OnStatusChange(StreamID)    {}

func (c *concurrentCluster) addInput(id StreamID, input func()) {
	c.streams[id].inputs = append(c.streams[id].inputs, input)
}

// startNode starts the node called name on an empty disk, once no input is queued.
func (c *concurrentCluster) startNode(name string, isNew, hasRanges bool) {
	node := concurrentNode{c, name}
	machine := NewMachine(name, uint64(c.now)+uint64(name[0]), node)
	if c.machines[name] = machine; hasRanges {
		machine.SetRangeSender(node)
	}
	for id, stream := range c.streams {
		stream.disks[name] = map[Slot]Record{}
		machine.Configure(id, Config{Replicas: []string{"a", "b", "c"}}, isNew)
	}
}

// runUntil ticks, and then calls step and the inputs of each stream concurrently, until step has returned true for all.
func (c *concurrentCluster) runUntil(step func(StreamID) bool) {
	c.t.Helper()
	for deadline, isDone := c.now+5*time.Minute, false; !isDone; c.now += timerInterval {
		require.Less(c.t, c.now, deadline)
		for _, machine := range c.machines {
			machine.Tick(c.now)
		}
		var group sync.WaitGroup
		results := make([]bool, 0, len(c.streams))
		for id, stream := range c.streams {
			results = append(results, false)
			result := &results[len(results)-1]
			group.Go(func() {
				for *result = step(id); len(stream.inputs) > 0; stream.inputs = stream.inputs[1:] {
					stream.inputs[0]()
				}
			})
		}
		group.Wait()
		isDone = !slices.Contains(results, false)
	}
}

func TestStreamsSaveRepairAndMoveConcurrently(t *testing.T) {
	const streamCount, entryCount = 16, 60
	c := &concurrentCluster{t: t, machines: map[string]*Machine{}, streams: map[StreamID]*concurrentStream{}}
	for number := range streamCount {
		c.streams[StreamID{Channel: fmt.Sprint("ch", number)}] = &concurrentStream{disks: map[string]map[Slot]Record{}}
	}
	for _, name := range []string{"a", "b", "c"} {
		c.startNode(name, true, true)
	}
	origin := c.machines["a"]
	c.runUntil(func(id StreamID) bool { origin.RequestOrigin(id); return origin.GetStatus(id).Leading })
	// The video of all but the last entries is backlog.
	for _, track := range []media.Track{media.TrackIndex, media.TrackVideo0} {
		c.runUntil(func(id StreamID) bool {
			for index := range uint64(entryCount) {
				origin.TakeBacklogCredit(id, 100)
				origin.TakeAudioBacklogCredit(id, 100)
				origin.Append(id, origin.GetStatus(id).Epoch, NewRecord(Slot{index, track}, fmt.Append(nil, id, index), 1))
			}
			return origin.GetStatus(id).PendingCount == 0 && origin.GetSlotState(id, Slot{0, track}) == SlotSaved
		})
	}
	for _, hasRanges := range []bool{true, false} {
		c.startNode("c", false, hasRanges)
		c.runUntil(func(id StreamID) bool {
			return c.machines["c"].GetStatus(id).Repaired && len(c.streams[id].disks["c"]) == 2*entryCount
		})
	}
	c.runUntil(func(id StreamID) bool {
		if s := origin.streams[id]; s.origin != nil {
			s.handOver(s.findPeer("b"), flagOptional)
		}
		return c.machines["b"].GetStatus(id).Leading
	})
}
