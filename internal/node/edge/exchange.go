package edge

import (
	"bytes"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/sobel-market/livedge/internal/control/auth"
	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/plan"
	"github.com/sobel-market/livedge/internal/delivery/admission"
	"github.com/sobel-market/livedge/internal/delivery/httpserver"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/hls"
)

const (
	livePrefix = "/live/"
	// requestTimeout is how long a request waits for media (§6.2.5.2 of the HLS draft).
	requestTimeout = 3 * hls.TargetDuration
	// directoryTimeout is how long a request waits for a channel that may just have been created.
	directoryTimeout = 500 * time.Millisecond
)

// exchange serves the requests of one connection, one at a time. Requests for
// playlists and parts do not allocate.
type exchange struct {
	service *Service
	// channel and grant outlive a request, because the next one usually has the same.
	channel *channel
	requestState
	grant grant
	// budget is the connection's Request.BudgetValue.
	budget *atomic.Int64
}

// grant is a playback token of channel.
type grant struct {
	token string
	// Grant is zero unless the token is valid. It is checked again after
	// verifyTime, so the removal of a key takes effect.
	auth.Grant
	verifyTime time.Time
}

const grantVerifyInterval = 5 * time.Second

// requestState is reset for each request.
type requestState struct {
	// Each Poll reads the fields down to track, which therefore share two cache lines.
	push *pushStream
	// respond, if set, replaces the resource's response.
	respond   func(*httpserver.Output)
	failure   *failure
	startTime time.Time
	// startDeadline, unless zero, ends the wait for Service.hasStarted. It is on the local clock, since cluster time may still step.
	startDeadline time.Time
	// isComputed charges each Poll to the budget.
	isComputed bool
	resource   resource
	track      media.Track

	number      uint64
	acceptsGzip bool
	// allowsSlate is fallback=slate on media, and slate=1 on the multivariant playlist.
	allowsSlate bool
	// allowsSubstitute is false with substitute=0.
	allowsSubstitute bool
	// allowsSilence is fallback=silence.
	allowsSilence bool
	// readsSegments is true for a player that does not read parts.
	readsSegments bool
	// isBrowser is true for a script in a page, and for a browser's own player, which reads segments.
	isBrowser      bool
	hasTokenInPath bool
	// hasPrivateAccess is true if the response may have content that needs a token.
	hasPrivateAccess bool
	// isWaitingJoin is true while the request counts in waitingJoins.
	isWaitingJoin bool
	continuity    continuity
	reload        reloadPosition
	playerReport  plan.PlayerReport
	startDelay    time.Duration
	eventRange    eventRange
	// eventsFrom is hls.EventsFromParameter.
	eventsFrom uint64
	// needsStart is hls.StartParameter.
	needsStart bool
	// join is set on entry points, the steering manifest and playlists that accept a move.
	join *joinRequest
	// deferred is a request for a channel that the directory does not have yet, or one with a startDeadline.
	deferred *httpserver.Request
}

// Start implements httpserver.Exchange.
func (e *exchange) Start(request *httpserver.Request) {
	var requested route
	if livePath, isLive := bytes.CutPrefix(request.Path, []byte(livePrefix)); isLive {
		requested = parseRoute(livePath)
	}
	e.budget, e.isComputed = request.BudgetValue, requested.resource.isComputed() && !isProbe(request.Path)
	switch {
	case requested.resource.isListed() && !e.service.hasStarted():
		// A stock player continues with the URIs that this node listed before its restart.
		e.deferred, e.startDeadline = request.Clone(), time.Now().Add(requestTimeout)
	case !e.isComputed:
		e.startRequest(request, requested)
	case !e.service.computeBudget.spend(e.budget, startOverdraft, func() { e.startRequest(request, requested) }):
		e.failure, e.isComputed = failureOverBudget, false
	}
}

