package client

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/fmp4"
	"github.com/sobel-market/livedge/internal/protocol/push"
)

// Two responses overlap. The first has chunks. The second has whole parts, which either start
// up to 45 ms before their first picture, or are a new origin's and list the frames a second later.
func TestFramesOfOverlappingResponsesAreReportedOnce(t *testing.T) {
	const framesPerPart, frameTicks, session = 3, media.VideoTimescale / 15, 7
	for seed := range uint64(200) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			track, chunkCount, cutOffset, shift := media.TrackVideo0, 1+random.Uint64N(12), random.Int64N(45*90), int64(0)
			if random.IntN(2) == 0 {
				track, cutOffset, shift = []Track{media.TrackAudio, track}[random.IntN(2)], 0, media.VideoTimescale
			}
			var reported []byte
			addFrames := func(data []byte, overlapEnd time.Duration) {
				frames, _ := fmp4.DecodeFragment(data) // The end of a part has no data.
				for _, frame := range frames {
					if media.TicksToDuration(frame.DecodeTime+frame.Duration/2, media.VideoTimescale) > overlapEnd {
						reported = append(reported, frame.Data[0])
					}
				}
			}
			viewer, err := NewViewer(ViewerOptions{EdgeURLs: []string{"http://a"}, Channel: "show", Trace: ViewerTrace{
				OnPart: func(part ViewerPart) { addFrames(part.Data, 0) }, OnChunk: func(chunk ViewerChunk) { addFrames(chunk.Data, chunk.OverlapEnd) },
			}})
			require.NoError(t, err)
			// A viewer whose show has ended opens no stream of its own.
			viewer.ctx, viewer.stop, viewer.showEnded, viewer.timer = t.Context(), func(error) {}, true, time.NewTimer(time.Hour)
			newReader := func() *pushReader {
				stream := &viewerStream{streamTracks: streamTracks{audio: true, video: media.TrackVideo0}, role: roleRetired, cancel: func() {}}
				stream.request.AllowsChunks, stream.meter.viewer, stream.meter.stream = true, viewer, stream
				return &pushReader{viewer: viewer, stream: stream}
			}
			buildFrames := func(first, count uint64, shift int64) (frames []media.Frame) {
				for number := first; number < first+count; number++ {
					frames = append(frames, media.Frame{DecodeTime: int64(number+15)*frameTicks + shift, Duration: frameTicks, Keyframe: true, Data: []byte{byte(number)}})
				}
				return frames
			}
			first, second := newReader(), newReader()
			for number := range chunkCount {
				frames := buildFrames(number, 1, 0)
				require.NoError(t, first.handleChunk(push.Chunk{
					Track: track, Index: number / framesPerPart, Session: session, FirstFrame: number, FrameCount: 1, Data: fmp4.AppendFragment(nil, 1, 1, frames),
					Start: media.TicksToDuration(frames[0].DecodeTime, media.VideoTimescale), Duration: time.Second / 15,
				}))
			}
			for index := range uint64(5) {
				frames := buildFrames(index*framesPerPart, framesPerPart, shift)
				trackEntry := media.TrackEntry{
					Track: track, Present: true, Timescale: media.VideoTimescale, FirstFrame: index * framesPerPart, FrameCount: framesPerPart,
					StartTicks: frames[0].DecodeTime - cutOffset, DurationTicks: framesPerPart * frameTicks,
				}
				frames[0].DecodeTime, frames[0].Duration, frames[2].Duration = trackEntry.StartTicks, frameTicks+cutOffset, frameTicks-cutOffset
				encoded := push.Entry{IndexEntry: &media.IndexEntry{Index: index, Session: session, Tracks: []media.TrackEntry{trackEntry}}}.AppendTo(nil)
				entry, err := push.DecodeMessage(push.TypeEntry, encoded[2:])
				require.NoError(t, err)
				require.NoError(t, second.handleMessage(entry))
				require.NoError(t, second.handlePart(push.Part{Track: track, Index: index, Data: fmp4.AppendFragment(nil, 1, 1, frames)}))
			}
			require.Len(t, reported, 5*framesPerPart, "frames %v", reported)
			require.True(t, slices.IsSorted(reported) && len(slices.Compact(slices.Clone(reported))) == len(reported), "frames %v", reported)
		})
	}
}
