package edge

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/node/service/servicetest"
	"github.com/sobel-market/livedge/internal/protocol/push"
)

// describeVideo returns the track of each of the next count video parts, with "-" for a gap and ">" for a switch.
func (c pushClient) describeVideo(count int) (description string) {
	for count > 0 {
		switch message := c.readMessage().(type) {
		case push.Part:
			description, count = description+message.Track.String()[1:], count-1
		case push.Gap:
			description, count = description+"-", count-1
		case push.Switch:
			description += ">"
		}
	}
	return description
}

func TestResponseSubstitutesARenditionThatIsNotOffered(t *testing.T) {
	f := newFixture(t, servicetest.Options{})
	f.putParts(1)
	viewer, plain := f.openPush("push?tracks=v0&substitute=1"), f.openPush("push?tracks=v0")
	play := func(count int) (description string) {
		for range count {
			f.putParts(1)
			description += viewer.describeVideo(1)
		}
		return description
	}
	assert.Equal(t, "0", viewer.describeVideo(1))
	f.source.withdrawnTracks.Store(1 << topTrack)
	assert.Equal(t, "0000>11", play(6), "the top rendition continues until the keyframe")
	assert.Equal(t, "0000000", plain.describeVideo(7))
	plain.close()
	f.source.withdrawnTracks.Store(0)
	assert.Equal(t, "111>00", play(5))

	f.source.shedTracks.Store(1<<topTrack | 1<<lowTrack)
	for range 5 {
		f.putEntry(f.timeline.Next())
	}
	assert.Equal(t, "--->--", viewer.describeVideo(5), "without video it waits at the lowest rendition")
	f.source.shedTracks.Store(1 << topTrack)
	assert.Equal(t, "---11", play(5))

	viewer.close()
	f.waitUntil("no response is counted", func() bool {
		usage := &f.openChannel().usage
		return usage.pushResponses[media.TrackIndex].Load() == 0 && usage.pushResponses[topTrack].Load() == 0 && usage.pushResponses[lowTrack].Load() == 0
	})
}
