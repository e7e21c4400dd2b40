package distribution

import (
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/cluster"
	"github.com/sobel-market/livedge/internal/media"
)

const (
	// A source replaces a working primary if its cost is lower by switchMargin
	// after minLagSamples parts.
	switchMargin      = 40 * time.Millisecond
	minLagSamples     = 5
	impairmentPenalty = 400 * time.Millisecond
	// The time between two such changes doubles from minRouteDwell to maxRouteDwell.
	minRouteDwell = 5 * time.Second
	maxRouteDwell = time.Minute
	// A hub starts at most routeChangeShare of its channels' optional probes and
	// changes in a second, or minRouteChangeRate.
	routeChangeShare   = 0.1
	minRouteChangeRate = 10

	// maxLag is how far the primary may trail another source before it is
	// replaced regardless of dwell time: after minPrimaryAge, doubling if it recurs.
	maxLag        = 400 * time.Millisecond
	minPrimaryAge = time.Second
	// maxBlockedLag replaces maxLag while the stream isBlocked.
	maxBlockedLag = 100 * time.Millisecond
	// handoverTimeout limits the overlap of the old and the new primary.
	handoverTimeout = 2 * time.Second
	audioFirstTime  = 1500 * time.Millisecond
	// avoidDuration is how long a node that has sent a redirect is avoided.
	avoidDuration = 3 * time.Second
)

// upstream is a stream's route.
type upstream struct {
	// candidates are the nodes that may feed the stream, most preferred first.
	candidates []candidate
	// members and record are the directory's, from which candidates were derived.
	members *cluster.Members
	record  *cluster.Channel
	// parent is the node that the site's owner has named in its place.
	parent string
	// avoided has the time until which a node that has sent a redirect is avoided.
	avoided map[string]time.Time

	sources []*source
	// primary delivers the video. previous is the primary before it, which
	// continues until primary delivers. secondary delivers index records too.
	primary, previous, secondary *source
	// upstreamShed are the video tracks that the primary says it does not
	// deliver, and starved those that it has failed to deliver without saying so.
	upstreamShed, starved media.TrackSet
	upstreamWithdrawn     media.TrackSet

	// isAudioFirst withholds the demand for video for audioFirstTime after a
	// switch to a narrow link, until the sender has measured that link.
	isAudioFirst            bool
	switchedAt, nextProbeAt time.Time
	dwell, lagDwell         time.Duration
	probeCount              int
	// linkDelay is the smoothed one-way delay from the primary, and transit that
	// of index records from the origin.
	linkDelay, transit time.Duration
	// baseTransit is the usual time in which an entry reaches an edge from the origin,
	// or 0. isLate is set if the last one took lateTransit longer.
	baseTransit time.Duration
	isLate      bool
	// missedAt and isolatedAt are the last times of those conditions.
	missedAt, isolatedAt time.Time
}

// updateRoute replaces a failed or inferior primary, and opens and closes probes.
func (s *stream) updateRoute(now time.Time, isRefresh bool) {
	if isRefresh {
		if record, _ := s.hub.Directory.FindChannel(s.channel); record != s.record || s.members != s.hub.Directory.Members() {
			s.updateCandidates()
		}
	}
	if s.ensurePrimary(now); s.primary == nil {
		return
	}
	if s.endNarrowDetour(now); len(s.sources) > 1 {
		s.compareSources(now)
	}
	if s.hub.Tier == TierRelay {
		s.watchReplicas(now)
	} else {
		s.probeAlternative(now)
	}
	s.isAudioFirst = s.isAudioFirst && now.Sub(s.switchedAt) < audioFirstTime
	if s.previous != nil {
		needsVideo := s.demanded&s.renditions&^s.getShed() != 0 && !s.isAudioFirst
		isDelivering := s.primary.hasRecord && (s.primary.hasVideo || !needsVideo)
		if isDelivering || s.previous.peer.state.Load().Silent || now.Sub(s.switchedAt) > handoverTimeout {
			s.previous = nil
		}
	}
	for _, src := range slices.Backward(s.sources) {
		if src != s.primary && src != s.previous && now.After(src.expiresAt) {
			s.closeSource(src)
		}
	}
}

