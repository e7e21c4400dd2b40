package edge

import (
	"cmp"
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/auth"
	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/config"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/node/service/servicetest"
	"github.com/sobel-market/livedge/internal/protocol/push"
)

const reloadPath = "%s/playlist.m3u8?_HLS_msn=%d&_HLS_part=%d"

var listedURIPattern = regexp.MustCompile(`(?m)^(?:#EXT-X-(?:PART|MAP):.*URI="([^"]+)".*|([^#].*))$`)

func listURIs(playlist string) (uris []string) {
	for _, match := range listedURIPattern.FindAllStringSubmatch(playlist, -1) {
		uris = append(uris, match[1]+match[2])
	}
	return uris
}

func assertEndsAt(t testing.TB, response result, entry *media.IndexEntry) {
	t.Helper()
	require.Equal(t, http.StatusOK, response.status, response.body)
	assert.Contains(t, response.body, fmt.Sprintf(`#EXT-X-PRELOAD-HINT:TYPE=PART,URI="%d.m4s`, entry.Index+1))
}

func TestEveryListedURIIsFetchable(t *testing.T) {
	f := newFixture(t, servicetest.Options{})
	last := f.putParts(42)
	require.Equal(t, []string{"v0/playlist.m3u8", "v1/playlist.m3u8"}, listURIs(f.get("index.m3u8").body))
	playlists := listURIs(f.get("index.m3u8?slate=1").body)
	require.Equal(t, []string{"v0/playlist.m3u8", "v1/playlist.m3u8", "slate/playlist.m3u8"}, playlists)
	require.Equal(t, []string{"audio/playlist.m3u8"}, listURIs(f.get("audio.m3u8").body))
	for _, playlist := range append(playlists, "audio/playlist.m3u8") {
		track, _, _ := strings.Cut(playlist, "/")
		response := f.get(reloadPath, track, last.Segment, last.PartInSegment)
		assertEndsAt(t, response, last)
		assert.Equal(t, push.StateHealthy, response.header.Get(push.HeaderState))
		assert.Equal(t, "*", response.header.Get("Access-Control-Allow-Origin"))
		for _, uri := range listURIs(response.body) {
			fetched := f.get("%s/%s", track, uri)
			assert.Equal(t, http.StatusOK, fetched.status, "%s/%s", track, uri)
			assert.Empty(t, fetched.header.Get(push.HeaderFallback))
		}
	}
	var segment []byte
	for index := last.Index - 6; index <= last.Index-2; index++ {
		segment = append(segment, f.makePart(topTrack, index)...)
	}
	assert.Equal(t, string(segment), f.get("v0/s%d.m4s", last.Segment-1).body)
}

func TestBlockingRequests(t *testing.T) {
	f := newFixture(t, servicetest.Options{})
	last := f.putParts(13)
	nextPart := f.startGet(reloadPath, "v0", last.Segment, 3)
	hintedPart := f.startGet("v0/%d.m4s?fallback=slate", last.Index+1)
	beyondSegment := f.startGet(reloadPath, "audio", last.Segment, 5)
	wholeSegment := f.startGet("audio/playlist.m3u8?_HLS_msn=%d", last.Segment)

	next := f.putParts(1)
	assertEndsAt(t, <-nextPart, next)
	assert.Equal(t, string(f.makePart(topTrack, next.Index)), (<-hintedPart).body)
	next = f.putParts(1)
	response := <-wholeSegment
	assertEndsAt(t, response, next)
	assert.Equal(t, "max-age=0", response.header.Get("Cache-Control"))
	assert.Contains(t, listURIs(response.body), fmt.Sprintf("s%d.m4s?fallback=silence", next.Segment))
	assert.Equal(t, http.StatusOK, f.get("audio/s%d.m4s", next.Segment).status, "a segment is fetchable with its last part")
	next = f.putParts(1)
	assertEndsAt(t, <-beyondSegment, next)
	assertEndsAt(t, f.get(reloadPath, "audio", 0, 0), next)
}

