// Package ladder makes a viewer's two decisions: which rendition to request,
// and how far behind capture to play.
//
// It has no I/O and no clock: each method takes the time since an arbitrary
// origin. player/src/ladder.ts and player/src/pacer.ts are the same state
// machines for browsers, and both languages pass the vectors in testdata.
package ladder

import (
	"math"
	"slices"
	"time"
)

// AudioOnly is the Rendition of a ladder that requests no video.
const AudioOnly = -1

const (
	// upHeadroom and downHeadroom multiply a rendition's bitrate, audio included,
	// to give the throughput at which it is selected and at which it is left.
	upHeadroom   = 1.2
	downHeadroom = 1.02
	// A transfer is abandoned when it has run for MinBacklogDuration below
	// abandonRatio of its bitrate, or when video trails audio by maxVideoLag and
	// arrives below catchUpRatio of it.
	abandonRatio = 0.8
	catchUpRatio = 2
	maxVideoLag  = 700 * time.Millisecond
	// MinBacklogDuration is the shortest incomplete transfer that counts as a measurement.
	MinBacklogDuration = 200 * time.Millisecond

	// A step down within failureWindow of a step up doubles the dwell time.
	minDwell      = 2 * time.Second
	maxDwell      = 32 * time.Second
	failureWindow = 8 * time.Second
	// After switchBudget switches within switchWindow, a step up between
	// renditions needs exhaustedDwell. Steps down and probes are never limited.
	switchBudget   = 3
	switchWindow   = time.Minute
	exhaustedDwell = 25 * time.Second

	minProbeInterval = 600 * time.Millisecond
	maxProbeInterval = 2400 * time.Millisecond

	never = time.Duration(math.MinInt64 / 2)
)

// Rendition describes one video rendition. Index 0 is the top rendition.
type Rendition struct {
	// Bitrate is in bit/s, audio included. It is 0 if the host does not declare the rendition.
	Bitrate int `json:"bitrate"`
	// Available is false while the site or the host cannot supply the rendition.
	Available bool `json:"available"`
}

// Ladder selects the rendition to request. It steps down at once, and up after
// a measurement shows room. The caller applies each step at a keyframe.
type Ladder struct {
	renditions []Rendition
	current    int
	throughput throughputWindow

	dwell         time.Duration
	lastStepUp    time.Duration
	switchTimes   [switchBudget]time.Duration // Newest first.
	probeInterval time.Duration
	nextProbe     time.Duration
	// audioRates are the rates in bit/s at which the last audio parts arrived, newest first.
	audioRates [3]float64
}

// New returns a ladder that selects its first rendition for initialBandwidth in
// bit/s. With 0 it starts at the top, and the join's backlog is the first probe.
func New(initialBandwidth int) Ladder {
	ladder := Ladder{current: AudioOnly, dwell: minDwell, lastStepUp: never, probeInterval: minProbeInterval}
	ladder.throughput.initial = math.Inf(1)
	if initialBandwidth > 0 {
		ladder.throughput.initial = float64(initialBandwidth)
	}
	for index := range ladder.switchTimes {
		ladder.switchTimes[index] = never
	}
	return ladder
}

// Rendition returns the rendition to request, or AudioOnly.
func (l *Ladder) Rendition() int { return l.current }

// Bandwidth returns the estimated throughput in bit/s, or 0 if it is unknown.
func (l *Ladder) Bandwidth() int {
	if estimate := l.throughput.estimate(slowSampleCount); !math.IsInf(estimate, 1) {
		return int(estimate)
	}
	return 0
}

// SetRenditions replaces the renditions, and leaves the current one if it is unavailable.
func (l *Ladder) SetRenditions(now time.Duration, renditions []Rendition) {
	hadVideo := l.findLowest(false) != AudioOnly
	l.renditions = append(l.renditions[:0], renditions...)
	if l.current == AudioOnly && hadVideo || l.current != AudioOnly && l.isAvailable(l.current) {
		return
	}
	selected := l.selectRendition(l.throughput.estimate(slowSampleCount))
	if selected == AudioOnly {
		selected = l.Lowest()
	}
	if hadVideo {
		l.switchTo(now, selected)
	} else {
		l.current = selected
	}
}

// Lowest returns the lowest available rendition. If none is available it returns
// the lowest declared one, which is the first to return, or else AudioOnly.
func (l *Ladder) Lowest() int {
	if lowest := l.findLowest(true); lowest != AudioOnly {
		return lowest
	}
	return l.findLowest(false)
}

// ObserveTransfer records that byteCount bytes arrived in the duration of one
// video part's transfer. An edge sends each part as a burst, so each is a probe.
func (l *Ladder) ObserveTransfer(now time.Duration, byteCount int, duration time.Duration) {
	if l.current == AudioOnly {
		return
	}
	l.throughput.add(byteCount, duration)
	if l.throughput.count < fastSampleCount {
		return
	}
	fast := l.throughput.estimate(fastSampleCount)
	if fast < downHeadroom*float64(l.renditions[l.current].Bitrate) {
		l.stepDown(now, fast)
		return
	}
	// Both windows must select the same rendition, so that one recovery is one switch.
	selected := l.selectRendition(l.throughput.estimate(slowSampleCount))
	if selected != AudioOnly && selected < l.current && selected == l.selectRendition(fast) && l.mayStepUp(now) {
		l.lastStepUp = now
		l.switchTo(now, selected)
	}
}

