package client_test

import (
	"encoding/json"
	"fmt"
	"net/http"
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

func TestHLSViewerWhoWaitedForTheShowReplacesItsFirstBitrates(t *testing.T) {
	testProtocols(t, func(t *testing.T, v *viewing) {
		v.maxBitrate = 4_000_000
		v.createViewer(client.ProtocolHLS)
		startTime := time.Now().Add(2 * time.Second)
		for _, edge := range v.show.edges {
			edge.admit = func(writer http.ResponseWriter) bool {
				session := edge.buildSession()
				if time.Since(startTime) > 4*time.Second {
					return false
				} else if time.Now().Before(startTime) {
					session.Position, session.Tracks = nil, nil
				}
				for index := range session.Tracks {
					session.Tracks[index].Bitrate *= 3
				}
				return assert.NoError(t, json.NewEncoder(writer).Encode(session))
			}
		}
		v.play(9 * time.Second)
		assert.Equal(t, client.Rung(1), v.viewer.Status().Rung)
		time.Sleep(40 * time.Second)
		assert.Equal(t, client.Rung(0), v.viewer.Status().Rung)
		v.finish(0)
	}, client.ProtocolHLS)
}

func TestHLSViewerLeavesARenditionWhoseKeyframesAlwaysArriveLate(t *testing.T) {
	for _, mbps := range []float64{4.2, 4.5, 4.8} {
		t.Run(fmt.Sprint(mbps, " Mbit/s"), func(t *testing.T) {
			testProtocols(t, func(t *testing.T, v *viewing) {
				v.show.keyframeInterval, v.show.hasLargeKeyframes = 20, true
				v.lastMile.SetProfile(newLastMileProfile(mbps))
				v.play(0)
				v.finish(time.Minute)
				var videoDuration time.Duration
				for _, played := range v.video {
					videoDuration += played.End.Sub(played.Start)
				}
				assert.Greater(t, videoDuration, 30*time.Second)
			}, client.ProtocolHLS)
		})
	}
}
