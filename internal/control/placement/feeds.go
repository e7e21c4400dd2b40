package placement

import (
	"slices"
	"time"
)

// A feed that has ended keeps its placement for minFeedLifetime, or for up to
// maxFeedLifetime if it dwells or a node of its site does not report.
const (
	minFeedLifetime = 3 * time.Second
	maxFeedLifetime = 60 * time.Second
)

// ensureFeed returns the state of a feed, which starts at what the plan says.
func (p *Planner) ensureFeed(id, site string) *feedState {
	channel := p.channels[id]
	if channel == nil {
		channel = &channelState{Channel: Channel{ID: id}, steering: p.plan.Channels[id].Steering}
		p.channels[id], p.sortedChannels = channel, append(p.sortedChannels, channel)
	}
	feed := p.feeds[site][id]
	if feed == nil {
		_, hasEntryCap := p.plan.FindEntryRule(id, site)
		_, hasEntryForm := p.plan.FindEntryForms(id, site)
		feed = &feedState{channel: channel, siteName: site, Feed: Feed{Channel: &channel.Channel, Current: p.plan.Lookup(id, site)}, isPlaced: !hasEntryCap && !hasEntryForm}
		if p.feeds[site] == nil {
			p.feeds[site] = map[string]*feedState{}
		}
		p.feeds[site][id], channel.feeds = feed, append(channel.feeds, feed)
	}
	return feed
}

// removeExpiredFeeds also removes the channels that have no feed left.
func (p *Planner) removeExpiredFeeds(now time.Time) {
	p.sortedChannels = slices.DeleteFunc(p.sortedChannels, func(channel *channelState) bool {
		channel.feeds = slices.DeleteFunc(channel.feeds, func(feed *feedState) bool {
			hasExpired := feed.hasExpired(now, p.sites[feed.siteName])
			if hasExpired {
				delete(p.feeds[feed.siteName], channel.ID)
			}
			return hasExpired
		})
		if len(channel.feeds) == 0 {
			delete(p.channels, channel.ID)
		}
		return len(channel.feeds) == 0
	})
}

// hasExpired reports whether f is forgotten, so that it starts again by the entry rule.
func (f *feedState) hasExpired(now time.Time, site *siteState) bool {
	idleTime := now.Sub(f.reportedAt)
	return site == nil || site.isReporting() && idleTime > maxFeedLifetime ||
		site.isFullyReporting() && idleTime > minFeedLifetime && now.Sub(f.movedAt) > dwellTime
}
