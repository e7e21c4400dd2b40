package replica

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/config"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/network/transport"
	"github.com/sobel-market/livedge/internal/node/service/servicetest"
	"github.com/sobel-market/livedge/internal/storage/replication"
	"github.com/sobel-market/livedge/internal/storage/store"
)

const (
	testChannel  = "show"
	testTimeout  = 20 * time.Second
	pollInterval = 5 * time.Millisecond
)

// TestMain prefers a memory file system, since an origin on a busy disk hands over by design.
func TestMain(m *testing.M) {
	if info, err := os.Stat("/dev/shm"); err == nil && info.IsDir() && os.Getenv("TMPDIR") == "" {
		os.Setenv("TMPDIR", "/dev/shm")
	}
	m.Run()
}

// fixture is a cluster of regional nodes, a reader and an in-memory registry.
type fixture struct {
	testing.TB
	// isExpiryHeld makes every node keep all parts for the archive.
	isExpiryHeld atomic.Bool
	cluster      *servicetest.Cluster
	reader       *Reader
	services     map[string]*Service
	// elected receives every Origin.
	elected chan *Origin
	// saved has the payload of every part that was acknowledged.
	saved map[media.PartKey][]byte

	prepareService func(*Service)
	// slowNodes has the names of the nodes that count as overloaded.
	slowNodes sync.Map
	// runningNodes has the nodes that are never silent, and faultyDisks those whose disk may be slow.
	runningNodes, faultyDisks sync.Map
	// beforeChange, if set, is called before a change to the registry takes effect.
	beforeChange func(*cluster.Channel)
	// losesResponses makes UpdateChannel time out after it has committed.
	losesResponses atomic.Bool

	mutex sync.Mutex // serializes registry changes and restarts
}

// newFixture starts the named nodes, each in its own region, and creates testChannel on the first three.
func newFixture(t testing.TB, configure func(*config.Node), names ...string) *fixture {
	return newFixtureWithServices(t, configure, func(*Service) {}, names...)
}

// newFixtureWithServices is newFixture, and calls prepareService before each service runs.
func newFixtureWithServices(t testing.TB, configure func(*config.Node), prepareService func(*Service), names ...string) *fixture {
	nodes := []cluster.Node{{Name: "reader", Role: cluster.RoleController, Region: names[0]}}
	for _, name := range names {
		nodes = append(nodes, cluster.Node{Name: name, Role: cluster.RoleRegional, Region: name})
	}
	f := &fixture{
		TB: t, cluster: servicetest.Start(t, servicetest.Options{Nodes: nodes, Configure: configure}),
		services: map[string]*Service{}, elected: make(chan *Origin, 4096), saved: map[media.PartKey][]byte{}, prepareService: prepareService,
	}
	f.reader = NewReader(f.cluster.Node("reader").Environment)
	f.reader.registry = f
	for _, name := range names {
		f.startService(f.cluster.Node(name))
	}
	for _, name := range names {
		f.waitUntil(func() bool { return f.cluster.Node(name).CheckReady() == nil })
	}
	f.createChannel(testChannel, names[:3])
	return f
}

func (f *fixture) createChannel(id string, replicas []string) {
	f.cluster.PutChannel(cluster.Channel{ID: id, Region: replicas[0], ReplicaSet: cluster.ReplicaSet{Generation: 1, Replicas: replicas, CreatedAt: time.Now()}})
}

// GetRevision implements Registry. Every directory of the fixture is always current.
func (f *fixture) GetRevision(context.Context) (int64, error) { return 0, nil }

// UpdateChannel implements Registry.
func (f *fixture) UpdateChannel(_ context.Context, id string, change func(*cluster.Channel) error) (*cluster.Channel, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	current, _ := f.reader.env.Directory.FindChannel(id)
	updated := *current
	if err := change(&updated); err != nil {
		return nil, err
	}
	if f.beforeChange != nil {
		f.beforeChange(&updated)
	}
	f.cluster.PutChannel(updated)
	if f.losesResponses.Load() {
		return nil, context.DeadlineExceeded
	}
	return &updated, nil
}

