package edge

import (
	"cmp"
	"net/http"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/control/auth"
	"github.com/sobel-market/livedge/internal/delivery/httpserver"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/hls"
)

const (
	// maxSegmentsAhead and maxPartsAhead limit how far beyond the newest entry a
	// request may wait (§6.2.5.2 of the HLS draft).
	maxSegmentsAhead = 2
	maxPartsAhead    = 14
	// currentLag is the lag below which a request beyond those limits is the
	// viewer's error rather than this node's.
	currentLag = time.Second
)

// isCurrent reports whether no node can be far ahead of v in its generation.
func (v *view) isCurrent(now time.Time) bool { return v.isWarm && v.lag(now) < currentLag }

func (e *exchange) pollPlaylist(output *httpserver.Output, current *view, now time.Time) *failure {
	if current.isLive(now, e.service.limits) && current.newest().findListedFormat(e.track) == nil {
		return failureUnknownMedia
	}
	current = e.channel.requirePlaylist(current, e.track, now)
	last := current.listed[e.track]
	if e.reload.hasSegment && current.isCurrent(now) && e.reload.isFarBeyond(current.newest().entry) {
		return failureDistantReload
	}
	if len(current.window) == 0 && !e.reload.hasSegment {
		return e.waitOrFail(output, now, e.explainNoShow(current, now))
	}
	var version *playlistVersion
	isListable := len(current.window) > 0 && current.newest().age(now) < e.service.limits.unlist
	if last != nil && current.isWarm && e.isAnsweredBy(current, last, now) {
		version = e.channel.loadPlaylist(current, e.track, last, now)
		isListable = version != nil
	}
	if version == nil {
		if !isListable && e.confirmShowEnd(current, now) {
			return failureExpired
		}
		return e.waitOrFail(output, now, failureBehind)
	}
	edits := playlistEdits{omittedEventCount: current.countEvents(version.FirstIndex, min(e.eventsFrom, last.entry.Index+1)), addsStart: e.needsStart}
	var body []byte
	var err error
	loadBody := func() {
		body, err = version.loadBody(e.acceptsGzip, edits, current.slice(version.FirstIndex, last.entry.Index))
	}
	if version.hasBody(edits) {
		loadBody()
	} else if !e.service.computeBudget.spend(e.budget, 0, loadBody) {
		edits.omittedEventCount = 0 // A player skips the events that it has.
		loadBody()
	}
	if err != nil {
		return newFailure(http.StatusBadGateway, err.Error())
	}
	if e.reload.hasSegment {
		// Before version 1.23, nginx obeys the first of these fields.
		e.sendBody(output, body, typePlaylist, version.proxyExpiryField, fieldRevalidate)
	} else {
		e.sendBody(output, body, typePlaylist, fieldNoStore)
		e.continuity.recordPlaylist(output, e.service.cookies, now)
	}
	e.addEncodingFields(output)
	if (current.reachable &^ current.available).Contains(e.track) {
		output.AddFields(fieldWithdrawn)
	}
	if newest := current.newest(); newest != nil && newest.entry.IsHandoverDue {
		output.AddFields(fieldHandover)
	}
	return nil
}

// addEncodingFields describes a body that is compressed if the request accepts that.
func (e *exchange) addEncodingFields(output *httpserver.Output) {
	output.AddFields(fieldVary)
	if e.acceptsGzip {
		output.AddFields(fieldGzip)
	}
}

// explainNoShow returns the failure for a channel of which the node has no live media.
func (e *exchange) explainNoShow(current *view, now time.Time) *failure {
	if e.confirmShowEnd(current, now) {
		return failureNoShow
	}
	return failureBehind
}

// explainMissing returns the failure for e.number, which precedes next and is not in
// the window. It may have been skipped upstream, while other nodes still list it.
func (e *exchange) explainMissing(next *slot, now time.Time) *failure {
	if next.age(now) >= e.service.limits.expire || media.GenerationOf(e.number) < getOldestGeneration(e.channel.record.Load()) {
		return failureExpired
	}
	return failureBehind
}

// waitForNewer handles a request for e.number, which is beyond the window.
// isNear is whether a viewer can know that number from a current playlist.
func (e *exchange) waitForNewer(output *httpserver.Output, current *view, isNear bool, now time.Time) *failure {
	if current.isCurrent(now) && media.GenerationOf(e.number) != media.GenerationOf(current.newest().entry.Index)+1 && (!isNear || e.confirmShowEnd(current, now)) {
		return failureUnknownMedia
	}
	if e.track.IsVideo() {
		e.channel.requireVideo(current, e.track, noIndex, now)
	}
	return e.waitOrFail(output, now, failureBehind)
}

func (e *exchange) pollPart(output *httpserver.Output, current *view, now time.Time) *failure {
	position, found := current.search(e.number)
	switch {
	case position == len(current.window):
		e.continuity.recordWait(e.startTime)
		return e.waitForNewer(output, current, position > 0 && e.number <= current.newest().entry.Index+maxPartsAhead, now)
	case !found:
		return e.pollMissing(output, current, current.window[position], now)
	}
	return e.pollSlots(output, current, current.window[position:position+1], now)
}