func TestInvalidRequests(t *testing.T) {
	f := newFixture(t, servicetest.Options{})
	last := f.putParts(13)
	for path, expected := range map[string]int{
		"v0/playlist.m3u8?_HLS_part=1":                      http.StatusBadRequest,
		"v0/playlist.m3u8?_HLS_msn=-1":                      http.StatusBadRequest,
		fmt.Sprintf(reloadPath, "v0", last.Segment+3, 0):    http.StatusBadRequest,
		fmt.Sprintf(reloadPath, "v0", last.Segment, 17):     http.StatusBadRequest,
		"push?tracks=v0,v1":                                 http.StatusBadRequest,
		"v4/playlist.m3u8":                                  http.StatusNotFound,
		"index/playlist.m3u8":                               http.StatusNotFound,
		"v0/99999999999999999999.m4s":                       http.StatusNotFound,
		fmt.Sprintf("v0/%d.m4s", last.Index+15):             http.StatusNotFound,
		fmt.Sprintf("v4/%d.m4s?fallback=slate", last.Index): http.StatusNotFound,
		"v0/7.m4s": http.StatusGone,
	} {
		response := f.get("%s", path)
		assert.Equal(t, expected, response.status, path)
		assert.Equal(t, "no-store", response.header.Get("Cache-Control"), path)
	}
}

// A viewer that has seen a newer playlist elsewhere must not get an older one here.
func TestLaggingNodeNeverGoesBackward(t *testing.T) {
	f := newFixture(t, servicetest.Options{})
	last := f.putParts(13)
	f.advanceClock(3 * time.Second)
	positioned := f.startGet(reloadPath, "audio", last.Segment+3, 0)
	unpositioned := f.startGet("audio/playlist.m3u8?")
	last = f.putParts(13)
	assertEndsAt(t, <-positioned, last)
	last = f.putParts(3)
	assertEndsAt(t, <-unpositioned, last)

	timedOut := f.startGet(reloadPath, "audio", last.Segment+1, 0)
	f.advanceClock(requestTimeout)
	response := <-timedOut
	assert.Equal(t, http.StatusServiceUnavailable, response.status)
	assert.Equal(t, push.StateDegraded, response.header.Get(push.HeaderState))
	assert.Equal(t, `"west";du`, response.header.Get("CMSD-Dynamic"))
}

func TestAgeLimits(t *testing.T) {
	f := newFixture(t, servicetest.Options{})
	last := f.putParts(20)
	for range 30 {
		now := f.service.now()
		for _, entry := range f.timeline.Entries {
			age, status := now.Sub(entry.CaptureTime), f.get("audio/%d.m4s", entry.Index).status
			assert.False(t, age <= 5500*time.Millisecond && status != http.StatusOK, "status %d at age %s", status, age)
			assert.False(t, age >= 6*time.Second && status != http.StatusGone, "status %d at age %s", status, age)
		}
		if now.Sub(f.timeline.Entries[15].CaptureTime) < f.service.limits.unlist {
			playlist := f.get(reloadPath, "audio", last.Segment, 0)
			assertEndsAt(t, playlist, last)
			oldest, err := time.Parse(time.RFC3339, regexp.MustCompile(`PROGRAM-DATE-TIME:(.*)`).FindStringSubmatch(playlist.body)[1])
			require.NoError(t, err)
			assert.Less(t, now.Sub(oldest), 5*time.Second)
		}
		f.advanceClock(200 * time.Millisecond)
	}
	playlist := f.startGet(reloadPath, "audio", last.Segment, 0)
	f.advanceClock(requestTimeout)
	assert.Equal(t, http.StatusServiceUnavailable, (<-playlist).status)
}

func TestDisabledSafeguardListsExpiredParts(t *testing.T) {
	f := newFixture(t, servicetest.Options{Configure: func(node *config.Node) {
		node.Testing.DisabledSafeguards = []string{SafeguardPlaylistFreshness}
	}})
	f.putParts(20)
	pending := f.startGet("audio/playlist.m3u8?")
	f.waitUntil("the playlist is demanded", func() bool { return f.openChannel().view.Load().demandedPlaylists != 0 })
	f.advanceClock(time.Second)
	<-pending
	f.advanceClock(2 * time.Second)
	assert.Equal(t, http.StatusGone, f.get("audio/%s", listURIs(f.get("audio/playlist.m3u8").body)[1]).status)
}

