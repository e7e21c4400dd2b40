package replica

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/system/threads"
)

// BenchmarkSave publishes in real time through three replicas, over TLS and to
// TMPDIR, and reports the CPU of all three. One operation is 200 ms of every channel.
func BenchmarkSave(b *testing.B) {
	for _, load := range []struct {
		channelCount int
		payloadScale float64
	}{{100, 1}, {2000, 0.01}} {
		b.Run(fmt.Sprintf("channels=%d/payload=%g", load.channelCount, load.payloadScale), func(b *testing.B) {
			benchmarkSave(b, load.channelCount, load.payloadScale)
		})
	}
}

func benchmarkSave(b *testing.B, channelCount int, payloadScale float64) {
	const partDuration = 200 * time.Millisecond
	names := []string{"a", "b", "c"}
	f := newFixture(b, nil, names...)
	var unsaved sync.WaitGroup
	origins := make([]*Origin, channelCount)
	for position := range origins {
		f.createChannel(fmt.Sprint("ch", position), names)
	}
	for position := range origins {
		var err error
		origins[position], err = f.services[names[position%3]].Acquire(b.Context(), fmt.Sprint("ch", position))
		require.NoError(b, err)
		origins[position].OnSaved(func(media.SaveNotice) { unsaved.Done() })
	}
	content := make([]byte, 62_500)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	entry := (&media.IndexRecord{Audio: content[:1600]}).Encode()

	startedAt, startCPU, round := time.Now(), threads.ReadCPUTime(), 0
	for ; b.Loop(); round++ {
		for position, origin := range origins {
			time.Sleep(time.Until(startedAt.Add(partDuration * time.Duration(round*channelCount+position) / time.Duration(channelCount))))
			key := media.PartKey{Channel: origin.Channel(), Index: media.FirstIndex(1) + uint64(round)}
			unsaved.Add(4)
			origin.Append(media.Part{PartKey: key, Payload: entry})
			for rendition, size := range []float64{62_500, 30_000, 12_500} {
				key.Track = media.VideoTrack(rendition)
				origin.Append(media.Part{PartKey: key, Payload: content[:int(size*payloadScale)]})
			}
		}
	}
	unsaved.Wait()
	channelSeconds := float64(round*channelCount) * partDuration.Seconds()
	b.ReportMetric(float64((threads.ReadCPUTime()-startCPU).Microseconds())/channelSeconds, "cpu-µs/channel-s")
}

// BenchmarkReadTail measures what a new origin reads before it continues a
// show: the last 30 s of entries, and the notices of their video.
func BenchmarkReadTail(b *testing.B) {
	f := newFixture(b, nil, "a", "b", "c")
	origin := f.acquire("a")
	for range tailLength {
		parts := []media.Part{buildEntry(origin, origin.NextIndex())}
		for rendition, size := range []int{62_500, 30_000, 12_500} {
			parts = append(parts, media.Part{PartKey: parts[0].PartKey, Payload: make([]byte, size)})
			parts[1+rendition].Track = media.VideoTrack(rendition)
		}
		f.save(origin, parts...)
	}
	for b.Loop() {
		for _, record := range origin.Tail() {
			for rendition := range 3 {
				origin.FindSaved(media.VideoTrack(rendition), record.Entry.Index)
			}
		}
	}
}

// BenchmarkIdleChannels reports what a channel without a show costs each of its replicas. One operation is a second.
func BenchmarkIdleChannels(b *testing.B) {
	const channelCount = 20_000
	names := []string{"a", "b", "c"}
	f := newFixture(b, nil, names...)
	for number := range channelCount {
		f.createChannel(fmt.Sprint("ch", number), names)
	}
	// Each stream starts with a repair pass.
	time.Sleep(5 * time.Second)
	startCPU := threads.ReadCPUTime()
	for b.Loop() {
		time.Sleep(time.Second)
	}
	b.ReportMetric(float64(threads.ReadCPUTime()-startCPU)/float64(b.N*channelCount*len(names)), "cpu-ns/channel-s")
}
