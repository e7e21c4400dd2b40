package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/system/threads"
)

// BenchmarkChunkCommit writes 40 MB of chunks a second in TMPDIR, and reports the CPU time and the duration of a commit.
func BenchmarkChunkCommit(b *testing.B) {
	const chunksPerCommit = 16
	options, chunk := buildOptions(b.TempDir()), make([]byte, 10_000)
	var flushTime time.Duration
	options.ObserveFlush = func(_ string, duration time.Duration) { flushTime += duration }
	s := startStore(b, options)
	expiredAt := time.Now().Add(-time.Second / 2)
	commit := func() {
		for range chunksPerCommit {
			require.NotZero(b, s.EnqueueChunk(chunk))
		}
		for range chunksPerCommit {
			<-s.flushed
		}
		if time.Since(expiredAt) > time.Second {
			expiredAt = time.Now()
			require.NoError(b, s.ExpireChunks(s.GetNextChunkSequence()))
		}
	}
	for startedAt := time.Now(); time.Since(startedAt) < 3*chunkSettings.segmentDuration; {
		commit()
	}
	cpuTime, earlierFlushTime := threads.ReadCPUTime(), flushTime
	for b.Loop() {
		commit()
	}
	b.ReportMetric(float64((threads.ReadCPUTime()-cpuTime).Microseconds())/float64(b.N), "cpu-µs/op")
	b.ReportMetric(float64((flushTime-earlierFlushTime).Microseconds())/float64(b.N), "flush-µs/op")
}