func (s *stream) updateCandidates() {
	s.members = s.hub.Directory.Members()
	s.record, _ = s.hub.Directory.FindChannel(s.channel)
	s.candidates = s.hub.router.listCandidates(s.channel, s.parent)
	for _, src := range s.sources {
		position := slices.IndexFunc(s.candidates, func(c candidate) bool { return c.name == src.name })
		if src.isObsolete = position < 0; !src.isObsolete {
			src.candidate = s.candidates[position]
		}
	}
}

// isUsable reports whether c is allowed and not known to have failed.
func (s *stream) isUsable(c candidate, p *peer, now time.Time) bool {
	return !c.isObsolete && c.depth <= s.maxDepth && !p.state.Load().Silent && !now.Before(s.avoided[c.name])
}

// ensurePrimary chooses a primary if there is no usable one, or if the present
// one has gone quiet and this node's own delay is not the cause.
func (s *stream) ensurePrimary(now time.Time) {
	isUsable := s.primary != nil && s.isUsable(s.primary.candidate, s.primary.peer, now)
	if isUsable && (s.primary.peer.state.Load().quietFor <= abandonTimeout || s.hub.isOverloaded()) {
		return
	}
	if len(s.candidates) == 0 {
		s.updateCandidates()
	}
	var best candidate
	bestHealth := healthQuiet
	if isUsable {
		bestHealth = healthUnstable
	} else if s.primary == nil || !s.primary.peer.state.Load().Silent {
		// A silent primary is as likely to be heard again as a quiet candidate.
		bestHealth = healthSilent
	}
	for position, c := range s.candidates {
		p := s.hub.getPeer(c.name)
		if !s.isUsable(c, p, now) || isUsable && !s.isWorthTrying(c, now) {
			continue
		}
		health := p.state.Load().getHealth(now)
		if health == healthDialing && position == 0 && s.primary == nil {
			health = healthStable // The preferred node is worth the wait for its first connection.
		}
		if health > bestHealth {
			best, bestHealth = c, health
		}
		if health == healthStable {
			break
		}
	}
	if best.name != "" {
		s.switchPrimary(best, "failure", now)
	}
}

// switchPrimary makes c the primary. The old primary continues until c delivers.
func (s *stream) switchPrimary(c candidate, reason string, now time.Time) {
	if s.primary != nil {
		s.hub.metrics.routeChanges.WithLabelValues(reason).Inc()
		s.hub.Logger.Debug("changed upstream", "channel", s.channel, "from", s.primary.name, "to", c.name, "reason", reason)
		if s.previous == nil || s.primary.hasRecord {
			s.previous = s.primary
		}
	}
	s.primary, s.switchedAt, s.linkDelay, s.starved = s.ensureSource(c), now, 0, 0
	s.primary.hasRecord, s.primary.hasVideo, s.primary.missRate = false, false, 0
	s.isAudioFirst = s.manifest.Last() != nil && c.region != s.hub.Self.Region && s.hub.detours.isNarrow(c.region, now)
	if s.previous == s.primary {
		s.previous = nil
	}
}

// endNarrowDetour returns to this region's own relay or replica, with no probe
// and no overlap, when a detour runs into congestion: the detour is a second copy
// of the channel on the links that have no room.
func (s *stream) endNarrowDetour(now time.Time) {
	if s.primary.region == s.hub.Self.Region || now.Sub(s.switchedAt) < minPrimaryAge || s.hub.Config.Testing.IsDisabled("detour_guard") {
		return
	}
	position := slices.IndexFunc(s.candidates, func(c candidate) bool { return c.depth == 0 && c.region == s.hub.Self.Region })
	if position < 0 || !s.hub.detours.isShared(now) || !s.hub.detours.isNarrow(s.primary.region, now) {
		return
	}
	home := s.candidates[position]
	if src := s.findSource(home.name); src != nil && now.Sub(src.announcedAt) > outageThreshold && s.hub.Tier == TierRelay {
		return
	}
	if p := s.hub.getPeer(home.name); s.isUsable(home, p, now) && p.state.Load().isStable(now) {
		s.switchPrimary(home, "congestion", now)
		s.previous = nil
	}
}

