package api

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/sobel-market/livedge/internal/control/api/httpjson"
	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/ingest/browser"
	"github.com/sobel-market/livedge/internal/ingest/srt"
	"github.com/sobel-market/livedge/internal/ingest/whip"
	"github.com/sobel-market/livedge/internal/node/controller"
	"github.com/sobel-market/livedge/internal/node/directory"
	"github.com/sobel-market/livedge/internal/node/registry"
	"github.com/sobel-market/livedge/internal/node/transcoders"
)

const (
	replicaCount = 3
	// announcementTimeout bounds the wait for a channel's replicas after a change that withdraws no access.
	announcementTimeout = time.Second
	// refreshTimeout bounds the wait for the registry in requests that can do without it.
	refreshTimeout = 2 * time.Second
	// electionTimeout exceeds the 6 s for which one confirmation keeps a directory current.
	electionTimeout = 7 * time.Second
	// firstContactTimeout bounds the wait for links to the candidates for a channel's replicas.
	firstContactTimeout = 2 * time.Second
	linkPollInterval    = 10 * time.Millisecond
	minBudget           = 300 * time.Millisecond
	maxBudget           = 5 * time.Second
	maxPriority         = 100
)

// channelSettings are the fields that an operator can change. Nil means unchanged.
type channelSettings struct {
	Private            *bool                  `json:"private"`
	Ended              *bool                  `json:"ended"`
	BudgetMilliseconds *int                   `json:"budget_ms"`
	Priority           *int                   `json:"priority"`
	Release            *cluster.Release       `json:"release"`
	Transcode          *cluster.TranscodeMode `json:"transcode"`
}

func (c channelSettings) applyTo(channel *cluster.Channel) error {
	if c.Private != nil && *c.Private != channel.Private {
		channel.AccessVersion++
	}
	if c.Ended != nil {
		channel.SetEnded(*c.Ended)
	}
	if c.Private != nil {
		channel.SetPrivate(*c.Private)
	}
	if channel.Priority = *cmp.Or(c.Priority, &channel.Priority); channel.Priority < 0 || channel.Priority > maxPriority {
		return httpjson.Errorf(http.StatusBadRequest, "priority %d must be from 0 to %d", channel.Priority, maxPriority)
	}
	if c.Release != nil {
		if err := c.Release.Validate(); err != nil {
			return &httpjson.Error{Status: http.StatusBadRequest, Err: err}
		}
		channel.Release = *c.Release
	}
	if c.Transcode != nil {
		if err := c.Transcode.Validate(); err != nil {
			return &httpjson.Error{Status: http.StatusBadRequest, Err: err}
		}
		channel.Transcode = *c.Transcode
	}
	if budget := c.BudgetMilliseconds; budget != nil {
		if int64(*budget) < minBudget.Milliseconds() || int64(*budget) > maxBudget.Milliseconds() {
			return httpjson.Errorf(http.StatusBadRequest, "budget_ms %d must be from %d to %d", *budget, minBudget.Milliseconds(), maxBudget.Milliseconds())
		}
		channel.Budget = time.Duration(*budget) * time.Millisecond
	}
	return nil
}

// checkTranscoding refuses transcode: always if no node of region could follow it.
func (s *Server) checkTranscoding(ctx context.Context, settings channelSettings, region string) error {
	if settings.Transcode == nil || *settings.Transcode != cluster.TranscodeAlways {
		return nil
	} else if err := transcoders.CheckRegion(ctx, s.env, region); err != nil {
		return httpjson.Errorf(http.StatusNotImplemented, "transcode %q is not possible in region %s: %v", cluster.TranscodeAlways, region, err)
	}
	return nil
}

