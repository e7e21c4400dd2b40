package distribution

import (
	"time"

	"github.com/sobel-market/livedge/internal/network/transport"
)

// All subscriptions of one node at another share a lease. Every batch of
// requests renews it and has the next sequence number, so a subscription is
// sent only when it changes. If the upstream node misses a batch or has
// forgotten the lease, it says so, and the subscriber repeats everything under a new one.

const (
	// renewalInterval is the longest time between two batches.
	renewalInterval = 500 * time.Millisecond
	// leaseTimeout ends a lease that is not renewed.
	leaseTimeout = 2200 * time.Millisecond
)

// leasePosition identifies a batch of requests. The first of a lease has sequence 0.
type leasePosition struct{ id, sequence uint64 }

// lease has the position of the next batch. An id of 0 means that there is no lease.
type lease struct {
	leasePosition
	renewedAt    time.Time
	isRenewalDue bool
}

// startLease makes every stream subscribe at the peer again. It requires p.mutex.
func (p *peer) startLease(now time.Time) {
	// Time makes the id differ from those of an earlier process.
	p.lease = lease{leasePosition: leasePosition{id: max(p.lease.id+1, uint64(now.UnixMilli()))}, renewedAt: now}
	p.leaseID.Store(p.lease.id)
	p.requests = nil
	p.hub.shouldWakeAll.Store(true)
}

// queueRequest adds a request or a fetch to the next batch, and returns the id of its lease.
func (p *peer) queueRequest(record interface{ appendTo([]byte) []byte }, now time.Time) uint64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.renewLease(now)
	if p.requests = record.appendTo(p.requests); len(p.requests) >= maxBatchBytes {
		p.closeRequests(now)
	}
	return p.lease.id
}

// renewLease opens a batch of requests unless one is open. It requires p.mutex.
func (p *peer) renewLease(now time.Time) {
	if now.Sub(p.lease.renewedAt) > leaseTimeout-renewalInterval {
		p.startLease(now)
	}
	if p.requests == nil {
		p.requests = p.lease.appendTo(nil)
		p.lease.sequence++
		p.lease.renewedAt, p.lease.isRenewalDue = now, false
		p.scheduleFlush()
	}
}

// maintainLeases renews the lease, ends an expired grant, and tells a subscriber
// that should leave this node. It requires p.mutex.
func (p *peer) maintainLeases(now time.Time) {
	if p.sourceCount.Load() > 0 && (p.lease.isRenewalDue || now.Sub(p.lease.renewedAt) >= renewalInterval) {
		p.renewLease(now)
	}
	if p.grant.id == 0 {
		return
	}
	if now.Sub(p.grant.renewedAt) > leaseTimeout {
		p.replaceGrant(0)
	}
	var flags itemFlags
	if p.hub.isDraining.Load() {
		flags |= flagDraining
	}
	if p.hub.isIsolated.Load() {
		flags |= flagIsolated
	}
	if p.hub.isImpaired.Load() {
		flags |= flagImpaired
	}
	if flags != 0 {
		p.sendStatus(flags, 0, now)
	}
}

// replaceGrant ends the peer's subscriptions at the next tick. It requires p.mutex.
func (p *peer) replaceGrant(id uint64) {
	if p.grant.id != 0 {
		p.hub.shouldWakeAll.Store(true)
	}
	p.grant = lease{leasePosition: leasePosition{id: id}}
	p.grantID.Store(id)
}

// acceptBatch reports whether the peer's batch at position is the next one.
func (p *peer) acceptBatch(position leasePosition, now time.Time) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if position.sequence == 0 && position.id != p.grant.id {
		p.replaceGrant(position.id)
	}
	if position != p.grant.leasePosition {
		if position.id != p.grant.id || position.sequence > p.grant.sequence {
			p.sendStatus(flagLeaseLost, position.id, now)
		}
		return false
	}
	p.grant.sequence++
	p.grant.renewedAt = now
	return true
}

// sendStatus requires p.mutex.
func (p *peer) sendStatus(flags itemFlags, leaseID uint64, now time.Time) {
	status := item{itemType: itemStatus, flags: flags, index: leaseID}
	p.queueMessage(transport.Message{
		Kind: p.hub.Tier.getDownstreamKinds().item, Class: transport.Control,
		Header: status.appendTo(newItemHeader(now, 0)), Deadline: now.Add(renewalInterval),
	})
}

func (p *peer) receiveStatus(status *item, now time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !status.has(flagLeaseLost) {
		p.status, p.statusAt = status.flags, now
	} else if status.index == p.lease.id {
		p.startLease(now)
	}
}