// startRequest takes the route of a path under livePrefix.
func (e *exchange) startRequest(request *httpserver.Request, requested route) {
	isClockConfirmed := e.service.env.Transport.CheckClock() == nil
	e.startTime, e.acceptsGzip = e.service.now(), request.AcceptsGzip
	livePath, isLive := bytes.CutPrefix(request.Path, []byte(livePrefix))
	switch method := request.Method; {
	case string(method) == http.MethodOptions:
		e.respond = respondToPreflight
	case string(method) != http.MethodGet && string(method) != http.MethodHead:
		e.failure = failureMethod
	case !isClockConfirmed && (isLive || string(request.Path) == timePath):
		e.failure = failureUnconfirmedClock
	case isLive && bytes.HasSuffix(livePath, thumbnailSuffix):
		e.respond = e.service.replays.newThumbnailResponder(request, livePath)
	case isLive:
		if e.failure = e.startLive(request, requested); e.failure == failureUnknownChannel {
			e.deferred = request.Clone()
		}
	default:
		e.respond = e.service.newResponder(request)
	}
}

func (e *exchange) startLive(request *httpserver.Request, route route) *failure {
	if route.resource == resourceUnknown {
		return failureUnknownPath
	}
	e.resource, e.track, e.number = route.resource, route.track, route.number
	if e.channel == nil || e.channel.id != string(route.channel) {
		e.channel, e.grant = nil, grant{}
	}
	if e.hasTokenInPath = route.token != nil; !e.hasTokenInPath {
		route.token, _ = findParameter(request.Query, auth.TokenParameter)
	}
	if route.token == nil {
		route.token = request.BearerToken
	}
	if e.grant.token != string(route.token) {
		e.grant = grant{token: string(route.token)}
	}
	if e.resource <= resourceSteering || e.resource == resourcePlaylist && acceptsMove(request) {
		e.join = newJoinRequest(request)
	}
	if e.resource.isEntryPoint() || e.channel == nil || !e.channel.usage.channel.renew(e.startTime) {
		if failure := e.openChannel(request, string(route.channel)); failure != nil {
			return failure
		}
	}
	if e.resource.isEntryPoint() {
		e.channel.usage.roundTrip.observe(request.MeasureRoundTrip())
	}
	e.setWaitingJoin(e.resource == resourceMultivariant || e.resource == resourceAudioOnly || e.resource == resourceSession && e.join.isAdmitted)
	e.service.metrics.recordCMCD(request, &e.channel.usage)
	e.continuity.readRequest(request, e.service.cookies)
	// Browsers' own players and ffmpeg request a playlist as they do a media file.
	e.readsSegments, e.isBrowser = request.HasRange, request.IsFromBrowser
	switch e.resource {
	case resourceMultivariant:
		slate, _ := findParameter(request.Query, hls.SlateParameter)
		e.allowsSlate = string(slate) == "1"
	case resourceReport:
		return e.startReport(request)
	case resourceEvents:
		return e.eventRange.parse(request.Query, e.startTime)
	case resourcePush:
		return e.startPush(request.Query)
	case resourcePlaylist:
		if digits, found := findParameter(request.Query, hls.EventsFromParameter); found {
			if e.eventsFrom, found = parseNumber(digits, 10); !found {
				return newFailure(http.StatusBadRequest, hls.EventsFromParameter+" must be an integer from 0 to 2^53-1")
			}
		}
		start, _ := findParameter(request.Query, hls.StartParameter)
		e.needsStart = string(start) == "1"
		failure := e.reload.parse(request.Query)
		if !e.reload.hasSegment {
			e.continuity.checkReload(request, e.startTime)
		}
		return failure
	case resourcePart, resourceSegment:
		fallback, _ := findParameter(request.Query, "fallback")
		e.allowsSlate, e.allowsSilence = string(fallback) == "slate", string(fallback) == "silence"
		substitute, _ := findParameter(request.Query, "substitute")
		e.allowsSubstitute = string(substitute) != "0"
	}
	return nil
}

