package shows

import (
	"context"
	"encoding/json"
	"fmt"
	"iter"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/config"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/network/transport"
	"github.com/sobel-market/livedge/internal/node/replica"
	"github.com/sobel-market/livedge/internal/node/service"
	"github.com/sobel-market/livedge/internal/node/webhook"
	"github.com/sobel-market/livedge/internal/storage/archive"
)

const (
	simulatedChannel = "ch0"
	simulatedArchive = "s3://shows"
	// maxNodeCount includes the spares, whose names continue the alphabet.
	maxNodeCount = 6
)

var replicaNames = []string{"a", "b", "c"}

// savedEntry is an acknowledged entry of the simulated log.
type savedEntry struct {
	record *media.IndexRecord
	slots  map[media.Track][]byte
	// items has its frames and bids, and holders whether each node's disk has it.
	items   []string
	holders [maxNodeCount]bool
}

// simulatedCluster is three real services over a model of the part log and of the links.
type simulatedCluster struct {
	// omitsClusterID makes the entries those of an earlier release.
	omitsClusterID bool

	t         *testing.T
	name      string
	store     *checkedStore
	directory *cluster.Directory
	nodes     []*simulatedNode
	// host is nil between sessions. Only the test's goroutine uses it and nextIndex.
	host      *simulatedHost
	nextIndex uint64

	mutex   sync.Mutex // guards the fields below, and those of each node's process
	entries []savedEntry
	// isCut is true for a link that is down, by the indexes of its nodes.
	isCut             [maxNodeCount][maxNodeCount]bool
	notifiedShows     map[string]bool
	isReceiverFailing bool
	// sealedAt is zero, or when a restart of all replicas closed the generation.
	sealedAt time.Time
}

type simulatedNode struct {
	cluster    *simulatedCluster
	index      int
	name       string
	config     config.Node
	storeFault atomic.Int32
	// process is nil while the node is stopped.
	process *simulatedProcess
	// isDiskFull keeps new entries from the disk.
	isDiskFull bool
	// cutoff is the capture time before which the node has expired its entries.
	cutoff time.Time
}

// simulatedProcess is one start of a node. It is the service's peerNetwork, Log, logReader and notificationPoster.
type simulatedProcess struct {
	*simulatedNode
	service  *Service
	stop     func()
	handlers map[string]bytesHandler
	observer replica.Observer
	getHold  func() (time.Time, bool)
}

func newSimulatedCluster(t *testing.T, name string, store *checkedStore, clusterID uint64) *simulatedCluster {
	c := &simulatedCluster{t: t, name: name, store: store, notifiedShows: map[string]bool{}}
	membership := cluster.Membership{ClusterID: clusterID}
	for index, name := range replicaNames {
		membership.Nodes = append(membership.Nodes, cluster.Node{Name: name, Role: cluster.RoleRegional, Region: name})
		settings := config.Default()
		settings.DataDirectory, settings.Archive = t.TempDir(), simulatedArchive
		c.nodes = append(c.nodes, &simulatedNode{cluster: c, index: index, name: name, config: settings})
	}
	c.directory = cluster.NewDirectory(membership)
	c.directory.Apply(cluster.Update{Revision: 1, Membership: &membership, MembershipRevision: 1})
	t.Cleanup(c.stopNodes)
	return c
}

func (c *simulatedCluster) update(change func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	change()
}

func (c *simulatedCluster) getRecord() cluster.Channel {
	return c.directory.GetChannelRecord(simulatedChannel)
}

func (c *simulatedCluster) putRecord(record cluster.Channel) {
	record.Revision = c.directory.Revision() + 1
	c.directory.Apply(cluster.Update{Revision: record.Revision, Channels: []*cluster.Channel{&record}})
}

func (c *simulatedCluster) startNodes() {
	for _, node := range c.nodes {
		node.startProcess()
	}
}

func (c *simulatedCluster) stopNodes() {
	for _, node := range c.nodes {
		node.stopProcess()
	}
}

