package ingest

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/network/transport"
	"github.com/sobel-market/livedge/internal/node/replica"
	"github.com/sobel-market/livedge/internal/system/periodic"
)

const (
	// methodDescribeArchive takes a channel and returns its archiveStatus.
	methodDescribeArchive = "ingest.DescribeArchive"
	archiveRepairInterval = 250 * time.Millisecond
	archiveScrubInterval  = 5 * time.Second
	// archiveScrubPause follows the read of each file.
	archiveScrubPause = 2 * time.Millisecond
)

// archiveStatus tells what a node's archive may lack of the events that it has confirmed.
type archiveStatus struct {
	// IsIncomplete is true if an earlier process may have confirmed events that this disk does not have.
	IsIncomplete bool
	// DamagedIndexes has the part index of each file that cannot be read.
	DamagedIndexes []uint64
	// CoveredNodes names the lost nodes for which the archive has every event that they confirmed together with the caller.
	CoveredNodes []string
	// IsInUse is the result of eventArchive.isInUse.
	IsInUse bool
}

// archiveRepair copies the other nodes' events of this node's channels: at its start, since its
// disk may be old or empty, after each change of a replica set, and when a file or a replica is lost.
type archiveRepair struct {
	*eventArchive
	replicas *replica.Service
	isReady  atomic.Bool
	coverage *archiveCoverage

	mutex sync.Mutex // guards copies
	// copies has the last complete copy of each channel from each node.
	copies map[string]map[string]archiveCopy
}

// archiveCopy identifies the replica set at the start of a copy.
type archiveCopy struct {
	generation uint32
	version    uint64
	isProposed bool
	// isOutdated is true if a file or a replica of the channel has been lost since.
	isOutdated bool
}

func newArchiveCopy(record *cluster.Channel) archiveCopy {
	return archiveCopy{generation: record.Generation, version: record.ReplicaVersion, isProposed: len(record.ProposedReplicas) > 0}
}

func newArchiveRepair(archive *eventArchive, replicas *replica.Service) *archiveRepair {
	r := &archiveRepair{eventArchive: archive, replicas: replicas, coverage: newArchiveCoverage(), copies: map[string]map[string]archiveCopy{}}
	transport.Serve(r.env.Transport, methodDescribeArchive, r.serveDescribeArchive)
	if r.isEnabled {
		r.env.Ready("event archive", r.checkReady)
		replicas.SetRepairCheck(r.isRepaired)
		replicas.VisitEntriesBeforeExpiry(eventRetention, r.storeEntry)
		_ = os.Mkdir(r.path, 0o700) // It makes isInUse true in the next process. A write reports the error.
	}
	return r
}

func (r *archiveRepair) run(ctx context.Context) {
	if !r.isEnabled {
		r.copyRemainingArchives(ctx)
		return
	}
	var scrub sync.WaitGroup
	defer scrub.Wait()
	scrub.Go(func() { periodic.Run(ctx, archiveScrubInterval, func() { r.scrubFiles(ctx) }) })
	periodic.Run(ctx, archiveRepairInterval, func() {
		records := r.listChannels()
		r.observePeers(records)
		for _, peer := range r.listPeers() {
			r.copyChannels(ctx, peer, records)
		}
	})
}

// copyRemainingArchives copies once from each peer that has, or recently had, a shorter retention than this node.
func (r *archiveRepair) copyRemainingArchives(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, eventRetention)
	defer cancel()
	isFinished := map[string]bool{}
	periodic.Run(ctx, archiveRepairInterval, func() {
		if !r.replicas.HasBaseline() {
			return
		}
		records := r.listChannels()
		for _, peer := range r.listPeers() {
			isDue := func(record *cluster.Channel) bool {
				_, found := r.findCopy(record.ID, peer)
				return !found && replica.IsHolder(record, peer)
			}
			if isFinished[peer] = isFinished[peer] || !slices.ContainsFunc(slices.Collect(maps.Values(records)), isDue); isFinished[peer] || isSilent(r.env, peer) {
				continue
			}
			status, err := r.fetchStatus(ctx, peer, "")
			if isFinished[peer] = err == nil && !status.IsInUse; status.IsInUse {
				r.copyChannels(ctx, peer, records)
			}
		}
		if !slices.ContainsFunc(r.listPeers(), func(peer string) bool { return !isFinished[peer] }) {
			cancel()
		}
	})
}

