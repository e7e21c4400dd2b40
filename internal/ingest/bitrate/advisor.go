// Package bitrate decides the target bitrate that an origin sends to its host. It performs no I/O.
//
// A host sends each video frame's header at once, and its data when the uplink has room. The time
// between the two arrivals is therefore the queue on the host, whatever its clock, encoder or route.
package bitrate

import (
	"math"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
)

const (
	// MinBitrate is audio and a few pictures a second.
	MinBitrate = 128_000
	// minCeiling is the least value at which the target stops rising. It is the first target.
	minCeiling = 10_000_000
	// maxPromptLag is the longest time from a frame's header to its data that shows no queue.
	maxPromptLag = 100 * time.Millisecond
	// minQueueDuration is how long every frame must be late, and the shortest period of a
	// rate measurement. A retransmission, or a host's pause to empty the path, is over sooner.
	minQueueDuration = 600 * time.Millisecond
	// minRateRatio is the least measurement, relative to the recent rate, so that one stall does not cost most of the bitrate.
	minRateRatio = 0.7
	// stallTimeout is how long the data of no frame may arrive before that counts as a measurement.
	stallTimeout = time.Second
	// After a queue, the target is at most maxUtilization of the delivered rate. It is lower, down to
	// minUtilization, by what empties the queue in drainDuration.
	maxUtilization, minUtilization = 0.85, 0.5
	drainDuration                  = 4 * time.Second
	// The target grows by slowGrowth a second while it is between maxUtilization and probeMargin
	// times the capacity that the last queue has shown, and by fastGrowth otherwise.
	slowGrowth, fastGrowth, probeMargin = 1.1, 1.6, 1.2
	// minChange is the relative change of the target that is worth a message.
	minChange = 0.05
	// maxWaitingCount bounds a track's headers whose data has not arrived.
	maxWaitingCount = 1024
)

// Advisor follows one host's connection to one origin. Times are on any monotonic clock.
type Advisor struct {
	tracks [media.TrackCount]trackState
	// target is in bit/s, and reported is the last result of Update, or 0.
	target, reported float64
	// capacity is the delivered rate during the last queue, or 0.
	capacity float64
	// promptAt is when video last had no queue, and updatedAt the time of the last Update.
	promptAt, updatedAt time.Time
	// queuePeriod starts at promptAt or at the last decrease, and ratePeriod every second.
	queuePeriod, ratePeriod period
	// recentRate is the delivered rate of the last ratePeriod, in bit/s.
	recentRate float64
}

type trackState struct {
	// waiting has the headers without data, in the order of their numbers.
	waiting []header
	// nextNumber follows the newest frame whose data has arrived.
	nextNumber uint64
	// nextHeader is the number that continues the headers since a keyframe, or 0. After
	// a gap in the numbers, a host sends no live data until the next keyframe.
	nextHeader uint64
}

type header struct {
	number    uint64
	arrivedAt time.Time
}

type period struct {
	start     time.Time
	byteCount int
}

func (p period) getRate(now time.Time) float64 {
	return 8 * float64(p.byteCount) / now.Sub(p.start).Seconds()
}

// NewAdvisor returns the Advisor of a host that starts to send at now.
func NewAdvisor(now time.Time) *Advisor {
	return &Advisor{target: minCeiling, promptAt: now, updatedAt: now, queuePeriod: period{start: now}, ratePeriod: period{start: now}}
}

// AddHeader takes the header of a live video frame.
func (a *Advisor) AddHeader(track media.Track, number uint64, isKeyframe bool, now time.Time) {
	if a.measureLag(now) == 0 {
		a.markPrompt(now)
	}
	state := &a.tracks[track]
	if !isKeyframe && (state.nextHeader == 0 || number != state.nextHeader) {
		state.waiting, state.nextHeader = state.waiting[:0], 0
		return
	}
	if state.nextHeader = number + 1; number >= state.nextNumber && len(state.waiting) < maxWaitingCount {
		state.waiting = append(state.waiting, header{number, now})
	}
}

// AddAudio takes the size of an audio frame.
func (a *Advisor) AddAudio(size int) { a.addBytes(size) }

// AddVideoData takes the size of a complete video frame, live or not.
func (a *Advisor) AddVideoData(track media.Track, number uint64, size int, now time.Time) {
	a.addBytes(size)
	state := &a.tracks[track]
	state.nextNumber = max(state.nextNumber, number+1)
	// The host has left the earlier frames to its backlog.
	state.waiting = slices.DeleteFunc(state.waiting, func(waiting header) bool { return waiting.number < number })
	lag := a.measureLag(now)
	if len(state.waiting) > 0 && state.waiting[0].number == number {
		state.waiting = slices.Delete(state.waiting, 0, 1)
	}
	if lag <= maxPromptLag {
		a.markPrompt(now)
	} else if now.Sub(a.queuePeriod.start) >= minQueueDuration {
		a.decrease(lag, now)
	}
}

// ForgetHeaders is for an origin that has told the host to withhold data, which shows nothing about the uplink.
func (a *Advisor) ForgetHeaders() {
	for track := range a.tracks {
		a.tracks[track].waiting, a.tracks[track].nextHeader = nil, 0
	}
}

// Update returns the target in bit/s if the host must be told, and otherwise 0. Call it about every 100 ms.
func (a *Advisor) Update(now time.Time) int {
	if now.Sub(a.ratePeriod.start) >= time.Second {
		a.recentRate, a.ratePeriod = a.ratePeriod.getRate(now), period{start: now}
	}
	switch lag := a.measureLag(now); {
	case lag == 0:
		a.markPrompt(now)
	case now.Sub(a.queuePeriod.start) >= stallTimeout:
		a.decrease(lag, now)
	}
	ceiling := max(minCeiling, 2*a.recentRate)
	if now.Sub(a.promptAt) <= 2*maxPromptLag && a.target < ceiling {
		growth := fastGrowth
		if a.target >= maxUtilization*a.capacity && a.target < probeMargin*a.capacity {
			growth = slowGrowth
		}
		a.target = min(a.target*math.Pow(growth, min(now.Sub(a.updatedAt), stallTimeout).Seconds()), ceiling)
	}
	if a.updatedAt = now; math.Abs(a.target-a.reported) <= minChange*a.reported {
		return 0
	}
	a.reported = a.target
	return int(a.target)
}

func (a *Advisor) addBytes(byteCount int) {
	a.queuePeriod.byteCount += byteCount
	a.ratePeriod.byteCount += byteCount
}

func (a *Advisor) markPrompt(now time.Time) { a.promptAt, a.queuePeriod = now, period{start: now} }

// measureLag returns the age of the oldest header without data, or 0.
func (a *Advisor) measureLag(now time.Time) (lag time.Duration) {
	for track := range a.tracks {
		if waiting := a.tracks[track].waiting; len(waiting) > 0 {
			lag = max(lag, now.Sub(waiting[0].arrivedAt))
		}
	}
	return lag
}

// decrease ends a queuePeriod, in which the host always had data to send, so that its rate is the uplink's.
func (a *Advisor) decrease(lag time.Duration, now time.Time) {
	a.capacity = max(a.queuePeriod.getRate(now), minRateRatio*min(a.target, a.recentRate))
	utilization := max(maxUtilization-lag.Seconds()/drainDuration.Seconds(), minUtilization)
	a.target, a.queuePeriod = max(min(a.target, utilization*a.capacity), MinBitrate), period{start: now}
}