func runWithTicker(ctx context.Context, interval time.Duration, task func()) {
	for ticks := time.Tick(interval); ; task() {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
	}
}

func (n *simulatedNode) startProcess() {
	if n.process != nil {
		return
	}
	c, process := n.cluster, &simulatedProcess{simulatedNode: n, handlers: map[string]bytesHandler{}}
	self, _ := c.directory.Members().FindNode(n.name)
	env := &environment{Transport: process, Environment: &service.Environment{
		Config: n.config, Self: self, Metrics: prometheus.NewRegistry(), Directory: c.directory, Ready: func(string, func() error) {},
		Logger: slog.New(slog.NewTextHandler(c.t.Output(), nil)).With("node", c.name+"/"+n.name),
	}}
	used := dependencies{log: process, reader: process, poster: process, runPeriodically: runWithTicker}
	var err error
	if n.config.Archive != "" {
		// The embedded store only formats URLs.
		formatter, err := archive.Open("file:///shows")
		require.NoError(c.t, err)
		used.archive = storeClient{formatter, n}
	}
	process.service, err = newService(env, used)
	require.NoError(c.t, err)
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	process.stop = func() { cancel(); running.Wait() }
	c.update(func() { n.process = process })
	running.Go(func() { _ = process.service.Run(ctx) })
}

func (n *simulatedNode) stopProcess() {
	if process := n.process; process != nil {
		n.cluster.update(func() { n.process = nil })
		process.stop()
	}
}

func (n *simulatedNode) getShowsDirectory() string {
	return filepath.Join(n.config.DataDirectory, "shows")
}

// setDiskFull makes the writes of the node's entries and catalogs fail, or undoes that.
func (n *simulatedNode) setDiskFull(isFull bool) {
	n.cluster.update(func() { n.isDiskFull = isFull })
	from, to := n.getShowsDirectory(), n.getShowsDirectory()+".full"
	if !isFull {
		from, to = to, from
	}
	require.NoError(n.cluster.t, os.Rename(from, to))
}

// eraseDisk needs a stopped node.
func (n *simulatedNode) eraseDisk() {
	n.config.DataDirectory = n.cluster.t.TempDir()
	n.cluster.update(func() {
		for index := range n.cluster.entries {
			n.cluster.entries[index].holders[n.index] = false
		}
	})
}

// listReachable returns the running nodes that n has a link to, itself included. It needs the cluster's mutex.
func (n *simulatedNode) listReachable() []*simulatedNode {
	return slices.DeleteFunc(slices.Clone(n.cluster.nodes), func(peer *simulatedNode) bool {
		return n.process == nil || peer.process == nil || n.cluster.isCut[n.index][peer.index]
	})
}

// findPeer returns nil if the node called name is unreachable.
func (p *simulatedProcess) findPeer(name string) (found *simulatedProcess) {
	p.cluster.update(func() {
		if peer := p.cluster.nodes[name[0]-'a']; p.process == p && slices.Contains(p.listReachable(), peer) {
			found = peer.process
		}
	})
	return found
}

func (*simulatedProcess) Now() time.Time        { return time.Now() }
func (*simulatedProcess) CheckClock() error     { return nil }
func (*simulatedProcess) GetLag() time.Duration { return 0 }

func (p *simulatedProcess) Peer(name string) transport.PeerStatus {
	return transport.PeerStatus{Name: name, Silent: p.findPeer(name) == nil}
}

func (p *simulatedProcess) serveBytes(method string, handler bytesHandler) {
	p.handlers[method] = handler
}

func (p *simulatedProcess) callBytes(ctx context.Context, name, method string, request []byte) ([]byte, error) {
	if time.Sleep(10 * time.Millisecond); ctx.Err() != nil {
		return nil, ctx.Err()
	}
	if peer := p.findPeer(name); peer != nil {
		if response, err := peer.handlers[method](ctx, p.name, request); p.findPeer(name) == peer && err != nil {
			return nil, &transport.RemoteError{Message: err.Error()}
		} else if p.findPeer(name) == peer {
			return response, nil
		}
	}
	return nil, transport.ErrUnreachable
}

