package bench

import (
	"context"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/control/plan"
	"github.com/sobel-market/livedge/internal/testbed/scenario"
)

// reversalWindow is the time in which a move back counts as a reversal.
const reversalWindow = 30 * time.Second

// overview is the part of GET /v1/overview that a run uses.
type overview struct {
	Regions []regionOverview `json:"regions"`
}

type regionOverview struct {
	Name          string `json:"name"`
	Controller    string `json:"controller"`
	ChannelCount  int    `json:"channel_count"`
	MoveBytes     int64  `json:"move_bytes"`
	BackhaulBytes int64  `json:"backhaul_bytes"`
}

// Move is an element of GET /v1/placement/moves.
type Move struct {
	Time    time.Time       `json:"time"`
	Region  string          `json:"region"`
	Channel string          `json:"channel"`
	Site    string          `json:"site"`
	From    plan.Assignment `json:"from"`
	To      plan.Assignment `json:"to"`
}

// PlacementRecord is what the controllers reported during the measurement.
type PlacementRecord struct {
	// Moves are in order of time.
	Moves   []Move                      `json:"moves"`
	Regions map[string]*RegionPlacement `json:"regions"`
}

// RegionPlacement has a region's largest channel count, and its traffic in each second.
type RegionPlacement struct {
	ChannelCount  int     `json:"channel_count"`
	MoveBytes     []int64 `json:"move_bytes"`
	BackhaulBytes []int64 `json:"backhaul_bytes"`
}

// collectPlacement polls, because a controller's log is bounded and ends with
// it. It returns nil if no request succeeded.
func (c *coordinator) collectPlacement(ctx context.Context) *PlacementRecord {
	secondCount := countSeconds(c.scenario.Duration)
	record, previous := &PlacementRecord{Regions: map[string]*RegionPlacement{}}, map[string]regionOverview{}
	moves, since := map[Move]bool{}, c.start
	for second := 0; second <= secondCount && c.sleepUntil(ctx, time.Duration(second)*time.Second); second = max(second+1, int(time.Since(c.start)/time.Second)) {
		var current overview
		var log struct {
			Moves []Move `json:"moves"`
		}
		requestedAt := time.Now()
		ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
		if c.cluster.CallAPI(ctx, http.MethodGet, "/v1/overview", nil, &current) == nil &&
			c.cluster.CallAPI(ctx, http.MethodGet, "/v1/placement/moves?since="+url.QueryEscape(since.Format(time.RFC3339Nano)), nil, &log) == nil {
			// The requests overlap, for the moves of a controller that answered late.
			since = requestedAt.Add(-5 * time.Second)
		}
		cancel()
		for _, move := range log.Moves {
			if move.Time = move.Time.UTC(); !move.Time.Before(c.start) {
				moves[move] = true
			}
		}
		for _, region := range current.Regions {
			record.addOverview(previous[region.Name], region, second, secondCount)
			previous[region.Name] = region
		}
	}
	if len(record.Regions) == 0 {
		return nil
	}
	record.Moves = slices.SortedFunc(maps.Keys(moves), func(a, b Move) int { return a.Time.Compare(b.Time) })
	return record
}

func (r *PlacementRecord) addOverview(previous, current regionOverview, second, secondCount int) {
	region := r.Regions[current.Name]
	if region == nil {
		region = &RegionPlacement{MoveBytes: make([]int64, secondCount), BackhaulBytes: make([]int64, secondCount)}
		r.Regions[current.Name] = region
	}
	region.ChannelCount = max(region.ChannelCount, current.ChannelCount)
	// Another controller has other counters.
	if second > 0 && previous.Controller == current.Controller && previous.BackhaulBytes <= current.BackhaulBytes {
		region.MoveBytes[second-1], region.BackhaulBytes[second-1] = current.MoveBytes-previous.MoveBytes, current.BackhaulBytes-previous.BackhaulBytes
	}
}

// Placement has the figures of the placement moves.
type Placement struct {
	// Moves counts each channel once for each site.
	Moves int `json:"moves"`
	// MovedShare is the share of all channels that moved in any region.
	MovedShare float64 `json:"moved_share"`
	// MaxMovedShare is the largest share of a region's channels that moved within one second.
	MaxMovedShare float64 `json:"max_moved_share"`
	// Reversals counts the moves back to an assignment that was left within 30 s.
	Reversals int `json:"reversals"`
	// MoveTrafficShare is the traffic that moves caused over the other backhaul
	// traffic, and MaxMoveTrafficShare its largest value for one region and second.
	MoveTrafficShare    float64 `json:"move_traffic_share"`
	MaxMoveTrafficShare float64 `json:"max_move_traffic_share"`
}

func (r *PlacementRecord) summarize(start time.Time, channelCount int, filter scenario.Filter) *Placement {
	if r == nil {
		return nil
	}
	var figures Placement
	var moveBytes, backhaulBytes int64
	movedChannels := map[string]bool{}
	for name, region := range r.Regions {
		if filter.Region != "" && filter.Region != name {
			continue
		}
		moves := slices.DeleteFunc(slices.Clone(r.Moves), func(move Move) bool {
			at := move.Time.Sub(start)
			return move.Region != name || at < filter.From || filter.To > 0 && at >= filter.To
		})
		for _, move := range moves {
			movedChannels[move.Channel] = true
		}
		figures.Moves += len(moves)
		figures.Reversals += countReversals(moves)
		// A pin also moves channels that the region no longer counts as watched.
		peak := findPeakChannels(moves)
		figures.MaxMovedShare = max(figures.MaxMovedShare, roundFigure(float64(peak)/float64(max(region.ChannelCount, peak, 1))))
		backhaul := selectSeconds(region.BackhaulBytes, filter)
		for second, bytes := range selectSeconds(region.MoveBytes, filter) {
			moveBytes, backhaulBytes = moveBytes+bytes, backhaulBytes+backhaul[second]
			figures.MaxMoveTrafficShare = max(figures.MaxMoveTrafficShare, computeAddedShare(bytes, backhaul[second]))
		}
	}
	figures.MovedShare = roundFigure(float64(len(movedChannels)) / float64(channelCount))
	figures.MoveTrafficShare = computeAddedShare(moveBytes, backhaulBytes)
	return &figures
}

func computeAddedShare(added, total int64) float64 {
	return roundFigure(float64(added) / float64(max(total-added, 1)))
}

func countReversals(moves []Move) (count int) {
	type state struct {
		channel, site string
		assignment    plan.Assignment
	}
	leftAt := map[state]time.Time{}
	for _, move := range moves {
		if at, found := leftAt[state{move.Channel, move.Site, move.To}]; found && move.Time.Sub(at) < reversalWindow {
			count++
		}
		leftAt[state{move.Channel, move.Site, move.From}] = move.Time
	}
	return count
}

// findPeakChannels returns the most channels that moved within any one second.
func findPeakChannels(moves []Move) (peak int) {
	inWindow, oldest := map[string]int{}, 0
	for _, move := range moves {
		inWindow[move.Channel]++
		for ; move.Time.Sub(moves[oldest].Time) >= time.Second; oldest++ {
			if inWindow[moves[oldest].Channel]--; inWindow[moves[oldest].Channel] == 0 {
				delete(inWindow, moves[oldest].Channel)
			}
		}
		peak = max(peak, len(inWindow))
	}
	return peak
}
