package distribution

import (
	"sync"
	"time"
)

// maxProbeCount limits the probes that run at once under one budget.
const maxProbeCount = 256

// budgetPolicy is how the limit of a probeBudget changes.
type budgetPolicy struct {
	// The limit starts at initialLimit. Each success adds increase, and each failure halves it.
	initialLimit, increase int
	// A failure at a limit of 1 stops probes for minBackoff, doubling to maxBackoff while they keep failing.
	minBackoff, maxBackoff time.Duration
}

// budgetPolicies make probes as frequent as they are cheap and urgent. Only
// reasonVideo backs off for long, and no recovery depends on it.
var budgetPolicies = map[probeReason]budgetPolicy{
	reasonLag:        {8, 7, 500 * time.Millisecond, 500 * time.Millisecond},
	reasonVideo:      {1, 3, 2 * time.Second, 16 * time.Second},
	reasonReturn:     {1, 3, time.Second, time.Second},
	reasonOverload:   {64, 3, time.Second, time.Second},
	reasonStarvation: {64, 3, time.Second, time.Second},
	reasonHandover:   {maxProbeCount, 1, time.Second, time.Second},
}

// budgetKey names the streams that share a probeBudget. target is a node or a region.
type budgetKey struct {
	reason probeReason
	target string
}

// probeBudget limits the probes of one target, as a congestion window limits
// packets: many streams follow only after a few have moved successfully.
type probeBudget struct {
	policy                budgetPolicy
	limit, activeCount    int
	backoff               time.Duration
	blockedUntil, askedAt time.Time
}

type outcome uint8

const (
	outcomeCanceled outcome = iota
	outcomeSuccess
	outcomeFailure
)

// probeBudgets has the budgets of a hub.
type probeBudgets struct {
	mutex   sync.Mutex // guards budgets and their fields
	budgets map[budgetKey]*probeBudget
}

// acquire counts a probe and returns its budget, or returns nil if that is exhausted and isExempt is not set.
func (b *probeBudgets) acquire(key budgetKey, isExempt bool, now time.Time) *probeBudget {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	budget := b.budgets[key]
	// What was learned expires when no stream has needed the target for a while, the successes first.
	if budget == nil || budget.activeCount == 0 && now.Sub(budget.askedAt) > 2*returnDelay {
		if b.budgets == nil {
			b.budgets = map[budgetKey]*probeBudget{}
		}
		budget = &probeBudget{policy: budgetPolicies[key.reason]}
		b.budgets[key] = budget
	}
	if budget.activeCount == 0 && now.Sub(budget.askedAt) > probeTimeout {
		budget.limit = budget.policy.initialLimit
	}
	if budget.askedAt = now; !isExempt && (budget.activeCount >= budget.limit || now.Before(budget.blockedUntil)) {
		return nil
	}
	budget.activeCount++
	return budget
}

func (b *probeBudgets) release(budget *probeBudget, result outcome, now time.Time) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	budget.activeCount, budget.askedAt = budget.activeCount-1, now
	switch {
	case result == outcomeSuccess:
		budget.limit, budget.backoff, budget.blockedUntil = min(budget.limit+budget.policy.increase, maxProbeCount), 0, now
	case result == outcomeFailure && budget.limit > 1:
		budget.limit /= 2
	case result == outcomeFailure && !now.Before(budget.blockedUntil):
		budget.backoff = min(max(2*budget.backoff, budget.policy.minBackoff), budget.policy.maxBackoff)
		budget.blockedUntil = now.Add(budget.backoff)
	}
}
