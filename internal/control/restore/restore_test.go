package restore

import (
	"encoding/json"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/auth"
	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/provision"
	"github.com/sobel-market/livedge/internal/control/topology"
	"github.com/sobel-market/livedge/internal/node/directory"
	"github.com/sobel-market/livedge/internal/node/registry"
	"github.com/sobel-market/livedge/internal/node/service/servicetest"
	"github.com/sobel-market/livedge/internal/node/statefile"
)

// Each log in testdata was written by the leader of a running cluster of that release. The channel "show" has
// testStreamKey, "private" is private, "keyless" has a revoked key, and "deleted" is deleted.
const (
	testStreamKey = "show-key-0123456789abcdef"
	latestBackup  = "testdata/registry-65ef63e.log"
	firstMember   = "r1-registry-0"
)

func decodeLogFile(t *testing.T, path string) cluster.Update {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	state, err := registry.DecodeBackup(content)
	require.NoError(t, err)
	return state
}

// newOptions returns an output directory of init that has the nodes of backupFile on free loopback ports.
func newOptions(t *testing.T, backupFile string) Options {
	options := provision.Options{Directory: t.TempDir(), SeparateMachines: true, AssignPort: func(topology.Node, provision.Listener) int {
		address, err := net.ResolveTCPAddr("tcp", servicetest.ReserveAddress(t))
		require.NoError(t, err)
		return address.Port
	}}
	for _, node := range decodeLogFile(t, backupFile).Membership.Nodes {
		options.Nodes = append(options.Nodes, topology.Node{Node: cluster.Node{Name: node.Name, Role: node.Role, Region: node.Region, Site: node.Site}, Host: "127.0.0.1"})
	}
	_, err := provision.Write(options)
	require.NoError(t, err)
	return Options{BackupFile: backupFile, StateDirectory: options.Directory}
}

// runRestore returns the result of Run, and the registry that every member gets.
func runRestore(t *testing.T, options Options) (*Result, *cluster.Directory) {
	result, err := Run(t.Context(), options)
	require.NoError(t, err)
	require.Len(t, result.RestoredLogs, 3)
	members, err := provision.ReadMembersFile(options.StateDirectory)
	require.NoError(t, err)
	state := newDirectory(decodeLogFile(t, result.RestoredLogs[0]))
	require.Equal(t, result.ClusterID, state.Members().ClusterID)
	for _, node := range members.Nodes {
		var copied cluster.MembersFile
		content, err := os.ReadFile(filepath.Join(options.StateDirectory, "nodes", node.Name, provision.MembersFile))
		require.NoError(t, err)
		require.NoError(t, json.Unmarshal(content, &copied))
		require.Equal(t, result.ClusterID, copied.ClusterID)
		restored, _ := state.Members().FindNode(node.Name)
		require.Equal(t, node.PeerAddress, restored.PeerAddress)
	}
	return result, state
}

func readTree(t *testing.T, root string) map[string]string {
	files := map[string]string{}
	require.NoError(t, filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(path)
		files[path] = string(content)
		return err
	}))
	return files
}

// requireRefusal requires an error with expected, and no change to the state directory.
func requireRefusal(t *testing.T, options Options, expected string) {
	t.Helper()
	before := readTree(t, options.StateDirectory)
	_, err := Run(t.Context(), options)
	require.ErrorContains(t, err, expected)
	require.Equal(t, before, readTree(t, options.StateDirectory))
}

func TestBackupOfEachReleaseRestoresWhole(t *testing.T) {
	for _, release := range []string{"4edeb2b", "5468474", "65ef63e"} {
		t.Run(release, func(t *testing.T) {
			options := newOptions(t, "testdata/registry-"+release+".log")
			result, state := runRestore(t, options)
			require.Equal(t, []string{"keyless", "private", "show"}, result.Channels)
			require.Equal(t, []string{"private", "show"}, result.SuspendedChannels)
			require.Contains(t, result.FormatReport(), "Suspended stream keys (2): private, show")
			backup := decodeLogFile(t, options.BackupFile)
			for _, expected := range backup.Channels {
				expected.StreamKeySuspended = slices.Contains(result.SuspendedChannels, expected.ID)
				if !expected.Deleted {
					expected.ReplicaVersion += computeVersionStep(result)
					expected.Private, expected.IsPublicAccessSuspended, expected.MinTokenClusterID = true, !expected.Private, result.ClusterID
				}
				require.Equal(t, *expected, state.GetChannelRecord(expected.ID))
			}
			require.NotEmpty(t, state.FindSetting(cluster.WebhookSettingKey).Value)
			for _, expected := range backup.Settings {
				require.Equal(t, expected, state.FindSetting(expected.Key))
			}
			require.True(t, state.GetChannelRecord("private").Private)
			require.True(t, state.GetChannelRecord("deleted").Deleted)
			require.Equal(t, result.GenerationFloor, registry.GetGenerationFloor(state))
			show := state.GetChannelRecord("show")
			require.False(t, show.AcceptsStreamKey(testStreamKey))

			options.KeepStreamKeys, options.AllowRepetition = true, true
			result, state = runRestore(t, options)
			show = state.GetChannelRecord("show")
			require.True(t, show.AcceptsStreamKey(testStreamKey))
			require.Contains(t, result.FormatReport(), "a key that is not suspended publishes again")
		})
	}
}

