package placement

import (
	"time"

	"github.com/sobel-market/livedge/internal/control/plan"
	"github.com/sobel-market/livedge/internal/media"
)

// channelState is what the planner knows about one channel in its region.
type channelState struct {
	Channel
	pin      *Pin
	bitrates [media.TrackCount]average
	// sample merges the round's reports from every node.
	sample                     plan.ChannelReport
	uplink, savedAge, relayAge delayEstimate
	// lead is Feed.Lead, from the feeds that are streamed.
	lead average
	// regionalStageTime is in milliseconds per second.
	regionalStageTime [plan.StageCount]average
	feeds             []*feedState
	steering          plan.Steering
	// hasMeasuredLadder is false while Ladder is nil or that of a reservation.
	hasMeasuredLadder bool
}

// feedState is what the planner knows about one channel at one site.
type feedState struct {
	Feed
	channel  *channelState
	siteName string
	// sample merges the round's reports from the site's nodes.
	sample     plan.ChannelReport
	reportedAt time.Time
	// isPlaced is false while the feed has a cap or a form that its site chose when it
	// started, and has not reported yet.
	isPlaced bool
	// reservedViewers is the audience of a reservation that is in effect.
	reservedViewers float64

	audience                         average
	renditionShares                  [media.MaxRenditions]average
	hlsShare, lastMile, playerBuffer average
	entryAge, readyAge, playlistAge  delayEstimate
	chunkAge                         delayEstimate
	// usualAge follows a fall of readyAge.peak at once, and a rise slowly.
	usualAge average
	// settledAt is when the players of the feed have adapted to its start, or to its last change of form.
	settledAt time.Time
	playback  feedPlayback
	// stageTime is in milliseconds per second.
	stageTime [plan.StageCount]average

	// movedAt is the time of the last move, and audienceAtMove the audience then.
	movedAt        time.Time
	audienceAtMove float64
	reason         Reason
	// forecast is the ready age that was predicted for the last change of form,
	// until it has been compared with the measurement.
	forecast float64

	// active is the assignment that the site last reported, and leftAt has the
	// time at which the site left each earlier one.
	active *plan.Assignment
	leftAt map[plan.Assignment]time.Time
}

// isReleased reports whether the feed has not moved since its pin was removed.
func (f *feedState) isReleased() bool {
	return f.reason == ReasonPin && !f.channel.pin.appliesTo(f.siteName)
}

// findFeed returns the channel's feed at site, or nil.
func (c *channelState) findFeed(site string) *feedState {
	for _, feed := range c.feeds {
		if feed.siteName == site {
			return feed
		}
	}
	return nil
}

// update applies the round's sample.
func (c *channelState) update(weight float64) {
	for _, feed := range c.feeds {
		mergeReport(&c.sample, &feed.sample)
	}
	c.uplink.update(c.sample.Uplink, weight)
	c.savedAge.update(c.sample.SavedAge, weight)
	c.relayAge.update(c.sample.RelayAge, weight)
	for stage, duration := range c.sample.StageTime {
		c.regionalStageTime[stage].update(toMilliseconds(duration), weight)
	}
	var ladder []float64
	for track, bitrate := range c.sample.Bitrates {
		if bitrate > 0 {
			c.bitrates[track].update(float64(bitrate), weight)
			if media.Track(track).IsVideo() {
				ladder = append(ladder, c.bitrates[track].value)
			}
		}
	}
	if c.AudioBitrate = c.bitrates[media.TrackAudio].value; ladder != nil {
		c.Ladder, c.hasMeasuredLadder = ladder, true
	}
}

