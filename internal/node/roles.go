package node

import (
	"github.com/sobel-market/livedge/internal/control/api"
	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/placement"
	"github.com/sobel-market/livedge/internal/node/controller"
	"github.com/sobel-market/livedge/internal/node/directory"
	"github.com/sobel-market/livedge/internal/node/edge"
	"github.com/sobel-market/livedge/internal/node/feed"
	"github.com/sobel-market/livedge/internal/node/health"
	"github.com/sobel-market/livedge/internal/node/ingest"
	"github.com/sobel-market/livedge/internal/node/planclient"
	"github.com/sobel-market/livedge/internal/node/registry"
	"github.com/sobel-market/livedge/internal/node/relay"
	"github.com/sobel-market/livedge/internal/node/replica"
	"github.com/sobel-market/livedge/internal/node/shows"
	"github.com/sobel-market/livedge/internal/node/transcoders"
)

func (n *node) addRoleServices() error {
	if n.env.Self.Role == cluster.RoleRegistry {
		return n.addRegistryServices()
	}
	// The directory comes first, because it loads a regional node's saved channels.
	if err := n.addDirectory(nil); err != nil {
		return err
	}
	switch n.env.Self.Role {
	case cluster.RoleEdge:
		return n.addEdgeServices()
	case cluster.RoleRegional:
		return n.addRegionalServices()
	default:
		return n.addControllerServices()
	}
}

func (n *node) addDirectory(checkRegistry func() error) error {
	follower, err := directory.New(n.env, checkRegistry)
	if err != nil {
		return err
	}
	n.services = append(n.services, follower.Run)
	return nil
}

func (n *node) addAPI() error {
	server, err := api.New(n.env, registry.NewClient(n.env))
	if err != nil {
		return err
	}
	n.services = append(n.services, server.Run)
	if n.env.Self.Role == cluster.RoleRegistry {
		n.services = append(n.services, server.NewRevocationRecorder(), server.CompleteDeletions)
	}
	return nil
}

func (n *node) addRegistryServices() error {
	member, err := registry.New(n.env)
	if err != nil {
		return err
	}
	n.services, n.admin.isRegistryLeader = append(n.services, member.Run, ingest.NewAvailabilityMonitor(n.env, member.IsLeader).Run), member.IsLeader
	if err := n.addDirectory(member.CheckLeader); err != nil {
		return err
	}
	return n.addAPI()
}

func (n *node) addControllerServices() error {
	planners, err := controller.New(n.env)
	if err != nil {
		return err
	}
	n.services = append(n.services, planners.Run)
	return n.addAPI()
}

func (n *node) addRegionalServices() error {
	plans, err := planclient.New(n.env)
	if err != nil {
		return err
	}
	replicas, err := replica.New(n.env, registry.NewClient(n.env))
	if err != nil {
		return err
	}
	relays, err := relay.New(n.env, plans, replicas)
	if err != nil {
		return err
	}
	hosts, err := ingest.New(n.env, replicas)
	if err != nil {
		return err
	}
	sources, err := hosts.ListenForSources()
	if err != nil {
		return err
	}
	catalogs, err := shows.New(n.env, replicas)
	if err != nil {
		return err
	}
	ratesByPopularity := func() bool { return controller.GetStrategy(n.env) == placement.StrategyPopularFirst }
	pool := transcoders.New(n.env, ratesByPopularity)
	n.services = append(n.services, pool.Run, hosts.EnableTranscoding(pool, relays, ratesByPopularity))
	plans.AddSource(hosts.FillReport)
	plans.AddSource(replicas.FillReport)
	n.admin.describeWork = func() health.Work {
		work := hosts.DescribeWork()
		work.UnlistedChannelCount = replicas.CountUnlistedChannels() + hosts.CountUnreportedDeletions() + catalogs.CountPendingDeletions() + catalogs.CountPendingHandovers()
		return work
	}
	n.services = append(append(n.services, plans.Run, replicas.Run, relays.Run, hosts.Run, catalogs.Run), sources...)
	n.drainSteps = append(n.drainSteps, replicas.AnnounceHandovers, replicas.HandOverAll, replicas.LeaveRecoverySnapshots, relays.Drain, catalogs.Drain)
	return n.addAPI()
}

func (n *node) addEdgeServices() error {
	plans, err := planclient.New(n.env)
	if err != nil {
		return err
	}
	feeds, err := feed.New(n.env, plans)
	if err != nil {
		return err
	}
	viewers, err := edge.New(n.env, feeds, plans)
	if err != nil {
		return err
	}
	n.admin.describeWork = func() health.Work { return health.Work{ViewerCount: viewers.CountViewers()} }
	n.services = append(n.services, plans.Run, feeds.Run, viewers.Run)
	n.drainSteps = append(n.drainSteps, viewers.Drain, feeds.Drain)
	return nil
}
