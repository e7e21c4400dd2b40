package restore

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/node/registry"
)

const (
	// minGenerationSkip exceeds the 17,407 generations that a restore by an earlier release could skip.
	minGenerationSkip = 18 << 10
	// skipPerLogAge scales the part of the skip that grows with the backup's age.
	skipPerLogAge = 8 << 10
	// maxGenerationFloor leaves 65,536 generations with part indexes below 2^53, which JavaScript needs.
	maxGenerationFloor = 1<<21 - 1<<16
)

// earliestBackupTime stands for the time of a backup without channels.
var earliestBackupTime = time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC)

// inputs are the arguments of buildPlan.
type inputs struct {
	backup  cluster.Update
	members cluster.MembersFile
	// isBackupADirectory is true if backup is the saved directory of a regional node.
	isBackupADirectory bool
	// survivors are the saved directories of regional nodes, including those that earlier restores have replaced.
	survivors      []cluster.Update
	keepStreamKeys bool
	now            time.Time
}

// Result describes a restored registry. Its lists are sorted.
type Result struct {
	ClusterID       uint64
	GenerationFloor uint32
	Lineage         cluster.Lineage
	AncestorIDs     []uint64
	// LastChannelChange is the latest cluster time in the backup, or zero. The backup was taken after it.
	LastChannelChange time.Time
	// Channels has the IDs of all restored channels, and SuspendedChannels those whose stream key is suspended.
	Channels, SuspendedChannels []string
	// SuspendsViewers reports that public channels are private until they get a stream key, and that earlier playback tokens are void.
	SuspendsViewers bool
	// MovedNodes have another address than in the backup. AddedNodes and RemovedNodes are in
	// only the members file or only the backup. FormerNodes are in the file, but the backup has their removal.
	MovedNodes, AddedNodes, RemovedNodes, FormerNodes []string
	// StrandedChannels have fewer than two current replicas among the members.
	StrandedChannels []string
	// HasRegionalDirectory reports that a regional node's directory was read, and HasNewerDirectory that one was newer than the backup.
	// DroppedChannels are only in that directory, and UndeletedChannels are deleted in it.
	HasRegionalDirectory, HasNewerDirectory bool
	DroppedChannels, UndeletedChannels      []string
	// RestoredLogs has the path of each member's restored log.
	RestoredLogs []string
}

func newDirectory(update cluster.Update) *cluster.Directory {
	state := cluster.NewDirectory(cluster.Membership{})
	state.Apply(update)
	return state
}

// compareRestores orders two copies of the registry by their last restore. Revisions are comparable only between restores.
func compareRestores(a, b cluster.Update) int {
	return cmp.Or(cmp.Compare(a.GetClusterID(), b.GetClusterID()), cmp.Compare(a.Membership.RestoreID, b.Membership.RestoreID))
}

// compareStates orders two copies of the registry by age.
func compareStates(a, b cluster.Update) int {
	return cmp.Or(compareRestores(a, b), cmp.Compare(a.Revision, b.Revision))
}

