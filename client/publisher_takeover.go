package client

import (
	"cmp"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/publish"
)

// An origin behind a narrow or lossy link keeps answering, so its replicas see no
// failure. Only the host can tell that media is late there and that the path to
// another replica is free.

const (
	// Once media has waited suspectDelay for its acknowledgement, the standby
	// links are measured, and after takeoverDelay one of them is asked to take
	// over. The round trip to the origin is added to both.
	suspectDelay  = 500 * time.Millisecond
	takeoverDelay = 750 * time.Millisecond
	// maxVideoLag is the longest that an origin lets audio wait for video: timeline.MaxTrackLag.
	maxVideoLag = 3 * time.Second
	// standbyQueueMemory is how long a standby link must have had no queue. A
	// bottleneck that all paths share shows on it at least when it begins.
	standbyQueueMemory = 3 * time.Second
	// A new origin has minTakeoverDwell to save the backlog. That time doubles with
	// each origin that is never in time for that long, up to maxTakeoverDwell.
	minTakeoverDwell = 2 * time.Second
	maxTakeoverDwell = time.Minute
	// slowUplinkWindow is the longest time between two changes of origin that have a common cause.
	slowUplinkWindow = 15 * time.Second
)

type takeoverState struct {
	// lateSince is when the delay passed suspectDelay, or zero. suspectedAt is when it last was above.
	lateSince, suspectedAt time.Time
	// originChangedAt is when the origin last changed, and takeoverDwell how long it is then kept.
	originChangedAt time.Time
	takeoverDwell   time.Duration
	claimCount      int
	// baseRoundTrip is the shortest round trip to the origin since it changed, or 0.
	baseRoundTrip time.Duration
	// addedDelays has how much longer than that the latest pings took.
	addedDelays [takeoverDelay / maintenanceInterval]time.Duration
}

// observeRoundTrip takes the latest and the shortest round trip of the origin's link.
func (s *takeoverState) observeRoundTrip(roundTrip, minRoundTrip time.Duration) {
	s.baseRoundTrip = min(cmp.Or(s.baseRoundTrip, minRoundTrip), minRoundTrip)
	copy(s.addedDelays[1:], s.addedDelays[:])
	s.addedDelays[0] = roundTrip - s.baseRoundTrip
}

// getAddedDelay returns the delay that all the latest pings share. A lost packet
// or jitter on the host's own uplink delays only some of them.
func (s *takeoverState) getAddedDelay() time.Duration { return slices.Min(s.addedDelays[:]) }

// resetTakeover starts the dwell time of a new origin.
func (s *takeoverState) resetTakeover(now time.Time) {
	dwell := minTakeoverDwell
	if s.claimCount > 0 {
		dwell = min(max(2*s.takeoverDwell, minTakeoverDwell), maxTakeoverDwell)
	}
	*s = takeoverState{originChangedAt: now, suspectedAt: now, takeoverDwell: dwell}
}

// observeDelay reports whether the origin is suspect and its dwell time has ended.
func (s *takeoverState) observeDelay(delay time.Duration, now time.Time) bool {
	if delay >= suspectDelay {
		s.suspectedAt = now
	} else if now.Sub(s.suspectedAt) >= minTakeoverDwell {
		s.takeoverDwell = 0
	}
	return delay >= suspectDelay && now.Sub(s.originChangedAt) >= s.takeoverDwell
}

// findLiveStart returns the writtenAt from which the frames of track, which must have some, wait for a prompt acknowledgement.
func (b *backlog) findLiveStart(track Track) time.Duration {
	queue := &b.tracks[track]
	return max(queue.frames[0].writtenAt, queue.savedUntil, b.resumedAt)
}

// measureAudioDelay returns the span of the unacknowledged live audio, without the end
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
	return last.writtenAt - b.findLiveStart(TrackAudio) - min(videoLag, maxVideoLag)
}

// measureVideoDelay returns the span of the frames after the newest saved one, on the rendition where it is shortest.
func (b *backlog) measureVideoDelay() (delay time.Duration) {
	for track := media.TrackVideo0; int(track) < media.TrackCount; track++ {
		if frames := b.tracks[track].frames; len(frames) > 0 {
			span := frames[len(frames)-1].writtenAt - b.findLiveStart(track)
			delay = min(cmp.Or(delay, span), span)
		}
	}
	return delay
}

// isVideoStarved reports whether the path has carried audio for maxLiveLag longer than any video, so that it is too narrow for a full window.
func (b *backlog) isVideoStarved() bool {
	return b.tracks[TrackAudio].savedCount > 0 && b.measureVideoDelay()-b.measureAudioDelay() > maxLiveLag
}

// observeOriginChange reports whether audio is late at this change of origin and was at
// a recent previous one. The host's own uplink is then the likely cause.
func (p *Publisher) observeOriginChange(now time.Time) (isUplinkSlow bool) {
	previous := p.lateChangeAt
	if p.term == (publish.Term{}) || p.backlog.measureAudioDelay() < takeoverDelay {
		p.lateChangeAt = time.Time{}
		return false
	}
	p.lateChangeAt = now
	return now.Sub(previous) < slowUplinkWindow+p.takeoverDwell
}

// measureDelay returns how late the origin's acknowledgements are.
func (p *Publisher) measureDelay() time.Duration {
	return max(p.backlog.measureAudioDelay(), p.backlog.measureVideoDelay()) - p.baseRoundTrip
}

// checkAcknowledgements asks a standby to replace an origin that is late.
func (p *Publisher) checkAcknowledgements(now time.Time) {
	var delay time.Duration
	if p.active != nil && p.replacement == nil {
		delay = p.measureDelay()
	}
	switch {
	case !p.observeDelay(delay, now):
		p.lateSince = time.Time{}
	case p.lateSince.IsZero():
		p.lateSince = now
	case delay >= takeoverDelay:
		standby, reason := p.selectStandby(now, p.getAddedDelay()), publish.ReasonLateMedia
		// Only a replica can tell whether late audio waits in a queue between the regions that this host would avoid.
		if standby == nil && p.backlog.measureAudioDelay()-p.baseRoundTrip >= takeoverDelay {
			standby, reason = p.selectStandby(now, takeoverDelay), publish.ReasonLateSaves
		}
		if standby != nil {
			p.claimCount++
			standby.enqueue(publish.LaneControl, publish.Claim{Reason: reason})
		}
	}
}

// selectStandby returns a replica that has answered without a queue since media
// became late, and whose path lacks addedDelay, or nil. A delay that every path
// has is on the host's uplink, and a move would only add load. The nearest gets
// two claims, and then the other gets two.
func (p *Publisher) selectStandby(now time.Time, addedDelay time.Duration) *nodeLink {
	var standbys []*nodeLink
	for _, link := range p.links {
		isFree := !link.pongSentAt.Before(p.lateSince) && now.Sub(link.queuedAt) > standbyQueueMemory
		if link != p.active && p.isReplica(link) && isFree && addedDelay > link.roundTrip-link.minRoundTrip+maxQueueDelay {
			standbys = append(standbys, link)
		}
	}
	if len(standbys) == 0 {
		return nil
	}
	return standbys[p.claimCount/2%len(standbys)]
}
