package edge

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/cluster"
	"github.com/sobel-market/livedge/internal/node/service/servicetest"
	"github.com/sobel-market/livedge/internal/protocol/hls"
	"github.com/sobel-market/livedge/internal/protocol/push"
)

// newThreeSiteFixture returns the edge of site a. Site b is in its region, and site c is not.
func newThreeSiteFixture(t *testing.T, capacities [3]int) *fixture {
	var nodes []cluster.Node
	for index, region := range []string{"west", "west", "east"} {
		site := string(rune('a' + index))
		nodes = append(nodes, cluster.Node{Name: "edge-" + site, Role: cluster.RoleEdge, Region: region, Site: site, Capacity: cluster.Capacity{Viewers: capacities[index]}})
	}
	return newFixture(t, servicetest.Options{Nodes: nodes})
}

func (f *fixture) findURL(name string) string { return f.cluster.Node(name).Self.HTTPURL }

func TestSession(t *testing.T) {
	f := newThreeSiteFixture(t, [3]int{})
	last := f.putParts(8)
	var session push.Session
	require.NoError(t, json.Unmarshal([]byte(f.get("session").body), &session))
	assert.Equal(t, &push.Position{
		Index: last.Index, Segment: last.Segment, PartInSegment: 2, CaptureTimeMicroseconds: last.CaptureTime.UnixMicro(),
		KeyframeIndex: last.Index - 2, KeyframeInterval: 5,
	}, session.Position)
	assert.Len(t, session.Tracks, 4)
	assert.Equal(t, f.formatURL("push"), session.PushURL)
	assert.Equal(t, []push.Edge{
		{Node: "edge-b", Site: "b", Region: "west", URL: f.findURL("edge-b")},
		{Node: "edge-c", Site: "c", Region: "east", URL: f.findURL("edge-c")},
	}, session.Alternates)
}

func TestSaturatedNodeIsFullWithoutAStatedCapacity(t *testing.T) {
	const milliseconds = time.Millisecond
	f := newFixture(t, servicetest.Options{})
	f.putParts(1)
	for name, test := range map[string]struct {
		pass, cpuTime   time.Duration
		passCount       int
		expectedRefusal string
	}{
		"busy without lag":          {190 * milliseconds, 2000 * milliseconds, 10, ""},
		"one lagging pass":          {400 * milliseconds, 2000 * milliseconds, 1, ""},
		"lag behind other programs": {300 * milliseconds, 1000 * milliseconds, 3, ""},
		"saturated":                 {300 * milliseconds, 1900 * milliseconds, 3, "full"},
	} {
		for range test.passCount {
			f.service.saturation.observePass(test.pass)
		}
		f.service.saturation.update(time.Second, test.cpuTime, 2)
		assert.Equal(t, test.expectedRefusal, f.get("session").header.Get(push.HeaderRefusal), name)
		assert.Equal(t, http.StatusOK, f.get("session?from=1").status, name)
		f.service.saturation.update(time.Second, test.cpuTime, 2)
		assert.Equal(t, http.StatusOK, f.get("session").status, "after the lag: %s", name)
	}
}

func TestFullNodeRedirectsWithinItsNeighborsVacancy(t *testing.T) {
	f := newThreeSiteFixture(t, [3]int{1, 4, 6})
	startEdge(t, f.cluster, "edge-b")
	startEdge(t, f.cluster, "edge-c")
	last := f.putParts(1)
	viewer := f.openPush("push?tracks=audio")
	viewer.expect("entry 0", "init audio", "audio 0")

	response := f.get("session?a=b")
	assert.Equal(t, http.StatusTemporaryRedirect, response.status)
	assert.Equal(t, "full", response.header.Get(push.HeaderRefusal))
	assert.Equal(t, f.findURL("edge-b")+"/live/ch0/session?a=b&redirects=1", response.header.Get("Location"))
	response = f.get("index.m3u8?redirects=2")
	assert.Equal(t, http.StatusServiceUnavailable, response.status)
	assert.NotEmpty(t, response.header.Get("Retry-After"))

	// A separate admission has no periodic survey that would renew the quotas.
	admission := &admission{service: f.service}
	admission.surveyNeighbors(t.Context())
	assert.Nil(t, admission.tiers, "a node without joins asks nobody")
	admission.lastJoin.renew(f.service.now())
	f.waitUntil("both neighbors answer", func() bool {
		admission.surveyNeighbors(t.Context())
		return admission.tiers[1][0].hasAnswered && admission.tiers[2][0].hasAnswered
	})
	var sites string
	for node, found := admission.takeRedirectTarget(true); found; node, found = admission.takeRedirectTarget(true) {
		sites += node.Site
	}
	assert.Equal(t, "bbccc", sites, "half of each vacancy, nearest first")

	f.openPush("push?tracks=audio&from=%d", last.Index).expect("entry 0")
	f.putParts(1)
	viewer.expect("entry 1", "audio 1")
}

