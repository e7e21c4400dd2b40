package admission

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/system/starvation"
	"github.com/sobel-market/livedge/internal/testbed/knownbug"
)

var testLadder = []int{2_464_000, 864_000, 364_000}

// modelNode is an edge whose viewers are a count.
type modelNode struct {
	*Controller
	name, site, region string
	// speed is the number of viewers that its processors serve, and cores what they serve when nothing else runs.
	speed, cores float64
	condition    Condition
	// machineCapacity, unless 0, is the number of viewers that saturate its machine, with the other programs there.
	machineCapacity float64
	// pause is added to the next sample's lag.
	pause       time.Duration
	viewerCount int
	starvation  starvation.Level
	siteDelay   time.Duration
	// isStreaming makes every viewer accept chunks.
	isStreaming bool
	// arrivals has the viewers that were sent here, by the Interval in which they count.
	arrivals                                           [3]int
	movedCount, redirectCount, refusedCount, pollCount int
}

// measureDemand returns the CPU time that the node needs, as a share of what it gets. A reduced viewer costs half.
func (n *modelNode) measureDemand() float64 {
	return n.measureCost() / n.speed * math.Pow(0.5, n.Reduction())
}

// measureCost has a higher cost of single frames than the Controller assumes: 2.25 times that of whole parts.
func (n *modelNode) measureCost() float64 {
	if !n.isStreaming {
		return float64(n.viewerCount)
	}
	return float64(n.viewerCount) * (0.75 + 0.05/max(n.WriteInterval(), time.Second/30).Seconds())
}

func (n *modelNode) countStreamingViewers() int {
	if !n.isStreaming || n.WriteInterval() == MaxWriteInterval {
		return 0
	}
	return n.viewerCount
}

// measureLag follows a measured edge, where it rises steeply just below saturation.
func (n *modelNode) measureLag() time.Duration {
	demand := n.measureDemand()
	if demand < 1 {
		return time.Duration(float64(partDuration) * math.Pow(demand, 10))
	}
	return time.Duration(demand * float64(partDuration))
}

// model closes the loop between the Controllers of several nodes.
type model struct {
	now    time.Duration
	nodes  []*modelNode
	byName map[string]*modelNode
}

// newModel returns nodes of equal speed. A name such as "wa0" has the region, the site and the index.
func newModel(limits Limits, speed float64, names ...string) *model {
	m := &model{byName: map[string]*modelNode{}}
	for _, name := range names {
		m.byName[name] = &modelNode{Controller: New(limits), name: name, region: name[:1], site: name[:2], speed: speed, cores: speed}
		m.nodes = append(m.nodes, m.byName[name])
	}
	for _, node := range m.nodes {
		var neighbors []Neighbor
		for _, other := range m.nodes {
			distance := OtherRegion
			if other.site == node.site {
				distance = SameSite
			} else if other.region == node.region {
				distance = SameRegion
			}
			if other != node {
				neighbors = append(neighbors, Neighbor{Name: other.name, Distance: distance, ViewerLimit: limits.Viewers})
			}
		}
		node.SetNeighbors(neighbors)
	}
	return m
}

func (m *model) setViewerCounts(count int) {
	for _, node := range m.nodes {
		node.viewerCount = count
	}
}

// join sends count new viewers to node.
func (m *model) join(node *modelNode, count int) {
	for range count {
		for current, redirectCount := node, 0; ; redirectCount++ {
			decision := current.DecideJoin(m.now, redirectCount)
			if decision.Target != "" {
				current.redirectCount++
				current = m.byName[decision.Target]
				continue
			}
			if decision.Reason == "" {
				current.viewerCount++
			} else {
				node.refusedCount++
			}
			break
		}
	}
}

