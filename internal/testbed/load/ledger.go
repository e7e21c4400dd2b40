package load

import (
	"time"

	"github.com/sobel-market/livedge/client"
	"github.com/sobel-market/livedge/internal/media"
)

// maxLedgerFrames is how many frames of a track an acknowledgement can still name:
// over three times the five minutes for which a publisher keeps 60 frames a second.
const maxLedgerFrames = 1 << 16

// sentFrame is a frame that acknowledgements can name.
type sentFrame struct {
	index, hash uint64
	isSaved     bool
}

// trackLedger has the latest frames of one track, from the number first.
type trackLedger struct {
	first  uint64
	frames []sentFrame
	// open is the latest part, to which further ranges may belong.
	open acknowledgedPart
}

// frameLedger turns one publisher's acknowledgements into parts. A part in which
// the host discarded a frame is acknowledged as several consecutive ranges. It keeps
// saved frames, because a part and a backlog record can both have one frame.
type frameLedger struct {
	channel int32
	tracks  [media.TrackCount]trackLedger
	onPart  func(acknowledgedPart)
}

func newFrameLedger(channel int, onPart func(acknowledgedPart)) *frameLedger {
	return &frameLedger{channel: int32(channel), onPart: onPart}
}

// addFrame records the next frame of track. The first has the number 0.
func (l *frameLedger) addFrame(track media.Track, index, hash uint64) {
	t := &l.tracks[track]
	if t.frames = append(t.frames, sentFrame{index: index, hash: hash}); len(t.frames) > maxLedgerFrames {
		t.first, t.frames = t.first+1, t.frames[1:]
	}
}

// findFrame returns an empty frame, which matches no read-back, for a number that the host has not sent.
func (t *trackLedger) findFrame(number uint64) *sentFrame {
	if offset := number - t.first; offset < uint64(len(t.frames)) {
		return &t.frames[offset]
	}
	return &sentFrame{isSaved: true}
}

// addSavedRange returns the number of frames that no earlier range had.
func (l *frameLedger) addSavedRange(saved client.Acknowledgement, now time.Duration) (newCount int) {
	track := &l.tracks[saved.Track]
	part := &track.open
	if saved.IsBacklog {
		part = &acknowledgedPart{}
		defer l.closePart(part)
	}
	if part.frameCount == 0 || part.index != saved.PartIndex {
		l.closePart(part)
		*part = acknowledgedPart{channel: l.channel, track: saved.Track, index: saved.PartIndex, savedAt: now, firstFrame: track.findFrame(saved.FirstFrame).index}
	}
	if part.isBacklog = saved.IsBacklog; saved.IsBacklog {
		part.lastFrame = track.findFrame(saved.FirstFrame + uint64(saved.FrameCount) - 1).index
	}
	part.frameCount += int32(saved.FrameCount)
	for offset := range uint64(saved.FrameCount) {
		frame := track.findFrame(saved.FirstFrame + offset)
		if part.digest = chainDigest(part.digest, frame.hash); !frame.isSaved {
			frame.isSaved, newCount = true, newCount+1
		}
	}
	return newCount
}

func (l *frameLedger) closePart(part *acknowledgedPart) {
	if part.frameCount > 0 {
		l.onPart(*part)
	}
	*part = acknowledgedPart{}
}

// closeParts reports the parts that are still open.
func (l *frameLedger) closeParts() {
	for track := range l.tracks {
		l.closePart(&l.tracks[track].open)
	}
}
