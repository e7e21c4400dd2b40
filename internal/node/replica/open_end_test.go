package replica

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
)

// publishEachMinute saves count entries whose capture times are a minute apart, from start on.
func (f *fixture) publishEachMinute(origin *Origin, start time.Time, count int) {
	for position := range count {
		entry := buildEntry(origin, origin.NextIndex())
		record, err := media.DecodeIndexRecord(entry.Payload)
		require.NoError(f, err)
		record.Entry.CaptureTime = start.Add(time.Duration(position) * time.Minute)
		entry.Payload = record.Encode()
		f.save(origin, entry)
	}
}

func (f *fixture) scanUntil(ctx context.Context, to time.Time) (count int, _ error) {
	for _, err := range f.reader.ScanIndex(ctx, testChannel, time.Time{}, to) {
		if err != nil {
			return count, err
		}
		count++
	}
	return count, nil
}

func TestScanBeforeTheOpenEndOfAGenerationSucceeds(t *testing.T) {
	t.Parallel()
	for name, restarted := range map[string][]string{"one restart": {"b"}, "two restarts": {"a", "b"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, start := newFixture(t, nil, "a", "b", "c"), time.Now().Add(-5*time.Minute)
			f.publishEachMinute(f.acquire("a"), start, 5)
			f.cluster.Stop("c")
			f.restart(restarted...)
			f.waitUntil(func() bool {
				count, err := f.scanUntil(t.Context(), start.Add(150*time.Second))
				require.True(t, err != nil || count == 3, "the scan has %d entries", count)
				return err == nil
			})
			_, err := f.scanUntil(t.Context(), start.Add(4*time.Minute))
			require.ErrorIs(t, err, ErrUnknown, "the silent replica may have entries before the end of this range")
		})
	}
}

func TestOpenRangeStartsAtTheFirstEntryThatASilentReplicaMayHave(t *testing.T) {
	first := media.FirstIndex(1)
	require.Equal(t, first, findFirstUnproven([]*indexRange{{First: first + 9, Next: first + 20}, {}}, 1))
	require.Equal(t, first+5, findFirstUnproven([]*indexRange{{First: first + 9, OlderEnd: first + 5}, {ExpiredEnd: first + 2}}, 1))
}
