package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/sobel-market/livedge/internal/knownbug"
)

func TestStalledTrackThatCatchesUpByThreePercentKeepsItsTimestamps(t *testing.T) {
	knownbug.ExpectFailure(t, "HANG-13", func(t *testing.T) {
		const stallStart, stallDuration, speed = 3 * time.Second, 4 * time.Second, 1.03
		for _, isVideo := range []bool{false, true} {
			misalignment := measureMisalignment(t, []byte{0x11, 0x90}, func(frame *sourceFrame) {
				if frame.isVideo == isVideo && frame.capturedAt >= stallStart {
					frame.arrivalTime = stallStart + stallDuration + time.Duration(float64(frame.capturedAt-stallStart)/speed)
				}
			})
			assert.LessOrEqual(t, misalignment, time.Second/30, "misalignment with isVideo=%t", isVideo)
		}
	})
}
