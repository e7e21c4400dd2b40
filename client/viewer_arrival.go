package client

import (
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/playback/playout"
)

// This file tells the backlog of a request from live media, whose ages set the playout target.

const (
	// minLiveIdle is the wait before a part that shows that it is not part of a backlog.
	minLiveIdle = 30 * time.Millisecond
	// minChunkIdle is that wait for a chunk, half a frame at 60 fps.
	minChunkIdle = 8 * time.Millisecond
	// A join starts to play without the rest of its backlog if that has taken maxBacklogWait, and would take as long again.
	// A backlog that arrives at minAwaitedSpeed times real time is awaited: playing through it would take over 12 times as long.
	maxBacklogWait  = 80 * time.Millisecond
	minAwaitedSpeed = 4
	// Video that is still late maxBacklogDuration after its request is typical of the path.
	maxBacklogDuration = 4 * time.Second
	// At an edge that was cold, chunks follow the first live part within firstChunkWait. At one that already
	// streams the audio, they follow once that part is acknowledged, with the next frame: within maxFrameWait and a round trip.
	firstChunkWait = 15 * time.Millisecond
	maxFrameWait   = 70 * time.Millisecond
	// joinSwitchWait, after a round trip, is how long an edge takes to measure the path of a join.
	joinSwitchWait = 125 * time.Millisecond
)

// followsIdle reports whether the stream waited for part, so that it belongs to no backlog.
func (part *receivedPart) followsIdle() bool {
	return part.idle >= minLiveIdle || part.isChunk && part.idle >= minChunkIdle
}

// isVideoLive reports whether part shows that the backlog of its stream has arrived.
func (v *Viewer) isVideoLive(now time.Duration, stream *viewerStream, part *receivedPart) bool {
	switch playhead, isPlaying := v.buffer.FindPosition(now); {
	case now-stream.roleTime > maxBacklogDuration, v.buffer.StartsEarly && isPlaying && !part.isEnd && playhead.Sub(part.timing.StartPoint()) > 0:
		return true
	case stream.audio:
		// The edge sends current audio beside the backlog.
		return stream.isLive && !part.isEnd && v.lastAudio.EndPoint().Sub(part.timing.EndPoint()) <= maxVideoHole
	}
	return part.followsIdle() && part.Index+maxLiveParts > v.nextAudio
}

// observeJoinVideo decides whether playback waits for the rest of the backlog.
func (v *Viewer) observeJoinVideo(now time.Duration, stream *viewerStream, part *receivedPart) {
	if v.firstVideoTime == 0 {
		v.firstVideoTime, v.firstVideoPoint = part.started, part.timing.StartPoint()
		if stream.request.IsJoin && part.Track > stream.maxVideo && !stream.hasJoinSwitch {
			// The edge selects a higher rendition once it has seen the acknowledgements.
			v.joinSwitchTime = part.started + v.clock.RoundTrip() + joinSwitchWait
			v.buffer.StartTime = v.joinSwitchTime
		}
	}
	end := part.timing.EndPoint()
	elapsed := now - v.firstVideoTime
	if elapsed < maxBacklogWait || stream.isVideoLive {
		return
	}
	switch speed := float64(end.Sub(v.firstVideoPoint)) / float64(elapsed); {
	case speed >= minAwaitedSpeed:
		v.buffer.StartsEarly = false // Slow start can hide the speed at first.
	case !v.buffer.StartsEarly && float64(v.lastAudio.EndPoint().Sub(end)) > (speed-1)*float64(maxBacklogWait):
		v.buffer.StartsEarly = true
		v.buffer.Pacer.ObserveArrival(now, v.lowestAudioAge)
	}
}

func (v *Viewer) observeVideoArrival(now time.Duration, stream *viewerStream, span playout.Part, isChunk bool) {
	if v.lastAudio.End == 0 || media.GenerationOf(span.Index) != media.GenerationOf(v.lastAudio.Index) {
		return
	}
	if stream.videoAge = now - v.lastAudio.Captured - (span.Start - v.lastAudio.Start); !stream.isVideoLive {
		return
	}
	if v.buffer.Pacer.ObserveArrival(now, stream.videoAge); !v.buffer.IsLive && now-v.audioTime < minLiveIdle {
		v.buffer.Pacer.ObserveArrival(now, v.audioAge)
	}
	if !v.buffer.IsLive && !isChunk && !stream.isWhole {
		wait := firstChunkWait
		if v.isAudioChunked {
			wait = v.clock.RoundTrip() + maxFrameWait
		}
		v.buffer.StartTime = max(v.buffer.StartTime, now+wait)
	}
	v.buffer.IsLive = true
}

// observeForm forgets the ages of the whole parts with which a join begins, once all its tracks arrive as chunks.
func (v *Viewer) observeForm(now time.Duration, part *receivedPart) {
	if part.Data == nil {
		return
	}
	wasChunked := v.isAudioChunked && v.isVideoChunked
	if part.Track == media.TrackAudio {
		v.isAudioChunked, v.isVideoChunked = part.isChunk, v.isVideoChunked || v.findDeclaredVideo() == 0
	} else {
		v.isVideoChunked, v.isAudioChunked = part.isChunk, v.isAudioChunked || v.bitrates[media.TrackAudio] == 0
	}
	if wasChunked || !v.isAudioChunked || !v.isVideoChunked || v.hasChunks && now-v.joinTime > maxBacklogDuration {
		return
	}
	v.hasChunks, v.buffer.IsLive, v.buffer.StartTime = true, false, v.joinSwitchTime
	v.buffer.Pacer.Restart()
	part.idle = 0 // The chunks since the last entry come at once.
	for _, stream := range v.streams {
		stream.isLive, stream.isVideoLive = false, false
	}
}
