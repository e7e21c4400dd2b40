package edge

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/sobel-market/livedge/internal/delivery/httpserver"
	"github.com/sobel-market/livedge/internal/protocol/push"
	"github.com/sobel-market/livedge/internal/testbed/knownbug"
)

// The egress carries 4 viewers of the lowest rendition, and the node has no neighbour.
func TestViewersAdmittedDuringAStillPictureDoNotExceedTheEgressWhenItMoves(t *testing.T) {
	knownbug.ExpectFailure(t, "LIVE-39", func(t *testing.T) {
		f := newEgressFixture(t, 4)
		movingConfigs := f.timeline.Configs
		f.timeline.Configs = slices.Clone(movingConfigs)
		f.timeline.Configs[1].Bitrate, f.timeline.Configs[2].Bitrate = 17_000, 9_000
		f.putParts(5)
		var viewers []pushClient
		for range 12 {
			viewers = append(viewers, f.openPush("push?tracks=audio,v1"))
			f.service.admission.update(httpserver.Lag{})
		}
		f.timeline.Configs = movingConfigs
		f.putParts(5)
		f.service.admission.update(httpserver.Lag{})
		f.putParts(5)
		// The result is that of the last round, whose messages all follow the change.
		var videoCount int
		for range 4 {
			last := f.putParts(1)
			videoCount = 0
			for _, viewer := range viewers {
				if viewer.hasVideoBeforeEntry(last.Index) {
					videoCount++
				}
			}
			f.putParts(1)
		}
		assert.LessOrEqual(t, videoCount, 4, "viewers who get video")
	})
}

// hasVideoBeforeEntry reads up to the entry with index.
func (c pushClient) hasVideoBeforeEntry(index uint64) (hasVideo bool) {
	for {
		switch message := c.readMessage().(type) {
		case push.Part:
			hasVideo = hasVideo || message.Track.IsVideo()
		case push.Entry:
			if message.Index >= index {
				return hasVideo
			}
		}
	}
}
