package edge

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/node/feed"
)

const (
	// trackIdleTimeout keeps a track or playlist demanded after its last request.
	trackIdleTimeout = 4 * time.Second
	// channelIdleTimeout keeps a channel subscribed after its last request. It
	// exceeds requestTimeout. Requests that last longer are counted in usage.
	channelIdleTimeout = 8 * time.Second
)

// lastUse is the time of the latest request, at a resolution that keeps the
// requests of a popular channel from writing to a shared cache line.
type lastUse struct{ unixNanoseconds atomic.Int64 }

const (
	lastUseResolution = 250 * time.Millisecond
	lastUseRetired    = -1
)

// renew records a request, and reports false if retireIfIdle has succeeded.
func (u *lastUse) renew(now time.Time) bool {
	for {
		previous := u.unixNanoseconds.Load()
		if previous == lastUseRetired {
			return false
		}
		if now.UnixNano()-previous < int64(lastUseResolution) || u.unixNanoseconds.CompareAndSwap(previous, now.UnixNano()) {
			return true
		}
	}
}

func (u *lastUse) isIdle(now time.Time, timeout time.Duration) bool {
	return now.UnixNano()-u.unixNanoseconds.Load() > int64(timeout)
}

// retireIfIdle makes every later renew fail if there was no request for timeout.
func (u *lastUse) retireIfIdle(now time.Time, timeout time.Duration) bool {
	previous := u.unixNanoseconds.Load()
	return now.UnixNano()-previous > int64(timeout) && u.unixNanoseconds.CompareAndSwap(previous, lastUseRetired)
}

// usage is what exchanges record about the viewers of a channel.
type usage struct {
	channel                   lastUse
	tracks, playlists, chunks [media.TrackCount]lastUse
	// pushResponses counts open responses by each track that they carry.
	// TrackIndex counts all of them.
	pushResponses [media.TrackCount]atomic.Int32
	// starvedResponses counts those of pushResponses whose latest video part was omitted.
	starvedResponses [media.TrackCount]atomic.Int32
	// shortResponses counts the adaptive responses that need a lower rendition than the host has.
	shortResponses atomic.Int32
	// chunkViewers counts the responses with audio that accept chunks.
	chunkViewers atomic.Int32
	// waitingJoins counts the requests for a multivariant playlist in progress.
	waitingJoins atomic.Int64
	// servedParts counts parts served over LL-HLS since the last viewer sample.
	servedParts [media.TrackCount]atomic.Int32
	// playerBuffer comes from CMCD, and roundTrip from the sockets of joins.
	playerBuffer, roundTrip meanDuration
	playback                playback
}

// meanDuration averages samples from many goroutines.
type meanDuration struct {
	sum, count atomic.Int64
	// mean belongs to the caller of takeMean.
	mean time.Duration
}

func (m *meanDuration) observe(sample time.Duration) {
	m.sum.Add(int64(sample))
	m.count.Add(1)
}

// takeMean returns the mean since the previous call, or the previous result if there was no sample.
func (m *meanDuration) takeMean() time.Duration {
	if count := m.count.Swap(0); count > 0 {
		m.mean = time.Duration(m.sum.Swap(0) / count)
	}
	return m.mean
}

