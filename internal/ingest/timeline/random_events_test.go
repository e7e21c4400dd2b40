package timeline

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/publish"
)

// checkRandomEvents mixes added and removed tracks, stalls, jumps, failovers, ends and new sessions, and checks the entries.
func checkRandomEvents(t *testing.T, seed uint64) {
	s := newSimulation(t)
	s.random, s.resumesAtNextFrame = rand.New(rand.NewPCG(seed, 9)), true
	tracks, session := []media.Track{media.TrackAudio, media.TrackVideo0, media.VideoTrack(1)}, uint64(testStart.UnixMicro())
	var configs [media.TrackCount]*media.TrackConfig
	var numbers [media.TrackCount]uint64
	var lags [media.TrackCount]time.Duration
	var capturedAt, jump time.Duration
	startSession := func() {
		s.cutter.options.Acknowledge = func(publish.Acknowledgement) {}
		s.cutter.Start(publish.Start{Session: session}, s.getTime())
		for _, config := range configs {
			if config != nil {
				require.NoError(t, s.cutter.Configure(*config))
			}
		}
	}
	startSession()
	for range 600 {
		switch track := tracks[s.random.IntN(len(tracks))]; s.random.IntN(150) {
		case 0, 1, 2, 3:
			if configs[track] = newVideoConfig(track, 320, 180); !track.IsVideo() {
				configs[track] = newAudioConfig([]int{44100, 16000, 48000}[s.random.IntN(3)])
			}
			lags[track] = time.Duration(s.random.IntN(3)) * 700 * time.Millisecond
			require.NoError(t, s.cutter.Configure(*configs[track]))
		case 4:
			configs[track] = nil
			require.NoError(t, s.cutter.Configure(media.TrackConfig{Track: track}))
		case 5:
			s.advance(s.now + time.Duration(s.random.IntN(12000))*time.Millisecond)
		case 6:
			jump += time.Duration(s.random.IntN(8000)-5000) * time.Millisecond
		case 7:
			s.failOver()
			startSession()
		case 8:
			s.cutter.Finish(s.random.IntN(2) == 0, s.getTime())
		case 9:
			session++
			clear(numbers[:])
			startSession()
		}
		capturedAt += 40 * time.Millisecond
		s.advance(max(capturedAt, s.now+time.Duration(seed%3)*8*time.Millisecond))
		for _, track := range tracks {
			if configs[track] == nil {
				continue
			}
			source := &hostFrame{Frame: publish.Frame{
				Track: track, Number: numbers[track], Keyframe: !track.IsVideo() || numbers[track]%20 == 0, DecodeTime: capturedAt - lags[track] + jump, CaptureOffset: -jump,
			}}
			numbers[track]++
			source.Data = source.encodeData()
			source.Size = len(source.Data)
			require.NoError(t, s.cutter.AddFrame(source.Frame, s.getTime()))
		}
	}
	s.checkEntries()
}

func TestRandomHostEventsGiveValidEntries(t *testing.T) {
	t.Parallel()
	for seed := range uint64(100) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { checkRandomEvents(t, seed) })
	}
}

func TestFrameAfterOneWithoutASlotDoesNotPanic(t *testing.T) { checkRandomEvents(t, 1389) }