// compareSources switches to a source that is far ahead of the primary, or that
// has had a lower cost for some time.
func (s *stream) compareSources(now time.Time) {
	age := now.Sub(s.switchedAt)
	if age < minPrimaryAge || s.hub.isOverloaded() && now.Sub(s.releasedAt) < outageThreshold {
		return
	}
	lagLimit, isBlocked := maxLag, s.isBlocked(now)
	if isBlocked {
		lagLimit = maxBlockedLag
	}
	isLagging := slices.ContainsFunc(s.rows.getRowsFrom(s.primary.newest+1), func(r *row) bool {
		return !r.announcedAt.IsZero() && now.Sub(r.announcedAt) > lagLimit
	})
	// A link that sheds video still has room for audio, unless it has a queue.
	isEscape := func(src *source) bool { return isLagging && !s.hub.detours.hasQueue(src.region, now) }
	isShared := s.hub.detours.isShared(now)
	var best *source
	for _, src := range s.sources {
		isCurrent := src.newest >= s.primary.newest && src.sampleCount >= minLagSamples && src.peer.state.Load().isStable(now)
		if isLagging {
			isCurrent = src.newest > s.primary.newest && (src.peer.state.Load().isStable(now) || now.Sub(s.releasedAt) > outageThreshold)
		}
		if src != s.primary && isCurrent && s.isUsable(src.candidate, src.peer, now) && (s.isWorthTrying(src.candidate, now) || isEscape(src)) &&
			(best == nil || src.getCost(isShared) < best.getCost(isShared)) {
			best = src
		}
	}
	switch {
	case best == nil:
	case isLagging && !isBlocked && age < s.lagDwell && now.Sub(s.releasedAt) < outageThreshold:
	case isLagging && !s.isWorthTrying(best.candidate, now) && !s.hub.detours.admit(best.region):
	case isLagging:
		if age > maxRouteDwell/2 {
			s.lagDwell = 0
		}
		s.lagDwell = min(max(2*s.lagDwell, 2*minPrimaryAge), maxRouteDwell/4)
		s.switchPrimary(best.candidate, "lag", now)
	case best.getCost(isShared)+switchMargin >= s.primary.getCost(isShared) || age < s.dwell:
	case (best.bias < s.primary.bias || s.hub.detours.admit(best.region)) && s.hub.routeLimiter.AllowN(now, 1):
		if age > 2*maxRouteDwell {
			s.dwell = 0
		}
		s.dwell = min(max(2*s.dwell, minRouteDwell), maxRouteDwell)
		s.switchPrimary(best.candidate, "cost", now)
	}
}

// isWorthTrying reports whether c is preferred to the primary, or is likely to
// have room, or there is nothing to lose because the stream has stopped.
func (s *stream) isWorthTrying(c candidate, now time.Time) bool {
	return c.bias < s.primary.bias || now.Sub(s.releasedAt) > outageThreshold ||
		s.hub.detours.hasRoom(c.region, now) || s.shouldRescueAudio(c, now) || s.hub.Config.Testing.IsDisabled("detour_guard")
}

func (s *stream) receiveRedirect(from, target string, isIsolated bool) {
	now := s.hub.Network.Now()
	hasRoom := func(c candidate) bool { return c.region != s.hub.Self.Region && s.isWorthTrying(c, now) }
	if isIsolated && !slices.ContainsFunc(s.candidates, hasRoom) {
		return // Whatever cuts the relay off affects this node too.
	}
	if target == "" {
		if s.avoided == nil {
			s.avoided = map[string]time.Time{}
		}
		sender, _ := s.hub.Directory.Members().FindNode(from)
		for _, c := range s.candidates {
			if c.name == from || isIsolated && c.depth == 0 && c.region == sender.Region {
				s.avoided[c.name] = now.Add(avoidDuration)
			}
		}
	} else if target != s.parent {
		s.parent = target
		s.updateCandidates()
	}
	s.applyNeed()
}

// redirectIfIsolated sends a relay's subscribers elsewhere while it gets no
// entries and most of the channel's replicas are silent.
func (s *stream) redirectIfIsolated(now time.Time) {
	if s.hub.Tier != TierRelay || now.Sub(s.releasedAt) < relayStallTimeout || now.Sub(s.isolatedAt) < refreshInterval {
		return
	}
	silentCount := 0
	for _, c := range s.candidates {
		if s.hub.getPeer(c.name).state.Load().Silent {
			silentCount++
		}
	}
	if 2*silentCount > len(s.candidates) {
		s.isolatedAt = now
		for _, sub := range s.subscribers {
			s.sendRedirect(sub, "", flagIsolated)
		}
	}
}
