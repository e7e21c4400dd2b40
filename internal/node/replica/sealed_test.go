package replica

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/config"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/storage/replication"
)

func hasVideo(_ string, message *replication.Message) bool {
	return len(message.Records) == 1 && !message.Records[0].IsEntry()
}

// restartAllReplicas seals the stream of a, b and c.
func (f *fixture) restartAllReplicas() {
	f.restart("a", "b", "c")
	for _, name := range []string{"a", "b", "c"} {
		f.waitUntilRepaired(name)
	}
}

// saveTentatively returns a part of track that only the origin had when its stream was sealed. Its entry has originState.
func (f *fixture) saveTentatively(originState []byte, track media.Track) media.Part {
	origin := f.acquire("a")
	entry := buildEntry(origin, media.FirstIndex(1))
	record, err := media.DecodeIndexRecord(entry.Payload)
	require.NoError(f, err)
	record.OriginState = originState
	entry.Payload = record.Encode()
	f.save(origin, entry)
	f.dropMessages("b", hasVideo)
	f.dropMessages("c", hasVideo)
	late := buildVideo(origin, media.FirstIndex(1))
	late.Track = track
	origin.Append(late)
	f.waitUntil(func() bool {
		_, _, isFlushed := origin.service.store.Describe(late.PartKey)
		return isFlushed
	})
	f.restartAllReplicas()
	return late
}

func TestUncommittedPartIsSavedOnlyIfItsEntryHasADigest(t *testing.T) {
	// The state names frame 0 of session 42. The extension adds the digest 1.
	namedFrames, digestExtension := []byte{1, 42, 1, 0, 0, 1, 0}, []byte{0, 36, 0, 0, 0, 0, 0, 0}
	for name, testCase := range map[string]struct {
		originState []byte
		expected    error
	}{"without a digest": {namedFrames, ErrUnsaved}, "with a digest": {slices.Concat(namedFrames, digestExtension), nil}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, nil, "a", "b", "c")
			uncommitted := f.saveTentatively(testCase.originState, media.TrackVideo0)
			var payload []byte
			var err error
			f.waitUntil(func() bool {
				payload, err = f.reader.ReadPart(t.Context(), uncommitted.PartKey)
				return !errors.Is(err, ErrUnknown)
			})
			require.ErrorIs(t, err, testCase.expected)
			require.Equal(t, uncommitted.Payload, payload)
		})
	}
}

func TestLatePartOfASealedGenerationIsReadAsUnsaved(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil, "a", "b", "c")
	late := f.saveTentatively(nil, media.TrackVideo0)
	payload, err := f.reader.ReadPart(t.Context(), late.PartKey)
	require.ErrorIs(t, err, ErrUnsaved)
	require.Equal(t, late.Payload, payload)
}

func TestPartsThatTwoOldDisksHaveLostAreNotDenied(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil, "a", "b", "c")
	origin := f.acquire("a")
	f.cluster.Stop("c")
	f.publish(origin, 5)
	snapshots := map[string]string{"a": t.TempDir(), "b": t.TempDir()}
	for name, snapshot := range snapshots {
		f.copySegments(f.getPartsDirectory(name), snapshot)
	}
	clear(f.saved)
	f.publish(origin, 5)
	for name, snapshot := range snapshots {
		f.cluster.Stop(name)
		require.NoError(t, os.RemoveAll(f.getPartsDirectory(name)))
		require.NoError(t, os.CopyFS(f.getPartsDirectory(name), os.DirFS(snapshot)))
	}
	f.restartAllReplicas()
	for key := range f.saved {
		_, err := f.reader.ReadPart(t.Context(), key)
		require.ErrorIs(t, err, ErrLost)
	}
}

// copySegments copies the part log of a running node, without the files that the node may be replacing.
func (f *fixture) copySegments(source, destination string) {
	paths, err := filepath.Glob(filepath.Join(source, "*.log"))
	require.NoError(f, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(f, err)
		require.NoError(f, os.WriteFile(filepath.Join(destination, filepath.Base(path)), content, 0o600))
	}
}

func TestSealedGenerationDeniesAPartOneRetentionAfterTheSeal(t *testing.T) {
	t.Parallel()
	f := newFixture(t, func(node *config.Node) { node.Retention = 2 * time.Second }, "a", "b", "c")
	f.acquire("a")
	f.restartAllReplicas()
	f.waitUntil(func() bool {
		_, err := f.reader.ReadPart(t.Context(), media.PartKey{Channel: testChannel, Index: media.FirstIndex(1)})
		return errors.Is(err, ErrAbsent) && !errors.Is(err, ErrLost)
	})
}

func TestGapOfASealedGenerationHasAnAnswerAfterARepairAndASiteLoss(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil, "a", "b", "c")
	origin := f.acquire("a")
	f.save(origin, buildEntry(origin, media.FirstIndex(1)))
	f.cluster.Stop("c")
	require.NoError(t, os.RemoveAll(f.getPartsDirectory("c")))
	f.restartAllReplicas()
	f.cluster.Stop("a")
	_, err := f.reader.ReadPart(t.Context(), buildVideo(origin, media.FirstIndex(1)).PartKey)
	require.ErrorIs(t, err, ErrLost)
}
