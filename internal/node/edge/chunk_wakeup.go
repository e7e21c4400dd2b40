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
	// dueTime is when each topic is broadcast at the latest, or zero if it has nothing new.
	dueTime, broadcastTime [media.TrackCount]time.Time
	timer                  *time.Timer
	// timerTime is when timer fires, or zero.
	timerTime time.Time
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
			c.waker.dueTime[topic] = now
		}
	}
}

// setWakeupTime has topic broadcast by dueTime, or as soon after it as the node's write interval allows.
func (c *channel) setWakeupTime(topic media.Track, dueTime time.Time) {
	waker := &c.waker
	if earliest := waker.broadcastTime[topic].Add(c.service.admission.getWriteInterval()); dueTime.Before(earliest) {
		dueTime = earliest
	}
	if waker.dueTime[topic].IsZero() || dueTime.Before(waker.dueTime[topic]) {
		waker.dueTime[topic] = dueTime
	}
}

func (c *channel) broadcastDueWakeups(now time.Time) {
	waker, wakeup := &c.waker, alarm{now.Add(time.Hour)}
	var topics, remaining httpserver.TopicSet
	for topic, dueTime := range waker.dueTime {
		switch {
		case dueTime.IsZero():
		case wakeup.isDue(dueTime, now):
			topics, waker.dueTime[topic], waker.broadcastTime[topic] = topics|1<<topic, time.Time{}, now
		default:
			remaining |= 1 << topic
		}
	}
	if topics != 0 {
		waker.signal.Broadcast(topics)
	}
	if remaining == 0 {
		waker.timerTime = time.Time{}
		waker.timer.Stop()
	} else if !wakeup.time.Equal(waker.timerTime) {
		waker.timerTime = wakeup.time
		waker.timer.Reset(wakeup.time.Sub(now))
	}
}

func (c *channel) handleWakeupTimer() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.waker.timerTime = time.Time{}
	c.broadcastDueWakeups(c.service.now())
}

// wakeAll wakes every exchange at once.
func (c *channel) wakeAll() {
	c.signal.Broadcast(httpserver.AllTopics)
	c.waker.signal.Broadcast(httpserver.AllTopics)
}
