package streaming

import "github.com/sobel-market/livedge/internal/media"

// pendingNotice joins chunks of one stream until sendNotices.
type pendingNotice struct {
	stream *stream
	// to is a peer's name, or empty for this node's hub.
	to string
	media.ChunkNotice
}

// maxNoticeSearch limits how many notices a chunk is tried against. The chunks of one channel and instant arrive together.
const maxNoticeSearch = 16

func (m *Machine) addNotice(to string, s *stream, track media.Track, name chunkName) {
	for position := len(m.notices) - 1; position >= max(len(m.notices)-maxNoticeSearch, 0); position-- {
		pending := &m.notices[position]
		if frames := &pending.Frames[track]; pending.stream == s && pending.to == to && pending.Epoch == name.epoch && pending.Session == name.session &&
			(frames.First == frames.End || frames.End == name.First) {
			extendNotice(&pending.ChunkNotice, track, name)
			return
		}
	}
	m.notices = append(m.notices, pendingNotice{s, to, media.ChunkNotice{Channel: s.id.Channel}})
	extendNotice(&m.notices[len(m.notices)-1].ChunkNotice, track, name)
}

// addIfSaved adds chunk to the hub's notices if two replicas have flushed it and the hub needs it.
func (m *Machine) addIfSaved(s *stream, track media.Track, chunk *heldChunk) {
	if chunk.isFlushed && chunk.isFlushedByPeer && s.tracks.Contains(track) {
		m.addNotice("", s, track, chunk.chunkName)
	}
}

func (m *Machine) sendNotices() {
	for position := range m.notices {
		if pending := &m.notices[position]; pending.to == "" {
			m.effects.OnChunksSaved(new(pending.ChunkNotice))
		} else {
			m.addControl(pending.to, typeFlushed, pending.AppendTo)
		}
	}
	m.notices = m.notices[:0]
}

// extendNotice adds the frames of name to notice, and drops from it whatever they do not continue.
func extendNotice(notice *media.ChunkNotice, track media.Track, name chunkName) {
	if notice.Epoch != name.epoch || notice.Session != name.session {
		*notice = media.ChunkNotice{Channel: notice.Channel, Epoch: name.epoch, Session: name.session}
	}
	if known := &notice.Frames[track]; known.End == name.First && known.First < known.End {
		known.End = name.End
	} else {
		*known = name.FrameRange
	}
}
