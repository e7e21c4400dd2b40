package ingest

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/client"
	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/config"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/network/transport"
	"github.com/sobel-market/livedge/internal/node/directory"
	"github.com/sobel-market/livedge/internal/node/replica"
	"github.com/sobel-market/livedge/internal/node/service/servicetest"
	"github.com/sobel-market/livedge/internal/node/shows"
	"github.com/sobel-market/livedge/internal/node/webhook"
	"github.com/sobel-market/livedge/internal/protocol/publish"
	"github.com/sobel-market/livedge/internal/testbed/emulator"
	"github.com/sobel-market/livedge/internal/testbed/host"
	"github.com/sobel-market/livedge/internal/testbed/synthetic"
)

const (
	testChannel   = "show"
	testStreamKey = "stream-key-0123456789"
	testTimeout   = 20 * time.Second
)

var replicaNames = []string{"a", "b", "c"}

const registryName = "registry"

// fixture is four regional nodes, of which "d" is no replica of testChannel, and a registry node that serves nothing.
type fixture struct {
	*testing.T
	cluster *servicetest.Cluster
	record  cluster.Channel
	reader  *replica.Reader
	// states has the state of each notification that the receiver at webhookURL accepts, without repetitions.
	states     chan ShowState
	webhookURL string
	// rejectsWebhooks makes that receiver fail.
	rejectsWebhooks atomic.Bool
	// replicas maps the name of each running node to its *replica.Service.
	replicas sync.Map
	// services maps the name of each node to the *Service of its latest process.
	services sync.Map
	// observers maps the name of each node to the *chunkObserver of its latest process.
	observers sync.Map
}

func newFixture(t *testing.T) *fixture { return newConfiguredFixture(t, func(*config.Node) {}) }

func newConfiguredFixture(t *testing.T, editConfig func(*config.Node)) *fixture {
	t.Parallel()
	return newSerialFixture(t, editConfig)
}

// newSerialFixture does not compete with the other tests' clusters for the CPU.
func newSerialFixture(t *testing.T, editConfig func(*config.Node)) *fixture {
	var nodes []cluster.Node
	for _, name := range []string{"a", "b", "c", "d"} {
		nodes = append(nodes, cluster.Node{Name: name, Role: cluster.RoleRegional, Region: name})
	}
	registryNode := cluster.Node{Name: registryName, Role: cluster.RoleRegistry, Region: "a"}
	configure := func(node *config.Node) {
		node.ReconnectWindow = 4 * time.Second
		editConfig(node)
	}
	f := &fixture{T: t, cluster: servicetest.Start(t, servicetest.Options{Nodes: append(nodes, registryNode), Configure: configure}), states: make(chan ShowState, 100)}
	f.webhookURL = f.startWebhookReceiver()
	for _, member := range nodes {
		f.startServices(f.cluster.Node(member.Name))
	}
	f.reader = replica.NewReader(f.cluster.Node("d").Environment)
	for _, member := range nodes {
		f.waitUntil(func() bool { return f.cluster.Node(member.Name).CheckReady() == nil })
	}
	f.record = cluster.Channel{
		ID: testChannel, StreamKeyHash: cluster.HashStreamKey(testStreamKey),
		ReplicaSet: cluster.ReplicaSet{Generation: 1, Replicas: replicaNames, CreatedAt: time.Now()},
	}
	f.cluster.PutChannel(f.record)
	return f
}

func (f *fixture) startServices(node *servicetest.Node) *Service {
	target, err := json.Marshal(webhook.Target{URL: f.webhookURL})
	require.NoError(f, err)
	node.Directory.Apply(cluster.Update{Settings: []cluster.Setting{{Key: webhook.SettingKey, Revision: 1, Value: target}}})
	_, err = directory.New(node.Environment, nil)
	require.NoError(f, err)
	replicas, err := replica.New(node.Environment, nil)
	require.NoError(f, err)
	hosts, err := New(node.Environment, replicas)
	require.NoError(f, err)
	catalogs, err := shows.New(node.Environment, replicas)
	require.NoError(f, err)
	replicas.IgnoreTestLoad(func(name string) bool { _, isRunning := f.replicas.Load(name); return isRunning })
	observer := &chunkObserver{}
	replicas.Observe(observer)
	f.observers.Store(node.Self.Name, observer)
	f.replicas.Store(node.Self.Name, replicas)
	node.Run(func(ctx context.Context) error {
		defer f.replicas.Delete(node.Self.Name)
		return replicas.Run(ctx)
	})
	f.services.Store(node.Self.Name, hosts)
	node.Run(hosts.Run)
	node.Run(catalogs.Run)
	return hosts
}

