package placement

import (
	"cmp"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/control/placement/solver"
	"github.com/sobel-market/livedge/internal/control/plan"
)

const (
	// entryBand and moveCost set the fields of Snapshot, in milliseconds.
	entryBand = 25
	moveCost  = 10
	// capacityBand sets Snapshot.CapacityBand.
	capacityBand = 0.03
	// reversalWindow is how long a feed must not return to an assignment, as its
	// site sees it. dwellTime adds the time that a move may take.
	reversalWindow = 30 * time.Second
	dwellTime      = 35 * time.Second
	// warmUpTime lets the averages settle before a planner's first move.
	warmUpTime = 3 * time.Second
	// moveShare of a region's channels may move in one round. It is under half of
	// the limit of 2% a second, since the moves of two rounds can end in one second.
	moveShare = 0.009
	// minMoveRate applies to regions with few channels, in moves a round.
	minMoveRate = 0.5
	// An audience has surged if it has grown by surgeFactor and by surgeViewers.
	surgeFactor  = 4
	surgeViewers = 20
)

// Reason says why a feed moved.
type Reason string

// The reasons for a move.
const (
	// ReasonPin follows an operator's pin.
	ReasonPin Reason = "pin"
	// ReasonEntry is that of a feed that started capped or without single frames by its site's entry rule or entry forms, until it moves.
	ReasonEntry Reason = "entry"
	// ReasonInherited is that of a feed that started at the assignment of an earlier plan, until it moves.
	ReasonInherited Reason = "inherited"
	// ReasonReleased is that of a feed whose pin or fixed strategy was removed, until it moves.
	ReasonReleased Reason = "released"
	// ReasonStrategy follows a fixed strategy of a scenario.
	ReasonStrategy Reason = "strategy"
	// ReasonBudget brings viewers within the budget.
	ReasonBudget Reason = "budget"
	// ReasonQuality allows better renditions again.
	ReasonQuality Reason = "quality"
	// ReasonDelay lowers the delay of a feed that is within its budget.
	ReasonDelay Reason = "delay"
	// ReasonSavings frees resources that are not scarce.
	ReasonSavings Reason = "savings"
	// A move that frees a scarce resource has that resource's name as its
	// reason: cpu, memory, backhaul or regional_cpu.
)

// isOptional reports whether a move can wait without harm to viewers.
func (r Reason) isOptional() bool { return r == ReasonDelay || r == ReasonSavings }

// Move is one change of a feed's assignment.
type Move struct {
	Time    time.Time       `json:"time"`
	Region  string          `json:"region"`
	Channel string          `json:"channel"`
	Site    string          `json:"site"`
	From    plan.Assignment `json:"from"`
	To      plan.Assignment `json:"to"`
	Reason  Reason          `json:"reason"`
	// Viewers is the feed's audience. PredictedFrom and PredictedTo are its p99 delay.
	Viewers       int     `json:"viewers"`
	PredictedFrom float64 `json:"predicted_from_ms"`
	PredictedTo   float64 `json:"predicted_to_ms"`
}

func (p *Planner) moveFeed(now time.Time, site *siteState, feed *feedState, target plan.Assignment, reason Reason, result *RoundResult) {
	result.Moves = append(result.Moves, Move{
		Time: now, Region: p.region, Channel: feed.Channel.ID, Site: site.Name, From: feed.Current, To: target, Reason: reason,
		Viewers:       int(feed.countViewers() + 0.5),
		PredictedFrom: roundTenth(feed.predictPlayout(&site.Site, getForm(feed.Current)).push),
		PredictedTo:   roundTenth(feed.predictPlayout(&site.Site, getForm(target)).push),
	})
	if feed.forecast = 0; getForm(target) != getForm(feed.Current) {
		feed.forecast = feed.Upstream + site.Transit
	}
	feed.isPlaced = true
	feed.Current, feed.reason, feed.movedAt, feed.audienceAtMove = target, reason, now, feed.countViewers()
}

