package controller

import (
	"cmp"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/control/api/httpjson"
	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/placement"
	"github.com/sobel-market/livedge/internal/control/transcoding"
)

// recentMoveCount is the number of moves in an Overview or a ChannelPlacement.
const recentMoveCount = 50

// Overview is the answer of GET /v1/overview.
type Overview struct {
	Time time.Time `json:"time"`
	// Budget is the default budget of a channel.
	Budget  int64            `json:"budget_ms"`
	Policy  placement.Policy `json:"policy"`
	Regions []RegionOverview `json:"regions"`
	Links   []LinkOverview   `json:"links"`
	Moves   []placement.Move `json:"moves"`
}

// RegionOverview is the state of one region.
type RegionOverview struct {
	Name string `json:"name"`
	// Controller is the active controller, or empty if none answers.
	Controller string `json:"controller"`
	// State is unreachable or draining if all regional nodes are. Otherwise it
	// is degraded by any of Problems, which include every site that is not healthy.
	State        string   `json:"state"`
	Problems     []string `json:"problems,omitempty"`
	ChannelCount int      `json:"channel_count"`
	PendingMoves int      `json:"pending_moves"`
	RoundTime    float64  `json:"round_ms"`
	// BackhaulBytes is what the region's sites have received since the controller
	// became active, and MoveBytes the part of it that moves caused.
	BackhaulBytes int64 `json:"backhaul_bytes"`
	MoveBytes     int64 `json:"move_bytes"`
	placement.RegionStatus
	// History has one sample for each recent round, oldest first.
	History []DelaySample `json:"history"`
}

// DelaySample is the delay of a region's worst site at one time.
type DelaySample struct {
	Time time.Time `json:"time"`
	// Delay is nil if no player has reported.
	Delay       *float64 `json:"delay_ms"`
	Viewers     int      `json:"viewers"`
	LateViewers int      `json:"late_viewers"`
}

// LinkOverview is a working link from a regional site to another site.
type LinkOverview struct {
	From      string  `json:"from"`
	To        string  `json:"to"`
	RoundTrip float64 `json:"round_trip_ms"`
	Congested bool    `json:"congested"`
}

// ChannelPlacement is the answer of GET /v1/channels/{id}/placement.
type ChannelPlacement struct {
	Channel     string                 `json:"channel"`
	Budget      int64                  `json:"budget_ms"`
	Priority    int                    `json:"priority"`
	Pin         *placement.Pin         `json:"pin,omitempty"`
	HasOwnPin   bool                   `json:"has_own_pin,omitempty"`
	Reservation *placement.Reservation `json:"reservation,omitempty"`
	Transcoding transcoding.Status     `json:"transcoding"`
	Regions     []RegionPlacement      `json:"regions"`
	Moves       []placement.Move       `json:"moves"`
}

// RegionPlacement is the placement of a channel in one region.
type RegionPlacement struct {
	Name       string `json:"name"`
	Controller string `json:"controller"`
	placement.ChannelStatus
}

func sumPlayback(status placement.RegionStatus) (total placement.Playback) {
	for _, site := range status.Sites {
		total.Merge(site.Playback)
	}
	return total
}

func summarizeDelay(now time.Time, status placement.RegionStatus) DelaySample {
	total := sumPlayback(status)
	return DelaySample{Time: now.Truncate(time.Millisecond), Delay: total.Delay, Viewers: total.CountViewers(), LateViewers: total.LateViewers}
}

// buildOverview requires mutex.
func (r *region) buildOverview(links []LinkOverview) RegionOverview {
	overview := RegionOverview{
		Name: r.name, Controller: r.env.Self.Name, ChannelCount: r.lastRound.ChannelCount, PendingMoves: r.lastRound.PendingMoves,
		BackhaulBytes: r.traffic.backhaulBytes, MoveBytes: r.traffic.moveBytes,
		RoundTime: float64(r.roundTime.Microseconds()) / 1000, RegionStatus: r.planner.DescribeRegion(), History: slices.Clone(r.history),
	}
	overview.updateState(r.env.Directory.Members(), r.listRegionalFollowers(), links)
	return overview
}

// listRegionalFollowers returns the regional nodes that report. It requires mutex.
func (r *region) listRegionalFollowers() []string {
	names := []string{}
	for _, node := range r.env.Directory.Members().InRegion(cluster.RoleRegional, r.name) {
		if r.followers[node.Name] != nil {
			names = append(names, node.Name)
		}
	}
	return names
}

