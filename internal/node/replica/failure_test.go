package replica

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/storage/replication"
	"github.com/sobel-market/livedge/internal/storage/store"
	"github.com/sobel-market/livedge/internal/testbed/knownbug"
)

func TestOldDiskCatchesUpBeforeItLeads(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil, "a", "b", "c")
	origin := f.acquire("a")
	f.publish(origin, 5)
	f.cluster.Stop("b")
	snapshot := t.TempDir()
	require.NoError(t, os.CopyFS(snapshot, os.DirFS(f.getPartsDirectory("b"))))
	f.restart("b")
	f.waitUntilRepaired("b")
	f.publish(origin, 50)

	f.cluster.Stop("b")
	require.NoError(t, os.RemoveAll(f.getPartsDirectory("b")))
	require.NoError(t, os.CopyFS(f.getPartsDirectory("b"), os.DirFS(snapshot)))
	f.restart("b")
	f.waitUntilRepaired("b")
	f.cluster.Stop("a")
	require.Equal(t, media.FirstIndex(1)+55, f.waitForOrigin("b", "c").NextIndex())
	f.cluster.Stop("c")
	f.requireSavedPartsReadBack()
}

func TestSuccessorKeepsTheContentOfAnInheritedSlot(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil, "a", "b", "c")
	first := f.acquire("a")
	f.publish(first, 1)
	index := first.NextIndex()
	f.save(first, buildEntry(first, index))
	f.cluster.Stop("a")

	successor := f.waitForOrigin("b", "c")
	rewritten, late := buildVideo(successor, index-1), buildVideo(successor, index)
	successor.Append(rewritten)
	require.True(t, f.save(successor, late)[late.PartKey].Matches(late.Payload))
	f.waitUntil(func() bool { return successor.IsSaved(rewritten.Track, rewritten.Index) })
	notice, found := successor.FindSaved(rewritten.Track, rewritten.Index)
	require.True(t, found)
	require.True(t, notice.Matches(f.saved[rewritten.PartKey]))
}

func TestCorruptPartIsServedByAnotherReplicaAndRepaired(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil, "a", "b", "c")
	origin := f.acquire("a")
	f.publish(origin, 1)
	video := buildVideo(origin, media.FirstIndex(1))
	paths, err := filepath.Glob(filepath.Join(f.getPartsDirectory("a"), "media-*.log"))
	require.NoError(t, err)
	content, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	content[bytes.Index(content, video.Payload)]++
	require.NoError(t, os.WriteFile(paths[0], content, 0o600))

	f.requireSavedPartsReadBack()
	f.waitUntil(func() bool { return bytes.Equal(video.Payload, f.services["a"].readSaved(video.PartKey).Payload) })
}

func TestHandOverAllLosesNoAppendedEntry(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil, "a", "b", "c")
	origin := f.acquire("a")
	f.publish(origin, 5)
	origin.SetReachable([]string{"c"})
	// If c is late, the origin rightly asks b. TestLeavingOriginPrefersAReplicaThatTheHostReaches checks the order on a simulated clock.
	f.dropMessages("b", func(string, *replication.Message) bool { return true })
	last := buildEntry(origin, origin.NextIndex())
	origin.Append(last)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	f.services["a"].HandOverAll(ctx)
	require.NoError(t, ctx.Err())
	<-origin.Done()
	require.Equal(t, last.Index+1, f.waitForOrigin("c").NextIndex())
	_, err := f.tryAcquire("a")
	require.Equal(t, NotOriginError{Origin: "c"}, err)
}

func TestOriginLeavesASlowOrFullDisk(t *testing.T) {
	for name, fault := range map[string]store.Fault{"slow": {FlushDelayMilliseconds: 3_600_000}, "full": {Full: true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, nil, "a", "b", "c")
			origin := f.acquire("a")
			f.publish(origin, 5)
			f.setDiskFault("a", fault)
			origin.Append(buildEntry(origin, origin.NextIndex()))
			f.publish(f.waitForOrigin("b", "c"), 5)
			f.requireSavedPartsReadBack()
		})
	}
}

