package recording

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/ingest/timeline"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/publish"
	"github.com/sobel-market/livedge/internal/testbed/synthetic"
)

const restartAfterOutage = 5 * time.Second

// publishShowsAcrossOutage publishes the tracks of firstTracks for 3 s, and then both tracks for 12 s in a
// new session. The uplink is down until 8 s of that session have passed.
func publishShowsAcrossOutage(t *testing.T, firstTracks []media.Track, endsShow bool) *cutStore {
	const delay = 8 * time.Second
	store := &cutStore{t: t, payloads: map[media.PartKey][]byte{}}
	cutter, err := timeline.NewCutter(timeline.Options{Channel: "ch0", Log: store, ReconnectWindow: time.Minute, Acknowledge: func(publish.Acknowledgement) {}}, showStart)
	require.NoError(t, err)
	source, err := synthetic.NewSource(synthetic.Options{Channel: "ch0", VideoBitrates: []int{50_000}, AudioBitrate: 32_000, StartTime: showStart})
	require.NoError(t, err)
	cutter.Start(publish.Start{Session: uint64(showStart.UnixMicro())}, showStart)
	for _, config := range source.Configs() {
		if slices.Contains(firstTracks, config.Track) {
			require.NoError(t, cutter.Configure(config))
		}
	}
	var numbers [media.TrackCount]uint64
	for source.NextTime() < 3*time.Second {
		if frame := source.Next(); slices.Contains(firstTracks, frame.Track) {
			header := publish.Frame{Track: frame.Track, Keyframe: frame.Keyframe, Number: numbers[frame.Track], DecodeTime: frame.Time, Size: len(frame.Data), Data: frame.Data}
			numbers[frame.Track]++
			require.NoError(t, cutter.AddFrame(header, showStart.Add(frame.Time)))
		}
	}
	cutter.Tick(showStart.Add(restartAfterOutage + delay))
	cutter.Finish(endsShow, showStart.Add(restartAfterOutage+delay))
	publishBacklog(t, cutter, showStart.Add(restartAfterOutage), 12*time.Second, delay, func(publish.Frame) bool { return true })
	return store
}

func TestShowOrTrackThatStartsInAnOutageIsRecorded(t *testing.T) {
	for _, firstTracks := range [][]media.Track{{media.TrackAudio}, {media.TrackVideo0}, {media.TrackAudio, media.TrackVideo0}} {
		for _, endsShow := range []bool{false, true} {
			t.Run(fmt.Sprintf("%v %t", firstTracks, endsShow), func(t *testing.T) {
				store := publishShowsAcrossOutage(t, firstTracks, endsShow)
				for to, expectedCounts := range map[time.Time][2]int{{}: {360, 563}, showStart.Add(restartAfterOutage + 2*time.Second): {60, 93}} {
					actual, manifest := store.exportHostRange(showStart.Add(restartAfterOutage), to)
					require.Empty(t, manifest.AudioFormatChanges)
					for position, indexes := range actual {
						if start := slices.Index(indexes[min(len(indexes), 1):], 0); start >= 0 {
							indexes = indexes[start+1:] // The range starts at the first session's last keyframe.
						}
						require.GreaterOrEqual(t, len(indexes), expectedCounts[position], "track %d", position)
						for number, index := range indexes {
							require.Equal(t, number, index, "track %d", position)
						}
					}
				}
			})
		}
	}
}
