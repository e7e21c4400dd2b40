package distribution

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/config"
	"github.com/sobel-market/livedge/internal/control/plan"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/network/transport"
	"github.com/sobel-market/livedge/internal/protocol/fmp4"
	"github.com/sobel-market/livedge/internal/protocol/hls"
)

const (
	partDuration    = 200 * time.Millisecond
	partsPerSegment = 5
	// A part has chunksPerPart chunks of each track, with one video frame or two audio frames.
	chunksPerPart = 5
	chunkInterval = partDuration / chunksPerPart
	testSession   = 7
	testChannel   = "ch0"

	topTrack, middleTrack, lowTrack = media.TrackVideo0, media.TrackVideo0 + 1, media.TrackVideo0 + 2
)

var (
	// replicaNames are the replicas of every channel. Region d has none.
	replicaNames = []string{"a-0", "b-0", "c-0"}
	partSizes    = map[media.Track]int{media.TrackAudio: 1_600, topTrack: 18_000, middleTrack: 2_000, lowTrack: 500}
	allTracks    = newTrackSet(topTrack, middleTrack, lowTrack)
)

func newTrackSet(tracks ...media.Track) (set media.TrackSet) {
	for _, track := range tracks {
		set = set.With(track)
	}
	return set
}

// form is how the viewers of a simulation get their frames.
type form string

const (
	formParts form = "parts"
	// formImmediate and formSaved are chunks under each release policy.
	formImmediate form = "immediate"
	formSaved     form = "saved"
)

// simulation is a cluster of four regions, each with two regional nodes and one edge site.
type simulation struct {
	*simulatedNetwork
	t         *testing.T
	directory *cluster.Directory
	plan      atomic.Pointer[plan.Plan]
	hubs      map[Tier]map[string]*Hub
	form      form
}

// simulate runs test in virtual time, with edgeCount nodes in the site of region b,
// up to 3 of them in that of region d, and one in the others.
// It does so once with viewers of whole parts, and once with viewers of saved chunks.
func simulate(t *testing.T, edgeCount int, test func(*simulation)) {
	simulateForms(t, edgeCount, []form{formParts, formSaved}, test)
}

// simulateChunks is simulate with viewers of chunks, under each release policy.
func simulateChunks(t *testing.T, edgeCount int, test func(*simulation)) {
	simulateForms(t, edgeCount, []form{formImmediate, formSaved}, test)
}

func simulateForms(t *testing.T, edgeCount int, forms []form, test func(*simulation)) {
	t.Parallel()
	for _, form := range forms {
		t.Run(string(form), func(t *testing.T) { simulateForm(t, edgeCount, form, test) })
	}
}

func simulateForm(t *testing.T, edgeCount int, form form, test func(*simulation)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var membership cluster.Membership
		for _, region := range []string{"a", "b", "c", "d"} {
			for number := range 2 {
				membership.Nodes = append(membership.Nodes, cluster.Node{Name: fmt.Sprint(region, "-", number), Role: cluster.RoleRegional, Region: region, Site: region})
			}
			for number := range cmp.Or(map[string]int{"b": edgeCount, "d": min(edgeCount, 3)}[region], 1) {
				membership.Nodes = append(membership.Nodes, cluster.Node{Name: fmt.Sprint(region, "-edge-", number), Role: cluster.RoleEdge, Region: region, Site: region + "-edge"})
			}
		}
		s := &simulation{t: t, form: form, directory: cluster.NewDirectory(membership), hubs: map[Tier]map[string]*Hub{TierReplica: {}, TierRelay: {}, TierEdge: {}}}
		ctx, cancel := context.WithCancel(t.Context())
		defer time.Sleep(time.Minute) // Lets sleeping goroutines see the cancellation.
		defer cancel()
		s.simulatedNetwork = &simulatedNetwork{
			ctx: ctx, members: s.directory.Members(), random: rand.New(rand.NewPCG(1, 2)),
			links: map[[2]string]*simulatedLink{}, handlers: map[string]map[transport.Kind]transport.Handler{},
		}
		s.plan.Store(&plan.Plan{})
		for _, node := range membership.Nodes {
			if node.Role == cluster.RoleEdge {
				s.startHub(TierEdge, node, nil)
			} else {
				s.startHub(TierRelay, node, nil)
				s.startHub(TierReplica, node, s.hubs[TierRelay][node.Name])
			}
		}
		test(s)
	})
}

