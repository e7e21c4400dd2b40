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
