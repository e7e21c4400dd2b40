package edge

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/delivery/httpserver"
	"github.com/sobel-market/livedge/internal/media"
)

// noIndex is greater than every part index.
const noIndex = math.MaxUint64

// view is an immutable snapshot of a channel.
type view struct {
	window
	// serial differs from that of every other view of the channel, and is not 0.
	serial uint64
	// listed has the last slot of each demanded playlist, or nil.
	listed [media.TrackCount]*slot
	// requestedFrom has the index from which each video track is requested from
	// the feed, or noIndex.
	requestedFrom [media.TrackCount]uint64
	// demandedTracks, demandedPlaylists and streamedTracks are the feed's demand.
	demandedTracks, demandedPlaylists, streamedTracks media.TrackSet
	// reachable has the tracks that can reach the site. available is what
	// viewers are told: it omits those that are about to be capped, and those
	// that the host is not delivering.
	reachable, available media.TrackSet
	// isWarm is true once the window has caught up with the feed's backlog.
	isWarm bool
	// isClosed is true if an operator ended or deleted the channel.
	isClosed, isPrivate bool
	accessVersion       uint64
	budget              time.Duration
	isImmediate         bool
	// keyframeInterval is the time between the last two keyframes.
	keyframeInterval time.Duration
	status           *status
	showCheck        showCheck
	// public is the result of buildPublicView, in which isRestricted is true.
	public       *view
	isRestricted bool
}

// status is the state that viewers are told.
type status struct {
	time                             time.Time
	isDegraded, isIsolated, isMoving bool
	available                        media.TrackSet
	delayIncrease                    time.Duration
	pushMessage                      []byte
	stateField                       *httpserver.Field
	cmsdField                        *httpserver.Field
}

// window has a channel's recent slots in index order. Indexes are consecutive
// unless the feed was cut off or the generation changed.
type window []*slot

// newest returns the last slot, or nil.
func (w window) newest() *slot {
	if len(w) == 0 {
		return nil
	}
	return w[len(w)-1]
}

// search returns the position of the first slot at or after index, and whether
// that slot has index.
func (w window) search(index uint64) (int, bool) {
	if len(w) == 0 || index > w.newest().entry.Index {
		return len(w), false
	}
	if distance := w.newest().entry.Index - index; distance < uint64(len(w)) {
		if position := len(w) - 1 - int(distance); w[position].entry.Index == index {
			return position, true
		}
	}
	return slices.BinarySearchFunc(w, index, func(slot *slot, index uint64) int { return cmp.Compare(slot.entry.Index, index) })
}

// searchYounger returns the position of the first slot at or after index that is younger than maxAge.
func (w window) searchYounger(index uint64, maxAge time.Duration, now time.Time) int {
	position, _ := w.search(index)
	for position < len(w) && w[position].age(now) >= maxAge {
		position++
	}
	return position
}

// slice returns the slots with the indexes from first to last.
func (w window) slice(first, last uint64) window {
	start, _ := w.search(first)
	end, _ := w.search(last + 1)
	return w[start:end]
}

// find returns the slot of index, or nil.
func (w window) find(index uint64) *slot {
	if position, found := w.search(index); found {
		return w[position]
	}
	return nil
}

// continuesAt reports whether the slot at position follows its predecessor in one show.
func (w window) continuesAt(position int) bool {
	return position > 0 && w[position-1].entry.Index+1 == w[position].entry.Index && !w[position-1].entry.EndOfShow
}

// findKeyframe returns the position of the last keyframe of track at or before
// position, or else of the first slot from which position is reached without a break.
func (w window) findKeyframe(track media.Track, position int) int {
	for !w[position].startsVideo(track) && w.continuesAt(position) {
		position--
	}
	return position
}

// findJoinSlot returns the last slot captured by latest at which track can start.
// Failing that, it returns the first one after latest, or else the slot that
// was being captured at latest. It ignores slots captured before earliest, and
// w must not be empty.
func (w window) findJoinSlot(track media.Track, earliest, latest time.Time) *slot {
	var keyframe *slot
	fallback := w.newest()
	for position := len(w) - 1; w[position].entry.CaptureTime.After(earliest); position-- {
		slot := w[position]
		if fallback.entry.CaptureTime.After(latest) {
			fallback = slot
		}
		if slot.startsVideo(track) {
			if keyframe = slot; !slot.entry.CaptureTime.After(latest) {
				break
			}
		}
		if !w.continuesAt(position) {
			break
		}
	}
	return cmp.Or(keyframe, fallback)
}

// contentAge returns the time since the end of the newest entry was captured,
// or 0 if no show is running.
func (v *view) contentAge(now time.Time) time.Duration {
	if newest := v.newest(); newest != nil && !v.hasShowEnded() {
		return newest.age(now) - newest.entry.Duration
	}
	return 0
}

// lag returns the time since the origin wrote the newest entry, which excludes
// the delay of the host. w must not be empty.
func (w window) lag(now time.Time) time.Duration { return now.Sub(w.newest().cutTime()) }

// ageLimits are the ages of a part's oldest sample at which its treatment changes.
type ageLimits struct {
	// maxContentAge is the promise. The other limits leave a margin for the
	// time between a Poll and the response's arrival.
	maxContentAge time.Duration
	// unlist is 0.5 s before the promised limit of maxContentAge less 1 s.
	unlist time.Duration
	// abandon ends a push response's wait for the video of a listed entry.
	abandon time.Duration
	// fallback ends an LL-HLS request's wait for video, so that it gets the slate before the URI expires.
	fallback time.Duration
	// expire is halfway between maxContentAge less 0.5 s and maxContentAge.
	expire time.Duration
}

func newAgeLimits(maxContentAge time.Duration) ageLimits {
	return ageLimits{
		maxContentAge: maxContentAge, unlist: maxContentAge - 1500*time.Millisecond,
		abandon: maxContentAge - time.Second, fallback: maxContentAge - 350*time.Millisecond, expire: maxContentAge - 250*time.Millisecond,
	}
}

// isLive reports whether a new viewer can start playing.
func (v *view) isLive(now time.Time, limits ageLimits) bool {
	return v.isWarm && !v.lacksLiveMedia(now, limits)
}
