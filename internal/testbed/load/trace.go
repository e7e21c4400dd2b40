package load

import (
	"errors"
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
	// event, samples and encodedEntry are reused, so that a callback allocates nothing.
	event        history.Event
	samples      []history.Sample
	encodedEntry []byte
	// requested is the time of each track's latest LL-HLS request, or joined.
	requested [media.TrackCount]time.Duration
	// endsInFiller is true for the tracks whose latest part or chunk had no host frame.
	endsInFiller [media.TrackCount]bool
	// node is the serving edge. Probes read it.
	node atomic.Int64
}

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
	t.event = event
	t.event.Viewer, t.event.Channel = t.id, t.channel.Number
	t.record(&t.event)
}

// emitMedia emits the event of a part or a chunk with the bytes fragment.
func (t *sessionTrace) emitMedia(fragment []byte, event history.Event) {
	if event.Frames.Count == 0 || t.endsInFiller[event.Track] {
		event.MediaStart, event.MediaEnd = findLeadingFiller(fragment, t.channel, event.Track)
	}
	t.endsInFiller[event.Track] = event.Frames.Count == 0
	t.emit(event)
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
	t.encodedEntry = entry.AppendTo(t.encodedEntry[:0])
	capture := t.toOffset(entry.CaptureTime)
	t.emit(history.Event{
		Kind: history.KindListing, Node: t.generator.findNode(edgeURL), Track: media.TrackIndex, Requested: t.joined, Time: t.generator.readClock(),
		Index: entry.Index, LastIndex: entry.Index, Capture: capture, LastCapture: capture, Hash: xxhash.Sum64(t.encodedEntry),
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
	var frames history.Frames
	frames, t.samples = describeFrames(t.samples[:0], part.Data, t.channel, part.Track, t.generator.start, 0)
	t.emitMedia(part.Data, history.Event{
		Kind: history.KindPart, Node: t.generator.findNode(part.EdgeURL), Track: part.Track, Index: part.Index,
		Requested: t.requested[part.Track], Time: t.toOffset(part.Started), End: t.toOffset(part.Finished), Flags: history.FlagFallback.If(part.Fallback),
		Hash: xxhash.Sum64(part.Data), Size: len(part.Data), Frames: frames, Samples: t.samples,
	})
}

func (t *sessionTrace) handleChunk(chunk client.ViewerChunk) {
	event := history.Event{Node: t.generator.findNode(chunk.EdgeURL), Track: chunk.Track, Index: chunk.Index, Requested: t.joined, Time: t.toOffset(chunk.Started)}
	if len(chunk.Data) > 0 {
		frames := event
		frames.Frames, t.samples = describeFrames(t.samples[:0], chunk.Data, t.channel, chunk.Track, t.generator.start, chunk.OverlapEnd)
		frames.Kind, frames.End, frames.Size, frames.Samples = history.KindChunk, t.toOffset(chunk.Finished), len(chunk.Data), t.samples
		t.emitMedia(chunk.Data, frames)
	}
	if event.Kind = history.KindPartEnd; chunk.EndsPart {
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
