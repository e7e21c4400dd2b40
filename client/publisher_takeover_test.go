package client

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/sobel-market/livedge/internal/protocol/publish"
)

// simulateLateAudio runs a publisher for 3 s without an acknowledgement, and returns the audio's
// delay at the first claim, or 0. The origin's round trip has been 40 ms, and then repeats originRoundTrips.
func simulateLateAudio(standbyRoundTrip, videoLag time.Duration, originRoundTrips ...time.Duration) time.Duration {
	return simulateClaim(publish.ReasonLateMedia, standbyRoundTrip, videoLag, originRoundTrips...)
}

// simulateClaim is simulateLateAudio for claims with reason.
func simulateClaim(reason publish.ClaimReason, standbyRoundTrip, videoLag time.Duration, originRoundTrips ...time.Duration) time.Duration {
	const roundTrip = 40 * time.Millisecond
	newLink := func(url string) *nodeLink {
		return &nodeLink{url: url, linkState: linkState{connection: &linkConnection{}, minRoundTrip: roundTrip}}
	}
	origin, standby := newLink("origin"), newLink("standby")
	p := &Publisher{startTime: time.Unix(1_800_000_000, 0), session: 1, active: origin, links: []*nodeLink{origin, standby}, replicaURLs: []string{"origin", "standby"}}
	for elapsed := time.Duration(0); elapsed < 3*time.Second; elapsed += maintenanceInterval {
		p.backlog.add(queuedFrame{HostFrame: HostFrame{Track: TrackAudio, DecodeTime: elapsed}, writtenAt: elapsed})
		p.backlog.add(queuedFrame{HostFrame: HostFrame{Track: VideoTrack(0), DecodeTime: elapsed - videoLag}, writtenAt: elapsed})
		p.backlog.tracks[VideoTrack(0)].savedUntil = elapsed
		now := p.startTime.Add(elapsed)
		p.observeRoundTrip(originRoundTrips[int(elapsed/maintenanceInterval)%len(originRoundTrips)], roundTrip)
		p.checkAcknowledgements(now)
		if message, _ := publish.NewReader(bytes.NewReader(standby.connection.queues[publish.LaneControl])).Read(); message == (publish.Claim{Reason: reason}) {
			return elapsed
		}
		standby.connection.queues[publish.LaneControl] = nil
		p.handlePong(standby, publish.Pong{Value: uint64(elapsed)}, now.Add(standbyRoundTrip))
	}
	return 0
}

func TestLateAudioIsClaimedOnlyThroughAFreePath(t *testing.T) {
	const fast, slow = 40 * time.Millisecond, 200 * time.Millisecond
	assert.Equal(t, time.Second, simulateLateAudio(fast, 0, slow))
	assert.Zero(t, simulateLateAudio(240*time.Millisecond, 0, slow), "the standby shares the bottleneck")
	assert.Equal(t, 1500*time.Millisecond, simulateLateAudio(fast, 500*time.Millisecond, slow), "the encoder's video lags")
	assert.Zero(t, simulateLateAudio(fast, 0, fast), "the delay is between the regions")
	assert.Zero(t, simulateLateAudio(fast, 0, slow, slow, fast), "the host's uplink loses packets")
	assert.Zero(t, simulateLateAudio(130*time.Millisecond, 0, slow), "the host's uplink has jitter")
}

func TestLateAudioOnAFreePathToTheOriginIsLeftToTheStandby(t *testing.T) {
	const fast = 40 * time.Millisecond
	assert.Equal(t, time.Second, simulateClaim(publish.ReasonLateSaves, fast, 0, fast))
	assert.Zero(t, simulateClaim(publish.ReasonLateSaves, 240*time.Millisecond, 0, fast), "the standby shares the bottleneck")
}

func TestVideoDelayCountsFromTheNewestSavedFrame(t *testing.T) {
	const roundTrip = 40 * time.Millisecond
	top, low := VideoTrack(0), VideoTrack(1)
	p := &Publisher{backlog: *fillBacklog(8, top, low)}
	p.observeRoundTrip(roundTrip, roundTrip)
	p.backlog.acknowledge(nil, Acknowledgement{Track: low, FirstFrame: 4, FrameCount: 1, Saved: true})
	p.observeRoundTrip(5*roundTrip, 5*roundTrip)
	assert.Equal(t, 1500*time.Millisecond-roundTrip, p.measureDelay(), "from the newest saved frame of the best rendition")
}

func TestTakeoverDwellDoublesWhileEveryOriginIsLate(t *testing.T) {
	var state takeoverState
	now := time.Unix(1_800_000_000, 0)
	for _, expected := range []time.Duration{2, 4, 8, 16, 32, 60, 60} {
		state.resetTakeover(now)
		assert.Equal(t, expected*time.Second, state.takeoverDwell)
		state.claimCount, now = 1, now.Add(state.takeoverDwell+time.Second)
	}
	state.resetTakeover(now)
	assert.False(t, state.observeDelay(takeoverDelay, now.Add(time.Second)))
	assert.False(t, state.observeDelay(0, now.Add(time.Second+minTakeoverDwell)))
	assert.True(t, state.observeDelay(takeoverDelay, now.Add(4*time.Second)), "an origin that was in time has no dwell time left")
	state.claimCount = 1
	state.resetTakeover(now.Add(5 * time.Second))
	assert.Equal(t, minTakeoverDwell, state.takeoverDwell)
}

func TestStandbysAreReportedNearestFirst(t *testing.T) {
	p := &Publisher{}
	for index, milliseconds := range []time.Duration{30, 216, 145} {
		route, roundTrip := publish.Route{SelfURL: []string{"origin", "far", "near"}[index]}, milliseconds*time.Millisecond
		p.links = append(p.links, &nodeLink{linkState: linkState{route: route, roundTrip: roundTrip, minRoundTrip: roundTrip}})
	}
	p.active = p.links[0]
	p.reportStandbys()
	assert.Equal(t, []string{"near", "far"}, p.active.reportedStandbys)
}
