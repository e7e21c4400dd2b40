package placement

import (
	"math"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/control/plan"
	"github.com/sobel-market/livedge/internal/media"
)

// playerReportLifetime covers one report of each player at a node with few viewers.
const playerReportLifetime = plan.MinPlayerReportInterval + 2*time.Second

// The keys of Playback.Viewers beside the renditions.
const (
	RungAudioOnly = "audio_only"
	RungHold      = "hold"
)

// Playback is what a group of viewers plays.
type Playback struct {
	// Viewers counts viewers by rung: v0 to v4, RungAudioOnly and RungHold.
	Viewers map[string]int `json:"viewers"`
	// LateViewers counts those that exceed their budget or get no video.
	LateViewers int `json:"late_viewers"`
	// LateByCause divides LateViewers.
	LateByCause LateCauses `json:"late_by_cause"`
	// Delay is the p99 from capture to playout in the players' reports, or nil without one.
	Delay *float64 `json:"delay_ms"`
}

// CountViewers returns the viewers on all rungs.
func (p Playback) CountViewers() (total int) {
	for _, count := range p.Viewers {
		total += count
	}
	return total
}

// ExceedsP99 reports whether lateCount of the viewers are more than a p99 allows.
func (p Playback) ExceedsP99(lateCount int) bool { return 100*lateCount > p.CountViewers() }

// Merge adds the viewers of other, and keeps the greater delay.
func (p *Playback) Merge(other Playback) {
	if p.Viewers == nil {
		p.Viewers = map[string]int{}
	}
	for rung, count := range other.Viewers {
		p.Viewers[rung] += count
	}
	p.LateByCause.add(other.LateByCause)
	if p.LateViewers += other.LateViewers; other.Delay != nil && (p.Delay == nil || *other.Delay > *p.Delay) {
		p.Delay = other.Delay
	}
}

// rungCounts counts viewers by track. TrackIndex is hold, and any other track without video is audio only.
type rungCounts [media.TrackCount]int

func (c *rungCounts) sum() (total, withoutVideo int) {
	for track, count := range c {
		if total += count; !media.Track(track).IsVideo() {
			withoutVideo += count
		}
	}
	return total, withoutVideo
}

type timedPlayerReport struct {
	plan.PlayerReport
	time time.Time
}

// feedPlayback has the evidence of what a feed's viewers play.
type feedPlayback struct {
	// delivered is what the site sent them in this round, and previous in the one before.
	delivered, previous rungCounts
	players             []timedPlayerReport
	// shortfall is the site's latest, from shortfallTime. It lasts as long as the players' reports of that time.
	shortfall     plan.Shortfall
	shortfallTime time.Time
}

func (f *feedPlayback) addReports(now time.Time, reports []plan.PlayerReport) {
	for _, report := range reports {
		f.players = append(f.players, timedPlayerReport{report, now})
	}
}

func (f *feedPlayback) update(now time.Time, delivered rungCounts, shortfall plan.Shortfall) {
	if shortfall != plan.ShortfallNone || now.Sub(f.shortfallTime) >= playerReportLifetime {
		f.shortfall, f.shortfallTime = shortfall, now
	}
	f.previous, f.delivered = f.delivered, delivered
	f.players = slices.DeleteFunc(f.players, func(report timedPlayerReport) bool { return now.Sub(report.time) >= playerReportLifetime })
}

// countRungs takes the worse of two bounds: a viewer plays nothing better than
// the site delivers, and the reports are a sample of what is played. Missing
// delivery must last two rounds, because one round also catches joins and LL-HLS
// viewers between their audio and their video.
func (f *feedPlayback) countRungs() (counts rungCounts) {
	total, withoutVideo := f.delivered.sum()
	_, previousWithoutVideo := f.previous.sum()
	var reported rungCounts
	for _, report := range f.players {
		reported[report.Track%media.Track(media.TrackCount)]++
	}
	reportCount, reportedWithoutVideo := reported.sum()
	scale := func(count int) int { return int(math.Round(float64(total*count) / float64(max(reportCount, 1)))) }
	counts[media.TrackIndex] = max(min(f.delivered[media.TrackIndex], f.previous[media.TrackIndex]), scale(reported[media.TrackIndex]))
	withoutVideo = max(min(withoutVideo, previousWithoutVideo), scale(reportedWithoutVideo))
	counts[media.TrackAudio] = withoutVideo - counts[media.TrackIndex]
	// The others fill the delivered renditions from the top down.
	remaining := total - withoutVideo
	for _, source := range []*rungCounts{&f.delivered, &f.previous} {
		for track := media.TrackVideo0; int(track) < media.TrackCount; track++ {
			added := min(source[track], remaining)
			counts[track], remaining = counts[track]+added, remaining-added
		}
	}
	return counts
}

