package shows

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/control/cluster"
)

// The registry replaces no replica of a deleted channel. While the archive lacks its shows, the cataloger therefore invites a spare for each lost one.
// A spare becomes a replica only once it has the slots of two replicas, so any two replicas still have every saved slot.

const (
	// methodInviteSpare takes an exchangeMessage, and returns the spare's knownRecord.
	methodInviteSpare = "shows.invite_spare.v1"
	// spareDelay is how long a deleted channel has too few replicas before a spare is invited.
	spareDelay = 20 * time.Second
	// invitationLifetime is how long after the last invitation a spare copies and holds the slots.
	invitationLifetime = time.Minute
	// A deleted channel needs fullReplicaCount replicas that are not silent, and a spare the slots of minSourceCount.
	fullReplicaCount, minSourceCount = 3, 2
)

// spareState is guarded by the channel's mutex.
type spareState struct {
	// degradedSince is zero unless this node is the cataloger, and the channel needs a spare.
	degradedSince time.Time
	invitedAt     time.Time
	// spareSources has the replicas that can export their slots. Release 5237dcef cannot.
	spareSources []string
}

// isInvited reports whether this node is to become a replica of the deleted channel. It needs the mutex.
func (c *channel) isInvited() bool { return time.Since(c.invitedAt) < invitationLifetime }

// inviteSpare sends one invitation if that is due.
func (c *channel) inviteSpare(ctx context.Context) {
	env, record := c.service.env, c.getRecord()
	var isPending, isDue bool
	var heard []string
	if c.update(func() { isPending = record.Deleted && c.hasCopy && c.isPending() }); isPending {
		heard = slices.DeleteFunc(slices.Clone(record.Replicas), func(name string) bool {
			return name != env.Self.Name && (env.Directory.Members().IsRemoved(name) || env.Transport.Peer(name).Silent)
		})
	}
	c.update(func() {
		if len(heard) < minSourceCount || len(heard) >= fullReplicaCount || heard[0] != env.Self.Name {
			c.degradedSince = time.Time{}
		} else if c.degradedSince.IsZero() {
			c.degradedSince = time.Now()
		} else {
			isDue = time.Since(c.degradedSince) > spareDelay
		}
	})
	if !isDue {
		return
	}
	for _, name := range listSpareCandidates(env, record, heard) {
		callContext, cancel := context.WithTimeout(ctx, 2*exchangeTimeout)
		known, err := callJSON[*knownRecord](callContext, env, name, methodInviteSpare, exchangeMessage{channelKey: c.key, Record: c.knownRecord.Load()})
		if cancel(); err == nil {
			c.mergeKnownRecord(known)
			c.wake()
			return
		}
	}
}

// listSpareCandidates returns the nodes that can replace a replica of record. Those in a region without one of heard are first.
func listSpareCandidates(env *environment, record *cluster.Channel, heard []string) []string {
	members := env.Directory.Members()
	var preferred, others []string
	for _, node := range members.ByDistance(cluster.RoleRegional, env.Self.Region, env.Self.Name) {
		sharesRegion := func(name string) bool { holder, _ := members.FindNode(name); return holder.Region == node.Region }
		switch {
		case node.Draining, slices.Contains(record.Replicas, node.Name), env.Transport.Peer(node.Name).Silent:
		case slices.ContainsFunc(heard, sharesRegion):
			others = append(others, node.Name)
		default:
			preferred = append(preferred, node.Name)
		}
	}
	return append(preferred, others...)
}

func (s *Service) handleInviteSpare(ctx context.Context, request exchangeMessage) ([]byte, error) {
	if err := cluster.ValidateName("channel", request.ID); err != nil {
		return nil, err
	} else if s.archive == nil {
		return nil, errNoArchive
	}
	c := s.requireChannel(request.channelKey)
	c.mergeKnownRecord(request.Record)
	record := c.getRecord()
	if !record.Deleted {
		return nil, errors.New("this node does not know that the channel is deleted")
	}
	c.update(func() { request = c.describeCopy() })
	var sources []string
	for name, response := range c.callPeers(ctx, c.listPeers(record), request) {
		if response.Record != nil {
			sources = append(sources, name)
		}
	}
	var isAccepted bool
	c.update(func() {
		if isAccepted = c.hasCopy && len(sources) >= minSourceCount; isAccepted {
			c.invitedAt, c.spareSources = time.Now(), sources
		}
	})
	if !isAccepted {
		return nil, errors.New("this node lacks the catalog of the deleted channel, or reaches too few of its replicas")
	}
	return json.Marshal(c.knownRecord.Load())
}

// promoteSpare makes this node a replica if it is invited and has copied the slots.
func (c *channel) promoteSpare() {
	self, record := c.service.env.Self.Name, c.getRecord()
	c.update(func() {
		copied := slices.DeleteFunc(slices.Clone(c.spareSources), func(name string) bool {
			return c.copies[name] != copyProgress{c.catalog.NextIndex, record.Generation, true}
		})
		if c.isInvited() && record.Deleted && !slices.Contains(record.Replicas, self) && len(copied) >= minSourceCount {
			c.addSpares(record.Generation, []string{self})
			c.needsSave, c.needsExchange = true, true
			c.wake()
		}
	})
}

// addSpares adds names to the known record, if that ends with generation. A restore can undo a deletion, and start another.
func (c *channel) addSpares(generation uint32, names []string) {
	for known := c.knownRecord.Load(); len(names) > 0 && known != nil && known.Generation == generation; known = c.knownRecord.Load() {
		changed := *known
		changed.Spares = slices.Compact(slices.Sorted(slices.Values(slices.Concat(known.Spares, names))))
		if len(changed.Spares) == len(known.Spares) || c.knownRecord.CompareAndSwap(known, &changed) {
			return
		}
	}
}
