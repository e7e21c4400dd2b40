package checker

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/testbed/history"
	"github.com/sobel-market/livedge/internal/testbed/scenario"
)

// Violation is an example of a broken rule.
type Violation struct {
	Rule    Rule    `json:"rule"`
	Seconds float64 `json:"at_seconds"`
	Viewer  uint64  `json:"viewer,omitempty"`
	Channel string  `json:"channel,omitempty"`
	// Origin is the region of the channel's host.
	Origin  string `json:"origin,omitempty"`
	Node    string `json:"node,omitempty"`
	Message string `json:"message"`
	// History has the viewer's latest events, if the rule is about content.
	History []string `json:"history,omitempty"`
}

func (v Violation) String() string {
	if v.Channel == "" {
		return fmt.Sprintf("%s: %s", v.Rule, v.Message)
	}
	return fmt.Sprintf("%s at %.3fs, viewer %d, %s from %s, %s: %s", v.Rule, v.Seconds, v.Viewer, v.Channel, v.Origin, v.Node, v.Message)
}

// Result is what a Checker found. The results of a run's shards merge into the
// result that one Checker would have given, except that shards compare the
// content of parts by a sample.
type Result struct {
	Cells      []*Cell             `json:"cells"`
	Violations map[Rule]int64      `json:"violations"`
	Examples   []Violation         `json:"examples"`
	Checks     [promiseCount]int64 `json:"checks"`
	GapCauses  map[string]int64    `json:"gap_causes"`
	// ViolationSeconds counts the violations of a viewer, probe or read-back by the second of the run.
	ViolationSeconds map[int]int64 `json:"violation_seconds,omitempty"`
	// Digests has the hashes of a sample of parts and frames.
	Digests map[string]uint64  `json:"digests"`
	Frames  history.HostCounts `json:"frames"`
	Hosts   int                `json:"hosts"`
	// TimerLag and JoinLag are how late the generators were, in milliseconds.
	TimerLag Histogram `json:"timer_lag"`
	JoinLag  Histogram `json:"join_lag"`
	// Problems are the reasons for which the run is invalid.
	Problems []string `json:"problems"`
}

func newResult() Result {
	return Result{Violations: map[Rule]int64{}, ViolationSeconds: map[int]int64{}, GapCauses: map[string]int64{}, Digests: map[string]uint64{}}
}

func (r *Result) addProblem(problem string) {
	const maxProblemCount = 20
	if len(r.Problems) < maxProblemCount && !slices.Contains(r.Problems, problem) {
		r.Problems = append(r.Problems, problem)
	}
}

func (r *Result) addFrames(counts history.HostCounts) {
	r.Frames.Sent += counts.Sent
	r.Frames.Saved += counts.Saved
	r.Frames.Late += counts.Late
}

func (r *Result) addGeneratorEvent(event *history.Event, channel string) {
	switch event.Kind {
	case history.KindHost:
		r.Hosts++
		r.addFrames(*event.Counts)
		if event.Text != "" {
			r.addProblem(fmt.Sprintf("the host of %s stopped at %s: %s", channel, round(event.Time), event.Text))
		}
	case history.KindLag:
		r.TimerLag.Add(toMilliseconds(event.Time - event.Requested))
	case history.KindInvalid:
		r.addProblem(event.Text)
	}
}

// Merge adds other, the result of another shard of the same run.
func (r *Result) Merge(other *Result) {
	cells := map[CellKey]*Cell{}
	for _, cell := range r.Cells {
		cells[cell.CellKey] = cell
	}
	for _, cell := range other.Cells {
		if cells[cell.CellKey] == nil {
			cells[cell.CellKey] = &Cell{CellKey: cell.CellKey}
			r.Cells = append(r.Cells, cells[cell.CellKey])
		}
		cells[cell.CellKey].Merge(&cell.Tally)
	}
	for rule, count := range other.Violations {
		r.Violations[rule] += count
	}
	for second, count := range other.ViolationSeconds {
		r.ViolationSeconds[second] += count
	}
	for cause, count := range other.GapCauses {
		r.GapCauses[cause] += count
	}
	for promise, count := range other.Checks {
		r.Checks[promise] += count
	}
	r.Examples = append(r.Examples, other.Examples...)
	for key, hash := range other.Digests {
		if first, found := r.Digests[key]; found && first != hash {
			r.addViolation(RuleOneContent, "%s has hash %x in one shard and %x in another", key, first, hash)
		}
		r.Digests[key] = hash
	}
	r.Hosts += other.Hosts
	r.addFrames(other.Frames)
	r.TimerLag.Merge(other.TimerLag)
	r.JoinLag.Merge(other.JoinLag)
	for _, problem := range other.Problems {
		r.addProblem(problem)
	}
}

func (r *Result) addViolation(rule Rule, format string, arguments ...any) {
	if r.Violations[rule]++; isExample(rule, r.Violations[rule]) {
		r.Examples = append(r.Examples, Violation{Rule: rule, Message: fmt.Sprintf(format, arguments...)})
	}
}

// Conclude merges the results of every shard of a run of s, and then checks the
// delay of each region, which needs all of them.
func Conclude(s *scenario.Scenario, shards ...*Result) *Result {
	total := newResult()
	for _, shard := range shards {
		total.Merge(shard)
	}
	slices.SortStableFunc(total.Examples, func(a, b Violation) int { return cmp.Compare(a.Seconds, b.Seconds) })
	for _, region := range s.RegionNames() {
		delay := total.Select(scenario.Filter{Region: region}).HealthyDelay
		if total.Checks[promiseDelay] += delay.Count; delay.P99 >= delayBudget.Milliseconds() {
			total.addViolation(RuleDelay, "region %s has a p99 delay of %s over %d healthy samples", region, FormatMilliseconds(delay.P99), delay.Count)
		}
	}
	return &total
}

// FormatMilliseconds formats a value of a Distribution.
func FormatMilliseconds(milliseconds int64) string {
	if milliseconds >= Infinite {
		return "infinite"
	}
	return fmt.Sprintf("%d ms", milliseconds)
}

// Select returns the figures of the viewing time that filter selects. Its time
// window must be that of one of the scenario's thresholds.
func (r *Result) Select(filter scenario.Filter) Figures {
	var total Tally
	for _, cell := range r.Cells {
		if !cell.isInSeries() && cell.matches(filter) {
			total.Merge(&cell.Tally)
		}
	}
	return total.Summarize()
}

// ListSeconds returns the figures of each second, for region or for all regions
// if it is empty. Only samples and joins are counted by the second.
func (r *Result) ListSeconds(region string) []Figures {
	var tallies []Tally
	for _, cell := range r.Cells {
		if second := int(cell.From / time.Second); cell.isInSeries() && cell.matches(scenario.Filter{Region: region}) {
			tallies = append(tallies, make([]Tally, max(second+1-len(tallies), 0))...)
			tallies[second].Merge(&cell.Tally)
		}
	}
	seconds := make([]Figures, len(tallies))
	for index := range tallies {
		seconds[index] = tallies[index].Summarize()
	}
	return seconds
}