func (p *Planner) applyPins(now time.Time, result *RoundResult) {
	for _, channel := range p.sortedChannels {
		for _, feed := range channel.feeds {
			if channel.pin.appliesTo(feed.siteName) && feed.Current != channel.pin.Assignment {
				p.moveFeed(now, p.sites[feed.siteName], feed, channel.pin.Assignment, ReasonPin, result)
			}
		}
	}
}

// restrictOptions applies pins, dwell time and the safeguards' margins to p.snapshot.
func (p *Planner) restrictOptions(now time.Time) {
	if !p.testing.IsDisabled(SafeguardEntryBand) {
		p.snapshot.EntryBand, p.snapshot.CapacityBand = entryBand, capacityBand
	}
	if !p.testing.IsDisabled(SafeguardMoveCost) {
		p.snapshot.MoveCost = moveCost
	}
	p.snapshot.ForbidsCaps = p.testing.IsDisabled(SafeguardRenditionCaps)
	hasDwell := !p.testing.IsDisabled(SafeguardDwell)
	for _, site := range p.plannedSites {
		for index, state := range site.feeds {
			feed := &site.Feeds[index]
			isPinned, isDwelling := state.channel.pin.appliesTo(site.Name), hasDwell && now.Sub(state.movedAt) < dwellTime
			feed.Current = state.Current
			feed.KeepForm = isPinned || isDwelling || !state.isPlaced || len(feed.Channel.Ladder) == 0
			feed.KeepCap = feed.KeepForm && (isPinned || !state.hasSurged() && !state.isReleased())
		}
		if p.strategy != "" {
			p.snapshot.fixForms(p.strategy, &site.Site)
		}
	}
}

// hasSurged reports whether a cap that was set for a few viewers holds back a crowd.
func (f *feedState) hasSurged() bool {
	return f.Current.RenditionCap > 0 && f.countViewers() > surgeFactor*f.audienceAtMove+surgeViewers
}

// candidate is a feed that is not at its target.
type candidate struct {
	site, feed int
	target     plan.Assignment
	reason     Reason
	// gain is the saving at the decision's prices, and change the resources that it adds.
	gain   float64
	change solver.Vector
}

// channelMove is the candidates of one channel, which move together for one token.
type channelMove struct {
	candidates []candidate
	gain       float64
}

// moveTowardTargets makes the most valuable moves that the rate limit allows.
func (p *Planner) moveTowardTargets(now time.Time, result *RoundResult) {
	rate := max(moveShare*float64(result.ChannelCount), minMoveRate)
	p.moveTokens = min(p.moveTokens+rate, max(rate, 1))
	unhealthyCount := 0
	for _, site := range p.sites {
		if !site.isHealthy() {
			unhealthyCount++
		}
	}
	p.isBraking = 2*unhealthyCount > len(p.sites) && !p.testing.IsDisabled(SafeguardBrake)

	for _, move := range p.listChannelMoves() {
		if p.moveTokens < 1 && !p.testing.IsDisabled(SafeguardMoveLimit) {
			result.PendingMoves++
			continue
		}
		previousCount := len(result.Moves)
		for _, next := range move.candidates {
			site := p.plannedSites[next.site]
			feed := site.feeds[next.feed]
			// A move that adds to a full resource waits until others have freed it.
			mayWait := next.reason.isOptional() || next.reason == ReasonQuality && !feed.hasSurged()
			// No budget is worth the CPU time whose lack would delay every channel.
			exceedsCPU := p.strategy != StrategyAllEdge && getForm(next.target) != getForm(feed.Current) &&
				next.change[dimensionCPU] > max(p.snapshot.getMaxCPU(&site.Site)-p.decision.getCurrentCPU(next.site), 0)
			// The dwell time would keep the CPU time from the budgets of an audience that is still arriving.
			isPremature := next.reason == ReasonDelay && site.burstLoad > 1
			if !exceedsCPU && !isPremature && (!mayWait || p.decision.hasRoom(next)) {
				p.decision.addUse(next)
				p.moveFeed(now, site, feed, next.target, next.reason, result)
			}
		}
		if len(result.Moves) > previousCount {
			p.moveTokens = max(p.moveTokens-1, 0)
		}
	}
}

