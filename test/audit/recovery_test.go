package audit

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"
)

var errRenditionWithheld = errors.New("an edge does not offer every rendition")

type sessionTrack struct{ Available bool }

// checkRecovery measures the time from the end of a fault until every state that clients can see is normal.
func (f faultTarget) checkRecovery(ended fault) {
	if !*timingFlag {
		return
	}
	endTime, abnormalTime := time.Now(), time.Now()
	var lastErr error
	waitUntil(f.t, func() error {
		err := f.findAbnormalState(endTime)
		if err != nil && !errors.Is(err, errRenditionWithheld) {
			lastErr, abnormalTime = err, time.Now()
		}
		return err
	})
	f.record.logEvent("the last abnormal state was %s after the fault: %v", abnormalTime.Sub(endTime).Round(time.Millisecond), lastErr)
	f.record.checkLimit("time until every state is normal", abnormalTime.Sub(endTime), recoveryLimit, fmt.Sprint(ended.name, ", ", lastErr))
}

// findAbnormalState describes one state that is not normal. It checks the renditions' return itself, since that also needs a keyframe.
func (f faultTarget) findAbnormalState(endTime time.Time) (renditionErr error) {
	ctx, direct := f.t.Context(), &http.Client{Transport: f.client.Transport, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	for _, member := range f.Nodes {
		var links []struct {
			Name      string
			Congested bool
		}
		received := f.fetchURL(ctx, member.AdminURL+"/debug/links")
		if err := json.Unmarshal(received.body, &links); err != nil {
			return fmt.Errorf("%s: %s", member.Name, received)
		}
		for _, link := range links {
			if link.Congested {
				return fmt.Errorf("the link from %s to %s is congested", member.Name, link.Name)
			}
		}
	}
	for _, live := range f.shows {
		if !live.isNative() {
			continue
		}
		var status struct{ State string }
		if received := f.callAPI(ctx, f.APIURL, http.MethodGet, "/v1/channels/"+live.ID+"/show", ""); json.Unmarshal(received.body, &status) != nil || status.State != "live" {
			return fmt.Errorf("the show of %s is %s", live.ID, received)
		}
		for _, edge := range f.listNodes("edge") {
			var session struct {
				State  string
				Tracks []sessionTrack
			}
			received := sendRequest(ctx, direct, readLimit, http.MethodGet, edge.HTTPURL+"/live/"+live.ID+"/session", "", "")
			isNormal := json.Unmarshal(received.body, &session) == nil && session.State == "healthy" && len(session.Tracks) > 0
			if refusal := received.header.Get("Livedge-Refusal"); !isNormal && refusal != "balanced" {
				return fmt.Errorf("%s answers a join of %s with %d %s %+v", edge.Name, live.ID, received.status, refusal, session)
			}
			if slices.ContainsFunc(session.Tracks, func(track sessionTrack) bool { return !track.Available }) {
				f.record.checkVideoAbsence("time until every rendition is offered", live, endTime, edge.Name+" "+live.ID)
				renditionErr = errRenditionWithheld
			}
		}
	}
	return renditionErr
}
