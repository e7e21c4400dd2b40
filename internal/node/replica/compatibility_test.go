package replica

import (
	"flag"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/config"
	"github.com/sobel-market/livedge/internal/media"
)

var writeDataDirectory = flag.String("write-data-dir", "", "write a part log in the current format to this new directory")

const storedEntryCount = 4

// TestWriteDataDirectory adds a directory to testdata when the disk format gets a new version.
func TestWriteDataDirectory(t *testing.T) {
	if *writeDataDirectory == "" {
		t.Skip("needs -write-data-dir")
	}
	f := newFixture(t, nil, "a", "b", "c")
	f.publish(f.acquire("a"), storedEntryCount)
	f.cluster.Stop("a")
	// The index log has no table, as after a crash.
	tables, err := filepath.Glob(filepath.Join(f.getPartsDirectory("a"), "index-*.table"))
	require.NoError(t, err)
	require.NoError(t, os.Remove(tables[0]))
	require.NoError(t, os.CopyFS(*writeDataDirectory, os.DirFS(f.getPartsDirectory("a"))))
}

// TestReadsDataDirectoriesOfEarlierReleases must pass on every directory in
// testdata. Never rewrite one: operators have disks in that format.
func TestReadsDataDirectoriesOfEarlierReleases(t *testing.T) {
	directories, err := filepath.Glob("testdata/parts-*")
	require.NoError(t, err)
	require.NotEmpty(t, directories)
	for _, directory := range directories {
		t.Run(filepath.Base(directory), func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, func(node *config.Node) { node.Retention = 100 * 365 * 24 * time.Hour }, "a", "b", "c")
			f.cluster.Stop("a")
			require.NoError(t, os.RemoveAll(f.getPartsDirectory("a")))
			require.NoError(t, os.CopyFS(f.getPartsDirectory("a"), os.DirFS(directory)))
			f.restart("a")

			require.Len(t, f.scanIndexes(time.Time{}, time.Time{}), storedEntryCount)
			writer := &Origin{epoch: 7}
			writer.stream, _ = f.services["a"].findCurrentStream(testChannel)
			for offset := range uint64(storedEntryCount) {
				video := buildVideo(writer, media.FirstIndex(1)+offset)
				f.saved[video.PartKey] = video.Payload
			}
			f.requireSavedPartsReadBack()
			require.Equal(t, media.FirstIndex(1)+storedEntryCount, f.acquire("a").NextIndex())
		})
	}
}