type channelResponse struct {
	ID string `json:"id"`
	// StreamKey is only in the response that sets it.
	StreamKey    string `json:"stream_key,omitempty"`
	HasStreamKey bool   `json:"has_stream_key"`
	// StreamKeySuspended is true from a restore until the key is replaced or revoked.
	StreamKeySuspended bool `json:"stream_key_suspended"`
	// StreamKeyID tells a client that holds a key whether it has been replaced.
	StreamKeyID        string                `json:"stream_key_id,omitempty"`
	Region             string                `json:"region"`
	Private            bool                  `json:"private"`
	RevokedSubjects    []string              `json:"revoked_subjects,omitempty"`
	Ended              bool                  `json:"ended"`
	BudgetMilliseconds int64                 `json:"budget_ms"`
	Priority           int                   `json:"priority"`
	Release            cluster.Release       `json:"release"`
	Transcode          cluster.TranscodeMode `json:"transcode"`
	Generation         uint32                `json:"generation"`
	Replicas           []string              `json:"replicas"`
	RTMPURLs           []string              `json:"rtmp_urls"`
	RTMPSURLs          []string              `json:"rtmps_urls"`
	PublishURLs        []string              `json:"publish_urls"`
	SocketURLs         []string              `json:"socket_urls,omitempty"`
	PublishURL         string                `json:"publish_url,omitempty"`
	SRTURLs            []string              `json:"srt_urls,omitempty"`
	WHIPURLs           []string              `json:"whip_urls,omitempty"`
	WatchURL           string                `json:"watch_url,omitempty"`
}

func (s *Server) describeChannel(channel *cluster.Channel, streamKey string) channelResponse {
	response := channelResponse{
		ID: channel.ID, StreamKey: streamKey, HasStreamKey: channel.StreamKeyHash != "", StreamKeySuspended: channel.StreamKeySuspended, Region: channel.Region,
		Private: channel.Private, RevokedSubjects: channel.RevokedSubjects, Ended: channel.Ended, BudgetMilliseconds: channel.Budget.Milliseconds(),
		Priority: channel.Priority, Release: channel.GetRelease(), Transcode: channel.GetTranscodeMode(), Generation: channel.Generation, Replicas: channel.Replicas,
	}
	if response.HasStreamKey {
		// The playback key is mixed in, so that a reader cannot test guesses of a chosen stream key.
		digest := sha256.Sum256([]byte(s.playbackKeys.ListFingerprints()[0] + channel.StreamKeyHash))
		response.StreamKeyID = hex.EncodeToString(digest[:8])
	}
	path := "/live/" + channel.ID
	if streamKey != "" {
		path += "?key=" + streamKey
	}
	members := s.env.Directory.Members()
	for _, name := range channel.Replicas {
		if node, found := members.FindNode(name); found {
			response.RTMPURLs, response.RTMPSURLs = append(response.RTMPURLs, node.RTMPURL+path), append(response.RTMPSURLs, node.RTMPSURL+path)
			response.PublishURLs = append(response.PublishURLs, node.PublishURL)
			if node.SRTURL != "" {
				response.SRTURLs = append(response.SRTURLs, srt.FormatURL(node.SRTURL, channel.ID, streamKey))
			}
			if node.IngestURL != "" {
				response.WHIPURLs = append(response.WHIPURLs, whip.FormatURL(node.IngestURL, channel.ID))
				response.SocketURLs = append(response.SocketURLs, browser.FormatSocketURL(node.IngestURL))
				response.PublishURL = cmp.Or(response.PublishURL, browser.FormatPageURL(node.IngestURL, channel.ID, streamKey))
			}
		}
	}
	for _, region := range members.RegionsByDistance(channel.Region) {
		if edges := members.InRegion(cluster.RoleEdge, region); len(edges) > 0 {
			response.WatchURL = cmp.Or(edges[0].PublicURL, edges[0].HTTPURL) + "/watch/" + channel.ID
			break
		}
	}
	return response
}

