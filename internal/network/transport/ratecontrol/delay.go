package ratecontrol

import (
	"slices"
	"time"
)

const (
	// persistentSamples is the number of consecutive samples that must show a queue.
	persistentSamples = 3
	// minPathStep is the least rise of the delay between two samples that counts as a longer path.
	minPathStep = 40 * time.Millisecond
	// Senders make a queue grow or drain. So a delay is the path's own if its minimum stays within flatDelay for
	// three periods of throughputTime. A full queue is flat too, but it loses more than flatLoss.
	flatDelay, flatLoss = 4 * time.Millisecond, 0.001
)

// delayFilter separates the queue from the rest of the one-way delay: the path, the clocks' offset, and jitter.
type delayFilter struct {
	// These are newest first. minima and maxima are the extremes of the last periods, without single late samples.
	recent, minima, maxima [persistentSamples]time.Duration
	periodCount            int
	periodStart            time.Duration
	// The delay without a queue is the sum of these. The last two are assumptions, which are dropped when
	// they prove wrong: adopted is a delay that has lasted, and step a rise in one sample.
	base, adopted, step time.Duration
	jitter, queue       time.Duration
}

func (f *delayFilter) measureQueue(delay time.Duration) time.Duration {
	return max(delay-f.base-f.adopted-f.step-f.jitter, 0)
}

// observe returns the queue's delay. arrivedAt is on the receiver's clock.
func (f *delayFilter) observe(arrivedAt, delay time.Duration, mayStep bool, loss float64) time.Duration {
	if f.periodCount == 0 {
		f.base, f.recent = delay, [persistentSamples]time.Duration{delay, delay, delay}
	}
	if rise := delay - f.recent[0]; mayStep && rise > max(minPathStep, f.step) && f.queue < minPathStep {
		f.step = rise
	}
	// A queue changes smoothly, so its second difference is small.
	f.jitter += (min((delay-2*f.recent[0]+f.recent[1]).Abs(), minPathStep) - f.jitter) / historySamples
	f.base, f.recent = min(f.base, delay), [persistentSamples]time.Duration{delay, f.recent[0], f.recent[1]}
	f.followFlatDelay(arrivedAt, delay, loss)
	// One fast datagram does not disprove a longer path with jitter.
	highest := slices.Max(f.recent[:])
	if highest-f.base < f.adopted-drainedDelay {
		// It was a queue, and the rest of it may be one too.
		f.adopted = 0
	}
	f.step = max(min(f.step, highest-f.base-f.adopted), 0)
	if f.queue = f.measureQueue(slices.Min(f.recent[:])); f.queue > maxThreshold/2 {
		// The step was the beginning of a queue.
		f.queue, f.step = f.queue+f.step, 0
	}
	return f.queue
}

// followFlatDelay follows a longer path, and the drift of the clocks.
func (f *delayFilter) followFlatDelay(arrivedAt, delay time.Duration, loss float64) {
	if f.periodCount > 0 && arrivedAt-f.periodStart < throughputTime {
		f.minima[0], f.maxima[0] = min(f.minima[0], delay), max(f.maxima[0], slices.Min(f.recent[:]))
		return
	}
	lowest := slices.Min(f.minima[:])
	isFlat := slices.Max(f.minima[:])-lowest < flatDelay && slices.Max(f.maxima[:])-lowest < min(drainedDelay+2*f.jitter, queuedDelay)
	if f.periodCount >= len(f.minima) && isFlat && loss < maxRandomLoss {
		rise := max(min(lowest, delay)-f.base-f.adopted, 0)
		if f.adopted, f.step = f.adopted+rise, max(f.step-rise, 0); loss < flatLoss && rise < flatDelay {
			f.base, f.adopted = f.base+f.adopted, 0
		}
	}
	f.minima, f.periodStart = [persistentSamples]time.Duration{delay, f.minima[0], f.minima[1]}, arrivedAt
	f.maxima = [persistentSamples]time.Duration{slices.Min(f.recent[:]), f.maxima[0], f.maxima[1]}
	f.periodCount++
}

// forgetLongerPath is for a path that overflows.
func (f *delayFilter) forgetLongerPath() {
	f.adopted, f.step, f.periodCount = 0, 0, 1
}