// listChannelMoves returns the channels that should move, most valuable first.
func (p *Planner) listChannelMoves() []*channelMove {
	var moves []*channelMove
	byChannel := map[*Channel]*channelMove{}
	for siteIndex := range p.snapshot.Sites {
		for _, next := range p.listCandidates(siteIndex) {
			if p.isBraking && next.reason.isOptional() {
				continue
			}
			channel := p.snapshot.Sites[siteIndex].Feeds[next.feed].Channel
			move := byChannel[channel]
			if move == nil {
				move = &channelMove{}
				byChannel[channel], moves = move, append(moves, move)
			}
			move.candidates, move.gain = append(move.candidates, next), move.gain+max(next.gain, 0)
		}
	}
	slices.SortStableFunc(moves, func(a, b *channelMove) int { return cmp.Compare(b.gain, a.gain) })
	return moves
}

func (p *Planner) listCandidates(siteIndex int) (candidates []candidate) {
	site := &p.snapshot.Sites[siteIndex]
	prices := p.decision.getPrices(siteIndex)
	// At the solver's price, every move that frees CPU gains little. Above the limit, those that free most are urgent.
	orderingPrices := prices
	if p.decision.getCurrentCPU(siteIndex) > p.snapshot.getMaxCPU(site) {
		orderingPrices[dimensionCPU] = max(prices[dimensionCPU], overloadPrice)
	}
	for feedIndex, choice := range p.decision.Solution.Choices[siteIndex] {
		if choice == 0 {
			continue
		}
		options := p.decision.Problem.Groups[siteIndex].Items[feedIndex]
		next := candidate{site: siteIndex, feed: feedIndex, target: p.decision.GetTarget(siteIndex, feedIndex)}
		for dimension := range next.change {
			next.change[dimension] = options[choice].Use[dimension] - options[0].Use[dimension]
		}
		next.gain = options[0].Cost - options[choice].Cost - next.change.Dot(&orderingPrices)
		next.reason = explainMove(site, next, prices, options[choice].Cost > options[0].Cost)
		candidates = append(candidates, next)
	}
	return candidates
}

// explainMove returns the main reason for next. isSacrifice is true if the feed
// itself is worse off afterwards.
func explainMove(site *Site, next candidate, prices solver.Vector, isSacrifice bool) Reason {
	feed := &site.Feeds[next.feed]
	current, target := getForm(feed.Current), getForm(next.target)
	if !feed.allowsForm(current) && feed.HasFixedForm {
		return ReasonStrategy
	} else if !feed.allowsForm(current) {
		return ReasonSavings
	}
	if isSacrifice {
		var savings solver.Vector
		for dimension := range savings {
			savings[dimension] = -next.change[dimension] * cmp.Or(prices[dimension], floorPrices[dimension]*1e-6)
		}
		return Reason(dimensionNames[slices.Index(savings[:], slices.Max(savings[:]))])
	}
	switch budget := feed.Channel.Budget; {
	case next.target.RenditionCap < feed.Current.RenditionCap:
		return ReasonQuality
	case feed.predictLateShare(site, target, budget) < feed.predictLateShare(site, current, budget)-lateTolerance:
		return ReasonBudget
	case next.change.Dot(&floorPrices) < 0 && target.getFillTime() >= current.getFillTime():
		return ReasonSavings
	}
	return ReasonDelay
}

func (d *Decision) getCurrentCPU(site int) float64 {
	return d.currentUse[d.Problem.Groups[site].Resources[dimensionCPU]]
}

// hasRoom reports whether the resources that next adds are within their limits.
func (d *Decision) hasRoom(next candidate) bool {
	for dimension, resource := range d.Problem.Groups[next.site].Resources {
		if next.change[dimension] > max(d.Problem.Limits[resource]-d.currentUse[resource], 0) {
			return false
		}
	}
	return true
}

// addUse records that next has been ordered.
func (d *Decision) addUse(next candidate) {
	for dimension, resource := range d.Problem.Groups[next.site].Resources {
		d.currentUse[resource] += next.change[dimension]
	}
}
