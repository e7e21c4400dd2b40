package recording

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/publish"
)

func TestAbsentPartsRepeatAnExportAfterTheyAreSaved(t *testing.T) {
	whole := &cutStore{t: t, payloads: map[media.PartKey][]byte{}}
	finishSession(whole.cutGeneration(0, publish.Start{}, 0, 6*time.Second), true, showStart.Add(6*time.Second))
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 0))
		selection := Range{Channel: "ch0", Rendition: media.TrackVideo0}
		if seed%2 == 1 {
			selection.From, selection.To = showStart.Add(time.Duration(random.IntN(3000))*time.Millisecond), showStart.Add(5*time.Second)
		}
		exportFile := func(saved Store, absentParts string) (file []byte, _ string) {
			excluded, err := ParseVersion(absentParts)
			require.NoError(t, err)
			store, output := NewRepeatableStore(saved, excluded), new(bytes.Buffer)
			export, err := Plan(t.Context(), store, selection)
			require.NoError(t, err)
			require.NoError(t, export.WriteFile(t.Context(), output))
			return output.Bytes(), store.GetVersion().String()
		}
		partial := &cutStore{t: t, records: whole.records, payloads: maps.Clone(whole.payloads)}
		for position, record := range whole.records {
			if position == 20 || random.IntN(4) == 0 {
				delete(partial.payloads, media.PartKey{Channel: "ch0", Track: media.TrackVideo0, Index: record.Entry.Index})
			}
		}
		if seed%3 == 2 {
			// The returning node's chunk log adds entries.
			partial.records = whole.records[:21+random.IntN(len(whole.records)-21)]
		}
		earlier, absentParts := exportFile(partial, "")
		later, laterAbsentParts := exportFile(whole, "")
		require.False(t, bytes.Equal(earlier, later), "seed %d", seed)
		require.Regexp(t, `^end\.\d+$`, laterAbsentParts)
		repeated, _ := exportFile(whole, absentParts)
		require.True(t, bytes.Equal(earlier, repeated), "seed %d, absent parts %s", seed, absentParts)
	}
}

func TestExcludedAudioPartsAreAGap(t *testing.T) {
	store := &cutStore{t: t, payloads: map[media.PartKey][]byte{}}
	finishSession(store.cutGeneration(0, publish.Start{}, 0, 6*time.Second), true, showStart.Add(6*time.Second))
	first, last := &store.records[10].Entry, &store.records[14].Entry
	export, err := Plan(t.Context(), NewRepeatableStore(store, Version{AbsentParts: PartSet{{media.TrackAudio, first.Index, last.Index}}}), Range{Channel: "ch0", Rendition: media.TrackVideo0})
	require.NoError(t, err)
	manifest, err := export.Write(t.Context(), new(bytes.Buffer))
	require.NoError(t, err)
	require.Len(t, manifest.Gaps, 1)
	require.Equal(t, []string{"audio not_saved"}, listGapTracks(manifest, manifest.Gaps[0].From))
	require.WithinDuration(t, first.CaptureTime, manifest.Gaps[0].From, 50*time.Millisecond)
	require.WithinDuration(t, getEndTime(last), manifest.Gaps[0].To, 50*time.Millisecond)
}

func TestParsePartSet(t *testing.T) {
	for _, text := range []string{"", "audio.9-9,v0.1-5,v0.7-18446744073709551615"} {
		set, err := ParsePartSet(text)
		require.NoError(t, err)
		require.Equal(t, text, set.String())
	}
	for _, text := range []string{",", "v0", "v0.1", "v9.1-2", "v0.2-1", "v0.1-x", "v0.1-5,v0.5-6", "v1.1-1,v0.2-2"} {
		_, err := ParsePartSet(text)
		require.Error(t, err, text)
	}
}

func TestParseVersion(t *testing.T) {
	for _, text := range []string{"", "v0.1-5", "end.7", "audio.9-9,v0.1-5,end.7"} {
		version, err := ParseVersion(text)
		require.NoError(t, err)
		require.Equal(t, text, version.String())
	}
	for _, text := range []string{"end.", "end.0", "end.7,v0.1-5", "v0.1,end.7", "none"} {
		_, err := ParseVersion(text)
		require.Error(t, err, text)
	}
}
