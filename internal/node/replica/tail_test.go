package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/replication"
	"github.com/sobel-market/livedge/internal/wire"
)

// A tail that ended at a missing entry would make the cutter discard the older frames that a host resends.
func TestTailIncludesEntriesThatOnlyOtherReplicasHave(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil, "a", "b", "c")
	origin, successor := f.acquire("a"), f.services["c"]
	f.publish(origin, 5)
	missedIndex := origin.NextIndex()
	// Neither the origin nor repair brings that entry to c.
	successor.env.Transport.Handle(messageKind, func(from string, header, payload []byte) {
		reader := wire.NewReader(header[1:])
		if records := replication.ReadMessage(&reader, payload).Records; len(records) != 1 || records[0].Slot != (replication.Slot{Index: missedIndex}) {
			successor.handleMessages(from, header, payload)
		}
	})
	// A larger burst would leave its video to the backlog, which retries only every 5 s.
	for range 2 * replication.LiveWindow / 5 {
		f.publish(origin, 5)
	}
	origin.HandOver("c")
	taken := f.waitForOrigin("c")
	require.False(t, taken.IsSaved(media.TrackIndex, missedIndex))
	f.waitUntil(func() bool { return len(taken.Tail()) == 5+2*replication.LiveWindow })
}