// openChannel sets e.channel. A request that is not allowed causes no subscription.
func (e *exchange) openChannel(request *httpserver.Request, id string) *failure {
	e.channel = nil
	record, found := e.service.env.Directory.FindChannel(id)
	from, _ := findParameter(request.Query, "from")
	_, isReconnect := parseNumber(from, 10)
	isNewJoin := e.resource.isEntryPoint() && !isReconnect
	isClosed := found && record.Ended && e.resource != resourceEvents && (isNewJoin || e.service.getTimeUntilClose(record) <= 0)
	switch {
	case (!found || isClosed) && !e.service.hasCurrentDirectory():
		return failureStaleDirectory
	case !found:
		return failureUnknownChannel
	case record.Private && !e.isAuthorized(record, e.startTime):
		return e.explainUnauthorized(e.startTime)
	case isClosed:
		return failureClosed
	}
	// A session's admission covers the stream that follows it. startPush removes the join of a resumed push response that has audio.
	isStream := e.resource == resourceMultivariant || e.resource == resourceAudioOnly || e.resource == resourcePush && isNewJoin
	hasSession := isStream && e.service.sessionJoins.removeOldestJoin(id) && e.service.health.Load().getCondition() == admission.Healthy
	if isNewJoin && !hasSession {
		if e.resource == resourceSession && e.join.awaitsShow && e.service.canDeferJoin(id, e.startTime) {
			e.join.deferred = request.Clone()
		} else if failure := e.checkJoin(request, record); failure != nil {
			return failure
		}
	}
	e.channel = e.service.openChannel(record, e.startTime)
	return nil
}

// checkJoin returns the redirect or refusal of request, or nil.
func (e *exchange) checkJoin(request *httpserver.Request, record *cluster.Channel) *failure {
	// Clients omit the Authorization header when they follow a redirect to another origin.
	var token string
	if e.grant.token == string(request.BearerToken) {
		token = e.selectToken(record)
	}
	failure := e.service.admission.checkJoin(request, record.ID, token)
	e.join.isAdmitted = failure == nil
	return failure
}

func (e *exchange) isAuthorized(record *cluster.Channel, now time.Time) bool {
	if now.After(e.grant.verifyTime) {
		e.grant.verifyTime = now.Add(grantVerifyInterval)
		e.grant.Grant, _ = e.service.playbackKeys.VerifyGrant(e.grant.token, record.ID, now) // The zero Grant allows nothing.
	}
	return e.grant.AllowsChannel(now, record)
}

// explainUnauthorized returns the failure for a request that isAuthorized has denied. Unless the
// token itself is at fault, a newer record may have made the channel public or restored the subject.
func (e *exchange) explainUnauthorized(now time.Time) *failure {
	if hasInvalidToken := e.grant.token != "" && !e.grant.Allows(now, nil); hasInvalidToken || e.service.hasCurrentDirectory() {
		return failureUnauthorized
	}
	return failureStaleDirectory
}

// Poll implements httpserver.Exchange.
func (e *exchange) Poll(output *httpserver.Output) {
	switch {
	case !e.isComputed:
		e.pollRequest(output)
	case e.service.computeBudget.spend(e.budget, 0, func() { e.pollRequest(output) }):
	case e.service.now().Sub(e.startTime) < requestTimeout:
		output.Wait(&e.service.directorySignal, 0)
	default:
		e.respond, e.failure = nil, failureOverBudget
		e.pollRequest(output)
	}
}

func (e *exchange) pollRequest(output *httpserver.Output) {
	if !e.startDeadline.IsZero() {
		if !e.service.hasStarted() && time.Now().Before(e.startDeadline) {
			output.Wait(&e.service.directorySignal, 0)
			return
		}
		e.startDeadline = time.Time{}
		e.startRequest(e.deferred, parseRoute(e.deferred.Path[len(livePrefix):]))
	}
	if e.respond != nil {
		e.respond(output)
		return
	}
	if e.failure == failureUnknownChannel {
		e.failure = e.startLive(e.deferred, parseRoute(e.deferred.Path[len(livePrefix):]))
		if e.failure == failureUnknownChannel && e.service.now().Sub(e.startTime) < directoryTimeout {
			output.Wait(&e.service.directorySignal, 0)
			return
		}
	}
	if e.failure == nil {
		now := e.service.now()
		e.failure = e.pollLive(output, e.selectView(e.channel.view.Load(), now), now)
	}
	if e.failure != nil {
		e.service.metrics.countFailure(e.failure.status)
		e.sendHeader(output, e.failure.status, e.failure.fields...)
		output.SetPrivate()
		output.Write(e.failure.body)
		output.Close()
	}
	if output.Size() > 0 {
		e.service.metrics.sentBytes.Add(uint64(output.Size()))
	}
}

