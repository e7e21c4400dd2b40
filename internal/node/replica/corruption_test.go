package replica

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
)

// The test searches the segment files, because a read through the store would start the repair.
func TestCorruptPartOfASealedSegmentIsRepairedWithoutARead(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil, "a", "b", "c")
	origin := f.acquire("a")
	f.publish(origin, 5)
	video := buildVideo(origin, media.FirstIndex(1))
	pattern := filepath.Join(f.getPartsDirectory("c"), "media-*.log")
	hasIntactCopy := func() bool {
		paths, err := filepath.Glob(pattern)
		return err == nil && slices.ContainsFunc(paths, func(path string) bool {
			content, err := os.ReadFile(path)
			return err == nil && bytes.Contains(content, video.Payload)
		})
	}
	f.waitUntil(hasIntactCopy)
	f.cluster.Stop("c")
	paths, err := filepath.Glob(pattern)
	require.NoError(t, err)
	content, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	content[bytes.Index(content, video.Payload)]++
	require.NoError(t, os.WriteFile(paths[0], content, 0o600))

	f.startService(f.cluster.Restart("c"))
	f.waitUntilRepaired("c")
	require.True(t, hasIntactCopy(), "c reports healthy without an intact copy of %s", video.PartKey)
}
