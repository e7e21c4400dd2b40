package edge

import (
	"net/http"

	"github.com/sobel-market/livedge/internal/delivery/httpserver"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/hls"
	"github.com/sobel-market/livedge/internal/protocol/push"
)

// Response header fields. A stock player on a slow link gets 20 responses a
// second, so there are few.
var (
	fieldAllowOrigin = httpserver.NewConstantField("Access-Control-Allow-Origin", "*")
	// fieldAllowTiming lets a page of another origin measure a round trip without the handshake.
	fieldAllowTiming   = httpserver.NewConstantField("Timing-Allow-Origin", "*")
	fieldExposeHeaders = httpserver.NewConstantField("Access-Control-Expose-Headers", "*")
	preflightFields    = []*httpserver.Field{
		httpserver.NewField("Access-Control-Allow-Methods", "GET, HEAD, OPTIONS"),
		httpserver.NewField("Access-Control-Allow-Headers", "*, Authorization"),
		httpserver.NewField("Access-Control-Max-Age", "86400"),
	}
	fieldAllow = httpserver.NewField("Allow", "GET, HEAD, OPTIONS")

	fieldHealthy   = httpserver.NewConstantField(push.HeaderState, push.StateHealthy)
	fieldDegraded  = httpserver.NewConstantField(push.HeaderState, push.StateDegraded)
	fieldSilence   = httpserver.NewConstantField(push.HeaderFallback, "silence")
	fieldHold      = httpserver.NewField(hls.HeaderHold, "1")
	fieldWithdrawn = httpserver.NewField(push.HeaderWithdrawn, "1")
	fieldHandover  = httpserver.NewField(push.HeaderHandover, "1")

	fieldGzip       = httpserver.NewConstantField("Content-Encoding", "gzip")
	fieldVary       = httpserver.NewConstantField("Vary", "Accept-Encoding")
	fieldRetryAfter = httpserver.NewField("Retry-After", "1")
	fieldChallenge  = httpserver.NewField("WWW-Authenticate", `Bearer realm="livedge"`)

	typePlaylist = httpserver.NewConstantField("Content-Type", "application/vnd.apple.mpegurl")
	typeAudio    = httpserver.NewConstantField("Content-Type", "audio/mp4")
	typeVideo    = httpserver.NewConstantField("Content-Type", "video/mp4")
	typePush     = httpserver.NewField("Content-Type", push.ContentType)
	typeJSON     = httpserver.NewField("Content-Type", "application/json")
	typeText     = httpserver.NewField("Content-Type", "text/plain; charset=utf-8")
)

// fallbackFields name the track that replaces the requested video.
var fallbackFields = func() (fields [media.TrackCount]*httpserver.Field) {
	for track := range fields {
		fields[track] = httpserver.NewConstantField(push.HeaderFallback, media.Track(track).String())
	}
	return fields
}()

// failure is an error response.
type failure struct {
	status int
	body   []byte
	fields []*httpserver.Field
}

func newFailure(status int, message string, fields ...*httpserver.Field) *failure {
	return &failure{status: status, body: []byte(message + "\n"), fields: append(fields, typeText, fieldNoStore)}
}

var (
	failureMethod           = newFailure(http.StatusMethodNotAllowed, "the method must be GET, HEAD or OPTIONS", fieldAllow)
	failureUnknownPath      = newFailure(http.StatusNotFound, "unknown path: the playlist is /live/{channel}/index.m3u8")
	failureUnknownChannel   = newFailure(http.StatusNotFound, "unknown channel")
	failureNoShow           = newFailure(http.StatusNotFound, "the channel has no live show")
	failureUnknownMedia     = newFailure(http.StatusNotFound, "the channel has no such track, part or segment")
	failureUnauthorized     = newFailure(http.StatusUnauthorized, "the channel is private: the playback token is missing, invalid or expired", fieldChallenge)
	failureClosed           = newFailure(http.StatusGone, "an operator has ended the channel")
	failureExpired          = newFailure(http.StatusGone, "the media is older than max_content_age")
	failureBehind           = newFailure(http.StatusServiceUnavailable, "this edge does not have the requested position yet", fieldRetryAfter)
	failureStaleDirectory   = newFailure(http.StatusServiceUnavailable, "the state of the channel is unknown: this edge has no current directory", fieldRetryAfter)
	failureUnconfirmedClock = newFailure(http.StatusServiceUnavailable, "this edge cannot judge ages or tokens: no other node has confirmed its clock", fieldRetryAfter)
	failureInvalidReload    = newFailure(http.StatusBadRequest, "_HLS_msn and _HLS_part must be non-negative integers, and _HLS_part requires _HLS_msn")
	failureDistantReload    = newFailure(http.StatusBadRequest, "_HLS_msn or _HLS_part is too far beyond the end of the playlist")
)
