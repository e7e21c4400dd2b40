package edge

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/sobel-market/livedge/internal/node/service/servicetest"
)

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
