package ingest

import (
	"context"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/publish"
	"github.com/sobel-market/livedge/internal/storage/replication"
)

const (
	// maxUnsavedBacklogBytes of a host's late frames may be unsaved before it gets no further credit.
	maxUnsavedBacklogBytes = 4 << 20
	// audioCreditBytes are granted in each tick while video gets no credit. That is about four times the cost of live audio.
	audioCreditBytes = 28 << 10
	// maxRequestedBytes bounds the credit that a host can have outstanding.
	maxRequestedBytes = 16 << 20
	// legacyRequestBytes is the credit that is requested at once for a host of protocol version 1.
	legacyRequestBytes = 512 << 10
	// maxLegacyWait is how long such a host's video lane is not read. It would reconnect and resend after 3 s.
	// minLegacyCredit is what it then gets without a grant.
	maxLegacyWait   = time.Second
	minLegacyCredit = 64 << 10
)

// creditState is the flow control of one connection since its Start. channel.mutex guards it.
type creditState struct {
	// requestedBytes are not granted yet.
	requestedBytes int
	// lastCredit is nil until the first Credit, which overrides any that was in transit at the Start.
	lastCredit *publish.Credit

	// The fields below are for the video lane of a host of protocol version 1. nextNumbers follow
	// the newest frame of each track in renditions, and creditBytes are granted and unused.
	nextNumbers [media.TrackCount]uint64
	renditions  media.TrackSet
	creditBytes int
}

// takeCredit returns how many of requestedBytes the node can save beside its live media.
func (s *show) takeCredit(receiver backlogReceiver, requestedBytes int) int {
	if requestedBytes <= 0 || receiver.CountBacklogBytes() >= maxUnsavedBacklogBytes {
		return 0
	}
	return s.origin.TakeBacklogCredit(requestedBytes)
}

func (c *creditState) addRequest(request publish.CreditRequest) {
	c.requestedBytes = min(c.requestedBytes+request.Bytes, maxRequestedBytes)
}

// grantCredit tells the host what has changed in the node's capacity for it.
func (s *show) grantCredit() {
	if s.host != nil && s.host.start.Version >= publish.Version {
		s.grantHostCredit(s.host, s.cutter)
	}
}

func (s *show) grantHostCredit(host *connection, receiver backlogReceiver) {
	state := &host.credit
	if state.requestedBytes > 0 {
		s.cutter.NoteCreditWait(s.service.env.Transport.Now())
	}
	credit := publish.Credit{Bytes: s.takeCredit(receiver, state.requestedBytes), RenditionCount: s.origin.CountLiveRenditions()}
	if credit.Bytes == 0 && state.requestedBytes > 0 && receiver.AwaitsAudioBacklog() {
		credit.Bytes = s.origin.TakeAudioBacklogCredit(min(state.requestedBytes, audioCreditBytes))
	}
	if credit.Bytes > 0 || state.lastCredit == nil || credit.RenditionCount != state.lastCredit.RenditionCount {
		state.requestedBytes, state.lastCredit = state.requestedBytes-credit.Bytes, new(credit)
		host.send(credit, 0)
	}
}

// waitForLegacyCredit holds back a host of protocol version 1, which ignores Credit, by TCP's flow control.
// Such a host sends its backlog after newer frames, and its higher renditions after the lower ones.
func (c *channel) waitForLegacyCredit(ctx context.Context, host *connection, frame publish.Fragment) {
	for deadline := time.Now().Add(maxLegacyWait); !c.spendLegacyCredit(host, frame, time.Now().After(deadline)); {
		select {
		case <-time.After(tickInterval):
		case <-ctx.Done():
			return
		}
	}
}

// spendLegacyCredit reports whether the origin may take frame now.
func (c *channel) spendLegacyCredit(host *connection, frame publish.Fragment, isOverdue bool) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	state := &host.credit
	if c.show == nil || host.start.Term != c.show.term {
		return true
	}
	state.renditions = state.renditions.With(frame.Track)
	isLive := frame.Number >= state.nextNumbers[frame.Track] && int(replication.RankTrack(frame.Track, state.renditions)) < c.show.origin.CountLiveRenditions()
	if !isLive {
		if state.creditBytes <= 0 {
			state.creditBytes += c.show.takeCredit(c.show.cutter, legacyRequestBytes)
		}
		if state.creditBytes <= 0 && isOverdue {
			state.creditBytes = minLegacyCredit
		} else if state.creditBytes <= 0 {
			return false
		}
		state.creditBytes -= publish.GetBacklogCost(len(frame.Data))
	}
	state.nextNumbers[frame.Track] = max(state.nextNumbers[frame.Track], frame.Number+1)
	return true
}
