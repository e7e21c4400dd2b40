package archive

import (
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/minio/minio-go/v7"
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
	var version Version
	for _, expected := range []string{"first", "2"} {
		version, err = store.Put(t.Context(), "a/b.ts", "", []byte(expected), version)
		require.NoError(t, err)
		content, err := store.Get(t.Context(), "a/b.ts")
		require.NoError(t, err)
		require.Equal(t, expected, string(content))
	}
}

// objectServer is an S3 store with one object.
type objectServer struct {
	lacksConditionalWrites bool

	mutex   sync.Mutex // guards the fields below
	content []byte
	etag    string
}

func (s *objectServer) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(r.Body)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	ifMatch, ifNoneMatch := r.Header.Get("If-Match"), r.Header.Get("If-None-Match")
	switch {
	case r.Method != http.MethodPut && s.etag == "":
		w.WriteHeader(http.StatusNotFound)
	case r.Method != http.MethodPut:
		w.Header().Set("ETag", s.etag)
		w.Header().Set("Last-Modified", "Sat, 02 Jan 2027 12:00:00 GMT")
		_, _ = w.Write(s.content)
	case s.lacksConditionalWrites && ifMatch+ifNoneMatch != "":
		w.WriteHeader(http.StatusNotImplemented)
	case ifMatch != "" && ifMatch != s.etag, ifNoneMatch == "*" && s.etag != "":
		w.WriteHeader(http.StatusPreconditionFailed)
	default:
		s.content, s.etag = body, `"`+formatHash(body)+`"`
		w.Header().Set("ETag", s.etag)
	}
}

func openObjectServer(t *testing.T, objects *objectServer) Store {
	server := httptest.NewServer(objects)
	t.Cleanup(server.Close)
	client, err := minio.New(server.Listener.Addr().String(), &minio.Options{Region: "us-east-1", MaxRetries: 1})
	require.NoError(t, err)
	return &bucket{client: client, name: "shows"}
}

func requireContent(t *testing.T, store Store, expected string) {
	t.Helper()
	content, err := store.Get(t.Context(), "a/v0.m3u8")
	require.NoError(t, err)
	require.Equal(t, expected, string(content))
}

func TestDelayedWriteDoesNotReplaceANewerFile(t *testing.T) {
	for name, store := range map[string]Store{"directory": &directory{path: t.TempDir()}, "bucket": openObjectServer(t, &objectServer{})} {
		t.Run(name, func(t *testing.T) {
			for _, expected := range []string{"created", "replaced"} {
				version, err := store.GetVersion(t.Context(), "a/v0.m3u8")
				require.NoError(t, err)
				_, err = store.Put(t.Context(), "a/v0.m3u8", "", []byte(expected), version)
				require.NoError(t, err)
				_, err = store.Put(t.Context(), "a/v0.m3u8", "", []byte("delayed"), version)
				require.ErrorIs(t, err, ErrConflict)
				requireContent(t, store, expected)
			}
		})
	}
}

func TestWriterThatPausesBeforeItsRenameDoesNotReplaceANewerFile(t *testing.T) {
	store := &directory{path: t.TempDir()}
	stagedPath, err := store.stageFile("a/v0.m3u8", []byte("delayed"))
	require.NoError(t, err)
	require.NoError(t, store.reserveName(t.Context(), "a/v0.m3u8", stagedPath, ""))
	_, err = store.Put(t.Context(), "a/v0.m3u8", "", []byte("newer"), "")
	require.NoError(t, err)
	require.ErrorIs(t, store.commitFile("a/v0.m3u8", stagedPath), ErrConflict)
	requireContent(t, store, "newer")
}

func TestBucketWithoutConditionalWritesTakesFiles(t *testing.T) {
	store := openObjectServer(t, &objectServer{lacksConditionalWrites: true})
	_, err := store.Put(t.Context(), "a/v0.m3u8", "", []byte("first"), "")
	require.NoError(t, err)
	requireContent(t, store, "first")
}

func TestBucketWithoutConditionalWritesKeepsAnUnexpectedFile(t *testing.T) {
	store := openObjectServer(t, &objectServer{lacksConditionalWrites: true})
	_, err := store.Put(t.Context(), "a/v0.m3u8", "", []byte("first"), "")
	require.NoError(t, err)
	_, err = store.Put(t.Context(), "a/v0.m3u8", "", []byte("second"), "")
	require.ErrorIs(t, err, ErrConflict)
	requireContent(t, store, "first")
}

func TestResponseWithoutALengthGivesTheWholeFile(t *testing.T) {
	// The server sends a body of this size in chunks.
	expected := strings.Repeat("#", 100_000)
	store := openObjectServer(t, &objectServer{})
	_, err := store.Put(t.Context(), "a/v0.m3u8", "", []byte(expected), "")
	require.NoError(t, err)
	requireContent(t, store, expected)
}