// run advances by duration, and calls step, unless nil, in each Interval.
func (m *model) run(duration time.Duration, step func()) {
	for end := m.now + duration; m.now < end; {
		m.now += Interval
		for _, node := range m.nodes {
			node.viewerCount += node.arrivals[0]
			node.arrivals = [3]int{node.arrivals[1], node.arrivals[2]}
			audience := Audience{Bitrates: testLadder, ViewerCounts: make([]int, len(testLadder))}
			audience.ViewerCounts[audience.selectRendition(node.MaxBitrate())] = node.viewerCount
			node.SetCondition(node.condition)
			node.Update(m.now, Sample{
				Lag: node.measureLag() + node.pause, LoopUtilization: min(1, node.measureDemand()), CPUUtilization: min(node.measureCost(), node.speed) / node.cores,
				ViewerCount: node.viewerCount, StreamingViewerCount: node.countStreamingViewers(), Audiences: []Audience{audience},
				Starvation: node.starvation, SiteDelay: node.siteDelay,
				Machine: Machine{ID: node.name, Utilization: min(1, float64(node.viewerCount)/cmp.Or(node.machineCapacity, math.Inf(1)))},
			})
			node.pause = 0
		}
		for _, node := range m.nodes {
			for target, found := node.TakeMove(); found; target, found = node.TakeMove() {
				node.viewerCount--
				node.movedCount++
				m.byName[target].arrivals[2]++
			}
			request, names := node.PlanPoll(m.now)
			for _, name := range names {
				node.pollCount++
				node.SetOffer(m.now, name, m.byName[name].MakeOffer(m.now, node.name, request))
			}
		}
		if step != nil {
			step()
		}
	}
}

func (m *model) requireNormal(t *testing.T) {
	t.Helper()
	for _, node := range m.nodes {
		require.Equal(t, Decision{}, node.DecideJoin(m.now, 1), node.name)
		require.Equal(t, NoMaxBitrate, node.MaxBitrate(), node.name)
		require.Zero(t, node.MoveCount(), node.name)
		require.Zero(t, node.Reduction(), node.name)
	}
}

func TestHealthyNodesSendNothingElsewhere(t *testing.T) {
	m := newModel(Limits{}, 10_000, "wa0", "wa1", "wb0")
	m.nodes[0].viewerCount, m.nodes[1].viewerCount = 6000, 1000
	m.run(20*time.Second, func() {
		m.nodes[0].viewerCount -= 50
		m.join(m.nodes[0], 50)
	})
	assert.Zero(t, m.nodes[0].redirectCount+m.nodes[0].movedCount+m.nodes[0].refusedCount+m.nodes[0].pollCount)
}

func TestPausesCauseNoRefusal(t *testing.T) {
	m := newModel(Limits{}, 10_000, "wa0", "wb0")
	m.setViewerCounts(3000)
	m.run(time.Second, nil)
	node, step := m.nodes[0], 0
	m.run(20*time.Second, func() {
		if step++; step%10 < 3 {
			node.pause = 3 * time.Second
		}
		m.join(node, 10)
	})
	assert.Zero(t, node.redirectCount+node.movedCount+node.refusedCount)
}

func TestGrowingAudienceIsAdmittedBelowTheStatedCPULimit(t *testing.T) {
	controller := New(Limits{HasCPULimit: true})
	for step := range 100 {
		// Most of the CPU time is the cost of the channels.
		controller.Update(time.Duration(step)*Interval, Sample{ViewerCount: 5 * step, LoopUtilization: 0.1, CPUUtilization: 0.92})
		for range 5 {
			require.Equal(t, Decision{}, controller.DecideJoin(time.Duration(step)*Interval, 0))
		}
	}
}

func TestPauseDuringTheFirstJoinsCausesNoRedirect(t *testing.T) {
	m := newModel(Limits{}, 10_000, "wa0", "ea0")
	step := 0
	m.run(3*time.Second, func() {
		if step++; step >= 2 && step <= 4 {
			m.nodes[0].pause = 400 * time.Millisecond
		}
		m.join(m.nodes[0], 100)
	})
	assert.Zero(t, m.nodes[0].redirectCount+m.nodes[0].refusedCount)
}

