package edge

import (
	"cmp"
	"context"
	"math"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sobel-market/livedge/internal/control/auth"
	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/delivery/admission"
	"github.com/sobel-market/livedge/internal/delivery/httpserver"
	"github.com/sobel-market/livedge/internal/network/transport"
	"github.com/sobel-market/livedge/internal/protocol/push"
	"github.com/sobel-market/livedge/internal/system/periodic"
	"github.com/sobel-market/livedge/internal/system/threads"
)

const (
	// methodGetOffer returns an admission.Offer to a neighbor that may have viewers to send.
	methodGetOffer = "edge.get_offer"
	offerTimeout   = time.Second

	// idleMachineInterval separates the readings of /proc/stat on a node without viewers. One costs more than all else in a sample.
	idleMachineInterval = 2 * time.Second

	redirectsParameter = "redirects"
	// minRetrySeconds, or one more, is the Retry-After of a refusal.
	minRetrySeconds = 2
)

// admitter connects the node's admission.Controller to its measurements, its
// neighbors and its requests.
type admitter struct {
	service              *Service
	neighborhood         atomic.Pointer[admission.Neighborhood]
	steering, ownerJoins steeringLimiter
	lag                  httpserver.LagMonitor
	readLinkLag          func() time.Duration
	readCPUTime          func() time.Duration
	readMachine          func() admission.Machine
	origin               time.Time
	// machine is the last result of readMachine, which a node without viewers uses until machineExpiry. Only update uses them.
	machine       admission.Machine
	machineExpiry time.Duration
	// hasMoves, maxBitrate and reduction, in float64 bits, copy the controller's state, so that responses read it without the mutex.
	hasMoves   atomic.Bool
	maxBitrate atomic.Int64
	reduction  atomic.Uint64
	// writeInterval, in nanoseconds, does the same.
	writeInterval atomic.Int64

	mutex      sync.Mutex // guards the fields below
	controller *admission.Controller
	// polled has the neighbors whose answer is outstanding.
	polled map[string]bool
	// The last sample was taken at sampleTime, when the process had used cpuTime.
	sampleTime, cpuTime time.Duration
}

func newAdmitter(service *Service) *admitter {
	a := &admitter{
		service: service, readLinkLag: service.env.Transport.GetLag, readCPUTime: threads.ReadCPUTime, origin: time.Now(), polled: map[string]bool{},
		controller: admission.New(newLimits(service.env.Self.Capacity)), readMachine: new(machineMeter).measure,
	}
	a.maxBitrate.Store(admission.NoMaxBitrate)
	transport.Serve(service.env.Transport, methodGetOffer, func(_ context.Context, from string, request admission.Request) (admission.Offer, error) {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		return a.controller.MakeOffer(a.readClock(), from, request), nil
	})
	return a
}

func newLimits(capacity cluster.Capacity) admission.Limits {
	return admission.Limits{Viewers: capacity.Viewers, EgressBitsPerSecond: capacity.EgressBitsPerSecond, HasCPULimit: capacity.CPUCores > 0}
}

func (a *admitter) readClock() time.Duration { return time.Since(a.origin) }

// run samples the node's load, and polls its neighbors, until ctx ends.
func (a *admitter) run(ctx context.Context) {
	var polls sync.WaitGroup
	defer polls.Wait()
	periodic.Run(ctx, admission.Interval, func() {
		a.update(a.lag.TakeLag())
		a.startPolls(ctx, &polls)
	})
}

// update passes a sample with the event loops' lag to the controller.
func (a *admitter) update(lag httpserver.Lag) {
	s := a.service
	sessionCount := s.sampleSessionJoins()
	sample := admission.Sample{ViewerCount: s.CountViewers() + s.countPendingJoins(sessionCount), StreamingViewerCount: s.countStreamingViewers()}
	if sample.ViewerCount > 0 || a.readClock() >= a.machineExpiry {
		a.machine, a.machineExpiry = a.readMachine(), a.readClock()+idleMachineInterval
	}
	sample.Machine, sample.Starvation, sample.SiteDelay = a.machine, s.env.Transport.GetStarvation(), s.env.Transport.GetSiteDelay()
	a.loadNeighborhood()
	self := s.getSelf()
	if self.Capacity.EgressBitsPerSecond > 0 {
		sample.Audiences = s.listAudiences()
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	now, cpuTime := a.readClock(), a.readCPUTime()
	elapsed := max(now-a.sampleTime, admission.Interval/2)
	// A process that is not running has no pass to time, but its timer is late.
	sample.Lag = max(lag.LongestPass, a.readLinkLag(), elapsed-admission.Interval)
	// The loops share fewer threads than the process may use, and are not full before it has them all.
	sample.LoopUtilization = threads.ReportUtilization(float64(lag.BusyTime) / float64(elapsed))
	sample.CPUUtilization = float64(cpuTime-a.cpuTime) / float64(elapsed) / cmp.Or(self.Capacity.CPUCores, float64(threads.GetLimit()))
	a.sampleTime, a.cpuTime = now, cpuTime
	a.controller.SetLimits(newLimits(self.Capacity))
	a.controller.Update(now, sample)

	a.hasMoves.Store(a.controller.MoveCount() > 0)
	a.writeInterval.Store(int64(a.controller.WriteInterval()))
	a.reduction.Store(math.Float64bits(a.controller.Reduction()))
	if maxBitrate := int64(a.controller.MaxBitrate()); a.maxBitrate.Swap(maxBitrate) != maxBitrate {
		s.env.Logger.Info("highest offered bitrate changed", "bits_per_second", maxBitrate, "viewers", sample.ViewerCount)
	}
	s.metrics.observeAdmission(a.controller)
}

func (a *admitter) getWriteInterval() time.Duration { return time.Duration(a.writeInterval.Load()) }

func (a *admitter) allowsChunks() bool { return a.getWriteInterval() < admission.MaxWriteInterval }

func (a *admitter) setCondition(condition admission.Condition) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.controller.SetCondition(condition)
}

