package client

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/ingest/timeline"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/publish"
)

const (
	// maintenanceInterval is also the ping interval of the link to the origin.
	maintenanceInterval = 250 * time.Millisecond
	standbyPingInterval = 2 * time.Second
	// videoPingInterval applies to the video lane of the link to the origin.
	videoPingInterval = 500 * time.Millisecond
	// claimAllDelay is how long an origin is silent or absent before the
	// publisher asks the other replicas to take over.
	claimAllDelay = 750 * time.Millisecond
	// firstOriginDelay is the extra time that the preferred origin has at the start.
	firstOriginDelay = 1500 * time.Millisecond
	// pongTimeout is how long a ping may be unanswered, with nothing else heard, before the link is replaced.
	pongTimeout = 3 * time.Second
	// roundTripResolution keeps links with about the same round trip in their order.
	roundTripResolution = 10 * time.Millisecond
	// earlierGenerationTimeout is how long only an earlier generation may answer before the publisher stops.
	earlierGenerationTimeout = 15 * time.Second
	// maxSeedLinks bounds the connections to PublisherOptions.URLs that are not replicas.
	maxSeedLinks = 6
)

var errPongTimeout = errors.New("the node did not answer within " + pongTimeout.String())

// maintainLinks pings, replaces silent links and looks for an origin, until p stops.
func (p *Publisher) maintainLinks() {
	ticker := time.NewTicker(maintenanceInterval)
	defer ticker.Stop()
	for {
		p.mutex.Lock()
		now := time.Now()
		isOriginMissing := p.isOriginMissing(now)
		p.checkAcknowledgements(now)
		p.checkGeneration(now)
		for _, link := range p.links {
			p.maintainLink(link, now, isOriginMissing)
		}
		p.addReplicaLinks()
		p.reportStandbys()
		if len(p.links) == 0 || (isOriginMissing || len(p.replicaURLs) == 0) && len(p.links) < maxSeedLinks {
			p.addLink(p.options.URLs[p.seedCount%len(p.options.URLs)])
			p.seedCount++
		}
		var creditWait time.Duration
		if p.active != nil && !isOriginMissing && p.active.sender.awaitsOrigin(&p.backlog) {
			creditWait = maintenanceInterval
		}
		p.backlog.updateCreditDelay(creditWait, now.Sub(p.startTime))
		discarded := p.backlog.enforceLimits(now.Sub(p.startTime))
		p.signalIfDrained()
		p.mutex.Unlock()
		p.reportAcknowledgements(discarded)
		select {
		case <-ticker.C:
		case <-p.ctx.Done():
			return
		}
	}
}

// isOriginMissing reports whether the origin has been silent or absent for claimAllDelay.
func (p *Publisher) isOriginMissing(now time.Time) bool {
	var roundTrip time.Duration
	if p.active != nil {
		roundTrip = p.active.minRoundTrip
	}
	return now.Sub(p.originHeardAt) > claimAllDelay+roundTrip
}

func (p *Publisher) isReplica(link *nodeLink) bool {
	return slices.Contains(p.replicaURLs, link.url) || slices.Contains(p.replicaURLs, link.route.SelfURL)
}

func (p *Publisher) maintainLink(link *nodeLink, now time.Time, isOriginMissing bool) {
	isReplica := p.isReplica(link)
	switch {
	case !isReplica && link != p.active && (p.active != nil && !isOriginMissing || len(p.links) >= maxSeedLinks && link.connection == nil):
		link.stop()
	case link.connection == nil:
	case !link.awaitingSince.IsZero() && now.Sub(link.awaitingSince) > pongTimeout && now.Sub(link.heardAt) > pongTimeout, link.isVideoLaneSilent(now):
		link.disconnect(errPongTimeout)
	case link == p.active || isOriginMissing || !p.lateSince.IsZero() || now.Sub(link.pingedAt) >= standbyPingInterval:
		if isOriginMissing || !p.deferPing(link, now) {
			p.sendPing(link, now)
		}
	}
	// Only the time in which this replica answers is evidence against the origin. After an
	// outage of the host's own network, the origin's link may be the last to recover.
	isResponding := now.Sub(link.heardAt) < 2*maintenanceInterval && now.Sub(cmp.Or(link.respondingSince, now)) > claimAllDelay
	if isOriginMissing && isReplica && link != p.active && isResponding {
		link.enqueue(publish.LaneControl, publish.Claim{Reason: publish.ReasonOriginUnreachable})
	}
}

