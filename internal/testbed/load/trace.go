package load

import (
	"errors"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/sobel-market/livedge/client"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/testbed/history"
	"github.com/sobel-market/livedge/internal/testbed/scenario"
)

// sessionTrace turns the callbacks of one client.Viewer into history events.
type sessionTrace struct {
	generator *Generator
	channel   *scenario.Channel
	id        uint64
	joined    time.Duration
	record    func(*history.Event)
	// requested is the time of each track's latest LL-HLS request, or joined.
	requested [media.TrackCount]time.Duration
	// endsInFiller is true for the tracks whose latest part or chunk had no host frame.
	endsInFiller [media.TrackCount]bool
	// node is the serving edge. Probes read it.
	node atomic.Int64
}

// eventBuffer is the memory in which a callback builds an event. All sessions share a
// few of them, which stay in the CPU's caches. A callback owns one until it returns.
type eventBuffer struct {
	event        history.Event
	samples      []history.Sample
	encodedEntry []byte
}

var eventBuffers = sync.Pool{New: func() any { return new(eventBuffer) }}

func (g *Generator) newSessionTrace(plan *sessionPlan) *sessionTrace {
	t := &sessionTrace{generator: g, channel: &g.channels[plan.Channel], id: plan.ID, joined: g.readClock(), record: g.Recorder.NewSession()}
	for track := range t.requested {
		t.requested[track] = t.joined
	}
	t.node.Store(int64(plan.Nodes[0]))
	return t
}

func (t *sessionTrace) getCallbacks() client.ViewerTrace {
	return client.ViewerTrace{
		OnResponse: t.handleResponse, OnEntry: t.handleEntry, OnPlaylist: t.handlePlaylist, OnPart: t.handlePart,
		OnChunk: t.handleChunk, OnGap: t.handleGap, OnState: t.handleState, OnPlayed: t.handlePlayed,
	}
}

func (t *sessionTrace) emit(event history.Event) {
	buffer := eventBuffers.Get().(*eventBuffer)
	defer eventBuffers.Put(buffer)
	buffer.event = event
	t.recordEvent(&buffer.event)
}

func (t *sessionTrace) recordEvent(event *history.Event) {
	event.Viewer, event.Channel = t.id, t.channel.Number
	t.record(event)
}

// emitMedia emits described, the event of a part or a chunk, with the frames of fragment from the timeline position from on.
func (t *sessionTrace) emitMedia(fragment []byte, from time.Duration, described *history.Event) {
	buffer := eventBuffers.Get().(*eventBuffer)
	defer eventBuffers.Put(buffer)
	event := &buffer.event
	*event = *described
	event.Frames, buffer.samples = describeFrames(buffer.samples[:0], fragment, t.channel, event.Track, t.generator.start, from)
	event.Size, event.Samples = len(fragment), buffer.samples
	if event.Frames.Count == 0 || t.endsInFiller[event.Track] {
		event.MediaStart, event.MediaEnd = findLeadingFiller(fragment, t.channel, event.Track)
	}
	t.endsInFiller[event.Track] = event.Frames.Count == 0
	t.recordEvent(event)
}

func (t *sessionTrace) toOffset(at time.Time) time.Duration { return at.Sub(t.generator.start) }

func (t *sessionTrace) handleResponse(response client.ViewerResponse) {
	g := t.generator
	if errors.Is(response.Err, syscall.EMFILE) || errors.Is(response.Err, syscall.EADDRNOTAVAIL) {
		g.invalidate("a generator ran out of file descriptors or ports: use more shards")
	}
	if response.Kind == client.ViewerRequestPlaylist || response.Kind == client.ViewerRequestPart {
		t.requested[response.Track] = t.toOffset(response.Requested)
	}
	t.emit(history.Event{
		Kind: history.KindResponse, Node: g.findNode(response.EdgeURL), Text: string(response.Kind), Track: response.Track, Index: response.Index,
		Requested: t.toOffset(response.Requested), Time: g.readClock(), Status: response.Status,
		Flags: history.FlagDegraded.If(response.State == "degraded") | history.FlagHinted.If(response.Hinted) |
			history.FlagRefusal.If(response.Refusal != "") | history.FlagSteered.If(response.Refusal == "steered") |
			history.FlagReconnect.If(response.Reconnect),
	})
}

