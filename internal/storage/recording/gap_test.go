package recording

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/ingest/timeline"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/publish"
	"github.com/sobel-market/livedge/internal/testbed/synthetic"
)

// publishSession sends length of media in real time from start on, as a new session.
func publishSession(t *testing.T, cutter *timeline.Cutter, start time.Time, length time.Duration) {
	publishBacklog(t, cutter, start, length, 0, func(publish.Frame) bool { return true })
}

// publishBacklog is publishSession for the frames that isSent selects, of which none arrives before start + delay.
func publishBacklog(t *testing.T, cutter *timeline.Cutter, start time.Time, length, delay time.Duration, isSent func(publish.Frame) bool) {
	publishFrames(t, cutter, start, length, delay, isSent, true)
}

// publishFrames is publishBacklog for a host that numbers the frames that it does not send only if isLost.
func publishFrames(t *testing.T, cutter *timeline.Cutter, start time.Time, length, delay time.Duration, isSent func(publish.Frame) bool, isLost bool) {
	source, err := synthetic.NewSource(synthetic.Options{Channel: "ch0", VideoBitrates: []int{50_000}, AudioBitrate: 32_000, StartTime: start})
	require.NoError(t, err)
	cutter.Start(publish.Start{Session: uint64(start.UnixMicro())}, start.Add(delay))
	for _, config := range source.Configs() {
		require.NoError(t, cutter.Configure(config))
	}
	var numbers [media.TrackCount]uint64
	for source.NextTime() < length {
		decodeTime, frame := source.NextTime(), source.Next()
		header := publish.Frame{Track: frame.Track, Keyframe: frame.Keyframe, Number: numbers[frame.Track], DecodeTime: decodeTime, Size: len(frame.Data), Data: frame.Data}
		isOmitted := !isSent(header)
		if !isOmitted || isLost {
			numbers[frame.Track]++
		}
		if isOmitted {
			continue
		} else if frame.Track.IsVideo() {
			header.Data = nil
			require.NoError(t, cutter.AddVideoData(frame.Track, header.Number, frame.Data))
		}
		require.NoError(t, cutter.AddFrame(header, start.Add(max(decodeTime, delay))))
	}
	cutter.Finish(false, start.Add(max(length, delay)))
}

func TestReconnectOfAnyLengthIsAGapOfThatLength(t *testing.T) {
	const length, tolerance = 3 * time.Second, 0.05
	for _, outage := range []time.Duration{300 * time.Millisecond, 1700 * time.Millisecond, 2100 * time.Millisecond, 5 * time.Second} {
		t.Run(fmt.Sprint(outage), func(t *testing.T) {
			store := &cutStore{t: t, payloads: map[media.PartKey][]byte{}}
			cutter, err := timeline.NewCutter(timeline.Options{Channel: "ch0", Log: store, ReconnectWindow: time.Minute, Acknowledge: func(publish.Acknowledgement) {}}, showStart)
			require.NoError(t, err)
			publishSession(t, cutter, showStart, length)
			eventOffsets := []time.Duration{length + outage/2, length + outage + time.Second}
			for index, offset := range eventOffsets {
				require.NoError(t, cutter.AddEvent(media.Event{ID: fmt.Sprint(index), Type: "bid"}, showStart.Add(offset)))
			}
			for elapsed := length; elapsed < length+outage; elapsed += 100 * time.Millisecond {
				cutter.Tick(showStart.Add(elapsed))
			}
			publishSession(t, cutter, showStart.Add(length+outage), length)

			export, err := Plan(t.Context(), store, Range{Channel: "ch0", Rendition: media.TrackVideo0})
			require.NoError(t, err)
			var file bytes.Buffer
			manifest, err := export.Write(t.Context(), &file)
			require.NoError(t, err)
			assert.InDelta(t, (2*length + outage).Seconds(), manifest.To.Sub(manifest.From).Seconds(), tolerance)
			require.Len(t, manifest.Gaps, 2)
			for _, gap := range manifest.Gaps {
				assert.Equal(t, CauseHostOutage, gap.Cause)
				assert.InDelta(t, length.Seconds(), gap.Offset, tolerance)
				assert.InDelta(t, outage.Seconds(), gap.To.Sub(gap.From).Seconds(), tolerance)
			}
			require.Len(t, manifest.Events, len(eventOffsets))
			for index, event := range manifest.Events {
				assert.InDelta(t, eventOffsets[index].Seconds(), event.Offset, 0.002)
				assert.WithinDuration(t, showStart.Add(eventOffsets[index]), event.Time, 2*time.Millisecond)
			}
			var parts fmp4.Parts
			require.NoError(t, parts.Unmarshal(file.Bytes()))
			durations := map[int]float64{}
			for _, part := range parts {
				for _, sample := range part.Tracks[0].Samples {
					durations[part.Tracks[0].ID] += float64(sample.Duration) / []float64{media.VideoTimescale, 48000}[part.Tracks[0].ID-1]
				}
			}
			assert.InDeltaMapValues(t, map[int]float64{1: (2*length + outage).Seconds(), 2: (2*length + outage).Seconds()}, durations, tolerance)
		})
	}
}
