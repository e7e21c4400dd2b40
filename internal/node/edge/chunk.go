package edge

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/sobel-market/livedge/internal/delivery/httpserver"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/fmp4"
	"github.com/sobel-market/livedge/internal/protocol/push"
)

// chunkRetention exceeds the time by which a chunk can precede its part.
const chunkRetention = 1500 * time.Millisecond

// chunk is frames that are packaged once for all viewers, ahead of their part.
type chunk struct {
	// Chunk has no Data. The message is head and lastFrame, which stays in the memory that it arrived in.
	push.Chunk
	head, lastFrame []byte
	// fragmentOffset is the position of the moof box in head.
	fragmentOffset int
	format         *format
	timescale      uint32
	accessVersion  uint64
	arrivalTime    time.Time
	// suffix is the latest result of trimChunk.
	suffix atomic.Pointer[chunk]
}

// emptyChunkHeader is never written: an append to it copies it.
var emptyChunkHeader [push.MaxChunkHeaderSize]byte

// newChunk packages frames. It sets the fields of header that follow from them, and moves
// its CaptureTime along with its Start.
func newChunk(header push.Chunk, frames []media.Frame, timescale uint32) *chunk {
	first, last := frames[0], frames[len(frames)-1]
	start := media.TicksToDuration(first.DecodeTime, timescale)
	header.CaptureTime = header.CaptureTime.Add(start - header.Start)
	header.Keyframe, header.Start, header.Duration = first.Keyframe, start, media.TicksToDuration(last.DecodeTime+last.Duration, timescale)-start
	// The fragment is written once, after room for the message's header, whose size depends on it.
	const room = push.MaxChunkHeaderSize
	buffer := fmp4.AppendPartStart(emptyChunkHeader[:], header.Index, frames)
	encoded := header.AppendHeader(make([]byte, 0, room), len(buffer)-room+len(last.Data))
	head := buffer[room-len(encoded):]
	return &chunk{Chunk: header, head: head, lastFrame: last.Data, fragmentOffset: copy(head, encoded), timescale: timescale}
}

func (c *chunk) writeTo(output *httpserver.Output) {
	output.Write(c.head)
	output.Write(c.lastFrame)
}

func (c *chunk) endFrame() uint64 { return c.FirstFrame + c.FrameCount }

// trimChunk returns the frames of whole from firstFrame on, for a viewer that has the others from a part.
func trimChunk(whole *chunk, firstFrame uint64) *chunk {
	if whole.FirstFrame == firstFrame {
		return whole
	}
	if suffix := whole.suffix.Load(); suffix != nil && suffix.FirstFrame == firstFrame {
		return suffix
	}
	frames, err := fmp4.DecodeFragment(slices.Concat(whole.head[whole.fragmentOffset:], whole.lastFrame))
	if err != nil {
		return nil
	}
	header := whole.Chunk
	header.FirstFrame, header.FrameCount = firstFrame, whole.endFrame()-firstFrame
	suffix := newChunk(header, frames[firstFrame-whole.FirstFrame:], whole.timescale)
	suffix.format, suffix.accessVersion, suffix.arrivalTime = whole.format, whole.accessVersion, whole.arrivalTime
	whole.suffix.Store(suffix)
	return suffix
}

// chunkList has the recent chunks of one track, in the order of their frames. Its
// channel writes it, and exchanges read it without a lock.
type chunkList struct {
	chunks atomic.Pointer[[]*chunk]
	// arrivalTime is that of the last chunk in Unix nanoseconds, or 0 if there is none.
	arrivalTime atomic.Int64
	// written is the channel's copy of chunks.
	written []*chunk
	// format is that of the newest entry, or nil, and version is its version. Only the channel uses them.
	format  *format
	version uint32
}

func (l *chunkList) load() []*chunk {
	if chunks := l.chunks.Load(); chunks != nil {
		return *chunks
	}
	return nil
}

