package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/sobel-market/livedge/internal/protocol/publish"
)

func TestOriginAfterStarvedVideoStartsWithTheSmallestVideoWindow(t *testing.T) {
	const frameCount = 40
	for savedVideoCount, expected := range map[int]int{1: minVideoWindow, frameCount - 2: initialVideoWindow} {
		link := &nodeLink{linkState: linkState{route: publish.Route{IsOrigin: true, Term: publish.Term{Epoch: 2}}}}
		publisher := &Publisher{session: 1, term: publish.Term{Epoch: 1}, links: []*nodeLink{link}, backlog: *fillBacklog(frameCount, TrackAudio, VideoTrack(0))}
		publisher.backlog.acknowledge(nil, Acknowledgement{Track: TrackAudio, FrameCount: frameCount - 1, Saved: true})
		publisher.backlog.acknowledge(nil, Acknowledgement{Track: VideoTrack(0), FrameCount: savedVideoCount, Saved: true})
		publisher.selectOrigin()
		assert.Equal(t, expected, link.window.size, "%d saved video frames", savedVideoCount)
	}
}

func TestStandbyThatHadAQueueWhileMediaIsLateIsNotReported(t *testing.T) {
	const roundTrip = 40 * time.Millisecond
	p := &Publisher{startTime: time.Unix(1_800_000_000, 0), session: 1}
	for _, url := range []string{"origin", "capped", "free"} {
		p.links = append(p.links, &nodeLink{linkState: linkState{route: publish.Route{SelfURL: url}, roundTrip: roundTrip, minRoundTrip: roundTrip}})
	}
	p.active, p.lateSince = p.links[0], p.startTime
	for index, queueDelay := range []time.Duration{2 * maxQueueDelay, 0} {
		sentAt := time.Duration(index) * time.Minute
		p.handlePong(p.links[1], publish.Pong{Value: uint64(sentAt)}, p.startTime.Add(sentAt+roundTrip+queueDelay))
	}
	p.reportStandbys()
	assert.Equal(t, []string{"free"}, p.active.reportedStandbys)
	p.lateSince = time.Time{}
	p.reportStandbys()
	assert.Equal(t, []string{"capped", "free"}, p.active.reportedStandbys)
}
