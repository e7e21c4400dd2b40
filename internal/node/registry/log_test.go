package registry

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/cluster/clustertest"
	"github.com/sobel-market/livedge/internal/testbed/property"
)

func TestRestoredLogRoundTrip(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		written := clustertest.DrawRegistry(t)
		content, err := EncodeRestoredLog(written)
		require.NoError(t, err)
		read, err := DecodeBackup(content)
		require.NoError(t, err)
		clustertest.RequireEqualRegistries(t, written, read)
	})
}

// drawCommand returns a change that succeeds on state.
func drawCommand(t *rapid.T, state *cluster.Directory) command {
	change := command{ID: rapid.Uint64().Draw(t, "id"), RequestID: rapid.Uint64().Draw(t, "request id")}
	switch rapid.IntRange(0, 2).Draw(t, "kind") {
	case 0:
		change.Channel = new(clustertest.DrawChannel(t))
		change.Channel.Revision = state.GetChannelRecord(change.Channel.ID).Revision
	case 1:
		change.Setting = new(clustertest.DrawSetting(t))
		change.Setting.Revision = state.FindSetting(change.Setting.Key).Revision
	default:
		change.Membership, change.AssignsIDs = new(clustertest.DrawMembership(t)), rapid.Bool().Draw(t, "assigns ids")
		_, change.MembershipRevision = state.GetMembership()
	}
	return change
}

func TestLogRoundTrip(t *testing.T) {
	path := filepath.Join(t.TempDir(), logName)
	property.Check(t, func(t *rapid.T) {
		require.NoError(t, os.RemoveAll(path))
		initial, state := clustertest.DrawRegistry(t), cluster.NewDirectory(cluster.Membership{})
		state.Apply(initial)
		image, err := newImage(initial)
		require.NoError(t, err)
		written, err := openLog(path, "m0", image)
		require.NoError(t, err)
		defer written.close()
		term, index := uint64(1), uint64(initial.Revision)
		for range rapid.IntRange(0, 4).Draw(t, "entry count") {
			change := drawCommand(t, state)
			term, index = term+rapid.Uint64Range(0, 1<<40).Draw(t, "term step"), index+1
			require.True(t, change.apply(state, int64(index)))
			data, err := json.Marshal(change)
			require.NoError(t, err)
			// The last entry is not known to be committed, and a backup still has it.
			entries := []*raftpb.Entry{{Term: new(term), Index: new(index), Data: data}}
			require.NoError(t, written.save(&raftpb.Message{Term: new(term), Vote: new(rapid.Uint64().Draw(t, "vote")), Commit: new(index - 1), Entries: entries}))
		}
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		backup, err := DecodeBackup(content)
		require.NoError(t, err)
		clustertest.RequireEqualRegistries(t, state.ChangesSince(0), backup)

		reopened, err := openLog(path, "m0", nil)
		require.NoError(t, err)
		defer reopened.close()
		require.True(t, proto.Equal(written.getImage(), reopened.getImage()))

		damaged := slices.Clone(content)
		damaged[rapid.IntRange(0, len(content)-1).Draw(t, "damaged offset")] ^= rapid.ByteRange(1, 255).Draw(t, "damaged bits")
		_, err = DecodeBackup(damaged)
		require.Error(t, err)
	})
}
