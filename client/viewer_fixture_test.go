package client_test

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/media/filler"
	"github.com/sobel-market/livedge/internal/protocol/fmp4"
	"github.com/sobel-market/livedge/internal/protocol/hls"
	"github.com/sobel-market/livedge/internal/protocol/push"
)

const (
	mockPartDuration    = 200 * time.Millisecond
	mockPartsPerSegment = 5
	// mockPipelineDelay runs from the capture of a part's start until an edge has it.
	mockPipelineDelay = 450 * time.Millisecond
	// mockWindow, mockEventInterval and mockMaxAudioBacklog are in parts.
	mockWindow          = 20
	mockMaxAudioBacklog = 10
	mockEventInterval   = 7
	// mockRetainedParts is how far back an edge knows of keyframes.
	mockRetainedParts = 28
)

var mockBitrates = map[media.Track]int{media.TrackAudio: 64_000, media.VideoTrack(0): 2_500_000, media.VideoTrack(1): 1_200_000, media.VideoTrack(2): 500_000}

// mockShow is a channel whose parts are a function of the time, served by
// in-memory edges named "a", "b" and "c", each in its own site.
type mockShow struct {
	start time.Time
	// keyframeInterval is in parts.
	keyframeInterval uint64
	// motionIndex ends a still picture, during which the sessions list a hundredth of each video bitrate.
	motionIndex uint64
	// hasLargeKeyframes puts nine tenths of the top rendition's bits into its keyframes.
	hasLargeKeyframes bool
	// videoLag delays the video of responses with chunks, and therefore their entries.
	videoLag time.Duration
	// secondShowIndex, unless 0, starts another show without an entry that ends the first.
	secondShowIndex uint64
	// omitsShowStart makes the entries those of an origin of 5237dcef.
	omitsShowStart bool
	// lastIndex ends the show if it is not 0.
	lastIndex uint64
	// topTrackIndex is a discontinuity, before which the sessions do not list v0.
	topTrackIndex uint64
	// lowerTracksIndex is where a transcoder starts, before which the sessions list no rendition but v0.
	lowerTracksIndex uint64
	edges            map[string]*mockEdge
	// handshakeDelay is added to each dial, in ns.
	handshakeDelay atomic.Int64
	// lacksPastEvents makes every request for events fail.
	lacksPastEvents atomic.Bool
	// hasFullEventPages gives next_sequence to every page without to_sequence, as a busy auction does.
	hasFullEventPages atomic.Bool
	// nextShowIndex, unless 0, is the index from which a later show has events.
	nextShowIndex atomic.Uint64
	// The entries in the range noAudioIndexes have no audio track.
	noAudioIndexes [2]uint64
	// The audio of silentIndex is not present, unless that is 0.
	silentIndex uint64
	// isStreamed makes the edges send chunks.
	isStreamed bool
	// The entries in the range handoverIndexes announce a handover.
	handoverIndexes [2]uint64
}

// mockEdge serves a mockShow. A cut-off edge sends heartbeats but no media.
type mockEdge struct {
	// eventsStatus, unless 0, answers every request for events.
	eventsStatus                   atomic.Int32
	show                           *mockShow
	name, region                   string
	server                         http.Server
	accepted                       chan net.Conn
	closed                         chan struct{}
	isSilent, isCutOff, isDraining atomic.Bool
	// isTopWithdrawn makes v0 unavailable, although its parts continue.
	isTopWithdrawn atomic.Bool
	// substitutableCount counts the part requests that a lower rendition may answer.
	substitutableCount atomic.Int32
	// isTopLate replaces v0 with fallbacks over LL-HLS, while it stays available.
	isTopLate atomic.Bool
	// isAudioOnly makes the edge degraded, and replaces all video with gaps or fallbacks.
	isAudioOnly atomic.Bool
	// moveURL, if set, is sent once to the next viewer.
	moveURL atomic.Pointer[string]
	// During the interval suspension, if set, the edge receives no media but is not isolated.
	suspension atomic.Pointer[[2]time.Time]
	dialCount  atomic.Int64
	// topPartCount counts the parts of v0 that were served over LL-HLS.
	topPartCount atomic.Int64
	// rejection, unless 0, is the status of every response.
	rejection atomic.Int64
	// partDelay, unless 0, makes the edge degraded, and is its time in ns to send each part of a push response.
	partDelay atomic.Int64
	// lacksChunks makes the edge one of an earlier release. repeatsFrame makes it resume one frame early.
	lacksChunks, repeatsFrame bool
	// adapts makes the edge accept adapt. It does not see the path, as behind a proxy, and switches only to nextTrack.
	adapts bool
	// sessionRoundTrip is what the edge claims to measure.
	sessionRoundTrip time.Duration
	nextTrack        atomic.Uint32
	// chunkDelay is added to the arrival of each chunk and entry, in ns.
	chunkDelay atomic.Int64
	// admit, if set, may answer a new join in place of the session.
	admit func(http.ResponseWriter) bool
}

