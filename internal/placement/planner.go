package placement

import (
	"maps"
	"reflect"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/config"
	"github.com/sobel-market/livedge/internal/plan"
)

// RoundInterval is the time between two calls of Planner.RunRound.
const RoundInterval = time.Second

// Planner places the channels of one region. It is not safe for concurrent use.
type Planner struct {
	region  string
	testing config.Testing
	// startedAt is when the planner took over, and holdUntil when it may first move.
	startedAt, holdUntil time.Time

	reports     map[string]receivedReport
	sites       map[string]*siteState
	channels    map[string]*channelState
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
	isBraking    bool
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
	}
	// The previous controller may have moved any feed a moment ago.
	if len(inherited.Channels) > 0 {
		planner.holdUntil = now.Add(dwellTime)
	}
	for id, channelPlan := range inherited.Channels {
		for site := range channelPlan.Overrides {
			planner.ensureFeed(id, site).reportedAt = now
		}
	}
	return planner, nil
}

// RunRound measures, solves and returns the next plan.
func (p *Planner) RunRound(now time.Time, inputs Inputs) RoundResult {
	var result RoundResult
	p.measure(now, inputs, &result)
	p.applyPins(now, &result)
	p.restrictOptions(now)
	p.decision = Optimize(p.snapshot)
	if !inputs.Policy.Frozen && !now.Before(p.holdUntil) {
		p.moveTowardTargets(now, &result)
		p.steerJoins(now)
	}
	if next := p.buildPlan(now, inputs.Policy); !reflect.DeepEqual(next.Default, p.plan.Default) || !plan.Diff(p.plan, next).IsEmpty() {
		next.Version = max(uint64(now.UnixMilli()), p.plan.Version+1)
		p.plan = next
	}
	result.Plan = p.plan
	return result
}

// Decision returns the solver's input and output of the last round.
func (p *Planner) Decision() *Decision { return p.decision }

// buildPlan writes each channel's most common cut as its assignment, which a
// site that starts to receive it then uses, and the other feeds as overrides.
func (p *Planner) buildPlan(now time.Time, policy Policy) *plan.Plan {
	next := &plan.Plan{Channels: make(map[string]plan.ChannelPlan, len(p.channels))}
	if now.Sub(p.startedAt) < feedLifetime {
		maps.Copy(next.Channels, p.plan.Channels)
	}
	var regionCounts [plan.CutCount]int
	for id, channel := range p.channels {
		var counts [plan.CutCount]int
		for _, feed := range channel.feeds {
			counts[feed.Current.Cut]++
			regionCounts[feed.Current.Cut]++
		}
		channelPlan := plan.ChannelPlan{Assignment: p.plan.FindChannel(id).Assignment, JoinSites: channel.joinSites, Pinned: channel.pin != nil}
		if !now.Before(p.holdUntil) {
			channelPlan.Assignment = plan.Assignment{Cut: findCommonCut(counts, channelPlan.Cut)}
		}
		if channel.pin != nil && len(channel.pin.Sites) == 0 {
			channelPlan.Assignment = channel.pin.Assignment
		}
		for site, feed := range channel.feeds {
			if feed.Current != channelPlan.Assignment {
				if channelPlan.Overrides == nil {
					channelPlan.Overrides = map[string]plan.Assignment{}
				}
				channelPlan.Overrides[site] = feed.Current
			}
		}
		next.Channels[id] = channelPlan
	}
	fallback := plan.Assignment{Cut: findCommonCut(regionCounts, p.plan.FindChannel("").Cut)}
	if cut, isFixed := strategyCuts[p.testing.PlacementStrategy]; isFixed {
		fallback.Cut = cut
	}
	if policy.Pin != nil && len(policy.Pin.Sites) == 0 {
		fallback = policy.Pin.Assignment
	}
	next.Default = &fallback
	return next
}

// findCommonCut returns the cut with the highest count, and previous in a tie.
func findCommonCut(counts [plan.CutCount]int, previous plan.Cut) plan.Cut {
	if highest := slices.Max(counts[:]); counts[previous] < highest {
		return plan.Cut(slices.Index(counts[:], highest))
	}
	return previous
}