// updateState sets State and Problems from the sites, the regional nodes that report and their links.
func (o *RegionOverview) updateState(members *cluster.Members, reportingNodes []string, links []LinkOverview) {
	o.Problems = nil
	nodes := members.InRegion(cluster.RoleRegional, o.Name)
	silentCount, drainingCount := 0, 0
	for _, node := range nodes {
		if !slices.Contains(reportingNodes, node.Name) {
			silentCount++
		}
		if node.Draining {
			drainingCount++
		}
	}
	addProblem := func(format string, arguments ...any) {
		o.Problems = append(o.Problems, fmt.Sprintf(format, arguments...))
	}
	if silentCount > 0 {
		addProblem("%d of %d regional nodes do not report", silentCount, len(nodes))
	}
	if o.SheddingNodes > 0 {
		addProblem("%d of %d regional nodes shed video for lack of CPU time", o.SheddingNodes, len(nodes))
	}
	for _, site := range o.Sites {
		if site.State != placement.StateHealthy {
			addProblem("%s is %s", site.Name, site.State)
		}
	}
	for _, link := range links {
		if link.Congested && slices.Contains(members.Regions(), link.To) {
			addProblem("the link to %s is congested", link.To)
		}
	}
	switch {
	case silentCount == len(nodes):
		o.State = placement.StateUnreachable
	case drainingCount == len(nodes):
		o.State = placement.StateDraining
	case len(o.Problems) > 0:
		o.State = placement.StateDegraded
	default:
		o.State = placement.StateHealthy
	}
}

// describeUnknownRegion lists the sites of a region for which no controller answers.
func describeUnknownRegion(members *cluster.Members, name string) RegionOverview {
	overview := RegionOverview{Name: name, State: placement.StateUnknown, Problems: []string{"no node reports to a controller that answers"}, History: []DelaySample{}}
	nodeCounts := map[string]int{}
	for _, node := range members.InRegion(cluster.RoleEdge, name) {
		nodeCounts[node.Site]++
	}
	overview.Sites = []placement.SiteStatus{}
	for _, site := range slices.Sorted(maps.Keys(nodeCounts)) {
		overview.Sites = append(overview.Sites, placement.SiteStatus{
			Name: site, State: placement.StateUnknown, NodeCount: nodeCounts[site],
			Resources: map[string]placement.ResourceStatus{}, Playback: placement.Playback{Viewers: map[string]int{}},
		})
	}
	return overview
}

func (a *routes) getOverview(writer http.ResponseWriter, request *http.Request) error {
	answers := queryControllers(request.Context(), a.env, query{Overview: true, MoveLimit: recentMoveCount})
	overview := Overview{
		Time: a.env.Transport.Now(), Budget: cluster.DefaultBudget.Milliseconds(), Policy: readSetting[placement.Policy](a.env, policyKey),
		Links: []LinkOverview{}, Moves: mergeMoves(answers, recentMoveCount),
	}
	for _, name := range a.env.Directory.Members().Regions() {
		answer, found := answers[name]
		if !found {
			answer.Overview = describeUnknownRegion(a.env.Directory.Members(), name)
		}
		overview.Regions, overview.Links = append(overview.Regions, answer.Overview), append(overview.Links, answer.Links...)
	}
	overview.addInboundCongestion()
	return httpjson.Write(writer, http.StatusOK, overview)
}

// addInboundCongestion degrades each region to which another's link is congested. Only the sender measures that.
func (o *Overview) addInboundCongestion() {
	for _, link := range o.Links {
		index := slices.IndexFunc(o.Regions, func(region RegionOverview) bool { return region.Name == link.To })
		if index < 0 || !link.Congested {
			continue
		}
		region := &o.Regions[index]
		if region.Problems = append(region.Problems, fmt.Sprintf("the link from %s is congested", link.From)); region.State == placement.StateHealthy {
			region.State = placement.StateDegraded
		}
	}
}

func (a *routes) getChannelPlacement(writer http.ResponseWriter, request *http.Request) error {
	channel, err := a.findChannel(request)
	if err != nil {
		return err
	}
	transcodingStatus := make(chan transcoding.Status, 1)
	go func() { transcodingStatus <- a.getTranscoding(request.Context(), a.env, channel.ID) }()
	answers := queryControllers(request.Context(), a.env, query{Channel: channel.ID, MoveLimit: recentMoveCount})
	policy := readSetting[placement.Policy](a.env, policyKey)
	ownPin := readSetting[*placement.Pin](a.env, formatPinKey(channel.ID))
	result := ChannelPlacement{
		Channel: channel.ID, Budget: cmp.Or(channel.Budget, cluster.DefaultBudget).Milliseconds(), Priority: channel.Priority,
		Pin: cmp.Or(ownPin, policy.Pin), HasOwnPin: ownPin != nil, Transcoding: <-transcodingStatus,
		Moves: mergeMoves(answers, recentMoveCount),
	}
	for _, reservation := range policy.Reservations {
		if reservation.Channel == channel.ID && reservation.End.After(a.env.Transport.Now()) {
			result.Reservation = &reservation
		}
	}
	for _, name := range a.env.Directory.Members().Regions() {
		region := RegionPlacement{Name: name, Controller: answers[name].Controller, ChannelStatus: answers[name].Channel}
		if region.Sites == nil {
			region.Sites = []placement.FeedStatus{}
		}
		result.Regions = append(result.Regions, region)
	}
	return httpjson.Write(writer, http.StatusOK, result)
}
