package starvation

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/testbed/knownbug"
)

// conditions describe a machine. Its process is stopped for timeShare of the time, in random stops with the mean stopLength.
type conditions struct {
	timeShare  float64
	stopLength time.Duration
	stealShare float64
	siteDelay  time.Duration
	// usedCores is what the process uses of its 8 cores, and availableCores what a probe can get.
	usedCores, availableCores float64
}

var (
	quiet = conditions{usedCores: 1, availableCores: 8}
	// usualSteal is the worst of what a busy hypervisor does to all its machines.
	usualSteal = conditions{timeShare: 0.3, stopLength: 30 * time.Millisecond, stealShare: 0.3, usedCores: 1, availableCores: 5}
)

type simulatedProcess struct {
	Detector
	random       *rand.Rand
	now, usedCPU time.Duration
}

func newProcess(seed uint64) *simulatedProcess {
	p := &simulatedProcess{random: rand.New(rand.NewPCG(seed, 0))}
	p.run(10*time.Second, quiet)
	return p
}

// run returns, for each level, the time from the start of the call until its first sample.
func (p *simulatedProcess) run(duration time.Duration, c conditions) map[Level]time.Duration {
	onsets, start := map[Level]time.Duration{}, p.now
	stopFrom, stopTo := p.now, p.now
	for p.now < start+duration {
		dueAt := p.now.Truncate(SampleInterval) + SampleInterval
		for c.timeShare > 0 && stopTo < dueAt {
			stopFrom = stopTo + time.Duration(p.random.ExpFloat64()*float64(c.stopLength)*(1-c.timeShare)/c.timeShare)
			stopTo = stopFrom + time.Duration(p.random.ExpFloat64()*float64(c.stopLength))
		}
		runAt := dueAt
		if stopFrom <= dueAt {
			runAt = max(dueAt, stopTo)
		}
		p.usedCPU, p.now = p.usedCPU+time.Duration(c.usedCores*float64(runAt-p.now)), runAt
		p.Update(p.now, Sample{Lateness: runAt - dueAt, CPUTime: p.usedCPU, Cores: 8, StealShare: c.stealShare, SiteDelay: c.siteDelay})
		if cores, isDue := p.StartProbe(p.now); isDue && cores <= c.availableCores {
			p.Recover(p.now)
		}
		if _, found := onsets[p.GetLevel()]; !found {
			onsets[p.GetLevel()] = p.now - start
		}
	}
	return onsets
}

const seedCount = 200

// Random stops leave some seconds nearly free.
func TestStarvedMachineIsFoundHeldAndReleased(t *testing.T) {
	checkStarvedMachines(t, seedCount/8, seedCount/25)
}

func TestEveryStarvedMachineIsFoundInTimeAndHeld(t *testing.T) {
	knownbug.ExpectFailure(t, "LIVE-22", func(t *testing.T) { checkStarvedMachines(t, 0, 0) })
}

// checkStarvedMachines limits the seeds of each fault whose verdict takes over 4 s, and those that are released during the fault.
func checkStarvedMachines(t *testing.T, maxLateCount, maxRelapseCount int) {
	for name, fault := range map[string]conditions{
		"stops of 100 ms":       {timeShare: 0.6, stopLength: 100 * time.Millisecond},
		"stops of 400 ms":       {timeShare: 0.6, stopLength: 400 * time.Millisecond},
		"steal of single cores": {stealShare: 0.6},
	} {
		t.Run(name, func(t *testing.T) {
			fault.usedCores, fault.availableCores = 1, 3
			var lateCount, relapseCount int
			for seed := range uint64(seedCount) {
				p := newProcess(seed)
				if _, found := p.run(4*time.Second, fault)[Starved]; !found {
					lateCount++
				}
				for !p.GetLevel().IsAvoided() {
					p.run(time.Second, fault)
				}
				if onsets := p.run(30*time.Second, fault); onsets[None]+onsets[Suspected] > 0 {
					relapseCount++
				}
				p.run(5*time.Second+SampleInterval, quiet)
				require.False(t, p.GetLevel().IsAvoided(), "seed %d", seed)
			}
			require.LessOrEqual(t, lateCount, maxLateCount)
			require.LessOrEqual(t, relapseCount, maxRelapseCount)
		})
	}
}

func TestUsualStealWithShortPeaksRarelyStarvesAMachine(t *testing.T) {
	require.LessOrEqual(t, countStarvingPeaks(), 12, "of 600 peaks")
}

