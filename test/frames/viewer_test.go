package frames

import (
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
)

// viewer is a push viewer next to one process of a replica. It takes saved parts in order, and
// each released chunk that continues what it has. It tells frames apart only by session and number.
type viewer struct {
	cluster *cluster
	name    string
	// unreleased chunks wait for a notice, and released ones for the frames before them.
	unreleased, released []*media.Chunk
	nextIndex            uint64
	// waitingSince is when the viewer first lacked a part of the entry at nextIndex, or zero.
	waitingSince time.Time
	cursors      [media.TrackCount]cursor
	received     [media.TrackCount][]receivedFrame
	// lastEntry is the latest entry that the viewer has taken, and epoch is the newest that it knows of.
	lastEntry *media.IndexEntry
	epoch     uint64
	// furthestChunk is the taken chunk that ends last in the current show and generation, or nil. mapping is that of the latest entry with frames.
	furthestChunk *media.Chunk
	mapping       mapping
	// takesEveryChunk is true for a viewer that also takes the released chunks that an edge withholds.
	takesEveryChunk bool
}

// mapping gives the frames of a session their positions.
type mapping struct {
	session uint64
	offset  time.Duration
}

// cursor is the next frame of a track. isDecodable is false after filler.
type cursor struct {
	session, next uint64
	isDecodable   bool
}

type receivedFrame struct {
	media.Frame
	// isSaved is true if the cluster has promised to keep the frame.
	isSaved, isStreamed bool
}

// addViewers returns a viewer behind an edge, and one that takes every chunk.
func (c *cluster) addViewers(name string) []*viewer {
	added := []*viewer{{cluster: c, name: name}, {cluster: c, name: name, takesEveryChunk: true}}
	c.viewers = append(c.viewers, added...)
	return added
}

func (v *viewer) addChunk(chunk *media.Chunk) {
	if v.epoch = max(v.epoch, chunk.Epoch); !chunk.IsImmediate {
		v.unreleased = append(v.unreleased[max(len(v.unreleased)-1000, 0):], chunk)
		return
	}
	v.released = append(v.released, chunk)
	v.takeChunks()
}

func (v *viewer) addNotice(notice *media.ChunkNotice) {
	v.unreleased = slices.DeleteFunc(v.unreleased, func(chunk *media.Chunk) bool {
		if !notice.Covers(chunk) {
			return false
		}
		v.cluster.requireTwoCopies(chunk)
		v.released = append(v.released, chunk)
		return true
	})
	v.takeChunks()
}

func (v *viewer) takeChunks() {
	for count := -1; count != len(v.released); {
		count = len(v.released)
		v.released = slices.DeleteFunc(v.released, func(chunk *media.Chunk) bool {
			position := v.cursors[chunk.Track]
			if position.isDecodable && position.session == chunk.Session && chunk.FirstFrame <= position.next && (v.takesEveryChunk || chunk.Epoch == v.epoch && v.lastEntry.AllowsChunk(chunk)) {
				if !v.takesEveryChunk && (v.furthestChunk == nil || chunk.End() > v.furthestChunk.End()) {
					v.furthestChunk = chunk
				}
				v.takeFrames(chunk.Track, chunk.Session, chunk.FirstFrame, v.cluster.decodeFrames(chunk.Payload), receivedFrame{isSaved: !chunk.IsImmediate, isStreamed: true})
				return true
			}
			return chunk.Index+20 < v.nextIndex
		})
	}
}

// takeFrames takes those of frames that the viewer lacks. kind has their other fields.
func (v *viewer) takeFrames(track media.Track, session, first uint64, frames []media.Frame, kind receivedFrame) {
	position := &v.cursors[track]
	for index, frame := range frames {
		if number := first + uint64(index); session > position.session || session == position.session && number >= position.next {
			isContinued := position.isDecodable && session == position.session && number == position.next
			if *position = (cursor{session, number + 1, frame.Keyframe || isContinued}); position.isDecodable {
				kind.Frame = frame
				v.received[track] = append(v.received[track], kind)
			}
		}
	}
}

// takeParts takes the entries that are saved. It waits for a video part for at most a second.
func (v *viewer) takeParts() {
	for {
		payload, err := v.cluster.readSlot(media.PartKey{Channel: channelID, Index: v.nextIndex})
		if err != nil && media.GenerationOf(v.nextIndex) < v.cluster.generation {
			v.nextIndex = media.FirstIndex(media.GenerationOf(v.nextIndex) + 1)
			continue
		} else if err != nil {
			return
		}
		record := v.cluster.decodeRecord(payload)
		if entry := &record.Entry; time.Since(entry.CaptureTime) < entry.Duration+entry.CutDelay+roundTrip+20*time.Millisecond {
			return // No notice has arrived yet.
		}
		var parts [media.TrackCount][]media.Frame
		for _, trackEntry := range record.Entry.Tracks {
			if parts[trackEntry.Track] = v.cluster.readHostFrames(record, trackEntry); trackEntry.Present && len(parts[trackEntry.Track]) < trackEntry.FrameCount {
				if v.waitingSince.IsZero() {
					v.waitingSince = time.Now()
				}
				if time.Since(v.waitingSince) < time.Second && time.Since(record.Entry.CaptureTime) < 3*time.Second {
					return
				}
			}
		}
		v.takeEntry(record)
		for _, trackEntry := range record.Entry.Tracks {
			if trackEntry.Present {
				v.takeFrames(trackEntry.Track, record.Entry.Session, trackEntry.FirstFrame, parts[trackEntry.Track], receivedFrame{isSaved: true})
			}
		}
		v.nextIndex, v.waitingSince = v.nextIndex+1, time.Time{}
		v.takeChunks()
	}
}

// takeEntry requires that a new mapping starts after the chunks that the viewer has got.
func (v *viewer) takeEntry(record *media.IndexRecord) {
	entry := &record.Entry
	epoch := media.FirstIndex(media.GenerationOf(entry.Index)) + v.cluster.findTerm(entry.Index)
	if v.lastEntry == nil || v.lastEntry.EndOfShow || media.GenerationOf(v.lastEntry.Index) != media.GenerationOf(entry.Index) {
		v.furthestChunk = nil
	}
	if v.lastEntry, v.epoch = entry, max(v.epoch, epoch); entry.Hold {
		return
	}
	state, err := record.DecodeOriginState()
	if err != nil {
		v.cluster.t.Error(err)
		return
	}
	previous, chunk := v.mapping, v.furthestChunk
	if v.mapping = (mapping{state.Session, state.Offset}); v.mapping == previous || chunk == nil {
		return
	}
	// An origin may shorten the predicted duration of its own last frame.
	if entry.Start <= chunk.Start() || epoch > chunk.Epoch && entry.Start < chunk.End()-media.TimestampTolerance {
		v.cluster.t.Errorf("a new mapping starts %s inside the chunks that the viewer at %s has got (immediate: %t, new session: %t)",
			chunk.End()-entry.Start, v.name, chunk.IsImmediate, state.Session != chunk.Session)
	}
}
