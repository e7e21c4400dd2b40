package edge

import (
	"encoding/hex"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/node/service/servicetest"
)

func TestDerivedRenditionIsListedWithTheFrameRateOfItsSource(t *testing.T) {
	f := newFixture(t, servicetest.Options{})
	// This configuration states 30000/1001 frames per second. That of v1 has no timing.
	config, err := hex.DecodeString("0164000dffe100186764000dacd941419f9f011000003e90000ea600f142996001000668ebe3cb22c0fdf8f800")
	require.NoError(t, err)
	f.timeline.Configs[1].Data = config
	for range 15 {
		entry := f.timeline.Next()
		entry.Tracks[2].IsDerived = true
		f.putEntry(entry)
	}
	assert.Equal(t, 2, strings.Count(f.get("index.m3u8").body, "FRAME-RATE=29.970,"))
}

// A stock player reads index.m3u8 once, so a late transcoder must not remove its renditions from it.
func TestMultivariantPlaylistListsADerivedRenditionThroughAShortAbsence(t *testing.T) {
	f := newFixture(t, servicetest.Options{})
	putEntries := func(count int, isPresent bool) {
		for range count {
			entry := f.timeline.Next()
			derived := &entry.Tracks[2]
			derived.IsDerived, derived.Present, derived.Keyframe = true, isPresent, derived.Keyframe && isPresent
			f.putEntry(entry)
		}
	}
	putEntries(15, true)
	putEntries(10, false)
	assert.Contains(t, f.get("index.m3u8").body, "v1/playlist.m3u8")
	putEntries(50, false)
	assert.NotContains(t, f.get("index.m3u8").body, "v1/playlist.m3u8")
}