func TestLostQuorumStartsAGeneration(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil, "a", "b", "c")
	origin := f.acquire("a")
	f.publish(origin, 5)
	f.cluster.Stop("b")
	f.restart("c")
	origin.Append(buildEntry(origin, origin.NextIndex()))
	<-origin.Done()
	_, err := f.services["a"].Acquire(f.withTimeout(3*registryLead), testChannel)
	require.ErrorIs(t, err, context.DeadlineExceeded, "a short silence must not cost a generation")
	require.EqualValues(t, 1, f.getChannel().Generation)

	f.lengthenSilence("a", "b")
	successor := f.acquire("a")
	require.Equal(t, media.FirstIndex(2), successor.NextIndex())
	require.Greater(t, successor.Epoch(), origin.Epoch())
	f.publish(successor, 5)
	f.requireSavedPartsReadBack()
	_, err = f.reader.ReadPart(f.withTimeout(time.Second), media.PartKey{Channel: testChannel, Track: media.VideoTrack(1), Index: media.FirstIndex(1)})
	require.ErrorIs(t, err, ErrUnknown, "one replica cannot prove that a slot is absent")
}

// To c, the two stopped replicas look like two that continue the show behind a partition.
func TestGenerationStartsOnlyOnceTwoReplicasHaveSealedTheLast(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil, "a", "b", "c", "d", "e")
	f.publish(f.acquire("a"), 5)
	for _, name := range []string{"a", "b"} {
		f.cluster.Stop(name)
	}
	for _, name := range []string{"a", "b"} {
		f.lengthenSilence("c", name)
	}
	// b may have elected c between the two stops. c keeps that role until its isolation timeout.
	f.waitUntil(func() bool {
		_, hasOrigin := f.services["c"].FindOrigin(testChannel)
		return !hasOrigin
	})
	_, err := f.services["c"].Acquire(f.withTimeout(5*registryLead), testChannel)
	require.ErrorIs(t, err, context.DeadlineExceeded)
	require.EqualValues(t, 1, f.getChannel().Generation)

	f.restart("a")
	successor := f.acquire("c")
	require.Equal(t, media.FirstIndex(2), successor.NextIndex())
	f.publish(successor, 5)
	f.requireSavedPartsReadBack()
}

func (f *fixture) waitForReplicas(expected ...string) {
	f.Helper()
	f.waitUntil(func() bool {
		return slices.Equal(f.getChannel().Replicas, expected) && f.getChannel().ProposedReplicas == nil
	})
}

func TestDrainedOriginIsReplacedWithItsHistory(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil, "a", "b", "c", "d")
	f.publish(f.acquire("a"), 50)
	f.drain("a")
	successor := f.waitForOrigin("b")
	// A part that is saved during the change may be on only the two retained replicas.
	f.waitForReplicas("d", "b", "c")
	f.cluster.Stop("a")
	f.cluster.Stop("c")
	f.publish(successor, 5)
	f.waitUntilConfirmed("d", media.PartKey{Channel: testChannel, Index: media.FirstIndex(1) + 54})
	f.cluster.Stop("b")
	f.requireSavedPartsReadBack()
}

func TestLostReplicaIsReplaced(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil, "a", "b", "c", "d")
	origin := f.acquire("a")
	f.publish(origin, 50)
	f.cluster.Stop("b")
	f.lengthenSilence("a", "b")
	f.lengthenSilence("c", "b")
	f.waitForReplicas("a", "d", "c")
	f.cluster.Stop("c")
	f.publish(origin, 5)
	f.waitUntilConfirmed("d", media.PartKey{Channel: testChannel, Index: media.FirstIndex(1) + 54})
	f.cluster.Stop("a")
	f.requireSavedPartsReadBack()
}

func TestDeletedChannelEndsItsOrigin(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil, "a", "b", "c")
	origin := f.acquire("a")
	f.publish(origin, 1)
	_, err := f.UpdateChannel(t.Context(), testChannel, func(channel *cluster.Channel) error { channel.Deleted = true; return nil })
	require.NoError(t, err)
	<-origin.Done()
	_, err = f.reader.ReadPart(t.Context(), media.PartKey{Channel: testChannel, Index: media.FirstIndex(1)})
	require.ErrorIs(t, err, ErrAbsent)
}

func (f *fixture) getScanError() error {
	for _, err := range f.reader.ScanIndex(f.Context(), testChannel, time.Time{}, time.Time{}) {
		if err != nil {
			return err
		}
	}
	return nil
}