// buildPlan returns the whole registry of the restored cluster.
func buildPlan(in inputs) (cluster.Update, *Result, error) {
	result := &Result{LastChannelChange: findLastChange(in.backup), HasRegionalDirectory: len(in.survivors) > 0}
	membership, err := buildMembership(in.backup.Membership, in.members.Membership, result)
	if err != nil {
		return cluster.Update{}, nil, err
	}
	states := append([]cluster.Update{in.backup}, in.survivors...)
	newest := slices.MaxFunc(states, compareStates)
	result.HasNewerDirectory = compareStates(newest, in.backup) > 0
	result.ClusterID = max(uint64(max(in.now.UnixMicro(), 0)), max(in.members.ClusterID, newest.GetClusterID(), newest.Membership.RestoreID)+1)
	membership.ClusterID = result.ClusterID
	if result.GenerationFloor, err = selectGenerationFloor(in); err != nil {
		return cluster.Update{}, nil, err
	}
	result.Lineage, result.AncestorIDs = buildLineage(in), listAncestorIDs(in)

	// Revision 1 is a members file. A record can be ahead of its directory's revision.
	revision := max(in.backup.Revision, in.backup.MembershipRevision, 1) + 1
	state := newDirectory(cluster.Update{Settings: in.backup.Settings})
	members, records := cluster.NewMembers(membership), collectRecords(states)
	// A directory that is as new as the backup tells which access has been withdrawn since.
	result.SuspendsViewers = !in.keepStreamKeys && !in.isBackupADirectory &&
		!slices.ContainsFunc(in.survivors, func(survivor cluster.Update) bool { return compareStates(survivor, in.backup) >= 0 })
	channels := map[string]*cluster.Channel{}
	for _, original := range in.backup.Channels {
		channel := *original
		revision = max(revision, channel.Revision+1)
		if channels[channel.ID] = &channel; channel.Deleted {
			continue
		}
		copies := records[channel.ID]
		for _, record := range copies {
			if compareRecords(record, recordCopy{original, &in.backup}) > 0 {
				mergeWithdrawals(&channel, record.Channel)
				mergeRecordingVersions(&channel, record.Channel)
			}
		}
		if latest := copies[len(copies)-1]; latest.AppearsDeleted() && !channel.IsDeleting || latest.GetFirstGeneration() != channel.GetFirstGeneration() {
			closeDeletedChannel(&channel, latest.Channel, result.ClusterID, in.now)
			result.UndeletedChannels = append(result.UndeletedChannels, channel.ID)
		} else {
			mergeEnd(&channel, latest.Channel)
		}
		mergeReplicaSets(&channel, copies, members)
		raiseReplicaVersions(&channel, result.GenerationFloor)
		channel.StreamKeySuspended = channel.StreamKeySuspended || !in.keepStreamKeys && channel.StreamKeyHash != ""
		if result.SuspendsViewers {
			suspendViewerAccess(&channel, result.ClusterID)
		}
		result.addChannel(&channel, members)
	}
	for id, copies := range records {
		if latest := copies[len(copies)-1]; compareStates(*latest.state, in.backup) != 0 && (channels[id] == nil || channels[id].Deleted) {
			if tombstone := buildTombstone(latest.Channel, in.now); tombstone != nil {
				tombstone.Revision, channels[id] = revision, tombstone
			}
		}
	}
	state.Apply(cluster.Update{
		Revision: revision, Membership: &membership, MembershipRevision: revision,
		Channels: slices.SortedFunc(maps.Values(channels), func(a, b *cluster.Channel) int {
			return cmp.Or(cmp.Compare(a.Revision, b.Revision), cmp.Compare(a.ID, b.ID))
		}),
		Settings: []cluster.Setting{
			registry.NewGenerationFloor(result.GenerationFloor, revision),
			cluster.NewLineageSetting(result.Lineage, revision), cluster.NewAncestorIDsSetting(result.AncestorIDs, revision),
		},
	})
	if revoked := newDirectory(cluster.Update{Settings: newest.Settings}).FindSetting(cluster.RevokedSecretsSettingKey); revoked.Value != nil {
		revoked.Revision = revision
		state.Apply(cluster.Update{Settings: []cluster.Setting{revoked}})
	}
	for _, channel := range newest.Channels {
		if _, isRestored := state.FindChannel(channel.ID); !isRestored && !channel.AppearsDeleted() {
			result.DroppedChannels = append(result.DroppedChannels, channel.ID)
		}
	}
	for _, ids := range [][]string{result.Channels, result.SuspendedChannels, result.StrandedChannels, result.DroppedChannels, result.UndeletedChannels} {
		slices.Sort(ids)
	}
	return state.ChangesSince(0), result, nil
}

// buildRecord returns the members file's record of r, a restore of the backup whose SHA-256 is digest.
func (r *Result) buildRecord(digest string) cluster.RestoreRecord {
	return cluster.RestoreRecord{BackupSHA256: digest, GenerationFloor: r.GenerationFloor, Lineage: r.Lineage, AncestorIDs: r.AncestorIDs}
}

func (r *Result) addChannel(channel *cluster.Channel, members *cluster.Members) {
	r.Channels = append(r.Channels, channel.ID)
	if channel.StreamKeySuspended {
		r.SuspendedChannels = append(r.SuspendedChannels, channel.ID)
	}
	if isStranded(&channel.ReplicaSet, members) {
		r.StrandedChannels = append(r.StrandedChannels, channel.ID)
	}
}