func TestBadBackupIsRefused(t *testing.T) {
	options := newOptions(t, latestBackup)
	valid, err := os.ReadFile(latestBackup)
	require.NoError(t, err)
	flipByte := func(offset int) []byte {
		damaged := slices.Clone(valid)
		damaged[offset] ^= 1
		return damaged
	}
	foreign, err := registry.EncodeRestoredLog(cluster.Update{Revision: 2, MembershipRevision: 2, Membership: &cluster.Membership{Nodes: []cluster.Node{{Name: "other"}}}})
	require.NoError(t, err)
	options.BackupFile = filepath.Join(t.TempDir(), "backup")
	requireRefusal(t, options, "no such file")
	for _, test := range []struct {
		content  []byte
		expected string
	}{
		{nil, "is neither a registry.log nor"},
		{[]byte(`{"nodes": []}`), "is neither a registry.log nor"},
		{[]byte("livedge registry 2\n"), "unsupported format version"},
		{valid[:100], "in its first record"},
		{flipByte(100), "in its first record"},
		{valid[:len(valid)-1], "damaged or truncated at byte"},
		{flipByte(len(valid) - 100), "damaged or truncated at byte"},
		{foreign, "of another cluster"},
	} {
		require.NoError(t, os.WriteFile(options.BackupFile, test.content, 0o600))
		requireRefusal(t, options, test.expected)
	}
	// Nodes other than regional ones save only the membership.
	require.NoError(t, statefile.Write(options.BackupFile, cluster.Update{MembershipRevision: 2, Membership: decodeLogFile(t, latestBackup).Membership}))
	requireRefusal(t, options, "which only regional nodes save")
	requireRefusal(t, Options{BackupFile: latestBackup, StateDirectory: t.TempDir()}, `is not a directory of "livedge init"`)
}

func TestRunningNodeIsRefused(t *testing.T) {
	options := newOptions(t, latestBackup)
	members, err := provision.ReadMembersFile(options.StateDirectory)
	require.NoError(t, err)
	listener, err := net.Listen("tcp", members.Nodes[4].PeerAddress)
	require.NoError(t, err)
	defer listener.Close()
	requireRefusal(t, options, "node "+members.Nodes[4].Name+" is running")
}

func TestEachRestoreOfOneBackupRaisesTheGeneration(t *testing.T) {
	options := newOptions(t, latestBackup)
	generations, clusterIDs := []uint32{0}, []uint64{0}
	for range 5 {
		result, _ := runRestore(t, options)
		generations, clusterIDs = append(generations, result.GenerationFloor), append(clusterIDs, result.ClusterID)
		options.AllowRepetition = false
		requireRefusal(t, options, "add --again")
		options.AllowRepetition = true
	}
	require.IsIncreasing(t, generations)
	require.IsIncreasing(t, clusterIDs)
}

func TestInterruptedRestoreCanBeRunAgain(t *testing.T) {
	for _, blocked := range []string{"nodes/r2-registry-0/data/" + registry.RestoredLogName, "nodes/r2-regional-0/" + provision.MembersFile} {
		options := newOptions(t, latestBackup)
		ownLog := filepath.Join(provision.GetDataDirectory(options.StateDirectory, firstMember), "registry.log")
		require.NoError(t, os.WriteFile(ownLog, []byte("earlier log"), 0o600))
		// A directory makes the write of that file fail.
		blocked = filepath.Join(options.StateDirectory, blocked)
		require.NoError(t, os.RemoveAll(blocked))
		require.NoError(t, os.Mkdir(blocked, 0o700))
		_, err := Run(t.Context(), options)
		require.ErrorContains(t, err, "must be run again")
		require.NoError(t, os.Remove(blocked))
		require.NoError(t, os.WriteFile(blocked, nil, 0o600))
		runRestore(t, options)
		require.Equal(t, "earlier log", readTree(t, options.StateDirectory)[ownLog])
	}
}

func TestRegionalDirectoryIsABackupAndLocatesLaterRecordings(t *testing.T) {
	options := newOptions(t, latestBackup)
	newer := newDirectory(decodeLogFile(t, latestBackup))
	show, revision := newer.GetChannelRecord("show"), newer.Revision()+1
	show.Revision, show.EarlierSets, show.Private, show.RevokedSubjects = revision, []cluster.ReplicaSet{show.ReplicaSet}, true, []string{"banned"}
	show.Generation += 1 << 17
	deleted := newer.GetChannelRecord("keyless")
	deleted.Revision, deleted.Deleted = revision, true
	newer.Apply(cluster.Update{Revision: revision, Channels: []*cluster.Channel{&show, &deleted, {ID: "later", Revision: revision}}})
	path := filepath.Join(provision.GetDataDirectory(options.StateDirectory, "r2-regional-0"), directory.FileName)
	require.NoError(t, statefile.Write(path, newer.ChangesSince(0)))

	result, state := runRestore(t, options)
	restored := state.GetChannelRecord("show")
	show.ReplicaVersion += computeVersionStep(result)
	show.EarlierSets[0].ReplicaVersion += computeVersionStep(result)
	require.Equal(t, show.ReplicaSet, restored.ReplicaSet)
	require.Equal(t, show.EarlierSets, restored.EarlierSets)
	require.True(t, restored.Private)
	require.Equal(t, show.RevokedSubjects, restored.RevokedSubjects)
	require.Greater(t, result.GenerationFloor, show.Generation)
	require.Equal(t, []string{"later"}, result.DroppedChannels)
	require.Equal(t, []string{"keyless"}, result.UndeletedChannels)

	options.BackupFile = path
	result, _ = runRestore(t, options)
	require.Equal(t, []string{"later", "private", "show"}, result.Channels)

	options.RegionalDirectories, options.AllowRepetition = []string{latestBackup}, true
	requireRefusal(t, options, "--regional-directory "+latestBackup)
}

