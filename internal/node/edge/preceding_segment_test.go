package edge

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/node/service/servicetest"
	"github.com/sobel-market/livedge/internal/protocol/fmp4"
	"github.com/sobel-market/livedge/internal/protocol/push"
)

// saveSegment cuts a segment that only the replicas have, and returns its audio parts as an edge serves them.
func (f *fixture) saveSegment(accessVersion uint64) (parts []string) {
	var payloads [][]byte
	var entry *media.IndexEntry
	for range 5 {
		entry = f.timeline.Next()
		entry.AccessVersion = accessVersion
		audio := media.EncodeFrames([]media.Frame{{Duration: 1024, Keyframe: true, Data: f.makePart(media.TrackAudio, entry.Index)}})
		part, err := fmp4.EncodePart(entry.Index, audio)
		require.NoError(f.t, err)
		parts, payloads = append(parts, string(part)), append(payloads, (&media.IndexRecord{Entry: *entry, Audio: audio}).Encode())
	}
	f.savedRecords.Store(entry.Index+1, payloads)
	return parts
}

func TestPartsBeforeAShortWindowAreReadFromAReplica(t *testing.T) {
	f := newFixture(t, servicetest.Options{})
	parts := append(f.saveSegment(0), f.saveSegment(0)...)
	f.putParts(5)
	first := f.timeline.Entries[0]

	assert.Equal(t, parts[7], f.get("audio/%d.m4s?fallback=silence", first.Index+7).body)
	assert.EqualValues(t, 1, f.segmentReadCount.Load(), "no earlier segment is read")
	assert.Equal(t, parts[1], f.get("audio/%d.m4s", first.Index+1).body)
	assert.Equal(t, parts[0]+parts[1]+parts[2]+parts[3]+parts[4], f.get("audio/s%d.m4s", first.Segment).body)
	video := f.get("v0/%d.m4s?fallback=slate", first.Index)
	assert.Equal(t, "slate", video.header.Get(push.HeaderFallback))
	assert.Equal(t, http.StatusOK, f.get("slate/s%d.m4s", first.Segment+1).status)
	assert.Equal(t, http.StatusServiceUnavailable, f.get("v0/%d.m4s", first.Index).status, "the host's video is not read")
	assert.EqualValues(t, 2, f.segmentReadCount.Load(), "requests share the reads")

	f.putParts(16)
	assert.Equal(t, http.StatusGone, f.get("audio/%d.m4s", first.Index).status)
}

func TestPrecedingSegmentIsReadAgainAfterAFailure(t *testing.T) {
	f := newFixture(t, servicetest.Options{})
	f.saveSegment(0)
	next := f.timeline.Entries[4].Index + 1
	payloads, _ := f.savedRecords.Swap(next, context.DeadlineExceeded)
	f.putParts(5)
	require.Equal(t, http.StatusServiceUnavailable, f.get("audio/%d.m4s", next-1).status)
	f.savedRecords.Store(next, payloads)
	f.waitUntil("the part is served", func() bool { return f.get("audio/%d.m4s", next-1).status == http.StatusOK })
}

func TestPrecedingSegmentIsNotReadWhileLiveEntriesAreLate(t *testing.T) {
	f := newFixture(t, servicetest.Options{})
	f.saveSegment(0)
	f.putParts(5)
	f.advanceClock(currentLag + time.Millisecond)
	assert.Equal(t, http.StatusServiceUnavailable, f.get("audio/%d.m4s", f.timeline.Entries[4].Index).status)
	assert.Zero(t, f.segmentReadCount.Load())
}

func TestPrecedingSegmentOfAnotherAccessVersionIsNotServed(t *testing.T) {
	const currentVersion = 2
	for version, expected := range map[uint64]int{1: http.StatusServiceUnavailable, currentVersion: http.StatusOK, 3: http.StatusServiceUnavailable} {
		f := newFixture(t, servicetest.Options{})
		f.cluster.PutChannel(cluster.Channel{ID: testChannel, ReplicaSet: cluster.ReplicaSet{Generation: 1}, AccessVersion: currentVersion})
		f.waitUntil("the record is applied", func() bool { return f.openChannel().record.Load().AccessVersion == currentVersion })
		f.saveSegment(version)
		entry := f.timeline.Next()
		entry.AccessVersion = currentVersion
		f.putEntry(entry)
		assert.Equal(t, expected, f.get("audio/%d.m4s", entry.Index-1).status, "version %d", version)
	}
}
