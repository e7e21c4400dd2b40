package edge

import (
	"context"
	"math"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/sobel-market/livedge/internal/cluster"
	"github.com/sobel-market/livedge/internal/httpserver"
	"github.com/sobel-market/livedge/internal/protocol/push"
	"github.com/sobel-market/livedge/internal/transport"
)

const (
	// methodGetVacancy returns a node's vacancy to a neighbor that has joins to redirect.
	methodGetVacancy = "edge.get_vacancy"
	vacancyInterval  = 500 * time.Millisecond
	// vacancyShare divides a neighbor's vacancy, which other nodes use too.
	vacancyShare = 2
	// unknownVacancy is assumed of a neighbor that has not answered, for one vacancyInterval.
	unknownVacancy = 500
	// unlimitedVacancy is that of a node with no stated capacity.
	unlimitedVacancy = 1 << 20
	// surveyUtilization is the load from which a node keeps its neighbors' vacancies current.
	surveyUtilization = 0.7
	// surveyPeriod is how long after a join a node expects more.
	surveyPeriod = 5 * time.Second
	// maxResourceUtilization is the share of CPU or egress at which a node is full.
	maxResourceUtilization = 0.95

	maxRedirects       = 2
	redirectsParameter = "redirects"
)

// admission decides where new viewers join. It never affects a viewer that has joined.
type admission struct {
	service      *Service
	neighborhood atomic.Pointer[neighborhood]
	lastJoin     lastUse
	steering     steeringLimiter

	mutex sync.Mutex // guards tiers and their targets
	tiers [][]*redirectTarget
}

// redirectTarget is a neighbor and the number of joins that it may still be sent.
type redirectTarget struct {
	node        cluster.Node
	quota       int
	hasAnswered bool
}

func newAdmission(service *Service) *admission {
	a := &admission{service: service}
	transport.Serve(service.env.Transport, methodGetVacancy, func(context.Context, string, struct{}) (int, error) {
		if health := service.health.Load(); health.isUnhealthy() || health.isDraining {
			return 0, nil
		}
		viewerCount, utilization := a.measureLoad()
		if capacity := service.env.Self.Capacity.Viewers; capacity > 0 && viewerCount == 0 {
			return capacity, nil
		}
		if utilization == 0 || viewerCount == 0 {
			return unlimitedVacancy, nil
		}
		return int(min(unlimitedVacancy, math.Round(float64(viewerCount)*max(0, 1/utilization-1)))), nil
	})
	return a
}

// measureLoad returns the number of viewers and the used share of the scarcest
// stated capacity. The node is full at 1, which saturation also implies.
func (a *admission) measureLoad() (viewerCount int, utilization float64) {
	census, capacity := a.service.census.Load(), a.service.env.Self.Capacity
	viewerCount = int(a.service.pushViewers.Load()) + census.hlsViewers
	if capacity.Viewers > 0 {
		utilization = float64(viewerCount) / float64(capacity.Viewers)
	}
	if counted := census.pushViewers + census.hlsViewers; capacity.EgressBitsPerSecond > 0 && counted > 0 {
		egress := float64(census.egressBitsPerSecond) * float64(viewerCount) / float64(counted)
		utilization = max(utilization, egress/float64(capacity.EgressBitsPerSecond)/maxResourceUtilization)
	}
	if capacity.CPUCores > 0 {
		utilization = max(utilization, float64(a.service.cpuMillicores.Load())/1000/capacity.CPUCores/maxResourceUtilization)
	}
	if a.service.saturation.isSaturated.Load() {
		utilization = max(utilization, 1)
	}
	return viewerCount, utilization
}

func (a *admission) loadNeighborhood() *neighborhood {
	current, members := a.neighborhood.Load(), a.service.env.Directory.Members()
	if current == nil || current.members != members {
		current = newNeighborhood(members, a.service.env.Self)
		a.neighborhood.Store(current)
	}
	return current
}

func (a *admission) hasNeighbors() bool {
	n := a.loadNeighborhood()
	return len(n.siblings)+len(n.regionSites)+len(n.distantSites) > 0
}

// listAlternates draws one viewer's alternates, so a lost node's viewers spread out.
func (a *admission) listAlternates() []cluster.Node {
	return a.loadNeighborhood().listAlternates(rand.IntN)
}

// listStableAlternates returns the same alternates for every viewer of channel.
func (a *admission) listStableAlternates(channel string) []cluster.Node {
	hash := xxhash.Sum64String(channel + "/" + a.service.env.Self.Name)
	return a.loadNeighborhood().listAlternates(rand.New(rand.NewPCG(hash, 0)).IntN)
}

