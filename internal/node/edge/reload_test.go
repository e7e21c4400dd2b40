package edge

import (
	"fmt"
	"io"
	"net/http"
	"net/http/cookiejar"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/auth"
	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/node/service/servicetest"
	"github.com/sobel-market/livedge/internal/protocol/hls"
)

// addHeader makes every later request of f send a header field.
func (f *fixture) addHeader(name, value string) {
	f.client.Transport = headerTransport{f.client.Transport, name, value}
}

type headerTransport struct {
	http.RoundTripper
	name, value string
}

func (t headerTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	request = request.Clone(request.Context())
	request.Header.Set(t.name, t.value)
	return t.RoundTripper.RoundTrip(request)
}

// assertPending fails if the request has been answered, after time for a response to arrive.
func assertPending(t *testing.T, pending <-chan result) {
	t.Helper()
	select {
	case response := <-pending:
		require.Fail(t, "the request must still be waiting", response.body)
	case <-time.After(20 * time.Millisecond):
	}
}

func TestReloadAfterAHintedPartDoesNotWait(t *testing.T) {
	for name, isProxied := range map[string]bool{"one connection": false, "a connection for each request": true} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, servicetest.Options{})
			f.client.Transport = &http.Transport{DisableKeepAlives: isProxied, MaxConnsPerHost: 1}
			f.client.Jar, _ = cookiejar.New(nil)
			f.putParts(13)
			first := f.startGet("v0/playlist.m3u8?")
			assertPending(t, first)
			last := f.putParts(1)
			assertEndsAt(t, <-first, last)
			for range 6 {
				hint := f.startGet("v0/%d.m4s?fallback=slate", last.Index+1)
				last = f.putParts(1)
				require.Equal(t, http.StatusOK, (<-hint).status)
				assertEndsAt(t, f.get("v0/playlist.m3u8"), last)
			}

			// After a pause the viewer may have been at another node.
			f.advanceClock(continuityTimeout)
			f.client.Jar = nil
			late := f.startGet("v0/playlist.m3u8?")
			f.putParts(2)
			assertPending(t, late)
			last = f.putParts(1)
			assertEndsAt(t, <-late, last)
		})
	}
}

func TestReloadAfterAPartThatAnotherNodeListedWaits(t *testing.T) {
	f := newFixture(t, servicetest.Options{})
	f.client.Transport = &http.Transport{MaxConnsPerHost: 1}
	last := f.putParts(13)
	part := f.startGet("v0/%d.m4s?fallback=slate", last.Index+1)
	assertPending(t, part)
	f.putParts(1)
	require.Equal(t, http.StatusOK, (<-part).status)
	// The other node may have listed later parts as well.
	reload := f.startGet("v0/playlist.m3u8?")
	assertPending(t, reload)
	last = f.putParts(1)
	assertEndsAt(t, <-reload, last)
}

func TestReloadAcrossGenerations(t *testing.T) {
	f := newFixture(t, servicetest.Options{})
	last := f.putParts(13)
	playlist := f.get(reloadPath, "audio", hls.ToSequenceNumber(last.Segment), last.PartInSegment)
	assertEndsAt(t, playlist, last)
	assert.Contains(t, playlist.body, "#EXT-X-MEDIA-SEQUENCE:67108864\n")
	assertEndsAt(t, f.get(reloadPath, "audio", 5000, 0), last)
	nextGeneration := f.startGet(reloadPath, "audio", hls.ToSequenceNumber(media.FirstIndex(2)), 0)
	assert.Equal(t, http.StatusBadRequest, f.get(reloadPath, "audio", 999_999_999, 0).status)
	f.advanceClock(requestTimeout)
	assert.Equal(t, http.StatusServiceUnavailable, (<-nextGeneration).status, "the node may be the one that is behind")
}

func TestStockPlayersJoinAtTheirDistanceFromAKeyframe(t *testing.T) {
	f := newFixture(t, servicetest.Options{})
	const keyframeInterval = 20
	putParts := func(count int) (last *media.IndexEntry) {
		for range count {
			last = f.timeline.Next()
			last.Tracks[1].Keyframe = (last.Index-media.FirstIndex(1))%keyframeInterval == 0
			f.putVideo(f.putEntry(last))
		}
		return last
	}
	putParts(keyframeInterval + 2)
	require.Equal(t, http.StatusOK, f.get("index.m3u8").status, "other clients do not wait")

	f.addHeader("User-Agent", "Mozilla/5.0")
	pageJoin := f.startGet("index.m3u8?")
	assertPending(t, pageJoin)
	putParts(2)
	assert.Contains(t, (<-pageJoin).body, "#EXT-X-START:TIME-OFFSET=-0.70000,")

	f.client.Transport = &http.Transport{MaxConnsPerHost: 1}
	f.addHeader("Range", "bytes=0-")
	join := f.startGet("index.m3u8?")
	putParts(10)
	assertPending(t, join)
	last := putParts(1)
	require.Equal(t, []string{"v0/playlist.m3u8", "v1/playlist.m3u8"}, listURIs((<-join).body))
	assertEndsAt(t, f.get("v0/playlist.m3u8"), last)
	assertEndsAt(t, f.get("audio/playlist.m3u8"), last)

	f.addHeader("User-Agent", "Mozilla/5.0")
	join = f.startGet("index.m3u8?")
	putParts(1)
	assert.Equal(t, []string{"v1/playlist.m3u8"}, listURIs((<-join).body), "a browser's own player cannot switch with keyframes every 4 s")
}

