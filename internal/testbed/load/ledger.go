package load

import (
	"time"

	"github.com/sobel-market/livedge/client"
	"github.com/sobel-market/livedge/internal/media"
)

// sentFrame is a frame that awaits its acknowledgement.
type sentFrame struct{ index, hash uint64 }

type frameKey struct {
	track  media.Track
	number uint64
}

// frameLedger turns one publisher's acknowledgements into parts. A part in which
// the host discarded a frame is acknowledged as several consecutive ranges.
type frameLedger struct {
	channel int32
	pending map[frameKey]sentFrame
	// open has each track's latest part, to which further ranges may belong.
	open   [media.TrackCount]acknowledgedPart
	onPart func(acknowledgedPart)
}

func newFrameLedger(channel int, onPart func(acknowledgedPart)) *frameLedger {
	return &frameLedger{channel: int32(channel), pending: map[frameKey]sentFrame{}, onPart: onPart}
}

func (l *frameLedger) addSavedRange(saved client.Acknowledgement, now time.Duration) {
	part := &l.open[saved.Track]
	if saved.IsBacklog {
		part = &acknowledgedPart{}
		defer l.closePart(part)
	}
	if part.frameCount == 0 || part.index != saved.PartIndex {
		l.closePart(part)
		*part = acknowledgedPart{
			channel: l.channel, track: saved.Track, index: saved.PartIndex, savedAt: now, firstFrame: l.pending[frameKey{saved.Track, saved.FirstFrame}].index,
		}
	}
	if part.isBacklog = saved.IsBacklog; saved.IsBacklog {
		part.lastFrame = l.pending[frameKey{saved.Track, saved.FirstFrame + uint64(saved.FrameCount) - 1}].index
	}
	part.frameCount += int32(saved.FrameCount)
	for offset := range uint64(saved.FrameCount) {
		key := frameKey{saved.Track, saved.FirstFrame + offset}
		part.digest = chainDigest(part.digest, l.pending[key].hash)
		delete(l.pending, key)
	}
}

func (l *frameLedger) closePart(part *acknowledgedPart) {
	if part.frameCount > 0 {
		l.onPart(*part)
	}
	*part = acknowledgedPart{}
}

// closeParts reports the parts that are still open.
func (l *frameLedger) closeParts() {
	for track := range l.open {
		l.closePart(&l.open[track])
	}
}
