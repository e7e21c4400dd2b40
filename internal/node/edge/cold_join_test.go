package edge

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/node/service/servicetest"
	"github.com/sobel-market/livedge/internal/testbed/knownbug"
)

// A join at such an entry would get the end of a show whose successor is live.
func TestColdChannelIsNotWarmWhileItsBacklogArrives(t *testing.T) {
	f := newFixture(t, servicetest.Options{})
	first, second := f.timeline.Next(), f.timeline.Next()
	f.clock.Store((&slot{entry: first}).cutTime().Add(500 * time.Millisecond).UnixNano())
	f.putEntry(first)
	f.putEntry(second)
	require.False(t, f.openChannel().view.Load().isWarm)
	f.advanceClock(backlogPause)
	require.True(t, f.openChannel().view.Load().isWarm)
}

func TestColdChannelIsNotWarmWhileAPacketOfItsBacklogIsRetransmitted(t *testing.T) {
	knownbug.ExpectFailure(t, "WRONG-58", func(t *testing.T) {
		f := newFixture(t, servicetest.Options{})
		first := f.timeline.Next()
		f.clock.Store((&slot{entry: first}).cutTime().Add(450 * time.Millisecond).UnixNano())
		f.putEntry(first)
		f.advanceClock(100 * time.Millisecond)
		require.False(t, f.openChannel().view.Load().isWarm)
	})
}