// observePeers has a channel copied again when one of its replicas is lost, and when it returns, since this node may have been the one that was cut off.
func (r *archiveRepair) observePeers(records map[string]*cluster.Channel) {
	// A removed node can still have a replica index.
	names := r.listPeers()
	for _, record := range records {
		names = append(names, record.ListHolders()...)
	}
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		if !r.coverage.observePeer(name, r.env.Transport.Peer(name), time.Now()) {
			continue
		}
		for _, record := range records {
			if replica.IsHolder(record, name) {
				r.repeatCopies(record.ID)
			}
		}
	}
}

func (r *archiveRepair) listPeers() (names []string) {
	for _, node := range r.env.Directory.Members().WithRole(cluster.RoleRegional) {
		if node.Name != r.env.Self.Name {
			names = append(names, node.Name)
		}
	}
	return names
}

// mayHaveLostEvents reports whether an earlier process may have confirmed events of channel that have not expired.
func (r *archiveRepair) mayHaveLostEvents(channel string) bool {
	return r.isEnabled && time.Since(r.startedAt) < eventRetention && r.replicas.MayHaveHeld(channel)
}

// listChannels returns the channels whose events this node must have, and forgets the copies of the others.
func (r *archiveRepair) listChannels() map[string]*cluster.Channel {
	records := map[string]*cluster.Channel{}
	for record := range r.env.Directory.Channels() {
		if slices.Contains(listVoters(record), r.env.Self.Name) || r.mayHaveLostEvents(record.ID) {
			records[record.ID] = record
		}
	}
	r.coverage.removeChannels(func(channel string) bool { return records[channel] == nil })
	r.mutex.Lock()
	defer r.mutex.Unlock()
	maps.DeleteFunc(r.copies, func(channel string, _ map[string]archiveCopy) bool { return records[channel] == nil })
	return records
}

func (r *archiveRepair) findCopy(channel, peer string) (archiveCopy, bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	last, found := r.copies[channel][peer]
	return last, found
}

func (r *archiveRepair) isCopyDue(record *cluster.Channel, peer string) bool {
	last, found := r.findCopy(record.ID, peer)
	return (!found || last != newArchiveCopy(record)) && !isSilent(r.env, peer)
}

// listUncopiedPeers returns the nodes from which this process has never copied channel.
func (r *archiveRepair) listUncopiedPeers(channel string) []string {
	return slices.DeleteFunc(r.listPeers(), func(peer string) bool { _, found := r.findCopy(channel, peer); return found })
}

func (r *archiveRepair) copyChannels(ctx context.Context, peer string, records map[string]*cluster.Channel) {
	var group errgroup.Group
	group.SetLimit(maxConcurrentRecoveries)
	for _, record := range records {
		if ctx.Err() == nil && r.isCopyDue(record, peer) {
			group.Go(func() error { return r.copyBatches(ctx, peer, record) })
		}
	}
	if err := group.Wait(); err != nil {
		r.env.Logger.Debug("cannot copy archived events", "node", peer, "error", err)
	}
}

