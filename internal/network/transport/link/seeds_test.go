package link

import (
	"strings"
	"testing"

	"github.com/sobel-market/livedge/internal/testbed/knownbug"
)

// The ordinary tests run seed 0. Seed 7 is the one of the first ten at which these faults miss their video rate.
func TestCapsCarryTheirVideoRateAtOtherSeeds(t *testing.T) {
	knownbug.ExpectFailure(t, "K60", func(t *testing.T) {
		for _, fault := range faultCases {
			if strings.HasPrefix(fault.name, "15 Mbit/s") {
				t.Run(fault.name, func(t *testing.T) { fault.run(t, 7) })
			}
		}
	})
}

func TestSharesAndBulkReachTheirRatesAtOtherSeeds(t *testing.T) {
	knownbug.ExpectFailure(t, "K60", func(t *testing.T) {
		usualCount := *seedCount
		t.Cleanup(func() { *seedCount = usualCount })
		*seedCount = 10
		t.Run("shares", TestSharesConvergeByPriority)
		t.Run("bulk", TestBulkSurvivesPausesOfThePath)
	})
}