// waitForPartsAt is waitForParts for a test that needs origin to have saved them.
// A host claims another replica if a busy machine delays the answers of its origin.
func (f *fixture) waitForPartsAt(origin string, count uint64) {
	f.Helper()
	replicas, _ := f.replicas.Load(origin)
	var first uint64
	f.waitUntil(func() bool {
		status := f.getStatus()
		if status.Origin != origin && status.PartIndex > 0 {
			replicas.(*replica.Service).TakeOver(testChannel)
		}
		if first = cmp.Or(first, status.PartIndex); status.Origin != origin || !status.HostConnected {
			first = 0
		}
		return first > 0 && status.PartIndex >= first+count
	})
}

func (f *fixture) waitUntil(condition func() bool) {
	f.Helper()
	require.Eventually(f, condition, testTimeout, 10*time.Millisecond)
}

func (f *fixture) getStatus() ShowStatus {
	status, _ := GetShowStatus(f.Context(), f.cluster.Node("d").Environment, testChannel)
	return status
}

// waitForParts waits until the origin has saved count more entries.
func (f *fixture) waitForParts(count uint64) {
	f.Helper()
	var first uint64
	f.waitUntil(func() bool { first = f.getStatus().PartIndex; return first > 0 })
	f.waitUntil(func() bool { return f.getStatus().PartIndex >= first+count })
}

type testHost struct {
	stop      context.CancelFunc
	done      chan error
	publisher atomic.Pointer[client.Publisher]

	mutex            sync.Mutex // guards acknowledgements
	acknowledgements []client.Acknowledgement
}

// startHost starts a host that knows only node "d".
func (f *fixture) startHost(configure func(*host.Options)) *testHost {
	ctx, stop := context.WithCancel(f.Context())
	started := &testHost{stop: stop, done: make(chan error, 1)}
	options := host.Options{
		Source: synthetic.Options{VideoBitrates: []int{1_000_000, 100_000}, AudioBitrate: 64000}, EndShow: true,
		OnStart: started.publisher.Store, DrainTimeout: testTimeout,
		Publisher: client.PublisherOptions{
			URLs: []string{f.cluster.Node("d").Self.PublishURL}, Channel: testChannel, StreamKey: testStreamKey,
			TLSConfig: &tls.Config{RootCAs: f.cluster.Authority.Pool()},
			OnAcknowledgement: func(acknowledgement client.Acknowledgement) {
				started.mutex.Lock()
				defer started.mutex.Unlock()
				started.acknowledgements = append(started.acknowledgements, acknowledgement)
			},
		},
	}
	if configure != nil {
		configure(&options)
	}
	go func() { started.done <- host.Run(ctx, options) }()
	return started
}

func (f *fixture) waitForHost(started *testHost) error {
	f.Helper()
	select {
	case err := <-started.done:
		return err
	case <-time.After(2 * testTimeout):
		require.FailNow(f, "the host did not stop")
		return nil
	}
}

// finishHost stops the host and checks that each of its frames is in the part that its acknowledgement names.
func (f *fixture) finishHost(started *testHost) {
	f.Helper()
	started.stop()
	require.NoError(f, f.waitForHost(started))
	stats := started.publisher.Load().Stats()
	require.Equal(f, stats.WrittenFrames, stats.SavedFrames)
	f.checkAcknowledgedSlots(started)
}

// checkAcknowledgedSlots requires that each frame that a stopped host was told is saved is in the named slot.
func (f *fixture) checkAcknowledgedSlots(started *testHost) {
	f.Helper()
	for _, acknowledgement := range started.acknowledgements {
		if !acknowledgement.Saved {
			continue
		}
		frames := f.readAcknowledgedSlot(acknowledgement)
		readStamp, number := synthetic.ReadAudioStamp, acknowledgement.FirstFrame
		if acknowledgement.Track.IsVideo() {
			readStamp = synthetic.ReadVideoStamp
		}
		for _, data := range frames {
			if stamp, found := readStamp(data); found {
				require.Equal(f, number, stamp.Index)
				number++
			}
		}
		require.EqualValues(f, acknowledgement.FrameCount, number-acknowledgement.FirstFrame)
	}
}

