package legacy_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/media/bitstream"
	"github.com/sobel-market/livedge/internal/protocol/mpegts"
	"github.com/sobel-market/livedge/internal/storage/catalog"
	"github.com/sobel-market/livedge/internal/storage/replay"
	"github.com/sobel-market/livedge/internal/testbed/synthetic"
)

func (l *storedLog) readSlots(ctx context.Context, keys []media.PartKey) []replay.Slot {
	slots := make([]replay.Slot, len(keys))
	for position, key := range keys {
		slots[position].Payload, slots[position].Err = l.ReadPart(ctx, key)
	}
	return slots
}

func TestReplayHasEveryKeyframeThatAnOldEntryNames(t *testing.T) {
	keyframeCount := 0
	for _, log := range readLogs(t, "") {
		shows, missing := catalog.New(0), map[time.Time]bool{}
		for record, err := range log.ScanIndex(t.Context(), log.Channel, time.Time{}, time.Time{}) {
			require.NoError(t, err)
			require.NoError(t, shows.AddRecord(record, catalog.Rules{ReconnectWindow: 30 * time.Second}))
			runs, err := catalog.ListRuns(record)
			require.NoError(t, err)
			for _, run := range runs {
				frames, _, _ := run.Read(t.Context(), log, log.Channel, media.TrackConfig{})
				for _, frame := range frames {
					if stamp, found := synthetic.ReadVideoStamp(frame.Data); found && frame.Keyframe && run.Track == media.TrackVideo0 {
						missing[stamp.CaptureTime] = true
					}
				}
			}
		}
		keyframeCount += len(missing)
		for _, show := range shows.Shows {
			for index := range show.Timeline.Segments {
				input, err := replay.LoadRendition(t.Context(), log.readSlots, log.Channel, show.PlanSegment(show.Timeline.FirstNumber+index), media.TrackVideo0)
				require.NoError(t, err)
				segment, _, err := input.BuildSegment(nil, media.TrackVideo0)
				require.NoError(t, err, log.Name)
				for _, unit := range mpegts.ListNALUnits(segment) {
					stamp, _ := synthetic.ReadVideoStamp(bitstream.AppendNALUnit(nil, unit))
					delete(missing, stamp.CaptureTime)
				}
			}
		}
		assert.Empty(t, missing, log.Name)
	}
	require.Greater(t, keyframeCount, 100)
}

func TestArchiveHasEveryPartOfAnOldEntry(t *testing.T) {
	latePartCount := 0
	for _, log := range readLogs(t, "") {
		shows := catalog.New(0)
		for record, err := range log.ScanIndex(t.Context(), log.Channel, time.Time{}, time.Time{}) {
			require.NoError(t, err)
			require.NoError(t, shows.AddRecord(record, catalog.Rules{ReconnectWindow: 30 * time.Second}))
		}
		for _, show := range shows.Shows {
			for index := range show.Timeline.Segments {
				input, err := replay.LoadAll(t.Context(), log.readSlots, log.Channel, show.PlanSegment(show.Timeline.FirstNumber+index))
				require.NoError(t, err)
				file, err := replay.DecodeSourceFile(input.BuildSourceFile())
				require.NoError(t, err)
				for _, entryIndex := range file.Indexes {
					for track := media.TrackAudio; int(track) < media.TrackCount; track++ {
						expected, _ := log.ReadPart(t.Context(), media.PartKey{Channel: log.Channel, Track: track, Index: entryIndex})
						archived, _ := file.ReadPart(track, entryIndex, nil)
						require.Equal(t, expected, archived, "%s: part %s/%d", log.Name, track, entryIndex)
						if track == media.TrackAudio && expected != nil {
							latePartCount++
						}
					}
				}
			}
		}
	}
	require.Greater(t, latePartCount, 100)
}
