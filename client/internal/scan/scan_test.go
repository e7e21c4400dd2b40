package scan

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/media/filler"
	"github.com/sobel-market/livedge/internal/protocol/fmp4"
	"github.com/sobel-market/livedge/internal/protocol/hls"
)

func TestReadFragment(t *testing.T) {
	for name, test := range map[string]struct {
		frames   []media.Frame
		expected Fragment
	}{
		"default duration and flags": {
			[]media.Frame{{DecodeTime: 1 << 40, Duration: 1024, Keyframe: true}, {Duration: 1024, Keyframe: true}}, Fragment{1 << 40, 2048, 2, 0, true},
		},
		"every sample field": {
			[]media.Frame{{DecodeTime: 7, Duration: 3000, CompositionOffset: 6000}, {Duration: 3003, Keyframe: true}}, Fragment{7, 6003, 2, 6000, false},
		},
	} {
		data := fmp4.AppendFragment(nil, 1, 1, test.frames)
		fragment, err := ReadFragment(data)
		require.NoError(t, err, name)
		assert.Equal(t, test.expected, fragment, name)
		_, err = ReadFragment(data[:len(data)/2])
		assert.ErrorIs(t, err, ErrMalformed, name)
	}
}

func TestReadTimescale(t *testing.T) {
	data, err := fmp4.EncodeInit(filler.SlateConfig())
	require.NoError(t, err)
	timescale, err := ReadTimescale(data)
	require.NoError(t, err)
	assert.Equal(t, uint32(media.VideoTimescale), timescale)
}

var captureStart = time.Date(2027, 1, 8, 0, 0, 0, 0, time.UTC)

// renderPlaylist returns parts 100 to 106 in segments of five. The second segment has a new configuration.
func renderPlaylist(t testing.TB) []byte {
	var entries []*media.IndexEntry
	for position := range 7 {
		start, segment := time.Duration(position)*200*time.Millisecond, uint64(position/5)
		entries = append(entries, &media.IndexEntry{
			Index: uint64(100 + position), Segment: 20 + segment, PartInSegment: position % 5, DiscontinuitySequence: segment,
			Start: start, Duration: 200 * time.Millisecond, CaptureTime: captureStart.Add(start),
			Tracks: []media.TrackEntry{{
				Track: media.TrackVideo0, Timescale: 1000, StartTicks: start.Milliseconds(), DurationTicks: 200, InitVersion: 0xa0 + uint32(segment), Present: true, Keyframe: position%5 == 0,
			}},
		})
	}
	entries[2].Events = []media.Event{{Sequence: 1<<53 - 2, ID: `a "b",c`, Type: "bid", Time: 450 * time.Millisecond, Data: []byte(`{"amount":5}`)}}
	entries[len(entries)-1].NextEventSequence = 1<<53 - 1
	playlist, _ := hls.Render(media.TrackVideo0, entries)
	text, err := playlist.Text()
	require.NoError(t, err)
	return text
}

func TestParsePlaylist(t *testing.T) {
	var playlist Playlist
	require.NoError(t, playlist.Parse(renderPlaylist(t)))
	require.Len(t, playlist.Parts, 7)
	assert.Equal(t, Part{100, 20, 0, 0xa0, true, captureStart, 0}, playlist.Parts[0])
	assert.Equal(t, Part{106, 21, 1, 0xa1, false, captureStart.Add(1200 * time.Millisecond), 1}, playlist.Parts[6])
	assert.Equal(t, []Event{{1<<53 - 2, `a "b",c`, "bid", []byte(`{"amount":5}`), captureStart.Add(450 * time.Millisecond)}}, playlist.Events)
	assert.Equal(t, uint64(1<<53-1), playlist.NextEventSequence)
	_, isListed := playlist.Find(99)
	assert.False(t, isListed)
	assert.ErrorContains(t, playlist.Parse([]byte("#EXTM3U\n")), "no part")
}

func TestEqualPlaylistsAreDecodedOnce(t *testing.T) {
	text := renderPlaylist(t)
	body := bytes.Clone(text)
	first, err := DecodePlaylist(body, false)
	require.NoError(t, err)
	clear(body)
	second, err := DecodePlaylist(text, false)
	require.NoError(t, err)
	assert.Same(t, first, second)
	assert.Equal(t, text, second.Text)
	_, err = DecodePlaylist(text, true)
	assert.ErrorContains(t, err, "decompress")
}

func FuzzScan(f *testing.F) {
	f.Add(renderPlaylist(f))
	f.Add(fmp4.AppendFragment(nil, 1, 1, []media.Frame{{Duration: 1, CompositionOffset: 1}, {Duration: 2}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _ = ReadFragment(data)
		if timescale, err := ReadTimescale(data); err == nil {
			require.NotZero(t, timescale)
		}
		var playlist Playlist
		if playlist.Parse(data) == nil {
			last := playlist.Parts[len(playlist.Parts)-1]
			found, _ := playlist.Find(last.Index)
			require.Equal(t, last, found)
		}
	})
}
