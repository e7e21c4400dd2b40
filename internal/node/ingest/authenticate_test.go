package ingest

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/sobel-market/livedge/client"
	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/node/registry"
)

func TestNodeWithAnOldRecordRefusesNoValidKey(t *testing.T) {
	const newKey = "the-key-that-replaces-the-first"
	f := newFixture(t)
	env := f.cluster.Node("a").Environment
	hosts := &Service{env: env, registry: registry.NewClient(env)}
	rotated := env.Directory.GetChannelRecord(testChannel)
	rotated.Revision, rotated.StreamKeyHash = rotated.Revision+1, cluster.HashStreamKey(newKey)
	for _, name := range replicaNames[1:] {
		f.cluster.Node(name).Directory.Apply(cluster.Update{Channels: []*cluster.Channel{&rotated}})
	}
	assert.NoError(t, hosts.authenticate(t.Context(), testChannel, newKey), "the other replicas have the record")
	assert.ErrorIs(t, hosts.authenticate(t.Context(), testChannel, testStreamKey), client.ErrUnauthorized)

	for _, name := range replicaNames[1:] {
		f.cluster.Stop(name)
	}
	assert.ErrorIs(t, hosts.authenticate(t.Context(), testChannel, "a-key-that-may-be-newer-still"), errNotReady)
	assert.ErrorIs(t, hosts.authenticate(t.Context(), "created-meanwhile", newKey), errNotReady)
}
