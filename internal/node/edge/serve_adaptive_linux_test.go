package edge

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/node/service/servicetest"
	"github.com/sobel-market/livedge/internal/protocol/push"
)

func TestJoinOnAFastSocketGetsTheHighestRenditionThatItAccepts(t *testing.T) {
	for _, isHTTP2 := range []bool{false, true} {
		for _, highest := range []media.Track{topTrack, lowTrack} {
			f := newFixture(t, servicetest.Options{})
			protocols := &http.Protocols{}
			protocols.SetHTTP1(!isHTTP2)
			protocols.SetUnencryptedHTTP2(isHTTP2)
			f.client.Transport.(*http.Transport).Protocols = protocols
			f.putParts(3)
			require.Contains(t, f.get("session").body, `"adapts":true`)

			client := f.openPush("push?tracks=audio,v1&adapt=%s", highest)
			var announced media.Track
			for hasVideo := false; !hasVideo; {
				switch message := client.readMessage().(type) {
				case push.Switch:
					announced = message.Track
				case push.Part:
					hasVideo = message.Track.IsVideo()
					require.True(t, !hasVideo || message.Track == announced, "a switch precedes the video")
				}
			}
			require.Equal(t, highest, announced)
			f.source.withLock(func() { require.Equal(t, media.TrackSet(0).With(highest), f.source.demand.Tracks) })
			client.close()
		}
	}
}
