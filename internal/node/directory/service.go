// Package directory keeps a node's cluster.Directory up to date. Changes flow
// from the registry to regional nodes and controllers, and from regional nodes
// to edges, so a node can also start while the registry is down.
package directory

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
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
	// methodPoll returns all changes in one response. Earlier releases have no methodPollPage.
	methodPoll     = "directory.poll"
	methodPollPage = "directory.poll_page"
	// pollTimeout is how long a source holds a poll when nothing changes.
	pollTimeout = 2 * time.Second
	// transferTimeout allows for the start of a response on a slow link.
	transferTimeout = 30 * time.Second
	// currentDuration is how long a response of a connected source keeps the
	// directory current. It covers a poll that fails and one at the next source.
	currentDuration = 3 * pollTimeout
	// minPollInterval batches a burst of changes.
	minPollInterval = 50 * time.Millisecond
	// preferredSourceInterval is how often a node tries its nearest source again.
	preferredSourceInterval = 30 * time.Second
)

type pollResponse struct {
	cluster.Page
	// CompressedChannels replaces Update.Channels in a full page, in the encoding of statefile.
	CompressedChannels []byte `json:"compressed_channels,omitempty"`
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
	refusal atomic.Pointer[transport.RemoteError]
	file    *savedCopy
	// followers is the result of listFollowers for followedMembers. Only dialFollowers uses them.
	followers       []follower
	followedMembers *cluster.Members
}

// New loads the node's saved copy. On a registry node, checkRegistry
// reports whether the member has a quorum; elsewhere it is nil.
func New(env *service.Environment, checkRegistry func() error) (*Service, error) {
	env.Directory.SetCurrentFor(0)
	file, err := loadSavedCopy(env)
	if err != nil {
		return nil, err
	}
	s := &Service{env: env, checkRegistry: checkRegistry, file: file}
	transport.Serve(env.Transport, methodPoll, s.handlePoll)
	transport.Serve(env.Transport, methodPollPage, s.handlePollPage)
	transport.Serve(env.Transport, methodPutRecord, s.handlePutRecord)
	transport.Serve(env.Transport, methodGetRecord, s.handleGetRecord)
	transport.Serve(env.Transport, methodGetMembership, s.handleGetMembership)
	transport.Serve(env.Transport, methodPutMembership, s.handlePutMembership)
	env.Ready("directory", s.checkReady)
	return s, nil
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
	group.Go(func() error { s.file.saveChanges(ctx); return nil })
	group.Go(func() error { s.discoverMembers(ctx); return nil })
	if isSourceRole(s.env.Self.Role) {
		group.Go(func() error { periodic.Run(ctx, followerDialInterval, s.dialFollowers); return nil })
	}
	s.followSources(ctx)
	<-ctx.Done()
	return group.Wait()
}

func (s *Service) handlePoll(ctx context.Context, from string, revision int64) (pollResponse, error) {
	return s.answerPoll(ctx, from, revision, func() cluster.Page { return cluster.Page{Update: s.env.Directory.ChangesSince(revision)} }), nil
}

func (s *Service) handlePollPage(ctx context.Context, from string, cursor cluster.Cursor) (response pollResponse, err error) {
	revision := cursor.Revision
	if cursor.HasMore() {
		if revision = -1; s.env.Directory.Revision() < cursor.FinalRevision {
			return pollResponse{}, fmt.Errorf("final_revision %d is newer than this directory's revision %d", cursor.FinalRevision, s.env.Directory.Revision())
		}
	}
	if response = s.answerPoll(ctx, from, revision, func() cluster.Page { return s.env.Directory.ReadPage(cursor) }); response.Next.HasMore() {
		response.CompressedChannels, err = statefile.Encode(response.Update.Channels)
		response.Update.Channels = nil
	}
	return response, err
}

// answerPoll waits until the directory is newer than revision, and then has the result of readChanges in its response.
func (s *Service) answerPoll(ctx context.Context, from string, revision int64, readChanges func() cluster.Page) pollResponse {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	isEdge := s.env.Transport.FindRole(from) == cluster.RoleEdge
	wasConnected := s.isConnected()
	s.env.Directory.WaitUntil(ctx, func() bool { return s.env.Directory.Revision() > revision || s.isConnected() != wasConnected })
	response := pollResponse{Connected: s.isConnected()}
	if s.env.Directory.Revision() > revision {
		response.Page = readChanges()
	}
	if isEdge {
		// These settings have secrets or their digests, which only regional nodes and the API need.
		response.Update.Settings = slices.DeleteFunc(response.Update.Settings, func(setting cluster.Setting) bool {
			return setting.Key == cluster.WebhookSettingKey || setting.Key == cluster.RevokedSecretsSettingKey
		})
		for _, channel := range response.Update.Channels {
			*channel = *convertForEdge(*channel)
		}
	}
	return response
}

// pollSource applies all changes that the node called name has, and returns its last response.
func (s *Service) pollSource(ctx context.Context, name string) (pollResponse, error) {
	for cursor := (cluster.Cursor{Revision: s.env.Directory.Revision()}); ; {
		response, err := transport.Download[cluster.Cursor, pollResponse](ctx, s.env.Transport, name, methodPollPage, cursor, transferTimeout)
		if err != nil && transport.IgnoreUnknownMethod(err) == nil {
			response, err = transport.Download[int64, pollResponse](ctx, s.env.Transport, name, methodPoll, s.env.Directory.Revision(), transferTimeout)
		}
		if response.CompressedChannels != nil {
			lists, err := statefile.DecodeAll[[]*cluster.Channel](response.CompressedChannels)
			if err != nil {
				return pollResponse{}, fmt.Errorf("decode a page of the directory of %s: %w", name, err)
			}
			response.Update.Channels = lists[0]
		}
		if cursor = response.Next; response.Update.Revision > 0 || cursor.HasMore() {
			s.env.Directory.ApplyPage(response.Page)
		}
		if !cursor.HasMore() {
			return response, err
		}
	}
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
		response, err := s.pollSource(ctx, source.Name)
		if refusal, isRemote := errors.AsType[*transport.RemoteError](err); err == nil || isRemote && refusal.IsRefusal {
			s.refusal.Store(refusal)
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
	sources := slices.Collect(iterateSources(members, self))
	if self.Role == cluster.RoleEdge && !s.env.Directory.IsCurrent() {
		// Every regional node that the edge knows may have been replaced.
		sources = append(sources, members.ByDistance(cluster.RoleRegistry, self.Region, self.Name)...)
	}
	return sources
}

// iterateSources yields one regional node of each region, nearest to node first. Nodes
// other than edges try every registry member before those.
func iterateSources(members *cluster.Members, node cluster.Node) iter.Seq[cluster.Node] {
	return func(yield func(cluster.Node) bool) {
		if node.Role != cluster.RoleEdge {
			for _, source := range members.ByDistance(cluster.RoleRegistry, node.Region, node.Name) {
				if source.Name != node.Name && !yield(source) {
					return
				}
			}
		}
		for _, region := range members.RegionsByDistance(node.Region) {
			if ranked := cluster.RankNodes(node.Name, members.InRegion(cluster.RoleRegional, region)); len(ranked) > 0 && ranked[0].Name != node.Name && !yield(ranked[0]) {
				return
			}
		}
	}
}