func (s *Server) createChannel(w http.ResponseWriter, r *http.Request) error {
	var request struct {
		ID        string  `json:"id"`
		StreamKey *string `json:"stream_key"`
		Region    string  `json:"region"`
		channelSettings
	}
	if err := httpjson.Read(w, r, &request); err != nil {
		return err
	}
	if err := cluster.ValidateName("id", request.ID); err != nil {
		return &httpjson.Error{Status: http.StatusBadRequest, Err: err}
	}
	streamKey, err := chooseStreamKey(request.StreamKey)
	if err != nil {
		return err
	}
	// The commit compares only the channel's record, and so would accept replicas from an outdated membership.
	if _, err := s.registry.GetRevision(r.Context()); err != nil {
		return err
	}
	if err := s.waitForUnusedID(r.Context(), request.ID); err != nil {
		return err
	}
	region, replicas, err := s.chooseReplicas(r.Context(), request.ID, request.Region)
	if err != nil {
		return err
	}
	if err := s.checkTranscoding(r.Context(), request.channelSettings, region); err != nil {
		return err
	}
	if err := s.clearDeletedPlacement(r.Context(), request.ID); err != nil {
		return err
	}
	channel, err := s.registry.PutChannel(r.Context(), request.ID, func(channel *cluster.Channel) error {
		if channel.IsDeleting {
			return newDeletingError(request.ID)
		} else if channel.Revision > 0 && !channel.Deleted {
			return httpjson.Errorf(http.StatusConflict, "channel %q already exists", request.ID)
		}
		replicaSet := cluster.ReplicaSet{Replicas: replicas, CreatedAt: s.env.Transport.Now().UTC()}
		var endedAt time.Time
		if channel.Deleted {
			if channel.LastDeletion == nil {
				s.recordDeletion(channel) // The tombstone is from an earlier release.
			}
			replicaSet.Generation = channel.Generation + 1
			// A host that has missed the deletion may have the new channel's key. Its session must not continue.
			endedAt = slices.MinFunc([]time.Time{channel.LastDeletion.Time, replicaSet.CreatedAt}, time.Time.Compare)
		}
		*channel = cluster.Channel{
			ID: request.ID, Revision: channel.Revision, Region: region, StreamKeyHash: cluster.HashStreamKey(streamKey),
			LastDeletion: channel.LastDeletion, Budget: cluster.DefaultBudget, ReplicaSet: replicaSet, Private: request.Private != nil && *request.Private,
			DeletedHistories: channel.ListInheritedHistories(), EndedAt: endedAt,
			// A restore may have dropped an earlier channel with the ID.
			MinTokenClusterID: s.env.Directory.Members().ClusterID,
		}
		return request.applyTo(channel)
	})
	if err != nil {
		return err
	}
	s.announceChannel(r.Context(), channel)
	return httpjson.Write(w, http.StatusCreated, s.describeChannel(channel, streamKey))
}

// chooseReplicas picks one node in each of the three regions nearest to region.
// It uses draining and silent nodes only if there are too few others.
func (s *Server) chooseReplicas(ctx context.Context, id, region string) (chosenRegion string, replicas []string, err error) {
	members := s.env.Directory.Members()
	regions := slices.DeleteFunc(slices.Clone(members.Regions()), func(name string) bool {
		return len(members.InRegion(cluster.RoleRegional, name)) == 0
	})
	switch {
	case len(regions) < replicaCount:
		return "", nil, httpjson.Errorf(http.StatusConflict, "a channel needs regional nodes in %d regions, and the cluster has them in %d", replicaCount, len(regions))
	case region == "":
		region = regions[xxhash.Sum64String(id)%uint64(len(regions))]
	case !slices.Contains(regions, region):
		return "", nil, httpjson.Errorf(http.StatusBadRequest, "region %.80q must be one of %q", region, regions)
	}
	ctx, cancel := context.WithTimeout(ctx, firstContactTimeout)
	defer cancel()
	candidates := members.ByDistance(cluster.RoleRegional, region, id)
	isAvailable := func(node cluster.Node) bool { return !node.Draining && s.waitUntilAlive(ctx, node) }
	isRunning := func(node cluster.Node) bool { return s.waitUntilAlive(ctx, node) }
	usedRegions := map[string]bool{}
	for _, isEligible := range []func(cluster.Node) bool{isAvailable, isRunning, func(cluster.Node) bool { return true }} {
		for _, node := range candidates {
			if len(replicas) < replicaCount && !usedRegions[node.Region] && isEligible(node) {
				usedRegions[node.Region], replicas = true, append(replicas, node.Name)
			}
		}
	}
	shareFailover(members, id, replicas)
	return region, replicas, nil
}

