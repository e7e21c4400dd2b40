package replication

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
)

const bulkStep = 10 * time.Millisecond

type bulkMessage struct {
	remainingBytes       int
	offeredAt, startedAt time.Duration
	isUrgent             bool
	deliver              func()
}

// simulatedBulkLane has the rules of a link's Bulk class: a message expires unless it is started in time, and is then completed.
type simulatedBulkLane struct {
	bytesPerSecond, sentBytes int
	queue                     []*bulkMessage
}

func (l *simulatedBulkLane) getAge(now time.Duration) (age time.Duration) {
	for index := 0; l != nil && index < len(l.queue); index++ {
		if startedAt := l.queue[index].startedAt; startedAt != 0 {
			age = max(age, now-startedAt)
		}
	}
	return age
}

func (l *simulatedBulkLane) offer(s *simulation, size int, isUrgent bool, deliver func()) {
	position := slices.IndexFunc(l.queue, func(queued *bulkMessage) bool { return isUrgent && !queued.isUrgent })
	if position < 0 {
		position = len(l.queue)
	}
	if l.queue = slices.Insert(l.queue, position, &bulkMessage{remainingBytes: size, offeredAt: s.now, isUrgent: isUrgent, deliver: deliver}); len(l.queue) == 1 {
		s.schedule(bulkStep, func() { l.transmit(s) })
	}
}

func (l *simulatedBulkLane) transmit(s *simulation) {
	for budget := l.bytesPerSecond / int(time.Second/bulkStep); budget > 0 && len(l.queue) > 0; {
		first := l.queue[0]
		if first.startedAt == 0 && s.now > first.offeredAt+backgroundLifetime {
			l.queue = l.queue[1:]
			continue
		} else if first.startedAt == 0 {
			first.startedAt = s.now
		}
		byteCount := min(budget, first.remainingBytes)
		budget, l.sentBytes = budget-byteCount, l.sentBytes+byteCount
		if first.remainingBytes -= byteCount; first.remainingBytes == 0 {
			l.queue = l.queue[1:]
			s.schedule(simulatedRoundTrip/2, first.deliver)
		}
	}
	if len(l.queue) > 0 {
		s.schedule(bulkStep, func() { l.transmit(s) })
	}
}

// limitBulk leaves bytesPerSecond for background messages on each link between the replicas.
func (s *simulation) limitBulk(bytesPerSecond int) {
	for _, name := range s.config.Replicas {
		s.editLinks(name, func(link *simulatedLink) { link.bulk = &simulatedBulkLane{bytesPerSecond: bytesPerSecond} })
	}
}

// appendRecords appends count records of size bytes on a, each to a new entry.
func (s *simulation) appendRecords(t *testing.T, track media.Track, count, size int) (slots []Slot) {
	origin := s.findNode("a")
	for range count {
		s.advance(partInterval)
		slot, payload := Slot{s.getStatus("a").NextIndex - 1, track}, make([]byte, size)
		binary.BigEndian.PutUint64(payload, origin.entryHashes[slot.Index])
		binary.BigEndian.PutUint64(payload[8:], s.random.Uint64())
		record := NewRecord(slot, payload, 0)
		s.appended[record.Hash] = appendedPart{parentHash: origin.entryHashes[slot.Index], at: s.now}
		require.True(t, origin.machine.Append(simulatedStream, origin.hostEpoch, record))
		slots = append(slots, slot)
	}
	return slots
}

func (s *simulation) waitForSlots(t *testing.T, slots []Slot, timeout time.Duration, isDone func(Slot) bool) {
	t.Helper()
	for deadline := s.now + timeout; slices.ContainsFunc(slots, func(slot Slot) bool { return !isDone(slot) }); s.advance(partInterval) {
		require.Less(t, s.now, deadline, "slots are outstanding after %s", timeout)
	}
}

func (s *simulation) isConfirmed(slot Slot) bool { return s.confirmed[slot] }