// checkJoin returns the redirect or refusal of a request for an entry point, or nil.
func (a *admission) checkJoin(request *httpserver.Request, channel string) *failure {
	if _, isReconnect := findParameter(request.Query, "from"); isReconnect {
		return nil
	}
	a.lastJoin.renew(a.service.now())
	digits, _ := findParameter(request.Query, redirectsParameter)
	redirectCount, _ := parseNumber(digits, 10)
	health := a.service.health.Load()
	_, utilization := a.measureLoad()
	reason, mustLeave := "", true
	switch {
	case health.isDraining:
		reason = "draining"
	case health.isIsolated:
		reason = "unhealthy"
	case utilization >= 1:
		reason = "full"
	case health.isImpaired:
		// Late or audio-only media is better than none.
		reason, mustLeave = "unhealthy", false
	}
	if reason != "" && redirectCount < maxRedirects {
		if node, found := a.takeRedirectTarget(mustLeave); found {
			return a.newRedirect(request, node, reason, redirectCount)
		}
	}
	if reason != "" && mustLeave {
		a.service.metrics.joins.WithLabelValues("refused").Inc()
		// The jitter keeps refused viewers from returning together.
		return newFailure(http.StatusServiceUnavailable, "the edge admits no new viewer: it is "+reason,
			httpserver.NewField(push.HeaderRefusal, reason), httpserver.NewField("Retry-After", strconv.Itoa(1+rand.IntN(2))))
	}
	if _, isSteerable := findParameter(request.Query, "steer"); isSteerable && redirectCount == 0 {
		if node, found := a.findSteeringTarget(channel); found {
			return a.newRedirect(request, node, "steered", redirectCount)
		}
	}
	a.service.metrics.joins.WithLabelValues("admitted").Inc()
	return nil
}

func (a *admission) newRedirect(request *httpserver.Request, node cluster.Node, reason string, redirectCount uint64) *failure {
	a.service.metrics.joins.WithLabelValues("redirected").Inc()
	query, _ := url.ParseQuery(string(request.Query)) // The valid parameters are kept.
	query.Set(redirectsParameter, strconv.FormatUint(redirectCount+1, 10))
	location := selectURL(node, request.IsTLS) + string(request.Path) + "?" + query.Encode()
	return newFailure(http.StatusTemporaryRedirect, "join at site "+node.Site,
		httpserver.NewField("Location", location), httpserver.NewField(push.HeaderRefusal, reason))
}

// takeRedirectTarget draws a neighbor of the nearest tier that has quota, weighted
// by quota. With allowsUnknown, neighbors that have not answered are the last resort.
func (a *admission) takeRedirectTarget(allowsUnknown bool) (cluster.Node, bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.tiers == nil {
		a.tiers = a.newTiers()
	}
	for _, hasAnswered := range []bool{true, !allowsUnknown} {
		for _, tier := range a.tiers {
			var selected *redirectTarget
			total := 0
			for _, target := range tier {
				if target.hasAnswered == hasAnswered && target.quota > 0 {
					if total += target.quota; rand.IntN(total) < target.quota {
						selected = target
					}
				}
			}
			if selected != nil {
				selected.quota--
				return selected.node, true
			}
		}
	}
	return cluster.Node{}, false
}

// newTiers returns targets of unknown vacancy. A cut-off node leaves out its
// siblings, which share its links.
func (a *admission) newTiers() [][]*redirectTarget {
	nodeTiers := a.loadNeighborhood().listRedirectTiers(a.service.env.Self.Name)
	tiers := make([][]*redirectTarget, len(nodeTiers))
	for rank, nodes := range nodeTiers {
		for _, node := range nodes {
			target := &redirectTarget{node: node, quota: unknownVacancy}
			if node.Capacity.Viewers > 0 {
				target.quota = min(unknownVacancy, 1+node.Capacity.Viewers/10)
			}
			if rank == 0 && a.service.health.Load().isIsolated {
				target.quota = 0
			}
			tiers[rank] = append(tiers[rank], target)
		}
	}
	return tiers
}

// surveyNeighbors renews the quotas while the node may have to redirect. Any
// other node asks nobody, so a cluster that is starting opens no links for this.
func (a *admission) surveyNeighbors(ctx context.Context) {
	var tiers [][]*redirectTarget
	health := a.service.health.Load()
	_, utilization := a.measureLoad()
	if !a.lastJoin.isIdle(a.service.now(), surveyPeriod) && (utilization >= surveyUtilization || health.isUnhealthy() || health.isDraining) {
		tiers = a.newTiers()
	}
	ctx, cancel := context.WithTimeout(ctx, vacancyInterval)
	defer cancel()
	var calls sync.WaitGroup
	for _, target := range slices.Concat(tiers...) {
		calls.Go(func() {
			if vacancy, err := transport.Call[struct{}, int](ctx, a.service.env.Transport, target.node.Name, methodGetVacancy, struct{}{}); err == nil {
				target.quota, target.hasAnswered = (vacancy+vacancyShare-1)/vacancyShare, true
			}
		})
	}
	calls.Wait()
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.tiers = tiers
}
