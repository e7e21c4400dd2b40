package checker

import (
	"testing"
	"time"

	"github.com/sobel-market/livedge/internal/testbed/history"
	"github.com/sobel-market/livedge/internal/testbed/scenario"
)

func TestShowEndsAndHangs(t *testing.T) {
	// The viewer is told of an end at endTime, after its last part, and leaves at once.
	endShowAt := func(endTime time.Duration, hostEvents ...scenario.HostEvent) func(*fixture) {
		return func(f *fixture) {
			f.scenario.Duration, f.scenario.Channels[0].Events = 2*time.Minute, hostEvents
			f.events[len(f.events)-1].Time = endTime + 1
			f.add(history.Event{Kind: history.KindShowEnd, Time: endTime})
			f.add(history.Event{Kind: history.KindState, Time: sessionEnd, Flags: history.FlagDegraded})
		}
	}
	stopAfter := func(lastIndex uint64) func(*fixture) {
		return func(f *fixture) { f.remove(selectEvents(history.KindPlayed, lastIndex+1, partCount)) }
	}
	const faultTime = 20 * second
	disconnect := func(length time.Duration) scenario.HostEvent {
		return scenario.HostEvent{Action: scenario.HostReconnect, At: faultTime, For: length}
	}
	// The fault is longer than the fixture's own scenario.
	withFault := func(kind scenario.FaultKind, target scenario.Target, change func(*fixture)) func(*fixture) {
		return func(f *fixture) {
			f.scenario.Faults = []scenario.Fault{makeFault(kind, target, faultTime, 40*second)}
			change(f)
		}
	}
	runRuleCases(t, []ruleCase{
		{"end without a fault", nil, endShowAt(sessionEnd), []Rule{RuleFalseEnd}},
		{"end after the reconnect window", nil, endShowAt(51*second, disconnect(40*second)), nil},
		{"end within the reconnect window", nil, endShowAt(40*second, disconnect(40*second)), []Rule{RuleFalseEnd}},
		{"end after a partition of the host's region", nil, withFault(scenario.FaultPartition, "region/eu-west", endShowAt(51*second)), nil},
		{"end after a pause of the regional nodes", nil, withFault(scenario.FaultPause, "role/regional", endShowAt(60*second)), []Rule{RuleFalseEnd}},
		{"short silence at the end", nil, stopAfter(84), []Rule{RuleSilence, RuleDelay}},
		{"hang", nil, stopAfter(30), []Rule{RuleSilence, RuleVideoReturn, RuleDelay, RuleHang}},
	})
}
