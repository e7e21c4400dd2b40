package load

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/fmp4"
	"github.com/sobel-market/livedge/internal/testbed/history"
	"github.com/sobel-market/livedge/internal/testbed/scenario"
	"github.com/sobel-market/livedge/internal/testbed/synthetic"
)

var (
	testStart   = time.Unix(1_800_000_000, 0)
	testChannel = &scenario.Channel{ID: "ch0", Group: &scenario.ChannelGroup{AudioSampleRate: 48000}}
)

// encodeFrames returns a fragment with the selected frames of a video track at 25 fps.
func encodeFrames(t testing.TB, channel string, indexes ...int) []byte {
	source, err := synthetic.NewSource(synthetic.Options{Channel: channel, VideoBitrates: []int{100_000}, FrameRate: 25, StartTime: testStart})
	require.NoError(t, err)
	var all, selected []media.Frame
	for index := range int64(10) {
		all = append(all, media.Frame{DecodeTime: 90000 + index*3600, Duration: 3600, Keyframe: index == 0, Data: source.Next().Data})
	}
	for _, index := range indexes {
		selected = append(selected, all[index])
	}
	return fmp4.AppendFragment(nil, 1, 1, selected)
}

func TestDescribeFrames(t *testing.T) {
	describe := func(fragment []byte) history.Frames {
		frames, _ := describeFrames(nil, fragment, testChannel, media.TrackVideo0, testStart, 0)
		return frames
	}
	fragment := encodeFrames(t, "ch0", 5, 6, 7)
	frames := describe(fragment)
	assert.Equal(t, history.Frames{
		First: 5, Last: 7, Count: 3, Capture: 200 * time.Millisecond, MediaStart: 1200 * time.Millisecond, MediaEnd: 1320 * time.Millisecond, Digest: frames.Digest,
	}, frames)
	fragment[len(fragment)-1]++
	assert.NotEqual(t, frames.Digest, describe(fragment).Digest)
	assert.Contains(t, describe(fragment[:len(fragment)-1]).Defect, "is not a fragment")
	assert.Equal(t, "holds frame 5 of ch1/v0", describe(encodeFrames(t, "ch1", 5)).Defect)
	assert.Equal(t, "holds frame 5 after frame 5", describe(encodeFrames(t, "ch0", 5, 5)).Defect)
	mdat, err := findBox(encodeFrames(t, "ch0", 7), "mdat")
	require.NoError(t, err)
	delayed := media.Frame{Duration: 3600, CompositionOffset: 900, Data: mdat}
	assert.Equal(t, 270*time.Millisecond, describe(fmp4.AppendFragment(nil, 1, 1, []media.Frame{delayed})).Capture)
	assert.Zero(t, describe(fmp4.AppendFragment(nil, 1, 1, []media.Frame{{Duration: 3600, Data: []byte{0, 0, 0, 1, 5}}})))
}

func TestLeadingFillerEndsAtTheFirstHostFrame(t *testing.T) {
	stamped, err := findBox(encodeFrames(t, "ch0", 7), "mdat")
	require.NoError(t, err)
	var frames []media.Frame
	for index, data := range [][]byte{{5}, {5}, stamped, {5}} {
		frames = append(frames, media.Frame{DecodeTime: 90000 + int64(index)*3600, Duration: 3600, Data: data})
	}
	start, end := findLeadingFiller(fmp4.AppendFragment(nil, 1, 1, frames), testChannel, media.TrackVideo0)
	assert.Equal(t, time.Second, start)
	assert.Equal(t, 1080*time.Millisecond, end)
}

