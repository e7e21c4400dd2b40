package edge

import (
	"strconv"
	"time"

	"github.com/sobel-market/livedge/internal/delivery/httpserver"
)

// briefCacheLifetime is the longest that a cache serves a response with
// fieldCacheBriefly. nginx counts in whole seconds, which adds up to one.
const briefCacheLifetime = 2 * time.Second

var (
	fieldNoStore = httpserver.NewConstantField("Cache-Control", "no-store")
	// fieldCacheBriefly lets a cache collapse requests for a URL with one content.
	fieldCacheBriefly = httpserver.NewConstantField("Cache-Control", "max-age=1")
	// fieldRevalidate is for a playlist with a position. A cache may share it among
	// concurrent requests only, because its oldest segment is about to be unlisted.
	fieldRevalidate = httpserver.NewConstantField("Cache-Control", "max-age=0")
	fieldImmutable  = httpserver.NewField("Cache-Control", "max-age=86400, immutable")
)

// selectCacheControl returns the field with which no cache serves media of age beyond l.expire.
func (l ageLimits) selectCacheControl(age time.Duration) *httpserver.Field {
	if age+briefCacheLifetime >= l.expire {
		return fieldNoStore
	}
	return fieldCacheBriefly
}

// newProxyExpiryField returns the field with which nginx serves a playlist until shortly before its oldest
// sample, from oldestCaptureTime, must be unlisted. nginx stores no response with fieldRevalidate alone, and
// with proxy_cache_lock it then passes on the waiting requests one at a time.
func (l ageLimits) newProxyExpiryField(oldestCaptureTime time.Time) *httpserver.Field {
	// nginx serves it throughout the named second.
	lastSecond := oldestCaptureTime.Add(l.abandon).Unix() - 1
	return httpserver.NewField("X-Accel-Expires", "@"+strconv.FormatInt(lastSecond, 10))
}
