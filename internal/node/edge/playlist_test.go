package edge

import (
	"encoding/hex"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/node/service/servicetest"
	"github.com/sobel-market/livedge/internal/protocol/hls"
)

// putLateEntry delivers the next entry, which the origin cut cutDelay after its end, and which took 50 ms to the edge.
func (f *fixture) putLateEntry(cutDelay time.Duration) *media.IndexEntry {
	entry := f.timeline.Next()
	entry.CutDelay = cutDelay
	f.clock.Store(max(f.clock.Load(), entry.CaptureTime.Add(entry.Duration+cutDelay+50*time.Millisecond).UnixNano()))
	return f.putEntry(entry)
}

// findFirstListed returns the first entry of the audio playlist that ends at last.
func (f *fixture) findFirstListed(last *media.IndexEntry) *media.IndexEntry {
	playlist := f.get(reloadPath, "audio", last.Segment, last.PartInSegment)
	assertEndsAt(f.t, playlist, last)
	number, err := strconv.ParseUint(regexp.MustCompile(`MEDIA-SEQUENCE:(\d+)`).FindStringSubmatch(playlist.body)[1], 10, 64)
	require.NoError(f.t, err)
	return f.timeline.Entries[slices.IndexFunc(f.timeline.Entries, func(entry *media.IndexEntry) bool { return hls.ToSequenceNumber(entry.Segment) == number })]
}

func TestPlaylistOfALaggingHostKeepsThreeTargetDurationsWithinTheAgeLimit(t *testing.T) {
	for _, cutDelay := range []time.Duration{100 * time.Millisecond, 700 * time.Millisecond, 950 * time.Millisecond, 1700 * time.Millisecond} {
		t.Run(fmt.Sprint(cutDelay), func(t *testing.T) {
			f := newFixture(t, servicetest.Options{})
			for range 20 {
				f.putLateEntry(cutDelay)
			}
			first := f.timeline.Entries[0]
			for range 10 {
				last, previousIndex := f.putLateEntry(cutDelay), first.Index
				first = f.findFirstListed(last)
				assert.GreaterOrEqual(t, first.Index, previousIndex, "a segment is listed again")
				assert.Less(t, f.service.now().Sub(first.CaptureTime), 4850*time.Millisecond)
				if cutDelay < time.Second {
					assert.GreaterOrEqual(t, last.End()-first.Start, hls.MinPlaylistDuration)
				}
			}
		})
	}
}

func TestSegmentIsNotListedAgainWhenTheHostStartsToLag(t *testing.T) {
	f := newFixture(t, servicetest.Options{})
	last := f.putParts(17)
	f.advanceClock(f.timeline.Entries[0].CaptureTime.Add(4550 * time.Millisecond).Sub(f.service.now()))
	require.Same(t, f.timeline.Entries[5], f.findFirstListed(last))
	assert.Same(t, f.timeline.Entries[5], f.findFirstListed(f.putLateEntry(950*time.Millisecond)))
}

func TestOnlyAPageGetsAStartOffsetInItsVideoPlaylists(t *testing.T) {
	f := newFixture(t, servicetest.Options{})
	last := f.putParts(19)
	assert.NotContains(t, f.get("index.m3u8").body, "start=1")
	assert.NotContains(t, f.get(reloadPath, "v0", last.Segment, 0).body, "#EXT-X-START")
	f.addHeader("User-Agent", "Mozilla/5.0")
	assert.Equal(t, []string{"v0/playlist.m3u8?start=1", "v1/playlist.m3u8?start=1"}, listURIs(f.get("index.m3u8").body))
	assert.Contains(t, f.get(reloadPath+"&start=1", "v0", last.Segment, 0).body, "#EXT-X-START:TIME-OFFSET=2.50000,PRECISE=YES\n")
}

func TestMultivariantPlaylistFollowsTheAuthoringRules(t *testing.T) {
	const independent = "#EXT-X-INDEPENDENT-SEGMENTS\n"
	f := newFixture(t, servicetest.Options{})
	// x264 states 30000/1001 frames per second in this configuration. That of v1 has no timing.
	config, err := hex.DecodeString("0164000dffe100186764000dacd941419f9f011000003e90000ea600f142996001000668ebe3cb22c0fdf8f800")
	require.NoError(t, err)
	f.timeline.Configs[1].Data = config
	f.putParts(14)
	assert.NotContains(t, f.get("index.m3u8").body, independent, "the keyframe interval is not known yet")
	last := f.putParts(1)
	playlist := f.get("index.m3u8").body
	for _, expected := range []string{independent, "RESOLUTION=320x180,FRAME-RATE=29.970,", `NAME="audio",LANGUAGE="und"`} {
		assert.Contains(t, playlist, expected)
	}
	assert.Equal(t, 1, strings.Count(playlist, "FRAME-RATE"))
	assert.Contains(t, f.get(reloadPath, "audio", last.Segment, 0).body, independent)
	assert.NotContains(t, f.get(reloadPath, "v0", last.Segment, 0).body, independent)

	dependent := f.timeline.Next()
	dependent.Tracks[2].Keyframe = false
	f.putEntry(dependent)
	playlist = f.get("index.m3u8").body
	assert.NotContains(t, playlist, independent)

	f.addHeader("Accept-Encoding", "gzip")
	compressed := f.get("index.m3u8")
	assert.Equal(t, []string{"gzip", "Accept-Encoding"}, []string{compressed.header.Get("Content-Encoding"), compressed.header.Get("Vary")})
	text, err := hls.Playlist{Gzip: []byte(compressed.body)}.Text()
	require.NoError(t, err)
	assert.Equal(t, playlist, string(text))
}

func TestPushOnlyVideoIsTheSlateInAPlaylist(t *testing.T) {
	f := newFixture(t, servicetest.Options{})
	f.putParts(5)
	entry := f.timeline.Next()
	entry.Tracks[1].IsPushOnly = true
	f.putVideo(f.putEntry(entry))
	assert.Equal(t, "slate", f.get("v0/%d.m4s?fallback=slate", entry.Index).header.Get("Livedge-Fallback"))
	f.openPush("push?tracks=v0&from=%d", entry.Index).expect("entry 5", "init v0", "v0 5")
}