// simulateCase is simulate in a subtest.
func simulateCase(t *testing.T, name string, edgeCount int, test func(*simulation)) {
	t.Run(name, func(t *testing.T) { simulate(t, edgeCount, test) })
}

// restartWithoutLocalRelay replaces a replica's hub that has no streams yet by one that reaches its node's relay through the network.
func (s *simulation) restartWithoutLocalRelay(name string) {
	node, _ := s.members.FindNode(name)
	s.startHub(TierReplica, node, nil)
}

// restartWithout replaces an edge's hub that has no streams yet by one with safeguard disabled.
func (s *simulation) restartWithout(safeguard string, tier Tier, name string) {
	node, _ := s.members.FindNode(name)
	s.startHub(tier, node, nil, safeguard)
}

func (s *simulation) startHub(tier Tier, node cluster.Node, localRelay *Hub, disabledSafeguards ...string) {
	settings := config.Default()
	settings.Testing.DisabledSafeguards = disabledSafeguards
	hub, err := NewHub(Options{
		Tier: tier, Self: node, Config: settings, Network: endpoint{s.simulatedNetwork, node.Name}, Directory: s.directory,
		Logger: slog.New(slog.NewTextHandler(s.t.Output(), &slog.HandlerOptions{Level: slog.LevelDebug})), Metrics: prometheus.NewRegistry(), GetPlan: s.plan.Load,
		LocalRelay: localRelay,
	})
	require.NoError(s.t, err)
	s.hubs[tier][node.Name] = hub
	// This is Hub.Run without a timer channel, which can crash the race detector inside a bubble.
	go func() {
		for sleep(s.ctx, TickInterval) {
			hub.Tick()
		}
	}()
	go func() {
		for {
			select {
			case <-hub.changes.signal:
				hub.Flush()
			case <-hub.unflushedPeers.signal:
				hub.Flush()
			case <-s.ctx.Done():
				return
			}
		}
	}()
}

func (s *simulation) setAssignment(assignment plan.Assignment, isPinned bool) {
	channels := map[string]plan.ChannelPlan{}
	for _, channel := range s.directory.ChangesSince(0).Channels {
		channels[channel.ID] = plan.ChannelPlan{Assignment: assignment, Pinned: isPinned}
	}
	s.plan.Store(&plan.Plan{Channels: channels})
}

// setIsolated silently cuts each of names off from all other nodes, or restores it.
func (s *simulation) setIsolated(isIsolated bool, names ...string) {
	for _, node := range s.members.Nodes {
		if !slices.Contains(names, node.Name) {
			s.setCut(isIsolated, node.Name, names...)
		}
	}
}

// getPrimary returns the node that feeds testChannel to the hub of tier on node, or "".
func (s *simulation) getPrimary(tier Tier, node string) string {
	found := s.hubs[tier][node].lockStream([]byte(testChannel), time.Now())
	if found == nil {
		return ""
	}
	defer found.mutex.Unlock()
	if found.route.primary == nil {
		return ""
	}
	return found.route.primary.name
}

func (s *simulation) getReport(tier Tier, node string) *plan.Report {
	report := &plan.Report{}
	s.hubs[tier][node].AddToReport(report)
	return report
}

// host publishes a channel to the replica hubs as replication would.
type host struct {
	simulation *simulation
	channel    string
	// origin is the position of the origin in replicaNames.
	origin     atomic.Int32
	generation atomic.Uint32
	// missedCount is the number of further parts that replica b-0 misses, and
	// missesVideo makes it miss all video, and missesTopTrack the parts of that rendition.
	missedCount                 atomic.Int32
	missesVideo, missesTopTrack atomic.Bool
	// stalledReplica is the name of a follower that saves no part, or nil. Each
	// entry tells it that the one before is saved.
	stalledReplica atomic.Pointer[string]
	// isStalled keeps the parts from every replica.
	isStalled atomic.Bool
	// burstInterval, if set, delays parts to its next multiple. Their video is then saved after all their entries.
	burstInterval atomic.Int64
	// editEntry, if set, changes each entry before it is published.
	editEntry atomic.Pointer[func(*media.IndexEntry)]
	// newest is the newest index that is cut.
	newest atomic.Uint64
	// editChunk, if set, changes each chunk before it is published. It withholds one by setting its FrameCount to 0.
	editChunk atomic.Pointer[func(*media.Chunk)]
	// sendsNoChunkNotices keeps chunks unsaved.
	sendsNoChunkNotices atomic.Bool
	// epoch is that of term, the origin's position and the generation. Only the publishing goroutine uses them.
	epoch uint64
	term  [2]uint32
}

