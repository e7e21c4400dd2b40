package edge

import (
	"time"

	"github.com/sobel-market/livedge/internal/delivery/httpserver"
	"github.com/sobel-market/livedge/internal/media"
)

// A write is most of a streaming viewer's cost. Its response is therefore woken once
// for each chunk of its leading track, which is its video track if it has one.
// Audio, entries and status messages wait for that chunk, but no longer than coalescingTimeout
// beyond the time for which the plan collects chunks.

// chunkWaker schedules the broadcasts to the responses that accept chunks. channel.mutex guards its fields but signal.
type chunkWaker struct {
	// signal has the topics of channel.signal.
	signal httpserver.Signal
	// pending are the topics that have something new.
	pending media.TrackSet
	timer   *time.Timer
	// timerTime is when timer fires, or 0. It and the other times are in Unix nanoseconds.
	timerTime int64
	// dueTime is when a pending topic is broadcast at the latest.
	times [media.TrackCount]struct{ dueTime, broadcastTime int64 }
}

// wakeForChunk follows a new chunk of track.
func (c *channel) wakeForChunk(track media.Track, now time.Time) {
	if track == media.TrackAudio {
		c.scheduleWakeups(httpserver.AllTopics, now)
		track = media.TrackIndex
	}
	c.setWakeupTime(track, now)
	c.broadcastDueWakeups(now)
}

// scheduleWakeups lets each of topics wait for the next chunk of its leading track, while chunks arrive.
func (c *channel) scheduleWakeups(topics httpserver.TopicSet, now time.Time) {
	for topic := range media.TrackSet(topics & c.waker.signal.GetAwaitedTopics()).All() {
		if c.chunks[topic].isFlowing(now) || c.chunks[media.TrackAudio].isFlowing(now) {
			c.setWakeupTime(topic, now.Add(c.service.coalescingTimeout+c.subscription.GroupLength()))
		} else {
			c.waker.pending, c.waker.times[topic].dueTime = c.waker.pending.With(topic), now.UnixNano()
		}
	}
}

// setWakeupTime has topic broadcast by dueTime, or as soon after it as the node's write interval allows.
func (c *channel) setWakeupTime(topic media.Track, dueTime time.Time) {
	waker, times := &c.waker, &c.waker.times[topic]
	allowedTime := max(dueTime.UnixNano(), times.broadcastTime+int64(c.service.admission.getWriteInterval()))
	if !waker.pending.Contains(topic) || allowedTime < times.dueTime {
		waker.pending, times.dueTime = waker.pending.With(topic), allowedTime
	}
}

func (c *channel) broadcastDueWakeups(now time.Time) {
	waker := &c.waker
	var due media.TrackSet
	var timerTime int64
	for topic := range waker.pending.All() {
		if times := &waker.times[topic]; times.dueTime <= now.UnixNano() {
			due, times.broadcastTime = due.With(topic), now.UnixNano()
		} else if timerTime == 0 || times.dueTime < timerTime {
			timerTime = times.dueTime
		}
	}
	if waker.pending &^= due; due != 0 {
		waker.signal.Broadcast(httpserver.TopicSet(due))
	}
	if timerTime == waker.timerTime {
		return
	}
	if waker.timerTime = timerTime; timerTime == 0 {
		waker.timer.Stop()
	} else {
		waker.timer.Reset(time.Duration(timerTime - now.UnixNano()))
	}
}

func (c *channel) handleWakeupTimer() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.waker.timerTime = 0
	c.broadcastDueWakeups(c.service.now())
}

// wakeAll wakes every exchange at once.
func (c *channel) wakeAll() {
	c.signal.Broadcast(httpserver.AllTopics)
	c.waker.signal.Broadcast(httpserver.AllTopics)
}