func (p *simulatedProcess) Observe(observer replica.Observer)              { p.observer = observer }
func (p *simulatedProcess) SetExpiryHold(getHold func() (time.Time, bool)) { p.getHold = getHold }

func (p *simulatedProcess) TryDelivery(_ context.Context, notification webhook.Notification, _ time.Duration) (isSettled bool) {
	p.cluster.update(func() {
		if isSettled = !p.cluster.isReceiverFailing; isSettled {
			p.cluster.notifiedShows[notification.ShowID] = true
		}
	})
	return isSettled
}

// findEntry returns nil if the log never had the entry at index. It needs the mutex.
func (c *simulatedCluster) findEntry(index uint64) *savedEntry {
	position, found := slices.BinarySearchFunc(c.entries, index, func(entry savedEntry, index uint64) int { return int(int64(entry.record.Entry.Index - index)) })
	if !found {
		return nil
	}
	return &c.entries[position]
}

func (p *simulatedProcess) GetLogStatus(string) (status replica.LogStatus) {
	record := p.cluster.getRecord()
	p.cluster.update(func() {
		status = replica.LogStatus{Generation: record.Generation, IsCaughtUp: true, IsClosed: !p.cluster.sealedAt.IsZero(), SealAge: time.Since(p.cluster.sealedAt)}
		for _, entry := range slices.Backward(p.cluster.entries) {
			if record.Deleted || media.GenerationOf(entry.record.Entry.Index) != record.Generation {
				return
			} else if entry.holders[p.index] {
				status.Last = &entry.record.Entry
				return
			}
		}
	})
	return status
}

func (p *simulatedProcess) ReadDeleted(key media.PartKey) (payload []byte, epoch uint64) {
	p.cluster.update(func() {
		if entry := p.cluster.findEntry(key.Index); entry != nil && entry.holders[p.index] {
			payload, epoch = entry.slots[key.Track], 1
		}
	})
	return payload, epoch
}

func (c *simulatedCluster) isLive(index uint64) bool {
	record := c.getRecord()
	return !record.Deleted && media.GenerationOf(index) >= record.GetFirstGeneration()
}

func (p *simulatedProcess) ReadLocal(key media.PartKey) []byte {
	if payload, _ := p.ReadDeleted(key); p.cluster.isLive(key.Index) {
		return payload
	}
	return nil
}

// readFromMajority calls read with the cluster's mutex held. Like replica.Reader, it waits for up to 9 s for a majority.
func (p *simulatedProcess) readFromMajority(ctx context.Context, read func(isHeld func(*savedEntry) bool) error) error {
	err := replica.ErrUnknown
	for attempt := 0; attempt < 45 && ctx.Err() == nil; attempt++ {
		var reachable []*simulatedNode
		p.cluster.update(func() {
			if reachable = p.listReachable(); len(reachable) >= 2 {
				err = read(func(entry *savedEntry) bool {
					return slices.ContainsFunc(reachable, func(node *simulatedNode) bool { return entry.holders[node.index] })
				})
			}
		})
		if len(reachable) >= 2 {
			break
		}
		time.Sleep(200 * time.Millisecond)
	}
	return err
}

func (p *simulatedProcess) ReadPart(ctx context.Context, key media.PartKey) (payload []byte, _ error) {
	err := p.readFromMajority(ctx, func(isHeld func(*savedEntry) bool) error {
		switch entry := p.cluster.findEntry(key.Index); {
		case !p.cluster.isLive(key.Index), entry != nil && !slices.Contains(entry.holders[:], true):
			return replica.ErrRemoved
		case entry == nil || entry.slots[key.Track] == nil:
			return replica.ErrAbsent
		case !isHeld(entry):
			return replica.ErrUnknown
		default:
			payload = entry.slots[key.Track]
			return nil
		}
	})
	return payload, err
}