func TestUsualStealWithShortPeaksStarvesNoMachine(t *testing.T) {
	knownbug.ExpectFailure(t, "LIVE-22", func(t *testing.T) { require.Zero(t, countStarvingPeaks(), "of 600 peaks") })
}

// countStarvingPeaks returns how many of 600 peaks of a second, each after 9 s of usualSteal, starve a machine.
func countStarvingPeaks() (starvedCount int) {
	peak := conditions{timeShare: 0.6, stopLength: 50 * time.Millisecond, stealShare: 0.8, usedCores: 1}
	for seed := range uint64(20) {
		p := newProcess(seed)
		for range 30 {
			p.run(9*time.Second, usualSteal)
			if _, found := p.run(time.Second, peak)[Starved]; found {
				starvedCount++
			}
		}
	}
	return starvedCount
}

func TestSinglePauseStarvesNoMachine(t *testing.T) {
	p := newProcess(1)
	p.Update(p.now+time.Minute, Sample{Lateness: time.Minute - SampleInterval, CPUTime: p.usedCPU, Cores: 8})
	require.False(t, p.GetLevel().IsAvoided())
}

func TestNodeThatFillsItsOwnCoresIsNotStarved(t *testing.T) {
	require.NotContains(t, newProcess(1).run(time.Minute, conditions{timeShare: 0.9, stopLength: 200 * time.Millisecond, usedCores: 7.5}), Starved)
}

func TestNodeThatIsSlowOnlyUnderLoadRecoversWithItsQuota(t *testing.T) {
	loaded := conditions{timeShare: 0.95, stopLength: 300 * time.Millisecond, usedCores: 0.33, availableCores: 0.33}
	idle := conditions{usedCores: 0.1, availableCores: 0.33}
	p := newProcess(1)
	require.Contains(t, p.run(2*time.Second, loaded), Starved)
	require.NotContains(t, p.run(2*time.Minute, idle), Suspected)
	p.run(probeInterval, quiet)
	require.False(t, p.GetLevel().IsAvoided())

	// Under a quota that stays, the work is tried again every few minutes.
	p.run(time.Minute, quiet)
	for range 3 {
		p.run(2*time.Second, loaded)
		require.Equal(t, Starved, p.GetLevel())
		require.NotContains(t, p.run(2*time.Minute, idle), Suspected)
		for p.GetLevel().IsAvoided() {
			p.run(time.Second, idle)
		}
	}
}

func TestStealShareIsThatOfTheLastInterval(t *testing.T) {
	var meter stealMeter
	meter.addLine("cpu  1000 0 0 9000 0 0 0 5000 70 0\n")
	require.Zero(t, meter.share)
	meter.addLine("cpu  1040 0 40 9100 10 0 10 5300 90 0\n")
	require.InDelta(t, 0.6, meter.share, 1e-9)
	meter.addLine("")
	require.InDelta(t, 0.6, meter.share, 1e-9)
}

func TestMachineWhoseStealHoversIsHeldUntilItIsUsual(t *testing.T) {
	p, hovering := newProcess(1), quiet
	for _, hovering.stealShare = range []float64{0.58, 0.42, 0.5, 0.38} {
		p.run(20*time.Second, hovering)
		require.True(t, p.GetLevel().IsAvoided(), "at %v", hovering.stealShare)
	}
	hovering.stealShare = 0.25
	p.run(6*time.Second, hovering)
	require.False(t, p.GetLevel().IsAvoided())
}

func TestSecondsWithoutStealNeitherReleaseAMachineNorMakeItATarget(t *testing.T) {
	for stealShare, expected := range map[float64]Level{0.4: Suspected, 0.6: Recovering} {
		p, busy := newProcess(1), quiet
		busy.stealShare = stealShare
		p.run(10*time.Second, busy)
		p.run(4*time.Second, quiet)
		require.Equal(t, expected, p.GetLevel())
	}
}

func TestNodeWhoseNetworkPathQueuesOnlyUnderLoadIsHeldLongerEachTime(t *testing.T) {
	p, queued := newProcess(1), quiet
	queued.siteDelay = 500 * time.Millisecond
	for _, expected := range []time.Duration{time.Second, 10 * time.Second, 20 * time.Second, 40 * time.Second, time.Minute, time.Minute} {
		require.Contains(t, p.run(2*time.Second, queued), Starved)
		start := p.now
		for p.GetLevel().IsAvoided() {
			p.run(SampleInterval, quiet)
		}
		require.InDelta(t, expected.Seconds()+1, (p.now - start).Seconds(), 1)
	}
}
