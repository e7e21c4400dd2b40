package hls

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/media/mediatest"
)

const maxContentAge = 6 * time.Second

func newTimeline(entryCount int) *mediatest.Timeline {
	timeline := mediatest.NewTimeline(time.Date(2027, 1, 8, 12, 0, 0, 0, time.UTC))
	for range entryCount {
		timeline.Next()
	}
	return timeline
}

func renderText(t *testing.T, track media.Track, entries []*media.IndexEntry) string {
	playlist, found := Render(track, SelectWindow(entries, maxContentAge))
	require.True(t, found)
	text, err := playlist.Text()
	require.NoError(t, err)
	return string(text)
}

func TestRenderVideoPlaylist(t *testing.T) {
	timeline := newTimeline(7)
	timeline.Entries[1].Events = []media.Event{{ID: `bid"1`, Type: "bid", Time: 250 * time.Millisecond, Data: []byte(`{"a":1}`)}}
	for _, entry := range timeline.Entries[5:] {
		entry.DiscontinuitySequence, entry.Tracks[1].InitVersion = 1, 0xab
	}
	timeline.Entries[6].Tracks[1].DurationTicks = 18018
	assert.Equal(t, mediaPlaylistHeader+fmt.Sprintf(`#EXT-X-MEDIA-SEQUENCE:4294967296
#EXT-X-DISCONTINUITY-SEQUENCE:0
#EXT-X-MAP:URI="init-%08x.mp4"
#EXT-X-PROGRAM-DATE-TIME:2027-01-08T12:00:00.000Z
#EXT-X-PART:DURATION=0.20000,URI="4294967296.m4s?fallback=slate",INDEPENDENT=YES
#EXT-X-DATERANGE:ID="bid%%221",CLASS="com.livedge.event",START-DATE="2027-01-08T12:00:00.250Z",DURATION=0,X-TYPE="bid",X-DATA="eyJhIjoxfQ=="
#EXT-X-PART:DURATION=0.20000,URI="4294967297.m4s?fallback=slate"
#EXT-X-PART:DURATION=0.20000,URI="4294967298.m4s?fallback=slate"
#EXT-X-PART:DURATION=0.20000,URI="4294967299.m4s?fallback=slate"
#EXT-X-PART:DURATION=0.20000,URI="4294967300.m4s?fallback=slate"
#EXTINF:1.00000,
s4294967296.m4s?fallback=slate
#EXT-X-DISCONTINUITY
#EXT-X-MAP:URI="init-000000ab.mp4"
#EXT-X-PROGRAM-DATE-TIME:2027-01-08T12:00:01.000Z
#EXT-X-PART:DURATION=0.20000,URI="4294967301.m4s?fallback=slate",INDEPENDENT=YES
#EXT-X-PART:DURATION=0.20020,URI="4294967302.m4s?fallback=slate"
#EXT-X-PRELOAD-HINT:TYPE=PART,URI="4294967303.m4s?fallback=slate"
#EXT-X-RENDITION-REPORT:URI="../audio/playlist.m3u8",LAST-MSN=4294967297,LAST-PART=1
#EXT-X-RENDITION-REPORT:URI="../slate/playlist.m3u8",LAST-MSN=4294967297,LAST-PART=1
#EXT-X-RENDITION-REPORT:URI="../v1/playlist.m3u8",LAST-MSN=4294967297,LAST-PART=1
`, timeline.Configs[1].Version()), renderText(t, media.TrackVideo0, timeline.Entries))
}

func TestWindowHasThreeSegmentsAndDependsOnlyOnRecentEntries(t *testing.T) {
	entries := newTimeline(60).Entries
	for end := 30; end <= len(entries); end++ {
		text := renderText(t, media.TrackSlate, entries[:end])
		assert.Equal(t, 3, strings.Count(text, "#EXTINF"))
		assert.Equal(t, text, renderText(t, media.TrackSlate, entries[end-25:end]))
	}
}

func TestWindowStopsAtBreaks(t *testing.T) {
	timeline := newTimeline(8)
	timeline.Entries[7].EndOfShow = true
	text := renderText(t, media.TrackAudio, timeline.Entries)
	assert.True(t, strings.HasSuffix(text, "#EXTINF:0.60000,\ns4294967297.m4s\n#EXT-X-ENDLIST\n"), text)
	first := timeline.Next()
	assert.Equal(t, []*media.IndexEntry{first}, SelectWindow(timeline.Entries, maxContentAge))

	entries := newTimeline(12).Entries
	assert.Equal(t, entries[10:], SelectWindow(append(entries[:6:6], entries[7:]...), maxContentAge))
	assert.Empty(t, SelectWindow(entries[11:], maxContentAge))
	_, found := Render(media.VideoTrack(4), entries)
	assert.False(t, found)
}

func TestRenderMultivariant(t *testing.T) {
	audio := Rendition{Track: media.TrackAudio, Codec: "mp4a.40.2", Bitrate: 64000, Channels: 2}
	video := Rendition{Track: media.TrackVideo0, Codec: "avc1.64001f", Bitrate: 936000, Width: 720, Height: 1280}
	assert.Equal(t, `#EXTM3U
#EXT-X-VERSION:6
#EXT-X-CONTENT-STEERING:SERVER-URI="/p/steering.json",PATHWAY-ID="local"
#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="audio",NAME="audio",DEFAULT=YES,AUTOSELECT=YES,CHANNELS="2",STABLE-RENDITION-ID="audio",URI="/p/audio/playlist.m3u8"
#EXT-X-STREAM-INF:BANDWIDTH=1250000,AVERAGE-BANDWIDTH=1000000,CODECS="avc1.64001f,mp4a.40.2",RESOLUTION=720x1280,CLOSED-CAPTIONS=NONE,STABLE-VARIANT-ID="v0",PATHWAY-ID="local",AUDIO="audio"
/p/v0/playlist.m3u8
`, string(RenderMultivariant([]Rendition{audio, video}, "/p/", true)))
	assert.NotContains(t, string(RenderMultivariant([]Rendition{video}, "", false)), "AUDIO")
	assert.True(t, strings.HasSuffix(string(RenderMultivariant([]Rendition{audio}, "", true)), "CODECS=\"mp4a.40.2\"\naudio/playlist.m3u8\n"))
}