// runSlowLinks draws records of 1 to 3 MiB and a spare rate of 0.3 to 20 Mbit/s. timeout is three times their transfer time, and 5 s.
func runSlowLinks(t *testing.T, run func(t *testing.T, s *simulation, bytesPerSecond, count, size int, timeout time.Duration)) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := startSeededStream(t, seed)
			bytesPerSecond, count, size := []int{37_500, 100_000, 190_000, 2_500_000}[seed%4], 1+s.random.IntN(4), 1<<20+s.random.IntN(2<<20)
			run(t, s, bytesPerSecond, count, size, time.Duration(3*count*size/bytesPerSecond+5)*time.Second)
		})
	}
}

func TestBacklogIsSavedOverASlowLinkWithOneCopyOfEachRecord(t *testing.T) {
	runSlowLinks(t, func(t *testing.T, s *simulation, bytesPerSecond, count, size int, timeout time.Duration) {
		s.limitBulk(bytesPerSecond)
		sentCounts := map[string]int{}
		s.onSend = func(_, to string, message *Message) {
			if message.kind == typeAccept && message.Records[0].IsBacklog() {
				sentCounts[to]++
			}
		}
		s.waitForSlots(t, s.appendRecords(t, media.TrackVideoBacklog, count, size), timeout, s.isConfirmed)
		for name, sentCount := range sentCounts {
			require.LessOrEqual(t, sentCount, count*(count+1)/2, "only a record that has expired behind another is offered to %s again", name)
		}
	})
}

func TestRepairCopiesBacklogRecordsOverASlowLink(t *testing.T) {
	runSlowLinks(t, func(t *testing.T, s *simulation, bytesPerSecond, count, size int, timeout time.Duration) {
		slots, node := s.appendRecords(t, media.TrackVideoBacklog, count, size), s.findNode("c")
		s.waitForSlots(t, slots, time.Second, s.isConfirmed)
		s.advance(time.Minute)
		s.limitBulk(bytesPerSecond)
		node.crash(time.Millisecond)
		node.disk = [2][]Write{}
		s.waitForRepair(t, node, timeout)
		s.waitForSlots(t, slots, 0, node.hasSavedCopy)
	})
}

func TestNextOriginSavesInheritedBacklogOverASlowLink(t *testing.T) {
	runSlowLinks(t, func(t *testing.T, s *simulation, bytesPerSecond, count, size int, timeout time.Duration) {
		s.editLinks("a", func(link *simulatedLink) { link.cappedUntil = time.Hour })
		slots := s.appendRecords(t, media.TrackVideoBacklog, count, size)
		s.advance(time.Second)
		s.findNode("a").machine.HandOver(simulatedStream, "b")
		s.advance(time.Second)
		require.True(t, s.getStatus("b").Leading)
		s.limitBulk(bytesPerSecond)
		s.editLinks("a", func(link *simulatedLink) { link.cappedUntil = 0 })
		// Each record crosses two links in turn.
		s.waitForSlots(t, slots, 2*timeout+transferTimeout, s.isConfirmed)
	})
}

func TestOneSlowLinkDoesNotHoldBacklogThatTheOtherCanCarry(t *testing.T) {
	for _, name := range []string{"b", "c"} {
		s := startQuietStream(t)
		s.findNode("a").links[name].bulk = &simulatedBulkLane{bytesPerSecond: 1000}
		s.waitForSlots(t, s.appendRecords(t, media.TrackVideoBacklog, 3, 1<<20), 2*transferTimeout, s.isConfirmed)
	}
}

func TestAudioBacklogDoesNotWaitForVideo(t *testing.T) {
	s := startQuietStream(t)
	s.limitBulk(37_500)
	machine := s.findNode("a").machine
	s.appendRecords(t, media.TrackVideoBacklog, 3, 1<<20)
	s.advance(time.Second)
	require.Zero(t, machine.TakeBacklogCredit(simulatedStream, 1000))
	require.Equal(t, 1000, machine.TakeAudioBacklogCredit(simulatedStream, 1000))
	s.waitForSlots(t, s.appendRecords(t, media.TrackAudioBacklog, 1, 30_000), 2*time.Second, s.isConfirmed)

	s.appendRecords(t, media.TrackAudioBacklog, 3, 1<<20)
	require.Zero(t, machine.TakeAudioBacklogCredit(simulatedStream, 1000), "unsaved audio is bounded")
}
