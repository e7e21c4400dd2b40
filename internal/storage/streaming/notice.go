package streaming

import (
	"slices"

	"github.com/sobel-market/livedge/internal/media"
)

// noticeList joins chunks into few notices.
type noticeList []*listedNotice

type listedNotice struct {
	media.ChunkNotice
	// to is a peer's name, or empty for this node's hub.
	to string
}

// maxNoticeSearch limits how many notices a chunk is tried against. The chunks of one channel and instant arrive together.
const maxNoticeSearch = 16

func (l *noticeList) add(to string, chunk *heldChunk) {
	for _, listed := range slices.Backward((*l)[max(len(*l)-maxNoticeSearch, 0):]) {
		frames := listed.Frames[chunk.Track]
		if listed.to == to && listed.Channel == chunk.Channel && listed.Epoch == chunk.Epoch && listed.Session == chunk.Session &&
			(frames.First == frames.End || frames.End == chunk.FirstFrame) {
			extendNotice(&listed.ChunkNotice, &chunk.Chunk)
			return
		}
	}
	added := &listedNotice{ChunkNotice: media.ChunkNotice{Channel: chunk.Channel}, to: to}
	extendNotice(&added.ChunkNotice, &chunk.Chunk)
	*l = append(*l, added)
}

// addIfSaved adds chunk if two replicas have flushed it and this node's hub needs it.
func (l *noticeList) addIfSaved(s *stream, chunk *heldChunk) {
	if chunk.isFlushed && chunk.isFlushedByPeer && s.tracks.Contains(chunk.Track) {
		l.add("", chunk)
	}
}

func extendNotice(notice *media.ChunkNotice, chunk *media.Chunk) {
	extendRange(notice, chunk.Epoch, chunk.Session, chunk.Track, media.FrameRange{First: chunk.FirstFrame, End: chunk.EndFrame()})
}

// extendRange adds frames to notice, and drops from it whatever they do not continue.
func extendRange(notice *media.ChunkNotice, epoch, session uint64, track media.Track, frames media.FrameRange) {
	if notice.Epoch != epoch || notice.Session != session {
		*notice = media.ChunkNotice{Channel: notice.Channel, Epoch: epoch, Session: session}
	}
	if known := &notice.Frames[track]; known.End == frames.First && known.First < known.End {
		known.End = frames.End
	} else {
		*known = frames
	}
}