func TestBearerTokenOpensAPrivateChannel(t *testing.T) {
	f := newFixture(t, servicetest.Options{})
	f.cluster.PutChannel(cluster.Channel{ID: testChannel, Private: true, ReplicaSet: cluster.ReplicaSet{Generation: 1}})
	f.putParts(8)
	token, err := f.service.playbackKeys.SignGrant(testChannel, auth.Grant{Expiry: f.service.now().Add(time.Hour)})
	require.NoError(t, err)
	f.waitUntil("the channel is private", func() bool { return f.get("index.m3u8").status == http.StatusUnauthorized })
	assert.Equal(t, "v0/playlist.m3u8", listURIs(f.get("token/%s/index.m3u8", token).body)[0])

	preflight, err := http.NewRequest(http.MethodOptions, f.formatURL("session"), nil)
	require.NoError(t, err)
	response, err := f.client.Do(preflight)
	require.NoError(t, err)
	_, _ = io.Copy(io.Discard, response.Body)
	require.NoError(t, response.Body.Close())
	assert.Contains(t, response.Header.Get("Access-Control-Allow-Headers"), "Authorization")

	direct := f.client.Transport
	f.addHeader("Authorization", "Bearer "+token)
	assert.Equal(t, http.StatusOK, f.get("session").status)
	assert.Equal(t, fmt.Sprintf("token/%s/v0/playlist.m3u8", token), listURIs(f.get("index.m3u8").body)[0])
	f.client.Transport = direct
	assert.Equal(t, http.StatusUnauthorized, f.get("session").status, "the connection keeps no grant")
}

func TestReloadOfAnotherViewerOnAPooledConnectionWaits(t *testing.T) {
	f := newFixture(t, servicetest.Options{})
	f.client.Transport = &http.Transport{MaxConnsPerHost: 1}
	f.client.Jar, _ = cookiejar.New(nil)
	f.putParts(13)
	first := f.startGet("audio/playlist.m3u8?")
	last := f.putParts(1)
	assertEndsAt(t, <-first, last)
	hint := f.startGet("audio/%d.m4s?", last.Index+1)
	assertPending(t, hint)
	f.putParts(1)
	require.Equal(t, http.StatusOK, (<-hint).status)

	f.client.Jar = nil
	other := f.startGet("audio/playlist.m3u8?")
	assertPending(t, other)
	last = f.putParts(1)
	assertEndsAt(t, <-other, last)
}

func TestReleasedRenditionResumesAtTheNewestEntry(t *testing.T) {
	f := newFixture(t, servicetest.Options{})
	f.isViewerSampleManual.Store(true)
	watched := f.putParts(10)
	assertEndsAt(t, f.get(reloadPath, "v0", watched.Segment, 0), watched)
	f.putParts(22)
	f.service.takeViewerSample(f.service.now())
	require.Zero(t, f.openChannel().view.Load().demandedTracks)
	var entries []*media.IndexEntry
	for range 10 {
		entries = append(entries, f.putEntry(f.timeline.Next()))
	}
	reload := f.startGet(reloadPath, "v0", watched.Segment, 0)
	assertPending(t, reload)
	for _, entry := range entries {
		f.putVideo(entry)
	}
	assertEndsAt(t, <-reload, entries[len(entries)-1])
}

func TestWaitingJoinKeepsItsChannelSubscribed(t *testing.T) {
	f := newFixture(t, servicetest.Options{})
	f.isViewerSampleManual.Store(true)
	f.addHeader("Range", "bytes=0-")
	join, channel := f.startGet("index.m3u8?"), f.openChannel()
	for range 1 + segmentReaderTiming.timeout/(200*time.Millisecond) {
		entry := f.timeline.Next()
		entry.Tracks[1].Keyframe = false
		f.clock.Add(int64(entry.Duration))
		channel.PutEntry(entry, f.makePart(media.TrackAudio, entry.Index))
		f.service.takeViewerSample(f.service.now())
	}
	assert.Equal(t, http.StatusOK, (<-join).status)
}

func TestReloadOnANewConnectionDependsOnTheViewersOwnHintedPart(t *testing.T) {
	f := newFixture(t, servicetest.Options{})
	f.client.Transport = &http.Transport{}
	last := f.putParts(13)
	var jars [2]http.CookieJar
	for index := range jars {
		jars[index], _ = cookiejar.New(nil)
		f.client.Jar = jars[index]
		first := f.startGet("audio/playlist.m3u8?")
		assertPending(t, first)
		last = f.putParts(1)
		assertEndsAt(t, <-first, last)
	}
	f.client.CloseIdleConnections()
	hint := f.startGet("audio/%d.m4s?", last.Index+1)
	assertPending(t, hint)
	last = f.putParts(1)
	require.Equal(t, http.StatusOK, (<-hint).status)
	f.client.CloseIdleConnections()
	assertEndsAt(t, f.get("audio/playlist.m3u8"), last)

	// The first viewer has requested no hinted part, so it may have been at another node.
	f.client.Jar = jars[0]
	f.client.CloseIdleConnections()
	other := f.startGet("audio/playlist.m3u8?")
	assertPending(t, other)
	last = f.putParts(1)
	assertEndsAt(t, <-other, last)
}