// startPolls asks the neighbors that the controller names for their offers.
func (a *admitter) startPolls(ctx context.Context, polls *sync.WaitGroup) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	request, names := a.controller.PlanPoll(a.readClock())
	for _, name := range names {
		if !a.polled[name] {
			a.polled[name] = true
			polls.Go(func() { a.pollNeighbor(ctx, name, request) })
		}
	}
}

func (a *admitter) pollNeighbor(ctx context.Context, name string, request admission.Request) {
	ctx, cancel := context.WithTimeout(ctx, offerTimeout)
	defer cancel()
	offer, err := transport.Call[admission.Request, admission.Offer](ctx, a.service.env.Transport, name, methodGetOffer, request)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if delete(a.polled, name); err == nil {
		a.controller.SetOffer(a.readClock(), name, offer)
	} else {
		a.controller.SetUnreachable(a.readClock(), name)
	}
}

// checkJoin returns the redirect or refusal of a new join, or nil.
// A redirect has token in its query, unless that is empty.
func (a *admitter) checkJoin(request *httpserver.Request, channel, token string) *failure {
	digits, _ := findParameter(request.Query, redirectsParameter)
	redirectCount, _ := parseNumber(digits, 10)
	redirectCount = min(redirectCount, admission.MaxRedirects)
	members, bitrate := a.loadNeighborhood().Members, a.service.findLowestBitrate(channel)
	a.mutex.Lock()
	a.controller.ExpectBitrate(bitrate)
	decision := a.controller.DecideJoin(a.readClock(), int(redirectCount))
	a.mutex.Unlock()
	if target, found := members.FindNode(decision.Target); found {
		return a.newRedirect(request, token, target, string(decision.Reason), redirectCount)
	}
	if decision.Reason != "" {
		a.service.metrics.joins.WithLabelValues("refused").Inc()
		// The jitter keeps refused viewers from returning together.
		return newFailure(http.StatusServiceUnavailable, "the edge admits no new viewer: it is "+string(decision.Reason),
			httpserver.NewField(push.HeaderRefusal, string(decision.Reason)),
			httpserver.NewField("Retry-After", strconv.Itoa(minRetrySeconds+rand.IntN(2))))
	}
	if _, isSteerable := findParameter(request.Query, "steer"); isSteerable && redirectCount == 0 {
		if node, found := a.findSteeringTarget(channel); found {
			return a.newRedirect(request, token, node, "steered", redirectCount)
		}
		if node := a.selectSiteNode(channel); selectURL(node, true) != selectURL(a.service.getSelf(), true) {
			return a.newRedirect(request, token, node, "steered", redirectCount)
		}
	}
	a.service.metrics.joins.WithLabelValues("admitted").Inc()
	return nil
}

func (a *admitter) newRedirect(request *httpserver.Request, token string, node cluster.Node, reason string, redirectCount uint64) *failure {
	a.service.metrics.joins.WithLabelValues("redirected").Inc()
	query, _ := url.ParseQuery(string(request.Query)) // The valid parameters are kept.
	query.Set(redirectsParameter, strconv.FormatUint(redirectCount+1, 10))
	if token != "" {
		query.Set(auth.TokenParameter, token)
	}
	location := selectURL(node, usesTLS(request)) + string(request.Path) + "?" + query.Encode()
	return newFailure(http.StatusTemporaryRedirect, "join at site "+node.Site,
		httpserver.NewField("Location", location), httpserver.NewField(push.HeaderRefusal, reason))
}

// takeMove reports whether the viewer of one response should continue at another
// node, and at which. A draining node may have none to suggest.
func (a *admitter) takeMove(isDraining bool) (target cluster.Node, isMoving bool) {
	if !isDraining && !a.hasMoves.Load() {
		return target, false
	}
	if isDraining {
		if alternates := a.listAlternates(); len(alternates) > 0 {
			target = alternates[0]
		}
		return target, true
	}
	a.mutex.Lock()
	name, _ := a.controller.TakeMove()
	a.hasMoves.Store(a.controller.MoveCount() > 0)
	a.mutex.Unlock()
	if target, isMoving = a.service.env.Directory.Members().FindNode(name); isMoving {
		a.service.metrics.moves.Inc()
	}
	return target, isMoving
}
