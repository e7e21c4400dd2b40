package timeline

import (
	"fmt"
	"math"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/publish"
)

// maxRestoredSessions limits the sessions that replaced hosts can add to Cutter.restored.
const maxRestoredSessions = 64

// ReplacedHost takes the backlog of a host that a newer session has replaced. Its frames go
// into backlog records under the session state of RestoreFrames, and viewers get none of them.
type ReplacedHost struct {
	cutter *Cutter
	start  publish.Start
	// replacedAt is the capture time from which the channel has a newer session's frames.
	replacedAt time.Time
	// headers has the video frame of each track that waits for its data.
	headers [media.TrackCount]*frame
}

// NewReplacedHost returns the state of one lane from start on. It discards the frames that were captured from replacedAt on.
func (c *Cutter) NewReplacedHost(start publish.Start, replacedAt time.Time) *ReplacedHost {
	return &ReplacedHost{cutter: c, start: start, replacedAt: replacedAt}
}

// Resume repeats the acknowledgements that the host lacks. It returns false, and the host must wait,
// while the Cutter has no session that is as new: readers take the newest one for that of the entry.
func (h *ReplacedHost) Resume() bool {
	if h.cutter.Session() < h.start.Session {
		return false
	}
	if restored := h.cutter.restored[h.start.Session]; restored != nil {
		restored.audioBacklog.isAwaited = true
		h.cutter.repeatAcknowledgements(restored, h.start)
	}
	return true
}

// CountBacklogBytes is as for a Cutter.
func (h *ReplacedHost) CountBacklogBytes() int {
	if restored := h.cutter.restored[h.start.Session]; restored != nil {
		return restored.backlogBytes
	}
	return 0
}

// AwaitsAudioBacklog is as for a Cutter.
func (h *ReplacedHost) AwaitsAudioBacklog() bool {
	restored := h.cutter.restored[h.start.Session]
	return restored == nil || restored.audioBacklog.isAwaited
}

// AddBacklogFrame is as for a Cutter. The data of a video frame must be the next of its track.
func (h *ReplacedHost) AddBacklogFrame(header publish.Frame, config media.TrackConfig, now time.Time) (err error) {
	c := h.cutter
	switch c.observeTime(now); {
	case c.Session() < h.start.Session:
		return fmt.Errorf("backlog frame %d of track %s precedes the Resume", header.Number, header.Track)
	case len(config.Data) == 0:
		return fmt.Errorf("backlog frame %d of track %s precedes the track's configuration", header.Number, header.Track)
	case c.restored[h.start.Session] == nil && len(c.restored) >= maxRestoredSessions:
		return fmt.Errorf("the channel has the backlogs of %d replaced sessions, which is the limit", len(c.restored))
	}
	restored := c.requireRestored(h.start.Session, now)
	input := restored.getInput(header.Track)
	if input.backlogFormat, err = reuseFormat(config, input.backlogFormat); err != nil {
		return err
	} else if err = restored.checkHeader(header, nil); err != nil {
		return err
	}
	restored.audioBacklog.noteBacklogFrame(header.Track, now)
	added := &frame{Frame: header, input: input, format: input.backlogFormat, arrivedAt: now}
	if h.headers[header.Track] = nil; !added.findCaptureTime().Before(h.replacedAt) {
		// The range spares the host the upload of the track's later frames.
		c.acknowledge(restored, publish.Acknowledgement{Track: header.Track, FirstFrame: header.Number, FrameCount: math.MaxInt32})
	} else if header.Track.IsVideo() {
		h.headers[header.Track] = added
	} else {
		return h.addCompleteFrame(added)
	}
	return nil
}

// AddVideoData is as for a Cutter.
func (h *ReplacedHost) AddVideoData(track media.Track, number uint64, data []byte) error {
	added := h.headers[track]
	if h.headers[track] = nil; added == nil || added.Number != number {
		return nil
	} else if err := added.input.session.checkData(track, number, data, added); err != nil {
		return err
	}
	added.Data = data
	return h.addCompleteFrame(added)
}

func (h *ReplacedHost) addCompleteFrame(added *frame) error {
	c, input := h.cutter, added.input
	switch named, known := input.findRange(added.Number), input.held.find(added.Number); {
	case named != nil && named.isSaved:
		c.acknowledgeRange(named)
	case known != nil && known.isDiscarded:
		c.discardFrame(known)
	case named == nil && known == nil:
		input.held.put(added)
		input.session.heldBytes += len(added.Data)
		err := c.addLateFrame(added)
		// Only the next picture depends on a discarded one.
		if previous := input.held.find(input.latest.Number); previous != nil && previous != added && previous.isDiscarded {
			input.releaseFrame(previous.Number)
		}
		input.latest.Number = added.Number
		return err
	}
	return nil
}
