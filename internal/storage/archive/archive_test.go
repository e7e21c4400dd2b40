package archive

import (
	"io/fs"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestValidateURLNamesTheCause(t *testing.T) {
	for location, expected := range map[string]string{
		"/var/archive":                    "file:// or s3://",
		"file://archive":                  "absolute path",
		"file:archive":                    "absolute path",
		"s3://":                           "bucket",
		"s3://key:hunter2@shows":          "must not have credentials",
		"s3://key:hunter2%@shows":         "must be a URL",
		"s3://shows?endpont=http://host":  `"endpont"`,
		"s3://shows?endpoint=host:9000":   "http://HOST:PORT",
		"s3://shows?endpoint=http://h/ab": "a path",
	} {
		err := ValidateURL(location)
		require.ErrorContains(t, err, expected, location)
		require.NotContains(t, err.Error(), "hunter2")
	}
	require.NoError(t, ValidateURL("s3://shows/a/b?endpoint=http://127.0.0.1:9000&region=eu-west-1"))
}

func TestDirectoryReplacesFiles(t *testing.T) {
	root := filepath.Join(t.TempDir(), "new archive")
	store, err := Open("file://" + root)
	require.NoError(t, err)
	_, err = store.Get(t.Context(), "a/b.ts")
	require.ErrorIs(t, err, fs.ErrNotExist)
	for _, expected := range []string{"first", "2"} {
		require.NoError(t, store.Put(t.Context(), "a/b.ts", "", []byte(expected)))
		content, err := store.Get(t.Context(), "a/b.ts")
		require.NoError(t, err)
		require.Equal(t, expected, string(content))
	}
}
