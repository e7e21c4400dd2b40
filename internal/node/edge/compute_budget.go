package edge

import (
	"net/http"
	"sync/atomic"
	"time"
)

// Some responses are computed for one request, from a few bytes of input. Each connection may spend
// about as much time on them as a viewer costs. Beyond that, all connections share one budget.

const (
	// minComputeCharge covers the work of a request outside the handler, such as a replay's goroutine.
	minComputeCharge = 20 * time.Microsecond
	// maxComputeCharge keeps a pause of the process from using up a budget.
	maxComputeCharge = 5 * time.Millisecond
	// startOverdraft is how far the start of a request may exceed the shared budget. Its response then waits for the budget.
	startOverdraft = 200 * time.Millisecond
)

// computeRate is a token bucket of processor time: 1/divisor of a core, and burst at once.
type computeRate struct {
	divisor, burst time.Duration
}

var (
	connectionComputeRate = computeRate{divisor: 1000, burst: 20 * time.Millisecond}
	sharedComputeRate     = computeRate{divisor: 10, burst: 50 * time.Millisecond}

	failureOverBudget = newFailure(http.StatusServiceUnavailable, "this connection's requests have used their share of the edge's processor time", fieldRetryAfter)
)

// hasRoom takes the time at which the bucket is full again.
func (r computeRate) hasRoom(refillTime *atomic.Int64, now, overdraft time.Duration) bool {
	return time.Duration(refillTime.Load())-now < (r.burst+overdraft)*r.divisor
}

func (r computeRate) charge(refillTime *atomic.Int64, now, cost time.Duration) {
	for previous := refillTime.Load(); !refillTime.CompareAndSwap(previous, max(previous, int64(now))+int64(cost*r.divisor)); {
		previous = refillTime.Load()
	}
}

// computeBudget is the budget that connections share once they have used their own.
type computeBudget struct {
	readClock  func() time.Duration
	refillTime atomic.Int64
}

// spend runs compute and charges its time, unless no budget is left. connection is Request.BudgetValue, which is nil without a server.
func (b *computeBudget) spend(connection *atomic.Int64, overdraft time.Duration, compute func()) (hasRun bool) {
	if connection == nil {
		compute()
		return true
	}
	start, rate, refillTime := b.readClock(), connectionComputeRate, connection
	if !rate.hasRoom(connection, start, 0) {
		if rate, refillTime = sharedComputeRate, &b.refillTime; !rate.hasRoom(refillTime, start, overdraft) {
			return false
		}
	}
	compute()
	end := b.readClock()
	rate.charge(refillTime, end, min(max(end-start, minComputeCharge), maxComputeCharge))
	return true
}

// isComputed reports whether each response for r is made for its request. The others refer to shared media, or are a few bytes.
func (r resource) isComputed() bool {
	return r != resourcePush && r != resourceReport && !r.isListed()
}
