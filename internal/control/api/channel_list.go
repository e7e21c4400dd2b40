package api

import (
	"cmp"
	"math"
	"net/http"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/sobel-market/livedge/internal/control/api/httpjson"
	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/node/controller"
	"github.com/sobel-market/livedge/internal/node/ingest"
)

// runningStates are those of a show that has not ended, worst first.
var runningStates = []string{string(ingest.StateReconnecting), string(ingest.StateDegraded), string(ingest.StateLive)}

var statesByUrgency = append(slices.Clone(runningStates), controller.ShowUnknown, controller.ShowEnded)

// channelQuery has the parameters of GET /v1/channels.
type channelQuery struct {
	search, region, live, known, sort string
	offset, limit                     int
}

func readChannelQuery(r *http.Request) (channelQuery, error) {
	query := channelQuery{search: strings.ToLower(r.URL.Query().Get("search")), region: r.URL.Query().Get("region")}
	var failures [5]error
	query.live, failures[0] = httpjson.ReadChoice(r, "live", "true", "false")
	query.sort, failures[1] = httpjson.ReadChoice(r, "sort", "id", "viewers", "worst")
	query.offset, failures[2] = httpjson.ReadInteger(r, "offset", 0, 0, math.MaxInt32)
	query.limit, failures[3] = httpjson.ReadInteger(r, "limit", math.MaxInt32, 1, math.MaxInt32)
	query.known, failures[4] = httpjson.ReadChoice(r, "known", "true", "false")
	return query, cmp.Or(failures[:]...)
}

// activeChannel is a channel with its activity and the keys by which it is sorted.
type activeChannel struct {
	*cluster.Channel
	activity    controller.ChannelActivity
	viewerCount int
	// budgetTenths is the delay in tenths of the budget, or 0 if unknown. Jitter thus reorders few channels.
	budgetTenths int
}

func newActiveChannel(channel *cluster.Channel, activity controller.ChannelActivity) activeChannel {
	active := activeChannel{Channel: channel, activity: activity, viewerCount: activity.CountViewers()}
	if activity.Delay != nil {
		active.budgetTenths = int(10 * *activity.Delay / float64(cmp.Or(channel.Budget, cluster.DefaultBudget).Milliseconds()))
	}
	return active
}

func (q channelQuery) compareChannels(a, b activeChannel) (order int) {
	switch q.sort {
	case "worst":
		order = cmp.Or(
			cmp.Compare(b.activity.LateViewers, a.activity.LateViewers),
			cmp.Compare(slices.Index(statesByUrgency, a.activity.State), slices.Index(statesByUrgency, b.activity.State)),
			cmp.Compare(b.budgetTenths, a.budgetTenths), cmp.Compare(b.viewerCount, a.viewerCount))
	case "viewers":
		order = cmp.Compare(b.viewerCount, a.viewerCount)
	}
	return cmp.Or(order, cmp.Compare(a.ID, b.ID))
}

// selectChannels returns the matches on all pages, in order. A channel in the
// state unknown may be live, so it matches both values of live. unknownCount
// counts those of them that match search and region.
func (q channelQuery) selectChannels(channels []*cluster.Channel, describe func(*cluster.Channel) controller.ChannelActivity) (matches []activeChannel, unknownCount int) {
	for _, channel := range channels {
		if channel.AppearsDeleted() || !strings.Contains(strings.ToLower(channel.ID), q.search) || channel.Region != cmp.Or(q.region, channel.Region) {
			continue
		}
		activity := describe(channel)
		isKnown := activity.State != controller.ShowUnknown
		if !isKnown {
			unknownCount++
		}
		if q.known != "" && isKnown != (q.known == "true") {
			continue
		}
		if q.live == "" || !isKnown || slices.Contains(runningStates, activity.State) == (q.live == "true") {
			matches = append(matches, newActiveChannel(channel, activity))
		}
	}
	slices.SortFunc(matches, q.compareChannels)
	return matches, unknownCount
}

func (s *Server) listChannels(w http.ResponseWriter, r *http.Request) error {
	query, err := readChannelQuery(r)
	if err != nil {
		return err
	}
	var refresh errgroup.Group
	refresh.Go(func() error { return s.confirmDirectory(r.Context()) })
	activity := controller.GetActivity(r.Context(), s.env)
	if err := refresh.Wait(); err != nil {
		return err
	}
	matches, unknownCount := query.selectChannels(s.env.Directory.ListChannels(), activity.DescribeChannel)
	type element struct {
		channelResponse
		controller.ChannelActivity
	}
	page, elements := matches[min(query.offset, len(matches)):], []element{}
	for _, match := range page[:min(query.limit, len(page))] {
		elements = append(elements, element{s.describeChannel(match.Channel, ""), match.activity})
	}
	return httpjson.Write(w, http.StatusOK, map[string]any{"channels": elements, "total": len(matches), "unknown_count": unknownCount, "unknown_regions": activity.UnknownRegions})
}
