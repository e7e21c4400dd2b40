package ingest

import (
	"context"
	"encoding/json"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/config"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/node/replica"
	"github.com/sobel-market/livedge/internal/testbed/host"
)

// chunkObserver is a replica.Observer that needs every track as chunks.
type chunkObserver struct {
	mutex sync.Mutex // guards the fields below
	// released has the chunks that viewers may get, and unreleased the others.
	released, unreleased []*media.Chunk
	// entryEnd is the end of the latest entry on the timeline.
	entryEnd time.Duration
}

func (*chunkObserver) GetChunkDemand(string) media.TrackSet { return ^media.TrackSet(0) }
func (*chunkObserver) OnSaved(media.SaveNotice)             {}

func (o *chunkObserver) OnPart(part media.Part, _ uint64) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if record, err := media.DecodeIndexRecord(part.Payload); part.Track == media.TrackIndex && err == nil {
		o.entryEnd = record.Entry.End()
	}
}

func (o *chunkObserver) OnChunk(chunk *media.Chunk) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if chunk.IsImmediate {
		o.released = append(o.released, chunk)
	} else {
		o.unreleased = append(o.unreleased, chunk)
	}
}

func (o *chunkObserver) OnChunksSaved(notice *media.ChunkNotice) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.unreleased = slices.DeleteFunc(o.unreleased, func(chunk *media.Chunk) bool {
		if notice.Covers(chunk) {
			o.released = append(o.released, chunk)
		}
		return notice.Covers(chunk)
	})
}

func (o *chunkObserver) listReleased() []*media.Chunk {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return slices.Clone(o.released)
}

// isAheadOfEntries reports whether a released chunk has frames that the next entry will name, which is not due yet.
func (o *chunkObserver) isAheadOfEntries() bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if len(o.released) < 100 {
		return false
	}
	lead := o.released[len(o.released)-1].Start() - o.entryEnd
	return lead > 0 && lead < 80*time.Millisecond
}

func (f *fixture) getObserver(name string) *chunkObserver {
	observer, _ := f.observers.Load(name)
	return observer.(*chunkObserver)
}

type frameIdentity struct {
	track  media.Track
	number uint64
}

// listSavedFrames returns the frames in the saved parts and backlog records, and whether each is in a backlog record.
func (f *fixture) listSavedFrames(ctx context.Context) (isLate map[frameIdentity]bool) {
	isLate = map[frameIdentity]bool{}
	addFrames := func(key media.PartKey, track media.Track, first uint64, count int) {
		if _, err := f.reader.ReadPart(ctx, key); err == nil {
			for number := range uint64(count) {
				isLate[frameIdentity{track, first + number}] = key.Track != media.TrackIndex && !key.Track.IsVideo()
			}
		}
	}
	for record, err := range f.reader.ScanIndex(ctx, testChannel, time.Time{}, time.Time{}) {
		require.NoError(f, err)
		state, err := record.DecodeOriginState()
		require.NoError(f, err)
		for _, trackEntry := range record.Entry.Tracks {
			key := media.PartKey{Channel: testChannel, Index: record.Entry.Index}
			if trackEntry.Track.IsVideo() {
				key.Track = trackEntry.Track
			}
			addFrames(key, trackEntry.Track, trackEntry.FirstFrame, trackEntry.FrameCount)
		}
		for _, run := range state.Backlog {
			addFrames(media.PartKey{Channel: testChannel, Track: media.GetBacklogTrack(run.Track), Index: record.Entry.Index}, run.Track, run.First, run.Count)
		}
	}
	return isLate
}

func TestReleasedFramesSurviveTheLossOfTheOriginWithTheHost(t *testing.T) {
	f := newSerialFixture(t, func(node *config.Node) { node.ReconnectWindow = 6 * time.Second })
	started := f.startHost(nil)
	f.waitForPartsAt("a", 5)
	f.waitUntil(f.getObserver("b").isAheadOfEntries)
	started.publisher.Load().Close()
	f.cluster.Stop("a")
	f.waitUntil(func() bool { return f.getStatus().State == StateEnded })

	isLate, lateCount := f.listSavedFrames(t.Context()), 0
	for _, name := range replicaNames {
		for _, chunk := range f.getObserver(name).listReleased() {
			require.False(t, chunk.IsImmediate)
			for number := chunk.FirstFrame; number < chunk.EndFrame(); number++ {
				isInBacklog, isSaved := isLate[frameIdentity{chunk.Track, number}]
				require.True(t, isSaved, "frame %d of track %s, which %s released", number, chunk.Track, name)
				if isInBacklog {
					lateCount++
				}
			}
		}
	}
	t.Logf("%d released frames are in backlog records", lateCount)
}

func TestReleasePolicyAppliesToARunningShowUnlessItsHostIsOnANode(t *testing.T) {
	f := newSerialFixture(t, func(*config.Node) {})
	waitForChunks := func(isImmediate bool) {
		for _, name := range replicaNames {
			observer := f.getObserver(name)
			count := len(observer.listReleased())
			f.waitUntil(func() bool {
				released := observer.listReleased()
				return len(released) > count+50 && !slices.ContainsFunc(released[len(released)-50:], func(chunk *media.Chunk) bool { return chunk.IsImmediate != isImmediate })
			})
		}
	}
	started := f.startHost(nil)
	waitForChunks(false)
	f.record.Release = cluster.ReleaseImmediate
	f.cluster.PutChannel(f.record)
	waitForChunks(true)
	f.finishHost(started)

	started = f.startHost(func(options *host.Options) { options.Publisher.IsOnNode = true })
	waitForChunks(false)
	f.finishHost(started)
}

func TestEntriesAnnounceAGracefulHandover(t *testing.T) {
	f := newSerialFixture(t, func(*config.Node) {})
	started := f.startHost(nil)
	f.waitForPartsAt("a", 3)
	replicas, _ := f.replicas.Load("a")
	replicas.(*replica.Service).AnnounceHandovers(t.Context())
	replicas.(*replica.Service).HandOverAll(t.Context())
	f.waitForParts(5)
	f.finishHost(started)

	entries := f.readEntries()
	var announcedDuration time.Duration
	for _, entry := range entries {
		if entry.IsHandoverDue {
			announcedDuration += entry.Duration
		}
	}
	require.GreaterOrEqual(t, announcedDuration, 1600*time.Millisecond)
	require.False(t, entries[0].IsHandoverDue || entries[len(entries)-1].IsHandoverDue)
}

func TestOverdueFramesAreSentInCallsThatASlowLinkCompletes(t *testing.T) {
	const linkBytesPerSecond = 200_000 / 8
	var runs, sent []media.BacklogRun
	for number := range uint64(240) {
		runs = append(runs, media.BacklogRun{Frames: []media.SourceFrame{{Number: number, Data: make([]byte, 100+number*number)}}})
	}
	for _, record := range splitIntoRecords(runs) {
		request, err := json.Marshal(saveFramesRequest{Record: record.Encode()})
		require.NoError(t, err)
		require.Less(t, time.Duration(len(request))*time.Second/linkBytesPerSecond, originCallTimeout)
		sent = append(sent, record.Runs...)
	}
	require.Equal(t, runs, sent)
}