func (s *simulation) startHost(channel string) *host {
	revision := s.directory.Revision() + 1
	s.directory.Apply(cluster.Update{Revision: revision, Channels: []*cluster.Channel{
		{ID: channel, Revision: revision, ReplicaSet: cluster.ReplicaSet{Replicas: replicaNames, Generation: 100}},
	}})
	h := &host{simulation: s, channel: channel, epoch: 1}
	go func() {
		for index := media.FirstIndex(0); ; index++ {
			if generation := h.generation.Load(); generation != media.GenerationOf(index) {
				index = media.FirstIndex(generation)
			}
			if !h.publishPart(s.ctx, index) {
				return
			}
		}
	}()
	return h
}

// sleep waits in virtual time and reports whether ctx is still active.
func sleep(ctx context.Context, duration time.Duration) bool {
	time.Sleep(duration)
	return ctx.Err() == nil
}

func (h *host) publishPart(ctx context.Context, index uint64) bool {
	record := &media.IndexRecord{Entry: *newEntry(index), OriginState: []byte("state"), Audio: newPayload(media.TrackAudio, index)}
	record.Entry.CaptureTime = time.Now()
	if editEntry := h.editEntry.Load(); editEntry != nil {
		(*editEntry)(&record.Entry)
	}
	if h.channel != testChannel {
		record.Entry.Tracks = record.Entry.Tracks[:1] // The other channels only add to the count, and need no video.
		record.Entry.Configs = record.Entry.Configs[:min(len(record.Entry.Configs), 1)]
	}
	parts := []media.Part{{PartKey: media.PartKey{Channel: h.channel, Index: index}, Payload: record.Encode()}}
	for track := range allTracks.All() {
		if h.channel != testChannel {
			break
		}
		parts = append(parts, media.Part{PartKey: media.PartKey{Channel: h.channel, Track: track, Index: index}, Payload: newPayload(track, index)})
	}
	var origin int
	for number := range chunksPerPart {
		if !sleep(ctx, time.Until(record.Entry.CaptureTime.Add(time.Duration(number+1)*chunkInterval-time.Millisecond))) {
			return false
		}
		if number <= chunksPerPart/2 {
			origin = int(h.origin.Load())
		}
		if term := [2]uint32{uint32(origin), media.GenerationOf(index)}; term != h.term {
			h.term, h.epoch = term, h.epoch+1
		}
		if h.simulation.form != formParts && h.channel == testChannel {
			var chunks []*media.Chunk
			for _, part := range parts {
				chunks = append(chunks, newChunk(&record.Entry, getFrameTrack(part.Track), number))
			}
			h.publishChunks(ctx, origin, chunks)
		}
	}
	time.Sleep(time.Millisecond)
	hubs, epoch := h.simulation.hubs[TierReplica], h.epoch
	if h.newest.Store(index); h.isStalled.Load() {
		return true
	}
	for position, name := range replicaNames {
		partDelay, saveDelay := regionDelay, time.Millisecond
		if position == origin {
			partDelay, saveDelay = 0, 2*regionDelay
		} else if !h.simulation.getLinkSnapshot(replicaNames[origin], name).cutAt.IsZero() {
			continue
		}
		parts := parts
		if name == "b-0" && h.missedCount.Add(-1) >= 0 {
			continue
		} else if name == "b-0" && h.missesVideo.Load() {
			parts = parts[:1]
		} else if name == "b-0" && h.missesTopTrack.Load() {
			parts = slices.DeleteFunc(slices.Clone(parts), func(part media.Part) bool { return part.Track == topTrack })
		}
		go func() {
			burstInterval := time.Duration(h.burstInterval.Load())
			if burstInterval > 0 {
				partDelay += time.Until(time.Now().Truncate(burstInterval).Add(burstInterval)) + time.Duration(index)*time.Microsecond
			}
			sleep(ctx, partDelay)
			for _, part := range parts {
				hubs[name].OnPart(part, epoch)
			}
			if stalled := h.stalledReplica.Load(); stalled != nil && *stalled == name {
				parts, saveDelay = parts[:1], partDuration
			}
			sleep(ctx, saveDelay)
			for position, part := range parts {
				if position == 1 && burstInterval > 0 {
					sleep(ctx, regionDelay)
				}
				hubs[name].OnSaved(media.SaveNotice{PartKey: part.PartKey, Size: len(part.Payload), Hash: media.HashPayload(part.Payload)})
			}
		}()
	}
	return true
}

