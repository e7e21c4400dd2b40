package placement

import (
	"cmp"
	"time"

	"github.com/sobel-market/livedge/internal/control/config"
	"github.com/sobel-market/livedge/internal/control/plan"
)

// RoundInterval is the time between two calls of Planner.RunRound.
const RoundInterval = time.Second

// Planner places the channels of one region. It is not safe for concurrent use.
type Planner struct {
	region  string
	testing config.Testing
	// strategy is the fixed strategy of the current round, or empty for the solver.
	strategy string
	// startedAt is when the planner took over, and holdUntil when it may first move.
	startedAt, holdUntil time.Time
	// measuredAt is the time of the last round.
	measuredAt time.Time

	reports  map[string]receivedReport
	sites    map[string]*siteState
	channels map[string]*channelState
	// sortedChannels has the values of channels by ID, which makes a round deterministic.
	sortedChannels []*channelState
	// feeds indexes the feeds of channels by site and channel ID.
	feeds       map[string]map[string]*feedState
	regionalCPU average
	stageCosts  [plan.StageCount]average
	// predictionError is for cuts in use, and forecastError for cuts that were
	// not in use when they were chosen.
	predictionError, forecastError average

	plan     *plan.Plan
	snapshot *Snapshot
	// plannedSites parallels snapshot.Sites.
	plannedSites []*siteState
	decision     *Decision
	moveTokens   float64
	// steeringUntil has the time at which each site stops steering joins away.
	steeringUntil map[string]time.Time
	// exhaustedUntil is when the region stops steering as if a backhaul were exhausted.
	exhaustedUntil time.Time
	isBraking      bool
	// sheddingNodeCount is RegionStatus.SheddingNodes.
	sheddingNodeCount int
}

// RoundResult is the outcome of one round.
type RoundResult struct {
	// Plan is the same pointer as in the previous round if nothing changed.
	Plan  *plan.Plan
	Moves []Move
	// ChannelCount counts the channels that some site receives.
	ChannelCount int
	// PendingMoves counts the channels that wait for their turn to move.
	PendingMoves int
	// ObservedMoves counts the channels for which a site reported a new
	// assignment, and ObservedReversals the feeds that returned to one too soon.
	ObservedMoves, ObservedReversals int
}

// NewPlanner returns a planner that continues from inherited, the plan that the
// region's nodes hold.
func NewPlanner(now time.Time, region string, inherited *plan.Plan, testing config.Testing) (*Planner, error) {
	if err := ValidateStrategy(testing.PlacementStrategy); err != nil {
		return nil, err
	}
	planner := &Planner{
		region: region, testing: testing, plan: inherited, startedAt: now, holdUntil: now.Add(warmUpTime),
		reports: map[string]receivedReport{}, sites: map[string]*siteState{}, channels: map[string]*channelState{},
		decision: &Decision{}, feeds: map[string]map[string]*feedState{}, steeringUntil: map[string]time.Time{},
	}
	// The previous controller may have moved any feed a moment ago.
	if len(inherited.Channels) > 0 {
		planner.holdUntil = now.Add(dwellTime)
	}
	for id, channelPlan := range inherited.Channels {
		for site := range channelPlan.Overrides {
			feed := planner.ensureFeed(id, site)
			if feed.reportedAt = now; feed.Current != (plan.Assignment{Cut: plan.DefaultCut}) {
				feed.reason = ReasonInherited
			}
		}
		for _, site := range channelPlan.SteeredSites {
			planner.steeringUntil[site] = now.Add(steeringHoldTime)
		}
	}
	return planner, nil
}

// RunRound measures, solves and returns the next plan.
func (p *Planner) RunRound(now time.Time, inputs Inputs) RoundResult {
	var result RoundResult
	p.strategy = cmp.Or(inputs.Policy.Strategy, p.testing.PlacementStrategy)
	p.measure(now, inputs, &result)
	p.applyPins(now, &result)
	p.restrictOptions(now)
	p.decision.optimize(p.snapshot)
	if !inputs.Policy.Frozen && !now.Before(p.holdUntil) {
		p.moveTowardTargets(now, &result)
	}
	// No further step moves a feed, so they go on while moves are frozen or held.
	if now.Sub(p.startedAt) >= warmUpTime {
		p.updateEntryRules()
		p.updateEntryForms()
		p.steerJoins(now)
	}
	if next := p.buildPlan(now, inputs.Policy); !next.HasSamePlacements(p.plan) {
		next.Version = max(uint64(now.UnixMilli()), p.plan.Version+1)
		p.plan = next
	}
	result.Plan = p.plan
	return result
}

// Decision returns the solver's input and output of the last round. The next round overwrites it.
func (p *Planner) Decision() *Decision { return p.decision }
