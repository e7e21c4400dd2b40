package distribution

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/control/plan"
	"github.com/sobel-market/livedge/internal/delivery/stage"
	"github.com/sobel-market/livedge/internal/media"
)

// An edge enforces these limits whatever the plan says, so that two
// controllers at once cost efficiency and nothing else.
const (
	// maxWarmUps limits the moves in progress on a node.
	maxWarmUps = 8
	// placementDwell is how long a channel does not return to a cut that it has left.
	placementDwell = 30 * time.Second
	// moveTimeout ends a move that no part confirms, as when the host pauses.
	moveTimeout = 2 * time.Second
	// A watched rendition continues for at least withdrawalTime after a cap excludes it, and until
	// a keyframe of the next lower one that leaves its viewers switchTime to request it.
	// maxWithdrawalTime applies if the host sends no such keyframe.
	withdrawalTime    = 4500 * time.Millisecond
	switchTime        = time.Second
	maxWithdrawalTime = time.Minute
	// presenceEntryCount consecutive entries change the lowest rendition that a cap allows. One missing part does not.
	presenceEntryCount = 2
	// Chunks grow by lengtheningStep in each lengtheningInterval. Players hold only about 100 ms,
	// and build a longer buffer at that pace. The step to whole parts is announced instead.
	lengtheningStep     = 50 * time.Millisecond
	lengtheningInterval = 1500 * time.Millisecond
)

// placement is the cut and the chunk length of a stream on an edge node.
type placement struct {
	stream *stream
	// active applies to the parts before moveIndex and target to the others.
	// They are equal, and moveIndex is 0, unless a move is in progress.
	active, target plan.Assignment
	moveIndex      uint64
	movedAt        time.Time
	// withdrawn are the capped tracks that continue until isWithdrawalOver.
	withdrawn media.TrackSet
	// presentCount is the number of renditions down to the lowest one with pictures, or 0 before the first picture.
	// contraryEntryCount consecutive entries have had another number.
	presentCount, contraryEntryCount int
	// chunkLength follows that of target. It last grew at lengthenedAt.
	chunkLength  time.Duration
	lengthenedAt time.Time
	// endingSince is when the chunks began to announce their end, or zero.
	endingSince time.Time
	// isPending is set until the planned assignment is active.
	isPending bool
	// leftAt has the time at which the stream last left each cut.
	leftAt [plan.CutCount]time.Time
}

func (p *placement) start(s *stream) {
	if p.stream = s; s.hub.Tier != TierEdge {
		return
	}
	current := s.hub.GetPlan()
	p.active = current.Lookup(s.channel, s.hub.Self.Site)
	if rule, applies := current.FindEntryRule(s.channel, s.hub.Self.Site); applies {
		p.active.RenditionCap = s.hub.entryLimiter.SelectCap(s.now, rule)
	}
	if forms, applies := current.FindEntryForms(s.channel, s.hub.Self.Site); applies {
		record, _ := s.hub.Directory.FindChannel(s.channel)
		p.active = forms.Apply(p.active, record)
	}
	p.target, p.chunkLength = p.active, p.active.GetChunkLength()
}

// update starts a move if the plan asks for one and the limits allow it.
//
// A move names the first part that travels in the new cut. Each item states its
// own form and an edge can finish the chain from any form, so the relay switches
// at that part with no overlap, and a request that comes late only delays the move.
func (p *placement) update() {
	s, now := p.stream, p.stream.now
	if s.hub.Tier != TierEdge {
		return
	}
	defer p.updateChunkLength()
	if p.withdrawn &= s.need.demanded; p.withdrawn != 0 && p.isWithdrawalOver() {
		p.withdrawn = 0
	}
	if p.moveIndex != 0 {
		if now.Sub(p.movedAt) > moveTimeout {
			p.finishMove()
		}
		return
	}
	current := s.hub.GetPlan()
	channelPlan := current.FindChannel(s.channel)
	planned := channelPlan.AtSite(s.hub.Self.Site)
	if _, applies := current.FindEntryRule(s.channel, s.hub.Self.Site); applies {
		planned.RenditionCap = p.active.RenditionCap
	}
	if _, applies := current.FindEntryForms(s.channel, s.hub.Self.Site); applies {
		planned.Cut, planned.ChunkMilliseconds = p.active.Cut, p.active.ChunkMilliseconds
	}
	if p.isPending = planned != p.active; !p.isPending {
		return
	}
	if !s.route.isFedByRelay() || !s.need.isWarm {
		p.active, p.target = planned, planned
		return
	}
	testing := s.hub.Config.Testing
	if !channelPlan.Pinned && now.Sub(p.leftAt[planned.Cut]) < placementDwell && !testing.IsDisabled("placement_dwell") {
		planned.Cut = p.active.Cut
	}
	if planned == p.active || s.hub.warmUpCount.Load() >= maxWarmUps && !testing.IsDisabled("warmup_limit") {
		return
	}
	s.hub.warmUpCount.Add(1)
	p.target, p.moveIndex, p.movedAt = planned, max(s.window.next, s.route.primary.newest+1), now
}

