package checker

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/sobel-market/livedge/internal/testbed/history"
	"github.com/sobel-market/livedge/internal/testbed/scenario"
)

// offerViewers starts count viewers at new-york, over ramp.
func (f *fixture) offerViewers(count int, ramp time.Duration) {
	f.confineToSite(false)
	f.scenario.Viewers[0].Count, f.scenario.Viewers[0].Ramp = count, ramp
}

func (f *fixture) addRefusal(at time.Duration) {
	f.add(history.Event{Kind: history.KindResponse, Text: "session", Requested: at, Time: at, Status: http.StatusServiceUnavailable, Flags: history.FlagRefusal})
}

func TestSiteIsFullOnlyAtItsCapacity(t *testing.T) {
	const newYork, miami = 0, 1
	refuseWith := func(count int, change func(*scenario.Scenario)) func(*fixture) {
		return func(f *fixture) {
			f.offerViewers(count, 0)
			change(f.scenario)
			f.addRefusal(100 * time.Millisecond)
		}
	}
	limitCPU := func(s *scenario.Scenario) {
		s.Topology.Sites[newYork].CPUCores, s.EdgeCapacity.ViewersPerCore = 0.5, 200
	}
	limitViewers := func(s *scenario.Scenario) { s.Topology.Sites[newYork].MaxViewers = 100 }
	limitEgress := func(s *scenario.Scenario) { s.Topology.Sites[newYork].EgressMbps = 56.4 }
	addNeighbors := func(s *scenario.Scenario) {
		limitViewers(s)
		s.Viewers = append(s.Viewers, s.Viewers[0])
		s.Viewers[1].Sites = []string{s.Topology.Sites[miami].Name}
	}
	refused := []Rule{RuleAdmission}
	runRuleCases(t, []ruleCase{
		{"a CPU limit alone", nil, refuseWith(1000, func(s *scenario.Scenario) { s.Topology.Sites[newYork].CPUCores = 0.5 }), refused},
		{"a memory limit alone", nil, refuseWith(1000, func(s *scenario.Scenario) { s.Topology.Sites[newYork].MemoryMB = 500 }), refused},
		{"below the capacity of its cores", nil, refuseWith(80, limitCPU), refused},
		{"at the capacity of its cores", nil, refuseWith(95, limitCPU), nil},
		{"below max_viewers", nil, refuseWith(60, limitViewers), refused},
		{"at max_viewers", nil, refuseWith(100, limitViewers), nil},
		{"egress has room at the lowest rendition", nil, refuseWith(60, limitEgress), refused},
		{"egress is full at the lowest rendition", nil, refuseWith(100, limitEgress), nil},
		{"beside a healthy site", nil, refuseWith(60, addNeighbors), refused},
		{"beside a lost site", []scenario.Fault{makeFault(scenario.FaultKill, "site/miami", 0, 0)}, refuseWith(60, addNeighbors), nil},
		{"after the viewers of a lost site have left", []scenario.Fault{makeFault(scenario.FaultKill, "site/miami", 0, 0)}, func(f *fixture) {
			f.offerViewers(60, 0)
			addNeighbors(f.scenario)
			f.scenario.Viewers[1].End = 2 * second
			f.remove(selectEvents(history.KindListing, 0, 40))
			f.addRefusal(6 * second)
		}, refused},
		{"before the crowd arrives", nil, func(f *fixture) {
			f.offerViewers(150, 20*second)
			limitViewers(f.scenario)
			f.addRefusal(100 * time.Millisecond)
		}, refused},
		{"too little egress is no excuse for missing video", nil, func(f *fixture) {
			f.offerViewers(150, 0)
			limitEgress(f.scenario)
			f.remove(selectEvents(history.KindPlayed, 25, 35, video))
		}, []Rule{RuleDelay}},
	})
}

func TestViewerThatAFullSiteRefusesIsOutOfBudgetButNoViolation(t *testing.T) {
	// The viewer is admitted at 10 s, and plays from 10.8 s.
	admitLate := func(f *fixture) {
		f.offerViewers(150, 0)
		f.scenario.EdgeCapacity.ViewersPerNode = 100
		f.remove(selectEvents(history.KindListing, 0, 49), selectEvents(history.KindPart, 0, 49), selectEvents(history.KindPlayed, 0, 49))
		f.addRefusal(100 * time.Millisecond)
		f.addAnswerFrom(ownNodeName, 10*second)
	}
	runRuleCases(t, []ruleCase{
		{"refused until it is admitted", nil, admitLate, nil},
		{"the second attempt gets no answer", nil, func(f *fixture) {
			admitLate(f)
			f.add(history.Event{Kind: history.KindResponse, Text: "session", Requested: second, Time: 9 * second})
		}, []Rule{RuleSilence, RuleVideoReturn, RuleDelay}},
		{"video stops after the admission", nil, func(f *fixture) {
			admitLate(f)
			f.remove(selectEvents(history.KindPlayed, 52, 54, video))
		}, []Rule{RuleDelay}},
	})
	f := newFixture(t)
	admitLate(f)
	figures := f.check().Select(scenario.Filter{})
	assert.InDelta(t, 8.8, figures.RefusedSeconds, 1e-9)
	assert.InDelta(t, 8.8, figures.OutOfBudgetSeconds, 1e-9)
	assert.EqualValues(t, 800, figures.HealthyDelay.Max)
	assert.InDelta(t, 1, figures.BitrateShare, 1e-9)
}

func TestSiteIsStillFullAtTheEndOfTheRun(t *testing.T) {
	f := newFixture(t)
	f.offerViewers(150, 0)
	f.scenario.EdgeCapacity.ViewersPerNode = 100
	late := f.scenario.Duration + 100*time.Millisecond
	assert.True(t, New(f.scenario).mayTurnAway(f.node, f.scenario.ListChannels()[0], late, late))
}