func TestNoJoinLeavesASiteThatIsNotFull(t *testing.T) {
	m := newModel(Limits{}, 10_000, "wa0", "wa1", "wb0")
	m.nodes[0].viewerCount, m.nodes[1].viewerCount = 9600, 8700
	m.run(5*time.Second, nil)
	m.run(5*time.Second, func() { m.join(m.nodes[0], 10) })
	assert.Positive(t, m.nodes[0].redirectCount)
	assert.Zero(t, m.nodes[2].viewerCount+m.nodes[0].refusedCount)
}

func TestNodeWithFewViewersNeverRefusesForLag(t *testing.T) {
	m := newModel(Limits{}, 10_000, "wa0", "wb0")
	m.run(8*time.Second, func() {
		m.nodes[0].pause, m.nodes[1].pause = time.Second, time.Second
		m.join(m.nodes[0], 1)
	})
	assert.Zero(t, m.nodes[0].redirectCount+m.nodes[0].refusedCount)
}

func TestJoinsFollowTheSpeedOfEachNode(t *testing.T) {
	m := newModel(Limits{}, 10_000, "wa0", "wa1", "wb0")
	slow, fast := m.nodes[0], m.nodes[1]
	slow.speed, slow.cores = 4000, 4000
	m.run(time.Minute, func() {
		m.join(slow, 18)
		m.join(fast, 18)
		require.Less(t, slow.measureLag(), partDuration/4)
	})
	assert.Equal(t, 10_800, slow.viewerCount+fast.viewerCount, "no join leaves the site")
}

func TestViewersLeaveASlowNode(t *testing.T) {
	m := newModel(Limits{}, 10_000, "wa0", "wa1", "wa2", "wb0", "wb1", "ea0")
	m.setViewerCounts(6000)
	m.run(5*time.Second, nil)
	slow, previousCount := m.nodes[0], 0
	slow.speed = 6000 / 3
	m.run(2400*time.Millisecond, func() {
		require.LessOrEqual(t, slow.movedCount-previousCount, 1000, "moves in one Interval")
		previousCount = slow.movedCount
	})
	assert.Less(t, slow.measureLag(), partDuration)
	m.run(20*time.Second, func() {
		for _, node := range m.nodes {
			node.viewerCount -= node.viewerCount / 200
			m.join(node, 30)
			require.Less(t, node.measureLag(), partDuration, node.name)
			require.Zero(t, node.refusedCount, node.name)
		}
	})
	assert.LessOrEqual(t, m.byName["ea0"].viewerCount, 6200, "another region keeps its reserve")
	slow.speed = slow.cores
	m.run(5*time.Second, nil)
	m.requireNormal(t)
}

func TestOverloadedTierServesItsCapacityAndRefusesTheRest(t *testing.T) {
	for name, limits := range map[string]Limits{"lag": {}, "stated CPU": {HasCPULimit: true}, "stated viewers": {Viewers: 9400}} {
		t.Run(name, func(t *testing.T) {
			m := newModel(limits, 10_000, "wa0", "wa1", "wb0", "ea0")
			// Sessions last 40 s, and a refused viewer returns after 2 s.
			offer := func(count int) {
				for _, node := range m.nodes {
					node.viewerCount -= node.viewerCount / 200
					m.join(node, max(0, count-node.viewerCount)/10)
					require.Less(t, node.measureLag(), partDuration)
				}
			}
			for count := 0; count < 15_000; count += 200 {
				m.run(Interval, func() { offer(count) })
			}
			m.run(30*time.Second, func() { offer(15_000) })
			for _, node := range m.nodes {
				assert.Greater(t, node.viewerCount, 9000)
				assert.Positive(t, node.refusedCount)
				assert.Zero(t, node.movedCount)
			}
			m.setViewerCounts(5000)
			m.run(5*time.Second, nil)
			m.requireNormal(t)
		})
	}
}