// update applies the round's sample. While the site's link is congested, the
// renditions that viewers play do not show what they would choose.
func (f *feedState) update(weight float64, congested bool) {
	total := 0
	for _, count := range f.sample.Viewers {
		total += count
	}
	f.audience.update(float64(total), weight)
	// A growing audience counts at once, so that a flash crowd is not left capped.
	f.audience.value = max(f.audience.value, float64(total)/2)
	if total > 0 {
		f.hlsShare.update(min(float64(f.sample.HLSViewers)/float64(total), 1), weight)
		f.lastMile.update(toMilliseconds(f.sample.LastMileRoundTrip), weight)
		f.playerBuffer.update(toMilliseconds(f.sample.PlayerBuffer), weight)
		if !congested || !f.renditionShares[0].hasSample {
			for rendition, count := range f.inferChoices(congested) {
				f.renditionShares[rendition].update(float64(count)/float64(total), weight)
			}
		}
	}
	f.entryAge.update(f.sample.EntryAge, weight)
	f.readyAge.update(f.sample.ReadyAge, weight)
	if f.readyAge.peak.hasSample {
		const usualAgeWeight = 0.05
		f.usualAge.update(f.readyAge.peak.value, usualAgeWeight)
		f.usualAge.value = min(f.usualAge.value, f.readyAge.peak.value)
	}
	f.playlistAge.update(f.sample.PlaylistAge, weight)
	f.chunkAge.update(f.sample.ChunkAge, weight)
	for stage, duration := range f.sample.StageTime {
		f.stageTime[stage].update(toMilliseconds(duration), weight)
	}
}

// inferChoices counts viewers by the rendition that they would choose. Those at
// a cap or behind a congested link are assumed to choose the top one.
func (f *feedState) inferChoices(congested bool) (viewers [media.MaxRenditions]int) {
	lowest := max(len(f.Channel.Ladder)-1, 0)
	for index, count := range f.sample.Viewers {
		rendition := lowest
		if track := media.Track(index); track.IsVideo() {
			rendition = track.Rendition()
		}
		if congested || rendition <= int(f.Current.RenditionCap) {
			rendition = 0
		}
		viewers[rendition] += count
	}
	return viewers
}

// describe fills in the measured fields of f.Feed.
func (f *feedState) describe(site *Site) {
	for rendition := range f.Viewers {
		f.Viewers[rendition] = f.audience.value * f.renditionShares[rendition].value
	}
	// A reserved audience is large, so it watches every rendition.
	if missing := f.reservedViewers - f.audience.value; missing > 0 {
		for rendition := range f.Channel.Ladder {
			f.Viewers[rendition] += missing / float64(len(f.Channel.Ladder))
		}
	}
	f.HLSShare, f.LastMileRoundTrip, f.PlayerBuffer = f.hlsShare.value, f.lastMile.value, f.playerBuffer.value
	if f.Upstream = f.channel.relayAge.estimateP99(); f.channel.sample.RelayAge.Count == 0 {
		f.Upstream = max(f.readyAge.estimateP99()-site.Transit, 0)
	}
	if f.readyAge.peak.hasSample {
		f.Jitter, f.Surge = f.Upstream+site.Transit-f.readyAge.peak.value, f.readyAge.peak.value-f.usualAge.value
	}
}

// observeActive records the assignment that the site reports. It returns whether
// the site has moved, and whether it has returned to one that it left recently.
func (f *feedState) observeActive(now time.Time) (moved, reversed bool) {
	if f.sample.Upstream == "" {
		return false, false
	}
	active := f.sample.Active
	if !f.isPlaced {
		f.Current, f.isPlaced = active, true
		if active != formFrames.withCap(0) {
			f.reason = ReasonEntry
		}
	}
	if moved = f.active != nil && *f.active != active; moved {
		leftAt, found := f.leftAt[active]
		reversed = found && now.Sub(leftAt) < reversalWindow
		if f.leftAt == nil {
			f.leftAt = map[plan.Assignment]time.Time{}
		}
		f.leftAt[*f.active] = now
	}
	if moved || f.active == nil {
		f.active, f.settledAt = new(active), now.Add(settlingTime)
	}
	return moved, reversed
}

// getServedForm returns the form in which the site's viewers got the feed in the last round. It trails Current
// during a move, and a node or a link that lacks capacity stops chunks without one.
func (f *feedState) getServedForm() Form {
	served := getForm(f.Current)
	if f.active != nil {
		served = getForm(*f.active)
	}
	if f.sample.ChunkAge.Count == 0 {
		served.ChunkMilliseconds = plan.WholeParts
	} else if !served.isStreamed() {
		served.ChunkMilliseconds = 0
	}
	return served
}

// isSettled reports whether the delay of the feed's players is that of Current.
func (f *feedState) isSettled(now time.Time) bool {
	return !now.Before(f.settledAt) && f.sample.ReadyAge.Count > 0 && f.getServedForm() == getForm(f.Current)
}
