package archive

import (
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func openUsedDirectory(path string) *directory {
	store := &directory{path: path}
	store.RequireExisting()
	return store
}

func requireNewChannelIsArchived(t *testing.T, store Store) {
	t.Helper()
	_, err := store.Get(t.Context(), "a/v0.m3u8")
	require.ErrorIs(t, err, fs.ErrNotExist)
	_, err = store.Put(t.Context(), "a/v0.m3u8", "", []byte("new"), "")
	require.NoError(t, err)
	requireContent(t, store, "new")
}

func TestCleanupOfEmptyFilesAndDirectoriesKeepsTheArchiveMounted(t *testing.T) {
	root := t.TempDir()
	_, err := (&directory{path: root}).Put(t.Context(), "earlier/show/source/100.bin", "", []byte("1"), "")
	require.NoError(t, err)
	require.NoError(t, os.RemoveAll(filepath.Join(root, "earlier")))
	require.NoError(t, exec.CommandContext(t.Context(), "find", root, "-mindepth", "1", "-empty", "-delete").Run())
	requireNewChannelIsArchived(t, openUsedDirectory(root))
}

// Release 5237dcef left the staging directory empty, and a rule by age removes the marker file.
func TestDirectoryWithAShowAndNoStagingDirectoryIsMounted(t *testing.T) {
	root := filepath.Join(t.TempDir(), "archive[1]")
	require.NoError(t, os.MkdirAll(filepath.Join(root, "earlier/show/source"), 0o755))
	requireNewChannelIsArchived(t, openUsedDirectory(root))
}

func TestDirectoryWithOnlyUnrelatedFilesIsNotMounted(t *testing.T) {
	root := t.TempDir()
	require.NoError(t, os.MkdirAll(filepath.Join(root, "lost+found/1"), 0o755))
	require.NoError(t, os.WriteFile(filepath.Join(root, "NOT_MOUNTED"), nil, 0o644))
	for _, path := range []string{root, filepath.Join(root, "absent")} {
		_, err := openUsedDirectory(path).Put(t.Context(), "a/v0.m3u8", "", []byte("new"), "")
		require.ErrorContains(t, err, "mount its volume")
		require.NoDirExists(t, filepath.Join(path, stagingDirectoryName))
	}
}