func (l *chunkList) store(chunks []*chunk) {
	l.written = chunks
	l.chunks.Store(&chunks)
}

// add shares memory with the earlier lists, whose readers do not look beyond their length. It loads no earlier chunk.
func (l *chunkList) add(added *chunk) {
	l.store(append(l.written, added))
	l.arrivalTime.Store(added.arrivalTime.UnixNano())
}

func (l *chunkList) clear() {
	if l.written != nil {
		l.arrivalTime.Store(0)
		l.store(nil)
	}
}

// trim releases the memory of expired chunks.
func (l *chunkList) trim(now time.Time) {
	position, _ := slices.BinarySearchFunc(l.written, now.Add(-chunkRetention), func(listed *chunk, limit time.Time) int { return listed.arrivalTime.Compare(limit) })
	if position == len(l.written) {
		l.clear()
	} else if position > 0 {
		l.store(append(make([]*chunk, 0, len(l.written)+1), l.written[position:]...))
	}
}

// isFlowing reports whether another chunk is likely to arrive soon.
func (l *chunkList) isFlowing(now time.Time) bool {
	return now.UnixNano()-l.arrivalTime.Load() < int64(media.MaxPartDuration)
}

// findUnsent returns the chunks that have frames from the position of cursor on.
func (l *chunkList) findUnsent(cursor *frameCursor) []*chunk {
	chunks := l.load()
	position := len(chunks)
	for position > 0 && cursor.precedesEndOf(chunks[position-1]) {
		if position--; chunks[position].FirstFrame <= cursor.nextFrame {
			break
		}
	}
	return chunks[position:]
}

func (c *channel) hasFlowingChunks(now time.Time) bool {
	for track := range c.chunks {
		if c.chunks[track].isFlowing(now) {
			return true
		}
	}
	return false
}

// expectChunksAfter takes the newest slot. It removes the chunks of the tracks that its entry
// lacks, since a later entry may list their frames at other positions on the timeline.
func (c *channel) expectChunksAfter(newest *slot) {
	c.chunkGeneration = media.GenerationOf(newest.entry.Index)
	for track := range media.Track(media.TrackCount) {
		list := &c.chunks[track]
		if trackEntry, _ := newest.entry.FindTrack(track); !trackEntry.Present {
			list.clear()
		}
		if format := newest.formats[track]; format != list.format {
			if list.format = format; format != nil {
				list.version = format.version
			}
		}
	}
}

// PutChunk implements feed.Sink. It drops a chunk that the record does not
// authorize yet, because the part, which is deferred, has the same frames.
func (c *channel) PutChunk(received *media.Chunk) {
	frames, err := media.DecodeFrames(make([]media.Frame, 0, 8), received.Payload)
	if err != nil || len(frames) == 0 || len(frames) != received.FrameCount {
		c.service.env.Logger.Warn("omitting a malformed chunk", "channel", c.id, "frames", len(frames), "expected_frames", received.FrameCount, "error", err)
		return
	}
	added := newChunk(push.Chunk{
		Track: received.Track, Index: received.Index, DiscontinuitySequence: received.DiscontinuitySequence,
		Session: received.Session, FirstFrame: received.FirstFrame, FrameCount: uint64(received.FrameCount),
		Start: received.Start(), CaptureTime: received.CaptureTime,
	}, frames, received.Timescale)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.next.window) == 0 || !c.service.admission.allowsChunks() || received.Index >= c.endIndex || received.AccessVersion > c.next.accessVersion ||
		media.GenerationOf(received.Index) != c.chunkGeneration {
		return
	}
	if list := &c.chunks[received.Track]; list.format != nil && list.version == received.InitVersion {
		added.format, added.accessVersion, added.arrivalTime = list.format, received.AccessVersion, c.service.now()
		list.add(added)
		c.wakeForChunk(received.Track, added.arrivalTime)
	}
}