// startMockShow starts a show that has been live for 10 s. Its edges stop with ctx.
func startMockShow(ctx context.Context) *mockShow {
	show := &mockShow{start: time.Now().Add(-10 * time.Second), keyframeInterval: mockPartsPerSegment, edges: map[string]*mockEdge{}}
	for _, name := range []string{"a", "b", "c"} {
		edge := &mockEdge{show: show, name: name, accepted: make(chan net.Conn), closed: make(chan struct{})}
		edge.server.Handler, show.edges[name] = edge, edge
		go func() { _ = edge.server.Serve(edge) }()
		context.AfterFunc(ctx, edge.kill)
	}
	return show
}

func (s *mockShow) dial(_ context.Context, _, address string) (net.Conn, error) {
	edge := s.edges[strings.TrimSuffix(address, ":80")]
	edge.dialCount.Add(1)
	time.Sleep(time.Duration(s.handshakeDelay.Load()))
	near, far := net.Pipe()
	select {
	case edge.accepted <- far:
		return near, nil
	case <-edge.closed:
		return nil, errors.New("connection refused")
	}
}

func (e *mockEdge) findNewestIndex() uint64 {
	now := time.Now()
	if suspension := e.suspension.Load(); suspension != nil && now.Before(suspension[1]) {
		now = suspension[0]
	}
	return uint64((now.Sub(e.show.start) - mockPipelineDelay) / mockPartDuration)
}

func (s *mockShow) findArrival(index uint64) time.Time {
	return s.start.Add(time.Duration(index)*mockPartDuration + mockPipelineDelay)
}

func (s *mockShow) buildEntry(index uint64) *media.IndexEntry {
	start := time.Duration(index) * mockPartDuration
	entry := &media.IndexEntry{
		Index: index, Segment: index / mockPartsPerSegment, PartInSegment: int(index % mockPartsPerSegment),
		Start: start, Duration: mockPartDuration, CaptureTime: s.start.Add(start), EndOfShow: index == s.lastIndex,
	}
	for _, track := range []media.Track{media.TrackAudio, media.VideoTrack(0), media.VideoTrack(1), media.VideoTrack(2)} {
		entry.Tracks = append(entry.Tracks, media.TrackEntry{
			Track: track, Timescale: media.VideoTimescale, Present: true, Keyframe: index%s.keyframeInterval == 0,
			StartTicks: media.DurationToTicks(start, media.VideoTimescale), DurationTicks: media.DurationToTicks(mockPartDuration, media.VideoTimescale),
		})
	}
	entry.Tracks[0].Present = index == 0 || index != s.silentIndex
	for _, boundary := range []uint64{s.topTrackIndex, s.noAudioIndexes[0], s.noAudioIndexes[1]} {
		if index >= boundary {
			entry.DiscontinuitySequence++
		}
	}
	if s.noAudioIndexes[0] <= index && index < s.noAudioIndexes[1] {
		entry.Tracks = entry.Tracks[1:]
	}
	entry.IsHandoverDue = s.handoverIndexes[0] <= index && index < s.handoverIndexes[1]
	if index >= s.secondShowIndex && !s.omitsShowStart {
		entry.ShowStartIndex = s.secondShowIndex
	}
	entry.NextEventSequence = index/mockEventInterval + 2
	if index%mockEventInterval == 0 {
		entry.Events = []media.Event{{Sequence: index/mockEventInterval + 1, ID: strconv.FormatUint(index, 10), Type: "bid", Time: start + mockPartDuration/2, Data: []byte("{}")}}
	}
	return entry
}

