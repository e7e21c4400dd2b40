package edge

import (
	"math"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/plan"
)

const censusInterval = time.Second

// viewerCounts has the number of viewers on each rung: a video track, or
// TrackAudio or TrackSlate for audio only.
type viewerCounts [media.TrackCount]int

// newViewerCounts converts the number of receivers of each track. A viewer with
// video also receives audio.
func newViewerCounts(receivers [media.TrackCount]int) viewerCounts {
	counts := viewerCounts(receivers)
	counts[media.TrackIndex] = 0
	for _, count := range receivers[media.TrackSlate:] {
		counts[media.TrackAudio] = max(0, counts[media.TrackAudio]-count)
	}
	return counts
}

func (c viewerCounts) sum() (total int) {
	for _, count := range c {
		total += count
	}
	return total
}

// channelDelays are the measurements of a channel since its last census.
type channelDelays struct {
	readyAge, playlistAge plan.Delay
	// entryCount counts the entries that arrived.
	entryCount int
}

// observeReady records that slot can be served. c.mutex must be held.
func (c *channel) observeReady(slot *slot, now time.Time) {
	if slot.arrivalTime.Sub(c.firstEntryTime) > backfillTimeout && !slot.entry.Hold {
		age := slot.age(now) - slot.entry.Duration
		c.delays.readyAge.Observe(age)
		c.service.metrics.contentAge.Observe(age.Seconds())
	}
}

// channelCensus is the state of a channel at one census.
type channelCensus struct {
	channelDelays
	pushViewers, hlsViewers viewerCounts
	playerBuffer, roundTrip time.Duration
	playbackCensus
}

// nominalPartsPerCensus is the least number of parts that an LL-HLS viewer is
// taken to fetch of a track, so the burst after a stall does not count as viewers.
const nominalPartsPerCensus = 5

// takeCensus counts the viewers. LL-HLS has no sessions, so its viewers are the
// parts served divided by the parts published.
func (c *channel) takeCensus() (census channelCensus) {
	c.mutex.Lock()
	census.channelDelays, c.delays = c.delays, channelDelays{}
	c.mutex.Unlock()
	var pushReceivers, hlsReceivers [media.TrackCount]int
	for track := range media.TrackCount {
		pushReceivers[track] = int(c.usage.pushResponses[track].Load())
		hlsReceivers[track] = int(math.Round(float64(c.usage.servedParts[track].Swap(0)) / float64(max(census.entryCount, nominalPartsPerCensus))))
		// A viewer that requests video and gets only gaps plays audio alone.
		pushReceivers[track] = max(pushReceivers[track]-int(c.usage.starvedResponses[track].Load()), 0)
	}
	census.pushViewers, census.hlsViewers = newViewerCounts(pushReceivers), newViewerCounts(hlsReceivers)
	census.playerBuffer, census.roundTrip = c.usage.playerBuffer.takeMean(), c.usage.roundTrip.takeMean()
	census.playbackCensus = c.usage.playback.takeCensus(c.view.Load(), &census)
	return census
}

// nodeCensus is the state of the node at one census.
type nodeCensus struct {
	time       time.Time
	channels   map[string]channelCensus
	hlsViewers int
	turnover
}

// takeCensus counts viewers, releases what they no longer use and updates the gauges.
func (s *Service) takeCensus(now time.Time) {
	s.censusMutex.Lock()
	defer s.censusMutex.Unlock()
	result := &nodeCensus{channels: map[string]channelCensus{}}
	var pushViewers, hlsViewers viewerCounts
	for _, channel := range s.listChannels() {
		if s.retireIfIdle(channel, now) {
			continue
		}
		census := channel.takeCensus()
		channel.releaseIdleTracks(census.pushViewers.sum()+census.hlsViewers.sum(), now)
		result.channels[channel.id] = census
		for track := range media.TrackCount {
			pushViewers[track] += census.pushViewers[track]
			hlsViewers[track] += census.hlsViewers[track]
		}
	}
	result.hlsViewers = hlsViewers.sum()
	result.turnover, result.time = s.measureTurnover(result.hlsViewers), now
	s.census.Store(result)
	s.recentJoins.Add(-int64(result.joinCount))
	s.metrics.channels.Set(float64(len(result.channels)))
	for track := media.TrackAudio; int(track) < media.TrackCount; track++ {
		s.metrics.viewers.WithLabelValues("push", track.String()).Set(float64(pushViewers[track]))
		s.metrics.viewers.WithLabelValues("hls", track.String()).Set(float64(hlsViewers[track]))
	}
}

// fillReport adds the latest census to the controller's report.
func (s *Service) fillReport(report *plan.Report) {
	report.Degraded = s.health.Load().isUnhealthy()
	for id, census := range s.census.Load().channels {
		if census.hasEnded {
			continue
		}
		channelReport := report.Channel(id)
		for track := range media.TrackCount {
			channelReport.Viewers[track] = census.pushViewers[track] + census.hlsViewers[track]
		}
		channelReport.HLSViewers, channelReport.PlayerBuffer = census.hlsViewers.sum(), census.playerBuffer
		census.fillReport(channelReport)
		channelReport.LastMileRoundTrip = census.roundTrip
		channelReport.ReadyAge, channelReport.PlaylistAge = census.readyAge, census.playlistAge
	}
}
