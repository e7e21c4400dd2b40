package ingest

import (
	"cmp"
	"time"

	"github.com/sobel-market/livedge/internal/node/webhook"
)

// A replica cannot tell whether its peers are down or it is cut off while they continue the show,
// so the registry's members watch the shows. This file decides without I/O.

const (
	// stateUnavailable is a state only in notifications.
	stateUnavailable ShowState = "unavailable"
	// unavailableDelay exceeds a host's silence before the first hold entry, together with a failover.
	unavailableDelay = 5 * time.Second
)

// showReport is what one replica knows of a channel's show.
type showReport struct {
	// LastIndex is that of the last entry that is saved on the replica.
	LastIndex uint64 `json:"last_index,omitempty"`
	// State is set if the replica expects no origin.
	State ShowState `json:"state,omitempty"`
	// The Notified fields describe the latest notification that the replica knows.
	NotifiedState ShowState `json:"notified_state,omitempty"`
	NotifiedIndex uint64    `json:"notified_index,omitempty"`
	NotifiedCause string    `json:"notified_cause,omitempty"`
}

// showView is what one member knows of a show, for the others.
type showView struct {
	Latest showReport `json:"latest"`
	// State is set if the show was available in the member's last round.
	State ShowState `json:"state,omitempty"`
	// IsStalled is true if it has not been for half of unavailableDelay.
	IsStalled bool `json:"stalled,omitempty"`
}

// watchedShow is a show that has not ended. It is available while its log grows, or a majority of its replicas expects no origin.
type watchedShow struct {
	// view has what the replicas have told this member. Its Latest has the highest indexes of their reports.
	view showView
	// hadGrown is true if the log grew in the last round.
	hadGrown bool
	// confirmedAt is when the replicas last showed this member that the show is available, and availableAt when they showed any member.
	confirmedAt, availableAt time.Time
	// outage is the channel.unavailable that this node must follow up, or nil.
	outage *webhook.Notification
	// outageCount is the number of outages since the log last grew.
	outageCount int64
}

// merge raises the indexes of r to those of other.
func (r *showReport) merge(other showReport) {
	r.LastIndex = max(r.LastIndex, other.LastIndex)
	if other.NotifiedState != "" && other.NotifiedIndex >= r.NotifiedIndex {
		r.NotifiedState, r.NotifiedIndex, r.NotifiedCause = other.NotifiedState, other.NotifiedIndex, other.NotifiedCause
	}
}

// observeReplicas takes the reports of the replicas that have answered, of replicaCount.
func (w *watchedShow) observeReplicas(now time.Time, reports []showReport, replicaCount int) {
	latest, previousIndex, counts := &w.view.Latest, w.view.Latest.LastIndex, map[ShowState]int{}
	w.view.State = ""
	for _, report := range reports {
		latest.merge(report)
		if counts[report.State]++; report.State != "" && counts[report.State] > replicaCount/2 {
			w.view.State = report.State
		}
	}
	// One replica that returns can have a few more entries than the others had.
	hasGrown := latest.LastIndex > previousIndex
	if hasGrown && (w.hadGrown || len(reports) > replicaCount/2) || latest.NotifiedState == StateEnded {
		w.view.State = cmp.Or(w.view.State, latest.NotifiedState)
	}
	if w.hadGrown = hasGrown; hasGrown {
		w.outageCount = 0
	}
	if w.view.State != "" || w.confirmedAt.IsZero() {
		w.confirmedAt, w.availableAt = now, now
	}
	w.view.IsStalled = now.Sub(w.confirmedAt) >= unavailableDelay/2
}

// availabilityRound is what applies to every show in one round.
type availabilityRound struct {
	now, clusterTime time.Time
	memberCount      int
	isLeader         bool
}

// update follows observeReplicas, and takes the views of the other members. It returns the notification to post, if any.
// An outage needs a majority of the members and no contradiction, since this one may only be cut off from the replicas.
func (w *watchedShow) update(channel string, round availabilityRound, others []showView) (_ webhook.Notification, found bool) {
	known, stalledCount := w.view, 1
	for _, other := range others {
		known.Latest.merge(other.Latest)
		if known.State = cmp.Or(known.State, other.State); other.IsStalled {
			stalledCount++
		}
	}
	switch {
	case known.State != "":
		w.availableAt = round.now
		return w.endOutage(known, round.clusterTime)
	case round.isLeader && w.outage == nil && round.now.Sub(w.availableAt) >= unavailableDelay && stalledCount > round.memberCount/2:
		return w.startOutage(channel, known.Latest, round.clusterTime), true
	}
	return webhook.Notification{}, false
}

// startOutage returns the channel.unavailable for the current outage. Every member that knows the same entries gives it the same Webhook-Id.
func (w *watchedShow) startOutage(channel string, latest showReport, clusterTime time.Time) webhook.Notification {
	outage := newNotification(channel, stateUnavailable, max(latest.LastIndex, latest.NotifiedIndex), clusterTime)
	w.outageCount++
	outage.CauseTime, w.outage = w.outageCount, &outage
	return outage
}

// endOutage takes the view of an available show. It returns the notification that restores its state, which
// has the same Webhook-Id on every member, unless the replicas post a change that follows the outage.
func (w *watchedShow) endOutage(view showView, clusterTime time.Time) (_ webhook.Notification, isNeeded bool) {
	outage := w.outage
	w.outage = nil
	if outage == nil || view.State == StateEnded || view.State != view.Latest.NotifiedState || view.Latest.NotifiedIndex > outage.PartIndex {
		return webhook.Notification{}, false
	}
	notification := newNotification(outage.Channel, view.State, outage.PartIndex, clusterTime)
	if view.Latest.LastIndex > outage.PartIndex {
		notification.PartIndex++
	}
	notification.Cause, notification.CauseTime = view.Latest.NotifiedCause, outage.CauseTime
	return notification, true
}
