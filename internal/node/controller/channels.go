package controller

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/placement"
	"github.com/sobel-market/livedge/internal/control/plan"
	"github.com/sobel-market/livedge/internal/node/service"
)

// The values of ChannelActivity.State that need no origin.
const (
	ShowEnded        = "ended"
	showReconnecting = "reconnecting"
	ShowUnknown      = "unknown"
)

// ChannelActivity is the state of a channel's show and of its viewers in all regions.
type ChannelActivity struct {
	// State is an ingest.ShowState, or ShowUnknown if a replica that may be the origin has not reported it.
	State  string `json:"state"`
	Origin string `json:"origin,omitempty"`
	// The Delay of Playback is that of the slowest region.
	placement.Playback
}

// show is an origin's last report about a channel.
type show struct {
	State       string        `json:"state"`
	TakeoverAge time.Duration `json:"takeover_age,omitempty"`
}

// regionActivity is what one controller knows about all channels.
type regionActivity struct {
	Playbacks map[string]placement.Playback `json:"playbacks"`
	// Shows has each regional node that reports, with its shows by channel.
	Shows map[string]map[string]show `json:"shows"`
}

// describeActivity requires mutex.
func (r *region) describeActivity() regionActivity {
	return regionActivity{Playbacks: r.planner.DescribeChannels(), Shows: r.listShows()}
}

// listShows returns regionActivity.Shows. It requires mutex.
func (r *region) listShows() map[string]map[string]show {
	shows := map[string]map[string]show{}
	for _, node := range r.env.Directory.Members().InRegion(cluster.RoleRegional, r.name) {
		if sender := r.followers[node.Name]; sender != nil {
			shows[node.Name] = map[string]show{}
			for id, channel := range sender.report.Channels {
				if channel.ShowState != "" {
					shows[node.Name][id] = show{channel.ShowState, channel.TakeoverAge}
				}
			}
		}
	}
	return shows
}

// Activity is the controllers' view of all channels at one time.
type Activity struct {
	// UnknownRegions have no controller that answers, so their viewers are not counted.
	UnknownRegions []string
	playbacks      []map[string]placement.Playback
	shows          map[string]map[string]show
}

// GetActivity asks each controller once. It causes no request to another node.
func GetActivity(ctx context.Context, env *service.Environment) Activity {
	answers := queryControllers(ctx, env, query{Activity: true})
	activity := Activity{UnknownRegions: []string{}, shows: map[string]map[string]show{}}
	for _, name := range env.Directory.Members().Regions() {
		answer, found := answers[name]
		if !found {
			activity.UnknownRegions = append(activity.UnknownRegions, name)
		}
		activity.playbacks = append(activity.playbacks, answer.Activity.Playbacks)
		for node, shows := range answer.Activity.Shows {
			activity.shows[node] = shows
		}
	}
	return activity
}

// DescribeChannel returns the activity of channel.
func (a Activity) DescribeChannel(channel *cluster.Channel) ChannelActivity {
	result := ChannelActivity{State: ShowEnded, Playback: placement.Playback{Viewers: map[string]int{}}}
	for _, playbacks := range a.playbacks {
		result.Merge(playbacks[channel.ID])
	}
	// The report of a lost origin outlives it by a few seconds, so the latest takeover counts.
	const never = time.Duration(1<<63 - 1)
	youngest, isRunning := never, false
	for _, node := range slices.Concat(channel.Replicas, channel.ProposedReplicas) {
		shows, isReporting := a.shows[node]
		reported, hasShow := shows[channel.ID]
		if reported.State == plan.ShowRunning {
			isRunning = true
			continue
		}
		switch age := cmp.Or(reported.TakeoverAge, never); {
		case hasShow && reported.State != plan.ShowInterrupted && age <= youngest:
			result.State, result.Origin, youngest = reported.State, node, age
		case result.Origin != "" || channel.Ended:
		case !isReporting:
			result.State = ShowUnknown
		case hasShow && result.State == ShowEnded:
			result.State = showReconnecting
		}
	}
	// In a handover, the old origin's report can be from after it and the new one's from before.
	if isRunning && result.State == ShowEnded && result.Origin == "" && !channel.Ended {
		result.State = ShowUnknown
	}
	return result
}
