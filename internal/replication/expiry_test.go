package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/knownbug"
)

func TestPartsAfterATransientClockStepExpireOnTime(t *testing.T) {
	knownbug.ExpectFailure(t, "LOSS-12", func(t *testing.T) {
		s := startQuietStream(t)
		origin, startedAt := s.findNode("a"), s.getStatus("a").Top.Time
		origin.wallOffset = 24 * time.Hour
		s.advance(time.Second)
		origin.wallOffset = 0
		s.advance(2 * time.Second)
		origin.machine.Expire(startedAt + time.Hour.Milliseconds())
		require.Equal(t, SlotAbsent, origin.machine.GetSlotState(simulatedStream, Slot{Index: s.getStatus("a").Top.Index - 1}))
	})
}
