package client

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/sobel-market/livedge/internal/protocol/publish"
)

func TestPublisherStopsOnlyIfEveryReplicaHasAnEarlierGeneration(t *testing.T) {
	for answerCount, expected := range map[int]error{2: nil, 3: ErrClusterRestored} {
		publisher := &Publisher{term: publish.Term{Generation: 9}, replicaURLs: []string{"a", "b", "c"}}
		publisher.ctx, publisher.cancel = context.WithCancelCause(t.Context())
		for index, url := range publisher.replicaURLs[:answerCount] {
			route := publish.Route{IsOrigin: index == 0, Term: publish.Term{Generation: 4}, SelfURL: url}
			publisher.links = append(publisher.links, &nodeLink{linkState: linkState{route: route}})
		}
		start := time.Now()
		publisher.checkGeneration(start)
		publisher.checkGeneration(start.Add(earlierGenerationTimeout))
		assert.NoError(t, publisher.Err())
		publisher.checkGeneration(start.Add(2 * earlierGenerationTimeout))
		assert.Equal(t, expected, publisher.Err(), "%d replicas answer", answerCount)
	}
}

func TestSecondLateOriginStartsWithTheSmallestVideoWindow(t *testing.T) {
	link := &nodeLink{}
	publisher := &Publisher{session: 1, links: []*nodeLink{link}, backlog: *fillBacklog(100, TrackAudio)}
	for epoch, expected := range []int{initialVideoWindow, initialVideoWindow, minVideoWindow} {
		link.route = publish.Route{IsOrigin: true, Term: publish.Term{Epoch: uint64(epoch + 1)}}
		publisher.selectOrigin()
		assert.Equal(t, expected, link.window.size, "origin %d", epoch+1)
	}
}

func TestPicturesAfterADiscardedOneAreNotSentToTheNextOrigin(t *testing.T) {
	for _, isSaved := range []bool{false, true} {
		link, track := &nodeLink{}, VideoTrack(0)
		publisher := &Publisher{session: 1, ctx: t.Context(), links: []*nodeLink{link}, backlog: *fillBacklog(2, track), startTime: time.Now(), flushTimer: time.NewTimer(time.Hour)}
		publisher.clock.start, publisher.intake.configs[track] = time.UnixMicro(1), publisher.backlog.tracks[track].config
		publisher.backlog.acknowledge(nil, Acknowledgement{Track: track, FrameCount: 1, Saved: isSaved})
		link.route = publish.Route{IsOrigin: true, Term: publish.Term{Epoch: 2}}
		publisher.selectOrigin()
		for _, isKeyframe := range []bool{false, true, false} {
			assert.NoError(t, publisher.WriteFrame(HostFrame{Track: track, Keyframe: isKeyframe, Data: []byte{1}}))
		}
		sent := decodeSentFrames(link.sender.takeControlLane(&publisher.backlog, nil))
		if isSaved {
			assert.Len(t, sent, 4)
			assert.Empty(t, publisher.discards)
		} else {
			assert.Equal(t, []sentFrame{{track, 3}, {track, 4}}, sent)
			assert.Equal(t, []Acknowledgement{{Track: track, FirstFrame: 1, FrameCount: 1}, {Track: track, FirstFrame: 2, FrameCount: 1}}, publisher.discards)
		}
	}
}