func (f *fixture) getChannel() *cluster.Channel {
	channel, _ := f.reader.env.Directory.FindChannel(testChannel)
	return channel
}

const testShardCount = 3

func (f *fixture) startService(node *servicetest.Node) {
	service, err := newService(node.Environment, f, testShardCount)
	require.NoError(f, err)
	service.SetExpiryHold(func() (time.Time, bool) { return time.Unix(0, 0), f.isExpiryHeld.Load() })
	f.prepareService(service)
	// An origin leaves a node that is short of CPU, as every node is on a busy test machine.
	service.readCPUTime = func() time.Duration { return 0 }
	service.readBusyTime = service.readCPUTime
	service.getLag = func(name string) time.Duration {
		if _, isSlow := f.slowNodes.Load(name); isSlow {
			return time.Second
		}
		return 0
	}
	// It also leaves when a pause of the test's process looks like silence or like a slow disk.
	service.getPeer = func(name string) transport.PeerStatus {
		status := node.Transport.Peer(name)
		_, isRunning := f.runningNodes.Load(name)
		status.Silent = status.Silent && !isRunning
		return status
	}
	service.getDiskHealth = func() store.Health {
		health := service.store.GetHealth()
		if _, hasFault := f.faultyDisks.Load(node.Self.Name); !hasFault {
			health.IndexLag, health.MediaLag, health.BacklogBytes = 0, 0, 0
		}
		return health
	}
	service.OnOrigin(func(origin *Origin) { f.elected <- origin })
	f.services[node.Self.Name] = service
	f.runningNodes.Store(node.Self.Name, true)
	node.Run(func(ctx context.Context) error {
		defer f.runningNodes.Delete(node.Self.Name)
		return service.Run(ctx)
	})
}

func (f *fixture) setDiskFault(name string, fault store.Fault) {
	f.faultyDisks.Store(name, true)
	f.services[name].store.SetFault(fault)
}

func (f *fixture) restart(names ...string) {
	for _, name := range names {
		f.cluster.Stop(name)
	}
	for _, name := range names {
		f.startService(f.cluster.Restart(name))
	}
}

func (f *fixture) waitUntil(condition func() bool) {
	f.Helper()
	require.Eventually(f, condition, testTimeout, pollInterval)
}

func (f *fixture) waitUntilRepaired(name string) {
	f.Helper()
	service := f.services[name]
	f.waitUntil(func() bool {
		service.mutex.Lock()
		defer service.unlock()
		counts := service.countStreams()
		return counts.healthy+counts.missingCopy > 0 && counts.repairing+counts.catchingUp+counts.noQuorum == 0
	})
}

// lengthenSilence waits until observer finds name silent, and backdates that by replacementDelay.
func (f *fixture) lengthenSilence(observer, name string) {
	service := f.services[observer]
	f.waitUntil(func() bool {
		service.mutex.Lock()
		defer service.unlock()
		_, isSilent := service.silences[name]
		if isSilent {
			service.silences[name] = silence{since: time.Now().Add(-replacementDelay)}
		}
		return isSilent
	})
}

// dropMessages makes the node called name ignore the messages that match, until the returned function is called.
func (f *fixture) dropMessages(name string, matches func(from string, message *replication.Message) bool) (stop func()) {
	service := f.services[name]
	service.env.Transport.Handle(replication.LinkKind, func(from string, header, payload []byte) {
		service.mutex.Lock()
		defer service.unlock()
		require.NoError(f, replication.Decode(header, payload, func(message replication.Message) {
			if !matches(from, &message) {
				service.machine.Receive(from, message)
			}
		}))
	})
	return func() { service.env.Transport.Handle(replication.LinkKind, service.handleMessages) }
}

// handOver repeats the request, which a busy successor refuses, and returns the Origin of the node called name.
func (f *fixture) handOver(name string) (successor *Origin) {
	f.Helper()
	f.waitUntil(func() bool {
		for other, service := range f.services {
			service.mutex.Lock()
			if origin := service.findLocalOrigin(testChannel); other == name {
				successor = origin
			} else if origin != nil {
				service.machine.HandOver(origin.stream, name)
			}
			service.unlock()
		}
		return successor != nil
	})
	return successor
}

