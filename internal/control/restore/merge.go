package restore

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/control/cluster"
)

// versionFloorShift puts the generation floor above the sum of all earlier floors and a set's changes, and below 2^53.
const versionFloorShift = 31

// recordCopy is one registry copy's record of a channel.
type recordCopy struct {
	*cluster.Channel
	// state is that copy of the registry.
	state *cluster.Update
}

// compareRecords orders two records of one channel ID by age. A record can be ahead of its directory's revision.
func compareRecords(a, b recordCopy) int {
	return cmp.Or(compareRestores(*a.state, *b.state), cmp.Compare(a.Revision, b.Revision))
}

// collectRecords returns the records of states by channel ID, oldest first.
func collectRecords(states []cluster.Update) map[string][]recordCopy {
	records := map[string][]recordCopy{}
	for index, state := range states {
		for _, channel := range state.Channels {
			records[channel.ID] = append(records[channel.ID], recordCopy{channel, &states[index]})
		}
	}
	for id, copies := range records {
		slices.SortStableFunc(copies, compareRecords)
		records[id] = slices.CompactFunc(copies, func(a, b recordCopy) bool { return compareRecords(a, b) == 0 })
	}
	return records
}

// mergeReplicaSets gives channel every generation that one of copies lists for it, with the set of the newest such copy.
// No copy has them all: retention drops a generation whose parts a backup has, and a restore drops those after its backup.
func mergeReplicaSets(channel *cluster.Channel, copies []recordCopy, members *cluster.Members) {
	firstGeneration, sets := channel.GetFirstGeneration(), map[uint32]cluster.ReplicaSet{}
	var newestSets []cluster.ReplicaSet
	for _, record := range copies {
		for _, history := range record.ListHistories() {
			if history.FirstGeneration != firstGeneration {
				continue
			}
			newestSets = history.Sets
			for _, set := range history.Sets {
				sets[set.Generation] = set
			}
		}
	}
	generations := slices.Sorted(maps.Keys(sets))
	channel.ReplicaSet, channel.EarlierSets, channel.FirstGeneration = sets[generations[len(generations)-1]], nil, nil
	for _, generation := range generations[:len(generations)-1] {
		set := sets[generation]
		// No drain has moved a set that the record no longer had. The present replicas search the regional nodes for its history.
		if isStranded(&set, members) && !slices.ContainsFunc(newestSets, func(listed cluster.ReplicaSet) bool { return listed.Generation == generation }) {
			set.Replicas, set.ProposedReplicas, set.FormerReplicas = channel.Replicas, nil, nil
		}
		channel.EarlierSets = append(channel.EarlierSets, set)
	}
	if generations[0] != firstGeneration {
		channel.FirstGeneration = &firstGeneration
	}
}

// isStranded reports whether fewer than two replicas of set are members.
func isStranded(set *cluster.ReplicaSet, members *cluster.Members) bool {
	isMissing := func(name string) bool { _, isMember := members.FindNode(name); return !isMember }
	return len(slices.DeleteFunc(slices.Clone(set.Replicas), isMissing)) < 2
}

// mergeWithdrawals gives channel the withdrawals of viewers' access in newer.
func mergeWithdrawals(channel, newer *cluster.Channel) {
	if newer.Private && (!channel.Private || channel.IsPublicAccessSuspended) {
		channel.Private, channel.IsPublicAccessSuspended = true, newer.IsPublicAccessSuspended
	}
	channel.AccessVersion, channel.MinTokenClusterID = max(channel.AccessVersion, newer.AccessVersion), max(channel.MinTokenClusterID, newer.MinTokenClusterID)
	channel.RevokedSubjects = slices.Compact(slices.Sorted(slices.Values(slices.Concat(channel.RevokedSubjects, newer.RevokedSubjects))))
}

// mergeRecordingVersions gives channel the RecordingVersions of newer, unless that is another channel with the
// same ID, or has none. A deletion and a node of 5237dcef both drop them.
func mergeRecordingVersions(channel, newer *cluster.Channel) {
	if len(newer.RecordingVersions) > 0 && newer.GetFirstGeneration() == channel.GetFirstGeneration() {
		channel.RecordingVersions = newer.RecordingVersions
	}
}

// mergeEnd gives channel the end in newer. It reopens no channel.
func mergeEnd(channel, newer *cluster.Channel) {
	if newer.Ended && (!channel.Ended || channel.IsEndedByRestore) {
		channel.Ended, channel.IsEndedByRestore = true, newer.IsEndedByRestore
	}
	if newer.EndedAt.After(channel.EndedAt) {
		channel.EndedAt = newer.EndedAt
	}
}

// closeDeletedChannel makes channel, which newer shows to be deleted, accept no host and no viewer without a token of the cluster with clusterID.
// It does not stay deleted, because a restore is the only way to get the recordings back after a mistaken deletion.
func closeDeletedChannel(channel, newer *cluster.Channel, clusterID uint64, now time.Time) {
	end := cluster.Channel{Ended: true, IsEndedByRestore: true, EndedAt: now.UTC()}
	if newer.LastDeletion != nil {
		end.EndedAt = newer.LastDeletion.Time
	}
	mergeEnd(channel, &end)
	channel.SetPrivate(true)
	channel.StreamKeySuspended, channel.MinTokenClusterID = channel.StreamKeyHash != "", clusterID
}

// suspendViewerAccess admits to channel, whose withdrawals since the backup are unknown, only the viewers with a token of the cluster with clusterID.
func suspendViewerAccess(channel *cluster.Channel, clusterID uint64) {
	channel.IsPublicAccessSuspended = channel.IsPublicAccessSuspended || !channel.Private
	channel.Private, channel.MinTokenClusterID = true, clusterID
}

// buildTombstone returns the record of an ID that has no channel after the restore, or nil if latest, its newest record, knows of no deletion.
// The next channel with the ID then refuses the tokens of the deleted ones.
func buildTombstone(latest *cluster.Channel, now time.Time) *cluster.Channel {
	tombstone := *latest
	switch deletion := latest.LastDeletion; {
	case latest.Deleted:
	case latest.IsDeleting:
		tombstone.Deleted, tombstone.IsDeleting = true, false
		tombstone.LastDeletion = &cluster.Deletion{Generation: latest.Generation, Time: now.UTC(), Replicas: latest.Replicas}
	case deletion != nil:
		tombstone = cluster.Channel{ID: latest.ID, Deleted: true, LastDeletion: deletion, DeletedHistories: latest.DeletedHistories}
		tombstone.Generation, tombstone.Replicas = deletion.Generation, deletion.Replicas
	default:
		return nil
	}
	return &tombstone
}

// raiseReplicaVersions puts each set of channel above the versions that a surviving disk may have seen, because
// such a disk refuses an earlier set. The replicas of a set that is newer than their disks search every regional node for its history.
func raiseReplicaVersions(channel *cluster.Channel, floor uint32) {
	channel.ReplicaVersion = raiseVersion(channel.ReplicaVersion, floor)
	for index := range channel.EarlierSets {
		channel.EarlierSets[index].ReplicaVersion = raiseVersion(channel.EarlierSets[index].ReplicaVersion, floor)
	}
}

// raiseVersion returns a version whose high bits are floor, which each restore raises. The low
// bits count replacements. They rise by floor, so that no replica takes the set for the successor of its own.
func raiseVersion(version uint64, floor uint32) uint64 {
	return uint64(floor)<<versionFloorShift | (version+uint64(floor))%(1<<(versionFloorShift-1))
}
