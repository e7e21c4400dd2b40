package edge

import (
	"cmp"
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/auth"
	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/delivery/admission"
	"github.com/sobel-market/livedge/internal/delivery/httpserver"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/network/transport"
	"github.com/sobel-market/livedge/internal/node/service/servicetest"
	"github.com/sobel-market/livedge/internal/protocol/hls"
	"github.com/sobel-market/livedge/internal/protocol/push"
	"github.com/sobel-market/livedge/internal/testbed/knownbug"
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

// newEdgesFixture starts an edge for each of nodes, and returns the first. The default region is west.
func newEdgesFixture(t *testing.T, nodes ...cluster.Node) *fixture {
	for index := range nodes {
		nodes[index].Role, nodes[index].Region = cluster.RoleEdge, cmp.Or(nodes[index].Region, "west")
	}
	testCluster := servicetest.Start(t, servicetest.Options{Nodes: nodes})
	testCluster.PutChannel(cluster.Channel{ID: testChannel, ReplicaSet: cluster.ReplicaSet{Generation: 1}})
	for _, node := range nodes[1:] {
		startEdge(t, testCluster, node.Name)
	}
	return startEdge(t, testCluster, nodes[0].Name)
}

func (f *fixture) findURL(name string) string { return f.cluster.Node(name).Self.HTTPURL }

func TestSession(t *testing.T) {
	f := newThreeSiteFixture(t, [3]int{})
	last := f.putParts(8)
	var session push.Session
	response := f.get("session")
	require.NoError(t, json.Unmarshal([]byte(response.body), &session))
	assert.Equal(t, "*", response.header.Get("Timing-Allow-Origin"))
	assert.Equal(t, &push.Position{
		Index: last.Index, Segment: hls.ToSequenceNumber(last.Segment), PartInSegment: 2, CaptureTimeMicroseconds: last.CaptureTime.UnixMicro(),
		KeyframeIndex: last.Index - 2, KeyframeInterval: 5,
	}, session.Position)
	assert.Len(t, session.Tracks, 4)
	assert.Equal(t, f.formatURL("push"), session.PushURL)
	assert.Equal(t, []push.Edge{
		{Node: "edge-b", Site: "b", Region: "west", URL: f.findURL("edge-b")},
		{Node: "edge-c", Site: "c", Region: "east", URL: f.findURL("edge-c")},
	}, session.Alternates)
}

func TestSessionWaitsForAShowOnRequest(t *testing.T) {
	f := newFixture(t, servicetest.Options{})
	f.putParts(8)
	f.advanceClock(6 * time.Second)
	var session push.Session
	require.NoError(t, json.Unmarshal([]byte(f.get("session").body), &session))
	require.Nil(t, session.Position)
	results := f.startGet("session?wait=1")
	f.putParts(30)
	require.NoError(t, json.Unmarshal([]byte((<-results).body), &session))
	require.NotNil(t, session.Position)
}

// reportLag gives the node enough samples of lag to count it.
func (f *fixture) reportLag(lag time.Duration) {
	for range 5 {
		f.service.admission.update(httpserver.Lag{LongestPass: lag})
	}
}

// pollNeighbors waits for the offers of the neighbors that are called names.
func (f *fixture) pollNeighbors(names ...string) {
	for _, name := range names {
		f.waitUntil(name+" answers", func() bool {
			_, err := transport.Call[admission.Request, admission.Offer](f.t.Context(), f.service.env.Transport, name, methodGetOffer, admission.Request{})
			return err == nil
		})
	}
	var polls sync.WaitGroup
	f.service.admission.startPolls(f.t.Context(), &polls)
	polls.Wait()
}

// joinSites returns the site to which each join is redirected, until one is not.
func (f *fixture) joinSites(neighbors ...string) (sites string) {
	for {
		location := f.get("session").header.Get("Location")
		index := slices.IndexFunc(neighbors, func(name string) bool { return strings.HasPrefix(location, f.findURL(name)+"/") })
		if index < 0 {
			return sites
		}
		sites += f.cluster.Node(neighbors[index]).Self.Site
	}
}

func TestLaggingNodeIsFullWhateverItsCPUTime(t *testing.T) {
	f := newEdgesFixture(t, cluster.Node{Name: "edge-a", Site: "a"})
	f.putParts(1)
	f.service.pushViewers.Store(1000)
	f.reportLag(10 * time.Millisecond)
	f.service.admission.update(httpserver.Lag{LongestPass: 3 * time.Second})
	assert.Equal(t, http.StatusOK, f.get("session").status, "after one pause")
	f.reportLag(150 * time.Millisecond)
	assert.Equal(t, http.StatusOK, f.get("session").status, "busy")
	f.reportLag(300 * time.Millisecond)
	assert.Equal(t, "full", f.get("session").header.Get(push.HeaderRefusal))
	assert.Equal(t, http.StatusOK, f.get("session?from=1").status)
	f.service.pushViewers.Store(900)
	f.reportLag(0)
	assert.Equal(t, http.StatusOK, f.get("session").status, "after the lag")
}

func TestNodeWhoseLinksLagIsFull(t *testing.T) {
	f := newEdgesFixture(t, cluster.Node{Name: "edge-a", Site: "a"})
	f.service.pushViewers.Store(1000)
	f.service.admission.readLinkLag = func() time.Duration { return 300 * time.Millisecond }
	f.reportLag(0)
	assert.Equal(t, "full", f.get("session").header.Get(push.HeaderRefusal))
}

func TestFullNodeRedirectsWithinItsNeighborsOffers(t *testing.T) {
	f := newEdgesFixture(t,
		cluster.Node{Name: "edge-a", Site: "a", Capacity: cluster.Capacity{Viewers: 1}},
		cluster.Node{Name: "edge-b", Site: "b", Capacity: cluster.Capacity{Viewers: 4}},
		cluster.Node{Name: "edge-c", Site: "c", Region: "east", Capacity: cluster.Capacity{Viewers: 6}})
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

	f.pollNeighbors("edge-b", "edge-c")
	assert.Equal(t, "bbbccc", f.joinSites("edge-b", "edge-c"), "the rest of the region's capacity, then half of another region's")

	f.openPush("push?tracks=audio&from=%d", last.Index).expect("entry 0")
	f.putParts(1)
	viewer.expect("entry 1", "audio 1")
}

func TestBusyNodeHandsJoinsToItsSite(t *testing.T) {
	f := newEdgesFixture(t, cluster.Node{Name: "edge-a", Site: "a"}, cluster.Node{Name: "edge-b", Site: "a"})
	f.putParts(1)
	f.service.pushViewers.Store(1000)
	f.reportLag(140 * time.Millisecond)
	f.pollNeighbors("edge-b")
	response := f.get("session")
	assert.Equal(t, "balanced", response.header.Get(push.HeaderRefusal))
	assert.Equal(t, f.findURL("edge-b")+"/live/ch0/session?redirects=1", response.header.Get("Location"))
	assert.Equal(t, http.StatusOK, f.get("session?redirects=1").status, "a join is handed over only once")
}

func TestSmallAudienceGathersAtTheChannelsOwner(t *testing.T) {
	f := newEdgesFixture(t, cluster.Node{Name: "edge-a", Site: "a"}, cluster.Node{Name: "edge-b", Site: "a"}, cluster.Node{Name: "edge-c", Site: "c"})
	f.putParts(1)
	f.pollNeighbors("edge-b")
	assert.Equal(t, http.StatusOK, f.get("session").status, "a redirect would make the join slower")
	assert.Equal(t, f.findURL("edge-b")+"/live/ch0/session?redirects=1&steer=1", f.get("session?steer=1").header.Get("Location"))
	counts := map[string]int{}
	for range 30 {
		var list push.EdgeList
		require.NoError(t, json.Unmarshal([]byte(f.getURL(f.findURL("edge-a")+"/edges?limit=1&channel=ch0").body), &list))
		require.Len(t, list.Edges, 1)
		counts[list.Edges[0].Node]++
	}
	assert.Equal(t, map[string]int{"edge-b": 9, "edge-a": 21}, counts)
	for _, query := range []string{"channel=a%20b", "limit=0", "limit=x"} {
		assert.Equal(t, http.StatusBadRequest, f.getURL(f.findURL("edge-a")+"/edges?"+query).status, query)
	}
}

func TestSlowNodeMovesViewersWhileMediaContinues(t *testing.T) {
	f := newEdgesFixture(t, cluster.Node{Name: "edge-a", Site: "a"}, cluster.Node{Name: "edge-b", Site: "a"})
	last := f.putParts(6)
	viewer := f.openPush("push?tracks=audio&from=%d", last.Index)
	viewer.expect("entry 5", "init audio", "audio 5")
	f.service.pushViewers.Add(10)
	f.reportLag(600 * time.Millisecond)
	f.pollNeighbors("edge-b")
	// A response that was polled before the offer has ended that interval's moves.
	f.service.admission.update(httpserver.Lag{LongestPass: 600 * time.Millisecond})
	f.putParts(1)
	viewer.expect("move "+f.findURL("edge-b"), "entry 6", "audio 6")

	assert.Empty(t, f.get(reloadPath, "audio", last.Segment, 0).header.Get(push.HeaderMove), "a stock player does not follow a move")
	assert.Equal(t, f.findURL("edge-b"), f.get(reloadPath+"&move=1", "audio", last.Segment, 0).header.Get(push.HeaderMove))
	assert.Empty(t, f.get(reloadPath+"&move=1", "audio", last.Segment, 0).header.Get(push.HeaderMove), "2 of 11 viewers move in one interval")
}

func TestShortEgressWithholdsTheTopRendition(t *testing.T) {
	f := newEdgesFixture(t, cluster.Node{Name: "edge-a", Site: "a", Capacity: cluster.Capacity{EgressBitsPerSecond: 1}})
	f.putParts(1)
	viewer := f.openPush("push?tracks=audio,v0")
	f.service.admission.update(httpserver.Lag{})
	f.putParts(1)
	viewer.expectOnlyLowestRendition()
}

func TestSaturatedNodeWithoutNeighborsWithholdsTheTopRendition(t *testing.T) {
	f := newEdgesFixture(t, cluster.Node{Name: "edge-a", Site: "a"})
	f.putParts(1)
	viewer := f.openPush("push?tracks=audio,v0")
	f.service.pushViewers.Add(1000)
	for range 5 {
		f.reportLag(time.Second)
	}
	f.putParts(5)
	viewer.expectOnlyLowestRendition()
}

// expectOnlyLowestRendition reads until a status withholds the top rendition.
func (c pushClient) expectOnlyLowestRendition() {
	for available := ^media.TrackSet(0); available.Contains(topTrack); {
		if status, isStatus := c.readMessage().(push.Status); isStatus {
			available = status.Available
			require.True(c.t, available.Contains(lowTrack), "the lowest rendition is always offered")
		}
	}
}

func TestURLsBehindAProxy(t *testing.T) {
	f := newEdgesFixture(t,
		cluster.Node{Name: "edge-a", Site: "a"}, cluster.Node{Name: "edge-b", Site: "b"},
		cluster.Node{Name: "edge-c", Site: "c", Region: "east", PublicURL: "https://c.example"})
	f.putParts(1)
	expected := []push.Edge{
		{Node: "edge-b", Site: "b", Region: "west", URL: f.cluster.Node("edge-b").Self.HTTPSURL},
		{Node: "edge-c", Site: "c", Region: "east", URL: "https://c.example"},
	}
	for query, forwardedProtocol := range map[string]string{"": "https", "?tls=1": ""} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, f.formatURL("session%s", query), nil)
		require.NoError(t, err)
		request.Header.Set("X-Forwarded-Proto", forwardedProtocol)
		response, err := f.client.Do(request)
		require.NoError(t, err)
		var session push.Session
		require.NoError(t, errors.Join(json.NewDecoder(response.Body).Decode(&session), response.Body.Close()))
		assert.Equal(t, expected, session.Alternates)
		assert.True(t, strings.HasPrefix(session.PushURL, "https://"), session.PushURL)
	}

	response, err := f.client.Get(f.formatURL("push?tracks=audio"))
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	assert.Equal(t, "no", response.Header.Get("X-Accel-Buffering"))

	var list push.EdgeList
	require.NoError(t, json.Unmarshal([]byte(f.getURL(f.findURL("edge-a")+"/edges?region=east").body), &list))
	require.Len(t, list.Edges, 3)
	assert.Equal(t, expected[1], list.Edges[0])
	assert.Equal(t, http.StatusBadRequest, f.getURL(f.findURL("edge-a")+"/edges?region=north").status)

	assert.Equal(t, http.StatusOK, f.getURL(f.findURL("edge-a")+"/healthz").status)
	f.source.isUnreachable.Store(true)
	assert.Equal(t, http.StatusServiceUnavailable, f.getURL(f.findURL("edge-a")+"/healthz").status)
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
	f.cluster.PutChannel(cluster.Channel{ID: testChannel, Private: true, ReplicaSet: cluster.ReplicaSet{Generation: 1}})
	last := f.putParts(8)
	token, err := f.service.playbackKeys.SignGrant(testChannel, auth.Grant{Expiry: f.service.now().Add(2 * time.Second)})
	require.NoError(t, err)
	otherToken, err := f.service.playbackKeys.SignGrant("ch1", auth.Grant{Expiry: f.service.now().Add(time.Hour)})
	require.NoError(t, err)

	// A stock player only follows URIs.
	playlistURL := f.formatURL("%s", listURIs(f.get("index.m3u8?token=%s", token).body)[0])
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
	f.cluster.PutChannel(cluster.Channel{ID: testChannel, Ended: true, ReplicaSet: cluster.ReplicaSet{Generation: 1}})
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

