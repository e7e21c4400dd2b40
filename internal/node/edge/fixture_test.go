package edge

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	dto "github.com/prometheus/client_model/go"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/delivery/admission"
	"github.com/sobel-market/livedge/internal/delivery/httpserver"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/media/mediatest"
	"github.com/sobel-market/livedge/internal/node/feed"
	"github.com/sobel-market/livedge/internal/node/ingest"
	"github.com/sobel-market/livedge/internal/node/planclient"
	"github.com/sobel-market/livedge/internal/node/service"
	"github.com/sobel-market/livedge/internal/node/service/servicetest"
	"github.com/sobel-market/livedge/internal/protocol/hls"
	"github.com/sobel-market/livedge/internal/protocol/push"
)

const (
	testChannel = "ch0"
	testTimeout = 10 * time.Second
	// pipelineDelay is the time from the end of a part's capture until it reaches the edge.
	pipelineDelay = 200 * time.Millisecond
)

var (
	topTrack = media.VideoTrack(0)
	lowTrack = media.VideoTrack(1)
)

// fakeSource is a feed of one channel, which the test drives.
type fakeSource struct {
	isUnreachable               atomic.Bool
	shedTracks, withdrawnTracks atomic.Uint32

	mutex    sync.Mutex // guards the fields below
	demand   feed.Demand
	backfill map[media.Track]uint64
	isClosed bool
}

func (s *fakeSource) subscribe(string, feed.Sink) subscription { return s }
func (s *fakeSource) IsUpstreamReachable() bool                { return !s.isUnreachable.Load() }
func (s *fakeSource) FindSiteOwner(string) string              { return "edge-b" }
func (s *fakeSource) Available() media.TrackSet {
	return s.Reachable() &^ media.TrackSet(s.withdrawnTracks.Load())
}
func (*fakeSource) GroupLength() time.Duration     { return 0 }
func (s *fakeSource) Reachable() media.TrackSet    { return ^media.TrackSet(s.shedTracks.Load()) }
func (s *fakeSource) SetDemand(demand feed.Demand) { s.withLock(func() { s.demand = demand }) }
func (s *fakeSource) Close()                       { s.withLock(func() { s.isClosed = true }) }

func (s *fakeSource) Backfill(track media.Track, fromIndex uint64) {
	s.withLock(func() { s.backfill[track] = fromIndex })
}

func (s *fakeSource) withLock(access func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	access()
}

// fixture is an edge on real sockets, with a clock that only the test advances.
type fixture struct {
	t        testing.TB
	cluster  *servicetest.Cluster
	service  *Service
	source   *fakeSource
	clock    atomic.Int64
	timeline *mediatest.Timeline
	client   *http.Client
	// isViewerSampleManual stops the periodic viewer sample, which would reset the counters between a test's steps.
	isViewerSampleManual atomic.Bool
	// showStatus is the answer of the channel's origin, which is unreachable while it is nil.
	showStatus atomic.Pointer[ingest.ShowStatus]
	// savedRecords has the payloads that the replicas return, by the index that follows their segment.
	savedRecords     sync.Map
	segmentReadCount atomic.Int64
	// partPadding is added to each video part.
	partPadding int
}

// newFixture returns the first of nodes, or of one default node.
func newFixture(t testing.TB, options servicetest.Options) *fixture {
	if options.Nodes == nil {
		options.Nodes = []cluster.Node{{Name: "edge-a", Role: cluster.RoleEdge, Region: "west"}}
	}
	testCluster := servicetest.Start(t, options)
	testCluster.PutChannel(cluster.Channel{ID: testChannel, ReplicaSet: cluster.ReplicaSet{Generation: 1}})
	return startEdge(t, testCluster, options.Nodes[0].Name)
}

