package edge

import (
	"bytes"
	"cmp"
	"net/http"
	"strings"
	"time"

	"github.com/sobel-market/livedge/internal/control/auth"
	"github.com/sobel-market/livedge/internal/delivery/httpserver"
	"github.com/sobel-market/livedge/internal/node/shows"
)

var (
	thumbnailSuffix = []byte("/" + shows.ThumbnailName)
	typeJPEG        = httpserver.NewField("Content-Type", "image/jpeg")

	failureNoPicture    = newFailure(http.StatusNotFound, "the channel has no live show, or no picture within max_content_age")
	failureStalePicture = newFailure(http.StatusServiceUnavailable, "the latest thumbnail is older than max_content_age", fieldRetryAfter)
)

// newThumbnailResponder starts a request for livePath, which ends with thumbnailSuffix. It does not subscribe to the channel.
func (r *replayServer) newThumbnailResponder(request *httpserver.Request, livePath []byte) func(*httpserver.Output) {
	channel, token, hasToken := strings.Cut(string(bytes.TrimSuffix(livePath, thumbnailSuffix)), "/"+tokenDirectory)
	if !hasToken {
		parameter, _ := findParameter(request.Query, auth.TokenParameter)
		token = cmp.Or(string(parameter), string(request.BearerToken))
	}
	return r.startRequest(replayRequest{channel: channel, token: token, name: shows.ThumbnailName}, r.prepareThumbnail)
}

func (r *replayServer) prepareThumbnail(request replayRequest) func(*httpserver.Output) {
	s := r.service
	record, cause := r.authorize(request)
	var file *shows.File
	if cause == nil && !record.Ended {
		record, file, cause = r.fetchAuthorized(request)
	}
	switch {
	case cause == failureUnknownReplay:
		cause = failureNoPicture
	case cause == nil && record.Ended && s.hasCurrentDirectory():
		cause = failureClosed
	// The picture of a replica that has not heard that the channel is public may be from its private time.
	case cause == nil && (record.Ended || !record.Private && file.AccessVersion < record.AccessVersion):
		cause = failureStaleDirectory
	}
	if cause != nil {
		return r.newFailureResponder(cause)
	}
	return func(output *httpserver.Output) {
		age := s.now().Sub(file.CaptureTime)
		if age >= s.limits.expire {
			r.newFailureResponder(failureStalePicture)(output)
			return
		}
		cacheControl := s.limits.selectCacheControl(age)
		if record.Private {
			cacheControl = fieldNoStore
		}
		r.respond(output, http.StatusOK, file.Content, typeJPEG, cacheControl, httpserver.NewField("Livedge-Capture-Time", file.CaptureTime.UTC().Format(time.RFC3339Nano)))
	}
}