func (s *mockShow) buildPart(track media.Track, index uint64) []byte {
	timing, _ := hls.FindTrack(s.buildEntry(index), track)
	size := mockBitrates[track] / 8 / mockPartsPerSegment
	if s.hasLargeKeyframes && track == media.VideoTrack(0) {
		if size /= 10; timing.Keyframe {
			size += 9 * size * int(s.keyframeInterval)
		}
	} else if track.IsVideo() {
		// A keyframe makes its part 1.5 times as large as the others.
		if size = size * int(2*s.keyframeInterval) / int(2*s.keyframeInterval+1); timing.Keyframe {
			size += size / 2
		}
		// The bitrate of each keyframe interval varies by up to 20%.
		size = size * int(80+index/s.keyframeInterval*23%41) / 100
	}
	return fmp4.AppendFragment(make([]byte, 0, size+200), 1, 1, []media.Frame{{DecodeTime: timing.StartTicks, Duration: timing.DurationTicks, Keyframe: timing.Keyframe, Data: mockFrameData[:size]}})
}

var mockFrameData [2 << 20]byte

var mockInit = sync.OnceValue(func() []byte {
	data, _ := fmp4.EncodeInit(filler.SlateConfig())
	return data
})

func (e *mockEdge) Addr() net.Addr { return &net.TCPAddr{} }

func (e *mockEdge) Close() error {
	close(e.closed)
	return nil
}

func (e *mockEdge) Accept() (net.Conn, error) {
	select {
	case conn := <-e.accepted:
		return conn, nil
	case <-e.closed:
		return nil, net.ErrClosed
	}
}

func (e *mockEdge) kill() { _ = e.server.Close() }

// waitForPart reports whether the edge has the part before ctx ends. It calls heartbeat while it is cut off.
func (e *mockEdge) waitForPart(ctx context.Context, index uint64, heartbeat func()) bool {
	for delay := time.Until(e.show.findArrival(index)); ; {
		// Go 1.26 crashes under -race when two goroutines of a synctest bubble select on expired timers.
		select {
		case <-time.After(max(delay, time.Nanosecond)):
		case <-ctx.Done():
			return false
		}
		delay = push.HeartbeatInterval
		switch suspension := e.suspension.Load(); {
		case e.isSilent.Load():
		case suspension != nil && e.show.findArrival(index).After(suspension[0]) && time.Now().Before(suspension[1]):
			heartbeat()
			delay = min(delay, time.Until(suspension[1]))
		case e.isCutOff.Load():
			heartbeat()
		default:
			return true
		}
	}
}