func TestHLSJoinsCountBeforeTheirFirstViewerSample(t *testing.T) {
	f := newEdgesFixture(t, cluster.Node{Name: "edge-a", Site: "a", Capacity: cluster.Capacity{Viewers: 2}})
	f.isViewerSampleManual.Store(true)
	f.putParts(1)
	f.addHeader("User-Agent", "Mozilla/5.0")
	first, second := f.startGet("index.m3u8?"), f.startGet("index.m3u8?")
	f.service.admission.update(httpserver.Lag{})
	assert.Equal(t, "full", f.get("session").header.Get(push.HeaderRefusal))
	f.putParts(15)
	assert.Equal(t, []int{http.StatusOK, http.StatusOK}, []int{(<-first).status, (<-second).status})
	f.waitUntil("joins that fetch no part stop counting", func() bool {
		f.service.takeViewerSample(f.service.now())
		f.service.admission.update(httpserver.Lag{})
		return f.get("session").status == http.StatusOK
	})
}

// replaceHLSViewers lets a viewer join at every part and another leave, so 5 of them are always present.
func (f *fixture) replaceHLSViewers() {
	for range 4 {
		for range 5 {
			f.service.admission.update(httpserver.Lag{})
			require.Equal(f.t, http.StatusOK, f.get("index.m3u8").status)
			last := f.putParts(1)
			for range 5 {
				require.Equal(f.t, http.StatusOK, f.get("audio/%d.m4s", last.Index).status)
			}
		}
		f.service.takeViewerSample(f.service.now())
	}
}

