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

func TestListedVideoDoesNotExpireWhileItsRequestWaitsForABackfill(t *testing.T) {
	f := newFixture(t, servicetest.Options{})
	for range 20 {
		f.putEntry(f.timeline.Next())
	}
	first := f.timeline.Entries[0]
	f.advanceClock(first.CaptureTime.Add(5200 * time.Millisecond).Sub(f.service.now()))
	pending := f.startGet("v0/s%d.m4s?fallback=slate", first.Segment)
	f.waitUntil("the wait ends before the segment expires", func() bool {
		deadline := f.openChannel().view.Load().window[4].tracks[topTrack].deadline.Load()
		return deadline != 0 && deadline < first.CaptureTime.Add(f.service.limits.expire).UnixNano()
	})
	f.advanceClock(500 * time.Millisecond)
	assert.Equal(t, "slate", (<-pending).header.Get("Livedge-Fallback"))
}
