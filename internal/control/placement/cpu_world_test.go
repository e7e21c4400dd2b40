package placement

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/config"
	"github.com/sobel-market/livedge/internal/control/plan"
	"github.com/sobel-market/livedge/internal/media"
)

// cpuWorkload describes a run of cpuWorld, which is a model of scenarios/scarce-cpu.yaml.
type cpuWorkload struct {
	seed                      uint64
	channelCount, viewerCount int
	zipfExponent              float64
	// capacityShare is the site's cores over those that streaming every feed takes.
	capacityShare float64
	// costFactor is the machine's CPU time over that of the reference machine.
	costFactor float64
	// The channels of the last origin region are slower by addedDelay in the rounds from faultStart to faultEnd.
	addedDelay           float64
	faultStart, faultEnd int
	settings             config.Testing
}

func newCPUWorkload(capacityShare float64, strategy string) cpuWorkload {
	return cpuWorkload{
		seed: 1, channelCount: 500, viewerCount: 1500, zipfExponent: 1, capacityShare: capacityShare, costFactor: 1,
		addedDelay: 150, faultStart: 70, faultEnd: math.MaxInt, settings: config.Testing{PlacementStrategy: strategy},
	}
}

var (
	worldBudgets = []time.Duration{500 * time.Millisecond, 550 * time.Millisecond, 650 * time.Millisecond, time.Second, 1500 * time.Millisecond}
	// worldAges has the age of a part's end at the site, by origin region.
	worldAges    = []float64{190, 290, 230}
	worldRegions = []string{"near", "far", "degraded"}
)

const (
	worldSite = "a"
	// The audience arrives in worldRampRounds, and the ranks pass on by worldShiftStep channels every worldShiftRounds.
	worldRampRounds, worldShiftRounds, worldShiftStep = 15, 30, 7
	// A move takes effect after worldMoveRounds, and a feed ends worldIdleRounds after its last viewer.
	worldMoveRounds, worldIdleRounds = 2, 8
)

// cpuWorld is one site with push viewers who change channels, whose costs and delays differ from the model's.
// Its node groups the frames of all channels when it lacks CPU time, as package admission does.
type cpuWorld struct {
	cpuWorkload
	random  *rand.Rand
	now     time.Time
	round   int
	planner *Planner
	plan    *plan.Plan
	inputs  Inputs
	// records are in the order of the first ranks, and popularity is cumulative.
	records    []*cluster.Channel
	popularity []float64
	viewers    []int
	feeds      map[int]*worldFeed
	cores      float64
	// writeInterval is in milliseconds.
	writeInterval float64

	viewerSeconds, lateSeconds float64
	// groupedRounds counts the rounds with a writeInterval.
	groupedRounds, reversals int
	peakMovedShare           float64
	moves                    []Move
}

type worldFeed struct {
	// served has the assignments of the last worldMoveRounds rounds, oldest first.
	served                 []plan.Assignment
	viewerCount, watchedAt int
}

func newCPUWorld(t testing.TB, workload cpuWorkload) *cpuWorld {
	w := &cpuWorld{cpuWorkload: workload, random: rand.New(rand.NewPCG(workload.seed, 2)), now: time.Unix(1e9, 0), plan: &plan.Plan{}, feeds: map[int]*worldFeed{}}
	byID, total := map[string]*cluster.Channel{}, 0.0
	for rank, number := range w.random.Perm(w.channelCount) {
		record := &cluster.Channel{ID: formatChannel(number), Budget: worldBudgets[number%len(worldBudgets)], Region: worldRegions[number%len(worldRegions)]}
		total += math.Pow(float64(rank+1), -w.zipfExponent)
		byID[record.ID], w.records, w.popularity = record, append(w.records, record), append(w.popularity, total)
	}
	for rank := range w.records {
		mean := float64(w.viewerCount) * math.Pow(float64(rank+1), -w.zipfExponent) / total
		w.cores += w.capacityShare * w.computeCPU(mean, 1-math.Exp(-mean), 0, 0)
	}
	nodes := []cluster.Node{{Name: worldSite, Role: cluster.RoleEdge, Region: testRegion, Site: worldSite, Capacity: cluster.Capacity{CPUCores: w.cores}}}
	w.inputs = Inputs{Members: cluster.NewMembers(cluster.Membership{Nodes: nodes}), ChannelCount: w.channelCount, FindChannel: func(id string) (*cluster.Channel, *Pin) { return byID[id], nil }}
	var err error
	w.planner, err = NewPlanner(w.now, testRegion, w.plan, w.settings)
	require.NoError(t, err)
	return w
}

// computeCPU returns the cores for viewerCount viewers of feedCount feeds.
func (w *cpuWorld) computeCPU(viewerCount, feedCount, chunkLength, writeInterval float64) float64 {
	chunkShare := map[float64]float64{0: 1, 100: 0.25}[chunkLength]
	if viewerCount == 0 || writeInterval >= partDuration {
		chunkShare = 0
	}
	writeShare := min(chunkShare, (partDuration/max(writeInterval, frameDuration)-1)/5)
	return w.costFactor * (viewerCount*(0.2e-3+0.45e-3*writeShare) + feedCount*(0.5e-3+0.8e-3*chunkShare))
}

