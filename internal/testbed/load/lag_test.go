package load

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestLagCoversOnlyAPauseAndItsBacklog(t *testing.T) {
	const pauseStart, pauseDuration = time.Second, 200 * time.Millisecond
	var meter lagMeter
	assert.Zero(t, meter.findLag(time.Minute), "before the first timer")
	for dueTime := time.Duration(0); dueTime < 2*time.Second; dueTime += lagInterval {
		now, expected := dueTime, time.Duration(0)
		if pauseStart <= dueTime && dueTime <= pauseStart+3*pauseDuration {
			now, expected = max(dueTime, pauseStart+pauseDuration), pauseDuration
		}
		assert.Equal(t, expected, meter.findLag(now), "before the timer for %s", dueTime)
		meter.observeTimer(dueTime, now)
	}
	meter.stop()
	assert.Zero(t, meter.findLag(time.Minute), "after the last timer")
}
