package edge

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/auth"
	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/node/service/servicetest"
)

func TestPartsFromBeforeAChannelWasMadePublicNeedAToken(t *testing.T) {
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
}

// putPartsWithAccess changes the channel's record, and delivers count entries with its version. Each has an event that names it.
func (f *fixture) putPartsWithAccess(version uint64, isPrivate bool, count int) (last *media.IndexEntry) {
	f.cluster.PutChannel(cluster.Channel{ID: testChannel, Private: isPrivate, AccessVersion: version, ReplicaSet: cluster.ReplicaSet{Generation: 1}})
	f.waitUntil("the view has the record", func() bool { return f.openChannel().view.Load().accessVersion == version })
	for range count {
		last = f.timeline.Next()
		last.AccessVersion = version
		last.Events = []media.Event{{ID: fmt.Sprintf("version-%d-index-%d", version, last.Index), Type: "bid", Time: last.Start, Data: []byte("{}")}}
		f.putVideo(f.putEntry(last))
	}
	return last
}

func TestResponseThatLosesItsTokenIsNotSettledInThePublicView(t *testing.T) {
	f := newFixture(t, servicetest.Options{})
	f.putPartsWithAccess(1, true, 7)
	f.putPartsWithAccess(2, false, 1)
	current := f.openChannel().view.Load()
	require.Empty(t, current.public.window)
	require.NotEqual(t, current.serial, current.public.serial, "a response that is settled in one view would skip the checks of the other")
}

func TestRequestThatBeganOnAColdChannelReloadsNoPrivateTime(t *testing.T) {
	f := newFixture(t, servicetest.Options{})
	cold := f.openChannel().view.Load()
	f.putPartsWithAccess(1, true, 7)
	f.putPartsWithAccess(2, false, 9)
	reloaded := f.openChannel().reloadView(cold)
	require.False(t, slices.ContainsFunc(reloaded.window, reloaded.isFromPrivateTime))
}

func TestOnlyViewersWithATokenAreListedAChannelsPrivateTime(t *testing.T) {
	f := newFixture(t, servicetest.Options{})
	token, err := f.service.playbackKeys.SignGrant(testChannel, auth.Grant{Expiry: f.service.now().Add(time.Hour)})
	require.NoError(t, err)
	lastPrivate := f.putPartsWithAccess(1, true, 7)
	f.putPartsWithAccess(2, false, 0)
	waiting := f.openPush("push?tracks=audio&delay=5000")
	last := f.putPartsWithAccess(2, false, 9)
	// The entries 7 to 9 are in a segment that began in the private time.
	waiting.expect("entry 10", "init audio", "audio 10", "entry 11")
	f.openPush("push?tracks=audio&from=%d", lastPrivate.Index).expect("gap index 6-10 expired", "entry 10")
	f.openPush("push?tracks=audio&from=%d&token=%s", lastPrivate.Index, token).expect("entry 6", "init audio", "audio 6", "entry 7")

	// Each kind of viewer follows the other, since playlists are cached.
	for range 2 {
		for _, track := range []string{"audio", "v0"} {
			withToken := f.get(reloadPath+"&token=%s", track, last.Segment, last.PartInSegment, token)
			require.Contains(t, withToken.body, "version-1-")
			require.Equal(t, "no-store", withToken.header.Get("Cache-Control"))
			playlist := f.get(reloadPath, track, last.Segment, last.PartInSegment).body
			require.Contains(t, playlist, "version-2-")
			require.NotContains(t, playlist, "version-1-")
			for _, uri := range listURIs(playlist) {
				require.Equal(t, http.StatusOK, f.get("%s/%s", track, uri).status, uri)
			}
		}
	}
	for _, path := range []string{fmt.Sprintf("v0/%d.m4s", lastPrivate.Index), fmt.Sprintf("audio/s%d.m4s", lastPrivate.Segment)} {
		require.Equal(t, http.StatusUnauthorized, f.get("%s", path).status, path)
		require.Equal(t, http.StatusUnauthorized, f.get("%s?token=invalid", path).status, path)
		withToken := f.get("%s?token=%s", path, token)
		require.Equal(t, http.StatusOK, withToken.status, path)
		require.Equal(t, "no-store", withToken.header.Get("Cache-Control"), path)
	}

	f.putPartsWithAccess(2, false, 30)
	require.Nil(t, f.openChannel().view.Load().public, "the restriction ends when the private time has expired")
}
