package ingest

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/sobel-market/livedge/client"
	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/ingest/bitrate"
	"github.com/sobel-market/livedge/internal/network/transport"
	"github.com/sobel-market/livedge/internal/node/replica"
	"github.com/sobel-market/livedge/internal/protocol/publish"
)

const (
	claimTimeout = 3 * time.Second
	// maxClockError is how far in the future a host's session may seem to start.
	maxClockError = 5 * time.Second
)

// channel is a channel that has a host connected to this node, or its origin here.
type channel struct {
	service        *Service
	id             string
	referenceCount int
	frameBudget    publish.FrameBudget

	mutex       sync.Mutex // guards the fields below
	connections map[*connection]struct{}
	// lastSequence is the sequence of the newest connection.
	lastSequence uint64
	// show is nil unless this node is the origin.
	show            *show
	successorSearch successorSearch
}

func (c *channel) addConnection(host *connection) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.evictConnection()
	c.lastSequence++
	c.connections[host], host.sequence = struct{}{}, c.lastSequence
	// The key may have changed since it was checked.
	record, _ := c.service.env.Directory.FindChannel(c.id)
	if c.checkConnection(host, record) {
		c.sendRoute(host)
	}
}

func (c *channel) removeConnection(host *connection) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.detachConnection(host)
}

func (c *channel) detachConnection(host *connection) {
	delete(c.connections, host)
	if host.isDetached = true; c.show == nil {
		return
	}
	if delete(c.show.replacedLanes, host); c.show.host == host {
		c.show.host = nil
	}
}

// checkConnection refuses host unless record accepts its key and its session.
func (c *channel) checkConnection(host *connection, record *cluster.Channel) bool {
	var refusal publish.Refusal
	if errors.As(c.service.checkSession(record, host.hello.StreamKey, host.start.Session), &refusal) {
		c.detachConnection(host)
		host.refuse(refusal)
		return false
	}
	return true
}

// applyRecord disconnects hosts whose key is no longer accepted, and tells the others the replicas.
func (c *channel) applyRecord(record *cluster.Channel) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for host := range c.connections {
		if c.checkConnection(host, record) {
			c.sendRoute(host)
		}
	}
}

func (c *channel) sendRoute(host *connection) {
	if host.hello.Lane != publish.LaneControl {
		return
	}
	route, origin := publish.Route{SelfURL: c.service.env.Self.PublishURL, Version: publish.Version}, c.service.env.Self.Name
	if c.show != nil {
		route.IsOrigin, route.Term = true, c.show.term
	} else {
		origin, _ = c.service.replicas.FindOrigin(c.id)
	}
	route.URLs = c.service.listPublishURLs(c.id, origin)
	host.send(c.service.convertRoute(host, route), 0)
	host.answeredAt = c.service.env.Transport.Now()
}

func (c *channel) replaceShow(replacement *show) {
	if c.show != nil {
		c.show.close()
	}
	c.show = replacement
	for host := range c.connections {
		c.sendRoute(host)
	}
}

// handleMessage returns a publish.Refusal if the host must stop. It requires c.mutex. now is cluster time.
func (c *channel) handleMessage(ctx context.Context, host *connection, message publish.Message, now time.Time) error {
	if ping, isPing := message.(publish.Ping); isPing {
		host.send(publish.Pong{Value: ping.Value, Time: now}, 0)
	}
	if host.isDetached {
		return nil
	}
	switch message := message.(type) {
	case publish.Claim:
		if c.show == nil && message.Reason == publish.ReasonLateMedia {
			c.service.replicas.TakeOver(c.id)
		} else if c.show == nil && message.Reason == publish.ReasonLateSaves {
			c.service.replicas.TakeOverBehindQueue(c.id)
		} else if c.show == nil && !host.isClaiming {
			host.isClaiming = true
			go c.claimOrigin(ctx, host, message)
		}
		return nil
	case publish.Ping:
		host.answeredAt = now
	case *publish.Frame:
		// On a slow uplink the pings wait behind a resend. A host that hears nothing would start that again.
		if now.Sub(host.answeredAt).Abs() > routeRepeatInterval {
			c.sendRoute(host)
		}
	case publish.Start:
		if message.IsReplaced {
			return nil // startReplacedLane has handled it.
		}
		host.start, host.credit, host.advisor = message, creditState{}, bitrate.NewAdvisor(time.Now())
		return c.startSession(host)
	}
	if c.show == nil || host.start.Term != c.show.term || host.start.Session == 0 || host.start.Session != c.show.cutter.Session() && !host.start.IsReplaced {
		return nil
	}
	if err := c.show.handleMessage(host, message, now); err != nil {
		return publish.Refusal{Code: publish.CodeInvalidMedia, Reason: err.Error()}
	}
	return nil
}