func TestHLSViewersWhoChangeChannelsAreNotCountedTwice(t *testing.T) {
	f := newFixture(t, servicetest.Options{})
	f.isViewerSampleManual.Store(true)
	f.putParts(15)
	f.replaceHLSViewers()
	assert.LessOrEqual(t, f.service.countPendingJoins(0), 5, "at most the joins of one viewer sample are pending")
}

func TestNodeAdmitsHLSViewersWhoChangeChannelsEverySecond(t *testing.T) {
	f := newEdgesFixture(t, cluster.Node{Name: "edge-a", Site: "a", Capacity: cluster.Capacity{Viewers: 10}})
	f.isViewerSampleManual.Store(true)
	f.putParts(15)
	f.replaceHLSViewers()
}

func TestHLSViewersWhoStartWithABacklogFillANodeToItsCapacity(t *testing.T) {
	knownbug.ExpectFailure(t, "LIVE-7", func(t *testing.T) { testJoinsWithABacklog(t, 10) })
}

func TestHLSViewersWhoStartWhereThePlaylistSaysFillANodeToItsCapacity(t *testing.T) {
	testJoinsWithABacklog(t, 4)
}

func testJoinsWithABacklog(t *testing.T, backlogPartCount int) {
	const capacity, switchingCount = 20, 15
	f := newEdgesFixture(t, cluster.Node{Name: "edge-a", Site: "a", Capacity: cluster.Capacity{Viewers: capacity}})
	f.isViewerSampleManual.Store(true)
	last, viewerCount := f.putParts(15), 0
	f.service.takeViewerSample(f.service.now())
	// A viewer tries to join at every part, and one leaves if there would be more than maxViewerCount.
	playSeconds := func(seconds, maxViewerCount int) (refusedCount int) {
		for step := range 5 * seconds {
			f.service.admission.update(httpserver.Lag{})
			if f.get("index.m3u8").status == http.StatusOK {
				viewerCount = min(viewerCount+1, maxViewerCount)
				for offset := range uint64(backlogPartCount) {
					require.Equal(t, http.StatusOK, f.get("audio/%d.m4s", last.Index-1-offset).status)
				}
			} else {
				refusedCount++
			}
			last = f.putParts(1)
			for range viewerCount {
				require.Equal(t, http.StatusOK, f.get("audio/%d.m4s", last.Index).status)
			}
			if step%5 == 4 {
				f.service.takeViewerSample(f.service.now())
			}
		}
		return refusedCount
	}
	assert.Zero(t, playSeconds(3, switchingCount), "while the audience grows")
	playSeconds(2, switchingCount) // A viewer sample shows the first departures.
	assert.Zero(t, playSeconds(4, switchingCount), "while viewers change channels every 3 s")
	assert.Positive(t, playSeconds(5, 2*capacity), "after they stop leaving")
	assert.InDelta(t, capacity+3, viewerCount, 3, "the excess is at most the departures of about one viewer sample")
}