// drain marks the node called name as draining in every directory.
func (f *fixture) drain(name string) {
	membership := cluster.Membership{Nodes: slices.Clone(f.cluster.Membership.Nodes)}
	membership.Nodes[slices.IndexFunc(membership.Nodes, func(node cluster.Node) bool { return node.Name == name })].Draining = true
	for _, node := range membership.Nodes {
		f.cluster.Node(node.Name).Directory.Apply(cluster.Update{Membership: &membership, MembershipRevision: 1 << 40})
	}
}

func (f *fixture) withTimeout(timeout time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(f.Context(), timeout)
	f.Cleanup(cancel)
	return ctx
}

func (f *fixture) tryAcquire(name string) (*Origin, error) {
	return f.services[name].Acquire(f.withTimeout(testTimeout), testChannel)
}

func (f *fixture) acquire(name string) *Origin {
	f.Helper()
	origin, err := f.tryAcquire(name)
	require.NoError(f, err)
	return origin
}

// waitForOrigin returns the next Origin of any of the named nodes. Which survivor
// wins depends on what each has received, so a test names every one that may.
func (f *fixture) waitForOrigin(names ...string) *Origin {
	f.Helper()
	for timeout := time.After(testTimeout); ; {
		select {
		case origin := <-f.elected:
			if slices.Contains(names, origin.service.env.Self.Name) {
				return origin
			}
		case <-timeout:
			require.FailNow(f, "no node became the origin", "expected one of %v", names)
		}
	}
}

func buildEntry(origin *Origin, index uint64) media.Part {
	record := media.IndexRecord{
		Entry: media.IndexEntry{
			Index: index, Duration: 200 * time.Millisecond, CaptureTime: time.Now(),
			Tracks: []media.TrackEntry{{Track: media.TrackVideo0, Timescale: media.VideoTimescale}},
		},
		Audio: fmt.Appendf(nil, "audio %d of epoch %d", index, origin.Epoch()),
	}
	return media.Part{PartKey: media.PartKey{Channel: origin.Channel(), Index: index}, Payload: record.Encode()}
}

func buildVideo(origin *Origin, index uint64) media.Part {
	return media.Part{
		PartKey: media.PartKey{Channel: origin.Channel(), Track: media.TrackVideo0, Index: index},
		Payload: bytes.Repeat(fmt.Appendf(nil, "video %d of epoch %d;", index, origin.Epoch()), 100),
	}
}

// save appends parts and returns the notice of each.
func (f *fixture) save(origin *Origin, parts ...media.Part) map[media.PartKey]media.SaveNotice {
	f.Helper()
	arrivals := make(chan media.SaveNotice, 4096)
	origin.OnSaved(func(notice media.SaveNotice) { arrivals <- notice })
	for _, part := range parts {
		origin.Append(part)
	}
	notices := map[media.PartKey]media.SaveNotice{}
	for timeout := time.After(testTimeout); len(notices) < len(parts); {
		select {
		case notice := <-arrivals:
			if slices.ContainsFunc(parts, func(part media.Part) bool { return part.PartKey == notice.PartKey }) {
				notices[notice.PartKey] = notice
			}
		case <-timeout:
			require.FailNow(f, "parts were not saved", "%d of %d", len(notices), len(parts))
		}
	}
	return notices
}

// publish saves count entries, each with a video part.
func (f *fixture) publish(origin *Origin, count int) {
	f.Helper()
	var parts []media.Part
	for offset := range uint64(count) {
		parts = append(parts, buildEntry(origin, origin.NextIndex()+offset), buildVideo(origin, origin.NextIndex()+offset))
	}
	notices := f.save(origin, parts...)
	for _, part := range parts {
		require.True(f, notices[part.PartKey].Matches(part.Payload))
		require.NotContains(f, f.saved, part.PartKey)
		f.saved[part.PartKey] = part.Payload
	}
}

func (f *fixture) requireSavedPartsReadBack() {
	f.Helper()
	for key, expected := range f.saved {
		payload, err := f.reader.ReadPart(f.Context(), key)
		require.NoError(f, err)
		require.Equal(f, expected, payload, key)
	}
}