// publishChunks passes chunks and their notice to the replicas that would get their part in time.
func (h *host) publishChunks(ctx context.Context, origin int, chunks []*media.Chunk) {
	if h.isStalled.Load() || h.burstInterval.Load() > 0 {
		return
	}
	for _, chunk := range chunks {
		chunk.Channel, chunk.Epoch, chunk.IsImmediate = h.channel, h.epoch, h.simulation.form == formImmediate
		if editChunk := h.editChunk.Load(); editChunk != nil {
			(*editChunk)(chunk)
		}
	}
	for position, name := range replicaNames {
		hub, stalled := h.simulation.hubs[TierReplica][name], h.stalledReplica.Load()
		chunkDelay, saveDelay := regionDelay, time.Millisecond
		if position == origin {
			chunkDelay, saveDelay = 0, 2*regionDelay
		} else if !h.simulation.getLinkSnapshot(replicaNames[origin], name).cutAt.IsZero() || name == "b-0" && h.missedCount.Load() > 0 {
			continue
		}
		notice := &media.ChunkNotice{Channel: h.channel, Epoch: h.epoch, Session: chunks[0].Session}
		go func() {
			sleep(ctx, chunkDelay)
			for _, chunk := range chunks {
				if chunk.FrameCount > 0 && (name != "b-0" || !h.missesVideo.Load() || !chunk.Track.IsVideo()) {
					notice.Frames[chunk.Track] = media.FrameRange{First: chunk.FirstFrame, End: chunk.EndFrame()}
					hub.OnChunk(chunk)
				}
			}
			if h.simulation.form == formSaved && !h.sendsNoChunkNotices.Load() && (stalled == nil || *stalled != name) && sleep(ctx, saveDelay) {
				hub.OnChunksSaved(notice)
			}
		}()
	}
}

// getFrameLayout returns the number of frames in a part of track, and the duration of each in ticks.
func getFrameLayout(track media.Track) (frameCount uint64, frameTicks int64) {
	if track == media.TrackAudio {
		return 2 * chunksPerPart, media.AudioFrameSamples
	}
	return chunksPerPart, media.DurationToTicks(chunkInterval, media.VideoTimescale)
}

// newChunk returns a chunk of the part of entry. The last audio chunk ends with the first frame of the next part.
func newChunk(entry *media.IndexEntry, track media.Track, number int) *media.Chunk {
	trackEntry, _ := entry.FindTrack(track)
	count := trackEntry.FrameCount / chunksPerPart
	offset, frameTicks := number*count+count-1, trackEntry.DurationTicks/int64(trackEntry.FrameCount)
	chunk := &media.Chunk{
		Track: track, IsImmediate: true, Session: entry.Session, FirstFrame: trackEntry.FirstFrame + uint64(offset), FrameCount: count, Index: entry.Index,
		Timescale: trackEntry.Timescale, StartTicks: trackEntry.StartTicks + int64(offset)*frameTicks, DurationTicks: int64(count) * frameTicks,
		CaptureTime: entry.CaptureTime.Add(media.TicksToDuration(int64(offset)*frameTicks, trackEntry.Timescale)), Keyframe: true,
	}
	chunk.Payload = encodeFrames(track, entry.Index, chunk.FirstFrame, count)
	return chunk
}