func (r *archiveRepair) copyBatches(ctx context.Context, peer string, record *cluster.Channel) error {
	lostNames := r.coverage.listLost()
	status, err := r.fetchStatus(ctx, peer, record.ID)
	if err != nil {
		return err
	}
	incarnation := r.env.Transport.Peer(peer).Incarnation
	batches, err := r.downloadBatches(ctx, peer, record.ID)
	err = transport.IgnoreUnknownMethod(err)
	for _, events := range batches {
		_, writeErr := r.serveArchiveEvents(ctx, peer, archiveRequest{record.ID, events})
		if err = errors.Join(err, writeErr); ctx.Err() != nil {
			return ctx.Err()
		}
	}
	if err != nil {
		return err
	} else if r.env.Transport.Peer(peer).Incarnation != incarnation {
		return fmt.Errorf("node %s has restarted during the copy of channel %s", peer, record.ID)
	}
	r.coverage.addPairs(record.ID, status.CoveredNodes, r.env.Self.Name)
	if !status.IsIncomplete {
		r.coverage.addPairs(record.ID, append(lostNames, status.CoveredNodes...), peer)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.copies[record.ID] == nil {
		r.copies[record.ID] = map[string]archiveCopy{}
	}
	r.copies[record.ID][peer] = newArchiveCopy(record)
	return nil
}

// scrubFiles has the channel of each damaged file copied again.
func (r *archiveRepair) scrubFiles(ctx context.Context) {
	files, _ := r.listFiles(func(_ string, isExpired bool) bool { return !isExpired }) // removeExpiredFiles logs the error.
	for _, file := range files {
		if _, err := file.readEvents(); err != nil {
			r.env.Logger.Warn("a file of archived events is damaged", "file", file.path, "error", err)
			r.repeatCopies(file.channel)
		}
		select {
		case <-time.After(archiveScrubPause):
		case <-ctx.Done():
			return
		}
	}
}

func (r *archiveRepair) repeatCopies(channel string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for peer := range r.copies[channel] {
		r.copies[channel][peer] = archiveCopy{isOutdated: true}
	}
}

func (r *archiveRepair) isRepaired(channel string) bool {
	record, found := r.env.Directory.FindChannel(channel)
	return !found || !slices.Contains(listVoters(record), r.env.Self.Name) ||
		!slices.ContainsFunc(r.listPeers(), func(peer string) bool { return r.isCopyDue(record, peer) })
}

// checkReady fails until the node has copied what it may have lost from every node that answers.
func (r *archiveRepair) checkReady() error {
	if r.isReady.Load() {
		return nil
	}
	hasBaseline := r.replicas.HasBaseline()
	for record := range r.env.Directory.Channels() {
		if !r.mayHaveLostEvents(record.ID) {
			continue
		}
		for _, peer := range r.listUncopiedPeers(record.ID) {
			if !isSilent(r.env, peer) {
				return fmt.Errorf("copying the events of channel %s from %s", record.ID, peer)
			}
		}
	}
	r.isReady.CompareAndSwap(false, hasBaseline)
	return nil
}

// wasRecentHolder reports whether a replica set of record that was current within eventRetention lists peer.
func (r *archiveRepair) wasRecentHolder(record *cluster.Channel, peer string) bool {
	for _, set := range slices.Backward(append(slices.Clip(record.EarlierSets), record.ReplicaSet)) {
		if slices.Contains(set.ListHolders(), peer) {
			return true
		} else if r.env.Transport.Now().Sub(set.CreatedAt) > eventRetention {
			break
		}
	}
	return false
}

// canOmitPeer reports whether this node has every event that it has confirmed together with peer, from which it has not copied.
func (r *archiveRepair) canOmitPeer(record *cluster.Channel, peer string) bool {
	return !replica.IsHolder(record, peer) || isSilent(r.env, peer) && r.replicas.HasCaughtUpWithout(record.ID, peer) &&
		(!r.wasRecentHolder(record, peer) || len(r.coverage.selectCovered(record.ID, []string{peer}, r.env.Self.Name)) > 0)
}

func (r *archiveRepair) serveDescribeArchive(_ context.Context, caller, channel string) (status archiveStatus, err error) {
	record, found := r.env.Directory.FindChannel(channel)
	status.IsIncomplete = r.mayHaveLostEvents(channel) &&
		slices.ContainsFunc(r.listUncopiedPeers(channel), func(peer string) bool { return !found || !r.canOmitPeer(record, peer) })
	status.CoveredNodes, status.IsInUse = r.coverage.selectCovered(channel, r.listPeers(), caller), r.isInUse()
	_, status.DamagedIndexes, err = r.readBatches(channel)
	return status, err
}
