package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
)

// Two replicas lose the only copies of a part one after the other, so the stream is not sealed.
func TestSlotThatIsGoneTakesNoOtherContentAndReadsAsLost(t *testing.T) {
	s := startQuietStream(t)
	setCaps := func(until time.Duration) {
		for _, node := range s.nodes {
			s.editLinks(node.name, func(link *simulatedLink) { link.cappedUntil = until })
		}
	}
	s.findNode("a").links["c"].cappedUntil = time.Hour
	slot := Slot{media.FirstIndex(1), media.VideoTrack(1)}
	s.findNode("a").appendPart(slot, 0)
	s.advance(500 * time.Millisecond)
	setCaps(time.Hour)
	require.Contains(t, s.saved, slot)
	for _, name := range []string{"a", "b"} {
		s.findNode(name).crash(time.Millisecond)
		s.findNode(name).disk = [2][]Write{}
		s.advance(2 * time.Second)
	}
	setCaps(0)
	for range 15 {
		s.findOrigin().appendPart(slot, 0)
		s.advance(time.Second)
	}
	for name, expected := range map[string]SlotState{"a": SlotLost, "b": SlotLost, "c": SlotAbsent} {
		require.Equal(t, expected, s.findNode(name).machine.GetSlotState(simulatedStream, slot), name)
		require.True(t, s.getStatus(name).Repaired)
	}
}

func TestDamageToEveryCopyReadsAsLost(t *testing.T) {
	s := startQuietStream(t)
	slot := Slot{Index: media.FirstIndex(1)}
	for _, name := range s.config.Replicas {
		require.True(t, s.findNode(name).machine.OnDamaged(simulatedStream, slot))
		require.Equal(t, SlotUnknown, s.findNode(name).machine.GetSlotState(simulatedStream, slot))
	}
	s.advance(3 * time.Second)
	for _, name := range s.config.Replicas {
		require.Equal(t, SlotLost, s.findNode(name).machine.GetSlotState(simulatedStream, slot))
	}
}

func buildLogOfAnHour() slotLog {
	log := newSlotLog(1)
	for index := range uint64(18000) {
		for _, track := range []media.Track{media.TrackIndex, media.TrackVideo0} {
			if index != 700 || track == media.TrackIndex {
				log.setSaved(Record{Slot: Slot{log.firstIndex + index, track}})
			}
		}
	}
	return log
}

// BenchmarkCatchUpHistory measures both ends of the catch-up of an empty disk.
func BenchmarkCatchUpHistory(b *testing.B) {
	source := buildLogOfAnHour()
	for b.Loop() {
		target := newSlotLog(1)
		target.missing = source.describeHistory()
		target.pruneMissing()
	}
}

func TestHistoryOfAnHourIsAFewSpans(t *testing.T) {
	log := buildLogOfAnHour()
	require.Equal(t, []span{
		{Slot{log.firstIndex, media.TrackIndex}, 18000, savedEpoch, 0},
		{Slot{log.firstIndex, media.TrackVideo0}, 700, savedEpoch, 0},
		{Slot{log.firstIndex + 701, media.TrackVideo0}, 17299, savedEpoch, 0},
	}, log.describeHistory())
}

func TestFirstMissingEntryMayHaveIndexZero(t *testing.T) {
	machine, id := NewMachine("a", 1, nil), StreamID{Channel: "show"}
	log := &machine.getOrAddStream(id).log
	log.setDamaged(Slot{Index: 0})
	log.setDamaged(Slot{Index: 5})
	firstMissing, _ := machine.FindUncopiedRange(id, 0)
	require.Zero(t, firstMissing)
}
