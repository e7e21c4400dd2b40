package config

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// safeguards lists the valid elements of Testing.DisabledSafeguards.
var safeguards = []string{
	"audio_clock",
	"detour_guard",
	"join_steering",
	"link_rate_control",
	"placement_brake",
	"placement_dwell",
	"placement_entry_band",
	"placement_entry_cap",
	"placement_entry_form",
	"placement_link_damping",
	"placement_move_cost",
	"placement_move_limit",
	"placement_rendition_caps",
	"placement_reserve",
	"placement_smoothing",
	"playlist_freshness",
	"retry_budget",
	"warmup_limit",
	"write_coalescing",
}

// Testing has the settings that only scenarios use.
type Testing struct {
	// FaultInjection enables POST /debug/faults/* on AdminAddress.
	FaultInjection bool `yaml:"fault_injection,omitempty"`
	// DisabledSafeguards lets a scenario show the failure that a safeguard prevents.
	DisabledSafeguards []string `yaml:"disabled_safeguards,omitempty"`
	// PlacementStrategy replaces the solver with a fixed strategy, for comparison.
	PlacementStrategy string `yaml:"placement_strategy,omitempty"`
	// TimelineOffset is added to the start of each new timeline, as if the show had run that long.
	TimelineOffset time.Duration `yaml:"timeline_offset,omitempty"`
}

// IsDisabled reports whether DisabledSafeguards lists safeguard.
func (t Testing) IsDisabled(safeguard string) bool {
	return slices.Contains(t.DisabledSafeguards, safeguard)
}

// ValidateSafeguards returns an error for the first of names that no safeguard has.
func ValidateSafeguards(names []string) error {
	for _, name := range names {
		if !slices.Contains(safeguards, name) {
			return fmt.Errorf("safeguard %q must be one of %s", name, strings.Join(safeguards, ", "))
		}
	}
	return nil
}