func newEntry(index uint64) *media.IndexEntry {
	first := media.FirstIndex(media.GenerationOf(index))
	count := index - first
	entry := &media.IndexEntry{
		Index: index, Segment: first + count/partsPerSegment, PartInSegment: int(count % partsPerSegment),
		Start: time.Duration(count) * partDuration, Duration: partDuration, Session: testSession + uint64(media.GenerationOf(index)),
	}
	for track := range allTracks.With(media.TrackAudio).All() {
		frameCount, frameTicks := getFrameLayout(track)
		partTicks := int64(frameCount) * frameTicks
		entry.Tracks = append(entry.Tracks, media.TrackEntry{
			Track: track, Timescale: uint32(partTicks * partsPerSegment), StartTicks: int64(count) * partTicks, DurationTicks: partTicks,
			Present: true, Keyframe: entry.PartInSegment == 0, FirstFrame: count * frameCount, FrameCount: int(frameCount),
		})
		if entry.PartInSegment == 0 {
			entry.Configs = append(entry.Configs, media.TrackConfig{Track: track, Data: []byte{0x11, 0x90}, Bitrate: partSizes[track] * 40})
		}
	}
	return entry
}

func newPayload(track media.Track, index uint64) []byte {
	frameCount, _ := getFrameLayout(track)
	return encodeFrames(track, index, uint64(uint32(index))*frameCount, int(frameCount))
}

// encodeFrames returns count frames from number first on, in the generation of index. Those of a part have about partSizes[track] bytes.
func encodeFrames(track media.Track, index, first uint64, count int) (payload []byte) {
	const headerSize = 8
	frameCount, frameTicks := getFrameLayout(track)
	data := make([]byte, partSizes[track]/int(frameCount)-headerSize)
	payload = make([]byte, 0, count*(len(data)+2*headerSize))
	for number := first; number < first+uint64(count); number++ {
		identity := uint64(track)<<56 | uint64(media.GenerationOf(index))<<32 | number
		binary.BigEndian.PutUint64(data, identity)
		binary.BigEndian.PutUint64(data[len(data)-8:], identity)
		payload = media.Frame{DecodeTime: int64(number) * frameTicks, Duration: frameTicks, Keyframe: true, Data: data}.AppendTo(payload)
	}
	return payload
}

// viewer is a Sink that checks every byte and the order of all calls.
type viewer struct {
	*Subscription
	t    *testing.T
	form form
	// savedTransit is the least time from the origin a-0 until the node knows of a save.
	savedTransit  time.Duration
	ignoresChunks atomic.Bool

	mutex   sync.Mutex // guards the fields below
	entries []*media.IndexEntry
	// videoAges has the time from each part's cut to its delivery.
	videoAges map[media.Track]map[uint64]time.Duration
	playlists map[uint64]hls.Playlist
	// maxPause is the longest time between two entries, and gapCount the number of jumps.
	maxPause    time.Duration
	gapCount    int
	lastEntryAt time.Time
	// nextFrames has the frame that the next chunk of each track must start with.
	nextFrames [media.TrackCount]uint64
	// frameAges has the time from the capture of each frame that came in a chunk to its delivery.
	frameAges map[frameKey]time.Duration
	// AnnounceDelay was first called at announcedAt, and last with announcedIncrease. The last chunk came at chunkAt.
	announcedAt, chunkAt time.Time
	announcedIncrease    time.Duration
}

func (v *viewer) AnnounceDelay(increase time.Duration) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.announcedAt, v.announcedIncrease = cmp.Or(v.announcedAt, time.Now()), increase
}

type frameKey struct {
	track           media.Track
	session, number uint64
}

func (v *viewer) SetDemand(demand Demand) {
	if v.form != formParts {
		demand.Streamed = demand.Tracks.With(media.TrackAudio)
	}
	v.Subscription.SetDemand(demand)
}

// observePart requires v.mutex.
func (v *viewer) observePart(entry *media.IndexEntry, track media.Track) {
	if trackEntry, _ := entry.FindTrack(track); entry.Session == v.entries[len(v.entries)-1].Session {
		v.nextFrames[track] = max(v.nextFrames[track], trackEntry.EndFrame())
	}
}