func TestFrameHasOneSampleInEveryFragment(t *testing.T) {
	describe := func(from time.Duration, indexes ...int) (history.Frames, []history.Sample) {
		return describeFrames(nil, encodeFrames(t, "ch0", indexes...), testChannel, media.TrackVideo0, testStart, from)
	}
	_, partSamples := describe(0, 5, 6, 7)
	chunkFrames, chunkSamples := describe(0, 6, 7)
	assert.Equal(t, partSamples[1:], chunkSamples)
	assert.NotEqual(t, partSamples[0].Hash, partSamples[1].Hash)
	trimmedFrames, trimmedSamples := describe(chunkFrames.MediaStart, 5, 6, 7)
	assert.Equal(t, chunkFrames, trimmedFrames)
	assert.Equal(t, chunkSamples, trimmedSamples)
}

func FuzzDescribeFrames(f *testing.F) {
	f.Add(encodeFrames(f, "ch0", 0, 1))
	f.Fuzz(func(_ *testing.T, fragment []byte) {
		describeFrames(nil, fragment, testChannel, media.TrackVideo0, testStart, 0)
	})
}

const testPlaylist = `#EXTM3U
#EXT-X-MEDIA-SEQUENCE:7
#EXT-X-MAP:URI="init-1.mp4"
#EXT-X-PROGRAM-DATE-TIME:2027-01-08T06:00:00.000Z
#EXT-X-PART:DURATION=0.20000,URI="40.m4s?fallback=slate",INDEPENDENT=YES
#EXTINF:0.20000,
s7.m4s
#EXT-X-PROGRAM-DATE-TIME:2027-01-08T06:00:00.200Z
#EXT-X-PART:DURATION=0.20000,URI="41.m4s?fallback=slate"
#EXT-X-PART:DURATION=0.20000,URI="42.m4s?fallback=slate"
#EXT-X-PRELOAD-HINT:TYPE=PART,URI="43.m4s?fallback=slate"
`

func TestParsePlaylist(t *testing.T) {
	parsed, err := parsePlaylist(testPlaylist)
	require.NoError(t, err)
	require.Len(t, parsed.parts, 3)
	require.Len(t, parsed.segments, 1)
	newest := parsed.parts[2]
	assert.Equal(t, listedItem{"42.m4s?fallback=slate", 42, parsed.oldestCapture.Add(400 * time.Millisecond), newest.hash}, newest)

	start, end := strings.Index(testPlaylist, "#EXT-X-PROGRAM"), strings.LastIndex(testPlaylist, "#EXT-X-PROGRAM")
	slid, err := parsePlaylist(strings.Replace(testPlaylist[:start], ":7", ":8", 1) + testPlaylist[end:])
	require.NoError(t, err)
	assert.Equal(t, parsed.parts[1:], slid.parts, "removing a segment changes no other entry")

	for old, changed := range map[string]string{":7": ":8", "init-1": "init-2", "00.200Z": "00.201Z", "s7.m4s": "s7.m4s\n#EXT-X-DISCONTINUITY"} {
		other, err := parsePlaylist(strings.Replace(testPlaylist, old, changed, 1))
		require.NoError(t, err)
		assert.NotEqual(t, newest.hash, other.parts[2].hash, changed)
	}
	_, err = parsePlaylist(strings.Replace(testPlaylist, "42.m4s", "44.m4s", 1))
	assert.ErrorContains(t, err, "part 44 follows part 41")
}

func FuzzParsePlaylist(f *testing.F) {
	f.Add(testPlaylist)
	f.Fuzz(func(_ *testing.T, text string) { _, _ = parsePlaylist(text) })
}

func TestResponseMustHoldTheRenditionThatItNames(t *testing.T) {
	fragment := encodeFrames(t, "ch0", 5)
	for _, fallback := range []string{"", "slate", "v2"} {
		frames, _ := describeResponse(fragment, testChannel, media.VideoTrack(1), fallback, testStart)
		assert.Equal(t, "holds frame 5 of ch0/v0", frames.Defect, fallback)
	}
	frames, _ := describeResponse(fragment, testChannel, media.VideoTrack(1), "v0", testStart)
	assert.Empty(t, frames.Defect)
	assert.Equal(t, media.TrackVideo0, frames.Substitute)
}
