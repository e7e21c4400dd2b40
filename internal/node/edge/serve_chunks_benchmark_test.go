package edge

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/delivery/httpserver"
	"github.com/sobel-market/livedge/internal/node/service/servicetest"
)

// idealSocket delivers everything at once.
type idealSocket struct{ byteCount int64 }

func (s *idealSocket) Measure() httpserver.SocketState {
	return httpserver.SocketState{WrittenBytes: s.byteCount, DeliveredBytes: s.byteCount}
}

// adaptiveViewer is an adaptive response with chunks, which the test polls itself.
type adaptiveViewer struct {
	exchange *exchange
	socket   idealSocket
	output   httpserver.Output
	body     []byte
}

func (v *adaptiveViewer) poll() {
	for needsPoll := true; needsPoll; v.socket.byteCount += int64(len(v.body)) {
		v.exchange.Poll(&v.output)
		v.body, needsPoll = v.output.Take(v.body[:0])
	}
}

// startAdaptiveViewers returns a function that delivers one frame, and after every fifth an entry, to viewerCount viewers.
func startAdaptiveViewers(t testing.TB, f *fixture, viewerCount int) (deliverFrame func()) {
	feed, channel, request := f.newModelFeed(), f.openChannel(), streamingRequest
	request.MaxRendition = topTrack
	feed.putPart(channel)
	viewers := make([]adaptiveViewer, viewerCount)
	for index := range viewers {
		e := &exchange{service: f.service, channel: channel}
		e.startTime, e.resource, e.join = f.service.now(), resourcePush, &joinRequest{socket: &viewers[index].socket}
		require.Nil(t, e.startPush([]byte(request.Encode())))
		viewers[index].exchange = e
		viewers[index].poll()
	}
	frameCount := 0
	return func() {
		f.clock.Add(int64(time.Second / modelStepsPerSecond))
		feed.putFrame(channel)
		if frameCount++; frameCount%5 == 0 {
			feed.putPart(channel)
		}
		for index := range viewers {
			viewers[index].poll()
		}
	}
}

func TestAllocationsOfAFrameDoNotGrowWithItsViewers(t *testing.T) {
	const viewerCount = 1000
	deliverFrame := startAdaptiveViewers(t, newFixture(t, servicetest.Options{}), viewerCount)
	require.Less(t, testing.AllocsPerRun(20, deliverFrame), viewerCount/5.0)
}

// BenchmarkPollOfAStreamingViewer excludes the system calls.
func BenchmarkPollOfAStreamingViewer(b *testing.B) {
	const viewerCount = 1000
	deliverFrame := startAdaptiveViewers(b, newFixture(b, servicetest.Options{}), viewerCount)
	for b.Loop() {
		deliverFrame()
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N)/viewerCount, "ns/viewer")
}

func (s *idealSocket) RestartCongestionControl() {}

func (s *idealSocket) LimitPacingRate(int) {}
