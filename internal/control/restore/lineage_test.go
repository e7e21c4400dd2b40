package restore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/node/registry"
	"github.com/sobel-market/livedge/internal/testbed/property"
)

// applyRestore returns the inputs of the cluster that a restore of in gives, and the lineage that its nodes read.
func applyRestore(t require.TestingT, in inputs) (inputs, cluster.Lineage) {
	state, result, err := buildPlan(in)
	require.NoError(t, err)
	in.backup, in.members.ClusterID, in.members.LastRestore = state, result.ClusterID, result.buildRecord("")
	return in, newDirectory(state).GetLineage(result.GenerationFloor)
}

func TestLineageHasEachOwnGenerationAndNoneOfATestOfABackup(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		production := newSoleMemberInputs()
		own, foreign := []uint32{0}, []uint32{}
		for range rapid.IntRange(1, 5).Draw(t, "restore count") {
			var backups []cluster.Update
			for range rapid.IntRange(1, 3).Draw(t, "backup count") {
				backups = append(backups, production.backup)
				production.now = production.now.Add(time.Duration(rapid.IntRange(0, 48).Draw(t, "hours")) * time.Hour)
				channel := *production.backup.Channels[0]
				channel.Generation = findHighestGeneration(production.backup) + rapid.Uint32Range(1, 3000).Draw(t, "generation count")
				channel.CreatedAt, production.backup.Channels = production.now, []*cluster.Channel{&channel}
				own = append(own, channel.Generation)
			}
			backups = append(backups, production.backup)
			tested := production
			tested.backup = rapid.SampledFrom(backups).Draw(t, "tested backup")
			tested, _ = applyRestore(t, tested)

			var lineage cluster.Lineage
			production.backup = rapid.SampledFrom(backups).Draw(t, "restored backup")
			production, lineage = applyRestore(t, production)
			// A generation from the new floor on can be in a later lineage: see TestLineageOmitsATestWhoseFloorIsNearThatOfAnEarlierRestore.
			testedFloor := tested.members.LastRestore.GenerationFloor
			require.False(t, lineage.HasGeneration(testedFloor))
			if testedFloor < production.members.LastRestore.GenerationFloor {
				foreign = append(foreign, testedFloor)
			}
			for _, generation := range own {
				require.True(t, lineage.HasGeneration(generation), "generation %d in %v", generation, lineage)
			}
			for _, generation := range foreign {
				require.False(t, lineage.HasGeneration(generation), "generation %d in %v", generation, lineage)
			}
		}
	})
}

func TestLineageKeepsEarlierRestoresOfTheSameBackup(t *testing.T) {
	in := newSoleMemberInputs()
	var floors []uint32
	for range 4 {
		restored, lineage := applyRestore(t, in)
		for _, floor := range floors {
			require.True(t, lineage.HasGeneration(floor), "generation %d in %v", floor, lineage)
		}
		in.members, floors = restored.members, append(floors, restored.members.LastRestore.GenerationFloor)
	}
}

func TestLineageHasAllGenerationsBelowTheFloorOfAnEarlierRelease(t *testing.T) {
	inBackup, inMembersFile := newSoleMemberInputs(), newSoleMemberInputs()
	inBackup.backup.Settings = []cluster.Setting{registry.NewGenerationFloor(100_000, 2)}
	inMembersFile.members.ClusterID, inMembersFile.members.LastRestore.GenerationFloor = uint64(backupTime.UnixMicro()), 100_000
	for _, in := range []inputs{inBackup, inMembersFile} {
		_, lineage := applyRestore(t, in)
		require.Equal(t, cluster.Lineage{{End: 100_000 + minGenerationSkip}}, lineage)
	}
}

func TestLineageOmitsATestWhoseFloorIsNearThatOfAnEarlierRestore(t *testing.T) {
	original := newSoleMemberInputs()
	first, _ := applyRestore(t, original)
	original.now = original.now.Add(time.Hour)
	tested, _ := applyRestore(t, original)
	first.now = original.now.Add(time.Hour)
	second, _ := applyRestore(t, first)
	// Each input alone names the earlier restores.
	fromBackup, fromMembersFile := second, second
	fromBackup.members, fromMembersFile.backup = original.members, original.backup
	for _, in := range []inputs{fromBackup, fromMembersFile} {
		third, _ := applyRestore(t, in)
		isInLineage := func(writer inputs) bool {
			return newDirectory(third.backup).IsInLineage(writer.members.ClusterID, writer.members.LastRestore.GenerationFloor, third.members.LastRestore.GenerationFloor)
		}
		require.False(t, isInLineage(tested))
		for _, writer := range []inputs{original, first, second, third} {
			require.True(t, isInLineage(writer))
		}
	}
}
