package statefile

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
)

func TestNoFlippedBitChangesTheSavedCopy(t *testing.T) {
	path := filepath.Join(t.TempDir(), "directory.json.gz")
	expected := cluster.Update{Revision: 7, Channels: []*cluster.Channel{{ID: "vip", Revision: 7, Private: true}}}
	require.NoError(t, Write(path, expected))
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	for bit := range len(content) * 8 {
		damaged := slices.Clone(content)
		damaged[bit/8] ^= 1 << (bit % 8)
		require.NoError(t, os.WriteFile(path, damaged, 0o600))
		if update, err := Read[cluster.Update](path); err == nil {
			require.Equal(t, expected, update, "bit %d", bit)
		} else {
			require.Zero(t, update, "bit %d", bit)
		}
	}
}

func TestWriteFlushesTheDirectoryAfterTheRename(t *testing.T) {
	path := filepath.Join(t.TempDir(), "state.json.gz")
	t.Cleanup(func() { syncDirectory = (*os.File).Sync })
	syncDirectory = func(directory *os.File) error {
		require.Equal(t, filepath.Dir(path), directory.Name())
		require.FileExists(t, path)
		return os.ErrInvalid
	}
	require.ErrorIs(t, Write(path, 1), os.ErrInvalid)
}
