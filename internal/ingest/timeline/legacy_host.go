package timeline

import (
	"time"

	"github.com/sobel-market/livedge/internal/ingest/timing"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/publish"
)

// legacyHost does for a host of protocol version 1 what a later host does itself. Each origin
// starts anew, so after a jump of the timestamps two origins may give one frame different times.
type legacyHost struct {
	sequencer timing.Sequencer
	isStarted bool
	// shift and firstDiscontinuity continue the decode times and the numbers of the earlier origins.
	shift              time.Duration
	firstDiscontinuity uint32
	// captureOffset is that of the earlier origins' decode times. resendShifts apply to each track's frames that those have received.
	captureOffset time.Duration
	// hasCaptureOffset is false if no entry of the tail has an offset.
	hasCaptureOffset bool
	resendShifts     [media.TrackCount]time.Duration
}

// newLegacyHost continues what an earlier origin has left of continued.
func newLegacyHost(continued *session) *legacyHost {
	host := &legacyHost{captureOffset: continued.captureOffset, hasCaptureOffset: continued.hasFrames, firstDiscontinuity: continued.recoveredDiscontinuity}
	for input := range continued.listInputs() {
		host.sequencer.Configure(input.format.config)
	}
	return host
}

// stampFrame is timing.Sequencer.Stamp for a live frame of input.
func (h *legacyHost) stampFrame(input *input, header publish.Frame) (stamped publish.Frame, isSurplus bool) {
	session, step := input.session, header.CaptureOffset-h.captureOffset
	hasJumped := h.hasCaptureOffset && session.recoveredDiscontinuity > 0
	if header.Number < input.nextRecovered {
		// The tracks resume at different times, on either side of a jump, so only capture times can align these frames.
		shift := &h.resendShifts[header.Track]
		if hasJumped && (step-*shift).Abs() > maxCaptureError {
			*shift = step
		}
		header.DecodeTime, header.CaptureOffset, header.Discontinuity = header.DecodeTime+*shift, header.CaptureOffset-*shift, h.firstDiscontinuity
		return header, false
	}
	if jumpsNow := min(step.Abs(), (header.DecodeTime-session.lead).Abs()) > targetPartDuration; !h.isStarted && h.hasCaptureOffset && (hasJumped && step.Abs() > maxCaptureError || jumpsNow) {
		h.shift, h.firstDiscontinuity = step, max(h.firstDiscontinuity, 1)
	}
	h.isStarted = true
	stamped, isSurplus = h.sequencer.Stamp(header)
	stamped.DecodeTime, stamped.CaptureOffset = stamped.DecodeTime+h.shift, stamped.CaptureOffset-h.shift
	stamped.Discontinuity += h.firstDiscontinuity
	return stamped, isSurplus
}
