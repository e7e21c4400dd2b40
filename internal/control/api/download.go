package api

import (
	"crypto/sha256"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/sobel-market/livedge/internal/storage/recording"
	"github.com/sobel-market/livedge/internal/system/bytecache"
)

const (
	// A node remembers about 14,000 downloads, each for downloadLifetime.
	downloadCacheBytes = 4 << 20
	downloadLifetime   = 24 * time.Hour
)

// download is the recording of a URL that a client got from its first byte.
type download struct {
	// etag is empty for a response without a length.
	etag string
	// isFinal is true if the recording could no longer change, and lacked no part that a lost node may return.
	isFinal bool
}

// isSameFile reports whether d and other are known to have the same bytes.
func (d download) isSameFile(other download) bool {
	if d.etag == "" || other.etag == "" {
		return d.isFinal && other.isFinal
	}
	return d.etag == other.etag
}

// mixedVersions stands for clients that cannot be told apart, and have got different files. It is the same as no file.
var mixedVersions = download{etag: "mixed"}

// downloads stands in for If-Range, which curl, wget, ffmpeg and video elements do not send when they resume.
type downloads struct {
	cache *bytecache.Cache[download]
	// mutex makes each update of cache atomic.
	mutex *sync.Mutex
}

func newDownloads() downloads {
	return downloads{bytecache.New[download](downloadCacheBytes), new(sync.Mutex)}
}

func formatDownloadKey(r *http.Request) string {
	host, _, _ := net.SplitHostPort(r.RemoteAddr) // An address without a port only makes the key less specific.
	key := sha256.Sum256(fmt.Appendf(nil, "%q %q %q %q", r.RequestURI, r.Header.Get("Authorization"), r.UserAgent(), host))
	return string(key[:])
}

// isContinuation reports whether r asks for more of a file of which its client has a part.
func isContinuation(r *http.Request) bool {
	byteRange := r.Header.Get("Range")
	return byteRange != "" && (!strings.HasPrefix(byteRange, "bytes=0-") || r.Header.Get("If-Range") != "")
}

// recordResponse remembers what r gets, unless its client may keep a part of an earlier response. A client that
// starts again sends the same requests as a second client, so a continuation after two different files may belong to either.
func (d downloads) recordResponse(r *http.Request, response download) {
	if isContinuation(r) || r.Method == http.MethodHead {
		return
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	key := formatDownloadKey(r)
	if started, isKnown := d.cache.Find(key); isKnown && !started.isSameFile(response) {
		response = mixedVersions
	}
	d.cache.Put(key, bytecache.Entry[download]{Value: response, Lifetime: downloadLifetime})
}

// streamedDownload is a response without a length. It is recorded as final for as long as isFinal holds.
type streamedDownload struct {
	io.Writer
	downloads downloads
	request   *http.Request
	isFinal   func() bool
	// recorded is nil until the first write.
	recorded *download
}

func (s *streamedDownload) Write(data []byte) (int, error) {
	if current := (download{isFinal: s.isFinal()}); s.recorded == nil || *s.recorded != current {
		s.recorded = &current
		s.downloads.recordResponse(s.request, current)
	}
	return s.Writer.Write(data)
}

// serveFile ignores a Range that would join file to a part of another version, as RFC 9110, section 14.2 allows.
func (d downloads) serveFile(w http.ResponseWriter, r *http.Request, file *recording.SpooledFile, isFinal bool) {
	current := download{file.FormatETag(), isFinal}
	d.recordResponse(r, current)
	// A download that began at another node may be of any version.
	started, _ := d.cache.Find(formatDownloadKey(r))
	if isUnconditional := r.Header.Get("If-Range")+r.Header.Get("If-Match") == ""; isUnconditional && started == mixedVersions {
		// A player that is offered ranges would seek, and fail.
		w = rangelessWriter{w}
		r = withoutRange(r)
	} else if isUnconditional && isContinuation(r) && !started.isSameFile(current) {
		r = withoutRange(r)
	}
	w.Header().Set("ETag", current.etag)
	http.ServeContent(w, r, "", time.Time{}, file.NewReader())
}

func withoutRange(r *http.Request) *http.Request {
	r = r.Clone(r.Context())
	r.Header.Del("Range")
	return r
}

// rangelessWriter replaces the Accept-Ranges of http.ServeContent.
type rangelessWriter struct{ http.ResponseWriter }

func (w rangelessWriter) WriteHeader(status int) {
	w.Header().Set("Accept-Ranges", "none")
	w.ResponseWriter.WriteHeader(status)
}
