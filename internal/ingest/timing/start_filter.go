package timing

import (
	"cmp"
	"time"

	"github.com/sobel-market/livedge/internal/media"
)

const (
	// startFrameCount is the number of a track's first frames that show which of two disagreeing timestamps is wrong.
	startFrameCount = 4
	// startTimeout limits the wait for each of them.
	startTimeout = 100 * time.Millisecond
	// maxFirstGap is less than any gap that a trackClock could take for a step.
	maxFirstGap = maxUnsupportedGap / 2
)

// startFilter holds each track's first frame until the second agrees with it.
// A trackClock judges a timestamp by the earlier ones, which the first lacks.
type startFilter struct {
	held    [media.TrackCount][]Times
	started media.TrackSet
}

func (f *startFilter) addFrame(frame Times, tracks *trackSet) {
	if f.started.Contains(frame.Track) {
		tracks.addFrame(frame)
		return
	}
	held := append(f.held[frame.Track], frame)
	if f.held[frame.Track] = held; len(held) == startFrameCount || len(held) == 2 && !isSuspect(held[0], held[1], 0) {
		f.release(frame.Track, tracks)
	}
}

func (f *startFilter) advance(now time.Duration, tracks *trackSet) {
	for track, held := range f.held {
		if len(held) > 0 && now-held[len(held)-1].ArrivedAt > startTimeout {
			f.release(media.Track(track), tracks)
		}
	}
}

func (f *startFilter) release(track media.Track, tracks *trackSet) {
	held := f.held[track]
	if f.held[track], f.started = nil, f.started.With(track); len(held) > 1 {
		repairFirstTimestamp(&held[0], held[1:])
	}
	for _, frame := range held {
		tracks.addFrame(frame)
	}
}

// isSuspect reports whether the timestamps of two frames fall, or are further apart than interval and than their arrivals.
func isSuspect(first, second Times, interval time.Duration) bool {
	distance := second.DecodeTime - first.DecodeTime
	return distance < 0 || distance > max(interval, second.ArrivedAt-first.ArrivedAt)+maxFirstGap
}

// repairFirstTimestamp puts first one interval before the later frames, if those agree with each other and not with it.
func repairFirstTimestamp(first *Times, later []Times) {
	interval := max(later[0].ArrivedAt-first.ArrivedAt, time.Millisecond)
	for index := len(later) - 1; index > 0; index-- {
		previous := later[index].DecodeTime - later[index-1].DecodeTime
		if previous <= 0 || index < len(later)-1 && (previous > 2*interval || interval > 2*previous) {
			return
		}
		interval = previous
	}
	if isSuspect(*first, later[0], interval) && (len(later) > 1 || first.DecodeTime > later[0].DecodeTime) {
		first.DecodeTime, first.IsRepaired = later[0].DecodeTime-cmp.Or(first.Duration, interval), true
	}
}