// readAcknowledgedSlot returns the data of the frames of a part, or that of the acknowledged frames in a backlog record.
func (f *fixture) readAcknowledgedSlot(acknowledgement publish.Acknowledgement) (data [][]byte) {
	key, readPart := media.PartKey{Channel: testChannel, Track: acknowledgement.Track, Index: acknowledgement.PartIndex}, f.reader.ReadPart
	if acknowledgement.IsBacklog {
		key.Track, key.Index = media.GetBacklogTrack(key.Track), key.Index-media.ToBacklogIndex(0)
	} else if key.Track == media.TrackAudio {
		readPart = f.reader.ReadAudio
	}
	payload, err := readPart(f.Context(), key)
	require.NoError(f, err)
	require.Equal(f, acknowledgement.Hash, media.HashPayload(payload))
	if !acknowledgement.IsBacklog {
		frames, err := media.DecodeFrames(nil, payload)
		require.NoError(f, err)
		for _, frame := range frames {
			data = append(data, frame.Data)
		}
		return data
	}
	record, err := media.DecodeBacklogRecord(payload)
	require.NoError(f, err)
	for _, run := range record.Runs {
		for _, frame := range run.Frames {
			if run.Config.Track == acknowledgement.Track && frame.Number-acknowledgement.FirstFrame < uint64(acknowledgement.FrameCount) {
				data = append(data, frame.Data)
			}
		}
	}
	return data
}

func (f *fixture) readEntries() (entries []media.IndexEntry) {
	for record, err := range f.reader.ScanIndex(f.Context(), testChannel, time.Time{}, time.Time{}) {
		require.NoError(f, err)
		entries = append(entries, record.Entry)
	}
	return entries
}

func TestHostWithWrongClockIsRedirectedAndSaved(t *testing.T) {
	// A host claims another replica if the preferred one has not answered within 2.25 s.
	f := newSerialFixture(t, func(*config.Node) {})
	startTime := time.Now()
	started := f.startHost(func(options *host.Options) {
		options.Source.StartTime, options.Publisher.Now = startTime, func() time.Time { return time.Now().Add(-time.Hour) }
	})
	f.waitForParts(6)
	status := f.getStatus()
	assert.Equal(t, ShowStatus{State: StateLive, Origin: "a", HostConnected: true}, ShowStatus{State: status.State, Origin: status.Origin, HostConnected: status.HostConnected})
	require.Len(t, status.Tracks, 3)
	assert.InDelta(t, 1, status.Tracks[1].KeyframeIntervalSeconds, 0.01)
	started.publisher.Load().Reconnect()
	f.waitForParts(3)
	f.finishHost(started)
	entries := f.readEntries()
	assert.WithinDuration(t, startTime, entries[0].CaptureTime, 500*time.Millisecond)
	assert.True(t, entries[len(entries)-1].EndOfShow)
	assert.Zero(t, entries[len(entries)-1].DiscontinuitySequence)
}

func TestFailoverKeepsFramesAndEvents(t *testing.T) {
	f := newFixture(t)
	appendEvent := func(id string) (SavedEvent, error) {
		return AppendEvent(t.Context(), f.cluster.Node("d").Environment, testChannel, media.Event{ID: id, Type: "bid", Data: []byte("1")})
	}
	_, err := appendEvent("early")
	require.ErrorIs(t, err, ErrNotLive)
	_, err = appendEvent(strings.Repeat("x", maxEventNameSize+1))
	require.ErrorIs(t, err, ErrInvalidEvent)

	started := f.startHost(nil)
	f.waitForPartsAt("a", 3)
	var expectedIDs []string
	var first SavedEvent
	var stopping sync.WaitGroup
	for index := range 5 {
		if index == 2 {
			stopping.Go(func() { f.cluster.Stop("a") })
		}
		saved, err := appendEvent(fmt.Sprint("bid-", index))
		require.NoError(t, err)
		if expectedIDs = append(expectedIDs, saved.ID); index == 0 {
			first = saved
		}
	}
	stopping.Wait()
	repeated, err := appendEvent(first.ID)
	require.NoError(t, err)
	assert.Equal(t, first, repeated)
	assert.NotEqual(t, "a", f.getStatus().Origin)
	f.finishHost(started)

	var ids []string
	for _, entry := range f.readEntries() {
		assert.Zero(t, entry.DiscontinuitySequence)
		for _, event := range entry.Events {
			ids = append(ids, event.ID)
		}
	}
	assert.Equal(t, expectedIDs, ids)
}

// startHostBehindLink starts a host whose connections to node "a" cross the returned link.
func (f *fixture) startHostBehindLink() (*testHost, *emulator.LastMile) {
	pathToOrigin := emulator.NewLastMile(emulator.Profile{})
	return f.startHost(func(options *host.Options) {
		options.Publisher.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
			if strings.HasSuffix(f.cluster.Node("a").Self.PublishURL, address) {
				return pathToOrigin.DialContext(ctx, network, address)
			}
			return new(net.Dialer).DialContext(ctx, network, address)
		}
	}), pathToOrigin
}

