// Package directory keeps a node's cluster.Directory up to date. Changes flow
// from the registry to regional nodes and controllers, and from regional nodes
// to edges, so a node can also start while the registry is down.
package directory

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/network/transport"
	"github.com/sobel-market/livedge/internal/node/service"
	"github.com/sobel-market/livedge/internal/node/statefile"
	"github.com/sobel-market/livedge/internal/system/periodic"
)

const (
	methodPoll = "directory.poll"
	// pollTimeout is how long a source holds a poll when nothing changes.
	pollTimeout = 2 * time.Second
	// transferTimeout allows for the start of a response on a slow link.
	transferTimeout = 30 * time.Second
	// currentDuration is how long a response of a connected source keeps the
	// directory current. It covers a poll that fails and one at the next source.
	currentDuration = 3 * pollTimeout
	// minPollInterval batches a burst of changes.
	minPollInterval = 50 * time.Millisecond
	saveInterval    = time.Second
	// preferredSourceInterval is how often a node tries its nearest source again.
	preferredSourceInterval = 30 * time.Second
	// FileName is the saved copy in the node's data directory.
	FileName = "directory.v1.json.gz"
)

type pollResponse struct {
	Update cluster.Update `json:"update,omitzero"`
	// Connected reports that the source itself gets changes from a registry quorum.
	Connected bool `json:"connected,omitempty"`
}

// Service follows a source and is the source of other nodes.
type Service struct {
	env *service.Environment
	// checkRegistry is set on registry nodes, which need a source only while they have no quorum.
	checkRegistry func() error
	connected     atomic.Bool
	// refusal is the answer of a source that does not know this node, unless another has answered since.
	refusal        atomic.Pointer[transport.RemoteError]
	loadedRevision int64
	// saveMutex keeps an older copy from replacing a newer one.
	saveMutex sync.Mutex
	// saveCount numbers the calls of save. The last write covered those up to
	// savedCount and returned saveError, both of which saveMutex guards.
	saveCount  atomic.Uint64
	savedCount uint64
	saveError  error
}

// New loads the node's saved copy. On a registry node, checkRegistry
// reports whether the member has a quorum; elsewhere it is nil.
func New(env *service.Environment, checkRegistry func() error) (*Service, error) {
	s := &Service{env: env, checkRegistry: checkRegistry}
	env.Directory.SetCurrentFor(0)
	saved, err := s.load()
	if err != nil {
		return nil, err
	}
	env.Directory.Apply(saved)
	s.loadedRevision = max(saved.Revision, saved.MembershipRevision)
	transport.Serve(env.Transport, methodPoll, s.handlePoll)
	transport.Serve(env.Transport, methodPutRecord, s.handlePutRecord)
	transport.Serve(env.Transport, methodGetRecord, s.handleGetRecord)
	transport.Serve(env.Transport, methodPutMembership, s.handlePutMembership)
	env.Ready("directory", s.checkReady)
	return s, nil
}

// load returns the saved copy, or an empty update if it is missing, damaged or from before a restore.
func (s *Service) load() (cluster.Update, error) {
	saved, err := statefile.Read[cluster.Update](s.getPath())
	if err != nil {
		if !errors.Is(err, fs.ErrNotExist) {
			s.env.Logger.Warn("ignoring a damaged copy of the directory", "path", s.getPath(), "error", err)
		}
		return cluster.Update{}, nil
	}
	if savedID := saved.GetClusterID(); savedID != s.env.Directory.Members().ClusterID {
		return cluster.Update{}, s.env.ArchiveStateFile(s.getPath(), savedID)
	}
	return saved, nil
}

func (s *Service) checkReady() error {
	self := s.env.Self
	switch member, isMember := s.env.Directory.Members().FindNode(self.Name); {
	case !isMember:
		return fmt.Errorf("node %s is not a member: register it with PUT /v1/nodes/%[1]s, or stop it", self.Name)
	case member.Role != self.Role:
		return fmt.Errorf("node %s has role %s in members_file, but %s in the registry", self.Name, self.Role, member.Role)
	}
	if refusal := s.refusal.Load(); refusal != nil && !s.env.Directory.IsCurrent() {
		return refusal
	}
	if s.env.Directory.Revision() == 0 {
		return errors.New("no copy of the registry has arrived")
	}
	return nil
}

// Run works until ctx ends.
func (s *Service) Run(ctx context.Context) error {
	var group errgroup.Group
	group.Go(func() error { s.saveChanges(ctx); return nil })
	group.Go(func() error { s.discoverMembers(ctx); return nil })
	if isSourceRole(s.env.Self.Role) {
		group.Go(func() error { periodic.Run(ctx, followerDialInterval, s.dialFollowers); return nil })
	}
	s.followSources(ctx)
	<-ctx.Done()
	return group.Wait()
}

func (s *Service) handlePoll(ctx context.Context, from string, revision int64) (pollResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	isEdge := s.env.Transport.FindRole(from) == cluster.RoleEdge
	wasConnected := s.isConnected()
	s.env.Directory.WaitUntil(ctx, func() bool { return s.env.Directory.Revision() > revision || s.isConnected() != wasConnected })
	response := pollResponse{Connected: s.isConnected()}
	if s.env.Directory.Revision() > revision {
		response.Update = s.env.Directory.ChangesSince(revision)
	}
	if isEdge {
		// The setting has a secret, which only regional nodes and the API need.
		response.Update.Settings = slices.DeleteFunc(response.Update.Settings, func(setting cluster.Setting) bool { return setting.Key == cluster.WebhookSettingKey })
	}
	return response, nil
}

