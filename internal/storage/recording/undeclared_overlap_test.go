package recording

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/ingest/timeline"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/media/bitstream"
	"github.com/sobel-market/livedge/internal/protocol/publish"
	"github.com/sobel-market/livedge/internal/testbed/synthetic"
)

// publishResentShow returns two generations that both have the frames from 2 s to 6 s, except that the first lacks omittedTrack.
func publishResentShow(t *testing.T, omittedTrack media.Track) (store *cutStore, firstGeneration []*media.IndexRecord) {
	store = &cutStore{t: t, payloads: map[media.PartKey][]byte{}}
	schedule := hostSchedule{options: synthetic.Options{AudioBitrate: 32_000}, end: 7 * time.Second, omittedTrack: omittedTrack}
	store.runSchedule(0, schedule)
	store.records = store.records[:len(store.records)-3]
	firstGeneration = store.records
	schedule.firstNumbers[media.TrackVideo0], schedule.firstNumbers[media.TrackAudio] = 60, 94
	schedule.outageEnd, schedule.end, schedule.omittedTrack = 8*time.Second, 10*time.Second, media.TrackIndex
	store.runSchedule(1, schedule)
	return store, firstGeneration
}

func TestResentAudioReplacesItsCopyWithAnADTSHeader(t *testing.T) {
	for _, advanceTicks := range []int64{0, 2400} {
		store, records := publishResentShow(t, media.TrackIndex)
		expected, configs := store.listDecodableFrames(), records[0].Entry.Configs
		audio := configs[slices.IndexFunc(configs, func(config media.TrackConfig) bool { return config.Track == media.TrackAudio })]
		for _, record := range records[5:] {
			frames, err := media.DecodeFrames(nil, record.Audio)
			require.NoError(t, err)
			record.Audio = nil
			for _, frame := range frames {
				frame.Data, frame.DecodeTime = bitstream.AddADTSHeader(audio.Data, frame.Data), frame.DecodeTime-advanceTicks
				record.Audio = frame.AppendTo(record.Audio)
			}
		}
		actual, _ := store.exportHostFrames(time.Time{})
		require.Equal(t, expected, actual, "%d ticks early", advanceTicks)
	}
}

func TestRangeStartsAtAKeyframeThatOnlyTheLaterGenerationHas(t *testing.T) {
	store, _ := publishResentShow(t, media.TrackVideo0)
	actual, _ := store.exportHostFrames(showStart.Add(4700 * time.Millisecond))
	require.Equal(t, store.listDecodableFrames()[0][60:], actual[0])
}

// The first generation has hold entries until 9 s. The second has the first show's resend and end, and a show from 5 s on.
func TestShowThatStartsInTheHoldsOfAnEarlierGenerationKeepsItsEventOffsets(t *testing.T) {
	store := &cutStore{t: t, payloads: map[media.PartKey][]byte{}}
	startCutter := func(generation uint32, now time.Time) *timeline.Cutter {
		cutter, err := timeline.NewCutter(timeline.Options{
			Channel: "ch0", Log: store, NextIndex: media.FirstIndex(generation), ReconnectWindow: time.Minute, Acknowledge: func(publish.Acknowledgement) {},
		}, now)
		require.NoError(t, err)
		return cutter
	}
	first := startCutter(0, showStart)
	publishSession(t, first, showStart, 3*time.Second)
	for elapsed := 3 * time.Second; elapsed < 10*time.Second; elapsed += 100 * time.Millisecond {
		if first.Tick(showStart.Add(elapsed)); elapsed == 8*time.Second {
			require.NoError(t, first.AddEvent(media.Event{ID: "bid", Type: "bid"}, showStart.Add(elapsed)))
		}
	}
	resumedAt, isSent := showStart.Add(11*time.Second), func(publish.Frame) bool { return true }
	second := startCutter(1, resumedAt)
	publishBacklog(t, second, showStart, 4*time.Second, 11*time.Second, isSent)
	second.Finish(true, resumedAt)
	publishBacklog(t, second, showStart.Add(5*time.Second), 10*time.Second, 6*time.Second, isSent)

	_, manifest := store.exportHostFrames(time.Time{})
	require.Len(t, manifest.Events, 1)
	event := manifest.Events[0]
	part := manifest.Parts[slices.IndexFunc(manifest.Parts, func(part Part) bool { return part.Time.After(event.Time) })]
	require.InDelta(t, part.Offset-part.Time.Sub(event.Time).Seconds(), event.Offset, 0.05)
	for _, gap := range manifest.Gaps {
		require.Less(t, gap.To.Sub(showStart), 5*time.Second+partDuration, "%+v", gap)
	}
}

func TestUndeclaredPicturesAreExportedIfOnlyTheNextGenerationHasTheirKeyframe(t *testing.T) {
	store := publishShowsAcrossOutage(t, []media.Track{media.TrackAudio}, false)
	// The first generation ends in the hold entries, and has no part with a keyframe.
	store.records = slices.DeleteFunc(store.records, func(record *media.IndexRecord) bool {
		return record.Entry.CaptureTime.Sub(showStart) > restartAfterOutage+1500*time.Millisecond
	})
	maps.DeleteFunc(store.payloads, func(key media.PartKey, payload []byte) bool {
		frames, _ := media.DecodeFrames(nil, payload)
		return key.Track.IsVideo() && slices.ContainsFunc(frames, func(frame media.Frame) bool { return frame.Keyframe })
	})
	second, err := timeline.NewCutter(timeline.Options{
		Channel: "ch0", Log: store, NextIndex: media.FirstIndex(1), ReconnectWindow: time.Minute, Acknowledge: func(publish.Acknowledgement) {},
	}, showStart.Add(restartAfterOutage+10*time.Second))
	require.NoError(t, err)
	publishBacklog(t, second, showStart.Add(restartAfterOutage), time.Second, 10*time.Second, func(frame publish.Frame) bool {
		return frame.Track == media.TrackAudio || frame.Number < 10
	})
	expected := store.listDecodableFrames()[0]
	require.Len(t, expected, 30)
	actual, _ := store.exportHostFrames(time.Time{})
	require.Equal(t, expected, actual[0])
}