func TestReplacedDirectoryLocatesTheGenerationsThatARestoreDropped(t *testing.T) {
	options, state := newOptions(t, latestBackup), newDirectory(decodeLogFile(t, latestBackup))
	path := filepath.Join(t.TempDir(), directory.FileName)
	require.NoError(t, statefile.Write(path, state.ChangesSince(0)))
	show := state.GetChannelRecord("show")
	show.Revision, show.EarlierSets = state.Revision()+1, []cluster.ReplicaSet{show.ReplicaSet}
	show.Generation++
	state.Apply(cluster.Update{Revision: show.Revision, Channels: []*cluster.Channel{&show}})
	require.NoError(t, statefile.Write(path+".replaced-20280301T000000.000Z", state.ChangesSince(0)))

	options.RegionalDirectories = []string{path}
	_, restored := runRestore(t, options)
	require.Equal(t, show.Generation, restored.GetChannelRecord("show").Generation)
}

func TestStateDirectoryWithARevokedSecretIsRefused(t *testing.T) {
	options, newer := newOptions(t, latestBackup), newDirectory(decodeLogFile(t, latestBackup))
	tokenPath := filepath.Join(options.StateDirectory, provision.APITokenFile)
	original, err := os.ReadFile(tokenPath)
	require.NoError(t, err)
	fingerprints, err := auth.FingerprintAPITokens(tokenPath, original)
	require.NoError(t, err)
	value, err := json.Marshal(fingerprints)
	require.NoError(t, err)
	revision := newer.Revision() + 1
	newer.Apply(cluster.Update{Revision: revision, Settings: []cluster.Setting{{Key: cluster.RevokedSecretsSettingKey, Revision: revision, Value: value}}})
	options.RegionalDirectories = []string{filepath.Join(t.TempDir(), directory.FileName)}
	require.NoError(t, statefile.Write(options.RegionalDirectories[0], newer.ChangesSince(0)))
	requireRefusal(t, options, tokenPath+" has a secret that the cluster has revoked")

	require.NoError(t, os.WriteFile(tokenPath, []byte("rotated-token-0123456789\n"), 0o600))
	_, state := runRestore(t, options)
	require.Equal(t, fingerprints, cluster.ListRevokedSecrets(state.FindSetting(cluster.RevokedSecretsSettingKey).Value))
}

func TestRestoreOpensNoChannelThatARegionalDirectoryHasClosed(t *testing.T) {
	closedAt := backupTime.Add(time.Hour)
	for name, closeChannel := range map[string]func(*cluster.Channel){
		"ended": func(channel *cluster.Channel) { channel.Ended, channel.EndedAt = true, closedAt },
		"deleted": func(channel *cluster.Channel) {
			channel.Deleted, channel.LastDeletion = true, &cluster.Deletion{Generation: channel.Generation, Time: closedAt}
		},
		"created again": func(channel *cluster.Channel) {
			channel.LastDeletion = &cluster.Deletion{Generation: channel.Generation, Time: closedAt}
			channel.ReplicaSet, channel.EarlierSets = cluster.ReplicaSet{Generation: channel.Generation + 1}, nil
		},
	} {
		options, newer := newOptions(t, latestBackup), newDirectory(decodeLogFile(t, latestBackup))
		closed := newer.GetChannelRecord("show")
		closeChannel(&closed)
		closed.Revision, options.KeepStreamKeys = newer.Revision()+1, true
		newer.Apply(cluster.Update{Revision: closed.Revision, Channels: []*cluster.Channel{&closed}})
		path := filepath.Join(provision.GetDataDirectory(options.StateDirectory, "r2-regional-0"), directory.FileName)
		require.NoError(t, statefile.Write(path, newer.ChangesSince(0)))
		_, state := runRestore(t, options)
		restored := state.GetChannelRecord("show")
		require.True(t, restored.Ended, name)
		require.Equal(t, closedAt, restored.EndedAt, name)
		require.Equal(t, name != "ended", restored.Private, name)
		require.Equal(t, name != "ended", restored.StreamKeySuspended, name)
		require.False(t, state.GetChannelRecord("keyless").Ended, name)
	}
}
