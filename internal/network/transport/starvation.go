package transport

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/sobel-market/livedge/internal/network/transport/link"
	"github.com/sobel-market/livedge/internal/system/starvation"
	"github.com/sobel-market/livedge/internal/system/threads"
)

// siteDelayInterval is the time between measurements of GetSiteDelay.
const siteDelayInterval = 500 * time.Millisecond

// starvationMonitor is the node's verdict on its machine. Only monitorLoad changes it.
type starvationMonitor struct {
	starvation.Monitor
	// siteDelay is a time.Duration from siteDelayAt.
	siteDelay   atomic.Int64
	siteDelayAt time.Duration
	isDisabled  bool
}

// GetStarvation returns whether the machine withholds CPU time from this node. Its peers see it as PeerStatus.PeerStarvation.
func (t *Transport) GetStarvation() starvation.Level { return t.load.starvation.GetLevel() }

// DisableStarvationMonitor keeps GetStarvation at starvation.None. It is for tests whose nodes share a process: they
// would all be starved at once on a busy machine, and each would probe for the CPU time of all. Call it before Run.
func (t *Transport) DisableStarvationMonitor() { t.load.starvation.isDisabled = true }

// GetSiteDelay returns link.FindSharedDelay for the other nodes of this node's site and role.
func (t *Transport) GetSiteDelay() time.Duration {
	return time.Duration(t.load.starvation.siteDelay.Load())
}

// updateStarvation takes the lateness of the timer of monitorLoad.
func (t *Transport) updateStarvation(now, lateness time.Duration) {
	m, previous := &t.load.starvation, t.GetStarvation()
	if m.isDisabled {
		return
	}
	if now >= m.siteDelayAt+siteDelayInterval {
		m.siteDelay.Store(int64(t.measureSiteDelay()))
		m.siteDelayAt = now
	}
	m.Update(now, starvation.Sample{Lateness: lateness, SiteDelay: t.GetSiteDelay(), Cores: cmp.Or(t.self.Capacity.CPUCores, float64(threads.GetLimit()))})
	if level := t.GetStarvation(); level.IsAvoided() && !previous.IsAvoided() {
		t.logger.Warn("the machine withholds CPU time, so work moves to other nodes",
			"late_timer_share", m.GetLateShare(), "steal_share", m.GetStealShare(), "site_delay", t.GetSiteDelay())
	} else if previous.IsAvoided() && !level.IsAvoided() {
		t.logger.Info("the machine gives CPU time again")
	}
}

// measureSiteDelay opens and watches no link.
func (t *Transport) measureSiteDelay() time.Duration {
	var statuses []PeerStatus
	for _, node := range t.directory.Members().InSite(t.self.Role, t.self.Site) {
		t.mutex.RLock()
		p := t.peers[node.Name]
		t.mutex.RUnlock()
		if p != nil {
			p.mutex.Lock()
			statuses = append(statuses, p.getStatus(t.clock.Monotonic()))
			p.mutex.Unlock()
		}
	}
	return link.FindSharedDelay(statuses, t.Now())
}