func TestSlateReplacesLateVideoUntilTheNextKeyframe(t *testing.T) {
	f := newFixture(t, servicetest.Options{})
	last := f.putParts(5)
	assertEndsAt(t, f.get(reloadPath, "v0", last.Segment, last.PartInSegment), last)
	f.putParts(6)

	late := f.putEntry(f.timeline.Next())
	assertEndsAt(t, f.get(reloadPath, "audio", late.Segment, late.PartInSegment), late)
	assertEndsAt(t, f.get(reloadPath, "v0", late.Segment, 0), f.timeline.Entries[10])
	f.advanceClock(videoTimeout)
	assertEndsAt(t, f.get(reloadPath, "v0", late.Segment, late.PartInSegment), late)
	f.putVideo(late)
	keyframe := f.putParts(4)

	for index := late.Index; index < keyframe.Index; index++ {
		response := f.get("v0/%d.m4s?fallback=slate", index)
		assert.Equal(t, "slate", response.header.Get(push.HeaderFallback))
		assert.Equal(t, "no-store", response.header.Get("Cache-Control"))
		assert.Equal(t, "moof", response.body[4:8])
		assert.Equal(t, string(f.makePart(topTrack, index)), f.get("v0/%d.m4s", index).body, "the canonical URL never has a slate")
	}
	assert.Equal(t, "slate", f.get("v0/s%d.m4s?fallback=slate", late.Segment).header.Get(push.HeaderFallback))
	assert.Equal(t, string(f.makePart(topTrack, keyframe.Index)), f.get("v0/%d.m4s?fallback=slate", keyframe.Index).body)
}

func TestUnwatchedRenditionIsBackfilledFromItsKeyframe(t *testing.T) {
	f := newFixture(t, servicetest.Options{})
	f.isViewerSampleManual.Store(true)
	for range 20 {
		f.putEntry(f.timeline.Next())
	}
	entries := f.timeline.Entries[5:8]
	pending := f.startGet("v1/%d.m4s?fallback=slate", entries[2].Index)
	f.waitUntil("the feed is asked for the keyframe", func() (isRequested bool) {
		f.source.withLock(func() {
			isRequested = f.source.demand.Tracks.Contains(lowTrack) && f.source.backfill[lowTrack] == entries[0].Index
		})
		return isRequested
	})
	for _, position := range []int{2, 0, 1} {
		f.putVideo(entries[position])
	}
	assert.Equal(t, string(f.makePart(lowTrack, entries[2].Index)), (<-pending).body)

	f.advanceClock(trackIdleTimeout + time.Second)
	f.service.takeViewerSample(f.service.now())
	f.source.withLock(func() { assert.Zero(t, f.source.demand.Tracks) })
	f.advanceClock(channelIdleTimeout)
	f.service.takeViewerSample(f.service.now())
	f.source.withLock(func() { assert.True(t, f.source.isClosed) })
}

func TestShedRenditionFallsBackAtOnce(t *testing.T) {
	f := newFixture(t, servicetest.Options{})
	f.putParts(10)
	f.source.shedTracks.Store(1 << topTrack)
	entry := f.putEntry(f.timeline.Next())
	assertEndsAt(t, f.get(reloadPath, "v0", entry.Segment, 0), entry)
	assert.Equal(t, "slate", f.get("v0/%d.m4s?fallback=slate", entry.Index).header.Get(push.HeaderFallback))
	assert.Equal(t, []string{"v1/playlist.m3u8"}, listURIs(f.get("index.m3u8").body))
}

func TestPlaylistAnnouncesAWithdrawnRendition(t *testing.T) {
	f := newFixture(t, servicetest.Options{})
	f.putParts(10)
	f.source.withdrawnTracks.Store(1 << topTrack)
	last := f.putParts(1)
	assert.Equal(t, "1", f.get(reloadPath, "v0", last.Segment, 0).header.Get(push.HeaderWithdrawn))
	assert.Empty(t, f.get(reloadPath, "v1", last.Segment, 0).header.Get(push.HeaderWithdrawn))
	assert.Empty(t, f.get("v0/%d.m4s?fallback=slate", last.Index).header.Get(push.HeaderFallback))
}