// reportStandbys tells the origin where it could hand over to, nearest first, when that changes.
func (p *Publisher) reportStandbys() {
	var urls []string
	slices.SortStableFunc(p.links, func(a, b *nodeLink) int {
		return cmp.Compare(a.minRoundTrip/roundTripResolution, b.minRoundTrip/roundTripResolution)
	})
	for _, link := range p.links {
		// The queue of a bottleneck that all paths share is empty at times, so one prompt ping does not show a free path.
		sharesBottleneck := !p.lateSince.IsZero() && link.queuedAt.After(p.lateSince)
		if link != p.active && link.route.SelfURL != "" && link.roundTrip-link.minRoundTrip < maxQueueDelay && !sharesBottleneck {
			urls = append(urls, link.route.SelfURL)
		}
	}
	if p.active != nil && !slices.Equal(urls, p.active.reportedStandbys) {
		p.active.reportedStandbys = urls
		p.active.enqueue(publish.LaneControl, publish.Standbys{URLs: urls})
	}
}

func (p *Publisher) sendPing(link *nodeLink, now time.Time) {
	videoInterval := standbyPingInterval
	if link == p.active {
		videoInterval = videoPingInterval
	}
	if link.queuePings(now, p.startTime, videoInterval); link.connection != nil {
		link.wake(publish.LaneControl)
	}
	if link.hasQueuedVideo() {
		link.wake(publish.LaneVideo)
	}
}

// queuePings pings the control lane, and the video lane about every videoInterval. It wakes no writer.
func (l *nodeLink) queuePings(now, startTime time.Time, videoInterval time.Duration) {
	l.appendMessage(publish.LaneControl, publish.Ping{Value: uint64(now.Sub(startTime))})
	if now.Sub(l.videoPingedAt) >= videoInterval-maintenanceInterval/2 {
		if l.videoPingedAt = now; l.videoAwaitingSince.IsZero() {
			l.videoAwaitingSince = now
		}
		l.appendMessage(publish.LaneVideo, publish.Ping{Value: l.window.sent})
	}
	if l.pingedAt, l.isPingDue = now, false; l.awaitingSince.IsZero() {
		l.awaitingSince = now
	}
}

func (p *Publisher) addReplicaLinks() {
	for _, url := range p.replicaURLs {
		p.addLink(url)
	}
}

// addLink starts a link to url unless one exists.
func (p *Publisher) addLink(url string) {
	if slices.ContainsFunc(p.links, func(link *nodeLink) bool { return link.url == url || link.route.SelfURL == url }) {
		return
	}
	if address, err := parsePublishURL(url); err == nil {
		p.startLink(url, address)
	}
}

func (p *Publisher) handleRoute(link *nodeLink, route publish.Route) {
	link.route = route
	p.selectOrigin()
	if p.active == nil || link == p.active {
		p.replicaURLs = route.URLs
		p.addReplicaLinks()
	}
	if p.active == nil && !link.hasClaimed && len(route.URLs) > 0 && route.URLs[0] == route.SelfURL {
		link.hasClaimed = true
		link.enqueue(publish.LaneControl, publish.Claim{})
	}
}

// selectOrigin makes the origin with the latest term active, and starts
// to send it the unacknowledged frames if that is a change. It never
// returns to an earlier generation, which cannot know what a later one has saved.
func (p *Publisher) selectOrigin() {
	var origin *nodeLink
	for _, link := range p.links {
		if link.route.IsOrigin && link.route.Term.Generation >= p.term.Generation && (origin == nil || link.route.Term.After(origin.route.Term)) {
			origin = link
		}
	}
	if p.session == 0 || origin == nil {
		p.active = nil
		return
	}
	if origin == p.active && origin.startedTerm == origin.route.Term {
		return
	}
	p.active, origin.startedTerm, p.originHeardAt = origin, origin.route.Term, time.Now()
	if !p.isIdle {
		p.sendStart()
	} else if p.isStartRequested {
		p.sendFirstStart()
	}
	if p.options.OnOrigin != nil {
		p.workers.Go(func() { p.runCallback(func() { p.options.OnOrigin(origin.url) }) })
	}
}

// requestStart marks that the session has something to send.
func (p *Publisher) requestStart() {
	if p.isStartRequested = true; p.isIdle && p.active != nil {
		p.sendFirstStart()
	}
}

// sendFirstStart stops p instead if the origin would refuse a configuration.
func (p *Publisher) sendFirstStart() {
	for _, config := range p.intake.configs {
		if config == nil || len(config.Data) == 0 {
			continue
		} else if err := timeline.ValidateConfig(*config); err != nil {
			p.cancel(publish.Refusal{Code: publish.CodeInvalidMedia, Reason: err.Error()})
			return
		}
	}
	p.isIdle = false
	p.sendStart()
}

