package emulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAlignedArrivalIsNeverEarlyAndAtMostOneIntervalLate(t *testing.T) {
	aligned := path{deliveryInterval: 50 * time.Millisecond, deliveryPhase: 25 * time.Millisecond}
	for arrival, expected := range map[time.Duration]time.Duration{1024: 1025, 1025: 1025, 1026: 1075, 1050: 1075} {
		require.Equal(t, expected*time.Millisecond, aligned.alignArrival(arrival*time.Millisecond))
		require.Equal(t, arrival*time.Millisecond, new(path).alignArrival(arrival*time.Millisecond))
	}
}
