package placement

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/plan"
)

// reservationLead is how long before a show its capacity is cleared. Clearing
// every channel of a region takes about two minutes.
const reservationLead = 3 * time.Minute

// Policy is what operators have set for the whole cluster.
type Policy struct {
	// Frozen stops every move except those to a pin.
	Frozen bool `json:"frozen"`
	// Strategy, unless empty, replaces the solver's cuts with those of a fixed strategy, for comparison.
	Strategy string `json:"strategy,omitempty"`
	// Pin applies to every channel that has no pin of its own.
	Pin          *Pin          `json:"pin,omitempty"`
	Reservations []Reservation `json:"reservations,omitempty"`
}

// Pin fixes a placement. It takes effect without dwell time or rate limit.
type Pin struct {
	plan.Assignment
	// Sites, unless empty, are the only edge sites to which the pin applies.
	Sites []string `json:"sites,omitempty"`
}

func (p *Pin) appliesTo(site string) bool {
	return p != nil && (len(p.Sites) == 0 || slices.Contains(p.Sites, site))
}

// Reservation keeps capacity for a scheduled show.
type Reservation struct {
	Channel string    `json:"channel"`
	Start   time.Time `json:"start"`
	End     time.Time `json:"end"`
	// Viewers is the expected audience, divided evenly among Sites.
	Viewers int `json:"viewers"`
	// Sites defaults to every edge site.
	Sites []string `json:"sites,omitempty"`
	// LadderKbps, from the top rendition down, applies until the show's own is
	// measured. The default is 2500, 1200 and 500.
	LadderKbps []float64 `json:"ladder_kbps,omitempty"`
}

// Validate checks the fields of r.
func (r Reservation) Validate() error {
	switch {
	case r.Start.IsZero() || !r.End.After(r.Start):
		return errors.New("start must be set, and end must be after it")
	case r.Viewers <= 0:
		return fmt.Errorf("viewers %d must be positive", r.Viewers)
	}
	return errors.Join(cluster.ValidateName("channel", r.Channel), validateLadder(r.LadderKbps))
}

func (r Reservation) isInEffect(now time.Time) bool {
	return now.After(r.Start.Add(-reservationLead)) && now.Before(r.End)
}

// Inputs is what a round reads besides the nodes' reports.
type Inputs struct {
	Members *cluster.Members
	Policy  Policy
	// ChannelCount is at least the number of the cluster's channels, live or not.
	ChannelCount int
	// FindChannel returns a channel's record and its pin, which may be nil.
	FindChannel func(id string) (*cluster.Channel, *Pin)
}

// The safeguards that config.Testing can disable. journal/placement-stability.md
// has the gain of each.
const (
	// SafeguardSmoothing averages measurements over several rounds.
	SafeguardSmoothing = "placement_smoothing"
	// SafeguardEntryBand requires a margin below the budget to enter an option,
	// and lets the use of a resource drift within a band.
	SafeguardEntryBand = "placement_entry_band"
	// SafeguardMoveCost charges each move in the objective.
	SafeguardMoveCost = "placement_move_cost"
	// SafeguardDwell keeps a feed where it is after a move.
	SafeguardDwell = "placement_dwell"
	// SafeguardMoveLimit limits the share of channels that move in a second.
	SafeguardMoveLimit = "placement_move_limit"
	// SafeguardBrake stops optional moves while most sites are unhealthy.
	SafeguardBrake = "placement_brake"
	// SafeguardLinkDamping treats a congested link as congested until it has been clear for a while.
	SafeguardLinkDamping = "placement_link_damping"
	// SafeguardRenditionCaps keeps renditions off a backhaul that has no room for them.
	SafeguardRenditionCaps = "placement_rendition_caps"
	// SafeguardEntryCap starts the new feeds of a full site at a lower rendition.
	SafeguardEntryCap = "placement_entry_cap"
	// SafeguardEntryForm starts the new feeds of a site that lacks CPU in the form that their budgets need.
	SafeguardEntryForm = "placement_entry_form"
	// SafeguardReserve keeps room for bursts and for the feeds that are expected to start.
	SafeguardReserve = "placement_reserve"
	// SafeguardJoinSteering gathers the viewers of small channels at fewer sites.
	SafeguardJoinSteering = "join_steering"
)
