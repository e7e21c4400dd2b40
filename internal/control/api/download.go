package api

import (
	"crypto/sha256"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/sobel-market/livedge/internal/storage/recording"
	"github.com/sobel-market/livedge/internal/system/bytecache"
)

const (
	// A node remembers about 14,000 downloads, each for downloadLifetime.
	downloadCacheBytes = 4 << 20
	downloadLifetime   = 24 * time.Hour
)

// download is the last recording of a URL that a client got from its first byte.
type download struct {
	// etag is empty for a response without a length.
	etag string
	// isFinal is true if the recording could no longer change, and lacked no part that a lost node may return.
	isFinal bool
}

// downloads stands in for If-Range, which curl, wget, ffmpeg and video elements do not send when they resume.
type downloads struct{ cache *bytecache.Cache[download] }

func newDownloads() downloads { return downloads{bytecache.New[download](downloadCacheBytes)} }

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

// recordResponse remembers what r gets, unless its client may keep a part of an earlier response.
func (d downloads) recordResponse(r *http.Request, response download) {
	if !isContinuation(r) && r.Method != http.MethodHead {
		d.cache.Put(formatDownloadKey(r), bytecache.Entry[download]{Value: response, Lifetime: downloadLifetime})
	}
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
	if d.recordResponse(r, current); isContinuation(r) && r.Header.Get("If-Range")+r.Header.Get("If-Match") == "" {
		// A download that began at another node may be of any version.
		started, _ := d.cache.Find(formatDownloadKey(r))
		if isSameVersion := started.etag == current.etag || isFinal && started == (download{isFinal: true}); !isSameVersion {
			r = r.Clone(r.Context())
			r.Header.Del("Range")
		}
	}
	w.Header().Set("ETag", current.etag)
	http.ServeContent(w, r, "", time.Time{}, file.NewReader())
}