func (w *cpuWorld) drawChannel() int {
	rank, _ := slices.BinarySearch(w.popularity, w.random.Float64()*w.popularity[w.channelCount-1])
	return (rank + w.round/worldShiftRounds*worldShiftStep) % w.channelCount
}

func (w *cpuWorld) advanceAudience() {
	for index := range w.viewers {
		if w.random.IntN(meanSessionRounds) == 0 {
			w.viewers[index] = w.drawChannel()
		}
	}
	for len(w.viewers) < min(w.viewerCount*w.round/worldRampRounds, w.viewerCount) {
		w.viewers = append(w.viewers, w.drawChannel())
	}
	for _, feed := range w.feeds {
		feed.viewerCount = 0
	}
	for _, channel := range w.viewers {
		if w.feeds[channel] == nil {
			w.feeds[channel] = &worldFeed{}
		}
		w.feeds[channel].viewerCount++
		w.feeds[channel].watchedAt = w.round
	}
}

// followPlan advances feed by one round, as an edge node does, and returns the assignment that it reports.
func (w *cpuWorld) followPlan(feed *worldFeed, record *cluster.Channel) plan.Assignment {
	planned := w.plan.Lookup(record.ID, worldSite)
	if forms, applies := w.plan.FindEntryForms(record.ID, worldSite); applies && feed.served == nil {
		planned = forms.Apply(planned, record)
	} else if applies {
		planned = feed.served[worldMoveRounds-1]
	}
	if feed.served == nil {
		feed.served = slices.Repeat([]plan.Assignment{planned}, worldMoveRounds)
	}
	feed.served = append(feed.served[1:], planned)
	return planned
}

func (w *cpuWorld) buildReport() *plan.Report {
	toDelay := func(milliseconds float64) plan.Delay {
		return plan.Delay{Count: 5, Max: time.Duration((milliseconds + 4*w.random.NormFloat64()) * float64(time.Millisecond))}
	}
	report, cores := &plan.Report{Interval: time.Second, WriteInterval: time.Duration(w.writeInterval) * time.Millisecond}, 0.0
	for index, record := range w.records {
		feed := w.feeds[index]
		if feed == nil || w.round-feed.watchedAt > worldIdleRounds {
			delete(w.feeds, index)
			continue
		}
		channel, region := report.Channel(record.ID), slices.Index(worldRegions, record.Region)
		channel.Upstream, channel.Active = regionalNode, w.followPlan(feed, record)
		channel.Viewers[media.TrackVideo0], channel.Bitrates[media.TrackVideo0], channel.Bitrates[media.TrackAudio] = feed.viewerCount, 100e3, 16e3
		age, chunkLength := worldAges[region], float64(feed.served[0].ChunkMilliseconds)
		if region == len(worldRegions)-1 && w.faultStart <= w.round && w.round < w.faultEnd {
			age += w.addedDelay
		}
		wait := max(map[float64]float64{100: 110, partDuration: partDuration}[chunkLength], w.writeInterval, frameDuration-15)
		if channel.ReadyAge = toDelay(age); wait < partDuration && feed.viewerCount > 0 {
			channel.ChunkAge = toDelay(age + chunkLength*0.67 + frameDuration - 15)
		}
		cores += w.computeCPU(float64(feed.viewerCount), 1, chunkLength, w.writeInterval)
		for range feed.viewerCount {
			delay := time.Duration((age + wait + 125 + 10*w.random.ExpFloat64()) * float64(time.Millisecond))
			if w.viewerSeconds++; delay > record.Budget {
				w.lateSeconds++
			}
			if w.random.IntN(w.viewerCount) < 10 {
				channel.Players = append(channel.Players, plan.PlayerReport{Track: media.TrackVideo0, Delay: delay})
			}
		}
	}
	cores *= 1 + 0.03*w.random.NormFloat64()
	if report.CPUTime = time.Duration(min(cores, w.cores) * float64(time.Second)); cores > 0.81*w.cores {
		w.writeInterval = min(max(w.writeInterval, frameDuration)+60, partDuration)
	} else if cores < 0.76*w.cores {
		w.writeInterval = max(w.writeInterval-40, 0)
	}
	return report
}

func (w *cpuWorld) run(roundCount int) *cpuWorld {
	for range roundCount {
		w.round, w.now = w.round+1, w.now.Add(RoundInterval)
		w.advanceAudience()
		if w.planner.Observe(w.now, worldSite, w.buildReport()); w.writeInterval > 0 {
			w.groupedRounds++
		}
		result := w.planner.RunRound(w.now, w.inputs)
		w.plan, w.moves, w.reversals = result.Plan, append(w.moves, result.Moves...), w.reversals+result.ObservedReversals
		w.peakMovedShare = max(w.peakMovedShare, float64(len(result.Moves))/float64(result.ChannelCount))
	}
	return w
}

func (w *cpuWorld) getLateShare() float64 { return w.lateSeconds / w.viewerSeconds }
