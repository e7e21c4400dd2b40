package edge

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/sobel-market/livedge/internal/node/service/servicetest"
)

func TestOldSegmentAfterAYoungerOneIsUnlisted(t *testing.T) {
	f := newFixture(t, servicetest.Options{})
	f.putParts(5)
	for range 5 {
		late := f.timeline.Next()
		late.CaptureTime = late.CaptureTime.Add(-3 * time.Second)
		f.putEntry(late)
	}
	last := f.putParts(7)
	playlist := f.get(reloadPath, "audio", last.Segment, 0)
	assertEndsAt(t, playlist, last)
	assert.NotContains(t, playlist.body, fmt.Sprintf("s%d.m4s", f.timeline.Entries[5].Segment))
}
