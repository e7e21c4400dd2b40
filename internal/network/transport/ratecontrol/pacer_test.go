package ratecontrol

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestAcknowledgementsDoNotRaiseTheRateOfANarrowLink(t *testing.T) {
	const duration, packetBytes, acknowledgementBytes = 20 * time.Second, 1280, 70
	for _, rate := range []float64{MinRate, 2 * MinRate, 4 * MinRate} {
		var pacer Pacer
		sentBytes := 0
		for now := time.Duration(0); now < duration; now += time.Millisecond {
			if now >= pacer.ReadyAt() {
				sentBytes += packetBytes
				pacer.Spend(now, packetBytes, rate, 0)
			} else if now%(40*time.Millisecond) == 0 {
				sentBytes += acknowledgementBytes
				pacer.Spend(now, acknowledgementBytes, rate, 0)
			}
		}
		assert.InEpsilon(t, rate, float64(sentBytes)/duration.Seconds(), 0.05)
	}
}