func TestEndOfShow(t *testing.T) {
	f := newFixture(t, servicetest.Options{})
	previous := f.putParts(12)
	pending := f.startGet(reloadPath, "audio", previous.Segment+1, 0)
	last := f.timeline.Next()
	last.EndOfShow = true
	f.showStatus.Store(&endedStatus)
	f.putVideo(f.putEntry(last))
	assert.True(t, strings.HasSuffix((<-pending).body, "#EXT-X-ENDLIST\n"))
	assert.Equal(t, http.StatusOK, f.get("audio/s%d.m4s", last.Segment).status)
	assert.Equal(t, http.StatusNotFound, f.get("audio/%d.m4s", last.Index+1).status)
	f.advanceClock(5 * time.Second)
	response := f.get("audio/playlist.m3u8")
	assert.Equal(t, http.StatusGone, response.status)
	assert.Equal(t, push.StateHealthy, response.header.Get(push.HeaderState))
}

func TestSilenceIsMarkedAsAFallback(t *testing.T) {
	f := newFixture(t, servicetest.Options{})
	previous := f.putParts(4)
	silent := f.timeline.Next()
	silent.Tracks[0].Present = false
	f.putEntry(silent)
	for _, response := range []result{f.get("audio/%d.m4s?fallback=silence", silent.Index), f.get("audio/s%d.m4s?fallback=silence", silent.Segment)} {
		assert.Equal(t, "silence", response.header.Get(push.HeaderFallback))
	}
	assert.Equal(t, "no-store", f.get("audio/%d.m4s", silent.Index).header.Get("Cache-Control"))
	assert.Equal(t, "no-store", f.get("audio/s%d.m4s", silent.Segment).header.Get("Cache-Control"))
	assert.Empty(t, f.get("audio/%d.m4s", previous.Index).header.Get(push.HeaderFallback))
}

func TestPartBeforeAShortWindowIsUnavailable(t *testing.T) {
	f := newFixture(t, servicetest.Options{})
	for range 10 {
		f.timeline.Next()
	}
	f.putParts(5)
	missing := f.timeline.Entries[5]
	assert.Equal(t, http.StatusServiceUnavailable, f.get("audio/%d.m4s", missing.Index).status)
	assert.Equal(t, http.StatusServiceUnavailable, f.get("audio/s%d.m4s", missing.Segment).status)
	f.putParts(30)
	assert.Equal(t, http.StatusGone, f.get("audio/%d.m4s", missing.Index).status)
	assert.Equal(t, http.StatusGone, f.get("audio/s%d.m4s", missing.Segment).status)
}

func TestStockPlayerGetsVideoWhileALowerRenditionArrives(t *testing.T) {
	f := newFixture(t, servicetest.Options{})
	f.putParts(10)
	f.source.shedTracks.Store(1 << topTrack)
	last := f.putEntry(f.timeline.Next())
	f.openChannel().PutVideo(lowTrack, last.Index, f.makePart(lowTrack, last.Index))
	require.Equal(t, http.StatusOK, f.get(reloadPath, "v0", last.Segment, 0).status)
	response := f.get("v0/%d.m4s?fallback=slate", last.Index)
	assert.Equal(t, "v1", response.header.Get(push.HeaderFallback))
	assert.Equal(t, "no-store", response.header.Get("Cache-Control"))
	assert.Equal(t, string(f.makePart(lowTrack, last.Index)), response.body)
}