func startEdge(t testing.TB, testCluster *servicetest.Cluster, name string) *fixture {
	node := testCluster.Node(name)
	plans, err := planclient.New(node.Environment)
	require.NoError(t, err)
	f := &fixture{t: t, cluster: testCluster, source: &fakeSource{backfill: map[media.Track]uint64{}}}
	f.clock.Store(time.Now().Truncate(time.Second).UnixNano())
	f.service, err = newService(node.Environment, f.source, plans)
	require.NoError(t, err)
	f.service.now = func() time.Time { return time.Unix(0, f.clock.Load()) }
	f.service.coalescingTimeout, f.service.getShowStatus = 0, f.getShowStatus
	f.service.readPrecedingSegment = f.readPrecedingSegment
	f.timeline = mediatest.NewTimeline(f.service.now().Add(-pipelineDelay))
	listener, err := node.Listen(node.Self.HTTPURL)
	require.NoError(t, err)
	f.service.listeners = []httpserver.Listener{{Listener: listener}}
	// The test decides the node's load, whatever the machine's.
	f.service.admission.readCPUTime = func() time.Duration { return 0 }
	f.service.admission.readLinkLag = f.service.admission.readCPUTime
	f.service.admission.readMachine = func() admission.Machine { return admission.Machine{} }
	f.service.takePeriodicViewerSample = func(now time.Time) {
		if !f.isViewerSampleManual.Load() {
			f.service.takeViewerSample(now)
		}
	}
	node.Run(f.service.serve)
	f.client = &http.Client{
		Transport: &http.Transport{}, Timeout: testTimeout,
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	t.Cleanup(f.client.CloseIdleConnections)
	return f
}

func (f *fixture) getShowStatus(context.Context, *service.Environment, string) (ingest.ShowStatus, error) {
	if status := f.showStatus.Load(); status != nil {
		return *status, nil
	}
	return ingest.ShowStatus{}, context.DeadlineExceeded
}

func (f *fixture) readPrecedingSegment(_ context.Context, _ *service.Environment, key media.PartKey) ([][]byte, error) {
	f.segmentReadCount.Add(1)
	stored, _ := f.savedRecords.Load(key.Index)
	payloads, _ := stored.([][]byte)
	err, _ := stored.(error)
	return payloads, err
}

func (f *fixture) openChannel() *channel {
	return f.service.openChannel(&cluster.Channel{ID: testChannel}, f.service.now())
}

func (f *fixture) advanceClock(duration time.Duration) {
	f.clock.Add(int64(duration))
	for _, channel := range f.service.listChannels() {
		channel.refresh()
	}
}

func (f *fixture) makePart(track media.Track, index uint64) []byte {
	part := fmt.Appendf(nil, "[%s %d]", track, index)
	if track.IsVideo() {
		part = append(part, make([]byte, f.partPadding)...)
	}
	return part
}

// putEntry delivers entry, its audio and its playlists when they are due.
func (f *fixture) putEntry(entry *media.IndexEntry) *media.IndexEntry {
	channel := f.openChannel()
	f.clock.Store(max(f.clock.Load(), entry.CaptureTime.Add(entry.Duration+pipelineDelay).UnixNano()))
	channel.PutEntry(entry, f.makePart(media.TrackAudio, entry.Index))
	for _, track := range []media.Track{media.TrackAudio, media.TrackSlate, topTrack, lowTrack} {
		if playlist, found := hls.Render(track, hls.SelectWindow(f.timeline.Entries, f.service.limits.maxContentAge)); found {
			channel.PutPlaylist(track, entry.Index, playlist)
		}
	}
	return entry
}

func (f *fixture) putVideo(entry *media.IndexEntry) {
	for _, track := range []media.Track{topTrack, lowTrack} {
		f.openChannel().PutVideo(track, entry.Index, f.makePart(track, entry.Index))
	}
}

// putParts delivers count entries with all their media, and returns the last.
func (f *fixture) putParts(count int) (last *media.IndexEntry) {
	for range count {
		last = f.putEntry(f.timeline.Next())
		f.putVideo(last)
	}
	return last
}

// result is a complete response.
type result struct {
	status int
	header http.Header
	body   string
}

func (f *fixture) formatURL(format string, arguments ...any) string {
	return push.ChannelURL(f.service.env.Self.HTTPURL, testChannel, "") + fmt.Sprintf(format, arguments...)
}

func (f *fixture) getURL(url string) result {
	response, err := f.client.Get(url)
	if !assert.NoError(f.t, err) {
		return result{}
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	assert.NoError(f.t, err)
	return result{response.StatusCode, response.Header, string(body)}
}

// get requests a path relative to the channel.
func (f *fixture) get(format string, arguments ...any) result {
	return f.getURL(f.formatURL(format, arguments...))
}

// startGet returns once the edge has begun to serve the request, which it
// detects by the CMCD that the request reports.
func (f *fixture) startGet(format string, arguments ...any) <-chan result {
	countReports := func() uint64 {
		var metric dto.Metric
		assert.NoError(f.t, f.service.metrics.playerBuffer.Write(&metric))
		return metric.GetHistogram().GetSampleCount()
	}
	results, previous := make(chan result, 1), countReports()
	go func() { results <- f.get(format+"&CMCD=bl%%3D500", arguments...) }()
	f.waitUntil("the request arrives", func() bool { return countReports() > previous })
	return results
}

func (f *fixture) waitUntil(description string, condition func() bool) {
	f.t.Helper()
	require.Eventually(f.t, condition, testTimeout, time.Millisecond, description)
}

// pushClient reads a push response.
type pushClient struct {
	t      testing.TB
	reader *push.Reader
	close  context.CancelFunc
}

func (f *fixture) openPush(format string, arguments ...any) pushClient {
	response, err := f.client.Get(f.formatURL(format, arguments...)) //nolint:bodyclose // pushClient closes it.
	require.NoError(f.t, err)
	require.Equal(f.t, http.StatusOK, response.StatusCode)
	client := pushClient{t: f.t, reader: push.NewReader(response.Body), close: func() { _ = response.Body.Close() }}
	f.t.Cleanup(client.close)
	require.IsType(f.t, push.Status{}, client.readMessage())
	return client
}

func (c pushClient) readMessage() push.Message {
	c.t.Helper()
	message, err := c.reader.ReadMessage()
	require.NoError(c.t, err)
	return message
}

// expect reads as many messages as expected describes, apart from status
// messages. Indexes are relative to the generation.
func (c pushClient) expect(expected ...string) {
	c.t.Helper()
	var actual []string
	for len(actual) < len(expected) {
		switch message := c.readMessage().(type) {
		case push.Entry:
			actual = append(actual, fmt.Sprint("entry ", uint32(message.Index)))
		case push.Init:
			actual = append(actual, fmt.Sprint("init ", message.Track))
		case push.Part:
			assert.Contains(c.t, string(message.Data), fmt.Sprintf("[%s %d]", message.Track, message.Index))
			actual = append(actual, fmt.Sprint(message.Track, " ", uint32(message.Index)))
		case push.Gap:
			actual = append(actual, fmt.Sprintf("gap %s %d-%d %s", message.Track, uint32(message.From), uint32(message.To), message.Cause))
		case push.Move:
			actual = append(actual, "move "+message.URL)
		case push.End:
			actual = append(actual, fmt.Sprint("end ", message.Reason))
		}
	}
	require.Equal(c.t, expected, actual)
}