// describePlayback returns the Playback of the viewers of feeds.
func describePlayback(feeds ...*feedState) Playback {
	playback := Playback{Viewers: map[string]int{}}
	var counts rungCounts
	var delays []weightedDelay
	for _, feed := range feeds {
		rungs := feed.playback.countRungs()
		for track, count := range &rungs {
			counts[track] += count
		}
		total, _ := rungs.sum()
		if total > rungs[media.TrackIndex] {
			for _, report := range feed.playback.players {
				if report.Track != media.TrackIndex {
					delays = append(delays, weightedDelay{toMilliseconds(report.Delay), 1})
				}
			}
		}
		deprived := feed.countDeprived(&rungs)
		delayed := int(math.Round(float64(total-deprived) * feed.measureLateShare()))
		playback.LateViewers += deprived + delayed
		playback.LateByCause.add(feed.attributeLateViewers(deprived, delayed, total))
	}
	for track, count := range counts {
		if count > 0 {
			playback.Viewers[formatRung(media.Track(track))] = count
		}
	}
	if len(delays) > 0 {
		playback.Delay = new(findP99(delays))
	}
	return playback
}

func formatRung(track media.Track) string {
	switch {
	case track.IsVideo():
		return track.String()
	case track == media.TrackIndex:
		return RungHold
	}
	return RungAudioOnly
}

// countDeprived returns the viewers that hold, or lack the video of a show that has some.
func (f *feedState) countDeprived(rungs *rungCounts) int {
	if len(f.Channel.Ladder) == 0 {
		return rungs[media.TrackIndex]
	}
	return rungs[media.TrackIndex] + rungs[media.TrackAudio]
}

// measureLateShare returns the fraction of playing viewers that exceed the budget.
// Without reports, it follows from the age of parts at the site.
func (f *feedState) measureLateShare() float64 {
	var late ratio
	for _, report := range f.playback.players {
		if report.Track.IsVideo() || report.Track == media.TrackAudio && len(f.Channel.Ladder) == 0 {
			if late.add(0, 1); toMilliseconds(report.Delay) > f.Channel.Budget {
				late.add(1, 0)
			}
		}
	}
	if late.denominator == 0 {
		return f.estimatePlayout().computeLateShare(f.Channel.Budget)
	}
	return late.get()
}

// DescribeChannels returns the Playback of each channel that has viewers in the region.
func (p *Planner) DescribeChannels() map[string]Playback {
	feeds := map[string][]*feedState{}
	for _, site := range p.plannedSites {
		for _, feed := range site.feeds {
			feeds[feed.Channel.ID] = append(feeds[feed.Channel.ID], feed)
		}
	}
	playbacks := make(map[string]Playback, len(feeds))
	for id, channelFeeds := range feeds {
		if playback := describePlayback(channelFeeds...); len(playback.Viewers) > 0 {
			playbacks[id] = playback
		}
	}
	return playbacks
}

// ListSteppedDownChannels returns RungHold or RungAudioOnly for each channel of
// which at least half of the viewers at site have lost their video.
func (p *Planner) ListSteppedDownChannels(site string) map[string]string {
	rungs := map[string]string{}
	for _, feed := range p.sites[site].feeds {
		counts := feed.playback.countRungs()
		total, _ := counts.sum()
		switch {
		case total == 0:
		case 2*counts[media.TrackIndex] >= total:
			rungs[feed.Channel.ID] = RungHold
		case 2*feed.countDeprived(&counts) >= total:
			rungs[feed.Channel.ID] = RungAudioOnly
		}
	}
	return rungs
}

// HasViewers reports whether channel had viewers at site in the last round.
func (p *Planner) HasViewers(channel, site string) bool {
	feed := p.feeds[site][channel]
	return feed != nil && feed.playback.delivered != rungCounts{}
}
