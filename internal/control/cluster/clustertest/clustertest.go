// Package clustertest generates the registry's structures for property tests.
package clustertest

import (
	"cmp"
	"encoding/json"
	"slices"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/sobel-market/livedge/internal/control/cluster"
)

// maxRevision leaves room for later entries.
const maxRevision = 1 << 62

var (
	names = rapid.StringMatching(`[A-Za-z0-9][A-Za-z0-9_-]{0,62}`)
	times = rapid.Custom(func(t *rapid.T) time.Time {
		if rapid.Bool().Draw(t, "is zero") {
			return time.Time{}
		}
		return time.Unix(0, rapid.Int64Min(0).Draw(t, "nanoseconds")).UTC()
	})
)

// drawList returns up to maxLength elements, or nil for none, which is what JSON gives for an omitted list.
func drawList[Element any](t *rapid.T, elements *rapid.Generator[Element], maxLength int) []Element {
	return append([]Element(nil), rapid.SliceOfN(elements, 0, maxLength).Draw(t, "list")...)
}

// DrawMembership returns one to eight nodes in the order of their names, with any value in each other field.
func DrawMembership(t *rapid.T) cluster.Membership {
	membership := cluster.Membership{
		ClusterID: rapid.Uint64().Draw(t, "cluster id"), Restore: rapid.Make[cluster.Restore]().Draw(t, "restore"),
		RoundTrips: drawList(t, rapid.Make[cluster.RoundTrip](), 4), RemovedNodes: drawList(t, names, 4), Endorsements: drawList(t, rapid.Make[cluster.Endorsement](), 2),
	}
	roles := rapid.SampledFrom([]cluster.Role{cluster.RoleRegional, cluster.RoleEdge, cluster.RoleController, cluster.RoleRegistry})
	for _, name := range slices.Sorted(slices.Values(rapid.SliceOfNDistinct(names, 1, 8, rapid.ID).Draw(t, "names"))) {
		node := rapid.Make[cluster.Node]().Draw(t, "node")
		node.Name, node.Role = name, roles.Draw(t, "role")
		membership.Nodes = append(membership.Nodes, node)
	}
	return membership
}

func drawReplicaSet(t *rapid.T) cluster.ReplicaSet {
	set := cluster.ReplicaSet{
		Generation: rapid.Uint32().Draw(t, "generation"), ReplicaVersion: rapid.Uint64().Draw(t, "version"), Replicas: drawList(t, names, 3),
		ProposedReplicas: drawList(t, names, 3), PreviousSession: rapid.Uint64().Draw(t, "session"), CreatedAt: times.Draw(t, "created at"),
		PreviousShowStartIndex: rapid.Uint64().Draw(t, "show start"), PreviousBacklogDelay: time.Duration(rapid.Int64().Draw(t, "backlog delay")),
	}
	if rapid.Bool().Draw(t, "has former replicas") {
		set.FormerReplicas = rapid.MapOfN(names, rapid.IntRange(0, 2), 1, 3).Draw(t, "former replicas")
	}
	return set
}

// DrawChannel returns a record at revision 0 with any value in each other field.
func DrawChannel(t *rapid.T) cluster.Channel {
	channel := cluster.Channel{
		ID: names.Draw(t, "id"), Region: names.Draw(t, "region"), StreamKeyHash: rapid.StringMatching(`([0-9a-f]{64})?`).Draw(t, "hash"),
		StreamKeySuspended: rapid.Bool().Draw(t, "suspended"), Private: rapid.Bool().Draw(t, "private"), RevokedSubjects: drawList(t, rapid.String(), 1000),
		AccessVersion: rapid.Uint64().Draw(t, "access version"), Ended: rapid.Bool().Draw(t, "ended"), EndedAt: times.Draw(t, "ended at"),
		IsEndedByRestore: rapid.Bool().Draw(t, "ended by restore"), IsPublicAccessSuspended: rapid.Bool().Draw(t, "public access suspended"), MinTokenClusterID: rapid.Uint64().Draw(t, "token cluster ID"),
		Deleted: rapid.Bool().Draw(t, "deleted"), IsDeleting: rapid.Bool().Draw(t, "deleting"), Budget: time.Duration(rapid.Int64().Draw(t, "budget")), Priority: rapid.Int().Draw(t, "priority"),
		ReplicaSet: drawReplicaSet(t), EarlierSets: drawList(t, rapid.Custom(drawReplicaSet), 3), FirstGeneration: rapid.Ptr(rapid.Uint32(), true).Draw(t, "first generation"),
	}
	channel.RecordingVersions = drawList(t, rapid.Custom(func(t *rapid.T) cluster.RecordingVersion {
		return cluster.RecordingVersion{From: times.Draw(t, "from"), To: times.Draw(t, "to"), Rendition: names.Draw(t, "rendition"), AbsentParts: names.Draw(t, "absent parts")}
	}), 2)
	if rapid.Bool().Draw(t, "has deletion") {
		channel.DeletedHistories = drawList(t, rapid.Custom(func(t *rapid.T) cluster.History {
			return cluster.History{FirstGeneration: rapid.Uint32().Draw(t, "first generation"), Sets: []cluster.ReplicaSet{drawReplicaSet(t)}}
		}), 2)
		channel.LastDeletion = &cluster.Deletion{Generation: rapid.Uint32().Draw(t, "generation"), Time: times.Draw(t, "deleted at"), Replicas: drawList(t, names, 3)}
	}
	return channel
}

// DrawSetting returns a setting at revision 0.
func DrawSetting(t *rapid.T) cluster.Setting {
	value, err := json.Marshal(rapid.MapOf(rapid.String(), rapid.String()).Draw(t, "value"))
	require.NoError(t, err)
	return cluster.Setting{Key: names.Draw(t, "key"), Value: value}
}

// DrawRegistry returns the whole content of a registry that has committed a change.
func DrawRegistry(t *rapid.T) cluster.Update {
	state := cluster.Update{Revision: rapid.Int64Range(2, maxRevision).Draw(t, "revision"), Membership: new(DrawMembership(t))}
	revisions := rapid.Int64Range(1, state.Revision)
	state.MembershipRevision = revisions.Draw(t, "membership revision")
	for _, channel := range rapid.SliceOfNDistinct(rapid.Custom(DrawChannel), 0, 4, func(channel cluster.Channel) string { return channel.ID }).Draw(t, "channels") {
		channel.Revision = revisions.Draw(t, "channel revision")
		state.Channels = append(state.Channels, &channel)
	}
	for _, setting := range rapid.SliceOfNDistinct(rapid.Custom(DrawSetting), 0, 3, func(setting cluster.Setting) string { return setting.Key }).Draw(t, "settings") {
		setting.Revision = revisions.Draw(t, "setting revision")
		state.Settings = append(state.Settings, setting)
	}
	return state
}

// RequireEqualRegistries compares two updates, whose channels and settings have no order.
func RequireEqualRegistries(t require.TestingT, expected, actual cluster.Update) {
	for _, state := range []*cluster.Update{&expected, &actual} {
		state.Channels = slices.SortedFunc(slices.Values(state.Channels), func(a, b *cluster.Channel) int { return cmp.Compare(a.ID, b.ID) })
		state.Settings = slices.SortedFunc(slices.Values(state.Settings), func(a, b cluster.Setting) int { return cmp.Compare(a.Key, b.Key) })
	}
	require.Equal(t, expected, actual)
}
