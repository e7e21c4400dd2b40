package plan

import (
	"time"

	"github.com/sobel-market/livedge/internal/control/cluster"
)

// EntryForms gives the cut and the chunk length of the new feeds of a site whose CPU is scarce. A node applies
// it when a feed starts, because feeds start faster than moves may follow. Its keys are the channels' preferred
// origin regions, and the empty string for any other region.
type EntryForms map[string][]BudgetStep

// BudgetStep applies to the budgets from MinBudgetMilliseconds up to that of the next step. The first one also applies below.
type BudgetStep struct {
	MinBudgetMilliseconds int64 `json:"min_budget_ms"`
	Cut                   Cut   `json:"cut"`
	ChunkMilliseconds     uint8 `json:"chunk_ms"`
}

// Apply returns assignment in the form that a new feed of channel gets. A nil channel has the default budget.
func (f EntryForms) Apply(assignment Assignment, channel *cluster.Channel) Assignment {
	steps, budget := f[""], cluster.DefaultBudget
	if channel != nil && f[channel.Region] != nil {
		steps = f[channel.Region]
	}
	if channel != nil && channel.Budget != 0 {
		budget = channel.Budget
	}
	for index, step := range steps {
		if index == 0 || int64(budget/time.Millisecond) >= step.MinBudgetMilliseconds {
			assignment.Cut, assignment.ChunkMilliseconds = step.Cut, step.ChunkMilliseconds
		}
	}
	return assignment
}

// FindEntryForms returns the forms of site, if they decide the cut and the chunk length of channel there in place of Lookup.
func (p *Plan) FindEntryForms(channel, site string) (forms EntryForms, applies bool) {
	if forms, applies = p.EntryForms[site]; !applies {
		return nil, false
	}
	_, isPlaced := p.FindChannel(channel).Overrides[site]
	return forms, !isPlaced
}
