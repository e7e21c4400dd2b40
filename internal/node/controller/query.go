package controller

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/placement"
	"github.com/sobel-market/livedge/internal/network/transport"
	"github.com/sobel-market/livedge/internal/node/planclient"
	"github.com/sobel-market/livedge/internal/node/service"
)

const (
	methodQuery = "placement.query"
	// queryTimeout limits the wait for a controller that is neither silent nor answers.
	queryTimeout = 2 * time.Second
)

// query selects what each active controller returns for its regions.
type query struct {
	Overview bool `json:"overview,omitempty"`
	Activity bool `json:"activity,omitempty"`
	// Channel, if set, selects that channel's status and restricts the moves to it.
	Channel string `json:"channel,omitempty"`
	// MoveLimit is the number of newest moves after MovesSince.
	MoveLimit  int       `json:"move_limit,omitempty"`
	MovesSince time.Time `json:"moves_since,omitzero"`
	// Losses has a hypothetical loss for each region that it affects.
	Losses map[string]placement.Loss `json:"losses,omitempty"`
}

// regionAnswer is a controller's answer for one region.
type regionAnswer struct {
	Controller string `json:"controller"`
	NodeCount  int    `json:"node_count"`
	// RegionalNodes are those that report. It is nil in the answer of release 65ef63e.
	RegionalNodes []string                `json:"regional_nodes"`
	Overview      RegionOverview          `json:"overview,omitzero"`
	Activity      regionActivity          `json:"activity,omitzero"`
	Links         []LinkOverview          `json:"links,omitempty"`
	Channel       placement.ChannelStatus `json:"channel,omitzero"`
	Moves         []placement.Move        `json:"moves,omitempty"`
	WhatIf        placement.WhatIf        `json:"what_if,omitzero"`
	Error         string                  `json:"error,omitempty"`
}

// callControllers returns each controller's response, which is zero if it does not answer.
func callControllers[Response, Request any](ctx context.Context, env *service.Environment, method string, request Request) []Response {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	controllers := planclient.ListControllers(env.Directory.Members(), env.Self.Region)
	responses := make([]Response, len(controllers))
	var group sync.WaitGroup
	for index, name := range controllers {
		group.Go(func() {
			responses[index], _ = transport.Call[Request, Response](ctx, env.Transport, name, method, request)
		})
	}
	group.Wait()
	return responses
}

// queryControllers asks every controller, and returns for each region the answer
// of the one that most of its nodes report to, completed by those of the others.
func queryControllers(ctx context.Context, env *service.Environment, request query) map[string]regionAnswer {
	answers := map[string]regionAnswer{}
	for _, response := range callControllers[map[string]regionAnswer](ctx, env, methodQuery, request) {
		for name, answer := range response {
			if answer.NodeCount == 0 {
				continue
			}
			if other, found := answers[name]; found {
				if other.NodeCount >= answer.NodeCount {
					answer, other = other, answer
				}
				answer.complete(other, env.Directory.Members())
			}
			answers[name] = answer
		}
	}
	return answers
}

// complete adds the sites and regional nodes that report to the controller of other instead.
// Each node changes its controller by itself, so in a handover neither has all of them.
func (a *regionAnswer) complete(other regionAnswer, members *cluster.Members) {
	for index, site := range a.Overview.Sites {
		for _, candidate := range other.Overview.Sites {
			if candidate.Name == site.Name && candidate.ReportingNodes > site.ReportingNodes {
				a.Overview.Sites[index] = candidate
			}
		}
	}
	if len(a.Links) == 0 {
		a.Links = other.Links
	}
	if a.Overview.Name != "" && a.RegionalNodes != nil {
		a.RegionalNodes = append(a.RegionalNodes, other.RegionalNodes...)
		a.Overview.updateState(members, a.RegionalNodes, a.Links)
	}
	for node, shows := range other.Activity.Shows {
		if a.Activity.Shows[node] == nil {
			a.Activity.Shows[node] = shows
		}
	}
	for id, playback := range other.Activity.Playbacks {
		if playback.CountViewers() > a.Activity.Playbacks[id].CountViewers() {
			a.Activity.Playbacks[id] = playback
		}
	}
	for _, feed := range other.Channel.Sites {
		if slices.Contains(a.Channel.UnreachableSites, feed.Site) {
			a.Channel.Sites = append(a.Channel.Sites, feed)
		}
	}
	a.Channel.UnreachableSites = slices.DeleteFunc(a.Channel.UnreachableSites, func(site string) bool { return !slices.Contains(other.Channel.UnreachableSites, site) })
}

// mergeMoves returns the newest limit moves of all answers, newest first.
func mergeMoves(answers map[string]regionAnswer, limit int) []placement.Move {
	moves := []placement.Move{}
	for _, name := range slices.Sorted(maps.Keys(answers)) {
		moves = append(moves, answers[name].Moves...)
	}
	slices.SortStableFunc(moves, func(a, b placement.Move) int { return b.Time.Compare(a.Time) })
	return moves[:min(len(moves), limit)]
}

func (s *Service) answerQuery(_ context.Context, _ string, request query) (map[string]regionAnswer, error) {
	answers := map[string]regionAnswer{}
	for _, active := range s.listRegions() {
		answers[active.name] = active.answerQuery(request)
	}
	return answers, nil
}

func (r *region) answerQuery(request query) regionAnswer {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	// After a pause of this process, the last round is out of date.
	if r.planner == nil || time.Since(r.roundStart) > nodeTimeout {
		return regionAnswer{}
	}
	answer := regionAnswer{Controller: r.env.Self.Name, NodeCount: len(r.followers), RegionalNodes: r.listRegionalFollowers()}
	if request.Overview {
		answer.Links = r.listLinks()
		answer.Overview = r.buildOverview(answer.Links)
	}
	if request.Activity {
		answer.Activity = r.describeActivity()
	}
	if request.Channel != "" {
		answer.Channel = r.planner.DescribeChannel(request.Channel)
	}
	for _, move := range slices.Backward(r.moves) {
		if len(answer.Moves) >= request.MoveLimit || !move.Time.After(request.MovesSince) {
			break
		}
		if move.Channel == cmp.Or(request.Channel, move.Channel) {
			answer.Moves = append(answer.Moves, move)
		}
	}
	if loss, found := request.Losses[r.name]; found {
		var err error
		if answer.WhatIf, err = r.planner.PredictLoss(loss); err != nil {
			answer.Error = err.Error()
		}
	}
	return answer
}

// listLinks returns the worst link from the region's regional nodes to each
// other regional site and to each edge site. It requires mutex.
func (r *region) listLinks() []LinkOverview {
	members := r.env.Directory.Members()
	links := map[string]LinkOverview{}
	for name, sender := range r.followers {
		if node, _ := members.FindNode(name); node.Role != cluster.RoleRegional {
			continue
		}
		for _, measured := range sender.report.Links {
			if peer, found := members.FindNode(measured.Peer); found {
				link := links[peer.Site]
				link.From, link.To, link.Congested = r.name, peer.Site, link.Congested || measured.Congested
				link.RoundTrip = max(link.RoundTrip, float64(measured.RoundTrip.Microseconds()/100)/10)
				links[peer.Site] = link
			}
		}
	}
	return slices.SortedFunc(maps.Values(links), func(a, b LinkOverview) int { return cmp.Compare(a.To, b.To) })
}
