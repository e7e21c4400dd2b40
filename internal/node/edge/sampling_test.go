package edge

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/delivery/httpserver"
	"github.com/sobel-market/livedge/internal/node/service/servicetest"
)

// countingSocket delivers everything at once, up to deliveryLimit if that is not 0.
type countingSocket struct {
	*idealSocket
	sampleCount   int
	deliveryLimit int64
}

func (s *countingSocket) Measure() httpserver.SocketState {
	s.sampleCount++
	state := s.idealSocket.Measure()
	if s.deliveryLimit != 0 {
		state.DeliveredBytes = s.deliveryLimit
	}
	return state
}

func TestOnlyASteadyPathSkipsSamples(t *testing.T) {
	f := newFixture(t, servicetest.Options{})
	feed, channel, request := f.newModelFeed(), f.openChannel(), streamingRequest
	request.MaxRendition = topTrack
	feed.putPart(channel)
	viewer := adaptiveViewer{exchange: &exchange{service: f.service, channel: channel}}
	socket := &countingSocket{idealSocket: &viewer.socket}
	viewer.exchange.startTime, viewer.exchange.resource, viewer.exchange.join = f.service.now(), resourcePush, &joinRequest{socket: socket}
	require.Nil(t, viewer.exchange.startPush([]byte(request.Encode())))
	countSamplesOfOneSecond := func() int {
		socket.sampleCount = 0
		for frame := range modelStepsPerSecond {
			f.clock.Add(int64(time.Second / modelStepsPerSecond))
			if feed.putFrame(channel); frame%5 == 4 {
				feed.putPart(channel)
			}
			viewer.poll()
		}
		return socket.sampleCount
	}
	for range 3 {
		countSamplesOfOneSecond()
	}
	assert.Equal(t, modelStepsPerSecond/3, countSamplesOfOneSecond(), "a steady path is sampled at every third frame")

	socket.deliveryLimit = viewer.socket.byteCount
	countSamplesOfOneSecond()
	assert.GreaterOrEqual(t, countSamplesOfOneSecond(), modelStepsPerSecond, "a path with a queue is sampled at every frame")
}
