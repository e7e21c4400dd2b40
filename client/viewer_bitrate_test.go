package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/sobel-market/livedge/client"
)

func TestHLSViewerLearnsTheBitratesThatFollowAStillPicture(t *testing.T) {
	for name, limit := range map[string]func(*viewing){
		"slow link":  func(v *viewing) { v.lastMile.SetProfile(newLastMileProfile(0.9)) },
		"MaxBitrate": func(v *viewing) { v.maxBitrate = 700_000; v.createViewer(client.ProtocolHLS) },
	} {
		t.Run(name, func(t *testing.T) {
			testProtocols(t, func(t *testing.T, v *viewing) {
				v.show.motionIndex = v.show.edges["a"].findNewestIndex() + 5
				limit(v)
				v.play(10 * time.Second)
				assert.Equal(t, client.Rung(2), v.viewer.Status().Rung)
				v.finish(0)
				assert.Less(t, time.Since(v.video[len(v.video)-1].End), time.Second, "time without video")
			}, client.ProtocolHLS)
		})
	}
}

func TestHLSViewerRequestsNoSessionWhileThePartsFitTheirBitrate(t *testing.T) {
	testProtocols(t, func(t *testing.T, v *viewing) {
		v.play(0)
		v.finish(time.Minute)
		assert.Len(t, v.statuses, 1)
	}, client.ProtocolHLS)
}