func TestSaturatedNodeWithoutNeighborsLowersRenditions(t *testing.T) {
	m := newModel(Limits{}, 10_000, "wa0")
	node := m.nodes[0]
	node.viewerCount = 14_000
	m.run(4*time.Second, nil)
	m.run(20*time.Second, func() {
		m.join(node, 10)
		require.Less(t, node.measureLag(), partDuration)
	})
	assert.Equal(t, 14_000, node.viewerCount, "present viewers come first")
	assert.Less(t, node.Reduction(), 0.8)
	node.viewerCount = 6000
	m.run(5*time.Second, nil)
	m.requireNormal(t)
}

func TestShortEgressLowersRenditionsBeforeItRedirects(t *testing.T) {
	m := newModel(Limits{EgressBitsPerSecond: 100e6}, 10_000, "wa0", "wb0")
	node := m.nodes[0]
	var renditions []int
	m.run(25*time.Second, func() {
		m.join(node, 2)
		if index := (Audience{Bitrates: testLadder}).selectRendition(node.MaxBitrate()); len(renditions) == 0 || index != renditions[len(renditions)-1] {
			renditions = append(renditions, index)
		}
		require.LessOrEqual(t, node.viewerCount*testLadder[renditions[len(renditions)-1]], int(100e6))
	})
	assert.Equal(t, []int{0, 1, 2}, renditions)
	assert.Zero(t, node.redirectCount)
	m.run(2*time.Second, func() { m.join(node, 2) })
	assert.Equal(t, 255, node.viewerCount)
	assert.Equal(t, 15, m.nodes[1].viewerCount)

	m.setViewerCounts(30)
	m.run(5*time.Second, nil)
	m.requireNormal(t)
}

func TestViewersWithSlowLastMilesLeaveEgressToTheOthers(t *testing.T) {
	controller := New(Limits{EgressBitsPerSecond: 100e6})
	controller.Update(0, Sample{ViewerCount: 120, Audiences: []Audience{{Bitrates: testLadder, ViewerCounts: []int{20, 0, 100}}}})
	assert.Equal(t, NoMaxBitrate, controller.MaxBitrate())
}

func TestCrowdLeavesAnotherRegionItsReserve(t *testing.T) {
	m := newModel(Limits{Viewers: 1000}, 100_000, "wa0", "wa1", "wb0", "ea0")
	distant := m.byName["ea0"]
	m.run(20*time.Second, func() { m.join(m.nodes[0], 100) })
	assert.Positive(t, m.nodes[0].refusedCount)
	assert.InDelta(t, 480, distant.viewerCount, 20)
	m.run(20*time.Second, func() {
		m.join(m.nodes[0], 100)
		m.join(distant, 5)
	})
	assert.Zero(t, distant.refusedCount)
}

func TestAudioOnlyRegionKeepsItsViewers(t *testing.T) {
	m := newModel(Limits{}, 10_000, "wa0", "wb0", "ea0")
	m.setViewerCounts(1000)
	first, second := m.nodes[0], m.nodes[1]
	// The sites notice the cap, and then its end, 1.5 s apart.
	for _, condition := range []Condition{AudioOnly, Healthy} {
		first.condition = condition
		m.run(1500*time.Millisecond, nil)
		second.condition = condition
		m.run(10*time.Second, func() { m.join(second, 5) })
	}
	assert.Zero(t, first.movedCount+second.movedCount+second.redirectCount+second.refusedCount)
}

func TestImpairedSiteSendsViewersToAHealthyOne(t *testing.T) {
	for condition, names := range map[Condition][]string{AudioOnly: {"wa0", "wb0"}, Late: {"wa0", "ea0"}} {
		m := newModel(Limits{}, 10_000, names...)
		m.setViewerCounts(1000)
		m.run(5*time.Second, nil)
		m.nodes[0].condition = condition
		m.run(5*time.Second, nil)
		assert.Equal(t, 2000, m.nodes[1].viewerCount, "condition %d", condition)
	}
}

