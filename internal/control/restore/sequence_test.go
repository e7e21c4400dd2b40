package restore

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/testbed/property"
)

// diskStream is what the regional disks have of one generation.
type diskStream struct {
	firstGeneration uint32
	// version is the highest that a replica has promised.
	version uint64
	// isExpired reports that retention has taken the generation from a record.
	isExpired bool
}

// clusterModel is a cluster with the one channel ID "show", whose disks survive each restore.
type clusterModel struct {
	members cluster.MembersFile
	record  cluster.Channel
	now     time.Time
	streams map[uint32]*diskStream
	// replacedDirectories are the regional directories from before each restore.
	backups, replacedDirectories []cluster.Update
	creationCount                int
}

func (m *clusterModel) getState() cluster.Update {
	return cluster.Update{Revision: m.record.Revision, MembershipRevision: 1, Membership: new(m.members.Membership), Channels: []*cluster.Channel{new(m.record)}}
}

// commit gives the changed record a revision, and the disks its sets.
func (m *clusterModel) commit() {
	m.record.Revision++
	for _, set := range append(slices.Clip(m.record.EarlierSets), m.record.ReplicaSet) {
		if m.streams[set.Generation] == nil {
			m.streams[set.Generation] = &diskStream{firstGeneration: m.record.GetFirstGeneration()}
		}
		m.streams[set.Generation].version = set.ReplicaVersion
	}
}

func (m *clusterModel) buildNextSet() cluster.ReplicaSet {
	return cluster.ReplicaSet{Generation: max(m.record.Generation+1, m.members.LastRestore.GenerationFloor), Replicas: []string{"a", "b", "c"}, CreatedAt: m.now}
}

func (m *clusterModel) restore(t *rapid.T) {
	in := inputs{backup: rapid.SampledFrom(m.backups).Draw(t, "backup"), members: m.members, now: m.now}
	m.replacedDirectories = append(m.replacedDirectories, m.getState())
	if rapid.Bool().Draw(t, "has regional directories") {
		in.survivors = rapid.Permutation(m.replacedDirectories).Draw(t, "directories")
	}
	state, result, err := buildPlan(in)
	require.NoError(t, err)
	m.record, m.members.ClusterID, m.members.LastRestore.GenerationFloor = *state.Channels[0], result.ClusterID, result.GenerationFloor
	m.record.Revision = state.Revision
	if m.record.Deleted {
		return
	}
	original := in.backup.Channels[0]
	require.Equal(t, original.GetFirstGeneration(), m.record.GetFirstGeneration())
	var generations []uint32
	for _, set := range append(slices.Clip(m.record.EarlierSets), m.record.ReplicaSet) {
		generations = append(generations, set.Generation)
		require.Equal(t, original.GetFirstGeneration(), m.streams[set.Generation].firstGeneration, "generation %d is of another channel", set.Generation)
		require.Greater(t, set.ReplicaVersion, m.streams[set.Generation].version, "the disks refuse the set of generation %d", set.Generation)
		require.Less(t, set.ReplicaVersion, uint64(1<<53))
	}
	require.IsIncreasing(t, generations)
	for _, set := range append(slices.Clip(original.EarlierSets), original.ReplicaSet) {
		require.Contains(t, generations, set.Generation, "the backup lists it")
	}
	for _, generation := range slices.Sorted(maps.Keys(m.streams)) {
		require.Greater(t, result.GenerationFloor, generation)
		if stream := m.streams[generation]; in.survivors != nil && !stream.isExpired && stream.firstGeneration == original.GetFirstGeneration() {
			require.Contains(t, generations, generation, "the disks have it")
		}
	}
	m.commit()
}

func (m *clusterModel) runStep(t *rapid.T) {
	m.now = m.now.Add(time.Duration(rapid.IntRange(1, 100_000).Draw(t, "seconds")) * time.Second)
	switch step := rapid.SampledFrom([]string{"backup", "restore", "generation", "replacement", "expiry", "deletion"}).Draw(t, "step"); {
	case step == "backup":
		m.backups = append(m.backups, m.getState())
		return
	case step == "restore":
		m.restore(t)
		return
	case m.record.Deleted && m.creationCount < 4:
		m.creationCount++
		m.record = cluster.Channel{ID: "show", Revision: m.record.Revision, ReplicaSet: m.buildNextSet(), DeletedHistories: m.record.ListInheritedHistories()}
	case m.record.Deleted:
		return
	case step == "generation":
		m.record.EarlierSets, m.record.ReplicaSet = append(slices.Clip(m.record.EarlierSets), m.record.ReplicaSet), m.buildNextSet()
	case step == "replacement":
		m.record.ReplicaVersion += rapid.SampledFrom([]uint64{1, 1 << 20}).Draw(t, "version step")
	case step == "expiry" && len(m.record.EarlierSets) > 0:
		m.streams[m.record.EarlierSets[0].Generation].isExpired = true
		m.record.FirstGeneration, m.record.EarlierSets = new(m.record.GetFirstGeneration()), m.record.EarlierSets[1:]
	case step == "deletion":
		m.record.Deleted = true
	}
	m.commit()
}

func TestNoSequenceOfRestoresLosesAGeneration(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		m := &clusterModel{record: cluster.Channel{ID: "show", Revision: 1}, now: backupTime, streams: map[uint32]*diskStream{}}
		m.members.Nodes = []cluster.Node{{Name: "member", Role: cluster.RoleRegistry}, {Name: "a"}, {Name: "b"}, {Name: "c"}}
		m.record.ReplicaSet = m.buildNextSet()
		m.commit()
		m.backups = append(m.backups, m.getState())
		for range rapid.IntRange(10, 24).Draw(t, "step count") {
			m.runStep(t)
		}
	})
}