func (s *Service) hasQuorum() bool { return s.checkRegistry != nil && s.checkRegistry() == nil }

func (s *Service) isConnected() bool {
	return s.connected.Load() && s.env.Directory.IsCurrent() || s.hasQuorum()
}

func (s *Service) followSources(ctx context.Context) {
	sourceIndex, switchedAt := 0, time.Now()
	for limiter := rate.NewLimiter(rate.Every(minPollInterval), 1); limiter.Wait(ctx) == nil; {
		if s.hasQuorum() {
			s.env.Directory.SetCurrentFor(currentDuration)
			continue
		}
		sources := s.listSources()
		if len(sources) == 0 {
			continue
		}
		if time.Since(switchedAt) > preferredSourceInterval {
			sourceIndex = 0
		}
		source := sources[sourceIndex%len(sources)]
		response, err := transport.Download[int64, pollResponse](ctx, s.env.Transport, source.Name, methodPoll, s.env.Directory.Revision(), transferTimeout)
		if refusal, isRemote := errors.AsType[*transport.RemoteError](err); err == nil || isRemote && refusal.IsRefusal {
			s.refusal.Store(refusal)
		}
		if response.Update.Revision > 0 {
			s.env.Directory.Apply(response.Update)
		}
		// Only a member with a quorum counts, so that other nodes cannot confirm each other.
		s.connected.Store(response.Connected && source.Role == cluster.RoleRegistry && s.checkRegistry == nil)
		if response.Connected || s.hasQuorum() {
			s.env.Directory.SetCurrentFor(currentDuration)
		} else if err == nil {
			s.env.Directory.SetCurrentFor(0)
		}
		if err != nil || !response.Connected && response.Update.Revision == 0 {
			sourceIndex, switchedAt = sourceIndex+1, time.Now()
		}
	}
}

func (s *Service) listSources() []cluster.Node {
	members, self := s.env.Directory.Members(), s.env.Self
	sources := selectSources(members, self)
	if self.Role == cluster.RoleEdge && !s.env.Directory.IsCurrent() {
		// Every regional node that the edge knows may have been replaced.
		sources = append(sources, members.ByDistance(cluster.RoleRegistry, self.Region, self.Name)...)
	}
	return sources
}

// selectSources returns one regional node of each region, nearest to follower first. Nodes
// other than edges try every registry member before those.
func selectSources(members *cluster.Members, follower cluster.Node) (sources []cluster.Node) {
	if follower.Role != cluster.RoleEdge {
		sources = slices.DeleteFunc(members.ByDistance(cluster.RoleRegistry, follower.Region, follower.Name), func(node cluster.Node) bool { return node.Name == follower.Name })
	}
	for _, region := range members.RegionsByDistance(follower.Region) {
		if ranked := cluster.RankNodes(follower.Name, members.InRegion(cluster.RoleRegional, region)); len(ranked) > 0 && ranked[0].Name != follower.Name {
			sources = append(sources, ranked[0])
		}
	}
	return sources
}

func (s *Service) saveChanges(ctx context.Context) {
	savedRevision := s.loadedRevision
	for ticker, isStopping := time.NewTicker(saveInterval), false; !isStopping; {
		select {
		case <-ctx.Done():
			isStopping = true
		case <-ticker.C:
		}
		revision := s.getRevisionToSave()
		if revision == savedRevision {
			continue
		}
		if err := s.save(); err != nil {
			s.env.Logger.Warn("cannot save the directory", "error", err)
			continue
		}
		savedRevision = revision
	}
}

// getRevisionToSave returns the revision of what save writes, or 0 if the members file has all of it.
func (s *Service) getRevisionToSave() int64 {
	if s.env.Self.Role == cluster.RoleRegional {
		return s.env.Directory.Revision()
	}
	if _, revision := s.env.Directory.GetMembership(); revision > 1 {
		return revision
	}
	return 0
}

// save flushes a regional node's directory, or another node's membership, from
// which it finds its sources after a restart. Concurrent calls share one write.
func (s *Service) save() error {
	number := s.saveCount.Add(1)
	s.saveMutex.Lock()
	defer s.saveMutex.Unlock()
	if number <= s.savedCount {
		return s.saveError
	}
	s.savedCount = s.saveCount.Load()
	membership, revision := s.env.Directory.GetMembership()
	content := cluster.Update{Membership: &membership, MembershipRevision: revision}
	if s.env.Self.Role == cluster.RoleRegional {
		content = s.env.Directory.ChangesSince(0)
		// The membership has the cluster ID. That of the members file has revision 0, and so is never applied.
		content.Membership = cmp.Or(content.Membership, &membership)
	}
	s.saveError = statefile.Write(s.getPath(), content)
	return s.saveError
}

func (s *Service) getPath() string { return filepath.Join(s.env.Config.DataDirectory, FileName) }