func TestImpairedNodeOfAHealthySiteMovesViewersSlowly(t *testing.T) {
	m := newModel(Limits{}, 10_000, "wa0", "wa1", "wb0")
	m.setViewerCounts(4000)
	m.run(5*time.Second, nil)
	m.nodes[0].condition = Late
	m.run(2*time.Second, nil)
	assert.InDelta(t, 350, m.nodes[0].movedCount, 50)
}

func TestNodeWithoutVideoInAHealthySiteMovesItsViewersWithinFiveSeconds(t *testing.T) {
	m := newModel(Limits{}, 10_000, "wa0", "wa1", "wb0")
	m.setViewerCounts(4000)
	m.run(5*time.Second, nil)
	m.nodes[0].condition = AudioOnly
	m.run(5*time.Second, nil)
	assert.Equal(t, 4000, m.nodes[0].movedCount)
}

func TestLateNodeOfAHealthySiteMovesItsViewersWithinFiveSeconds(t *testing.T) {
	m := newModel(Limits{}, 10_000, "wa0", "wa1", "wb0")
	m.setViewerCounts(4000)
	m.run(5*time.Second, nil)
	m.nodes[0].condition = Late
	m.run(5*time.Second, nil)
	assert.Equal(t, 4000, m.nodes[0].movedCount)
}

func TestCommonFaultMovesNobody(t *testing.T) {
	m := newModel(Limits{}, 10_000, "wa0", "wa1", "wb0", "wc0", "wd0", "ea0")
	m.setViewerCounts(1000)
	m.run(5*time.Second, nil)
	for _, node := range m.nodes[:4] {
		node.condition = Late
	}
	m.run(10*time.Second, func() { m.join(m.nodes[0], 5) })
	assert.Zero(t, m.nodes[0].movedCount+m.nodes[0].redirectCount+m.nodes[0].refusedCount)

	var detector ImpairmentDetector
	m.nodes[0].condition = detector.Update(0, ShowCounts{Total: 4, Late: 3, Stalled: 3})
	m.run(time.Second, func() { m.join(m.nodes[0], 5) })
	assert.Equal(t, 25, m.nodes[0].refusedCount, "a node with nothing to play refuses")
	assert.Zero(t, m.nodes[0].movedCount+m.nodes[0].redirectCount)
}

func TestNodeThatCannotServeRedirectsWithoutAnOffer(t *testing.T) {
	for condition, expected := range map[Condition]Decision{Isolated: {ReasonUnhealthy, "wb0"}, Draining: {ReasonDraining, "wa1"}} {
		node := newModel(Limits{}, 1, "wa0", "wa1", "wb0", "ea0").nodes[0]
		node.SetCondition(condition)
		node.SetUnreachable(0, "wb0")
		assert.Equal(t, expected, node.DecideJoin(0, 0))
		assert.Equal(t, Decision{Reason: expected.Reason}, node.DecideJoin(0, MaxRedirects))
	}
}

func TestFullNodeRefusesRatherThanRedirectToAnUnreachableOne(t *testing.T) {
	node := newModel(Limits{Viewers: 1}, 1, "wa0", "wb0").nodes[0]
	node.Update(0, Sample{ViewerCount: 1})
	node.SetUnreachable(0, "wb0")
	assert.Equal(t, Decision{Reason: ReasonFull}, node.DecideJoin(0, 0))
}

func TestEveryStateIsNormalSoonAfterRandomFaults(t *testing.T) {
	for seed := range uint64(50) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			m := newModel(Limits{EgressBitsPerSecond: 2e9, HasCPULimit: seed%2 == 0}, 1000, "wa0", "wa1", "wb0", "ea0", "eb0")
			for range 20 {
				node := m.nodes[random.IntN(len(m.nodes))]
				node.speed, node.condition = node.cores/float64(1+random.IntN(4)), Condition(random.IntN(int(Draining)+1))
				m.run(time.Duration(random.IntN(20))*Interval, func() { m.join(m.nodes[random.IntN(len(m.nodes))], random.IntN(100)) })
			}
			for _, node := range m.nodes {
				node.speed, node.condition, node.viewerCount, node.arrivals = node.cores, Healthy, 500, [3]int{}
			}
			m.run(5*time.Second, nil)
			m.requireNormal(t)
		})
	}
}