func (e *mockEdge) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	path, query := strings.Split(strings.TrimPrefix(request.URL.Path, "/live/show/"), "/"), request.URL.Query()
	track, _ := media.ParseTrack(path[0])
	index, _ := strconv.ParseUint(strings.TrimSuffix(path[len(path)-1], hls.MediaSuffix), 10, 64)
	var body []byte
	switch {
	case e.rejection.Load() != 0:
		writer.WriteHeader(int(e.rejection.Load()))
		return
	case request.URL.Path == "/time":
		body = fmt.Appendf(nil, `{"server_time_us": %d}`, time.Now().UnixMicro())
	case path[0] == "session":
		if e.admit != nil && e.admit(writer) {
			return
		}
		body, _ = json.Marshal(e.buildSession())
	case path[0] == "events":
		if status := e.eventsStatus.Load(); status != 0 {
			writer.WriteHeader(int(status))
			return
		}
		if e.show.lacksPastEvents.Load() || e.isCutOff.Load() {
			time.Sleep(3 * time.Second)
			writer.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		page := e.buildEventPage(query)
		if e.show.hasFullEventPages.Load() && !query.Has("to_sequence") && page.NextSequence == 0 {
			// The viewer delivers no repeated ID.
			id, sequence := strconv.FormatUint(e.show.lastIndex-e.show.lastIndex%mockEventInterval, 10), e.findNewestIndex()
			page.Events, page.NextSequence = append(page.Events, push.PastEvent{Sequence: sequence, ID: id, ProgramTimeMicroseconds: time.Now().UnixMicro()}), sequence+1
			time.Sleep(mockPartDuration)
		}
		body, _ = json.Marshal(page)
	case path[0] == "push":
		parsed, _ := push.ParseRequest(query)
		e.servePush(request.Context(), writer, parsed)
	case path[1] == hls.MediaPlaylistName:
		segment, _ := strconv.ParseUint(query.Get("_HLS_msn"), 10, 64)
		part, _ := strconv.ParseUint(query.Get("_HLS_part"), 10, 64)
		e.waitForPart(request.Context(), segment*mockPartsPerSegment+part, func() {})
		var entries []*media.IndexEntry
		for index := e.findNewestIndex() - 25; index <= e.findNewestIndex() && (index <= e.show.lastIndex || e.show.lastIndex == 0); index++ {
			entries = append(entries, e.show.buildEntry(index))
			if eventsFrom, _ := strconv.ParseUint(query.Get(hls.EventsFromParameter), 10, 64); index < eventsFrom {
				entries[len(entries)-1].Events = nil
			}
		}
		playlist, isListed := hls.Render(track, hls.SelectWindow(entries, 6*time.Second))
		if !isListed {
			writer.WriteHeader(map[bool]int{false: http.StatusNotFound, true: http.StatusGone}[len(entries) == 0])
			return
		}
		writer.Header().Set("Content-Encoding", "gzip")
		if entries[len(entries)-1].IsHandoverDue {
			writer.Header().Set(push.HeaderHandover, "1")
		}
		if e.isWithdrawn(track) {
			writer.Header().Set(push.HeaderWithdrawn, "1")
		}
		if query.Has(push.MoveParameter) {
			if moveURL := e.moveURL.Swap(nil); moveURL != nil {
				writer.Header().Set(push.HeaderMove, *moveURL)
			}
		}
		body = playlist.Gzip
	case strings.HasPrefix(path[1], hls.InitPrefix):
		body = mockInit()
	default:
		e.waitForPart(request.Context(), index, func() {})
		if body = e.show.buildPart(track, index); track == media.TrackVideo0 {
			e.topPartCount.Add(1)
		}
		if track.IsVideo() && e.isAudioOnly.Load() || track == media.TrackVideo0 && e.isTopLate.Load() {
			writer.Header().Set(push.HeaderFallback, "slate")
		}
		if track.IsVideo() && query.Has("fallback") && query.Get("substitute") != "0" {
			e.substitutableCount.Add(1)
		}
	}
	writer.Header().Set("Content-Length", strconv.Itoa(len(body)))
	_, _ = writer.Write(body)
}