func (t *sessionTrace) handleEntry(edgeURL string, entry *client.IndexEntry) {
	buffer := eventBuffers.Get().(*eventBuffer)
	defer eventBuffers.Put(buffer)
	buffer.encodedEntry = entry.AppendTo(buffer.encodedEntry[:0])
	capture := t.toOffset(entry.CaptureTime)
	t.emit(history.Event{
		Kind: history.KindListing, Node: t.generator.findNode(edgeURL), Track: media.TrackIndex, Requested: t.joined, Time: t.generator.readClock(),
		Index: entry.Index, LastIndex: entry.Index, Capture: capture, LastCapture: capture, Hash: xxhash.Sum64(buffer.encodedEntry),
	})
}

func (t *sessionTrace) handlePlaylist(edgeURL string, track media.Track, text []byte) {
	g := t.generator
	node, now := g.findNode(edgeURL), g.readClock()
	if parsed := g.readPlaylist(t.channel.Number, node, track, text); parsed != nil {
		newest := parsed.parts[len(parsed.parts)-1]
		t.emit(history.Event{
			Kind: history.KindListing, Node: node, Track: track, Requested: t.requested[track], Time: now,
			Index: parsed.parts[0].number, LastIndex: newest.number, Capture: t.toOffset(parsed.oldestCapture), LastCapture: t.toOffset(newest.capture),
		})
	}
}

func (t *sessionTrace) handlePart(part client.ViewerPart) {
	t.emitMedia(part.Data, 0, &history.Event{
		Kind: history.KindPart, Node: t.generator.findNode(part.EdgeURL), Track: part.Track, Index: part.Index,
		Requested: t.requested[part.Track], Time: t.toOffset(part.Started), End: t.toOffset(part.Finished), Flags: history.FlagFallback.If(part.Fallback),
		Hash: xxhash.Sum64(part.Data),
	})
}

func (t *sessionTrace) handleChunk(chunk client.ViewerChunk) {
	event := history.Event{Node: t.generator.findNode(chunk.EdgeURL), Track: chunk.Track, Index: chunk.Index, Requested: t.joined, Time: t.toOffset(chunk.Started)}
	if len(chunk.Data) > 0 {
		event.Kind, event.End = history.KindChunk, t.toOffset(chunk.Finished)
		t.emitMedia(chunk.Data, chunk.OverlapEnd, &event)
	}
	if event.Kind, event.End = history.KindPartEnd, 0; chunk.EndsPart {
		t.emit(event)
	}
}

func (t *sessionTrace) handleGap(gap client.ViewerGap) {
	t.emit(history.Event{
		Kind: history.KindGap, Time: t.generator.readClock(), Track: gap.Track, Index: gap.From, LastIndex: gap.To,
		Text: gap.Cause, Flags: history.FlagFromEdge.If(gap.FromEdge),
	})
}

func (t *sessionTrace) handleState(edgeURL string, isDegraded bool) {
	node := t.generator.findNode(edgeURL)
	if node != history.UnknownNode {
		t.node.Store(int64(node))
	}
	t.emit(history.Event{Kind: history.KindState, Time: t.generator.readClock(), Node: node, Flags: history.FlagDegraded.If(isDegraded)})
}

func (t *sessionTrace) handlePlayed(played client.ViewerPlayed) {
	t.emit(history.Event{
		Kind: history.KindPlayed, Time: t.toOffset(played.Start), End: t.toOffset(played.End), Track: played.Track, Index: played.Index,
		MediaStart: played.MediaStart, MediaEnd: played.MediaEnd,
	})
}
