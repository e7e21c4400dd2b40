package ingest

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/sobel-market/livedge/client"
	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/ingest/browser"
	"github.com/sobel-market/livedge/internal/ingest/source"
	"github.com/sobel-market/livedge/internal/media"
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

func TestNodeWithAnOldRecordAcceptsNoReplacedKey(t *testing.T) {
	for name, call := range map[string]func(*testing.T, *Service) error{
		"status": func(t *testing.T, hosts *Service) error {
			// The node is the origin, so it needs no other node for the show's state.
			hosts.retainChannel(testChannel).show = &show{lastSaved: &media.IndexEntry{}, events: &eventLog{}, worker: &originWorker{}}
			_, err := (&sellerStatus{Service: hosts}).getStatus(t.Context(), browser.StatusRequest{Channel: testChannel, StreamKey: testStreamKey})
			return err
		},
		"encoder": func(t *testing.T, hosts *Service) error {
			_, err := hosts.authorizeEncoder(t.Context(), source.Request{Channel: testChannel, StreamKey: testStreamKey})
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			env := f.cluster.Node("a").Environment
			hosts := &Service{env: env, registry: registry.NewClient(env), channels: map[string]*channel{}}
			original := env.Directory.GetChannelRecord(testChannel)
			assert.NoError(t, call(t, hosts))

			rotated := original
			rotated.Revision, rotated.StreamKeyHash = rotated.Revision+1, cluster.HashStreamKey("the-key-that-replaces-the-first")
			for _, name := range replicaNames[1:] {
				f.cluster.Node(name).Directory.Apply(cluster.Update{Channels: []*cluster.Channel{&rotated}})
			}
			assert.ErrorIs(t, call(t, hosts), client.ErrUnauthorized)

			original.Revision += 2
			env.Directory.Apply(cluster.Update{Channels: []*cluster.Channel{&original}})
			for _, name := range replicaNames[1:] {
				f.cluster.Stop(name)
			}
			assert.ErrorIs(t, call(t, hosts), errNotReady, "a node that is cut off cannot know")
		})
	}
}
