package bench

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/sobel-market/livedge/internal/control/topology"
	"github.com/sobel-market/livedge/internal/testbed/checker"
	"github.com/sobel-market/livedge/internal/testbed/scenario"
)

// ThresholdResult is the outcome of a threshold for one filter.
type ThresholdResult struct {
	// Name is the figure with its filter.
	Name   string   `json:"name"`
	Value  float64  `json:"value"`
	Min    *float64 `json:"min,omitempty"`
	Max    *float64 `json:"max,omitempty"`
	Passed bool     `json:"passed"`
	// Problem says why there is no value.
	Problem string `json:"problem,omitempty"`
}

func (t ThresholdResult) String() string {
	text := t.Name + " is " + strconv.FormatFloat(roundFigure(t.Value), 'f', -1, 64)
	if t.Value == checker.Infinite {
		text = t.Name + " is infinite"
	}
	if t.Min != nil {
		text += fmt.Sprintf(", expected at least %v", *t.Min)
	}
	if t.Max != nil {
		text += fmt.Sprintf(", expected at most %v", *t.Max)
	}
	return text
}

// secondFigures are the figures that the checker also counts for each second.
var secondFigures = []string{
	"delay_ms", "healthy_delay_ms", "bitrate_share", "out_of_budget_share", "served_capacity_share", "viewer_seconds",
	"excluded_seconds", "out_of_budget_seconds", "hold_seconds", "audio_only_seconds", "refused_seconds", "pictureless_seconds", "skips", "sessions",
	"late_share", "late_seconds", "lost_audio_seconds",
}

// ValidateFigures returns an error if a threshold names a figure that no report
// has, so that a misspelling does not cost a whole run.
func ValidateFigures(s *scenario.Scenario) error {
	for index, threshold := range s.Thresholds {
		root, description := reflect.TypeFor[Report](), "the report"
		if threshold.Filter != (scenario.Filter{}) || threshold.Baseline != nil {
			root, description = reflect.TypeFor[Section](), "the report that a filter applies to"
		}
		if name, _, _ := strings.Cut(threshold.Figure, "."); threshold.EverySecond && !slices.Contains(secondFigures, name) {
			return fmt.Errorf("thresholds[%d].figure: %q is not measured by the second; every_second takes %q", index, threshold.Figure, secondFigures)
		}
		if !hasFigure(root, strings.Split(threshold.Figure, ".")) {
			return fmt.Errorf("thresholds[%d].figure: %q is not a number in %s", index, threshold.Figure, description)
		}
	}
	return nil
}

func hasFigure(container reflect.Type, path []string) bool {
	switch kind := container.Kind(); {
	case kind == reflect.Pointer:
		return hasFigure(container.Elem(), path)
	case len(path) == 0:
		return container.ConvertibleTo(reflect.TypeFor[float64]())
	case kind == reflect.Map:
		return hasFigure(container.Elem(), path[1:])
	case kind == reflect.Struct:
		return slices.ContainsFunc(reflect.VisibleFields(container), func(field reflect.StructField) bool {
			name, _, _ := strings.Cut(field.Tag.Get("json"), ",")
			return name == path[0] && hasFigure(field.Type, path[1:])
		})
	}
	return false
}

// expandFilter returns one filter for each combination of the values that "each" stands for.
func expandFilter(s *scenario.Scenario, filter scenario.Filter) []scenario.Filter {
	viewerRegions := slices.DeleteFunc(s.RegionNames(), func(region string) bool {
		return !slices.ContainsFunc(s.Topology.Sites, func(site topology.Site) bool { return site.Region == region })
	})
	for _, dimension := range []struct {
		field  *string
		values []string
	}{
		{&filter.Region, viewerRegions}, {&filter.Channels, s.GroupNames()}, {&filter.Cohort, s.CohortNames()},
		{&filter.HostRegion, s.RegionNames()}, {&filter.Popularity, []string{scenario.PopularityTop, scenario.PopularityTail}},
	} {
		if *dimension.field == scenario.Each {
			var filters []scenario.Filter
			for _, *dimension.field = range dimension.values {
				filters = append(filters, expandFilter(s, filter)...)
			}
			return filters
		}
	}
	return []scenario.Filter{filter}
}