func (v *viewer) PutChunk(chunk *media.Chunk) {
	if v.ignoresChunks.Load() {
		return
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	assert.True(v.t, v.form != formParts, "chunk without demand")
	assert.True(v.t, bytes.Equal(encodeFrames(chunk.Track, chunk.Index, chunk.FirstFrame, chunk.FrameCount), chunk.Payload), "bytes of %s/%d", chunk.Track, chunk.FirstFrame)
	assert.Equal(v.t, v.entries[len(v.entries)-1].Session, chunk.Session)
	assert.Equal(v.t, v.nextFrames[chunk.Track], chunk.FirstFrame, "first frame of a chunk of %s", chunk.Track)
	v.nextFrames[chunk.Track], v.chunkAt = chunk.EndFrame(), time.Now()
	if !chunk.IsImmediate {
		// No follower has flushed the chunk's last frame any sooner.
		assert.GreaterOrEqual(v.t, time.Since(chunk.CaptureTime)-(chunk.End()-chunk.Start())+chunkInterval/2, regionDelay, "age of a saved chunk")
	}
	for number := chunk.FirstFrame; number < chunk.EndFrame(); number++ {
		v.frameAges[frameKey{chunk.Track, chunk.Session, number}] = time.Since(chunk.CaptureTime)
	}
}

// measureChunks returns the number of frames of the parts from first to last that did not come in a chunk, and the highest age of the others.
func (v *viewer) measureChunks(track media.Track, first, last uint64) (missingCount int, maxAge time.Duration) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for index := first; index <= last; index++ {
		entry := newEntry(index)
		trackEntry, _ := entry.FindTrack(track)
		for number := trackEntry.FirstFrame; number < trackEntry.EndFrame(); number++ {
			age, found := v.frameAges[frameKey{track, entry.Session, number}]
			if maxAge = max(maxAge, age); !found {
				missingCount++
			}
		}
	}
	return missingCount, maxAge
}

// getMaxFrameAge returns the highest age at which a video frame of the parts from first to last came, in a chunk or else in its part.
func (v *viewer) getMaxFrameAge(track media.Track, first, last uint64) (maxAge time.Duration) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for index := first; index <= last; index++ {
		entry := newEntry(index)
		trackEntry, _ := entry.FindTrack(track)
		for position := range trackEntry.FrameCount {
			age, found := v.frameAges[frameKey{track, entry.Session, trackEntry.FirstFrame + uint64(position)}]
			if !found {
				age = v.videoAges[track][index] + partDuration - time.Duration(position)*chunkInterval
			}
			maxAge = max(maxAge, age)
		}
	}
	return maxAge
}

// requireStreamed checks that a viewer of chunks got every frame of the parts from first to
// last in one, for audio and track, at most transit after the origin had it, or after the earliest notice.
func (v *viewer) requireStreamed(track media.Track, first, last uint64, transit time.Duration) {
	v.t.Helper()
	if v.form == formSaved {
		transit = max(transit+time.Millisecond, v.savedTransit)
	}
	for _, track := range []media.Track{media.TrackAudio, track} {
		if missingCount, maxAge := v.measureChunks(track, first, last); v.form != formParts {
			require.Zero(v.t, missingCount, "frames of %s that came only in their part, from part %d on", track, uint32(first))
			require.LessOrEqual(v.t, maxAge, chunkInterval+transit, "age of a chunk of %s", track)
		}
	}
}

func (s *simulation) startViewer(node, channel string, demand Demand) *viewer {
	v := &viewer{t: s.t, form: s.form, frameAges: map[frameKey]time.Duration{}, videoAges: map[media.Track]map[uint64]time.Duration{}, playlists: map[uint64]hls.Playlist{}}
	for track := range allTracks.All() {
		v.videoAges[track] = map[uint64]time.Duration{}
	}
	if v.savedTransit = directDelay + 2*siteDelay; node[0] == 'b' || node[0] == 'c' {
		v.savedTransit -= regionDelay
	}
	v.Subscription = s.hubs[TierEdge][node].Subscribe(channel, v)
	v.SetDemand(demand)
	return v
}