// requireVideo makes the feed deliver track from the keyframe at or before
// index. With noIndex it only demands the track. It returns the view to use.
func (c *channel) requireVideo(current *view, track media.Track, index uint64, now time.Time) *view {
	if !track.IsVideo() {
		return current
	}
	c.usage.tracks[track].renew(now)
	if current.demandedTracks.Contains(track) && current.requestedFrom[track] <= index {
		return current
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.setDemand(c.next.demandedTracks.With(track), c.next.demandedPlaylists)
	if index < c.next.requestedFrom[track] {
		c.requestBackfill(track, index, now)
	}
	c.publish(now)
	return c.reloadView(current)
}

// requireChunks makes the feed deliver the chunks of tracks, whose video must be demanded.
func (c *channel) requireChunks(current *view, tracks media.TrackSet, now time.Time) {
	if !c.service.admission.allowsChunks() {
		return
	}
	tracks = tracks.Without(media.TrackIndex).Without(media.TrackSlate)
	for track := range tracks.All() {
		c.usage.chunks[track].renew(now)
	}
	if tracks&^current.streamedTracks != 0 {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.setStreamedTracks(c.next.streamedTracks | tracks)
		c.publish(now)
	}
}

func (c *channel) setStreamedTracks(tracks media.TrackSet) {
	if tracks != c.next.streamedTracks {
		c.next.streamedTracks = tracks
		c.sendDemand()
	}
}

func (c *channel) requestBackfill(track media.Track, index uint64, now time.Time) {
	if c.next.requestedFrom[track] == noIndex {
		c.requestTime[track] = now
	}
	position, found := c.next.search(index)
	if found {
		position = c.next.findKeyframe(track, position)
		index = c.next.window[position].entry.Index
	}
	for _, slot := range c.next.window[position:] {
		if slot.entry.Index < c.next.requestedFrom[track] {
			slot.tracks[track].deadline.Store(now.Add(backfillTimeout).UnixNano())
		}
	}
	c.next.requestedFrom[track], c.undecidedFrom[track] = index, 0
	c.subscription.Backfill(track, index)
}

// limitVideoWait makes the video of track that slots lack a fallback by deadline.
func (c *channel) limitVideoWait(track media.Track, slots window, deadline time.Time) {
	isLater := func(slot *slot) bool { return slot.tracks[track].deadline.Load() > deadline.UnixNano() }
	if !slices.ContainsFunc(slots, isLater) {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// The outcome of a slot depends on those before it.
	end, _ := c.next.search(slots.newest().entry.Index + 1)
	for _, slot := range c.next.window[:end] {
		if isLater(slot) {
			slot.tracks[track].deadline.Store(deadline.UnixNano())
		}
	}
	c.publish(c.service.now())
}

// requirePlaylist makes the channel list track. It returns the view to use.
func (c *channel) requirePlaylist(current *view, track media.Track, now time.Time) *view {
	c.usage.playlists[track].renew(now)
	if !current.demandedPlaylists.Contains(track) {
		c.mutex.Lock()
		if newest := c.next.newest(); newest != nil {
			c.minListedIndex[track] = newest.entry.Index
		}
		c.setDemand(c.next.demandedTracks, c.next.demandedPlaylists.With(track))
		c.publish(now)
		c.mutex.Unlock()
		current = c.reloadView(current)
	}
	if !current.isWarm {
		return c.requireVideo(current, track, noIndex, now)
	}
	return c.requireVideo(current, track, current.newest().entry.Index, now)
}

func (c *channel) setDemand(tracks, playlists media.TrackSet) {
	if tracks != c.next.demandedTracks || playlists != c.next.demandedPlaylists {
		for track := range (tracks &^ c.next.demandedTracks).All() {
			c.demandTime[track] = c.service.now()
		}
		c.next.demandedTracks, c.next.demandedPlaylists = tracks, playlists
		c.sendDemand()
	}
}

func (c *channel) sendDemand() {
	c.subscription.SetDemand(feed.Demand{
		Tracks: c.next.demandedTracks, Playlists: c.next.demandedPlaylists, Streamed: c.next.streamedTracks, ViewerCount: max(1, c.viewerCount),
		UnderservedCount: c.underserved.reported,
	})
}

// releaseIdleTracks withdraws the demand for what no viewer has requested lately,
// and tells the feed viewerCount.
func (c *channel) releaseIdleTracks(viewerCount int, now time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	tracks, playlists := c.next.demandedTracks, c.next.demandedPlaylists
	for track := range playlists.All() {
		if c.usage.playlists[track].isIdle(now, trackIdleTimeout) {
			playlists, c.next.listed[track] = playlists.Without(track), nil
		}
	}
	for track := range tracks.All() {
		if c.usage.pushResponses[track].Load() > 0 {
			c.usage.tracks[track].renew(now)
		} else if c.usage.tracks[track].isIdle(now, trackIdleTimeout) {
			tracks, c.next.requestedFrom[track] = tracks.Without(track), noIndex
			for _, slot := range c.next.window {
				slot.tracks[track].deadline.Store(0)
			}
		}
	}
	for track := range media.Track(media.TrackCount) {
		if c.chunks[track].trim(now); c.usage.chunks[track].isIdle(now, trackIdleTimeout) {
			c.setStreamedTracks(c.next.streamedTracks.Without(track))
		}
	}
	if viewerCount != c.viewerCount {
		c.viewerCount = viewerCount
		c.sendDemand()
	}
	c.setDemand(tracks, playlists)
	c.next.window = c.trimWindow(now)
	c.publish(now)
}