// waitUntilAlive reports whether node, a regional node, answers. A link that has
// never been used is neither alive nor silent, so it waits for either until ctx ends.
func (s *Server) waitUntilAlive(ctx context.Context, node cluster.Node) bool {
	for {
		if status := s.env.Transport.Peer(node.Name); node.Name == s.env.Self.Name || status.Alive {
			return true
		} else if status.Silent || ctx.Err() != nil {
			return false
		}
		// Peer opens a link, so the alternatives are dialed within the same timeout.
		for _, alternative := range s.env.Directory.Members().WithRole(cluster.RoleRegional) {
			s.env.Transport.Peer(alternative.Name)
		}
		time.Sleep(linkPollInterval)
	}
}

// shareFailover swaps the two followers for half of the channels, unless the
// second is much farther from the origin. The first follower wins a failover, so
// one region would otherwise get every origin of a lost neighbor.
func shareFailover(members *cluster.Members, id string, replicas []string) {
	const maxExtraRoundTrip = 100 * time.Millisecond
	getRoundTrip := func(replicaIndex int) time.Duration {
		origin, _ := members.FindNode(replicas[0])
		follower, _ := members.FindNode(replicas[replicaIndex])
		return members.RoundTrip(origin.Region, follower.Region)
	}
	if getRoundTrip(2)-getRoundTrip(1) <= maxExtraRoundTrip && xxhash.Sum64String("failover/"+id)%2 == 1 {
		slices.Reverse(replicas[1:])
	}
}

// announceChannel lets a caller use a change as soon as the response arrives.
func (s *Server) announceChannel(ctx context.Context, channel *cluster.Channel) {
	ctx, cancel := context.WithTimeout(ctx, announcementTimeout)
	defer cancel()
	directory.Announce(ctx, s.env, channel)
}

// refreshDirectory makes this node see every committed change.
func (s *Server) refreshDirectory(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
	defer cancel()
	_, err := s.registry.GetRevision(ctx)
	return err
}

// requireCurrentDirectory answers 503 in place of next, which reports the registry's content, if the node cannot confirm its copy.
func (s *Server) requireCurrentDirectory(next httpjson.HandlerFunc) httpjson.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) error {
		if err := s.confirmDirectory(r.Context()); err != nil {
			return err
		}
		return next(w, r)
	}
}

// confirmDirectory is refreshDirectory, but waits out an election while the copy is current. A copy
// that is still current after electionTimeout has been confirmed since the call, through another node.
func (s *Server) confirmDirectory(ctx context.Context) error {
	for startedAt := time.Now(); time.Since(startedAt) < electionTimeout; {
		if err := s.refreshDirectory(ctx); err == nil || ctx.Err() != nil || !s.env.Directory.IsCurrent() {
			return err
		}
	}
	return nil
}

// findChannel returns the channel of the request's path. It asks the registry
// only if the channel is unknown here.
func (s *Server) findChannel(r *http.Request) (*cluster.Channel, error) {
	id := r.PathValue("id")
	if channel, found := s.env.Directory.FindChannel(id); found && !channel.IsDeleting {
		return channel, nil
	}
	if err := s.refreshDirectory(r.Context()); err != nil {
		return nil, err
	}
	if channel, found := s.env.Directory.FindChannel(id); found && !channel.IsDeleting {
		return channel, nil
	}
	return nil, addStatus(fmt.Errorf("%w: %.80q", registry.ErrUnknownChannel, id))
}

// findConfirmedChannel is findChannel for a request that gives access to media. A node may have been cut off just
// before a deletion, so the channel's replicas or the registry must confirm its record after the request has arrived.
func (s *Server) findConfirmedChannel(r *http.Request) (*cluster.Channel, error) {
	for id, arrivedAt := r.PathValue("id"), time.Now(); ; {
		// Concurrent requests share one confirmation, so the load on the links does not grow with their rate.
		results := s.confirmations.DoChan(id, func() (any, error) {
			startedAt := time.Now()
			return startedAt, s.confirmRecord(context.WithoutCancel(r.Context()), id)
		})
		select {
		case result := <-results:
			if result.Err != nil {
				return nil, result.Err
			} else if !result.Val.(time.Time).Before(arrivedAt) {
				return s.findChannel(r)
			}
		case <-r.Context().Done():
			return nil, httpjson.Errorf(http.StatusServiceUnavailable, "neither the registry nor a majority of the replicas has confirmed the record of channel %.80q in time", id)
		}
	}
}

