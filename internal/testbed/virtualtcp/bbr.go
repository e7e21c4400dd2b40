package virtualtcp

import (
	"math/rand/v2"
	"slices"
	"time"
)

// The constants are those of net/ipv4/tcp_bbr.c in Linux. Windows are in segments.
const (
	initialWindow = 10
	minWindow     = 4
	// windowAllowance stands for the kernel's allowances for segmentation offload and delayed acknowledgements.
	windowAllowance      = 8
	startupGain          = 2.885
	bandwidthRounds      = 10
	minRoundTripLifetime = 10 * time.Second
	probeRTTDuration     = 200 * time.Millisecond
)

var cycleGains = [...]float64{1.25, 0.75, 1, 1, 1, 1, 1, 1}

type bbrMode uint8

const (
	modeStartup bbrMode = iota
	modeDrain
	modeProbeBandwidth
	modeProbeRTT
)

// ackSample is what one acknowledgement shows.
type ackSample struct {
	ackedCount, lostCount, inFlightCount int
	// deliveredCount is the connection's total, and priorDeliveredCount its value when the newest acknowledged segment left.
	deliveredCount, priorDeliveredCount int
	// rate is in segments a second, or 0 if the interval was too short.
	rate                       float64
	roundTrip                  time.Duration
	isAppLimited, isRecovering bool
}

// bbr is version 1 of BBR, without its detection of policers.
type bbr struct {
	mode                bbrMode
	window, priorWindow int
	// pacingRate and bandwidths are in segments a second. bandwidths has the highest of each round, newest first.
	pacingRate                                         float64
	bandwidths                                         [bandwidthRounds]float64
	pendingRounds, roundEndCount                       int
	fullBandwidth                                      float64
	flatRounds, cycleIndex                             int
	minRoundTrip, minRoundTripTime                     time.Duration
	cycleTime, probeRTTEnd                             time.Duration
	isPipeFull, wasRecovering, isConserving, isRestart bool
}

func newBBR(now time.Duration, window, deliveredCount int, roundTrip, minRoundTrip time.Duration) bbr {
	return bbr{
		window: window, pacingRate: startupGain * float64(window) / roundTrip.Seconds(),
		roundEndCount: deliveredCount, minRoundTrip: minRoundTrip, minRoundTripTime: now,
	}
}

func (b *bbr) getBandwidth() float64 { return slices.Max(b.bandwidths[:]) }

func (b *bbr) getTargetWindow(gain float64) int {
	return int(gain*b.getBandwidth()*b.minRoundTrip.Seconds()) + windowAllowance
}

func (b *bbr) getGains() (pacing, window float64) {
	switch b.mode {
	case modeStartup:
		return startupGain, startupGain
	case modeDrain:
		return 1 / startupGain, startupGain
	case modeProbeBandwidth:
		return cycleGains[b.cycleIndex], 2
	default:
		return 1, 1
	}
}

func (b *bbr) update(now time.Duration, sample ackSample) {
	isRoundStart := sample.priorDeliveredCount >= b.roundEndCount
	if isRoundStart {
		b.roundEndCount, b.pendingRounds, b.isConserving = sample.deliveredCount, b.pendingRounds+1, false
	}
	if sample.rate > 0 && (!sample.isAppLimited || sample.rate >= b.getBandwidth()) {
		for ; b.pendingRounds > 0; b.pendingRounds-- {
			copy(b.bandwidths[1:], b.bandwidths[:])
			b.bandwidths[0] = 0
		}
		b.bandwidths[0] = max(b.bandwidths[0], sample.rate)
	}
	if isRoundStart && !b.isPipeFull && !sample.isAppLimited {
		if b.flatRounds++; b.getBandwidth() >= 1.25*b.fullBandwidth {
			b.fullBandwidth, b.flatRounds = b.getBandwidth(), 0
		}
		b.isPipeFull = b.flatRounds >= 3
	}
	b.updateMode(now, sample)
	b.updateMinRoundTrip(now, sample)
	pacingGain, windowGain := b.getGains()
	if rate := pacingGain * b.getBandwidth(); b.isPipeFull || rate > b.pacingRate {
		b.pacingRate = rate
	}
	b.updateWindow(sample, b.getTargetWindow(windowGain))
}

func (b *bbr) updateMode(now time.Duration, sample ackSample) {
	gain, hasElapsed := cycleGains[b.cycleIndex], now-b.cycleTime > b.minRoundTrip
	switch {
	case b.mode == modeStartup && b.isPipeFull:
		b.mode = modeDrain
	case b.mode == modeDrain && sample.inFlightCount <= b.getTargetWindow(1):
		b.mode, b.cycleIndex, b.cycleTime = modeProbeBandwidth, (2+rand.IntN(len(cycleGains)-1))%len(cycleGains), now
	case b.mode != modeProbeBandwidth:
	case gain > 1 && hasElapsed && (sample.lostCount > 0 || sample.inFlightCount >= b.getTargetWindow(gain)),
		gain < 1 && sample.inFlightCount <= b.getTargetWindow(1), gain <= 1 && hasElapsed:
		b.cycleIndex, b.cycleTime = (b.cycleIndex+1)%len(cycleGains), now
	}
}

func (b *bbr) updateMinRoundTrip(now time.Duration, sample ackSample) {
	hasExpired := now-b.minRoundTripTime > minRoundTripLifetime
	if sample.roundTrip < b.minRoundTrip || hasExpired {
		b.minRoundTrip, b.minRoundTripTime = sample.roundTrip, now
	}
	if hasExpired && !b.isRestart && b.mode != modeProbeRTT {
		b.mode, b.priorWindow, b.probeRTTEnd = modeProbeRTT, max(b.window, b.priorWindow), 0
	}
	switch b.isRestart = false; {
	case b.mode != modeProbeRTT:
	case b.probeRTTEnd == 0 && sample.inFlightCount <= minWindow:
		b.probeRTTEnd = now + probeRTTDuration
	case b.probeRTTEnd > 0 && now > b.probeRTTEnd:
		b.mode, b.window, b.minRoundTripTime = modeStartup, max(b.window, b.priorWindow), now
	}
}

func (b *bbr) updateWindow(sample ackSample, target int) {
	switch {
	case sample.isRecovering && !b.wasRecovering:
		b.isConserving, b.roundEndCount = true, sample.deliveredCount
		b.priorWindow, b.window = b.window, sample.inFlightCount+sample.ackedCount
	case !sample.isRecovering && b.wasRecovering:
		b.isConserving, b.window = false, max(b.window, b.priorWindow)
	default:
		b.window = max(1, b.window-sample.lostCount)
	}
	switch b.wasRecovering = sample.isRecovering; {
	case b.isConserving:
		b.window = max(b.window, sample.inFlightCount+sample.ackedCount)
	case b.isPipeFull:
		b.window = max(minWindow, min(b.window+sample.ackedCount, target))
	case b.window < target || sample.deliveredCount < initialWindow:
		b.window = max(minWindow, b.window+sample.ackedCount)
	}
	if b.mode == modeProbeRTT {
		b.window = min(b.window, minWindow)
	}
}

func (b *bbr) observeTimeout() {
	if !b.wasRecovering {
		b.priorWindow = b.window
	}
	b.window, b.fullBandwidth, b.wasRecovering, b.isConserving = 1, 0, true, false
}
