package edge

import (
	"time"

	"github.com/sobel-market/livedge/internal/httpserver"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/hls"
)

func (e *exchange) pollMultivariant(output *httpserver.Output, current *view, now time.Time) *failure {
	if !current.isLive(now, e.service.limits) {
		return e.waitOrFail(output, now, current.explainNoShow())
	}
	if e.awaitsKeyframe(current.window, now) {
		output.Wait(&e.channel.signal, httpserver.Topic(media.TrackIndex))
		return nil
	}
	formats := current.newest().formats
	var renditions []hls.Rendition
	tracks := formats.listTracks()
	for position, track := range tracks {
		// A player cannot tell a shed rendition from a fast one. The lowest is
		// always listed, so that video can return.
		isLowest := position+1 == len(tracks) || !tracks[position+1].IsVideo()
		// A stock player never leaves the slate, whose parts are too small to raise its estimate.
		if track == media.TrackSlate && !e.allowsSlate ||
			e.resource == resourceAudioOnly && track != media.TrackAudio || !current.available.Contains(track) && !isLowest {
			continue
		}
		description := formats[track].description
		renditions = append(renditions, hls.Rendition{
			Track: track, Codec: description.Codec, Bitrate: formats[track].bitrate,
			Width: description.Width, Height: description.Height, Channels: description.Channels,
		})
	}
	if len(renditions) == 0 {
		return failureUnknownMedia
	}
	// URIs are relative, because a proxy may add a prefix to the path.
	prefix := ""
	if token := e.selectToken(current); token != "" && !e.hasTokenInPath {
		prefix = tokenDirectory + token + "/"
	}
	e.continuity.recordResponse(now)
	e.sendBody(output, hls.RenderMultivariant(renditions, prefix, e.service.admission.hasNeighbors()), typePlaylist, fieldNoStore)
	return nil
}