func TestScanDoesNotTrustAnEmptyDisk(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil, "a", "b", "c")
	f.publish(f.acquire("a"), 5)
	f.cluster.Stop("c")
	f.cluster.Stop("a")
	require.NoError(t, os.RemoveAll(f.getPartsDirectory("a")))
	f.restart("a")
	require.ErrorIs(t, f.getScanError(), ErrUnknown)
}

func TestOutdatedDirectoryDoesNotDenyALaterGeneration(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil, "a", "b", "c")
	f.publish(f.acquire("a"), 1)
	key := media.PartKey{Channel: testChannel, Index: media.FirstIndex(2)}
	_, err := f.reader.ReadPart(t.Context(), key)
	require.ErrorIs(t, err, ErrAbsent)

	later := *f.getChannel()
	later.Revision++
	later.Generation++
	f.cluster.Node("b").Directory.Apply(cluster.Update{Revision: later.Revision, Channels: []*cluster.Channel{&later}})
	f.reader = NewReader(f.reader.env) // The fixture has no registry nodes.
	_, err = f.reader.ReadPart(f.withTimeout(time.Second), key)
	require.ErrorIs(t, err, ErrUnknown)
	require.ErrorIs(t, f.getScanError(), ErrUnknown)
}

func TestNodeThatCannotCatchUpIsNotReady(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil, "a", "b", "c")
	origin := f.acquire("a")
	f.publish(origin, 5)
	f.cluster.Stop("c")
	f.cluster.Stop("b")
	require.NoError(t, os.RemoveAll(f.getPartsDirectory("b")))
	f.restart("b")
	f.services["b"].setBaseline()
	f.waitUntil(func() bool { return f.services["b"].getStatus(origin.stream).QuorumLost })
	require.Error(t, f.services["b"].checkReady())

	f.restart("c")
	f.waitUntil(func() bool { return f.services["b"].checkReady() == nil })
}

func TestEarlierGenerationThatWaitsForALostSiteLeavesNodesReady(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil, "a", "b", "c")
	origin := f.acquire("a")
	f.publish(origin, 5)
	f.cluster.Stop("c")
	f.restart("b")
	origin.Append(buildEntry(origin, origin.NextIndex()))
	<-origin.Done()
	for _, name := range []string{"a", "b"} {
		f.services[name].setBaseline()
		f.lengthenSilence(name, "c")
	}
	successor := f.acquire("a")
	require.Equal(t, media.FirstIndex(2), successor.NextIndex())
	f.publish(successor, 5)
	for _, name := range []string{"a", "b"} {
		f.waitUntil(func() bool { return f.services[name].getStatus(origin.stream).QuorumLost })
		require.NoError(t, f.services[name].checkReady(), name)
	}
}

func TestGenerationsInheritTheLastSession(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil, "a", "b", "c")
	origin := f.acquire("a")
	entry := buildEntry(origin, origin.NextIndex())
	record, err := media.DecodeIndexRecord(entry.Payload)
	require.NoError(t, err)
	// The fields are the version, the session and whether it is anchored.
	record.OriginState = []byte{1, 42, 0}
	entry.Payload = record.Encode()
	f.save(origin, entry)
	for _, generation := range []uint32{2, 3} {
		f.restart("a", "b", "c")
		f.waitUntilRepaired("a")
		require.Equal(t, media.FirstIndex(generation), f.acquire("a").NextIndex())
		require.EqualValues(t, 42, f.getChannel().PreviousSession)
	}
}

// Recordings and the check of event IDs need this scan. b restarts before c counts as lost.
func TestScanSucceedsAfterASiteLossAndARestart(t *testing.T) {
	knownbug.ExpectFailure(t, "HANG-18", func(t *testing.T) {
		f := newFixture(t, nil, "a", "b", "c", "d")
		origin := f.acquire("a")
		f.publish(origin, 5)
		f.cluster.Stop("c")
		f.restart("b")
		origin.Append(buildEntry(origin, origin.NextIndex()))
		<-origin.Done()
		f.lengthenSilence("a", "c")
		f.lengthenSilence("b", "c")
		f.publish(f.acquire("a"), 5)
		require.NoError(t, f.getScanError())
	})
}