// buildEventPage returns at most 3 events.
func (e *mockEdge) buildEventPage(query url.Values) (page push.EventPage) {
	since, _ := strconv.ParseInt(query.Get("from_us"), 10, 64)
	from, _ := strconv.ParseUint(query.Get("from_sequence"), 10, 64)
	to, _ := strconv.ParseUint(query.Get("to_sequence"), 10, 64)
	for index := uint64(0); index <= max(e.show.lastIndex, e.findNewestIndex()); index += mockEventInterval {
		if next := e.show.nextShowIndex.Load(); index > cmp.Or(e.show.lastIndex, index) && (next == 0 || index < next) {
			continue
		}
		entry := e.show.buildEntry(index)
		if event := entry.Events[0]; since <= entry.CaptureTime.UnixMicro() && from <= event.Sequence && (to == 0 || event.Sequence < to) {
			if len(page.Events) == 3 {
				page.NextSequence = event.Sequence
				break
			}
			page.Events = append(page.Events, push.PastEvent{
				Sequence: event.Sequence, Index: index, ShowStartIndex: entry.ShowStartIndex, ID: event.ID, Type: event.Type, Data: event.Data,
				ProgramTimeMicroseconds: e.show.start.Add(event.Time).UnixMicro(), PositionNanoseconds: int64(event.Time),
			})
		}
	}
	return page
}

func (e *mockEdge) isWithdrawn(track media.Track) bool {
	return track == media.TrackVideo0 && e.isTopWithdrawn.Load()
}

func (e *mockEdge) buildSession() push.Session {
	newest := e.show.buildEntry(e.findNewestIndex())
	session := push.Session{
		Edge: push.Edge{Site: e.name, Region: e.region}, ServerTimeMicroseconds: time.Now().UnixMicro(), Adapts: e.adapts, IsImmediate: e.show.isStreamed,
		RoundTripMicroseconds: e.sessionRoundTrip.Microseconds(),
		Position: &push.Position{
			Index: newest.Index, Segment: newest.Segment, PartInSegment: newest.PartInSegment, CaptureTimeMicroseconds: newest.CaptureTime.UnixMicro(),
			KeyframeIndex: newest.Index - newest.Index%e.show.keyframeInterval, KeyframeInterval: e.show.keyframeInterval,
		},
	}
	if time.Since(newest.CaptureTime) > 1500*time.Millisecond {
		session.State = push.StateDegraded
	}
	if newest.Index%e.show.keyframeInterval+e.show.keyframeInterval > mockRetainedParts {
		session.Position.KeyframeInterval = 0 // The keyframe before it has expired.
	}
	for _, track := range newest.Tracks {
		if track.Track == media.TrackVideo0 && newest.Index < e.show.topTrackIndex || track.Track > media.TrackVideo0 && newest.Index < e.show.lowerTracksIndex {
			continue
		}
		bitrate := mockBitrates[track.Track]
		if track.Track.IsVideo() && newest.Index < e.show.motionIndex {
			bitrate /= 100
		}
		session.Tracks = append(session.Tracks, push.Track{Name: track.Track, Bitrate: bitrate, Available: !e.isWithdrawn(track.Track)})
	}
	for _, name := range slices.DeleteFunc([]string{"a", "b", "c"}, func(name string) bool { return name == e.name }) {
		session.Alternates = append(session.Alternates, push.Edge{Site: name, Region: e.show.edges[name].region, URL: fmt.Sprint("http://", name)})
	}
	return session
}

