package stage_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/plan"
	"github.com/sobel-market/livedge/internal/delivery/stage"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/media/filler"
	"github.com/sobel-market/livedge/internal/protocol/fmp4"
	"github.com/sobel-market/livedge/internal/protocol/hls"
)

const partDuration = 200 * time.Millisecond

var audioConfig = media.TrackConfig{Track: media.TrackAudio, Data: []byte{0x11, 0x90}}

func newEntry(index uint64) *media.IndexEntry {
	isSegmentStart := index%5 == 0
	return &media.IndexEntry{
		Index: index, Segment: index / 5, PartInSegment: int(index % 5),
		Start: time.Duration(index) * partDuration, Duration: partDuration, CaptureTime: time.Unix(1e9, 0),
		Tracks: []media.TrackEntry{
			{Track: media.TrackAudio, Timescale: 48000, StartTicks: int64(index) * 9216, DurationTicks: 9216, Present: true},
			{Track: media.TrackVideo0, Timescale: 90000, StartTicks: int64(index) * 18000, DurationTicks: 18000, Present: true, Keyframe: isSegmentStart},
		},
	}
}

func newFrames(count, size int) (payload []byte) {
	for number := range count {
		payload = media.Frame{DecodeTime: int64(number) * 1024, Duration: 1024, Keyframe: true, Data: make([]byte, size)}.AppendTo(payload)
	}
	return payload
}

// crossLink returns regional as the edge receives it at cut.
func crossLink(t testing.TB, regional *stage.Part, track media.Track, cut plan.Cut) *stage.Part {
	payload, err := regional.Encode(stage.GetForm(cut, track), &stage.Times{})
	require.NoError(t, err)
	edge, err := stage.NewPart(track, 10, stage.GetForm(cut, track), payload)
	require.NoError(t, err)
	return edge
}

func TestEveryCutYieldsTheCanonicalBytes(t *testing.T) {
	frames := newFrames(9, 170)
	expected, err := fmp4.EncodePart(10, frames)
	require.NoError(t, err)
	record, err := stage.NewPart(media.TrackIndex, 10, stage.FormSaved, (&media.IndexRecord{Entry: *newEntry(10), OriginState: []byte("state"), Audio: frames}).Encode())
	require.NoError(t, err)
	video, err := stage.NewPart(media.TrackVideo0, 10, stage.FormSaved, frames)
	require.NoError(t, err)
	// One regional part serves sites at every cut, the later cuts first.
	for _, cut := range []plan.Cut{4, 3, 2, 1, 0} {
		edgeRecord := crossLink(t, record, media.TrackIndex, cut)
		audio, err := edgeRecord.PackageAudio(&audioConfig, &stage.Times{})
		require.NoError(t, err)
		require.Equal(t, expected, audio, "audio at cut %d", cut)
		require.Equal(t, record.Entry(), edgeRecord.Entry())
		packaged, err := crossLink(t, video, media.TrackVideo0, cut).Encode(stage.FormPackaged, &stage.Times{})
		require.NoError(t, err)
		require.Equal(t, expected, packaged, "video at cut %d", cut)
		pieces, err := crossLink(t, video, media.TrackVideo0, cut).PackageVideo(&stage.Times{})
		require.NoError(t, err)
		require.Equal(t, expected, slices.Concat(pieces...), "pieces at cut %d", cut)
	}
}

func TestRebuiltPartYieldsTheCanonicalBytesInAnyOrder(t *testing.T) {
	saved := newFrames(6, 500)
	frames, err := media.DecodeFrames(nil, saved)
	require.NoError(t, err)
	expected := map[stage.Form][]byte{stage.FormSaved: saved, stage.FormPackaged: fmp4.AppendPart(nil, 10, frames)}
	for _, forms := range [][]stage.Form{{stage.FormSaved, stage.FormPackaged}, {stage.FormPackaged, stage.FormSaved}} {
		part := stage.NewRebuiltPart(10, frames, len(saved))
		require.Equal(t, len(saved), part.Size())
		for _, form := range forms {
			pieces, err := part.PackageVideo(&stage.Times{})
			require.NoError(t, err)
			require.Equal(t, expected[stage.FormPackaged], slices.Concat(pieces...))
			payload, err := part.Encode(form, &stage.Times{})
			require.NoError(t, err)
			require.Equal(t, expected[form], payload)
		}
		require.Equal(t, len(saved)+len(expected[stage.FormPackaged]), part.Size())
	}
}