// ObserveBacklog records that video trails audio by lag, and that byteCount bytes
// of the latest transfer arrived in duration. It reports whether the ladder
// stepped down, in which case the caller abandons the transfer at once.
func (l *Ladder) ObserveBacklog(now, lag time.Duration, byteCount int, duration time.Duration) bool {
	if l.current == AudioOnly {
		return false
	}
	bitrate := float64(l.renditions[l.current].Bitrate)
	switch rate := computeRate(byteCount, duration); {
	case duration >= MinBacklogDuration && rate < abandonRatio*bitrate:
		l.throughput.reset(rate)
		l.stepDown(now, rate)
	case lag >= maxVideoLag && rate < catchUpRatio*bitrate:
		l.stepDown(now, l.throughput.estimate(fastSampleCount))
	default:
		return false
	}
	return true
}

// ObserveAudio records that byteCount bytes of an audio part arrived in duration,
// after its first packet. A probe on a slow link would queue ahead of the audio,
// so none starts while every recent audio part shows that the link is too slow.
func (l *Ladder) ObserveAudio(byteCount int, duration time.Duration) {
	copy(l.audioRates[1:], l.audioRates[:])
	l.audioRates[0] = computeRate(byteCount, duration)
}

// StartProbe reports whether the caller should now fetch a recent part of the
// Lowest rendition. The caller passes the outcome to ObserveProbe.
func (l *Ladder) StartProbe(now time.Duration) bool {
	if l.current != AudioOnly || now < l.nextProbe || l.findLowest(true) == AudioOnly ||
		slices.Max(l.audioRates[:]) < float64(l.renditions[l.Lowest()].Bitrate) {
		return false
	}
	l.nextProbe = now + maxProbeInterval
	return true
}

// ObserveProbe records the outcome of a probe. byteCount is 0 if it failed or timed out.
func (l *Ladder) ObserveProbe(now time.Duration, byteCount int, duration time.Duration) {
	lowest := l.Lowest()
	if l.current != AudioOnly || lowest == AudioOnly {
		return
	}
	l.nextProbe = now + l.probeInterval
	if rate := computeRate(byteCount, duration); rate >= downHeadroom*float64(l.renditions[lowest].Bitrate) {
		l.throughput.reset(rate)
		l.lastStepUp = now
		l.switchTo(now, lowest)
	}
}

// stepDown leaves the current rendition for the best lower one that bandwidth carries.
func (l *Ladder) stepDown(now time.Duration, bandwidth float64) {
	selected := AudioOnly
	for index := l.current + 1; index < len(l.renditions); index++ {
		if bitrate := float64(l.renditions[index].Bitrate); l.isAvailable(index) && bandwidth >= abandonRatio*bitrate {
			selected = index
			if bandwidth >= upHeadroom*bitrate {
				break
			}
		}
	}
	if now-l.lastStepUp < failureWindow {
		l.dwell = min(2*l.dwell, maxDwell)
		l.probeInterval = min(2*l.probeInterval, maxProbeInterval)
	} else if now-l.switchTimes[0] >= failureWindow {
		l.dwell, l.probeInterval = minDwell, minProbeInterval
	}
	l.lastStepUp = never
	l.nextProbe = now + l.probeInterval
	l.throughput.reset(bandwidth)
	l.switchTo(now, selected)
}

func (l *Ladder) mayStepUp(now time.Duration) bool {
	dwell := l.dwell
	if now-l.switchTimes[switchBudget-1] < switchWindow {
		dwell = max(dwell, exhaustedDwell)
	}
	return now-l.switchTimes[0] >= dwell
}

func (l *Ladder) switchTo(now time.Duration, rendition int) {
	if rendition != l.current {
		l.current = rendition
		copy(l.switchTimes[1:], l.switchTimes[:])
		l.switchTimes[0] = now
	}
}

// selectRendition returns the best available rendition that bandwidth carries with headroom.
func (l *Ladder) selectRendition(bandwidth float64) int {
	for index, rendition := range l.renditions {
		if l.isAvailable(index) && bandwidth >= upHeadroom*float64(rendition.Bitrate) {
			return index
		}
	}
	return AudioOnly
}

func (l *Ladder) findLowest(mustBeAvailable bool) int {
	for index := len(l.renditions) - 1; index >= 0; index-- {
		if l.renditions[index].Bitrate > 0 && (l.renditions[index].Available || !mustBeAvailable) {
			return index
		}
	}
	return AudioOnly
}

func (l *Ladder) isAvailable(index int) bool {
	return index < len(l.renditions) && l.renditions[index].Available && l.renditions[index].Bitrate > 0
}
