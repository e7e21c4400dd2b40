package placement

import "time"

// The model's constants are those of one machine and one audience. Each site corrects them by its own measurements.

// calibrateCPU takes the modelled CPU of the forms that the site served in this round, and that of serving whole parts to its viewers.
//
// Base is what is left of the measured CPU time after the forms that were served, and not after those that are
// planned. A move that has not taken effect yet would otherwise look like one that gains nothing, and cause more.
func (s *siteState) calibrateCPU(servedCPU, viewerCPU, weight float64) {
	// A lightly loaded node spends most of its time on waking up, which says nothing about a further viewer.
	const minFactor, maxFactor, minModelledCores = 0.3, 3, 0.1
	s.servedCPU.update(servedCPU, weight)
	s.viewerCPU.update(viewerCPU, weight)
	cpu := &s.Resources[dimensionCPU]
	if modelled := s.servedCPU.value + s.viewerCPU.value; modelled > minModelledCores*float64(s.sample.reportCount) {
		s.CPUFactor += weight / 2 * (min(max(cpu.Used/modelled, minFactor), maxFactor) - s.CPUFactor)
	}
	cpu.Base = max(cpu.Used-s.CPUFactor*s.servedCPU.value, 0)
}

// updateLeads measures Feed.Lead where chunks arrive. A channel that has never been streamed
// gets the mean of those with its origin region and release policy.
func (s *siteState) updateLeads(now time.Time, weight float64) {
	type path struct {
		region      string
		isImmediate bool
	}
	means := map[path]ratio{}
	for _, feed := range s.feeds {
		channel, form := feed.channel, getForm(feed.Current)
		if form.isStreamed() && feed.isSettled(now) {
			channel.lead.update(feed.readyAge.peak.value+form.getFillTime()-feed.chunkAge.peak.value, weight)
		}
		if key := (path{channel.Region, channel.IsImmediate}); channel.lead.hasSample {
			mean := means[key]
			mean.add(channel.lead.value, 1)
			means[key] = mean
		}
	}
	for _, feed := range s.feeds {
		if feed.Lead = feed.channel.lead.value; !feed.channel.lead.hasSample {
			feed.Lead = means[path{feed.Channel.Region, feed.Channel.IsImmediate}].get()
		}
	}
}

// updateResiduals compares the round's reports from players with the model. It leaves out the delay
// that a move, a fault or a node's own grouping of frames adds, since no lasting form has that.
func (s *siteState) updateResiduals(now time.Time) {
	const maxSurge = 30
	var residuals []float64
	for _, feed := range s.feeds {
		// A report does not name its protocol.
		if s.sample.writeInterval.get() > 0 || !feed.isSettled(now) || feed.Surge > maxSurge || feed.HLSShare > 0.5 {
			continue
		}
		for _, report := range feed.playback.players {
			if report.time.Equal(now) && report.Track.IsVideo() {
				residuals = append(residuals, toMilliseconds(report.Delay)-feed.modelPlayout(&s.Site, getForm(feed.Current)).push)
			}
		}
	}
	s.residuals.update(residuals)
	s.Residuals = s.residuals.buildTable()
}