func TestDistantHLSViewersAreNotTakenForTheBacklogOfJoins(t *testing.T) { testDistantJoins(t, 1, 0) }

func TestHLSViewersWhoAtOnceFetchThreePartsBehindFillANodeToItsCapacity(t *testing.T) {
	testDistantJoins(t, 3, 0)
}

func TestHLSViewersThreePartsBehindAreNotTakenForTheBacklogOfJoins(t *testing.T) {
	knownbug.ExpectFailure(t, "LIVE-7", func(t *testing.T) { testDistantJoins(t, 3, 4) })
}

// testDistantJoins fills a node with viewers who fetch lagPartCount parts behind the newest, from startPartCount parts after their join on.
func testDistantJoins(t *testing.T, lagPartCount uint64, startPartCount int) {
	f := newEdgesFixture(t, cluster.Node{Name: "edge-a", Site: "a", Capacity: cluster.Capacity{Viewers: 20}})
	f.isViewerSampleManual.Store(true)
	f.putParts(15)
	f.service.takeViewerSample(f.service.now())
	viewerCount, fetchingCounts := 0, make([]int, startPartCount)
	for step := range 50 {
		f.service.admission.update(httpserver.Lag{})
		if f.get("index.m3u8").status == http.StatusOK {
			viewerCount++
		}
		last := f.putParts(1)
		fetchingCounts = append(fetchingCounts, viewerCount)
		for range fetchingCounts[step] {
			require.Equal(t, http.StatusOK, f.get("audio/%d.m4s", last.Index-lagPartCount).status)
		}
		if step%5 == 4 {
			f.service.takeViewerSample(f.service.now())
		}
	}
	assert.InDelta(t, 20, viewerCount, 2)
}

