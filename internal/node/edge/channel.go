package edge

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/delivery/httpserver"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/hls"
	"github.com/sobel-market/livedge/internal/protocol/push"
)

const (
	// videoTimeout is how long after its entry missing video becomes a fallback.
	// It is below the 650 ms that a stock player holds back.
	videoTimeout = 400 * time.Millisecond
	// backfillTimeout replaces videoTimeout for parts that must first be requested upstream.
	backfillTimeout = time.Second
	// playlistTimeout is how long after its entry a playlist that the manifest
	// stage has not delivered is rendered on demand.
	playlistTimeout = 100 * time.Millisecond
	// coalescingTimeout is how long an entry's audio may wait for its video and
	// playlists, so that a viewer gets them all in one write.
	coalescingTimeout = 40 * time.Millisecond
	// heartbeatInterval leaves a margin below push.HeartbeatInterval. It is also
	// the resolution of request timeouts while no media arrives.
	heartbeatInterval = 300 * time.Millisecond
	// A window is warm when its lag is below warmLag and no entry has followed for backlogPause, or warmTimeout after its first entry.
	// An entry within newestEntryLag, the duration of a part, needs no such pause.
	backlogPause   = 20 * time.Millisecond
	newestEntryLag = 200 * time.Millisecond
	warmLag        = 600 * time.Millisecond
	warmTimeout    = 300 * time.Millisecond
	// minMeanPartDuration bounds the number of slots if capture times do not advance.
	minMeanPartDuration = 20 * time.Millisecond
)

// channel holds the live window of one channel. It is the feed's Sink.
type channel struct {
	id      string
	service *Service
	// signal has one topic for each track. TrackIndex is for entries alone.
	signal httpserver.Signal
	view   atomic.Pointer[view]
	chunks [media.TrackCount]chunkList
	usage  usage
	// renderMutex lets one exchange at a time render a playlist.
	renderMutex      sync.Mutex
	subscriptionTime time.Time
	showChecker      showChecker
	events           eventCache

	mutex        sync.Mutex // guards the fields below
	subscription subscription
	// chunkGeneration is that of the newest slot.
	chunkGeneration uint32
	// next becomes the view at the next publish.
	next view
	access
	waker chunkWaker
	// changed has the topics to broadcast at the next publish.
	changed httpserver.TopicSet
	// requestTime is when each video track was first requested from the feed.
	requestTime [media.TrackCount]time.Time
	// demandTime is when the demand for each track began, and availableTime the
	// arrival of the last entry at which it was available.
	demandTime, availableTime [media.TrackCount]time.Time
	firstEntryTime            time.Time
	listingTime               time.Time
	// keyframeTime is the capture time of the latest keyframe.
	keyframeTime time.Time
	// undecidedFrom has an index for each track before which no requested slot has outcomePending.
	undecidedFrom [media.TrackCount]uint64
	// minListedIndex has the newest index at the time when each playlist was demanded.
	// An older slot may be listable from an earlier demand, but viewers have seen later ones.
	minListedIndex [media.TrackCount]uint64
	// incomplete is the newest slot while it lacks something that is demanded.
	// isCoalescing is true if the previous slot was complete within coalescingTimeout.
	incomplete   *slot
	isCoalescing bool
	absences     absences
	underserved  underservedCounts
	viewerCount  int
	timer        *time.Timer
	isRetired    bool
	delays       channelDelays
	announcement delayAnnouncement
}

func newChannel(service *Service, record *cluster.Channel) *channel {
	c := &channel{id: record.ID, service: service, subscriptionTime: service.now()}
	for track := range c.next.requestedFrom {
		c.next.requestedFrom[track] = noIndex
	}
	c.next.keyframeInterval = defaultKeyframeInterval
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.timer = time.AfterFunc(heartbeatInterval, c.refresh)
	c.waker.timer = time.AfterFunc(heartbeatInterval, c.handleWakeupTimer)
	c.subscription = service.source.subscribe(record.ID, c)
	c.applyRecord(record)
	c.publish(service.now())
	return c
}