func (v *viewer) assertPart(track media.Track, index uint64, actual []byte) {
	expected, err := fmp4.EncodePart(index, newPayload(track, index))
	assert.NoError(v.t, err)
	assert.True(v.t, bytes.Equal(expected, actual), "bytes of %s/%d", track, index)
}

func (v *viewer) PutEntry(entry *media.IndexEntry, audio []byte) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.assertPart(media.TrackAudio, entry.Index, audio)
	isStart := len(v.entries) == 0
	if !isStart {
		previous := v.entries[len(v.entries)-1].Index
		assert.Greater(v.t, entry.Index, previous)
		if isStart = entry.Index != previous+1; isStart {
			v.gapCount++
		}
		v.maxPause = max(v.maxPause, time.Since(v.lastEntryAt))
	}
	assert.True(v.t, !isStart || entry.PartInSegment == 0, "entry %d starts a run inside a segment", entry.Index)
	if len(v.entries) > 0 && v.entries[len(v.entries)-1].Session != entry.Session {
		clear(v.nextFrames[:])
	}
	v.entries, v.lastEntryAt = append(v.entries, entry), time.Now()
	for _, trackEntry := range entry.Tracks {
		if trackEntry.Track == media.TrackAudio || !trackEntry.Present {
			v.observePart(entry, trackEntry.Track)
		}
	}
}

func (v *viewer) PutVideo(track media.Track, index uint64, pieces ...[]byte) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.assertPart(track, index, slices.Concat(pieces...))
	_, isDuplicate := v.videoAges[track][index]
	assert.False(v.t, isDuplicate, "%s/%d is delivered twice", track, index)
	position := slices.IndexFunc(v.entries, func(entry *media.IndexEntry) bool { return entry.Index == index })
	if assert.GreaterOrEqual(v.t, position, 0, "%s/%d precedes its entry", track, index) {
		v.videoAges[track][index] = time.Since(v.entries[position].CaptureTime) - partDuration
		v.observePart(v.entries[position], track)
	}
}

func (v *viewer) PutPlaylist(track media.Track, index uint64, playlist hls.Playlist) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	maxAge := config.Default().MaxContentAge
	window := hls.SelectWindow(v.entries, maxAge)
	for len(window) > 0 && window[0].Index < playlist.FirstIndex && time.Since(window[0].CaptureTime) > maxAge {
		window = window[min(partsPerSegment, len(window)):] // The segment has expired during an outage.
	}
	expected, _ := hls.Render(track, window)
	assert.Equal(v.t, v.entries[len(v.entries)-1].Index, index)
	assert.Equal(v.t, expected, playlist)
	v.playlists[index] = playlist
}

// viewerSummary is a snapshot of a viewer that has entries.
type viewerSummary struct {
	first, last          *media.IndexEntry
	entryCount, gapCount int
	maxPause             time.Duration
	playlists            map[uint64]hls.Playlist
}

func (v *viewer) getSummary() viewerSummary {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return viewerSummary{v.entries[0], v.entries[len(v.entries)-1], len(v.entries), v.gapCount, v.maxPause, maps.Clone(v.playlists)}
}

// listMissing returns the indexes from first to last whose part of track was not delivered.
func (v *viewer) listMissing(track media.Track, first, last uint64) (missing []uint64) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for index := first; index <= last; index++ {
		if _, found := v.videoAges[track][index]; !found {
			missing = append(missing, index-media.FirstIndex(media.GenerationOf(index)))
		}
	}
	return missing
}

// getMaxAge returns the longest delay of track's parts from first on.
func (v *viewer) getMaxAge(track media.Track, first uint64) (maxAge time.Duration) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for index, age := range v.videoAges[track] {
		if index >= first {
			maxAge = max(maxAge, age)
		}
	}
	return maxAge
}

// requireComplete checks that the viewer has every entry, without a pause
// longer than maxPause, and every part of track from first to last.
func (v *viewer) requireComplete(track media.Track, first, last uint64, maxPause time.Duration) {
	v.t.Helper()
	require.Empty(v.t, v.listMissing(track, first, last), "missing parts of %s", track)
	v.mutex.Lock()
	defer v.mutex.Unlock()
	require.Zero(v.t, v.gapCount, "gaps between entries")
	require.LessOrEqual(v.t, v.maxPause, maxPause, "pause between entries")
}
