package media

import (
	"encoding/binary"
	"fmt"
	"math"
	"time"

	"github.com/sobel-market/livedge/internal/protocol/wire"
)

// MaxChunkFrames is the largest FrameCount of a chunk from an origin. Its video chunks have one frame.
const MaxChunkFrames = 16

// ChunkEndingTime is how long chunks continue with IsEnding before whole parts replace them. Players grow their buffers in that time.
const ChunkEndingTime = 1500 * time.Millisecond

// MaxChunkLead is how far on the timeline a released chunk may reach beyond the newest saved entry.
// It stops an origin that is cut off from the other replicas, and so cannot learn that it is deposed.
const MaxChunkLead = time.Second

// chunkEndingFlag follows the two bits of packFlags.
const chunkEndingFlag = 4

// Chunk is a run of consecutive frames of one track that leaves the origin before their part is complete.
// It only accelerates the part: the entry that later names the frames remains the authority.
//
// The origin streams a track only while it continues the latest entry: the same session and format,
// an offset that is saved, and the next frame number. The frames that it streams of a part are therefore
// always the part's first frames. After a failover, a frame can be streamed again, or never be in a part.
// Session, Track and the frame number identify its content wherever it appears.
type Chunk struct {
	Channel string
	Track   Track
	// Epoch is that of the origin. It also increases from one generation to the next.
	Epoch uint64
	// AccessVersion is as in IndexEntry.
	AccessVersion uint64
	// IsImmediate is true if viewers may get the chunk before it is saved: the
	// channel has the release policy "immediate", and its host can resend.
	IsImmediate bool
	// IsEnding announces that a node on this copy's path stops streaming the track within ChunkEndingTime.
	IsEnding bool
	Session  uint64
	// FirstFrame is the number of the first frame, and FrameCount is at least 1.
	FirstFrame uint64
	FrameCount int
	// Index is the lowest index of a part that can have the first frame.
	Index uint64
	// DiscontinuitySequence is that of the entry before Index. The part can have a
	// higher one if another track changes. The frames keep their positions then.
	DiscontinuitySequence uint64
	// InitVersion is TrackConfig.Version.
	InitVersion uint32
	Timescale   uint32
	// StartTicks is the decode time of the first frame, and DurationTicks runs to the end of the last one.
	StartTicks, DurationTicks int64
	// CaptureTime is the cluster time at which the host captured StartTicks, on the clock of the entries.
	CaptureTime time.Time
	// Keyframe is true if the first frame is a keyframe. No later video frame of a chunk is one.
	Keyframe bool
	// Payload is a concatenation of encoded frames, like that of a part. Each video frame has the host's
	// decode time on the timeline and a predicted duration, so the next one can start before or after its end.
	Payload []byte
}

// EndFrame returns the number after the chunk's last frame.
func (c *Chunk) EndFrame() uint64 { return c.FirstFrame + uint64(c.FrameCount) }

// Start returns the position of the first frame on the timeline.
func (c *Chunk) Start() time.Duration { return TicksToDuration(c.StartTicks, c.Timescale) }

// End returns the position at which the last frame is predicted to end.
func (c *Chunk) End() time.Duration {
	return TicksToDuration(c.StartTicks+c.DurationTicks, c.Timescale)
}

// FindChunkLimit returns the position up to which viewers may get chunks while e is the newest saved entry.
// No chunk follows a hold or the end of a show. A new origin gives no other frame a position before this limit.
func (e *IndexEntry) FindChunkLimit() (limit time.Duration, allowsChunks bool) {
	return e.End() + MaxChunkLead, !e.Hold && !e.EndOfShow
}

// AllowsChunk reports whether chunk continues e, the newest saved entry, and ends within FindChunkLimit.
func (e *IndexEntry) AllowsChunk(chunk *Chunk) bool {
	limit, allowsChunks := e.FindChunkLimit()
	return allowsChunks && chunk.End() <= limit && GenerationOf(chunk.Index) == GenerationOf(e.Index) && chunk.DiscontinuitySequence == e.DiscontinuitySequence
}