// PutEntry implements feed.Sink.
func (c *channel) PutEntry(entry *media.IndexEntry, audio []byte) {
	now := c.service.now()
	accessVersion := entry.AccessVersion
	if accessVersion > 0 {
		// It is no part of the push protocol, and other subscribers share entry.
		entry = new(*entry)
		entry.AccessVersion = 0
	}
	added := &slot{entry: entry, accessVersion: accessVersion, arrivalTime: now, entryMessage: push.Entry{IndexEntry: entry}.AppendTo(nil), formats: &formats{}}
	if audio != nil {
		added.tracks[media.TrackAudio].part.Store(newPart(media.TrackAudio, entry.Index, audio))
	}
	c.put(deferredPut{index: entry.Index, accessVersion: accessVersion, startsSegment: entry.PartInSegment == 0, apply: func() { c.addSlot(added) }})
}

func (c *channel) addSlot(added *slot) {
	entry, now := added.entry, c.service.now()
	if newest := c.next.newest(); newest == nil {
		c.firstEntryTime = now
	} else if entry.Index > newest.entry.Index {
		added.formats, added.accessVersion = newest.formats, max(added.accessVersion, newest.accessVersion)
	} else {
		return
	}
	if entry.PartInSegment == 0 {
		var err error
		if added.formats, err = newFormats(entry.Configs, added.formats); err != nil {
			c.service.env.Logger.Warn("omitting a track", "channel", c.id, "error", err)
		}
	}
	c.expectChunksAfter(added)
	c.measureKeyframeInterval(added)
	for track := range c.next.demandedTracks.All() {
		if entry.Index >= c.next.requestedFrom[track] {
			added.tracks[track].deadline.Store(max(now.Add(videoTimeout).UnixNano(), c.requestTime[track].Add(backfillTimeout).UnixNano()))
		}
	}
	c.next.window, c.next.showCheck = append(slices.Clip(c.trimWindow(now)), added), showCheck{}
	c.next.reachable = c.subscription.Reachable().With(media.TrackAudio).With(media.TrackSlate)
	c.next.available = c.subscription.Available().With(media.TrackAudio).With(media.TrackSlate) &^ c.absences.update(entry)
	c.next.available = c.service.admission.withholdRenditions(c.next.available, added.formats)
	for track := range c.next.available.All() {
		c.availableTime[track] = now
	}
	if c.next.demandedTracks == 0 {
		c.observeReady(added, now)
	}
	c.delays.entryCount++
	c.service.lastEntryTime.Store(now.UnixNano())
	c.isCoalescing = c.isCoalescing && c.incomplete == nil
	c.incomplete, c.changed = added, httpserver.AllTopics
	c.publish(now)
}

func (c *channel) measureKeyframeInterval(added *slot) {
	if added.startsVideo(added.findLowestHostRendition().Track) {
		if interval := added.entry.CaptureTime.Sub(c.keyframeTime); interval > 0 && interval < time.Minute {
			c.next.keyframeInterval = interval
		}
		c.keyframeTime = added.entry.CaptureTime
	}
}

// trimWindow returns the window without its expired slots, except the newest.
func (c *channel) trimWindow(now time.Time) window {
	slots, limit := c.next.window, c.service.limits.maxContentAge
	for len(slots) > 1 && (slots[0].age(now) > limit || len(slots) > int(limit/minMeanPartDuration)) {
		slots = slots[1:]
	}
	return slots
}

// PutVideo implements feed.Sink.
func (c *channel) PutVideo(track media.Track, index uint64, pieces ...[]byte) {
	c.put(deferredPut{index: index, apply: func() { c.addVideo(track, index, pieces) }})
}

func (c *channel) addVideo(track media.Track, index uint64, pieces [][]byte) {
	now := c.service.now()
	if slot := c.next.find(index); slot != nil {
		added := newPart(track, index, pieces...)
		added.arrivalTime = now
		slot.tracks[track].part.Store(added)
		if slot.arrivalTime.Sub(c.requestTime[track]) > backfillTimeout {
			c.observeReady(slot, now)
		}
		c.changed |= 1 << track
		c.publish(now)
	}
}