func TestCappedRenditionChangesToTheLowerOneAndBackAtKeyframes(t *testing.T) {
	f := newFixture(t, servicetest.Options{})
	require.Equal(t, http.StatusOK, f.get(reloadPath, "v0", f.putParts(8).Segment, 0).status)
	// Every fifth part has a keyframe. The feed delivers only what is demanded and reachable.
	playParts := func(count int) (contents string) {
		for range count {
			entry := f.putEntry(f.timeline.Next())
			var demanded media.TrackSet
			f.source.withLock(func() { demanded = f.source.demand.Tracks })
			for track := range (demanded & f.source.Reachable()).All() {
				f.openChannel().PutVideo(track, entry.Index, f.makePart(track, entry.Index))
			}
			contents += cmp.Or(f.get("v0/%d.m4s?fallback=slate", entry.Index).header.Get(push.HeaderFallback), "v0") + " "
		}
		return contents
	}
	f.source.withdrawnTracks.Store(1 << topTrack)
	assert.Equal(t, "v0 v0 v0 v0 v0 v0 v0 v1 v1 ", playParts(9))
	f.source.shedTracks.Store(1 << topTrack)
	assert.Equal(t, "v1 v1 v1 v1 v1 ", playParts(5))
	f.source.withdrawnTracks.Store(0)
	f.source.shedTracks.Store(0)
	assert.Equal(t, "v1 v1 v1 v0 v0 ", playParts(5))
	f.source.shedTracks.Store(1 << topTrack)
	assert.Equal(t, "slate slate slate v1 v1 ", playParts(5))
	f.source.shedTracks.Store(1<<topTrack | 1<<lowTrack)
	assert.Equal(t, "slate slate slate slate ", playParts(4))
}

func TestSubstituteStaysDemandedUntilAKeyframeOfTheReturnedRendition(t *testing.T) {
	f := newFixture(t, servicetest.Options{})
	f.isViewerSampleManual.Store(true)
	f.source.shedTracks.Store(1 << topTrack)
	require.Equal(t, http.StatusOK, f.get(reloadPath, "v0", f.putParts(11).Segment, 0).status)
	f.source.shedTracks.Store(0)
	for range 2 * trackIdleTimeout / (200 * time.Millisecond) {
		entry := f.timeline.Next()
		entry.Tracks[1].Keyframe, entry.Tracks[2].Keyframe = false, false
		f.putVideo(f.putEntry(entry))
		require.Equal(t, http.StatusOK, f.get(reloadPath, "v0", entry.Segment, entry.PartInSegment).status)
		require.Equal(t, "v1", f.get("v0/%d.m4s?fallback=slate", entry.Index).header.Get(push.HeaderFallback))
		f.service.takeViewerSample(f.service.now())
		var demanded media.TrackSet
		f.source.withLock(func() { demanded = f.source.demand.Tracks })
		require.True(t, demanded.Contains(lowTrack), "at index %d", entry.Index)
	}
}

func TestPushGivesNoSilenceUnderTheIndexOfLateAudio(t *testing.T) {
	f := newFixture(t, servicetest.Options{})
	f.putParts(4)
	silent := f.timeline.Next()
	silent.Tracks[0].Present, silent.EndOfShow = false, true
	f.putEntry(silent)
	assert.NotContains(t, f.get("push?tracks=audio&from=%d", silent.Index).body, string(f.makePart(media.TrackAudio, silent.Index)))
	f.openPush("push?tracks=audio&from=%d", silent.Index).expect("entry 4", "gap audio 4-5 host")
	f.openPush("push?tracks=audio&fallback=silence&from=%d", silent.Index).expect("entry 4", "init audio", "audio 4")
}

func TestCanonicalAudioURLNeverGivesSilence(t *testing.T) {
	f := newFixture(t, servicetest.Options{})
	f.putParts(4)
	silent := f.timeline.Next()
	silent.Tracks[0].Present = false
	f.putEntry(silent)
	assert.Equal(t, http.StatusTemporaryRedirect, f.get("audio/%d.m4s", silent.Index).status)
	assert.Equal(t, http.StatusTemporaryRedirect, f.get("audio/s%d.m4s", silent.Segment).status)
	assert.Contains(t, f.get(reloadPath, "audio", silent.Segment, 4).body, fmt.Sprintf(`URI="%d.m4s?fallback=silence"`, silent.Index))

	f.cluster.PutChannel(cluster.Channel{ID: testChannel, Private: true, ReplicaSet: cluster.ReplicaSet{Generation: 1}})
	f.waitUntil("the channel is private", func() bool { return f.get("audio/%d.m4s", silent.Index).status == http.StatusUnauthorized })
	token, err := f.service.playbackKeys.SignGrant(testChannel, auth.Grant{Expiry: f.service.now().Add(time.Hour)})
	require.NoError(t, err)
	f.client.CheckRedirect = nil
	for _, response := range []result{f.get("audio/%d.m4s?token=%s", silent.Index, token), f.get("token/%s/audio/%d.m4s", token, silent.Index)} {
		assert.Equal(t, "silence", response.header.Get(push.HeaderFallback))
	}
}

