package edge

import (
	"math"
	"time"

	"github.com/sobel-market/livedge/internal/control/plan"
	"github.com/sobel-market/livedge/internal/media"
)

const viewerSampleInterval = time.Second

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

// channelDelays are the measurements of a channel since its last viewer sample.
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

// channelViewerSample is the state of a channel at one viewer sample.
type channelViewerSample struct {
	channelDelays
	pushViewers, hlsViewers viewerCounts
	playerBuffer, roundTrip time.Duration
	playbackViewerSample
}

// nominalPartsPerViewerSample is the least number of parts that an LL-HLS viewer is
// taken to fetch of a track, so the burst after a stall does not count as viewers.
const nominalPartsPerViewerSample = 5

// takeViewerSample counts the viewers. LL-HLS has no sessions, so its viewers are the
// parts served divided by the parts published.
func (c *channel) takeViewerSample() (viewerSample channelViewerSample) {
	c.mutex.Lock()
	viewerSample.channelDelays, c.delays = c.delays, channelDelays{}
	c.mutex.Unlock()
	var pushReceivers, hlsReceivers [media.TrackCount]int
	for track := range media.TrackCount {
		pushReceivers[track] = int(c.usage.pushResponses[track].Load())
		hlsReceivers[track] = int(math.Round(float64(c.usage.servedParts[track].Swap(0)) / float64(max(viewerSample.entryCount, nominalPartsPerViewerSample))))
		// A viewer that requests video and gets only gaps plays audio alone.
		pushReceivers[track] = max(pushReceivers[track]-int(c.usage.starvedResponses[track].Load()), 0)
	}
	viewerSample.pushViewers, viewerSample.hlsViewers = newViewerCounts(pushReceivers), newViewerCounts(hlsReceivers)
	viewerSample.playerBuffer, viewerSample.roundTrip = c.usage.playerBuffer.takeMean(), c.usage.roundTrip.takeMean()
	viewerSample.playbackViewerSample = c.usage.playback.takeViewerSample(c.view.Load(), &viewerSample)
	return viewerSample
}

// nodeViewerSample is the state of the node at one viewer sample.
type nodeViewerSample struct {
	time       time.Time
	channels   map[string]channelViewerSample
	hlsViewers int
	turnover
}

// takeViewerSample counts viewers, releases what they no longer use and updates the gauges.
func (s *Service) takeViewerSample(now time.Time) {
	s.viewerSampleMutex.Lock()
	defer s.viewerSampleMutex.Unlock()
	result := &nodeViewerSample{channels: map[string]channelViewerSample{}}
	var pushViewers, hlsViewers viewerCounts
	for _, channel := range s.listChannels() {
		if s.retireIfIdle(channel, now) {
			continue
		}
		viewerSample := channel.takeViewerSample()
		channel.sampleUnderserved(&viewerSample)
		channel.releaseIdleTracks(viewerSample.pushViewers.sum()+viewerSample.hlsViewers.sum(), now)
		result.channels[channel.id] = viewerSample
		for track := range media.TrackCount {
			pushViewers[track] += viewerSample.pushViewers[track]
			hlsViewers[track] += viewerSample.hlsViewers[track]
		}
	}
	result.hlsViewers = hlsViewers.sum()
	result.turnover, result.time = s.measureTurnover(result.hlsViewers), now
	s.viewerSample.Store(result)
	s.audience.addViewerSample(result, s.getReportSchedule())
	s.replays.cache.RemoveExpired()
	s.recentJoins.Add(-int64(result.joinCount))
	s.metrics.channels.Set(float64(len(result.channels)))
	for track := media.TrackAudio; int(track) < media.TrackCount; track++ {
		s.metrics.viewers.WithLabelValues("push", track.String()).Set(float64(pushViewers[track]))
		s.metrics.viewers.WithLabelValues("hls", track.String()).Set(float64(hlsViewers[track]))
	}
}

// fillReport adds the latest viewer sample to the controller's report.
func (s *Service) fillReport(report *plan.Report) {
	report.Degraded, report.WriteInterval = s.health.Load().isUnhealthy(), s.admission.getWriteInterval()
	for id, viewerSample := range s.viewerSample.Load().channels {
		if viewerSample.hasEnded {
			continue
		}
		channelReport := report.Channel(id)
		for track := range media.TrackCount {
			channelReport.Viewers[track] = viewerSample.pushViewers[track] + viewerSample.hlsViewers[track]
		}
		channelReport.HLSViewers, channelReport.PlayerBuffer = viewerSample.hlsViewers.sum(), viewerSample.playerBuffer
		viewerSample.fillReport(channelReport)
		channelReport.LastMileRoundTrip = viewerSample.roundTrip
		channelReport.ReadyAge, channelReport.PlaylistAge = viewerSample.readyAge, viewerSample.playlistAge
	}
}