// buildMembership returns the nodes of listed, the members file, apart from those that backup has
// removed. A node keeps its capacity, drain and public URL from backup.
func buildMembership(backup *cluster.Membership, listed cluster.Membership, result *Result) (cluster.Membership, error) {
	before, after := cluster.NewMembers(*backup), cluster.NewMembers(listed)
	membership := cluster.Membership{RoundTrips: slices.Clone(backup.RoundTrips), RemovedNodes: slices.Clone(backup.RemovedNodes)}
	for _, node := range after.Nodes {
		registered, isRegistered := before.FindNode(node.Name)
		switch {
		case before.IsRemoved(node.Name):
			result.FormerNodes = append(result.FormerNodes, node.Name)
			continue
		case !isRegistered:
			result.AddedNodes = append(result.AddedNodes, node.Name)
		// Replica sets rely on the regions of regional nodes.
		case registered.Role != node.Role || node.Role == cluster.RoleRegional && (registered.Region != node.Region || registered.Site != node.Site):
			return membership, fmt.Errorf("node %s is %s in site %s of region %s in the backup, but %s in site %s of region %s in the members file",
				node.Name, registered.Role, registered.Site, registered.Region, node.Role, node.Site, node.Region)
		case registered.PeerAddress == node.PeerAddress:
			registered.Region, registered.Site = node.Region, node.Site
			node = registered
		default:
			node.Capacity, node.Draining, node.PublicURL = registered.Capacity, registered.Draining, cmp.Or(node.PublicURL, registered.PublicURL)
			result.MovedNodes = append(result.MovedNodes, node.Name)
		}
		membership.Nodes = append(membership.Nodes, node)
	}
	for _, node := range before.Nodes {
		if _, isListed := after.FindNode(node.Name); !isListed {
			result.RemovedNodes = append(result.RemovedNodes, node.Name)
		}
	}
	membership.RemovedNodes = append(membership.RemovedNodes, result.RemovedNodes...)
	divideSiteLimits(&membership, before, after)
	// Members.RoundTrip takes the last element for a pair, so those of the backup come last.
	membership.RoundTrips = slices.Concat(slices.DeleteFunc(slices.Clone(listed.RoundTrips), func(roundTrip cluster.RoundTrip) bool {
		return slices.Contains(before.Regions(), roundTrip.From) && slices.Contains(before.Regions(), roundTrip.To)
	}), membership.RoundTrips)
	switch {
	case len(result.AddedNodes) == len(membership.Nodes):
		return membership, errors.New("the backup is of another cluster: the members file has none of its nodes")
	case len(cluster.NewMembers(membership).WithRole(cluster.RoleRegistry)) == 0:
		return membership, errors.New("the members file has no registry node that the backup has not removed: add one to the topology")
	}
	return membership, nil
}

// divideSiteLimits corrects the shares in each site whose edges differ between the backup, before, and the members file, after.
// The limits of the file describe its nodes, so they take precedence.
func divideSiteLimits(membership *cluster.Membership, before, after *cluster.Members) {
	isDivided := map[string]bool{}
	for _, edge := range after.WithRole(cluster.RoleEdge) {
		if isDivided[edge.Site] {
			continue
		}
		isDivided[edge.Site] = true
		hasSameName := func(a, b cluster.Node) bool { return a.Name == b.Name }
		if !slices.EqualFunc(before.InSite(cluster.RoleEdge, edge.Site), after.InSite(cluster.RoleEdge, edge.Site), hasSameName) {
			membership.DivideSiteLimits(edge.Site, before.SumSiteLimits(edge.Site))
			membership.DivideSiteLimits(edge.Site, after.SumSiteLimits(edge.Site))
		}
	}
}

// findLastChange returns the latest cluster time in state, or zero.
func findLastChange(state cluster.Update) time.Time {
	times := []time.Time{{}}
	for _, channel := range state.Channels {
		if times = append(times, channel.CreatedAt, channel.EndedAt); channel.LastDeletion != nil {
			times = append(times, channel.LastDeletion.Time)
		}
	}
	return slices.MaxFunc(times, time.Time.Compare)
}

// selectGenerationFloor returns a generation above all that may have been started: after the backup, after
// each surviving directory and after the previous restore.
func selectGenerationFloor(in inputs) (uint32, error) {
	var floor uint64
	if in.members.ClusterID != 0 {
		floor = skipGenerations(in.members.LastRestore.GenerationFloor, in.now.Sub(time.UnixMicro(int64(in.members.ClusterID))))
	}
	for _, state := range append([]cluster.Update{in.backup}, in.survivors...) {
		changedAt := slices.MaxFunc([]time.Time{findLastChange(state), time.UnixMicro(int64(state.GetClusterID())), earliestBackupTime}, time.Time.Compare)
		floor = max(floor, skipGenerations(findHighestGeneration(state), in.now.Sub(changedAt)))
	}
	if floor > maxGenerationFloor {
		return 0, fmt.Errorf("the generation floor %d would exceed %d, the limit for the part indexes of players: create a new cluster", floor, maxGenerationFloor)
	}
	return uint32(floor), nil
}

// skipGenerations returns a generation above those that can have followed generation within age. It rises with age, so that
// the clock orders two restores that know nothing of each other. A linear rise would exhaust the generations.
func skipGenerations(generation uint32, age time.Duration) uint64 {
	return uint64(generation) + minGenerationSkip + uint64(skipPerLogAge*math.Log1p(max(age, 0).Hours()))
}