func TestGuestsDoNotDisplaceANodesOwnViewers(t *testing.T) {
	knownbug.ExpectFailure(t, "LIVE-7", func(t *testing.T) {
		m := newModel(Limits{Viewers: 1000}, 100_000, "wa0", "ea0")
		m.run(10*time.Second, func() { m.join(m.nodes[0], 100) })
		m.run(10*time.Second, func() { m.join(m.nodes[1], 15) })
		assert.Zero(t, m.nodes[1].refusedCount)
	})
}

func TestLateNodeOfAHealthySiteCausesNoCascade(t *testing.T) {
	m := newModel(Limits{}, 20_000, "wa0", "wa1", "wa2", "wa3", "wa4", "wb0", "wb1", "wc0", "wc1")
	m.setViewerCounts(4000)
	m.run(5*time.Second, nil)
	m.nodes[0].viewerCount = 6500
	// Every node has a bottleneck at 4,600 viewers that its offers do not show, and notices a change after 1 s.
	history := map[*modelNode][]int{}
	updateConditions := func() {
		for _, node := range m.nodes {
			history[node], node.condition = append(history[node], node.viewerCount), Healthy
			if history[node][max(0, len(history[node])-5)] > 4600 {
				node.condition = Late
			}
		}
	}
	m.run(10*time.Second, updateConditions)
	m.run(30*time.Second, func() {
		updateConditions()
		for _, node := range m.nodes {
			require.Equal(t, Healthy, node.condition, "%s at %s", node.name, m.now)
		}
	})
}

func TestViewersOfALostSiteSpreadBeyondTheNearestOne(t *testing.T) {
	for name, limits := range map[string]Limits{"shared processors": {}, "stated viewers": {Viewers: 8000}} {
		t.Run(name, func(t *testing.T) {
			m := newModel(limits, 10_000, "wa0", "wb0", "wc0")
			nearest := m.nodes[0]
			nearest.cores = 30_000
			m.setViewerCounts(4000)
			m.run(5*time.Second, nil)
			nearest.viewerCount = 9500 // Viewers that fail over pass no admission.
			m.run(5*time.Second, nil)
			limit := cmp.Or(limits.Viewers, int(contendedUtilization*nearest.speed))
			assert.LessOrEqual(t, nearest.viewerCount, limit)
			assert.Greater(t, nearest.viewerCount, limit*9/10)
		})
	}
}

func TestJoinsOfALostSiteDoNotSaturateTheNearestMachines(t *testing.T) {
	m := newModel(Limits{}, 30_000, "wa0", "wa1", "wb0", "wc0")
	for _, node := range m.nodes {
		node.viewerCount, node.machineCapacity = 5400, 10_000
	}
	m.run(30*time.Second, func() {
		m.join(m.nodes[0], 30)
		m.join(m.nodes[1], 30)
	})
	for _, node := range m.nodes {
		assert.Less(t, node.viewerCount, 9000, node.name)
		assert.Zero(t, node.refusedCount, node.name)
	}
}

func TestBusyMachineRedirectsNoJoinToItself(t *testing.T) {
	node := newModel(Limits{}, 10_000, "wa0", "wb0").nodes[0]
	for range 30 {
		node.Update(0, Sample{ViewerCount: 1000, LoopUtilization: 0.1, Machine: Machine{ID: "shared", Utilization: 1}})
	}
	node.SetOffer(0, "wb0", Offer{ViewerCount: 1000, IsOpen: true, Machine: Machine{ID: "shared", Utilization: 0.1}})
	assert.Equal(t, Decision{}, node.DecideJoin(0, 0))
}