func TestOnlyAListedURIGivesALowerRendition(t *testing.T) {
	f := newFixture(t, servicetest.Options{})
	f.putParts(10)
	f.source.shedTracks.Store(1 << topTrack)
	last := f.putEntry(f.timeline.Next())
	f.openChannel().PutVideo(lowTrack, last.Index, f.makePart(lowTrack, last.Index))
	require.Equal(t, "v1", f.get("v0/%d.m4s?fallback=slate", last.Index).header.Get(push.HeaderFallback))
	response := f.get("v0/%d.m4s?fallback=slate&substitute=0", last.Index)
	assert.Equal(t, "slate", response.header.Get(push.HeaderFallback))
	assert.NotEqual(t, string(f.makePart(lowTrack, last.Index)), response.body)
	canonical := f.startGet("v0/%d.m4s?", last.Index)
	f.advanceClock(requestTimeout)
	assert.Equal(t, http.StatusServiceUnavailable, (<-canonical).status)
}

func TestSubstituteContinuesUntilItsSuccessorArrives(t *testing.T) {
	f, lowestTrack := newFixture(t, servicetest.Options{}), media.VideoTrack(2)
	putPart := func(tracks ...media.Track) (fallback string) {
		entry := f.timeline.Next()
		lowest := entry.Tracks[2]
		lowest.Track = lowestTrack
		if entry.Tracks = append(entry.Tracks, lowest); len(entry.Configs) > 0 {
			config := entry.Configs[2]
			config.Track = lowestTrack
			entry.Configs = append(entry.Configs[:3:3], config)
		}
		f.putEntry(entry)
		for _, track := range tracks {
			f.openChannel().PutVideo(track, entry.Index, f.makePart(track, entry.Index))
		}
		require.Equal(t, http.StatusOK, f.get(reloadPath, "v0", entry.Segment, entry.PartInSegment).status)
		return f.get("v0/%d.m4s?fallback=slate", entry.Index).header.Get(push.HeaderFallback)
	}
	f.source.shedTracks.Store(1<<topTrack | 1<<lowTrack)
	for range 5 {
		require.Equal(t, "v2", putPart(lowestTrack))
	}
	f.source.shedTracks.Store(1 << topTrack)
	require.Equal(t, "v2", putPart(lowestTrack), "v1 is demanded too late for this keyframe")
	for range 4 {
		require.Equal(t, "v2", putPart(lowTrack, lowestTrack))
	}
	assert.Equal(t, "v1", putPart(lowTrack, lowestTrack))
}

func TestPlaylistOmitsTheEventsThatAViewerHas(t *testing.T) {
	f := newFixture(t, servicetest.Options{})
	var last *media.IndexEntry
	for count := range 30 {
		last = f.timeline.Next()
		last.Events = []media.Event{{ID: fmt.Sprint("a", count), Time: last.Start}, {ID: fmt.Sprint("b", count), Time: last.Start}}
		f.putEntry(last)
	}
	reload := func(eventsFrom any) result {
		return f.get(reloadPath+"&events_from=%v", "audio", last.Segment, 4, eventsFrom)
	}
	for eventsFrom, expected := range map[uint64]int{0: 40, last.Index - 1: 4, last.Index: 2, 1<<53 - 1: 0} {
		body := reload(eventsFrom).body
		assert.Contains(t, body, "#EXT-X-PRELOAD-HINT")
		assert.Equal(t, expected, strings.Count(body, "#EXT-X-DATERANGE"))
		assert.Equal(t, expected > 0, strings.Contains(body, `ID="a29"`))
	}
	assert.Equal(t, http.StatusBadRequest, reload("x").status)
}
