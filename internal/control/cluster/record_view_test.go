package cluster_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
)

func TestRecordViewFollowsEachChange(t *testing.T) {
	directory := cluster.NewDirectory(cluster.Membership{})
	view := directory.ViewRecord("show")
	_, found := view.FindChannel()
	require.False(t, found)
	for _, record := range []cluster.Channel{{ID: "show", Revision: 1}, {ID: "show", Revision: 2, AccessVersion: 1}, {ID: "show", Revision: 3, Deleted: true}} {
		// A record from a replica leaves the directory's revision as it is.
		directory.Apply(cluster.Update{Channels: []*cluster.Channel{&record}})
		require.Equal(t, directory.GetChannelRecord("show"), *view.GetRecord())
		_, found = view.FindChannel()
		require.Equal(t, !record.Deleted, found)
	}
}
