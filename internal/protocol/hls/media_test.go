package hls

import (
	"encoding/json"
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
	assert.Equal(t, mediaPlaylistHeader+fmt.Sprintf(`#EXT-X-MEDIA-SEQUENCE:67108864
#EXT-X-DISCONTINUITY-SEQUENCE:1048576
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
#EXT-X-RENDITION-REPORT:URI="../audio/playlist.m3u8",LAST-MSN=67108865,LAST-PART=1
#EXT-X-RENDITION-REPORT:URI="../slate/playlist.m3u8",LAST-MSN=67108865,LAST-PART=1
#EXT-X-RENDITION-REPORT:URI="../v1/playlist.m3u8",LAST-MSN=67108865,LAST-PART=1
`, timeline.Configs[1].Version()), renderText(t, media.TrackVideo0, timeline.Entries))
}

func TestWindowHasFourSegmentsAndDependsOnlyOnRecentEntries(t *testing.T) {
	entries := newTimeline(60).Entries
	for end := 30; end <= len(entries); end++ {
		text := renderText(t, media.TrackSlate, entries[:end])
		// The fourth segment is complete with its last part, so the hint is always in the open one.
		assert.Equal(t, 3+entries[end-1].PartInSegment/4, strings.Count(text, "#EXTINF"))
		assert.Equal(t, text, renderText(t, media.TrackSlate, entries[end-25:end]))
	}
}

func TestWindowStopsAtBreaks(t *testing.T) {
	timeline := newTimeline(8)
	timeline.Entries[7].EndOfShow = true
	text := renderText(t, media.TrackAudio, timeline.Entries)
	assert.True(t, strings.HasSuffix(text, "#EXTINF:0.60000,\ns4294967297.m4s?fallback=silence\n#EXT-X-ENDLIST\n"), text)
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
	pathways := []Pathway{{LocalPathway, "p/"}, {"b", "http://b/"}}
	const variant = `#EXT-X-STREAM-INF:BANDWIDTH=1250000,AVERAGE-BANDWIDTH=1000000,CODECS="avc1.64001f,mp4a.40.2",RESOLUTION=720x1280,CLOSED-CAPTIONS="cc",STABLE-VARIANT-ID="v0",`
	assert.Equal(t, `#EXTM3U
#EXT-X-VERSION:6
#EXT-X-START:TIME-OFFSET=-0.65000,PRECISE=YES
#EXT-X-CONTENT-STEERING:SERVER-URI="p/steering.json",PATHWAY-ID="local"
#EXT-X-MEDIA:TYPE=CLOSED-CAPTIONS,GROUP-ID="cc",NAME="Captions",LANGUAGE="und",AUTOSELECT=YES,INSTREAM-ID="CC1"
#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="local",NAME="audio",LANGUAGE="und",DEFAULT=YES,AUTOSELECT=YES,CHANNELS="2",STABLE-RENDITION-ID="audio",URI="p/audio/playlist.m3u8"
`+variant+`PATHWAY-ID="local",AUDIO="local"
p/v0/playlist.m3u8
#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="b",NAME="audio",LANGUAGE="und",DEFAULT=YES,AUTOSELECT=YES,CHANNELS="2",STABLE-RENDITION-ID="audio",URI="http://b/audio/playlist.m3u8"
`+variant+`PATHWAY-ID="b",AUDIO="b"
http://b/v0/playlist.m3u8
`+variant+`AUDIO="b"
http://b/v0/playlist.m3u8
`, string(Multivariant{Renditions: []Rendition{audio, video}, Pathways: pathways, IsSteered: true, StartDistance: partHoldBack}.Render()))
	assert.NotContains(t, string(Multivariant{Renditions: []Rendition{video}, Pathways: pathways[:1]}.Render()), "AUDIO")
	assert.True(t, strings.HasSuffix(string(Multivariant{Renditions: []Rendition{audio}, Pathways: pathways}.Render()), "CODECS=\"mp4a.40.2\"\np/audio/playlist.m3u8\n"))
}

func TestPlayersStartAtAKeyframe(t *testing.T) {
	entries := newTimeline(40).Entries
	assert.Equal(t, partHoldBack, FindStartDistance(SelectWindow(entries, maxContentAge)))
	for position := 5; position < len(entries); position += 10 {
		entries[position].Tracks[1].Keyframe = false
	}
	for end := 20; end <= len(entries); end++ {
		window := SelectWindow(entries[:end], maxContentAge)
		distance := FindStartDistance(window)
		// The player's first playlist has at least one more part.
		assert.InDelta(t, 225, ((entries[end-1].End() + 200*time.Millisecond - distance) % (2 * time.Second)).Milliseconds(), 75, "just after a keyframe")
		assert.InDelta(t, 1475, distance.Milliseconds(), 825)

		offset, found := findStartOffset(window)
		require.True(t, found)
		assert.Equal(t, 1500*time.Millisecond, (window[0].Start+offset)%(2*time.Second), "just before a keyframe")
		assert.InDelta(t, 2000, (entries[end-1].End() - window[0].Start - offset).Milliseconds(), 900)
	}
	text := renderText(t, media.TrackVideo0, entries)
	assert.NotContains(t, text, "#EXT-X-START")
	withStart := AddStartOffset([]byte(text), SelectWindow(entries, maxContentAge))
	assert.Contains(t, string(withStart), "#EXT-X-START:TIME-OFFSET=1.50000,PRECISE=YES\n")
	assert.Equal(t, withStart, AddStartOffset(withStart, SelectWindow(entries, maxContentAge)))
	assert.Equal(t, partHoldBack, FindStartDistance(entries[5:10]))
	offset, _ := findStartOffset(entries[9:15])
	assert.Positive(t, offset)
}