func TestOriginHandsOverWhenTheHostCannotReachIt(t *testing.T) {
	f := newFixture(t)
	started, pathToOrigin := f.startHostBehindLink()
	f.waitForPartsAt("a", 3)
	pathToOrigin.SetProfile(emulator.Profile{Conditions: emulator.Conditions{Partition: true}})
	f.waitUntil(func() bool { return slices.Contains(replicaNames[1:], f.getStatus().Origin) })
	f.waitForParts(3)
	f.finishHost(started)
}

func TestHostLeavesAnOriginWhoseAcknowledgementsAreLate(t *testing.T) {
	f := newFixture(t)
	started, pathToOrigin := f.startHostBehindLink()
	f.waitForPartsAt("a", 3)
	// The origin still hears the host without a pause, so it sees no reason to hand over.
	pathToOrigin.SetProfile(emulator.Profile{Conditions: emulator.Conditions{Mbps: 0.06, Queue: emulator.Duration(100 * time.Millisecond)}})
	f.waitUntil(func() bool { return slices.Contains(replicaNames[1:], f.getStatus().Origin) })
	f.waitForParts(3)
	f.finishHost(started)
}

func TestOutageOfTheHostHoldsAndLosesNoFrame(t *testing.T) {
	f := newFixture(t)
	uplink := emulator.NewLastMile(emulator.Profile{})
	started := f.startHost(func(options *host.Options) { options.Publisher.Dial = uplink.DialContext })
	f.waitForParts(3)
	uplink.SetProfile(emulator.Profile{Conditions: emulator.Conditions{Partition: true}})
	f.waitUntil(func() bool { return f.getStatus().State == StateReconnecting })
	uplink.SetProfile(emulator.Profile{})
	f.waitUntil(func() bool { return f.getStatus().State == StateLive })
	f.finishHost(started)
	f.expectStates(StateLive, StateReconnecting, StateLive)
}

func TestNewerPublisherReplacesTheOlder(t *testing.T) {
	f := newFixture(t)
	older := f.startHost(nil)
	f.waitForParts(2)
	newer := f.startHost(func(options *host.Options) { options.RTMPURLs = []string{f.cluster.Node("d").Self.RTMPSURL} })
	assert.ErrorIs(t, f.waitForHost(older), client.ErrReplaced)
	f.waitForParts(3)
	newest := f.startHost(nil)
	assert.ErrorContains(t, f.waitForHost(newer), client.ErrReplaced.Error())
	f.waitForParts(3)
	f.finishHost(newest)
	entries := f.readEntries()
	assert.EqualValues(t, 2, entries[len(entries)-1].DiscontinuitySequence)
}

func TestHostsAreRefusedByKey(t *testing.T) {
	f := newFixture(t)
	// Only the registry can confirm that a channel does not exist.
	transport.Serve(f.cluster.Node(registryName).Transport, "registry.read", func(context.Context, string, int64) (cluster.Update, error) { return cluster.Update{}, nil })
	useRTMP := func(options *host.Options) { options.RTMPURLs = []string{f.cluster.Node("a").Self.RTMPURL} }
	assert.ErrorIs(t, f.waitForHost(f.startHost(func(options *host.Options) { options.Publisher.Channel = "other" })), client.ErrUnknownChannel)

	native := f.startHost(nil)
	f.waitForParts(2)
	f.record.StreamKeyHash = cluster.HashStreamKey("rotated")
	f.cluster.PutChannel(f.record)
	assert.ErrorIs(t, f.waitForHost(native), client.ErrUnauthorized)
	assert.ErrorContains(t, f.waitForHost(f.startHost(useRTMP)), client.ErrUnauthorized.Error())

	encoder := f.startHost(func(options *host.Options) { useRTMP(options); options.Publisher.StreamKey = "rotated" })
	f.waitUntil(func() bool { status := f.getStatus(); return status.HostConnected && status.State == StateLive })
	f.record.Ended = true
	f.cluster.PutChannel(f.record)
	assert.ErrorContains(t, f.waitForHost(encoder), "the channel has ended")
	f.waitUntil(func() bool { return f.getStatus().State == StateEnded })
}

func TestStandbysKeepTheOrderOfTheHost(t *testing.T) {
	var membership cluster.Membership
	for _, name := range replicaNames {
		membership.Nodes = append(membership.Nodes, cluster.Node{Name: name, Role: cluster.RoleRegional, Region: name, PublishURL: "url-" + name})
	}
	require.Equal(t, []string{"c", "a"}, findNodeNames(cluster.NewDirectory(membership).Members(), []string{"url-c", "unknown", "url-a"}))
}
