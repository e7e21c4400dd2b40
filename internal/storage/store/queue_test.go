package store

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/storage/replication"
)

const (
	loadChannelCount = 10
	partInterval     = 200 * time.Millisecond
	// loadBytesPerSecond is the sum of partSizes for every channel.
	loadBytesPerSecond = loadChannelCount * 5 * (160 + 6250 + 3000 + 1250)
)

// partSizes is a tenth of the default ladder.
var partSizes = map[media.Track]int{media.TrackIndex: 160, media.VideoTrack(0): 6250, media.VideoTrack(1): 3000, media.VideoTrack(2): 1250}

// diskLoad writes live channels to a store in virtual time, and measures each wait.
type diskLoad struct {
	*Store
	nextIndex uint64

	mutex    sync.Mutex
	queuedAt map[media.PartKey]time.Time
	// worstWaits has the longest wait of each track among the parts queued from measuredFrom on.
	worstWaits   map[media.Track]time.Duration
	measuredFrom time.Time
	// timelyTopCount counts those of the top rendition that were flushed within a second.
	timelyTopCount int
}

func runDiskLoad(t *testing.T, test func(*testing.T, *diskLoad)) {
	synctest.Test(t, func(t *testing.T) {
		opened, err := Open(buildOptions(t.TempDir()), func(replication.Write) {})
		require.NoError(t, err)
		load := &diskLoad{Store: opened, queuedAt: map[media.PartKey]time.Time{}, worstWaits: map[media.Track]time.Duration{}}
		ctx, cancel := context.WithCancel(t.Context())
		result := make(chan error)
		go func() { result <- opened.Run(ctx, load.recordFlush) }()
		defer func() { cancel(); require.NoError(t, <-result) }()
		test(t, load)
	})
}

func (l *diskLoad) recordFlush(writes []replication.Write) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, write := range writes {
		key := write.Stream.Key(write.Slot)
		if queuedAt, found := l.queuedAt[key]; found && !queuedAt.Before(l.measuredFrom) {
			l.worstWaits[write.Track] = max(l.worstWaits[write.Track], time.Since(queuedAt))
			if write.Track == media.TrackVideo0 && time.Since(queuedAt) < time.Second {
				l.timelyTopCount++
			}
		}
		delete(l.queuedAt, key)
	}
}

func buildSizedWrite(channel string, slot replication.Slot) replication.Write {
	record := replication.NewRecord(slot, make([]byte, partSizes[slot.Track]), 1)
	return replication.Write{Kind: replication.WritePart, Stream: replication.StreamID{Channel: channel}, Record: record}
}

