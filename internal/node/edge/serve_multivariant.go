package edge

import (
	"cmp"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/delivery/httpserver"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/fmp4"
	"github.com/sobel-market/livedge/internal/protocol/hls"
	"github.com/sobel-market/livedge/internal/protocol/push"
)

func (e *exchange) pollMultivariant(output *httpserver.Output, current *view, now time.Time) *failure {
	if !current.isLive(now, e.service.limits) {
		return e.waitOrFail(output, now, e.explainNoShow(current, now))
	}
	if e.awaitsKeyframe(current.window, now) {
		output.Wait(&e.channel.signal, httpserver.Topic(media.TrackIndex))
		return nil
	}
	formats := current.newest().formats
	var renditions []hls.Rendition
	tracks := slices.DeleteFunc(formats.listTracks(), func(track media.Track) bool {
		// A derived rendition that is absent from the whole window may never return. A shorter absence is a late or replaced transcoder.
		newest, _ := current.newest().entry.FindTrack(track)
		return newest.IsDerived && !slices.ContainsFunc(current.window, func(slot *slot) bool {
			trackEntry, _ := slot.entry.FindTrack(track)
			return trackEntry.Present
		})
	})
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
		frameRate := findFrameRate(description)
		// A derived rendition has every frame of its source. Its own SPS states an estimate from the transcoder's start.
		if trackEntry, _ := current.newest().entry.FindTrack(track); trackEntry.IsDerived {
			if source := formats[current.newest().findLowestHostRendition().Track]; source != nil {
				frameRate = findFrameRate(source.description)
			}
		}
		renditions = append(renditions, hls.Rendition{
			Track: track, Codec: description.Codec, Bitrate: formats[track].bitrate,
			Width: description.Width, Height: description.Height, Channels: description.Channels, FrameRate: frameRate,
		})
	}
	if len(renditions) == 0 {
		return failureUnknownMedia
	}
	if e.isBrowser && e.readsSegments && current.hasLongKeyframeInterval() {
		// Chromium's own player switches at any segment, and fails for good on a gap of 2 s.
		lowest := renditions[len(renditions)-1]
		renditions = slices.DeleteFunc(renditions, func(other hls.Rendition) bool { return other.Track.IsVideo() && other != lowest })
	}
	// Local URIs are relative, because a proxy may add a prefix to the path.
	pathways := []hls.Pathway{{ID: hls.LocalPathway}}
	if token := e.selectToken(e.channel.record.Load()); token != "" && !e.hasTokenInPath {
		pathways[0].Prefix = tokenDirectory + token + "/"
	}
	// Shaka steers only among listed pathways. Other clients get clones, because those
	// without steering would take the pathways for further variants.
	if e.isInPage() {
		pathways = append(pathways, e.listAlternatePathways()...)
	}
	entries := hls.SelectWindow(current.listEntries(), e.service.limits.maxContentAge)
	playlist := hls.Multivariant{
		Renditions: renditions, Pathways: pathways, IsSteered: e.service.admission.hasNeighbors(),
		HasVideoStart: e.isInPage(), IsIndependent: hls.HasIndependentSegments(entries),
	}
	if !e.readsSegments {
		playlist.StartDistance = hls.FindStartDistance(entries)
	}
	e.continuity.recordResponse(now)
	e.service.recordJoin(joinStartDelay, cmp.Or(playlist.StartDistance, segmentReaderBacklog))
	e.setWaitingJoin(false)
	body := playlist.Render()
	if e.acceptsGzip {
		body = hls.Compress(body)
	}
	e.sendBody(output, body, typePlaylist, fieldNoStore)
	e.addEncodingFields(output)
	return nil
}

// findFrameRate returns the frame rate in the SPS of a video track, or 0. An encoder
// with a variable frame rate states its time base there, such as 1,000 a second.
func findFrameRate(description fmp4.Description) float64 {
	const maxFrameRate = 120
	if description.SequenceSet == nil {
		return 0
	}
	if rate := description.SequenceSet.FPS(); rate <= maxFrameRate {
		return rate
	}
	return 0
}

func (e *exchange) setWaitingJoin(isWaiting bool) {
	if isWaiting == e.isWaitingJoin {
		return
	}
	change := int64(-1)
	if e.isWaitingJoin = isWaiting; isWaiting {
		change = 1
	}
	e.channel.usage.waitingJoins.Add(change)
	e.service.waitingJoins.Add(change)
}

// isInPage reports whether the player is a script in a browser.
func (e *exchange) isInPage() bool { return e.isBrowser && !e.readsSegments }

func (w window) listEntries() []*media.IndexEntry {
	entries := make([]*media.IndexEntry, len(w))
	for position, slot := range w {
		entries[position] = slot.entry
	}
	return entries
}

// listAlternatePathways returns the same pathways for every request of a channel, because
// a player keeps the first definition of each and needs the one that it is using.
func (e *exchange) listAlternatePathways() (pathways []hls.Pathway) {
	for _, node := range e.service.admission.listStableAlternates(e.channel.id) {
		pathways = append(pathways, hls.Pathway{ID: "node-" + node.Name, Prefix: push.ChannelURL(selectURL(node, e.join.isTLS), e.channel.id, e.selectToken(e.channel.record.Load()))})
	}
	return pathways
}

// sendSteering ranks this node first, unless its viewers should leave it.
func (e *exchange) sendSteering(output *httpserver.Output, current *view) {
	var tracks media.TrackSet
	if newest := current.newest(); newest != nil {
		for _, track := range newest.formats.listTracks() {
			tracks = tracks.With(track)
		}
	}
	manifest := hls.NewSteeringManifest()
	for _, pathway := range e.listAlternatePathways() {
		if manifest.Priority = append(manifest.Priority, pathway.ID); !e.isInPage() {
			manifest.AddClone(pathway, tracks)
		}
	}
	position := 0
	if health := e.service.health.Load(); health.isDraining || health.isIsolated || e.service.admission.hasMoves.Load() {
		position = len(manifest.Priority)
	}
	manifest.Priority = slices.Insert(manifest.Priority, position, hls.LocalPathway)
	e.sendJSON(output, manifest)
}
