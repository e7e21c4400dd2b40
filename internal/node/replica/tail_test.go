package replica

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/network/transport"
	"github.com/sobel-market/livedge/internal/storage/replication"
)

const missedEntryCount = 85

// moveOriginPastAGap saves entries without video that no message brings to c, as during a partition, and makes
// c the origin. It returns the first of their indexes, and a function that lets repair copy them.
func (f *fixture) moveOriginPastAGap() (successor *Origin, firstMissed uint64, allowRepair func()) {
	origin := f.acquire("a")
	f.publish(origin, 5)
	firstMissed = origin.NextIndex()
	allowRepair = f.dropMessages("c", func(_ string, message *replication.Message) bool {
		message.Records = slices.DeleteFunc(message.Records, func(record replication.Record) bool { return record.Index-firstMissed < missedEntryCount })
		return false
	})
	var entries []media.Part
	for offset := range uint64(missedEntryCount + replication.LiveWindow) {
		entries = append(entries, buildEntry(origin, firstMissed+offset))
	}
	for batch := range slices.Chunk(entries, 25) {
		f.save(origin, batch...)
	}
	successor = f.handOver("c")
	require.False(f, successor.IsSaved(media.TrackIndex, firstMissed))
	return successor, firstMissed, allowRepair
}

// A tail that ended at a missing entry would make a host resend frames that are saved.
func TestTailIncludesEntriesThatOnlyOtherReplicasHave(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil, "a", "b", "c")
	successor, _, _ := f.moveOriginPastAGap()
	f.waitUntil(func() bool { return len(successor.Tail()) == 5+missedEntryCount+replication.LiveWindow })
}

func TestResentPartsAreSavedByAnOriginThatReturnsBeforeItsRepair(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil, "a", "b", "c")
	successor, firstMissed, allowRepair := f.moveOriginPastAGap()
	for offset := range uint64(missedEntryCount) {
		part := buildVideo(successor, firstMissed+offset)
		successor.Append(part)
		f.saved[part.PartKey] = part.Payload
	}
	allowRepair()
	for key := range f.saved {
		f.waitUntil(func() bool { return successor.IsSaved(key.Track, key.Index) })
	}
	f.requireSavedPartsReadBack()
}

func TestTailEndsAtAnEntryThatNoReplicaSupplies(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil, "a", "b", "c")
	successor, _, _ := f.moveOriginPastAGap()
	for _, name := range []string{"a", "b"} {
		transport.ServeBytes(f.services[name].env.Transport, readMethod, func(context.Context, string, []byte) ([]byte, error) { return nil, ErrUnknown })
	}
	require.Len(t, successor.Tail(), replication.LiveWindow)
}

func TestTailOfAnAudioShowIncludesAllItsHoldEntries(t *testing.T) {
	t.Parallel()
	const liveCount, holdCount = 200, 400
	f := newFixture(t, nil, "a", "b", "c")
	origin := f.acquire("a")
	var entries []media.Part
	for offset := range uint64(liveCount + holdCount) {
		part := buildEntry(origin, media.FirstIndex(1)+offset)
		record, err := media.DecodeIndexRecord(part.Payload)
		require.NoError(t, err)
		record.Entry.Tracks = []media.TrackEntry{{Track: media.TrackAudio, Timescale: 48000, Present: offset < liveCount}}
		record.Entry.Hold = offset >= liveCount
		part.Payload = record.Encode()
		entries = append(entries, part)
	}
	for batch := range slices.Chunk(entries, 25) {
		f.save(origin, batch...)
	}
	require.Equal(t, tailLength+holdCount, len(origin.Tail()))
}
