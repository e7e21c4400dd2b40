package edge

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/delivery/admission"
	"github.com/sobel-market/livedge/internal/delivery/httpserver"
	"github.com/sobel-market/livedge/internal/media"
)

// newEgressFixture returns a live channel on a node whose egress carries viewerCount viewers of its lowest rendition.
func newEgressFixture(t *testing.T, viewerCount int) *fixture {
	sizing := newEdgesFixture(t, cluster.Node{Name: "edge-a", Site: "a"})
	sizing.putParts(1)
	capacity := int64(sizing.service.findLowestBitrate(testChannel)) * int64(10*viewerCount+5) * 10 / 93
	f := newEdgesFixture(t, cluster.Node{Name: "edge-a", Site: "a", Capacity: cluster.Capacity{EgressBitsPerSecond: capacity}})
	f.isViewerSampleManual.Store(true)
	f.putParts(15)
	return f
}

func (f *fixture) countAdmitted(path string, joinCount int, afterJoin func()) (admittedCount int) {
	for range joinCount {
		if f.get("%s", path).status == http.StatusOK {
			admittedCount++
		}
		afterJoin()
	}
	return admittedCount
}

func TestCrowdThatPrecedesTheFirstViewerSampleFillsTheEgressOnce(t *testing.T) {
	f := newEgressFixture(t, 16)
	require.Equal(t, 16, f.countAdmitted("index.m3u8", 40, func() { f.service.admission.update(httpserver.Lag{}) }))
}

func TestViewersWithoutVideoKeepTheirShareOfTheEgress(t *testing.T) {
	f := newEgressFixture(t, 4)
	for range 4 {
		f.openPush("push?tracks=audio").readMessage()
	}
	f.service.admission.update(httpserver.Lag{})
	require.Equal(t, http.StatusServiceUnavailable, f.get("session").status)
}

func TestViewersOfAnAbsentLowestRenditionCountAtTheNextOne(t *testing.T) {
	f := newEgressFixture(t, 4)
	f.openPush("push?tracks=audio,v1").readMessage()
	f.openPush("push?tracks=audio").readMessage()
	f.source.withdrawnTracks.Store(1 << lowTrack)
	f.putParts(1)
	formats := f.openChannel().view.Load().newest().formats
	topBitrate := formats.getTotalBitrate(topTrack)
	require.Equal(t, topBitrate, f.service.findLowestBitrate(testChannel))
	require.Equal(t, []admission.Audience{
		{Bitrates: []int{topBitrate}, ViewerCounts: []int{1}},
		{Bitrates: []int{formats[media.TrackAudio].bitrate}, ViewerCounts: []int{1}, ReservedBitrate: topBitrate},
	}, f.service.listAudiences())
}
