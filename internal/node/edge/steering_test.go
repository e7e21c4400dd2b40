package edge

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestCrowdIsNotSteered(t *testing.T) {
	var limiter steeringLimiter
	now, steeredCount := time.Unix(1e9, 0), 0
	for range 3000 {
		if now = now.Add(time.Millisecond); limiter.allowJoin(now, "crowded", maxSteeredJoins, steeringWindow) {
			steeredCount++
		}
	}
	assert.Equal(t, 3*maxSteeredJoins, steeredCount)
	assert.True(t, limiter.allowJoin(now, "small", maxSteeredJoins, steeringWindow))
}
