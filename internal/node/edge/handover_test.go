package edge

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/sobel-market/livedge/internal/node/service/servicetest"
	"github.com/sobel-market/livedge/internal/protocol/push"
)

func TestPlaylistAnnouncesAHandover(t *testing.T) {
	f := newFixture(t, servicetest.Options{})
	last := f.putParts(10)
	assert.Empty(t, f.get(reloadPath, "audio", last.Segment, 0).header.Get(push.HeaderHandover))
	entry := f.timeline.Next()
	entry.IsHandoverDue = true
	last = f.putEntry(entry)
	assert.Equal(t, "1", f.get(reloadPath, "audio", last.Segment, last.PartInSegment).header.Get(push.HeaderHandover))
}
