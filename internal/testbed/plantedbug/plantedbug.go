// Package plantedbug compiles a package with a known mistake, so that a test can require a simulation to catch it.
package plantedbug

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// WriteOverlay returns the value of the go command's -overlay flag that replaces the one occurrence of original in the file at path.
func WriteOverlay(t *testing.T, path, original, replacement string) string {
	source, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, 1, strings.Count(string(source), original), "%s has changed: update the planted bug", path)
	editedPath, overlayPath := filepath.Join(t.TempDir(), filepath.Base(path)), filepath.Join(t.TempDir(), "overlay.json")
	require.NoError(t, os.WriteFile(editedPath, []byte(strings.Replace(string(source), original, replacement, 1)), 0o600))
	overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{path: editedPath}})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	return overlayPath
}
