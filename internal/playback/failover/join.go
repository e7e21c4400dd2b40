package failover

import (
	"cmp"
	"slices"
	"time"
)

const (
	// A join is retried at an interval that doubles from minJoinInterval to
	// maxJoinInterval each time that every edge has been tried.
	minJoinInterval = 100 * time.Millisecond
	maxJoinInterval = time.Second
	// rejectionTimeout lets a playing viewer try its other edges, and a waiting one await the return of its own.
	rejectionTimeout = 10 * time.Second
)

// IsRejectionFinal reports whether an edge's rejection of the token or the channel ends
// a viewing. An edge that is cut off has a stale directory, so the rejection must come
// from the edge that delivered the last audio, or no edge may have accepted the viewer
// for rejectionTimeout.
func IsRejectionFinal(isAudioEdge bool, sinceAccepted time.Duration) bool {
	return isAudioEdge || sinceAccepted >= rejectionTimeout
}

// Outcome is the result of a request for admission.
type Outcome string

// The outcomes. OutcomeRefused has a Livedge-Refusal, OutcomeRejected denies the
// token or the channel, and OutcomeFailed is any other error.
const (
	OutcomeLive     Outcome = "live"
	OutcomeOffline  Outcome = "offline"
	OutcomeRefused  Outcome = "refused"
	OutcomeRejected Outcome = "rejected"
	OutcomeFailed   Outcome = "failed"
)

// Attempt describes one request for admission, with its redirects.
type Attempt struct {
	Outcome  Outcome       `json:"outcome"`
	Duration time.Duration `json:"duration"`
	// RetryAfter is the response's Retry-After.
	RetryAfter time.Duration `json:"retry_after"`
	// Alternate is the first alternate in another site of a session without a show, or empty.
	Alternate string `json:"alternate"`
}

// Joiner decides at which edge a viewer asks for admission, and when.
type Joiner struct {
	edgeURLs []string
	spread   float64
	// index selects the next of edgeURLs. waitIndex is the first that had no show, or -1.
	index, waitIndex, attemptCount int
	hasAlternate, hasReturned      bool
	// outcomes has the last outcome at each edge, and answers the last one other than OutcomeFailed.
	outcomes map[string]Outcome
	answers  map[string]answer
	// elapsed is the sum of the attempts and of the delays between them. delay follows the last attempt.
	elapsed, delay time.Duration
}

type answer struct {
	outcome Outcome
	time    time.Duration
}

// NewJoiner returns a Joiner for edgeURLs, which are in order of preference and
// must not be empty. spread is a random value in [0, 1).
func NewJoiner(edgeURLs []string, spread float64) Joiner {
	return Joiner{edgeURLs: slices.Clone(edgeURLs), spread: spread, waitIndex: -1, outcomes: map[string]Outcome{}, answers: map[string]answer{}}
}

// EdgeURL returns the edge for the next attempt.
func (j *Joiner) EdgeURL() string { return j.edgeURLs[j.index] }

// IsRejected reports whether the first edge that has answered rejects the viewer,
// and every other edge does too or fails. A single edge may have a stale directory.
// An answer other than a rejection counts for rejectionTimeout.
func (j *Joiner) IsRejected() bool {
	var firstAnswer Outcome
	for _, edgeURL := range j.edgeURLs {
		if outcome := j.outcomes[edgeURL]; outcome != OutcomeRejected && outcome != OutcomeFailed {
			return false
		}
		if last := j.answers[edgeURL]; last.outcome == OutcomeRejected || j.elapsed-last.time < rejectionTimeout {
			firstAnswer = cmp.Or(firstAnswer, last.outcome)
		}
	}
	return firstAnswer == OutcomeRejected
}

// Observe takes the result of an attempt at EdgeURL. It reports whether the viewer
// plays that session, and otherwise returns the wait before the next attempt.
func (j *Joiner) Observe(attempt Attempt) (delay time.Duration, isAccepted bool) {
	j.elapsed += j.delay + attempt.Duration
	if j.outcomes[j.EdgeURL()] = attempt.Outcome; attempt.Outcome != OutcomeFailed {
		j.answers[j.EdgeURL()] = answer{attempt.Outcome, j.elapsed}
	}
	j.delay, isAccepted = j.planNextAttempt(attempt)
	return j.delay, isAccepted
}

func (j *Joiner) planNextAttempt(attempt Attempt) (delay time.Duration, isAccepted bool) {
	switch attempt.Outcome {
	case OutcomeLive:
		if j.waitIndex < 0 || j.index <= j.waitIndex || j.hasReturned {
			return 0, true
		}
		// The show may have started since the preferred edge was last asked. That edge holds the request until the show reaches it.
		j.index, j.hasReturned = j.waitIndex, true
		return 0, false
	case OutcomeRefused:
		// That edge knows where there is capacity. Asking others would take what they reserve for their own viewers.
		return addJitter(max(attempt.RetryAfter, maxJoinInterval), j.spread), false
	case OutcomeOffline:
		if j.waitIndex < 0 || j.index < j.waitIndex {
			j.waitIndex = j.index
		}
		// The site may be cut off from a channel that is live elsewhere.
		if attempt.Alternate != "" && !j.hasAlternate && !slices.Contains(j.edgeURLs, attempt.Alternate) {
			j.edgeURLs, j.hasAlternate = slices.Insert(j.edgeURLs, j.index+1, attempt.Alternate), true
		}
	}
	interval := min(minJoinInterval<<min(j.attemptCount/len(j.edgeURLs), 8), maxJoinInterval)
	j.attemptCount, j.index = j.attemptCount+1, (j.index+1)%len(j.edgeURLs)
	return addJitter(max(interval-attempt.Duration, minJoinInterval, attempt.RetryAfter), j.spread), false
}
