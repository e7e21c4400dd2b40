package edge

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/auth"
	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/node/service/servicetest"
)

func TestEdgeRefusesTheTokenOfADeletedChannel(t *testing.T) {
	f := newFixture(t, servicetest.Options{})
	f.putParts(5)
	entry, now := f.putNextGeneration(), f.service.now()
	f.cluster.PutChannel(cluster.Channel{
		ID: testChannel, Private: true, ReplicaSet: cluster.ReplicaSet{Generation: 2}, LastDeletion: &cluster.Deletion{Generation: 1, Time: now.Add(-time.Minute)},
	})
	f.waitUntil("the entry is published", func() bool { return f.openChannel().view.Load().find(entry.Index) != nil })
	for _, test := range []struct {
		grant    auth.Grant
		expected int
	}{
		{auth.Grant{}, http.StatusUnauthorized},
		{auth.Grant{Generation: 1}, http.StatusUnauthorized},
		{auth.Grant{Generation: 2}, http.StatusOK},
	} {
		test.grant.Expiry = now.Add(time.Hour)
		token, err := f.service.playbackKeys.SignGrant(testChannel, test.grant)
		require.NoError(t, err)
		response := f.get("audio/%d.m4s?token=%s", entry.Index, token)
		require.Equal(t, test.expected, response.status, "grant %+v: %s", test.grant, response.body)
	}
}