// pollLive responds, waits or returns a failure.
func (e *exchange) pollLive(output *httpserver.Output, current *view, now time.Time) *failure {
	var denial *failure
	// A viewer that was away during an operator's end still gets the last events.
	isClosed := current.isClosed && (e.resource != resourceEvents || e.channel.record.Load().Deleted)
	if isClosed {
		denial = failureClosed
	} else if current.isPrivate && !e.isAuthorized(e.channel.record.Load(), now) {
		denial = e.explainUnauthorized(now)
	}
	switch {
	case e.push != nil && (denial == nil || e.push.hasStarted):
		e.pollPush(output, current, denial, now)
		return nil
	case isClosed && !e.service.hasCurrentDirectory():
		return failureStaleDirectory
	case denial != nil:
		return denial
	}
	switch e.resource {
	case resourcePlaylist:
		defer e.addMoveField(output, current)
		return e.pollPlaylist(output, current, now)
	case resourcePart:
		return e.pollPart(output, current, now)
	case resourceSegment:
		return e.pollSegment(output, current, now)
	case resourceInit:
		return e.pollInit(output, current, now)
	case resourceSession:
		return e.pollSession(output, current, now)
	case resourceReport:
		e.sendReportSchedule(output)
		return nil
	case resourceEvents:
		return e.pollEvents(output, current, now)
	case resourceSteering:
		e.sendSteering(output, current)
		return nil
	default:
		return e.pollMultivariant(output, current, now)
	}
}

// Finish implements httpserver.Exchange.
func (e *exchange) Finish() {
	if e.push != nil {
		e.countPushResponse(-1)
	}
	e.setWaitingJoin(false)
	e.requestState = requestState{}
}

// waitOrFail waits for the next change of e.track, or returns onTimeout after requestTimeout.
func (e *exchange) waitOrFail(output *httpserver.Output, now time.Time, onTimeout *failure) *failure {
	if now.Sub(e.startTime) >= requestTimeout {
		return onTimeout
	}
	output.Wait(&e.channel.signal, httpserver.Topic(e.track))
	return nil
}

// sendHeader starts a response with the fields that every live response has.
func (e *exchange) sendHeader(output *httpserver.Output, statusCode int, fields ...*httpserver.Field) {
	output.Respond(statusCode, fields...)
	output.AddFields(fieldAllowOrigin, fieldExposeHeaders)
	if e.channel != nil {
		status := e.channel.view.Load().status
		output.AddFields(status.stateField, status.cmsdField)
	} else {
		output.AddFields(e.service.selectStateFields(e.service.health.Load().isUnhealthy()))
	}
}

// sendBody sends a complete, successful response.
func (e *exchange) sendBody(output *httpserver.Output, body []byte, contentType *httpserver.Field, cacheFields ...*httpserver.Field) {
	e.sendHeader(output, http.StatusOK, contentType)
	if e.hasPrivateAccess || e.channel.record.Load().Private {
		// A cache checks no token, and its key does not have one from the Authorization header.
		output.AddFields(fieldNoStore)
	} else {
		output.AddFields(cacheFields...)
	}
	if contentType != typeVideo {
		output.SetUrgent()
	}
	if e.isComputed {
		output.SetPrivate()
	}
	output.Write(body)
	output.Close()
}

func respondToPreflight(output *httpserver.Output) {
	output.Respond(http.StatusOK, preflightFields...)
	output.AddFields(fieldAllowOrigin)
	output.Close()
}
