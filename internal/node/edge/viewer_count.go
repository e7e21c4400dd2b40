package edge

import (
	"math"
	"time"
)

const (
	// joinStartDelay is the usual time from a multivariant playlist until its viewer fetches parts.
	joinStartDelay = 300 * time.Millisecond
	// segmentReaderBacklog is the first two of the three segments with which such a player starts.
	segmentReaderBacklog = 2 * time.Second
	// turnoverDecay applies at each viewer sample. Joins wait for keyframes, so viewers change channels in bursts some seconds apart.
	turnoverDecay = 0.8
	// maxViewerSampleAge, in intervals, is from the middle of one viewer sample's interval until the next viewer sample.
	maxViewerSampleAge = 1.5
)

// turnover describes the LL-HLS viewers that arrived and left during one viewer sample.
type turnover struct {
	// presentCount is the viewer sample's count of viewers without the backlog that joins fetched.
	presentCount, joinCount int
	// expectedCount is the previous presentCount plus joinCount.
	expectedCount int
	// dueBacklogParts is what the joins have yet to fetch of their backlog.
	dueBacklogParts int
	// absentCount is joinCount weighted by the share of a viewer sample that each join missed.
	absentCount float64
	// uncountedJoins are those of the last two intervals that presentCount does not include yet.
	uncountedJoins float64
	// replacedCount is the recent peak of the viewers that left in one viewer sample while as many joined.
	replacedCount float64
}

// measureTurnover ends the interval in which a viewer sample has counted hlsViewers.
func (s *Service) measureTurnover(hlsViewers int) (next turnover) {
	previous := s.viewerSample.Load()
	next.joinCount, next.absentCount = int(s.recentJoins.Load()), float64(s.recentJoinAbsence.Swap(0))/float64(viewerSampleInterval)
	startingCount := previous.joinCount + next.joinCount
	// Distant viewers also fetch behind the live edge.
	joinPartCount := int(s.recentJoinBacklog.Swap(0) * nominalPartsPerViewerSample / int64(viewerSampleInterval))
	backlogPartCount := min(int(s.backlogParts.Swap(0)), previous.dueBacklogParts+joinPartCount)
	next.dueBacklogParts = min(joinPartCount, previous.dueBacklogParts+joinPartCount-backlogPartCount)
	// While nobody leaves, the backlog makes up for the viewers that start later than joinStartDelay.
	if next.presentCount = hlsViewers; hlsViewers < previous.hlsViewers+previous.joinCount || previous.replacedCount >= 1 {
		next.presentCount = max(0, hlsViewers-backlogPartCount/nominalPartsPerViewerSample)
	}
	next.expectedCount = previous.presentCount + next.joinCount
	next.uncountedJoins = min(float64(max(0, min(previous.expectedCount+next.joinCount-next.presentCount, startingCount))), next.absentCount)
	departureCount := float64(next.expectedCount-next.presentCount) + previous.absentCount - next.absentCount
	next.replacedCount = max(turnoverDecay*previous.replacedCount, min(departureCount, float64(previous.presentCount)+previous.uncountedJoins, float64(startingCount)))
	return next
}

// recordJoin counts an LL-HLS viewer who fetches parts from startDelay after now on, backlog behind the live edge.
func (s *Service) recordJoin(startDelay, backlog time.Duration) {
	s.recentJoinBacklog.Add(int64(backlog))
	s.recentJoins.Add(1)
	s.recentJoinAbsence.Add(int64(max(0, min(max(s.now().Sub(s.viewerSample.Load().time), 0), viewerSampleInterval)+startDelay)))
}

// CountViewers returns the node's push and LL-HLS viewers.
func (s *Service) CountViewers() int {
	return int(s.pushViewers.Load()) + s.viewerSample.Load().hlsViewers
}

// countStreamingViewers returns the push viewers that accept chunks, on the channels that have them.
func (s *Service) countStreamingViewers() (count int) {
	now := s.now()
	for _, channel := range s.listChannels() {
		if viewerCount := int(channel.usage.chunkViewers.Load()); viewerCount > 0 && channel.hasFlowingChunks(now) {
			count += viewerCount
		}
	}
	return count
}

// countPendingJoins returns sessionCount and the admitted LL-HLS joins that CountViewers does not include yet, less the
// backlog and the departed viewers that it does. LL-HLS has no signal for leaving, so
// viewers are taken to be replaced at their recent rate.
func (s *Service) countPendingJoins(sessionCount int) int {
	viewerSample := s.viewerSample.Load()
	departedCount := min(maxViewerSampleAge*viewerSample.replacedCount, float64(viewerSample.presentCount))
	addedCount := sessionCount + int(s.waitingJoins.Load()+s.recentJoins.Load()) + int(math.Round(viewerSample.uncountedJoins-departedCount))
	return max(0, addedCount) - (viewerSample.hlsViewers - viewerSample.presentCount)
}
