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

// watchedShow is a show that has not ended. It is available while its log grows, or a majority of its replicas expects no origin.
type watchedShow struct {
	// latest has the highest indexes that any replica has reported.
	latest      showReport
	availableAt time.Time
	// outage is the channel.unavailable that this node has posted and not yet followed up, or nil.
	outage *webhook.Notification
	// outageCount is the number of outages since the log last grew.
	outageCount int64
}

// observe takes the reports of the replicas that have answered, of replicaCount. It returns the show's state, or "" if it is not known to be available.
func (w *watchedShow) observe(now time.Time, reports []showReport, replicaCount int) (state ShowState) {
	hasGrown, counts := false, map[ShowState]int{}
	for _, report := range reports {
		if report.LastIndex > w.latest.LastIndex {
			w.latest.LastIndex, w.outageCount, hasGrown = report.LastIndex, 0, true
		}
		if report.NotifiedState != "" && report.NotifiedIndex >= w.latest.NotifiedIndex {
			w.latest.NotifiedState, w.latest.NotifiedIndex, w.latest.NotifiedCause = report.NotifiedState, report.NotifiedIndex, report.NotifiedCause
		}
		if counts[report.State]++; report.State != "" && counts[report.State] > replicaCount/2 {
			state = report.State
		}
	}
	// One replica that returns can have a few more entries than the others had.
	if hasGrown && (w.outage == nil || len(reports) > replicaCount/2) || w.latest.NotifiedState == StateEnded {
		state = cmp.Or(state, w.latest.NotifiedState)
	}
	if state != "" || w.availableAt.IsZero() {
		w.availableAt = now
	}
	return state
}

// update takes the result of observe, and returns the notification to post, if any. Only with mayStartOutage is that channel.unavailable.
func (w *watchedShow) update(channel string, now, clusterTime time.Time, state ShowState, mayStartOutage bool) (_ webhook.Notification, found bool) {
	switch {
	case state != "":
		return w.endOutage(state, clusterTime)
	case mayStartOutage && w.outage == nil && now.Sub(w.availableAt) >= unavailableDelay:
		return w.startOutage(channel, clusterTime), true
	}
	return webhook.Notification{}, false
}

// startOutage returns the channel.unavailable for the current outage. Every member that knows the same entries gives it the same Webhook-Id.
func (w *watchedShow) startOutage(channel string, clusterTime time.Time) webhook.Notification {
	outage := newNotification(channel, stateUnavailable, max(w.latest.LastIndex, w.latest.NotifiedIndex), clusterTime)
	w.outageCount++
	outage.CauseTime, w.outage = w.outageCount, &outage
	return outage
}

// endOutage takes a state that observe has returned. It returns the notification that restores
// that state, unless the replicas post a change that follows the outage.
func (w *watchedShow) endOutage(state ShowState, clusterTime time.Time) (_ webhook.Notification, isNeeded bool) {
	outage := w.outage
	w.outage = nil
	if outage == nil || state == StateEnded || state != w.latest.NotifiedState || w.latest.NotifiedIndex > outage.PartIndex {
		return webhook.Notification{}, false
	}
	notification := newNotification(outage.Channel, state, max(w.latest.LastIndex, outage.PartIndex), clusterTime)
	notification.Cause, notification.CauseTime = w.latest.NotifiedCause, outage.CauseTime
	return notification, true
}
