package bench

import (
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"strconv"
	"strings"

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

// ValidateFigures returns an error if a threshold names a figure that no report
// has, so that a misspelling does not cost a whole run.
func ValidateFigures(s *scenario.Scenario) error {
	for index, threshold := range s.Thresholds {
		root, description := reflect.TypeFor[Report](), "the report"
		if threshold.Filter != (scenario.Filter{}) || threshold.Baseline != nil {
			root, description = reflect.TypeFor[Section](), "the report that a filter applies to"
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
	for _, dimension := range []struct {
		field  *string
		values []string
	}{
		{&filter.Region, s.RegionNames()}, {&filter.Channels, s.GroupNames()}, {&filter.Cohort, s.CohortNames()},
		{&filter.Popularity, []string{scenario.PopularityTop, scenario.PopularityTail}},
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
		{"from", filter.From.String()}, {"to", filter.To.String()},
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
		result.Value, result.Problem = r.measureFigure(threshold.Figure, filter, report)
		if threshold.Baseline != nil && result.Problem == "" {
			filter.From, filter.To = threshold.Baseline.From, threshold.Baseline.To
			result.Name += fmt.Sprintf(" above its value from %s to %s", filter.From, filter.To)
			var baseline float64
			if baseline, result.Problem = r.measureFigure(threshold.Figure, filter, report); baseline == checker.Infinite {
				result.Problem = "the baseline is infinite"
			} else if result.Value != checker.Infinite {
				result.Value -= baseline
			}
		}
		result.Passed = result.Problem == "" && (threshold.Min == nil || result.Value >= *threshold.Min) && (threshold.Max == nil || result.Value <= *threshold.Max)
		results = append(results, result)
	}
	return results
}

// measureFigure returns the value of figure under filter, or says why there is none.
func (r *run) measureFigure(figure string, filter scenario.Filter, report *Report) (value float64, problem string) {
	var figures any = report
	section := report.Section
	if filter != (scenario.Filter{}) {
		section = r.selectSection(filter)
		figures = section
	}
	value, found := findFigure(figures, figure)
	switch {
	case !found:
		return 0, "the report has no such figure"
	case section.ViewerSeconds == 0:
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