func (s *Server) confirmRecord(ctx context.Context, id string) error {
	replicaContext, cancel := context.WithTimeout(ctx, refreshTimeout)
	defer cancel()
	if err := directory.ConfirmRecord(replicaContext, s.env, id); err != nil && s.refreshDirectory(ctx) != nil {
		return &httpjson.Error{Status: http.StatusServiceUnavailable, Err: fmt.Errorf("%w, and %w", registry.ErrUnavailable, err)}
	}
	return nil
}

func (s *Server) getChannel(w http.ResponseWriter, r *http.Request) error {
	channel, err := s.findChannel(r)
	if err != nil {
		return err
	}
	return httpjson.Write(w, http.StatusOK, s.describeChannel(channel, ""))
}

// propagation passes a committed record on, and fails if the request must not report success yet.
type propagation func(context.Context, *cluster.Channel) error

// maxEndClockError bounds the difference in cluster time between the nodes that end and reopen a channel.
const maxEndClockError = time.Second

// commitChange commits change to the channel called id, and propagates it.
func (s *Server) commitChange(ctx context.Context, id string, propagate propagation, change func(*cluster.Channel) error) (*cluster.Channel, error) {
	channel, err := s.registry.UpdateChannel(ctx, id, func(channel *cluster.Channel) error {
		if channel.IsDeleting {
			return fmt.Errorf("%w: %q", registry.ErrUnknownChannel, id)
		}
		wasEnded := channel.Ended
		err := change(channel)
		if channel.Ended && !wasEnded {
			channel.EndedAt = slices.MaxFunc([]time.Time{s.env.Transport.Now().UTC(), channel.EndedAt.Add(time.Microsecond)}, time.Time.Compare)
		} else if now := s.env.Transport.Now().UTC(); !channel.Ended && channel.EndedAt.After(now.Add(maxEndClockError)) {
			// The end precedes the reopening. Its time is from a wrong clock, and would end the show that runs then.
			channel.EndedAt = now
		}
		return err
	})
	if err != nil {
		return nil, addStatus(err)
	}
	return channel, propagate(ctx, channel)
}

// changeChannel is commitChange for the channel of the request's path, and writes the result.
func (s *Server) changeChannel(w http.ResponseWriter, r *http.Request, streamKey string, propagate propagation, change func(*cluster.Channel) error) error {
	channel, err := s.commitChange(r.Context(), r.PathValue("id"), propagate, change)
	if err != nil {
		return err
	}
	if channel.AppearsDeleted() {
		w.WriteHeader(http.StatusNoContent)
		return nil
	}
	return httpjson.Write(w, http.StatusOK, s.describeChannel(channel, streamKey))
}

func (s *Server) updateChannel(w http.ResponseWriter, r *http.Request) error {
	var settings channelSettings
	if err := httpjson.Read(w, r, &settings); err != nil {
		return err
	}
	if err := s.checkTranscoding(r.Context(), settings, s.env.Directory.GetChannelRecord(r.PathValue("id")).Region); err != nil {
		return err
	}
	propagate := func(ctx context.Context, channel *cluster.Channel) error {
		switch {
		case settings.Private != nil && *settings.Private:
			return s.enforceForViewers(ctx, channel)
		case settings.Ended != nil && *settings.Ended:
			return s.enforceForHosts(ctx, channel)
		}
		s.announceChannel(ctx, channel)
		return nil
	}
	return s.changeChannel(w, r, "", propagate, settings.applyTo)
}

func (s *Server) endChannel(w http.ResponseWriter, r *http.Request) error {
	return s.changeChannel(w, r, "", s.enforceForHosts, channelSettings{Ended: new(true)}.applyTo)
}

// clearDeletedPlacement removes a pin or reservation that a node set before it learned of the deletion of channel id.
func (s *Server) clearDeletedPlacement(ctx context.Context, id string) error {
	if !s.env.Directory.GetChannelRecord(id).Deleted {
		return nil
	}
	return controller.ClearChannel(ctx, s.env, s.registry, id)
}
