package timeline

import (
	"time"

	"github.com/sobel-market/livedge/internal/ingest/timing"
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
}

// newLegacyHost starts with the tracks that an earlier origin has left to continued.
func newLegacyHost(continued *session) *legacyHost {
	host := &legacyHost{}
	for input := range continued.listInputs() {
		host.sequencer.Configure(input.format.config)
	}
	return host
}

// stampFrame is timing.Sequencer.Stamp for a live frame of input.
func (h *legacyHost) stampFrame(input *input, header publish.Frame) (stamped publish.Frame, isSurplus bool) {
	if session := input.session; !h.isStarted && session.hasFrames {
		step := header.CaptureOffset - session.captureOffset
		jumpsNow := header.Number >= input.nextRecovered && min(step.Abs(), (header.DecodeTime-session.lead).Abs()) > targetPartDuration
		if h.firstDiscontinuity = session.discontinuity; session.discontinuity > 0 || jumpsNow {
			h.shift = step
		}
		if jumpsNow && session.discontinuity == 0 {
			h.firstDiscontinuity++
		}
	}
	h.isStarted = true
	stamped, isSurplus = h.sequencer.Stamp(header)
	stamped.DecodeTime, stamped.CaptureOffset = stamped.DecodeTime+h.shift, stamped.CaptureOffset-h.shift
	stamped.Discontinuity += h.firstDiscontinuity
	return stamped, isSurplus
}