func (p *placement) updateChunkLength() {
	s, target, endingSince := p.stream, p.target.GetChunkLength(), p.endingSince
	switch p.endingSince = (time.Time{}); {
	case target <= p.chunkLength || s.need.streamed == 0 || !s.route.isFedByRelay():
		p.chunkLength = target
	case p.target.IsStreamed():
		if s.now.Sub(p.lengthenedAt) >= lengtheningInterval {
			p.chunkLength, p.lengthenedAt = min(p.chunkLength+lengtheningStep, target), s.now
		}
	case endingSince.IsZero() || s.now.Sub(endingSince) < media.ChunkEndingTime:
		p.endingSince = cmp.Or(endingSince, s.now)
	default:
		p.chunkLength = target
	}
}

// getGroupLength returns the length of the groups in which chunks arrive, or 0 if they come one by one or not at all.
func (p *placement) getGroupLength() time.Duration {
	if p.chunkLength >= plan.WholeParts*time.Millisecond {
		return 0
	}
	return p.chunkLength
}

// isEnding reports whether the plan is about to replace the stream's chunks by whole parts.
func (p *placement) isEnding() bool { return !p.endingSince.IsZero() }

// isWithdrawalOver reports whether the viewers of the withdrawn tracks have been able to leave them without a gap.
func (p *placement) isWithdrawalOver() bool {
	w, elapsed := &p.stream.window, p.stream.now.Sub(p.movedAt)
	_, capped := p.filterRenditions(p.active)
	if allowed := w.renditions &^ capped; allowed != 0 && withdrawalTime < elapsed && elapsed < maxWithdrawalTime {
		highest := media.Track(bits.TrailingZeros8(uint8(allowed)))
		return slices.ContainsFunc(w.rows, func(r *row) bool {
			return r.createdAt.Sub(p.movedAt) >= switchTime && r.index+dueRowCount < w.next && r.startsWithKeyframe(highest)
		})
	}
	return elapsed > withdrawalTime
}

// observeCut finishes the move when a saved index record shows that the relay
// has switched. Records also drive the timers of a placement that has any.
func (p *placement) observeCut(received *item) {
	if p.isPending || p.withdrawn != 0 || p.chunkLength != p.target.GetChunkLength() {
		p.stream.wake()
	}
	if p.moveIndex != 0 && received.index >= p.moveIndex && received.cut == p.target.Cut && received.has(flagSaved) {
		p.finishMove()
	}
}

func (p *placement) finishMove() {
	s := p.stream
	if p.moveIndex == 0 {
		return
	}
	if p.target.Cut != p.active.Cut {
		p.leftAt[p.active.Cut] = s.now
	}
	wasCapped := p.getCapped()
	p.active, p.moveIndex, p.withdrawn = p.target, 0, 0
	if p.active.RenditionCap != plan.AudioOnly {
		p.withdrawn = p.getCapped() &^ wasCapped & s.need.demanded
	}
	s.hub.warmUpCount.Add(-1)
	s.hub.metrics.moves.Inc()
}

func (p *placement) filterRenditions(assignment plan.Assignment) (unfiltered, capped media.TrackSet) {
	renditionCount := bits.OnesCount8(uint8(p.stream.window.renditions))
	// Before the first entry, any rendition may be the lowest one.
	return stage.FilterRenditions(assignment, max(1, min(renditionCount, cmp.Or(p.presentCount, renditionCount))))
}

// observeEntry follows the lowest rendition that has pictures, which passes every cap that allows video.
// If a lower one returns, the viewers of those that the cap then excludes get the time to leave them.
func (p *placement) observeEntry(entry *media.IndexEntry) {
	count := 0
	for _, trackEntry := range entry.Tracks {
		if trackEntry.HasPicture() {
			count = max(count, trackEntry.Track.Rendition()+1)
		}
	}
	if count == 0 || count == p.presentCount {
		p.contraryEntryCount = 0
		return
	}
	if p.contraryEntryCount++; p.presentCount != 0 && p.contraryEntryCount < presenceEntryCount {
		return
	}
	wasCapped, wasKnown := p.getCapped(), p.presentCount != 0
	p.presentCount, p.contraryEntryCount = count, 0
	if excluded := p.getCapped() &^ wasCapped & p.stream.need.demanded; excluded != 0 && wasKnown {
		p.withdrawn, p.movedAt = p.withdrawn|excluded, p.stream.now
	}
	_, capped := p.filterRenditions(p.active)
	p.withdrawn &= capped
	p.stream.wake()
}

// getCapped returns the renditions that the plan keeps off the backhaul.
func (p *placement) getCapped() media.TrackSet {
	if p.active.RenditionCap == 0 || !p.stream.route.isFedByRelay() {
		return 0
	}
	_, capped := p.filterRenditions(p.active)
	return capped &^ p.withdrawn
}
