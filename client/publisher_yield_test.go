package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/protocol/publish"
)

// newStartedPublisher returns a Publisher without workers that has two frames of audio and of one rendition.
func newStartedPublisher(t *testing.T) *Publisher {
	link := &nodeLink{linkState: linkState{connection: &linkConnection{}, sender: newSender(1, publish.Route{Version: publish.Version}), window: newUplinkWindow(0, 0)}}
	link.window.batchSize = maxVideoBatchSize
	return &Publisher{ctx: t.Context(), startTime: time.Now(), backlog: *fillBacklog(2, TrackAudio, VideoTrack(0)), active: link}
}

func (p *Publisher) listSentTracks(lane publish.Lane) map[Track]bool {
	tracks := map[Track]bool{}
	for buffer := p.appendMedia(nil, p.active, lane); len(buffer) > 0; buffer = p.appendMedia(nil, p.active, lane) {
		for _, frame := range decodeSentFrames(buffer) {
			tracks[frame.track] = true
		}
	}
	return tracks
}

func TestVideoBacklogWaitsForTheLiveVideoOfTheSuccessor(t *testing.T) {
	for name, endWait := range map[string]func(successor *Publisher){
		"sent":    func(successor *Publisher) { successor.listSentTracks(publish.LaneVideo) },
		"offline": func(successor *Publisher) { successor.active = nil },
		"saved through another origin": func(successor *Publisher) {
			successor.backlog.acknowledge(nil, Acknowledgement{Track: VideoTrack(0), FrameCount: 2, Saved: true})
		},
	} {
		t.Run(name, func(t *testing.T) {
			replaced, successor := newStartedPublisher(t), newStartedPublisher(t)
			replaced.active.sender.markReplaced(&replaced.backlog)
			replaced.active.sender.addCredit(publish.Credit{Bytes: 1 << 20})
			replaced.listSentTracks(publish.LaneControl)
			successor.listSentTracks(publish.LaneControl)
			replaced.YieldTo(successor)
			require.Equal(t, map[Track]bool{TrackAudio: true}, replaced.listSentTracks(publish.LaneVideo))
			endWait(successor)
			require.Equal(t, map[Track]bool{VideoTrack(0): true}, replaced.listSentTracks(publish.LaneVideo))
		})
	}
}
