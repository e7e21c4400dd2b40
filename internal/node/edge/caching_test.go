package edge

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/auth"
	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/node/service/servicetest"
)

// makePrivate makes the channel private, and returns a playback token.
func (f *fixture) makePrivate() string {
	f.cluster.PutChannel(cluster.Channel{ID: testChannel, Private: true, ReplicaSet: cluster.ReplicaSet{Generation: 1}})
	token, err := f.service.playbackKeys.SignGrant(testChannel, auth.Grant{Expiry: f.service.now().Add(time.Hour)})
	require.NoError(f.t, err)
	f.waitUntil("the channel is private", func() bool { return f.openChannel().view.Load().isPrivate })
	return token
}

func TestPrivateChannelIsNotCacheable(t *testing.T) {
	f := newFixture(t, servicetest.Options{})
	f.addHeader("Authorization", "Bearer "+f.makePrivate())
	last := f.putParts(10)
	paths := []string{fmt.Sprintf(reloadPath, "v0", last.Segment, last.PartInSegment)}
	for _, uri := range listURIs(f.get("%s", paths[0]).body) {
		paths = append(paths, "v0/"+uri)
	}
	for _, path := range paths {
		response := f.get("%s", path)
		require.Equal(t, http.StatusOK, response.status, path)
		assert.Equal(t, []string{"no-store"}, response.header.Values("Cache-Control"), path)
		assert.Empty(t, response.header.Get("X-Accel-Expires"), path)
	}
}

func TestCacheLifetimeEndsBeforeTheAgeLimits(t *testing.T) {
	f := newFixture(t, servicetest.Options{})
	last := f.putParts(23)
	assert.Equal(t, "max-age=1", f.get("audio/%d.m4s", last.Index).header.Get("Cache-Control"))
	reload := f.get(reloadPath, "audio", last.Segment, 0)
	assert.Equal(t, "max-age=0", reload.header.Get("Cache-Control"))
	lastSecond := f.timeline.Entries[5].CaptureTime.Add(5*time.Second).Unix() - 1
	assert.Equal(t, fmt.Sprint("@", lastSecond), reload.header.Get("X-Accel-Expires"), "nginx may serve the playlist until it lists a sample of 5 s")
	oldest := f.get("audio/%d.m4s", f.timeline.Entries[0].Index)
	require.Equal(t, http.StatusOK, oldest.status)
	assert.Equal(t, "no-store", oldest.header.Get("Cache-Control"))
}
