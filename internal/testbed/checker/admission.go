package checker

import (
	"time"

	"github.com/sobel-market/livedge/internal/testbed/history"
)

// admission is the state of the P5.admission checks of one session.
type admission struct {
	redirectCount int
	// localRedirect is a redirect by a healthy site that is not full. The next
	// response must come from the same site.
	localRedirect *history.Event
	// attemptStart is when the viewer sent the first request of its latest attempt to join.
	attemptStart time.Duration
	// isRefused is true from a refusal by a full site until the viewer's next request.
	isRefused bool
	// refused has each refused attempt, the wait after it and the time that the next may take.
	refused intervals
}

// endRefusal records that a viewer has stopped waiting after a refusal, if there was one.
func (a *admission) endRefusal(at time.Duration) {
	if a.isRefused {
		a.isRefused, a.refused = false, a.refused.with(interval{a.attemptStart, at + maxJoinTime})
	}
}

// checkAdmission reports whether event is a redirect or a refusal, and checks it.
func (s *session) checkAdmission(event *history.Event) (isTurnedAway bool) {
	c, a, action := s.checker, &s.admission, "refused"
	if redirect := a.localRedirect; redirect != nil && (event.Node == history.UnknownNode || c.siteOfNode[event.Node] != c.siteOfNode[redirect.Node]) {
		c.report(RuleAdmission, redirect, "a join was redirected to %s by a site that is healthy and not full", c.getNodeName(event.Node))
	}
	a.localRedirect = nil
	if a.endRefusal(event.Requested); a.redirectCount == 0 {
		a.attemptStart = event.Requested
	}
	isRedirect := event.Status/100 == 3
	switch {
	case isRedirect:
		action = "redirected"
		s.pending[countRedirects]++
		a.redirectCount++
	case event.Flags.Has(history.FlagRefusal):
		s.pending[countRefusals]++
		a.redirectCount = 0
	default:
		// The attempt has ended. Without a live show, the viewer starts another even after a 200.
		a.redirectCount = 0
		return false
	}
	s.checkCount[promiseDelay]++
	elapsed := event.Time - event.Requested
	switch {
	case s.hasJoined || event.Flags.Has(history.FlagReconnect):
		c.report(RuleAdmission, event, "a reconnecting viewer's %s request was %s with status %d", event.Text, action, event.Status)
	case !event.Flags.Has(history.FlagRefusal):
		c.report(RuleAdmission, event, "a join was redirected with status %d and no reason", event.Status)
	case a.redirectCount > maxRedirectHops:
		c.report(RuleAdmission, event, "a join was redirected %d times", a.redirectCount)
	case elapsed > maxRefusalTime && s.isLastMileClean(event.Requested, event.Time) && !c.isNodeDown(event.Node, event.Requested, event.Time):
		c.report(RuleAdmission, event, "a join was %s after %s", action, round(elapsed))
	case event.Flags.Has(history.FlagSteered) && s.cohort.AcceptSteering:
	case event.Node == history.UnknownNode:
	case c.mayTurnAway(event.Node, *s.channel, event.Requested, event.Time):
		a.isRefused = !isRedirect && c.health.sites[c.siteOfNode[event.Node]].full.overlaps(event.Requested, event.Time)
	case isRedirect:
		a.localRedirect = new(*event)
	default:
		c.report(RuleAdmission, event, "a join was refused with status %d by a site that is healthy and not full", event.Status)
	}
	return true
}