// PutPlaylist implements feed.Sink.
func (c *channel) PutPlaylist(track media.Track, index uint64, playlist hls.Playlist) {
	c.put(deferredPut{index: index, apply: func() { c.addPlaylist(track, index, playlist) }})
}

func (c *channel) addPlaylist(track media.Track, index uint64, playlist hls.Playlist) {
	now := c.service.now()
	if first, last := c.next.find(playlist.FirstIndex), c.next.find(index); first != nil && last != nil && playlist.FirstIndex <= index {
		last.tracks[track].playlist.CompareAndSwap(nil, c.next.newPlaylistVersion(playlist, last, c.service.limits))
		c.delays.playlistAge.Observe(last.age(now) - last.entry.Duration)
		c.publish(now)
	}
}

// refresh publishes what has changed with time or in the node's state.
func (c *channel) refresh() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.publish(c.service.now())
}

// setRecord applies a change in the registry.
func (c *channel) setRecord(record *cluster.Channel) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.applyRecord(record)
	c.publishToAll()
}

// publishToAll publishes, and wakes every exchange.
func (c *channel) publishToAll() {
	c.changed = httpserver.AllTopics
	c.publish(c.service.now())
}

// dropSlots removes the first count slots, whatever their age.
func (c *channel) dropSlots(count int) {
	c.next.window, c.next.listed, c.incomplete = slices.Clone(c.next.window[count:]), [media.TrackCount]*slot{}, nil
	c.undecidedFrom = [media.TrackCount]uint64{}
	c.next.isWarm = c.next.isWarm && len(c.next.window) > 0
	for track := range c.chunks {
		c.chunks[track].clear()
	}
}

// storeView replaces the view with a copy of next.
func (c *channel) storeView() {
	c.next.serial++
	stored := new(c.next)
	if stored.public = stored.buildPublicView(); stored.public != nil {
		c.next.serial++
		stored.public.serial = c.next.serial
	}
	c.view.Store(stored)
}

// retire ends the subscription of a channel that no request refers to.
func (c *channel) retire() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isRetired = true
	c.timer.Stop()
	c.subscription.Close()
	// An idle connection's exchange may still refer to c, and must not hold its media.
	c.dropSlots(len(c.next.window))
	c.storeView()
	// After a pause of the process, a request may still be waiting for its timeout.
	c.wakeAll()
}

// alarm is the earliest of several times.
type alarm struct{ time time.Time }

// isDue reports whether deadline has passed, and otherwise includes it in a.
func (a *alarm) isDue(deadline, now time.Time) bool {
	if !deadline.After(now) {
		return true
	}
	if deadline.Before(a.time) {
		a.time = deadline
	}
	return false
}

// hasReceivedBacklog reports whether the newest entry is the feed's newest. One that is older than a part can precede a later show.
func (c *channel) hasReceivedBacklog(now time.Time, wakeup *alarm) bool {
	lag := c.next.lag(now)
	return lag < newestEntryLag || lag < warmLag && wakeup.isDue(c.next.newest().arrivalTime.Add(backlogPause), now) ||
		wakeup.isDue(c.firstEntryTime.Add(warmTimeout), now)
}

// publish brings the next view up to date, replaces the view and wakes the
// exchanges that the change affects.
func (c *channel) publish(now time.Time) {
	if c.isRetired {
		return
	}
	wakeup := alarm{now.Add(heartbeatInterval)}
	if c.awaitsCompletion(now, &wakeup) {
		c.timer.Reset(wakeup.time.Sub(now))
		return
	}
	if !c.next.isWarm && len(c.next.window) > 0 && c.hasReceivedBacklog(now, &wakeup) {
		c.next.isWarm, c.changed = true, httpserver.AllTopics
	}
	c.demandSubstitutes(now)
	for track := range c.next.demandedTracks.All() {
		c.decideOutcomes(track, now, &wakeup)
	}
	if !c.service.cachesPlaylists || now.Sub(c.listingTime) >= time.Second {
		c.listingTime = now
		for track := range c.next.demandedPlaylists.All() {
			c.advanceListing(track, now, &wakeup)
		}
	}
	c.updateStatus(now, &wakeup)
	c.storeView()
	if c.changed != 0 {
		c.signal.Broadcast(c.changed)
		c.scheduleWakeups(c.changed, now)
		c.changed = 0
	}
	c.broadcastDueWakeups(now)
	c.timer.Reset(wakeup.time.Sub(now))
}

