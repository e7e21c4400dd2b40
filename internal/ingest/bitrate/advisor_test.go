package bitrate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/sobel-market/livedge/internal/media"
)

const (
	step          = 10 * time.Millisecond
	frameInterval = 40 * time.Millisecond
	maxBitrate    = 2_000_000
)

// host encodes 25 frames a second at its target, with a keyframe of five frames' size each second.
type host struct {
	advisor *Advisor
	now     time.Time
	target  int
	number  uint64
	queue   []queuedFrame
	// withholdsData is true while the origin takes only headers.
	withholdsData bool
}

type queuedFrame struct {
	number       uint64
	size, unsent int
	writtenAt    time.Time
}

func newHost() *host {
	now := time.Unix(1000, 0)
	return &host{advisor: NewAdvisor(now), now: now, target: maxBitrate}
}

// run returns the lowest and the mean bitrate of the encoder, and the longest wait of a frame, on an uplink of capacity bit/s.
func (h *host) run(duration time.Duration, capacity int) (lowest, mean int, maxLag time.Duration) {
	lowest = maxBitrate
	for range duration / step {
		h.now = h.now.Add(step)
		bitrate := min(h.target, maxBitrate)
		lowest, mean = min(lowest, bitrate), mean+bitrate/int(duration/step)
		if h.now.UnixNano()%int64(frameInterval) == 0 {
			size, isKeyframe := bitrate/8/29, h.number%25 == 0
			if isKeyframe {
				size *= 5
			}
			if h.advisor.AddHeader(media.TrackVideo0, h.number, isKeyframe, h.now); !h.withholdsData {
				h.queue = append(h.queue, queuedFrame{h.number, size, size, h.now})
			}
			h.number++
		}
		for budget := capacity / 8 / int(time.Second/step); budget > 0 && len(h.queue) > 0; {
			frame := &h.queue[0]
			if budget, frame.unsent = budget-frame.unsent, frame.unsent-budget; frame.unsent <= 0 {
				h.advisor.AddVideoData(media.TrackVideo0, frame.number, frame.size, h.now)
				maxLag, h.queue = max(maxLag, h.now.Sub(frame.writtenAt)), h.queue[1:]
			}
		}
		if h.now.UnixNano()%int64(10*step) == 0 {
			if h.withholdsData {
				h.advisor.ForgetHeaders()
			}
			if target := h.advisor.Update(h.now); target > 0 {
				h.target = target
			}
		}
	}
	return lowest, mean, maxLag
}

func TestFreeUplinkGetsOneTargetAboveTheEncodersBitrate(t *testing.T) {
	advisor := NewAdvisor(time.Unix(1000, 0))
	assert.Equal(t, minCeiling, advisor.Update(time.Unix(1001, 0)))
	assert.Zero(t, advisor.Update(time.Unix(1002, 0)), "the target is unchanged")
	lowest, _, _ := newHost().run(time.Minute, 2_500_000)
	assert.Equal(t, maxBitrate, lowest)
}

func TestTargetFollowsACapAndReturnsWithinTenSeconds(t *testing.T) {
	for _, capacity := range []int{400_000, 600_000, 1_000_000, 1_500_000} {
		for extra := time.Duration(0); extra < 6*time.Second; extra += 500 * time.Millisecond {
			host := newHost()
			host.run(5*time.Second, 2_500_000)
			host.run(3*time.Second, capacity)
			assert.Less(t, host.target, capacity*11/10, "3 s after a cap of %d bit/s", capacity)
			host.run(15*time.Second, capacity)
			_, mean, maxLag := host.run(30*time.Second+extra, capacity)
			assert.Greater(t, mean, capacity*3/4)
			assert.Less(t, maxLag, time.Second)
			host.run(10*time.Second, 2_500_000)
			assert.GreaterOrEqual(t, host.target, maxBitrate, "10 s after a cap of %d bit/s", capacity)
		}
	}
}

func TestOneStallLeavesTwoFifthsOfTheBitrate(t *testing.T) {
	for stall := 100 * time.Millisecond; stall < time.Second; stall += 100 * time.Millisecond {
		host := newHost()
		host.run(5*time.Second, 20_000_000)
		host.run(stall, 0)
		lowest, _, _ := host.run(10*time.Second, 20_000_000)
		assert.Greater(t, lowest, maxBitrate*2/5, "stall of %s", stall)
		assert.GreaterOrEqual(t, host.target, maxBitrate)
	}
}

func TestUplinkWithoutVideoDataGetsTheMinimum(t *testing.T) {
	host := newHost()
	host.run(5*time.Second, 2_500_000)
	host.run(5*time.Second, 0)
	assert.Equal(t, MinBitrate, host.target)
}

func TestDataThatTheOriginWithholdsDoesNotLowerTheTarget(t *testing.T) {
	host := newHost()
	host.run(2100*time.Millisecond, 20_000_000)
	host.withholdsData = true
	during, _, _ := host.run(10*time.Second, 20_000_000)
	host.withholdsData = false
	after, _, _ := host.run(5*time.Second, 20_000_000)
	assert.Equal(t, [2]int{maxBitrate, maxBitrate}, [2]int{during, after})
}

func TestDataMayPrecedeItsHeader(t *testing.T) {
	now := time.Unix(1000, 0)
	advisor := NewAdvisor(now)
	advisor.AddVideoData(media.TrackVideo0, 0, 1000, now)
	advisor.AddHeader(media.TrackVideo0, 0, true, now)
	assert.Equal(t, minCeiling, advisor.Update(now.Add(5*time.Second)))
}
