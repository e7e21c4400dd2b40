package store

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/storage/replication"
)

// BenchmarkOpen replays 100 channels with three renditions into a Machine, at two lengths of the history.
func BenchmarkOpen(b *testing.B) {
	for _, history := range []time.Duration{6 * time.Minute, time.Hour} {
		b.Run(history.String(), func(b *testing.B) { benchmarkOpen(b, int(history/(200*time.Millisecond))) })
	}
}

func benchmarkOpen(b *testing.B, entryCount int) {
	const channelCount, entriesPerFlush = 100, 50
	tracks := []media.Track{media.TrackIndex, media.VideoTrack(0), media.VideoTrack(1), media.VideoTrack(2)}
	options := buildOptions(b.TempDir())
	options.SegmentDuration = 100 * time.Millisecond
	s := startStore(b, options)
	for first := 0; first < entryCount; first += entriesPerFlush {
		writeCount := 0
		for position := range entriesPerFlush * channelCount * len(tracks) {
			offset, channel := first+position/len(tracks)/channelCount, position/len(tracks)%channelCount
			write := replication.Write{Kind: replication.WritePart, Stream: replication.StreamID{Channel: fmt.Sprint("ch", channel)}}
			write.Record = replication.NewRecord(replication.Slot{Index: uint64(offset), Track: tracks[position%len(tracks)]}, []byte("part"), 1)
			// The node is the origin of a third of the channels, and marks their parts afterwards.
			write.Saved = channel%3 > 0
			require.True(b, s.Enqueue(write, PriorityLowestRendition))
			if writeCount++; !write.Saved {
				write.Kind, write.Saved, writeCount = replication.WriteMark, true, writeCount+1
				s.Enqueue(write, PriorityLowestRendition)
			}
		}
		for range writeCount {
			<-s.flushed
		}
	}
	s.stop()
	measureMemory := func() (stats runtime.MemStats) {
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return stats
	}
	var machine *replication.Machine
	var opened *Store
	before := measureMemory()
	for b.Loop() {
		var err error
		machine = replication.NewMachine("a", 1, nil)
		opened, err = Open(options, machine.Restore)
		require.NoError(b, err)
		require.NoError(b, opened.lockFile.Close())
	}
	after, totalEntries := measureMemory(), float64(channelCount*entryCount)
	runtime.KeepAlive([]any{s, machine, opened})
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N)/totalEntries, "ns/entry")
	b.ReportMetric(float64(after.HeapAlloc-before.HeapAlloc)/totalEntries, "retained-B/entry")
	b.ReportMetric(float64(after.TotalAlloc-before.TotalAlloc)/float64(b.N)/totalEntries, "allocated-B/entry")
}
