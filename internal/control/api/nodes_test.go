package api

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/node/service"
)

// A node with a count of 0 may be removed, so every stored copy must count.
func TestReplicaCountsIncludeEarlierGenerations(t *testing.T) {
	directory := cluster.NewDirectory(cluster.Membership{})
	directory.Apply(cluster.Update{Revision: 2, Channels: []*cluster.Channel{
		{ID: "ch0", Revision: 1, ReplicaSet: cluster.ReplicaSet{Replicas: []string{"a"}, ProposedReplicas: []string{"a", "b"}}, EarlierSets: []cluster.ReplicaSet{{Replicas: []string{"a", "c"}}}},
		{ID: "ch1", Revision: 2, Deleted: true, ReplicaSet: cluster.ReplicaSet{Replicas: []string{"d"}}},
	}})
	server := &Server{env: &service.Environment{Directory: directory}}
	require.Equal(t, map[string]int{"a": 1, "b": 1, "c": 1}, server.countReplicas())
}
