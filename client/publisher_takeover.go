package client

import (
	"cmp"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/protocol/publish"
)

// An origin behind a narrow or lossy link keeps answering, so its replicas see no
// failure. Only the host can tell that audio is late there and that the path to
// another replica is free.

const (
	// Once audio has waited suspectAudioDelay for its acknowledgement, the standby
	// links are measured, and after lateAudioDelay one of them is asked to take
	// over. The round trip to the origin is added to both.
	suspectAudioDelay = 500 * time.Millisecond
	lateAudioDelay    = 750 * time.Millisecond
	// maxVideoLag is the longest that an origin lets audio wait for video.
	maxVideoLag = 700 * time.Millisecond
	// standbyQueueMemory is how long a standby link must have had no queue. A
	// bottleneck that all paths share shows on it at least when it begins.
	standbyQueueMemory = 3 * time.Second
	// A new origin has minTakeoverDwell to save the backlog. That time doubles with
	// each origin that is late too, up to maxTakeoverDwell.
	minTakeoverDwell = 2 * time.Second
	maxTakeoverDwell = time.Minute
)

type takeoverState struct {
	// audioLateSince is when audio passed suspectAudioDelay, or zero.
	audioLateSince time.Time
	// originChangedAt is when the origin last changed, and takeoverDwell how long it is then kept.
	originChangedAt time.Time
	takeoverDwell   time.Duration
	claimCount      int
}

// resetTakeover starts the dwell time of a new origin.
func (s *takeoverState) resetTakeover(now time.Time) {
	dwell := minTakeoverDwell
	if s.claimCount > 0 && now.Sub(s.originChangedAt) < s.takeoverDwell+maxTakeoverDwell/4 {
		dwell = min(2*s.takeoverDwell, maxTakeoverDwell)
	}
	*s = takeoverState{originChangedAt: now, takeoverDwell: dwell}
}

// measureAudioDelay returns the span of the unacknowledged audio, without the end
// of it that an origin cannot cut because the video for it is not written yet.
func (b *backlog) measureAudioDelay() time.Duration {
	audio := b.tracks[TrackAudio].frames
	if len(audio) == 0 {
		return 0
	}
	last := &audio[len(audio)-1]
	var videoLag time.Duration
	for track := range b.tracks {
		if frames := b.tracks[track].frames; len(frames) > 0 {
			videoLag = max(videoLag, last.DecodeTime-frames[len(frames)-1].DecodeTime)
		}
	}
	return last.writtenAt - audio[0].writtenAt - min(videoLag, maxVideoLag)
}

// checkAudioAcknowledgements asks a standby to replace an origin that is late with audio.
func (p *Publisher) checkAudioAcknowledgements(now time.Time) {
	var delay time.Duration
	if p.active != nil && now.Sub(p.originChangedAt) > p.takeoverDwell {
		delay = p.backlog.measureAudioDelay() - p.active.minRoundTrip
	}
	switch {
	case delay < suspectAudioDelay:
		p.audioLateSince = time.Time{}
	case p.audioLateSince.IsZero():
		p.audioLateSince = now
	case delay >= lateAudioDelay:
		if standby := p.selectStandby(now); standby != nil {
			p.claimCount++
			standby.enqueue(publish.LaneControl, publish.Claim{Reason: publish.ReasonLateAudio})
		}
	}
}

// selectStandby returns a replica that has answered without a queue since audio
// became late, or nil. The nearest gets two claims, and then the other gets two.
func (p *Publisher) selectStandby(now time.Time) *nodeLink {
	var standbys []*nodeLink
	for _, link := range p.links {
		if link != p.active && p.isReplica(link) && !link.pongSentAt.Before(p.audioLateSince) && now.Sub(link.queuedAt) > standbyQueueMemory {
			standbys = append(standbys, link)
		}
	}
	if len(standbys) == 0 {
		return nil
	}
	slices.SortFunc(standbys, func(a, b *nodeLink) int { return cmp.Compare(a.minRoundTrip, b.minRoundTrip) })
	return standbys[p.claimCount/2%len(standbys)]
}
