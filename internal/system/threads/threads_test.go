package threads

import (
	"context"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// simulatedProcess feeds a controller the samples of a process that uses a given number of cores.
type simulatedProcess struct {
	controller
	now, cpuTime time.Duration
}

func (p *simulatedProcess) advance(step time.Duration, cores float64) int {
	p.now, p.cpuTime = p.now+step, p.cpuTime+time.Duration(min(cores, float64(p.count))*float64(step))
	return p.update(p.now, func() time.Duration { return p.cpuTime })
}

func (p *simulatedProcess) runFor(duration time.Duration, cores float64) int {
	for range duration / sampleInterval {
		p.advance(sampleInterval, cores)
	}
	return p.count
}

func TestCountFollowsUsage(t *testing.T) {
	p := &simulatedProcess{controller: controller{policy: defaultPolicy, limit: 16, count: 16}}
	require.Equal(t, 1, p.runFor(5*time.Second, 0.3))
	require.Equal(t, 5, p.runFor(5*time.Second, 3))
	require.Equal(t, 16, p.runFor(5*time.Second, 100))
	require.Equal(t, 2, p.runFor(2*time.Second, 1.2))
	require.Equal(t, 1, p.runFor(2*time.Second, 0.6))
}

func TestLateSampleRaisesTheCountAtOnceAndHoldsIt(t *testing.T) {
	p := &simulatedProcess{controller: controller{policy: defaultPolicy, limit: 8, count: 8}}
	require.Equal(t, 1, p.runFor(5*time.Second, 0.1))
	require.Equal(t, 4, p.advance(80*time.Millisecond, 1))
	require.Equal(t, 8, p.advance(80*time.Millisecond, 4))
	require.Equal(t, 8, p.runFor(p.burstMemory-sampleInterval, 0.1))
	require.Equal(t, 1, p.runFor(2*usageWindow, 0.1))
}

func TestMediaNodeKeepsTwoThreadsAndThoseOfARecurringBurst(t *testing.T) {
	p := &simulatedProcess{controller: controller{policy: mediaPolicy, limit: 8, count: 8}}
	require.Equal(t, 2, p.runFor(15*time.Second, 0.1))
	for range 3 {
		require.Equal(t, 8, p.advance(80*time.Millisecond, 2))
		require.Equal(t, 8, p.runFor(8*time.Second, 0.1))
	}
	require.Equal(t, 2, p.runFor(4*time.Second, 0.1))
}

func TestAdaptRestoresTheLimit(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(3))
	ctx, cancel := context.WithCancel(t.Context())
	time.AfterFunc(2*sampleInterval, func() {
		runtime.GOMAXPROCS(1)
		assert.Equal(t, 3, GetLimit())
		cancel()
	})
	Adapt(ctx)
	require.Equal(t, 3, runtime.GOMAXPROCS(0))
}

func TestWaitingWorkRaisesTheCountThatUsageAloneWouldKeep(t *testing.T) {
	p := &simulatedProcess{controller: controller{policy: mediaPolicy, limit: 8, count: 8}}
	require.Equal(t, 4, p.runFor(15*time.Second, 2))
	// Other programs take part of each thread's time, so the work of 2 cores occupies 4 threads.
	runContended := func(duration time.Duration) int {
		for range duration / sampleInterval {
			p.addUtilization(min(1, 4/float64(p.count)))
			p.advance(sampleInterval, 2)
		}
		return p.count
	}
	require.Equal(t, 6, runContended(usageWindow+sampleInterval))
	require.Equal(t, 6, runContended(20*time.Second))
	require.Equal(t, 4, p.runFor(2*usageWindow, 2))
}