func (e *mockEdge) servePush(ctx context.Context, writer http.ResponseWriter, request push.Request) {
	send := func(messages ...push.Message) {
		var data []byte
		for _, message := range messages {
			data = message.AppendTo(data)
		}
		_, _ = writer.Write(data)
		writer.(http.Flusher).Flush()
	}
	wasCutOff := false
	sendStatus := func() {
		wasCutOff = wasCutOff || e.isCutOff.Load()
		status := push.Status{ServerTime: time.Now(), Degraded: e.isCutOff.Load() || e.partDelay.Load() > 0, Isolated: e.isCutOff.Load(), Available: 0xff}
		if e.isAudioOnly.Load() {
			status.Degraded, status.Available = true, media.TrackSet(0).With(media.TrackAudio)
		} else if e.isTopWithdrawn.Load() {
			status.Available = status.Available.Without(media.TrackVideo0)
		}
		send(status)
	}
	if !e.isSilent.Load() {
		sendStatus()
	}
	if e.show.isStreamed && request.AllowsChunks && !e.lacksChunks {
		e.serveChunks(ctx, request, send, sendStatus)
		return
	}
	video, hasVideo := request.VideoTrack()
	videoFrom, index := request.VideoFrom, request.From
	if videoFrom == 0 && !request.IsVideoFromZero {
		videoFrom, request.VideoFrom = index, index
	}
	if request.AlignToKeyframe {
		videoFrom = (videoFrom + e.show.keyframeInterval - 1) / e.show.keyframeInterval * e.show.keyframeInterval
	}
	if hasVideo {
		index = min(index, videoFrom)
	}
	if videoFrom > request.VideoFrom {
		send(push.Gap{Track: video, From: request.VideoFrom, To: videoFrom, Cause: push.CauseKeyframe})
	}
	firstAudio := e.findNewestIndex() - mockMaxAudioBacklog
	if request.MaxBacklog > 0 {
		firstAudio = e.findNewestIndex() - uint64(request.MaxBacklog/mockPartDuration)
	}
	if index+mockWindow < e.findNewestIndex() && !e.isSilent.Load() {
		send(push.Gap{Track: media.TrackIndex, From: index, To: e.findNewestIndex() - mockWindow, Cause: push.CauseExpired})
		index = e.findNewestIndex() - mockWindow
	}
	for hasMoved, wasReduced := false, false; e.waitForPart(ctx, index, sendStatus); index++ {
		if oldest := e.findNewestIndex() - mockWindow; wasCutOff && index < oldest {
			send(push.Gap{Track: media.TrackIndex, From: index, To: oldest, Cause: push.CauseUpstream})
			index = oldest
		}
		if e.show.lastIndex != 0 && index > e.show.lastIndex {
			send(push.End{Reason: push.EndOfShow})
			return
		}
		if delay := e.partDelay.Load(); delay > 0 {
			time.Sleep(time.Duration(delay))
			sendStatus()
		}
		hasAudio := index >= request.From && request.Tracks.Contains(media.TrackAudio)
		if entry := (push.Entry{IndexEntry: e.show.buildEntry(index)}); hasAudio && (index < firstAudio || index+mockMaxAudioBacklog < e.findNewestIndex()) {
			send(entry, push.Gap{Track: media.TrackAudio, From: index, To: index + 1, Cause: push.CauseExpired})
		} else if hasAudio && !entry.Tracks[0].Present && !request.AllowsSilence {
			send(entry, push.Gap{Track: media.TrackAudio, From: index, To: index + 1, Cause: push.CauseHost})
		} else if hasAudio {
			send(entry, push.Part{Track: media.TrackAudio, Index: index, Data: e.show.buildPart(media.TrackAudio, index)})
		} else if index >= request.From {
			send(entry)
		}
		isAudioOnly := e.isAudioOnly.Load()
		if isReduced := isAudioOnly || e.isTopWithdrawn.Load(); isReduced || wasReduced {
			wasReduced = isReduced
			sendStatus()
		}
		substitute, _ := request.VideoTrack()
		if isAudioOnly {
			substitute = media.VideoTrack(2)
		} else if e.isWithdrawn(substitute) {
			substitute++
		}
		if request.AllowsSubstitute && substitute != video && index >= videoFrom && index%e.show.keyframeInterval == 0 {
			video = substitute
			send(push.Switch{Track: video})
		}
		if hasVideo && index >= videoFrom && isAudioOnly {
			send(push.Gap{Track: video, From: index, To: index + 1, Cause: push.CauseUpstream})
		} else if hasVideo && index >= videoFrom {
			send(push.Part{Track: video, Index: index, Data: e.show.buildPart(video, index)})
		}
		if hasAudio {
			if moveURL := e.moveURL.Swap(nil); moveURL != nil {
				send(push.Move{URL: *moveURL})
			}
		}
		if e.isDraining.Load() && !hasMoved {
			hasMoved = true
			send(push.Move{})
		}
		if index == e.show.lastIndex {
			send(push.End{Reason: push.EndOfShow})
			return
		}
	}
}