// authorizeSession checks the key of a host that begins a session against a
// current record. A session that resumes after a failover waits only for the
// refresh that began with the origin.
func (c *channel) authorizeSession(ctx context.Context, host *connection, start publish.Start) error {
	c.mutex.Lock()
	current := c.show
	isNew := current != nil && start.Session != current.cutter.Session()
	c.mutex.Unlock()
	if current != nil {
		if err := current.waitForRecord(ctx); err != nil {
			return err
		}
	}
	if isNew {
		if c.wasReplacedBeforeRestore(ctx, start.Session) {
			return client.ErrReplaced
		}
		c.waitForPredecessor(ctx, start.Session, c.service.env.Directory.GetChannelRecord(c.id).PreviousSession, c.service.env.Transport.Now)
		if err := c.service.refreshRecord(ctx, c.id); err != nil {
			return err
		}
	}
	record, _ := c.service.env.Directory.FindChannel(c.id)
	return c.service.checkSession(record, host.hello.StreamKey, start.Session)
}

// startSession handles a Start on either lane, since either may arrive first.
func (c *channel) startSession(host *connection) error {
	show, now := c.show, c.service.env.Transport.Now()
	if show == nil || host.start.Term != show.term {
		return nil
	}
	delete(show.replacedLanes, host)
	current := show.cutter.Session()
	if host.start.Session == 0 || host.start.Session != current && host.start.Session > uint64(now.Add(maxClockError).UnixMicro()) {
		return publish.Refusal{Code: publish.CodeInvalidMedia, Reason: "the session's start time is zero or in the future"}
	}
	latest := cmp.Or(current, c.service.env.Directory.GetChannelRecord(c.id).PreviousSession)
	// A latest session from the future started under a wrong clock, and is not the newer one.
	if host.start.Session < latest && latest <= uint64(now.Add(maxNodeClockError).UnixMicro()) {
		return client.ErrReplaced
	}
	if show.applyEnd(now); host.isDetached {
		return nil
	}
	if previous := show.host; previous != nil && previous.start.Session != host.start.Session {
		c.service.env.Logger.Info("a newer publisher replaced the current one", "channel", c.id)
		c.detachConnection(previous)
		previous.refuse(publish.Refusal{Code: publish.CodeReplaced, Reason: client.ErrReplaced.Error()})
	}
	if host.hello.Lane == publish.LaneControl {
		if previous := show.host; previous != nil && previous != host && c.disconnectOlder(previous, host) == host {
			return nil
		}
		show.host, show.hostHeardAt, show.finish = host, now, nil
	} else if host.start.Session == current {
		return nil
	}
	if show.cutter.Start(host.start, now); host == show.host {
		host.send(publish.Resume{Term: show.term}, 0)
	}
	return nil
}

// disconnectOlder ends and returns the older of two control lanes of one session.
// TCP can deliver the Start of an abandoned connection after that of its successor.
func (c *channel) disconnectOlder(first, second *connection) *connection {
	older := first
	if second.sequence < first.sequence {
		older = second
	}
	c.detachConnection(older)
	older.disconnect()
	return older
}

// claimOrigin makes this node the origin, or sends the host to the node that is.
func (c *channel) claimOrigin(ctx context.Context, host *connection, claim publish.Claim) {
	ctx, cancel := context.WithTimeout(ctx, claimTimeout)
	defer cancel()
	_, err := c.service.replicas.Acquire(ctx, c.id)
	var notOrigin replica.NotOriginError
	if errors.As(err, &notOrigin) && claim.Reason != publish.ReasonNoOrigin && notOrigin.Origin != "" {
		_, err = transport.Call[string, struct{}](ctx, c.service.env.Transport, notOrigin.Origin, methodRequestHandover, c.id)
	}
	if err != nil {
		c.service.env.Logger.Debug("claim of the origin failed", "channel", c.id, "error", err)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	host.isClaiming = false
	if notOrigin.Origin != "" && c.show == nil {
		route := publish.Route{SelfURL: c.service.env.Self.PublishURL, URLs: c.service.listPublishURLs(c.id, notOrigin.Origin), Version: publish.Version}
		host.send(c.service.convertRoute(host, route), 0)
	}
}

// findNodeNames returns the regional nodes that hosts know as urls, in that order.
func findNodeNames(members *cluster.Members, urls []string) (names []string) {
	nodes := members.WithRole(cluster.RoleRegional)
	for _, url := range urls {
		if index := slices.IndexFunc(nodes, func(node cluster.Node) bool { return hasHostURL(node, url) }); index >= 0 {
			names = append(names, nodes[index].Name)
		}
	}
	return names
}
