package shows

import (
	"context"
	"encoding/json"
	"slices"
	"sync"
	"time"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/storage/catalog"
)

// All replicas of a channel can be replaced at once, and the new ones may have no entry from which to learn of its shows.
// So each replica that leaves sends them its catalog.

// listRecipients returns the nodes that need this node's catalog: its proposed successors, and all replicas once it has left. It needs the mutex.
func (c *channel) listRecipients(record *cluster.Channel) []string {
	self := c.service.env.Self.Name
	switch {
	case !c.hasCopy, record.Deleted, slices.Contains(record.ProposedReplicas, self):
		return nil
	case slices.Contains(record.Replicas, self):
		return slices.DeleteFunc(slices.Clone(record.ProposedReplicas), func(name string) bool { return slices.Contains(record.Replicas, name) })
	}
	return record.Replicas
}

// isHandoverDue needs the mutex.
func (c *channel) isHandoverDue(record *cluster.Channel) bool {
	recipients := c.listRecipients(record)
	if len(recipients) == 0 {
		c.confirmedRecipients = nil
	}
	return !slices.Equal(recipients, c.confirmedRecipients)
}

// startHandover sends the catalog if that is due, and reports whether it is. It needs the mutex, and does not block.
func (c *channel) startHandover(ctx context.Context, tasks *sync.WaitGroup, record *cluster.Channel) (isDue bool) {
	if isDue = c.isHandoverDue(record); !isDue {
		return false
	}
	c.wake()
	if recipients := c.listRecipients(record); !time.Now().Before(c.handoverRetryAt) && !c.isHandingOver.Swap(true) {
		tasks.Go(func() {
			defer c.isHandingOver.Store(false)
			err := c.service.steps.run(ctx, func() error { return c.sendCatalog(ctx, recipients) })
			if err != nil && ctx.Err() == nil {
				c.service.env.Logger.Error("cannot encode the show catalog", "channel", c.key.ID, "error", err)
			}
		})
	}
	return true
}

// sendCatalog sets confirmedRecipients if a majority of recipients saves the catalog.
func (c *channel) sendCatalog(ctx context.Context, recipients []string) (err error) {
	var request exchangeMessage
	c.update(func() {
		request = c.describeCopy()
		request.IsHandover = true
		request.Catalog, err = json.Marshal(c.catalog)
	})
	isConfirmed := err == nil && len(c.callPeers(ctx, recipients, request)) > len(recipients)/2
	c.update(func() {
		if isConfirmed {
			c.confirmedRecipients = recipients
		} else {
			c.handoverRetryAt = time.Now().Add(retryInterval)
		}
	})
	return err
}

// mergeHandover takes the catalog of a replica that leaves. The node's own may be later, and have started without the earlier shows. It needs the mutex.
func (c *channel) mergeHandover(received *catalog.Catalog) {
	showCount, wasPartial := len(c.catalog.Shows), c.catalog.IsPartial
	c.catalog.IsPartial = true
	c.catalog = catalog.Merge(c.catalog, received)
	c.catalog.IsPartial = c.catalog.IsPartial && wasPartial
	// The cataloger's next checkpoint replaces the other copies.
	if len(c.catalog.Shows) > showCount && c.isWorking() {
		c.hasChanged, c.isUrgent = true, true
	}
}

// CountPendingHandovers returns the number of channels that no longer list this node, and whose replicas may lack its catalog. A drain waits for them.
func (s *Service) CountPendingHandovers() (count int) {
	for _, c := range s.listChannels() {
		if record := c.getRecord(); !slices.Contains(record.Replicas, s.env.Self.Name) {
			c.update(func() {
				if c.isHandoverDue(record) {
					count++
				}
			})
		}
	}
	return count
}