// awaitsCompletion reports whether to postpone publishing the newest slot. Audio
// waits only while waiting has been paying off.
func (c *channel) awaitsCompletion(now time.Time, wakeup *alarm) bool {
	slot := c.incomplete
	if slot == nil || c.next.isClosed {
		return false
	}
	deadline := slot.arrivalTime.Add(c.service.coalescingTimeout)
	for track := range (c.next.demandedTracks | c.next.demandedPlaylists).All() {
		trackEntry, isDeclared := hls.FindTrack(slot.entry, track)
		state := &slot.tracks[track]
		if track.IsVideo() && trackEntry.Present && c.next.reachable.Contains(track) && state.part.Load() == nil ||
			isDeclared && c.next.demandedPlaylists.Contains(track) && state.playlist.Load() == nil {
			return c.isCoalescing && !wakeup.isDue(deadline, now)
		}
	}
	c.incomplete, c.isCoalescing = nil, now.Before(deadline)
	return false
}

// advanceListing lists the newest slot of track that can be served.
func (c *channel) advanceListing(track media.Track, now time.Time, wakeup *alarm) {
	for _, slot := range slices.Backward(c.next.window) {
		if listed := c.next.listed[track]; listed != nil && listed.entry.Index >= slot.entry.Index || slot.entry.Index < c.minListedIndex[track] {
			return
		}
		state := &slot.tracks[track]
		if track.IsVideo() && state.outcome.Load() == outcomePending {
			continue
		}
		if state.playlist.Load() != nil || wakeup.isDue(slot.arrivalTime.Add(playlistTimeout), now) {
			c.next.listed[track] = slot
			c.changed |= 1 << track
			return
		}
	}
}

// updateStatus renews the status on a change, at each segment and as the heartbeat.
func (c *channel) updateStatus(now time.Time, wakeup *alarm) {
	health, contentAge := c.service.health.Load(), c.next.contentAge(now)
	isDegraded := health.isUnhealthy() || contentAge > c.next.budget || c.next.showCheck.result == showUnavailable
	if previous := c.next.status; previous != nil {
		isDue, lastSendTime := false, previous.time
		if newest := c.next.newest(); newest != nil && newest.arrivalTime.After(previous.time) {
			isDue, lastSendTime = newest.entry.PartInSegment == 0, newest.arrivalTime
		}
		hasChanged := previous.isDegraded != isDegraded || previous.isIsolated != health.isIsolated ||
			previous.isMoving != health.isDraining || previous.available != c.next.available || previous.delayIncrease != c.announcement.getIncrease(now)
		if !isDue && !hasChanged && !wakeup.isDue(lastSendTime.Add(heartbeatInterval), now) {
			return
		}
	}
	next := &status{time: now, isDegraded: isDegraded, isIsolated: health.isIsolated, isMoving: health.isDraining, available: c.next.available}
	next.delayIncrease = c.announcement.getIncrease(now)
	next.pushMessage = c.next.encodeStatus(next, next.available, now)
	next.stateField, next.cmsdField = c.service.selectStateFields(isDegraded)
	c.next.status, c.changed = next, httpserver.AllTopics
}

func (v *view) encodeStatus(state *status, available media.TrackSet, now time.Time) []byte {
	return push.Status{
		ServerTime: now, Degraded: state.isDegraded, Isolated: state.isIsolated, ContentAge: v.contentAge(now), Available: available, DelayIncrease: state.delayIncrease,
	}.AppendTo(nil)
}