func TestAudioHasTheCommonDateAndDuration(t *testing.T) {
	entries := newTimeline(6).Entries
	entries[4].Tracks[0].DurationTicks += 480
	entries[5].Tracks[0].StartTicks += 480
	assert.Contains(t, renderText(t, media.TrackAudio, entries),
		"DURATION=0.21000,URI=\"4294967300.m4s?fallback=silence\",INDEPENDENT=YES\n#EXTINF:1.00000,\ns4294967296.m4s?fallback=silence\n#EXT-X-PROGRAM-DATE-TIME:2027-01-08T12:00:01.000Z\n")
}

func TestSequenceNumbersFitIn31BitsAndFollowGenerations(t *testing.T) {
	assert.EqualValues(t, 7, ToSequenceNumber(7))
	for generation := range uint32(100) {
		last, next := media.FirstIndex(generation)+5_000_000, media.FirstIndex(generation+1)
		assert.Less(t, ToSequenceNumber(last), uint64(1<<31))
		assert.Equal(t, ToSequenceNumber(last), ToSequenceNumber(ToSequenceNumber(last)))
		assert.EqualValues(t, 2, CountSegmentsAfter(ToSequenceNumber(last)+2, last))
		assert.Positive(t, CountSegmentsAfter(ToSequenceNumber(next), last))
		assert.Negative(t, CountSegmentsAfter(ToSequenceNumber(last), next))
		entry := &media.IndexEntry{Segment: last, CaptureTime: time.Unix(clockEpoch, 0).AddDate(1, 0, 0)}
		next, _ = SelectFirstNumbers(next, entry.CaptureTime.Add(20*time.Second))
		assert.True(t, StartsNextGeneration(ToSequenceNumber(next+3), entry))
		assert.False(t, StartsNextGeneration(ToSequenceNumber(last+3), entry))
	}
}

func TestSteeringCloneHasEveryReplacement(t *testing.T) {
	manifest := NewSteeringManifest()
	manifest.AddClone(Pathway{"b", "https://b.example:8443/live/c/"}, media.TrackSet(0).With(media.TrackVideo0))
	text, err := json.Marshal(manifest.Clones)
	require.NoError(t, err)
	assert.JSONEq(t, `[{"BASE-ID": "local", "ID": "b", "URI-REPLACEMENT": {"HOST": "b.example", "PARAMS": {},
		"PER-VARIANT-URIS": {"v0": "https://b.example:8443/live/c/v0/playlist.m3u8"},
		"PER-RENDITION-URIS": {"audio": "https://b.example:8443/live/c/audio/playlist.m3u8"}}}]`, string(text))
}

func TestNewGenerationIncreasesTheDiscontinuitySequence(t *testing.T) {
	renderSequence := func(generation uint32, discontinuityCount uint64) (sequence int32) {
		entry := newTimeline(1).Entries[0]
		entry.Index, entry.Segment, entry.DiscontinuitySequence = media.FirstIndex(generation), media.FirstIndex(generation), discontinuityCount
		_, value, _ := strings.Cut(renderText(t, media.TrackAudio, []*media.IndexEntry{entry}), "#EXT-X-DISCONTINUITY-SEQUENCE:")
		_, err := fmt.Sscan(value, &sequence)
		require.NoError(t, err)
		return sequence
	}
	for generation := range uint32(31) {
		assert.Greater(t, renderSequence(generation+1, 0), renderSequence(generation, 100_000))
	}
}

func TestSequenceNumbersIncreaseInEveryGeneration(t *testing.T) {
	// Each generation has two segments and two discontinuities a second, and the next starts at once.
	entry := &media.IndexEntry{CaptureTime: time.Unix(clockEpoch, 0)}
	for generation := uint32(1); generation < 5000; generation++ {
		lastSequence, lastDiscontinuity := ToSequenceNumber(entry.Segment), toDiscontinuitySequence(entry)
		entry.Index = media.FirstIndex(generation)
		entry.Segment, entry.DiscontinuitySequence = SelectFirstNumbers(entry.Index, entry.CaptureTime)
		require.Equal(t, generation, media.GenerationOf(entry.Segment))
		require.Greater(t, ToSequenceNumber(entry.Segment), lastSequence, "generation %d", generation)
		require.Greater(t, toDiscontinuitySequence(entry), lastDiscontinuity, "generation %d", generation)
		require.Less(t, max(ToSequenceNumber(entry.Segment), toDiscontinuitySequence(entry)), uint64(1<<31))
		seconds := []uint64{1, 20, 86_400}[generation%3]
		entry.Segment, entry.DiscontinuitySequence = entry.Segment+2*seconds, entry.DiscontinuitySequence+2*seconds
		entry.CaptureTime = entry.CaptureTime.Add(time.Duration(seconds) * time.Second)
	}
}