func TestAbsentAudioBecomesTheSameSilenceAtEveryCut(t *testing.T) {
	entry := newEntry(10)
	entry.Tracks[0].Present = false
	expected, err := fmp4.EncodePart(10, filler.SilencePayload(entry.Tracks[0], audioConfig))
	require.NoError(t, err)
	record, err := stage.NewPart(media.TrackIndex, 10, stage.FormSaved, (&media.IndexRecord{Entry: *entry}).Encode())
	require.NoError(t, err)
	for cut := range plan.Cut(plan.CutCount) {
		audio, err := crossLink(t, record, media.TrackIndex, cut).PackageAudio(&audioConfig, &stage.Times{})
		require.NoError(t, err)
		require.Equal(t, expected, audio)
	}
}

func TestPartRejectsInvalidInput(t *testing.T) {
	_, err := stage.NewPart(media.TrackIndex, 11, stage.FormSaved, (&media.IndexRecord{Entry: *newEntry(10)}).Encode())
	require.ErrorContains(t, err, "index record 11 holds entry 10")
	packaged, err := stage.NewPart(media.TrackVideo0, 10, stage.FormPackaged, []byte("moof"))
	require.NoError(t, err)
	_, err = packaged.Encode(stage.FormSaved, &stage.Times{})
	require.ErrorContains(t, err, "not available in form 0")
}

func TestFilterRenditions(t *testing.T) {
	top := media.TrackSet(0).With(media.TrackVideo0)
	unfiltered, capped := stage.FilterRenditions(plan.Assignment{Cut: plan.CutAllEdge, RenditionCap: 1}, 3)
	require.Equal(t, []media.TrackSet{stage.AllRenditions &^ top, top}, []media.TrackSet{unfiltered, capped})
	unfiltered, capped = stage.FilterRenditions(plan.Assignment{Cut: plan.CutAfterFilter, RenditionCap: 1}, 1)
	require.Zero(t, unfiltered|capped, "a cap keeps the only rendition")
}

func newManifest(first, last uint64) *stage.Manifest {
	manifest := &stage.Manifest{MaxContentAge: 6 * time.Second}
	for index := first; index <= last; index++ {
		manifest.Append(newEntry(index))
	}
	return manifest
}

func TestManifestDependsOnlyOnItsWindow(t *testing.T) {
	render := func(manifest *stage.Manifest, upstream hls.Playlist) hls.Playlist {
		playlist, found := manifest.Render(media.TrackVideo0, upstream, &stage.Times{})
		require.True(t, found)
		return playlist
	}
	requireFound := func(index uint64, found bool) uint64 {
		require.True(t, found)
		return index
	}
	long, warm, short := newManifest(10, 62), newManifest(35, 62), newManifest(55, 62)
	expected := render(long, hls.Playlist{})
	require.Equal(t, expected, render(warm, hls.Playlist{}))
	require.Equal(t, expected, render(warm, render(short, hls.Playlist{})), "a shorter upstream playlist is replaced")
	require.EqualValues(t, 55, render(short, expected).FirstIndex, "a playlist never lists what the node lacks")

	require.EqualValues(t, 55, requireFound(long.FindKeyframe(media.TrackVideo0, 800*time.Millisecond)))
	require.EqualValues(t, 60, requireFound(long.FindKeyframe(media.TrackVideo0, 0)))
	long.Append(newEntry(70))
	require.EqualValues(t, 70, requireFound(long.FindSegmentStart(time.Minute)), "a gap restarts the run")
}

func BenchmarkStages(b *testing.B) {
	record := (&media.IndexRecord{Entry: *newEntry(10), OriginState: make([]byte, 64), Audio: newFrames(9, 170)}).Encode()
	for _, test := range []struct {
		name    string
		track   media.Track
		form    stage.Form
		payload []byte
	}{
		{"extract audio", media.TrackIndex, stage.FormExtracted, record},
		{"package audio", media.TrackIndex, stage.FormPackaged, record},
		{"package 500 kbit/s", media.TrackVideo0, stage.FormPackaged, newFrames(6, 2083)},
		{"package 2500 kbit/s", media.TrackVideo0, stage.FormPackaged, newFrames(6, 10416)},
	} {
		b.Run(test.name, func(b *testing.B) {
			for b.Loop() {
				part, _ := stage.NewPart(test.track, 10, stage.FormSaved, test.payload)
				if _, err := part.Encode(test.form, &stage.Times{}); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
	b.Run("render playlist", func(b *testing.B) {
		manifest := newManifest(10, 42)
		for b.Loop() {
			manifest.Render(media.TrackVideo0, hls.Playlist{}, &stage.Times{})
		}
	})
}