func TestExcessViewersAreMovedOnceWhileAViewerSampleStillCountsThem(t *testing.T) {
	node := newModel(Limits{Viewers: 40}, 10_000, "wa0", "wb0").nodes[0]
	counts := []int{100}
	for step := range 100 {
		now, count := time.Duration(step)*Interval, counts[step]
		node.Update(now, Sample{ViewerCount: counts[max(0, step-12)], LoopUtilization: 0.1})
		node.SetOffer(now, "wb0", Offer{ViewerCount: 1000})
		for _, found := node.TakeMove(); found; _, found = node.TakeMove() {
			count--
		}
		counts = append(counts, count)
	}
	assert.Equal(t, 40, counts[100])
}

func TestStreamingViewersGetLongerChunksBeforeAnyoneIsRefused(t *testing.T) {
	for _, joinCount := range []int{5, 40} {
		m := newModel(Limits{}, 1000, "wa0")
		node := m.nodes[0]
		node.isStreaming, node.viewerCount = true, 300
		m.run(5*time.Second, nil)
		require.Zero(t, node.WriteInterval(), "single frames at two thirds of the CPU time")

		m.run(30*time.Second, func() { m.join(node, min(joinCount, 600-node.viewerCount)) })
		require.Zero(t, node.refusedCount)
		require.Greater(t, node.WriteInterval(), 2*frameInterval)
		require.Less(t, node.WriteInterval(), MaxWriteInterval)
		require.Less(t, node.measureDemand(), 0.9)

		for node.refusedCount == 0 {
			m.run(Interval, func() { m.join(node, joinCount) })
		}
		require.Equal(t, MaxWriteInterval, node.WriteInterval())
		require.Greater(t, node.viewerCount, 900)

		node.viewerCount = 200
		m.run(8*time.Second, nil)
		require.Zero(t, node.WriteInterval())
		m.requireNormal(t)
	}
}

func TestLightlyLoadedNodeStreamsOnABusyMachine(t *testing.T) {
	for _, limits := range []Limits{{}, {HasCPULimit: true}} {
		node := New(limits)
		for step := range 50 {
			node.Update(time.Duration(step)*Interval, Sample{
				ViewerCount: 400, StreamingViewerCount: 400, LoopUtilization: 0.2, CPUUtilization: 0.25, Machine: Machine{ID: "shared", Utilization: 0.9},
			})
		}
		require.Zero(t, node.WriteInterval(), "%+v", limits)
	}
}

func TestRecommendationsKeepASlowMachineFromRedirecting(t *testing.T) {
	m := newModel(Limits{}, 100_000, "wa0", "wa1", "wa2")
	for _, node := range m.nodes {
		node.machineCapacity = 15_000
	}
	m.nodes[0].machineCapacity = 5000
	// Each node is asked by 7,500 viewers. Every second one watches a rare channel.
	m.run(50*time.Second, func() {
		for index := range 30 {
			for _, asked := range m.nodes {
				owner, isRare := m.nodes[index%3], index%2 == 0
				preferred := ""
				if isRare && owner != asked {
					preferred = owner.name
				}
				m.join(m.byName[cmp.Or(asked.Recommend(m.now, preferred, isRare), asked.name)], 1)
			}
		}
	})
	for _, node := range m.nodes {
		assert.Less(t, float64(node.viewerCount)/node.machineCapacity, 0.8, node.name)
		assert.Zero(t, node.redirectCount, node.name)
	}
	assert.Equal(t, "wa1", m.byName["wa2"].Recommend(m.now, "wa1", true), "an owner that is not busy keeps its channel")
}

func TestViewersBeyondTheEgressCapacityAreMoved(t *testing.T) {
	m := newModel(Limits{EgressBitsPerSecond: 100e6}, 10_000, "wa0", "wb0")
	m.nodes[0].viewerCount = 400
	m.run(20*time.Second, nil)
	require.LessOrEqual(t, m.nodes[0].viewerCount*testLadder[len(testLadder)-1], int(100e6))
}