func TestIsolatedNodeSignalsAndRedirects(t *testing.T) {
	f := newThreeSiteFixture(t, [3]int{})
	f.putParts(1)
	viewer := f.openPush("push?tracks=")
	viewer.expect("entry 0")
	f.source.isUnreachable.Store(true)
	f.service.updateHealth(f.service.now())
	assert.Equal(t, http.StatusOK, f.get("session").status, "media has just arrived")

	f.advanceClock(isolationTimeout + time.Millisecond)
	f.service.updateHealth(f.service.now())
	for isIsolated := false; !isIsolated; {
		isIsolated = viewer.readMessage().(push.Status).Isolated
	}
	response := f.get("index.m3u8")
	assert.Equal(t, http.StatusTemporaryRedirect, response.status)
	assert.Equal(t, "unhealthy", response.header.Get(push.HeaderRefusal))
	assert.Equal(t, push.StateDegraded, response.header.Get(push.HeaderState))
	var manifest hls.SteeringManifest
	require.NoError(t, json.Unmarshal([]byte(f.get(hls.SteeringName).body), &manifest))
	assert.Equal(t, []string{"node-edge-b", "node-edge-c", hls.LocalPathway}, manifest.Priority)
}

func TestDrainAsksViewersToMoveWhileMediaContinues(t *testing.T) {
	f := newThreeSiteFixture(t, [3]int{})
	f.putParts(1)
	viewer := f.openPush("push?tracks=")
	viewer.expect("entry 0")
	go f.service.Drain(t.Context())
	viewer.expect("move " + f.findURL("edge-b"))
	assert.Equal(t, "draining", f.get("session").header.Get(push.HeaderRefusal))
	assert.Error(t, f.service.checkReadiness())
	f.putParts(1)
	viewer.expect("entry 1", "end shutdown")
}

func TestPrivateChannel(t *testing.T) {
	f := newFixture(t, servicetest.Options{})
	f.cluster.PutChannel(cluster.Channel{ID: testChannel, Private: true})
	last := f.putParts(8)
	token, err := f.service.playbackKeys.SignPlaybackToken(testChannel, f.service.now().Add(2*time.Second))
	require.NoError(t, err)
	otherToken, err := f.service.playbackKeys.SignPlaybackToken("ch1", f.service.now().Add(time.Hour))
	require.NoError(t, err)

	// A stock player only follows URIs.
	playlistURL := f.findURL("edge-a") + listURIs(f.get("index.m3u8?token=%s", token).body)[0]
	playlist := f.getURL(playlistURL + "?_HLS_msn=0")
	assertEndsAt(t, playlist, last)
	partURL := strings.TrimSuffix(playlistURL, hls.MediaPlaylistName) + listURIs(playlist.body)[1]
	assert.Equal(t, http.StatusOK, f.getURL(partURL).status)
	for _, path := range []string{"session", "push?tracks=audio", "index.m3u8", "steering.json", "v0/playlist.m3u8", "v0/4294967300.m4s"} {
		assert.Equal(t, http.StatusUnauthorized, f.get("%s", path).status, path)
		assert.Equal(t, http.StatusUnauthorized, f.get("token/%s/%s", otherToken, path).status, path)
	}

	viewer := f.openPush("token/%s/push?tracks=&from=%d", token, last.Index)
	viewer.expect("entry 7")
	f.advanceClock(2 * time.Second)
	viewer.expect("end unauthorized")
	assert.Equal(t, http.StatusUnauthorized, f.getURL(partURL).status)
}

func TestRecreatedChannelServesNoEarlierMedia(t *testing.T) {
	f := newFixture(t, servicetest.Options{})
	f.cluster.PutChannel(cluster.Channel{ID: testChannel, Private: true, ReplicaSet: cluster.ReplicaSet{Generation: 1}})
	last := f.putParts(8)
	f.cluster.PutChannel(cluster.Channel{ID: testChannel, ReplicaSet: cluster.ReplicaSet{Generation: 2}})
	f.waitUntil("the channel is public", func() bool { return !f.openChannel().view.Load().isPrivate })
	f.putParts(3)
	assert.Empty(t, f.openChannel().view.Load().window)
	pending := f.startGet("audio/%d.m4s?", last.Index)
	f.advanceClock(requestTimeout)
	assert.Equal(t, http.StatusServiceUnavailable, (<-pending).status)
}

func TestEndedChannelStopsEveryResponse(t *testing.T) {
	f := newFixture(t, servicetest.Options{})
	last := f.putParts(1)
	viewer := f.openPush("push?tracks=")
	viewer.expect("entry 0")
	pending := f.startGet(reloadPath, "audio", last.Segment, 1)
	f.cluster.PutChannel(cluster.Channel{ID: testChannel, Ended: true})
	viewer.expect("end channel_closed")
	assert.Equal(t, http.StatusGone, (<-pending).status)
	assert.Equal(t, http.StatusGone, f.get("audio/%d.m4s", last.Index).status)
}

func TestWatchPageIsServed(t *testing.T) {
	f := newFixture(t, servicetest.Options{})
	response := f.getURL(f.findURL("edge-a") + "/watch/" + testChannel)
	assert.Equal(t, http.StatusOK, response.status)
	assert.Contains(t, response.header.Get("Content-Type"), "text/html")
	assert.Equal(t, http.StatusNotFound, f.getURL(f.findURL("edge-a")+"/player/absent.js").status)
}

func FuzzParseRoute(f *testing.F) {
	for _, path := range []string{"ch0/token/abc/v0/12.m4s", "ch0/audio/init-00ff00ff.mp4", "ch0/slate/s1.m4s", "ch0/session"} {
		f.Add([]byte(path))
	}
	f.Fuzz(func(t *testing.T, path []byte) {
		route := parseRoute(path)
		require.Less(t, route.number, uint64(1<<53))
		require.True(t, route.resource < resourcePlaylist || strings.Contains(string(path), "/"+route.track.String()+"/"))
		require.LessOrEqual(t, len(appendUnescaped(nil, path)), len(path))
	})
}
