package catalog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/testbed/savedshow"
	"github.com/sobel-market/livedge/internal/testbed/synthetic"
)

func TestFramesFromBeforeALongOutageChangeNoReplay(t *testing.T) {
	generator, err := savedshow.New(synthetic.Options{Channel: "ch0", VideoBitrates: []int{14_000}, AudioBitrate: 12_000, StartTime: firstStart})
	require.NoError(t, err)
	expected, actual := New(0), New(0)
	for index := range 20 {
		record, _ := generator.Next()
		require.NoError(t, expected.AddRecord(record, Rules{}))
		if index == 10 {
			state, err := record.DecodeOriginState()
			require.NoError(t, err)
			state.Backlog = append(state.Backlog, media.BacklogRange{Session: uint64(firstStart.Add(-time.Hour).UnixMicro()), Track: media.TrackAudio, First: 9, Count: 1})
			record = &media.IndexRecord{Entry: record.Entry, OriginState: state.Encode()}
		}
		require.NoError(t, actual.AddRecord(record, Rules{}))
	}
	require.Equal(t, expected, actual)
}