func (e *exchange) pollSegment(output *httpserver.Output, current *view, now time.Time) *failure {
	search := func(number uint64) (int, bool) {
		return slices.BinarySearchFunc(current.window, number, func(slot *slot, number uint64) int { return cmp.Compare(slot.entry.Segment, number) })
	}
	start, found := search(e.number)
	end, _ := search(e.number + 1)
	switch {
	case end == len(current.window) && (!found || !current.endsSegment(current.newest())):
		return e.waitForNewer(output, current, end > 0 && e.number <= current.newest().entry.Segment+maxSegmentsAhead, now)
	case !found:
		return e.pollMissing(output, current, current.window[start], now)
	case current.window[start].entry.PartInSegment != 0 || !current.endsSegment(current.window[end-1]) && !current.continuesAt(end):
		return e.explainMissing(current.window[start], now)
	}
	return e.pollSlots(output, current, current.window[start:end], now)
}

// pollSlots responds with the parts of e.track in slots, once all can be sent.
func (e *exchange) pollSlots(output *httpserver.Output, current *view, slots window, now time.Time) *failure {
	if slots[0].age(now) >= e.service.limits.expire {
		return failureExpired
	}
	if current.isFromPrivateTime(slots[0]) && !e.hasPrivateAccess {
		return failureUnauthorized
	}
	if slots[0].findListedFormat(e.track) == nil {
		return failureUnknownMedia
	}
	e.channel.requireVideo(current, e.track, slots[0].entry.Index, now)
	// servedTrack is the slate if any part is, and otherwise the last substitute.
	servedTrack, hasSilence := e.track, false
	for _, slot := range slots {
		part, track := e.selectPart(slot)
		trackEntry, _ := slot.entry.FindTrack(e.track)
		if part == nil {
			if !trackEntry.Present && !e.allowsSlate {
				return failureUnknownMedia
			}
			if e.allowsSlate {
				e.channel.limitVideoWait(e.track, slots, slots[0].entry.CaptureTime.Add(e.service.limits.fallback))
			}
			return e.waitOrFail(output, now, failureBehind)
		}
		if track != e.track && servedTrack != media.TrackSlate {
			servedTrack = track
		}
		hasSilence = hasSilence || e.track == media.TrackAudio && !trackEntry.Present
	}
	switch {
	case servedTrack != e.track:
		e.sendBody(output, nil, typeVideo, fieldNoStore)
		output.AddFields(fallbackFields[servedTrack])
		e.service.metrics.fallbacks.Inc()
	case hasSilence && !e.allowsSilence:
		// The host's audio may still be saved under this index, and is then the canonical content.
		return e.redirectToSilence()
	default:
		e.sendBody(output, nil, selectMediaType(e.track), e.service.limits.selectCacheControl(slots[0].age(now)))
	}
	if hasSilence {
		output.AddFields(fieldSilence)
	}
	if slots.newest().entry.Hold {
		output.AddFields(fieldHold)
	}
	for _, slot := range slots {
		part, _ := e.selectPart(slot)
		part.writeFragment(output)
	}
	e.continuity.recordResponse(now)
	e.channel.usage.servedParts[servedTrack].Add(int32(len(slots)))
	if e.track == media.TrackAudio && current.newest().entry.Index-slots.newest().entry.Index > uint64(len(slots)) {
		e.service.backlogParts.Add(int64(len(slots)))
	}
	return nil
}

// redirectToSilence returns a redirect to the request's own path with hls.SilenceQuery.
func (e *exchange) redirectToSilence() *failure {
	location := "?" + hls.SilenceQuery
	if token := e.selectToken(e.channel.record.Load()); token != "" && !e.hasTokenInPath {
		location += "&" + auth.TokenParameter + "=" + token
	}
	return newFailure(http.StatusTemporaryRedirect, "the host's audio did not arrive in time: "+hls.SilenceQuery+" gives silence", httpserver.NewField("Location", location))
}

// selectPart returns what the request gets for slot, or nil if that is not known yet, and the track that it is of.
func (e *exchange) selectPart(slot *slot) (*part, media.Track) {
	track := e.track
	if slot.lacksAudio(track) {
		return slot.loadSilence(), track
	}
	if e.allowsSlate && track.IsVideo() {
		switch outcome := slot.tracks[track].outcome.Load(); {
		case outcome == outcomePending:
			return nil, track
		case outcome == outcomeSlate, outcome >= outcomeSubstitute && !e.allowsSubstitute:
			return slot.loadSlate(track), media.TrackSlate
		case outcome >= outcomeSubstitute:
			track = media.Track(outcome - outcomeSubstitute)
		}
	}
	return slot.loadPart(track), track
}

func (e *exchange) pollInit(output *httpserver.Output, current *view, now time.Time) *failure {
	for _, slot := range slices.Backward(current.window) {
		if format := slot.findListedFormat(e.track); format != nil && uint64(format.version) == e.number {
			e.sendBody(output, format.data, selectMediaType(e.track), fieldImmutable)
			return nil
		}
	}
	// Another node may have listed a version that this one is about to receive.
	if current.isWarm && !current.newest().cutTime().Before(e.startTime) {
		return failureUnknownMedia
	}
	return e.waitOrFail(output, now, e.explainNoShow(current, now))
}

func selectMediaType(track media.Track) *httpserver.Field {
	if track == media.TrackAudio {
		return typeAudio
	}
	return typeVideo
}
