package edge

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/delivery/httpserver"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/node/service/servicetest"
)

func TestProbeMeasuresAFastPathWhileOnlyAudioIsStreamed(t *testing.T) {
	const stepsPerEntry, stepsPerChunk, entriesPerSecond = 5, 3, modelStepsPerSecond / 5
	f := newFixture(t, servicetest.Options{})
	feed, channel, request := f.newModelFeed(), f.openChannel(), streamingRequest
	request.Tracks, request.MaxRendition = media.TrackSet(0).With(media.TrackAudio).With(lowTrack), lowTrack
	feed.putPart(channel)
	viewer := &adaptiveViewer{exchange: &exchange{service: f.service, channel: channel}}
	e := viewer.exchange
	e.startTime, e.resource, e.join = f.service.now(), resourcePush, &joinRequest{socket: &viewer.socket}
	require.Nil(t, e.startPush([]byte(request.Encode())))
	viewer.poll()

	// The response is polled when media arrives, and at each step while it waits for the sampler.
	playEntries := func(count int, absent media.TrackSet) {
		for range count {
			for step := range stepsPerEntry {
				f.clock.Add(int64(time.Second / modelStepsPerSecond))
				if step == stepsPerChunk-1 {
					channel.PutChunk(feed.streamChunk(media.TrackAudio, stepsPerChunk))
				} else if step == stepsPerEntry-1 {
					entry, parts := feed.cutEntry(modelCut{maxStepCount: stepsPerEntry, absent: absent})
					channel.PutEntry(entry, parts[media.TrackAudio])
					for _, video := range []media.Track{topTrack, lowTrack} {
						if parts[video] != nil {
							channel.PutVideo(video, entry.Index, parts[video])
						}
					}
				} else if !e.finishAdaptivePoll(&httpserver.Output{}, f.service.now()) {
					continue
				}
				viewer.poll()
			}
		}
	}
	playEntries(2*entriesPerSecond, 0)
	require.Equal(t, lowTrack, e.track)
	playEntries(3*entriesPerSecond, media.TrackSet(0).With(lowTrack))
	require.Equal(t, topTrack, e.track, "the track after 3 s, which is before the step without a measurement")
}
