package edge

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/node/service/servicetest"
	"github.com/sobel-market/livedge/internal/testbed/knownbug"
)

func TestPartsFromBeforeAChannelWasMadePublicNeedAToken(t *testing.T) {
	knownbug.ExpectFailure(t, "SEC-17", func(t *testing.T) {
		f := newFixture(t, servicetest.Options{})
		putVersion := func(version uint64, isPrivate bool) (index uint64) {
			f.cluster.PutChannel(cluster.Channel{ID: testChannel, Private: isPrivate, AccessVersion: version, ReplicaSet: cluster.ReplicaSet{Generation: 1}})
			f.waitUntil("the channel has the record", func() bool { return f.openChannel().record.Load().AccessVersion == version })
			entry := f.timeline.Next()
			entry.AccessVersion = version
			return f.putEntry(entry).Index
		}
		privateIndex := putVersion(1, true)
		require.Equal(t, http.StatusUnauthorized, f.get("audio/%d.m4s", privateIndex).status)
		publicIndex := putVersion(2, false)
		require.Equal(t, http.StatusOK, f.get("audio/%d.m4s", publicIndex).status)
		require.NotEqual(t, http.StatusOK, f.get("audio/%d.m4s", privateIndex).status, "a part of the private time")
	})
}
