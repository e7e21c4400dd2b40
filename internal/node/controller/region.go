package controller

import (
	"context"
	"encoding/json"
	"maps"
	"sync"
	"time"

	"github.com/sobel-market/livedge/internal/control/placement"
	"github.com/sobel-market/livedge/internal/control/plan"
	"github.com/sobel-market/livedge/internal/network/transport"
	"github.com/sobel-market/livedge/internal/node/planclient"
	"github.com/sobel-market/livedge/internal/node/service"
)

const (
	// nodeTimeout is how long a node counts as this controller's after a report.
	nodeTimeout = 3 * time.Second
	// inheritTimeout limits the request for a node's plan.
	inheritTimeout = 2 * time.Second
	// wholePlanInterval limits how often one node is sent the whole plan.
	wholePlanInterval = 3 * time.Second
	// maxMoveCount and maxHistoryLength bound what the API can show.
	maxMoveCount     = 20000
	maxHistoryLength = 300
)

type encodedReport struct {
	node    string
	payload []byte
}

// traffic counts the bytes that edge sites received.
type traffic struct{ backhaulBytes, moveBytes int64 }

func (t *traffic) addReport(report *plan.Report) {
	for _, channel := range report.Channels {
		t.backhaulBytes += max(channel.BackhaulBytes, 0)
		t.moveBytes += max(channel.MoveBytes, 0)
	}
}

// follower is a node that reports to this controller.
type follower struct {
	report     *plan.Report
	reportedAt time.Time
	// wholePlanSentAt is when the node was last sent the whole plan.
	wholePlanSentAt time.Time
}

// region is the control loop of one region.
type region struct {
	env      *service.Environment
	metrics  *metrics
	timeline *timeline
	observer *observer
	name     string
	reports  chan encodedReport
	// spareReport is a replaced report, whose memory the next one reuses.
	spareReport *plan.Report
	// published is the last plan that was sent, and previousVersion the one before.
	published       *plan.Plan
	previousVersion uint64

	mutex     sync.Mutex // guards the fields below, which only run writes
	followers map[string]*follower
	// planner is nil until the region's plan is inherited and a round has run.
	planner    *placement.Planner
	lastRound  placement.RoundResult
	roundStart time.Time
	roundTime  time.Duration
	// traffic is cumulative, and recordedTraffic its value in the metrics.
	traffic, recordedTraffic traffic
	moves                    []placement.Move
	history                  []DelaySample
}

func newRegion(env *service.Environment, metrics *metrics, timeline *timeline, name string) *region {
	return &region{
		env: env, metrics: metrics, timeline: timeline, observer: newObserver(), name: name, reports: make(chan encodedReport, reportQueueLength),
		followers: map[string]*follower{}, spareReport: &plan.Report{},
	}
}

// run plans until ctx ends or no node reports any more.
func (r *region) run(ctx context.Context) {
	r.env.Logger.Info("controller is active", "for_region", r.name)
	defer r.env.Logger.Info("controller is no longer active", "for_region", r.name)
	ticker := time.NewTicker(placement.RoundInterval)
	defer ticker.Stop()
	previousTick := time.Now()
	for {
		select {
		case <-ctx.Done():
			return
		case received := <-r.reports:
			r.storeReport(received)
		case <-ticker.C:
			// After a pause, another controller may have changed the plan.
			if time.Since(previousTick) > nodeTimeout+inheritTimeout || !r.runRound(ctx) {
				return
			}
			previousTick = time.Now()
		}
	}
}

func (r *region) storeReport(received encodedReport) {
	report := r.spareReport
	if err := report.Decode(received.payload); err != nil {
		r.env.Logger.Warn("ignoring a report", "from", received.node, "error", err)
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.traffic.addReport(report)
	sender := r.followers[received.node]
	if sender == nil {
		sender = &follower{report: &plan.Report{}}
		r.followers[received.node] = sender
	}
	r.spareReport, sender.report, sender.reportedAt = sender.report, report, time.Now()
}

// runRound reports whether the region still has followers. The planner gets the
// node's monotonic clock, which a step of cluster time does not disturb.
func (r *region) runRound(ctx context.Context) bool {
	r.mutex.Lock()
	maps.DeleteFunc(r.followers, func(_ string, node *follower) bool { return time.Since(node.reportedAt) > nodeTimeout })
	r.mutex.Unlock()
	if len(r.followers) == 0 {
		return false
	}
	planner := r.planner
	if planner == nil {
		var err error
		if planner, err = r.inheritPlan(ctx); err != nil {
			r.env.Logger.Warn("cannot inherit the plan yet", "for_region", r.name, "error", err)
			return true
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for name, node := range r.followers {
		planner.Observe(node.reportedAt, name, node.report)
	}
	now := time.Now()
	r.planner, r.lastRound = planner, planner.RunRound(now, readInputs(r.env))
	r.roundStart, r.roundTime = now, time.Since(now)
	r.publish(r.lastRound.Plan)

	status := planner.DescribeRegion()
	r.metrics.recordRound(r, status)
	r.timeline.add(r.env.Transport.Now(), r.name, r.observer.observeRound(r, status))
	r.moves = appendBounded(r.moves, maxMoveCount, r.lastRound.Moves...)
	r.history = appendBounded(r.history, maxHistoryLength, summarizeDelay(now, status))
	return true
}

// inheritPlan returns a planner that starts from the newest plan that a follower holds.
func (r *region) inheritPlan(ctx context.Context) (*placement.Planner, error) {
	var holder string
	var version uint64
	for name, node := range r.followers {
		if node.report.PlanVersion > version {
			holder, version = name, node.report.PlanVersion
		}
	}
	r.published = &plan.Plan{}
	if holder != "" {
		ctx, cancel := context.WithTimeout(ctx, inheritTimeout)
		defer cancel()
		inherited, err := transport.Call[struct{}, plan.Plan](ctx, r.env.Transport, holder, planclient.MethodGetPlan, struct{}{})
		if err == nil {
			err = inherited.Validate()
		}
		if err != nil {
			return nil, err
		}
		r.published = &inherited
	}
	return placement.NewPlanner(time.Now(), r.name, r.published, r.env.Config.Testing)
}

// publish sends the changes to next, or all of it to a follower that holds
// neither the last plan nor the one before, whose update may be on its way.
func (r *region) publish(next *plan.Plan) {
	whole := sync.OnceValue(plan.Update{Plan: *next}.Encode)
	changes := sync.OnceValue(func() []byte { return plan.Diff(r.published, next).Encode() })
	for name, node := range r.followers {
		message := transport.Message{Kind: planclient.KindUpdate, Class: transport.Control}
		held := node.report.PlanVersion
		switch isCurrent := held == r.published.Version || held == r.previousVersion && held != 0; {
		case !isCurrent && time.Since(node.wholePlanSentAt) > wholePlanInterval:
			message.Payload, node.wholePlanSentAt = whole(), time.Now()
		case next != r.published:
			message.Payload = changes()
		default:
			continue
		}
		r.env.Transport.Send(name, message)
	}
	r.published, r.previousVersion = next, r.published.Version
}

// encodeProblem returns the solver's last input as JSON, or nil before the first round.
func (r *region) encodeProblem() []byte {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.planner == nil {
		return nil
	}
	content, _ := json.Marshal(r.planner.Decision().Problem) // Every number in it is finite.
	return content
}

// appendBounded appends elements and keeps the last limit.
func appendBounded[T any](list []T, limit int, elements ...T) []T {
	list = append(list, elements...)
	return list[max(len(list)-limit, 0):]
}