func TestStoppingNodeWaitsUntilStockPlayersHaveReadItsSteeringManifest(t *testing.T) {
	f := newThreeSiteFixture(t, [3]int{})
	last := f.putParts(6)
	var manifest hls.SteeringManifest
	require.NoError(t, json.Unmarshal([]byte(f.get(hls.SteeringName).body), &manifest))
	assertEndsAt(t, f.get(reloadPath, "audio", last.Segment, 0), last)
	start := time.Now()
	f.service.Drain(t.Context())
	assert.Greater(t, time.Since(start), time.Duration(manifest.TTL)*time.Second)
}

func TestFullNodeRefusesANewViewerWhoClaimsToReconnect(t *testing.T) {
	knownbug.ExpectFailure(t, "SEC-15", func(t *testing.T) {
		f := newEdgesFixture(t, cluster.Node{Name: "edge-a", Site: "a", Capacity: cluster.Capacity{Viewers: 1}})
		f.putParts(1)
		f.openPush("push?tracks=audio").expect("entry 0", "init audio", "audio 0")
		f.waitUntil("the node is full", func() bool { return f.get("session").status == http.StatusServiceUnavailable })
		require.Equal(t, http.StatusServiceUnavailable, f.get("session?from=1").status)
	})
}

func TestStockPlayerWithAValidTokenContinuesWhenTheChannelBecomesPrivate(t *testing.T) {
	f := newFixture(t, servicetest.Options{})
	f.putParts(8)
	token, err := f.service.playbackKeys.SignGrant(testChannel, auth.Grant{Expiry: f.service.now().Add(time.Hour)})
	require.NoError(t, err)
	playlistURL := f.formatURL("%s", listURIs(f.get("index.m3u8?token=%s", token).body)[0])
	f.makePrivate()
	require.Equal(t, http.StatusOK, f.getURL(playlistURL+"?_HLS_msn=0").status)
}

func TestFullNodeTakesOnlyAnIndexForAReconnect(t *testing.T) {
	f := newEdgesFixture(t, cluster.Node{Name: "edge-a", Site: "a", Capacity: cluster.Capacity{Viewers: 1}})
	last := f.putParts(1)
	f.openPush("push?tracks=audio").expect("entry 0", "init audio", "audio 0")
	f.waitUntil("the node is full", func() bool { return f.get("session").status == http.StatusServiceUnavailable })
	for _, path := range []string{"session?from=", "session?from=-1", "index.m3u8?from=newsletter", "audio.m3u8?from"} {
		require.Equal(t, "full", f.get("%s", path).header.Get(push.HeaderRefusal), path)
	}
	// The browser player reconnects with 0.
	for _, index := range []uint64{0, last.Index + 1} {
		require.Equal(t, http.StatusOK, f.get("session?from=%d", index).status, index)
	}
}
