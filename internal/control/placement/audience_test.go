package placement

import (
	"math"
	"slices"

	"github.com/sobel-market/livedge/internal/control/plan"
	"github.com/sobel-market/livedge/internal/media"
)

const (
	// The audience of scenarios/scarce-edge.yaml.
	rampRounds, meanSessionRounds = 30, 45
	viewersPerChannel             = 4.75
	audienceZipfExponent          = 0.8
	// reportDelay is the age of a report, in rounds, when the plan made from it arrives.
	reportDelay = 2
)

// audience is viewers that arrive over rampRounds, switch channels and accept steering.
type audience struct {
	// cumulative is the popularity of the channels up to each index.
	cumulative []float64
	viewers    []viewerPosition
	counts     map[viewerPosition]int
	reports    map[string][]*plan.Report

	// peakBackhaul and peakViewers are the largest values of each site in any round.
	peakBackhaul, peakViewers map[string]float64
	// playedBitrate is over viewers and rounds.
	playedBitrate    ratio
	audioOnlyViewers int
}

type viewerPosition struct {
	site    string
	channel int
}

func newAudience(channelCount int) *audience {
	a := &audience{
		counts: map[viewerPosition]int{}, reports: map[string][]*plan.Report{},
		peakBackhaul: map[string]float64{}, peakViewers: map[string]float64{},
	}
	total := 0.0
	for index := range channelCount {
		total += math.Pow(float64(index+1), -audienceZipfExponent)
		a.cumulative = append(a.cumulative, total)
	}
	return a
}

// advance runs one round of arrivals and channel switches.
func (a *audience) advance(s *simulation) {
	for viewer, position := range a.viewers {
		if s.random.IntN(meanSessionRounds) == 0 {
			a.counts[position]--
			a.viewers[viewer] = a.join(s, viewer)
		}
	}
	total := viewersPerChannel * float64(s.channelCount)
	for end := min(len(a.viewers)+int(math.Ceil(total/rampRounds)), int(total)); len(a.viewers) < end; {
		a.viewers = append(a.viewers, a.join(s, len(a.viewers)))
	}
}

func (a *audience) join(s *simulation, viewer int) viewerPosition {
	channel, _ := slices.BinarySearch(a.cumulative, s.random.Float64()*a.cumulative[len(a.cumulative)-1])
	position := viewerPosition{s.sites[viewer%len(s.sites)].name, channel}
	if sites := s.plan.FindJoinSites(formatChannel(channel), position.site); len(sites) > 0 {
		position.site = sites[s.random.IntN(len(sites))]
	}
	a.counts[position]++
	return position
}

func (a *audience) recordPlayback(viewerCount int, track media.Track, ladder []float64) {
	if track.IsVideo() {
		a.playedBitrate.add(float64(viewerCount)*ladder[track.Rendition()], float64(viewerCount))
	} else {
		a.audioOnlyViewers += viewerCount
	}
}

// delayReport records report and returns the one that reaches the planner in this round.
func (a *audience) delayReport(site string, report *plan.Report) *plan.Report {
	viewerCount := 0
	for _, channel := range report.Channels {
		viewerCount += channel.HLSViewers
	}
	a.peakViewers[site] = max(a.peakViewers[site], float64(viewerCount))
	a.peakBackhaul[site] = max(a.peakBackhaul[site], 8*float64(report.Links[0].ReceivedBytes))
	a.reports[site] = append(a.reports[site][max(len(a.reports[site])-reportDelay+1, 0):], report)
	return a.reports[site][0]
}
