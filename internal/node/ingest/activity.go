package ingest

import (
	"cmp"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/control/plan"
	"github.com/sobel-market/livedge/internal/ingest/source"
	"github.com/sobel-market/livedge/internal/node/health"
)

// FillReport adds to the controller's report the state of each show whose
// origin this node is, and of each unfinished one that it replicates.
func (s *Service) FillReport(report *plan.Report) {
	if unfinished := s.unfinishedShows.Load(); unfinished != nil {
		for channel, state := range *unfinished {
			report.Channel(channel).ShowState = state
		}
	}
	for _, channel := range s.listChannels() {
		s.withShow(channel.id, func(show *show) {
			channelReport := report.Channel(channel.id)
			if channelReport.ShowState = string(show.findState()); show.isTakeover {
				channelReport.TakeoverAge = time.Since(show.startedAt)
			}
		})
	}
}

// DescribeWork lists the encoders that are connected to this node, and the other hosts of its shows.
func (s *Service) DescribeWork() (work health.Work) {
	hasEncoder := map[string]bool{}
	for key, channel := range s.encoders.Range {
		protocol := "rtmp"
		if request, isSource := key.(*source.Request); isSource {
			protocol = request.Protocol
		}
		hasEncoder[channel.(string)] = true
		work.Hosts = append(work.Hosts, health.Host{Channel: channel.(string), Protocol: protocol})
	}
	for _, channel := range s.listChannels() {
		s.withShow(channel.id, func(show *show) {
			if show.host != nil && !hasEncoder[channel.id] {
				work.Hosts = append(work.Hosts, health.Host{Channel: channel.id, Protocol: "native"})
			}
		})
	}
	slices.SortFunc(work.Hosts, func(a, b health.Host) int { return cmp.Compare(a.Channel, b.Channel) })
	return work
}
