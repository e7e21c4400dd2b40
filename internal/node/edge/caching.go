package edge

import (
	"time"

	"github.com/sobel-market/livedge/internal/httpserver"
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
