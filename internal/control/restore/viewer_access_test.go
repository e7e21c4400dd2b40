package restore

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/auth"
	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/node/directory"
	"github.com/sobel-market/livedge/internal/node/statefile"
)

// listAcceptedGrants returns which of an API's token and a self-signed one, both from issuedAt in the cluster with clusterID, record accepts.
func listAcceptedGrants(record cluster.Channel, issuedAt time.Time, clusterID uint64) [2]bool {
	expiry := issuedAt.Add(24 * time.Hour)
	return [2]bool{
		auth.Grant{Expiry: expiry, Generation: record.Generation, SignedAt: issuedAt, ClusterID: clusterID}.AllowsChannel(issuedAt, &record),
		auth.Grant{Expiry: expiry, IssuedAt: issuedAt}.AllowsChannel(issuedAt, &record),
	}
}

// newLaterInputs returns the inputs of a restore an hour after the backup, with a regional directory that has newer, if there is one.
func newLaterInputs(newer ...*cluster.Channel) inputs {
	in := newSoleMemberInputs()
	if in.now = backupTime.Add(time.Hour); len(newer) > 0 {
		survivor := in.backup
		survivor.Revision, survivor.Channels = 10, newer
		in.survivors = []cluster.Update{survivor}
	}
	return in
}

func TestRestoreOpensNoChannelOfWhichNothingNewerIsKnown(t *testing.T) {
	in := newLaterInputs()
	restored, _ := applyRestore(t, in)
	record := *restored.backup.Channels[0]
	require.True(t, record.Private, "the channel may have been deleted or made private since the backup")
	require.Equal(t, [2]bool{false, false}, listAcceptedGrants(record, in.now.Add(-time.Second), 0))
	require.Equal(t, [2]bool{true, true}, listAcceptedGrants(record, in.now, restored.members.ClusterID))

	again, _ := applyRestore(t, restored)
	for _, record := range []cluster.Channel{record, *again.backup.Channels[0]} {
		revoked, rekeyed, private := record, record, record
		revoked.SetStreamKeyHash("")
		rekeyed.SetStreamKeyHash("hash")
		private.SetPrivate(true)
		private.SetStreamKeyHash("hash")
		require.Equal(t, []bool{true, false, true}, []bool{revoked.Private, rekeyed.Private, private.Private})
	}
}

func TestRestoreKeepsViewersAccessThatIsKnownOrRequested(t *testing.T) {
	known, requested := newLaterInputs(), newLaterInputs()
	known.survivors, requested.keepStreamKeys = []cluster.Update{known.backup}, true
	for _, in := range []inputs{known, requested} {
		restored, _ := applyRestore(t, in)
		require.False(t, restored.backup.Channels[0].Private)
		require.Equal(t, [2]bool{true, true}, listAcceptedGrants(*restored.backup.Channels[0], backupTime, 0))
	}
}

func TestChannelThatReturnsFromItsDeletionRefusesEarlierTokens(t *testing.T) {
	successor := &cluster.Channel{ID: "show", Revision: 9, LastDeletion: &cluster.Deletion{Generation: 5, Time: backupTime}, ReplicaSet: cluster.ReplicaSet{Generation: 6}}
	in := newLaterInputs(successor)
	restored, _ := applyRestore(t, in)
	record := *restored.backup.Channels[0]
	require.Equal(t, [2]bool{false, false}, listAcceptedGrants(record, backupTime.Add(time.Minute), 0))
	require.Equal(t, [2]bool{true, true}, listAcceptedGrants(record, in.now, restored.members.ClusterID))
	record.SetStreamKeyHash("hash")
	require.True(t, record.Private)
}

func TestRestoreKeepsTheDeletionsOfIDsWithoutAChannel(t *testing.T) {
	deletion := &cluster.Deletion{Generation: 3, Time: backupTime.Add(time.Minute)}
	in := newLaterInputs(
		&cluster.Channel{ID: "deleted", Revision: 5, Deleted: true, LastDeletion: deletion},
		&cluster.Channel{ID: "deleted-twice", Revision: 6, Deleted: true, LastDeletion: deletion},
		&cluster.Channel{ID: "reused", Revision: 7, LastDeletion: deletion, ReplicaSet: cluster.ReplicaSet{Generation: 4}},
		&cluster.Channel{ID: "deleting", Revision: 8, IsDeleting: true, ReplicaSet: cluster.ReplicaSet{Generation: 3}},
		&cluster.Channel{ID: "dropped", Revision: 9},
	)
	in.backup.Channels = append(in.backup.Channels, &cluster.Channel{ID: "deleted-twice", Revision: 2, Deleted: true, LastDeletion: &cluster.Deletion{}})
	restored, _ := applyRestore(t, in)
	state := newDirectory(restored.backup)
	for _, id := range []string{"deleted", "deleted-twice", "reused", "deleting"} {
		record := state.GetChannelRecord(id)
		require.True(t, record.Deleted, id)
		require.EqualValues(t, 3, record.LastDeletion.Generation, id)
		require.False(t, record.LastDeletion.Time.Before(deletion.Time), id)
	}
	require.Zero(t, state.GetChannelRecord("dropped").Revision)
}

func TestRestoreFromARegionalDirectoryKeepsViewersAccess(t *testing.T) {
	options := newOptions(t, latestBackup)
	options.BackupFile = filepath.Join(t.TempDir(), directory.FileName)
	require.NoError(t, statefile.Write(options.BackupFile, decodeLogFile(t, latestBackup)))
	_, state := runRestore(t, options)
	require.False(t, state.GetChannelRecord("show").Private)
	require.Equal(t, [2]bool{true, true}, listAcceptedGrants(state.GetChannelRecord("private"), earliestBackupTime, 0))
}

// An API node of an earlier release names no cluster in its tokens.
func TestTokenWithoutAClusterIDIsValidIfItFollowsTheRestore(t *testing.T) {
	in := newLaterInputs()
	restored, _ := applyRestore(t, in)
	require.True(t, listAcceptedGrants(*restored.backup.Channels[0], in.now.Add(time.Second), 0)[0])
	require.False(t, listAcceptedGrants(*restored.backup.Channels[0], in.now, 0)[0])
}
