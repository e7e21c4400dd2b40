package load

import (
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/client"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/fmp4"
	"github.com/sobel-market/livedge/internal/testbed/history"
	"github.com/sobel-market/livedge/internal/testbed/synthetic"
)

func TestRangesAroundADiscardedFrameAreOnePart(t *testing.T) {
	var parts []acknowledgedPart
	ledger := newFrameLedger(0, func(part acknowledgedPart) { parts = append(parts, part) })
	for number := range uint64(5) {
		ledger.addFrame(media.TrackAudio, 100+number, 10+number)
	}
	for _, saved := range []client.Acknowledgement{
		{PartIndex: 7, FirstFrame: 0, FrameCount: 1}, {PartIndex: 7, FirstFrame: 2, FrameCount: 2}, {PartIndex: 8, FirstFrame: 4, FrameCount: 1},
	} {
		saved.Track = media.TrackAudio
		ledger.addSavedRange(saved, 0)
	}
	ledger.closeParts()
	assert.Equal(t, []acknowledgedPart{
		{track: media.TrackAudio, index: 7, firstFrame: 100, frameCount: 3, digest: chainDigest(chainDigest(chainDigest(0, 10), 12), 13)},
		{track: media.TrackAudio, index: 8, firstFrame: 104, frameCount: 1, digest: chainDigest(0, 14)},
	}, parts)
}

func TestLateFramesReadBackFromARecordThatHasOthers(t *testing.T) {
	source, err := synthetic.NewSource(synthetic.Options{Channel: "ch0", AudioBitrate: 32_000, StartTime: time.Unix(1, 0)})
	require.NoError(t, err)
	var parts []acknowledgedPart
	var frames []media.SourceFrame
	ledger := newFrameLedger(0, func(part acknowledgedPart) { parts = append(parts, part) })
	for number := range uint64(8) {
		frame := source.Next()
		frames = append(frames, media.SourceFrame{Number: number, DecodeTime: frame.Time, Keyframe: true, Data: frame.Data})
		ledger.addFrame(media.TrackAudio, number, xxhash.Sum64(frame.Data))
	}
	ledger.addSavedRange(client.Acknowledgement{Track: media.TrackAudio, PartIndex: 7, FirstFrame: 1, FrameCount: 3, IsBacklog: true}, 0)
	require.Len(t, parts, 1)
	readBack := func(runs ...[]media.SourceFrame) history.Frames {
		var record media.BacklogRecord
		for _, run := range runs {
			record.Runs = append(record.Runs, media.BacklogRun{Config: source.Configs()[0], Frames: run})
		}
		fragments, err := fmp4.EncodeBacklog(record.Encode(), media.TrackAudio)
		require.NoError(t, err)
		return describeBacklog(fragments, "ch0", parts[0])
	}
	assert.Equal(t, history.Frames{First: 1, Last: 3, Count: 3, Digest: parts[0].digest}, readBack(frames[6:], frames[:5]))
	assert.Equal(t, 2, readBack(frames[:2], frames[3:]).Count)
}

// A new origin can save late frames in a backlog record while an earlier origin's part
// with some of them is saved too. The publisher reports both ranges whole.
func TestOverlappingAcknowledgementsEachDescribeAllTheirFrames(t *testing.T) {
	record := client.Acknowledgement{Track: media.TrackVideo0, PartIndex: 9, FirstFrame: 0, FrameCount: 3, IsBacklog: true}
	part := client.Acknowledgement{Track: media.TrackVideo0, PartIndex: 7, FirstFrame: 1, FrameCount: 3}
	for _, order := range [][]client.Acknowledgement{{record, part}, {part, record}} {
		var parts []acknowledgedPart
		s := &show{Generator: &Generator{}}
		ledger := newFrameLedger(0, func(part acknowledgedPart) { parts = append(parts, part) })
		for number := range uint64(5) {
			ledger.addFrame(media.TrackVideo0, 100+number, 10+number)
		}
		for _, saved := range order {
			saved.Saved = true
			s.handleAcknowledgement(ledger, saved)
		}
		ledger.closeParts()
		for index := range parts {
			parts[index].savedAt = 0
		}
		assert.Equal(t, []acknowledgedPart{
			{track: media.TrackVideo0, index: 9, firstFrame: 100, lastFrame: 102, isBacklog: true, frameCount: 3, digest: chainDigest(chainDigest(10, 11), 12)},
			{track: media.TrackVideo0, index: 7, firstFrame: 101, frameCount: 3, digest: chainDigest(chainDigest(11, 12), 13)},
		}, parts)
		assert.Equal(t, 4, s.counts.Saved, "a frame that counts twice would hide the loss of the fifth")
	}
}