// AppendHeader appends the encoding of every field except Payload. CaptureTime keeps microseconds.
func (c *Chunk) AppendHeader(buffer []byte) []byte {
	flags := packFlags(c.IsImmediate, c.Keyframe)
	if c.IsEnding {
		flags |= chunkEndingFlag
	}
	buffer = append(wire.AppendBytes(buffer, c.Channel), byte(c.Track), flags)
	for _, value := range [...]uint64{
		c.Epoch, c.AccessVersion, c.Session, c.FirstFrame, uint64(c.FrameCount), c.Index, c.DiscontinuitySequence, uint64(c.InitVersion), uint64(c.Timescale),
	} {
		buffer = binary.AppendUvarint(buffer, value)
	}
	for _, value := range [...]int64{c.StartTicks, c.DurationTicks, c.CaptureTime.UnixMicro()} {
		buffer = binary.AppendVarint(buffer, value)
	}
	return buffer
}

// ReadChunkHeader is the inverse of Chunk.AppendHeader.
func ReadChunkHeader(reader *wire.Reader) *Chunk {
	chunk := &Chunk{Channel: reader.ReadString()}
	chunk.ReadHeaderAfterChannel(reader)
	return chunk
}

// ReadHeaderAfterChannel is ReadChunkHeader for a caller that has read Channel. It does not allocate.
func (c *Chunk) ReadHeaderAfterChannel(reader *wire.Reader) {
	c.Track = ReadTrack(reader)
	flags := reader.ReadUint8()
	c.IsImmediate, c.Keyframe = unpackFlags(flags)
	c.IsEnding = flags&chunkEndingFlag != 0
	c.Epoch, c.AccessVersion, c.Session = reader.ReadUvarint(), reader.ReadUvarint(), reader.ReadUvarint()
	c.FirstFrame, c.FrameCount = reader.ReadUvarint(), int(reader.ReadUvarint()&math.MaxInt32)
	c.Index, c.DiscontinuitySequence = reader.ReadUvarint(), reader.ReadUvarint()
	c.InitVersion, c.Timescale = uint32(reader.ReadUvarint()), uint32(reader.ReadUvarint())
	c.StartTicks, c.DurationTicks, c.CaptureTime = reader.ReadVarint(), reader.ReadVarint(), time.UnixMicro(reader.ReadVarint())
	if c.Timescale == 0 || c.FrameCount == 0 {
		reader.Fail(fmt.Errorf("timescale %d and frame count %d of a chunk must be positive", c.Timescale, c.FrameCount))
	}
}

// FrameRange is the frame numbers from First to before End.
type FrameRange struct{ First, End uint64 }

// ChunkNotice states that frames which the origin of Epoch has streamed are flushed in two regions.
type ChunkNotice struct {
	Channel string
	Epoch   uint64
	Session uint64
	// Frames has a range for each track, which may be empty. It starts and ends at edges of the origin's chunks.
	Frames [TrackCount]FrameRange
}

// Covers reports whether n states that every frame of chunk, which is of its channel, is saved.
func (n *ChunkNotice) Covers(chunk *Chunk) bool {
	return n.CoversFrames(chunk.Epoch, chunk.Session, chunk.Track, FrameRange{chunk.FirstFrame, chunk.EndFrame()})
}

// CoversFrames is Covers for a chunk with these fields.
func (n *ChunkNotice) CoversFrames(epoch, session uint64, track Track, frames FrameRange) bool {
	return n.Epoch == epoch && n.Session == session && n.Frames[track].First <= frames.First && frames.End <= n.Frames[track].End
}

// AppendTo appends the encoding of n.
func (n *ChunkNotice) AppendTo(buffer []byte) []byte {
	buffer = binary.AppendUvarint(binary.AppendUvarint(wire.AppendBytes(buffer, n.Channel), n.Epoch), n.Session)
	tracksAt := len(buffer)
	buffer = append(buffer, 0)
	for track, frames := range n.Frames {
		if frames != (FrameRange{}) {
			buffer[tracksAt] = byte(TrackSet(buffer[tracksAt]).With(Track(track)))
			buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, frames.First), frames.End-frames.First)
		}
	}
	return buffer
}

// ReadChunkNotice is the inverse of ChunkNotice.AppendTo.
func ReadChunkNotice(reader *wire.Reader) ChunkNotice {
	notice := ChunkNotice{Channel: reader.ReadString()}
	notice.ReadAfterChannel(reader)
	return notice
}

// ReadAfterChannel is ReadChunkNotice for a caller that has read Channel. The ranges of n must be empty. It does not allocate.
func (n *ChunkNotice) ReadAfterChannel(reader *wire.Reader) {
	n.Epoch, n.Session = reader.ReadUvarint(), reader.ReadUvarint()
	for track := range TrackSet(reader.ReadUint8()).All() {
		first := reader.ReadUvarint()
		n.Frames[track] = FrameRange{First: first, End: first + reader.ReadUvarint()}
	}
}