func describeFilter(filter scenario.Filter) (text string) {
	for _, pair := range [][2]string{
		{"region", filter.Region}, {"channels", filter.Channels}, {"cohort", filter.Cohort}, {"popularity", filter.Popularity},
		{"host_region", filter.HostRegion}, {"from", filter.From.String()}, {"to", filter.To.String()},
	} {
		if pair[1] != "" && pair[1] != "0s" {
			text += " " + pair[0] + "=" + pair[1]
		}
	}
	if filter.SameRegion {
		text += " same_region"
	}
	return text
}

func (r *run) evaluateThreshold(threshold scenario.Threshold, report *Report) (results []ThresholdResult) {
	for _, filter := range expandFilter(r.scenario, threshold.Filter) {
		result := ThresholdResult{Name: threshold.Figure + describeFilter(filter), Min: threshold.Min, Max: threshold.Max}
		var baseline float64
		if window := threshold.Baseline; window != nil {
			earlier := filter
			earlier.From, earlier.To = window.From, window.To
			result.Name += fmt.Sprintf(" above its value from %s to %s", window.From, window.To)
			if baseline, result.Problem = r.measureFigure(threshold.Figure, earlier, report); baseline == checker.Infinite {
				result.Problem = "the baseline is infinite"
			}
		}
		switch {
		case result.Problem != "":
		case threshold.EverySecond:
			result = r.findWorstSecond(result, threshold.Figure, filter, baseline)
		default:
			result.Value, result.Problem = r.measureFigure(threshold.Figure, filter, report)
			result.Value = subtractBaseline(result.Value, baseline)
		}
		result.Passed = result.Problem == "" && result.getExcess() <= 0
		results = append(results, result)
	}
	return results
}

func subtractBaseline(value, baseline float64) float64 {
	if value == checker.Infinite {
		return value
	}
	return value - baseline
}

// getExcess returns how far Value is outside its limits. It is negative within them.
func (t ThresholdResult) getExcess() float64 {
	excess := math.Inf(-1)
	if t.Min != nil {
		excess = *t.Min - t.Value
	}
	if t.Max != nil {
		excess = max(excess, t.Value-*t.Max)
	}
	return excess
}

// findWorstSecond returns limits with the value of the second of filter that is furthest outside them.
func (r *run) findWorstSecond(limits ThresholdResult, figure string, filter scenario.Filter, baseline float64) (worst ThresholdResult) {
	seconds := r.checked.ListSeconds(filter.Region)
	worst, worst.Problem = limits, "the filter selects no whole second"
	for from := filter.From; from+time.Second <= cmp.Or(filter.To, r.scenario.Duration); from += time.Second {
		var section Section
		if index := int(from / time.Second); index < len(seconds) {
			section.Figures = seconds[index]
		}
		section.ServedCapacityShare = r.findServedShare(section.Figures, scenario.Filter{From: from, To: from + time.Second, Region: filter.Region})
		result := limits
		result.Name += fmt.Sprintf(" in its worst second, at %s,", from)
		if result.Value, result.Problem = readFigure(section, section.ViewerSeconds, figure); result.Problem != "" {
			return result
		}
		if result.Value = subtractBaseline(result.Value, baseline); worst.Problem != "" || result.getExcess() > worst.getExcess() {
			worst = result
		}
	}
	return worst
}

// measureFigure returns the value of figure under filter, or says why there is none.
func (r *run) measureFigure(figure string, filter scenario.Filter, report *Report) (value float64, problem string) {
	if filter == (scenario.Filter{}) {
		return readFigure(report, report.ViewerSeconds, figure)
	}
	section := r.selectSection(filter)
	return readFigure(section, section.ViewerSeconds, figure)
}

func readFigure(figures any, viewerSeconds float64, figure string) (value float64, problem string) {
	value, found := findFigure(figures, figure)
	switch {
	case !found:
		return 0, "the report has no such figure"
	case viewerSeconds == 0:
		return value, "the filter selects no samples"
	}
	return value, ""
}

// findFigure returns the number at a dotted path in the JSON form of figures.
func findFigure(figures any, path string) (number float64, found bool) {
	var value any
	if encoded, err := json.Marshal(figures); err != nil || json.Unmarshal(encoded, &value) != nil {
		return 0, false
	}
	for key := range strings.SplitSeq(path, ".") {
		object, _ := value.(map[string]any)
		value = object[key]
	}
	number, found = value.(float64)
	return number, found
}