// sendStart begins or resumes the session at p.active.
func (p *Publisher) sendStart() {
	origin, isUplinkSlow := p.active, p.observeOriginChange(time.Now()) || p.backlog.isVideoStarved()
	p.resetTakeover(time.Now())
	p.backlog.requireKeyframes()
	p.queueDiscards(p.backlog.discardUndecodable(nil))
	start := publish.Start{Term: origin.route.Term, Session: p.session, Version: publish.Version, IsOnNode: p.options.IsOnNode, IsReplaced: p.replacement != nil}
	origin.sender = newSender(uint64(time.Since(p.startTime)), origin.route)
	if origin.sender.start(&p.backlog, time.Since(p.startTime)); start.IsReplaced {
		origin.sender.markReplaced(&p.backlog)
	}
	for track := range p.backlog.tracks {
		start.FirstUnacknowledged[track] = max(p.backlog.tracks[track].first, origin.sender.tracks[track].nextBacklog)
	}
	p.hasChangedGeneration = p.hasChangedGeneration || p.term != (publish.Term{}) && p.term.Generation != start.Term.Generation
	if p.term = start.Term; p.hasChangedGeneration {
		start.FirstUnacknowledged[media.TrackIndex] = 1
	}
	origin.window, origin.reportedStandbys = newUplinkWindow(origin.window.sent, time.Since(p.startTime)), nil
	if isUplinkSlow {
		// A full video window would keep audio late, and so cause the next change of origin.
		origin.window.size, origin.controlBackloggedAt = minVideoWindow, time.Now()
	}
	origin.enqueue(publish.LaneControl, start)
	origin.enqueue(publish.LaneVideo, start)
}

// checkGeneration stops p if every replica stays in an earlier generation, and one of them is its origin.
func (p *Publisher) checkGeneration(now time.Time) {
	hasOrigin := false
	for _, url := range p.replicaURLs {
		index := slices.IndexFunc(p.links, func(link *nodeLink) bool { return link.route.SelfURL == url })
		if p.active != nil || index < 0 || p.links[index].route.Term.Generation >= p.term.Generation {
			p.restoredAt = time.Time{}
			return
		}
		hasOrigin = hasOrigin || p.links[index].route.IsOrigin
	}
	if !hasOrigin {
		return
	}
	if p.restoredAt = cmp.Or(p.restoredAt, now); now.Sub(p.restoredAt) > earlierGenerationTimeout {
		p.cancel(ErrClusterRestored)
	}
}

func (p *Publisher) handlePong(link *nodeLink, pong publish.Pong, now time.Time) {
	sentAt, receivedAt := time.Duration(pong.Value), now.Sub(p.startTime)
	if sentAt < 0 || sentAt > receivedAt {
		return
	}
	if link.awaitingSince = (time.Time{}); link.pingedAt.Sub(p.startTime) > sentAt {
		link.awaitingSince = p.startTime.Add(sentAt + maintenanceInterval)
	}
	if link.roundTrip = receivedAt - sentAt; link.minRoundTrip == 0 || link.roundTrip < link.minRoundTrip {
		link.minRoundTrip = link.roundTrip
	}
	if link.respondingSince.IsZero() || link.roundTrip > link.minRoundTrip+claimAllDelay {
		link.respondingSince = now
	}
	if link == p.active {
		p.observeRoundTrip(link.roundTrip, link.minRoundTrip)
	}
	if link.pongSentAt = p.startTime.Add(sentAt); link.roundTrip-link.minRoundTrip > maxQueueDelay {
		link.queuedAt = now
	}
	// The minimum rises slowly, so that it follows a change of route.
	link.minRoundTrip += time.Millisecond / 2
	if link == p.active || p.active == nil {
		p.clock.addSample(sentAt, receivedAt, pong.Time)
	}
	if link == p.active {
		link.minRoundTrip = link.window.adjust(sentAt, link.roundTrip, link.minRoundTrip)
	}
	if p.session == 0 && p.clock.isSettled {
		p.session = p.estimateSession()
		p.selectOrigin()
	} else if p.session == 0 && link.awaitingSince.IsZero() {
		p.sendPing(link, now)
	}
}

// handleRefusal stops p, unless the refusal may come from a node whose copy of
// the registry lags behind the origin's.
func (p *Publisher) handleRefusal(link *nodeLink, refusal publish.Refusal) {
	isLocal := refusal.Code == publish.CodeUnauthorized || refusal.Code == publish.CodeUnknownChannel
	if refusal.Code == publish.CodeReplaced {
		p.handleReplacement(link, refusal)
	} else if !isLocal || link == p.active || p.active == nil && (len(p.replicaURLs) == 0 || time.Since(p.originHeardAt) > pongTimeout) {
		p.cancel(refusal)
	}
}