// publish writes every channel for length, and offers repairShare times as much video
// again as repair. It returns the longest wait of each track, which includes the parts
// that are still queued, and the number of repair parts that were accepted.
func (l *diskLoad) publish(t *testing.T, length time.Duration, repairShare int) (worstWaits map[media.Track]time.Duration, repairCount int) {
	l.mutex.Lock()
	l.worstWaits, l.measuredFrom, l.timelyTopCount = map[media.Track]time.Duration{}, time.Now(), 0
	l.mutex.Unlock()
	for step := range int(length/partInterval) * loadChannelCount {
		l.nextIndex++
		for _, track := range []media.Track{media.TrackIndex, media.VideoTrack(0), media.VideoTrack(1), media.VideoTrack(2)} {
			write, priority := buildSizedWrite(fmt.Sprint("ch", step%loadChannelCount), replication.Slot{Index: l.nextIndex, Track: track}), PriorityLowestRendition
			if track.IsVideo() {
				priority = Priority(2 - track.Rendition())
			}
			l.mutex.Lock()
			l.queuedAt[write.Stream.Key(write.Slot)] = time.Now()
			l.mutex.Unlock()
			require.True(t, l.Enqueue(write, priority))
			for copyIndex := range repairShare {
				if l.Enqueue(buildSizedWrite(fmt.Sprint("repair", copyIndex), write.Slot), PriorityBackground) {
					repairCount++
				}
			}
		}
		time.Sleep(partInterval / loadChannelCount)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for key, queuedAt := range l.queuedAt {
		if !queuedAt.Before(l.measuredFrom) {
			l.worstWaits[key.Track] = max(l.worstWaits[key.Track], time.Since(queuedAt))
		}
	}
	worstWaits, l.worstWaits = l.worstWaits, map[media.Track]time.Duration{}
	return worstWaits, repairCount
}

func requireWaitsBelow(t *testing.T, waits map[media.Track]time.Duration, limit time.Duration, tracks ...media.Track) {
	t.Helper()
	for _, track := range tracks {
		require.Less(t, waits[track], limit, "track %s of %v", track, waits)
	}
}

func TestDiskAtHalfTheLoadKeepsLowerRenditionsAndSavesTheRestLater(t *testing.T) {
	runDiskLoad(t, func(t *testing.T, load *diskLoad) {
		// Direct I/O pads each commit, which would count for too much at this size.
		load.mediaLog.isDirect = false
		load.publish(t, time.Second, 0)
		load.SetFault(Fault{WriteBytesPerSecond: loadBytesPerSecond / 2})
		waits, _ := load.publish(t, 10*time.Second, 0)
		requireWaitsBelow(t, waits, 300*time.Millisecond, media.TrackIndex, media.VideoTrack(2))
		waits, _ = load.publish(t, 5*time.Second, 0)
		requireWaitsBelow(t, waits, 200*time.Millisecond, media.TrackIndex, media.VideoTrack(2), media.VideoTrack(1))
		require.Zero(t, load.timelyTopCount, "a top rendition that is on time now and then makes viewers switch")
		require.Positive(t, load.GetHealth().BacklogBytes)

		// The backlog takes about 15 s to drain, and live video does not wait for it.
		load.SetFault(Fault{WriteBytesPerSecond: loadBytesPerSecond * 3 / 2})
		load.publish(t, 2*time.Second, 0)
		waits, _ = load.publish(t, 20*time.Second, 0)
		requireWaitsBelow(t, waits, 150*time.Millisecond, media.TrackIndex, media.VideoTrack(2), media.VideoTrack(1), media.VideoTrack(0))
		time.Sleep(time.Second)
		synctest.Wait()
		require.Empty(t, load.queuedAt)
		require.Zero(t, load.GetHealth().BacklogBytes)
	})
}

func TestRepairTakesOnlySpareThroughput(t *testing.T) {
	runDiskLoad(t, func(t *testing.T, load *diskLoad) {
		load.mediaLog.isDirect = false
		load.SetFault(Fault{WriteBytesPerSecond: 2 * loadBytesPerSecond})
		load.publish(t, time.Second, 4)
		waits, repairCount := load.publish(t, 10*time.Second, 4)
		requireWaitsBelow(t, waits, 150*time.Millisecond, media.TrackIndex, media.VideoTrack(2), media.VideoTrack(1), media.VideoTrack(0))
		assert.InEpsilon(t, 10*5*loadChannelCount*len(partSizes), repairCount, 0.4, "repair gets the half that live media leaves")
	})
}

func TestSlowFlushesDoNotShrinkCommits(t *testing.T) {
	runDiskLoad(t, func(t *testing.T, load *diskLoad) {
		load.publish(t, time.Second, 0)
		load.SetFault(Fault{FlushDelayMilliseconds: 150})
		load.publish(t, time.Second, 0)
		waits, _ := load.publish(t, 5*time.Second, 0)
		requireWaitsBelow(t, waits, 301*time.Millisecond, media.VideoTrack(0))
	})
}

func TestWritesOfASlotKeepTheirOrder(t *testing.T) {
	random, now := rand.New(rand.NewPCG(1, 1)), time.Now()
	queue, lastEpochs, takenCount := writeQueue{deferred: map[media.PartKey]*deferredSlot{}}, map[uint64]uint64{}, 0
	takeBatch := func(limit int) int {
		batch, urgentCount := queue.takeBatch(nil, limit, now)
		for _, write := range batch {
			require.Greater(t, write.Epoch, lastEpochs[write.Index])
			lastEpochs[write.Index] = write.Epoch
		}
		queue.finishBatch(urgentCount, sumPayloadSizes(batch))
		takenCount += len(batch)
		return len(batch)
	}
	const writeCount = 5000
	for epoch := range uint64(writeCount) {
		write := replication.Write{Kind: replication.WritePart + replication.WriteKind(random.IntN(2))}
		write.Index, write.Epoch, write.Size = random.Uint64N(30), epoch+1, random.IntN(maxBatchBytes/2)
		queue.push(&write, Priority(random.IntN(int(PriorityBackground)+1)), now)
		if now = now.Add(time.Duration(random.IntN(100)) * time.Millisecond); random.IntN(4) == 0 {
			takeBatch(random.IntN(maxBatchBytes))
		}
	}
	for takeBatch(0) > 0 {
		now = now.Add(time.Millisecond)
	}
	require.Equal(t, writeCount, takenCount)
	require.Zero(t, queue.unflushedBytes+queue.deferredBytes)
}

func TestFullQueueRefusesTheHighestRenditionFirst(t *testing.T) {
	opened, err := Open(buildOptions(t.TempDir()), func(replication.Write) {})
	require.NoError(t, err)
	defer opened.lockFile.Close()
	write := buildWrite(media.TrackVideo0, 0)
	write.Size = mediaSettings.queueLimit / 20
	for _, priority := range []Priority{PriorityBackground, 2, 1, PriorityLowestRendition} {
		require.True(t, opened.Enqueue(write, priority))
		for opened.Enqueue(write, priority) {
			write.Index++
		}
	}
	require.InDelta(t, mediaSettings.queueLimit, opened.GetHealth().UsedBytes, float64(write.Size))
}