func (p *simulatedProcess) ScanFrom(ctx context.Context, _ string, index uint64, visit func(*media.IndexRecord), onGap func(uint64) error) error {
	// records has nil for each gap.
	var records []*media.IndexRecord
	err := p.readFromMajority(ctx, func(isHeld func(*savedEntry) bool) error {
		hasGap := false
		for _, entry := range p.cluster.entries {
			next := entry.record.Entry.Index
			if next < index || !p.cluster.isLive(next) {
				continue
			}
			isSuccessor := next == index || next == media.FirstIndex(media.GenerationOf(index)+1)
			if hasGap, index = hasGap || !isSuccessor || !isHeld(&entry), next+1; isHeld(&entry) {
				if hasGap {
					records, hasGap = append(records, nil), false
				}
				records = append(records, entry.record)
			} else if slices.Contains(entry.holders[:], true) {
				return replica.ErrUnknown
			}
		}
		if hasGap || p.cluster.getRecord().Generation > media.GenerationOf(index)+1 {
			records = append(records, nil)
		}
		return nil
	})
	for position, record := range records {
		if err == nil && record == nil && position+1 < len(records) {
			err = onGap(records[position+1].Entry.Index)
		} else if err == nil && record == nil {
			err = onGap(max(index, media.FirstIndex(p.cluster.getRecord().Generation)))
		} else if err == nil {
			visit(record)
		}
	}
	return err
}

// ScanIndex makes the process the recording.Store of the log. It ignores the range.
func (p *simulatedProcess) ScanIndex(ctx context.Context, _ string, _, _ time.Time) iter.Seq2[*media.IndexRecord, error] {
	return func(yield func(*media.IndexRecord, error) bool) {
		isActive := true
		visit := func(record *media.IndexRecord) { isActive = isActive && yield(record, nil) }
		if err := p.ScanFrom(ctx, simulatedChannel, 0, visit, func(uint64) error { return nil }); err != nil && isActive {
			yield(nil, err)
		}
	}
}

// maintainLog copies entries to the nodes that lack them, and expires what neither retention nor a reachable node's hold keeps.
func (c *simulatedCluster) maintainLog() {
	var holds [maxNodeCount]time.Time
	for index, node := range c.nodes {
		if holds[index] = time.Now(); node.process != nil && node.process.getHold != nil {
			if from, isHeld := node.process.getHold(); isHeld {
				holds[index] = from.Add(-10 * time.Second)
			}
		}
	}
	for _, node := range c.nodes {
		if node.process == nil {
			continue
		}
		hasNewEntry := false
		c.update(func() {
			reachable := node.listReachable()
			node.cutoff = time.Now().Add(-node.config.Retention)
			for _, peer := range reachable {
				if node.process.getHold != nil && holds[peer.index].Before(node.cutoff) {
					node.cutoff = holds[peer.index]
				}
			}
			for index := range c.entries {
				entry := &c.entries[index]
				if entry.record.Entry.CaptureTime.Before(node.cutoff) {
					entry.holders[node.index] = false
				} else if !entry.holders[node.index] && !node.isDiskFull && slices.ContainsFunc(reachable, func(peer *simulatedNode) bool { return entry.holders[peer.index] }) && c.isLive(entry.record.Entry.Index) {
					entry.holders[node.index], hasNewEntry = true, true
				}
			}
		})
		if hasNewEntry {
			node.process.observer.OnSaved(media.SaveNotice{PartKey: media.PartKey{Channel: simulatedChannel}})
		}
	}
}

// listShows is List at the node that has index.
func (c *simulatedCluster) listShows(index int) (summaries []Summary, _ error) {
	record := c.getRecord()
	response, err := callReplicas(c.t.Context(), c.nodes[index].process.service.env, &record, methodList, newChannelKey(&record))
	if err != nil {
		return nil, fmt.Errorf("list the shows: %w", err)
	}
	return summaries, json.Unmarshal(response, &summaries)
}
