package timeline

import (
	"fmt"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/publish"
)

// Configure declares a track of the current session or changes its configuration. One without Data removes the track.
func (c *Cutter) Configure(config media.TrackConfig) (err error) {
	if host := c.session.legacyHost; host != nil {
		host.sequencer.Configure(config)
	}
	input := c.session.getInput(config.Track)
	if len(config.Data) == 0 {
		input.format = nil
		return nil
	}
	input.format, err = reuseFormat(config, c.layout[config.Track])
	return err
}

// AddFrame takes a live audio frame or video frame header of the current
// session, and writes the entries that it completes. It ignores duplicates. It takes ownership of header.Data, and recycles it.
func (c *Cutter) AddFrame(header publish.Frame, now time.Time) error {
	c.observeTime(now)
	session := c.session
	input := session.getInput(header.Track)
	switch {
	case header.Number < input.nextHeader && session.legacyHost != nil:
		return nil
	case input.format == nil:
		return fmt.Errorf("frame %d of track %s precedes the track's configuration", header.Number, header.Track)
	case header.Number < input.nextHeader:
		// After a Start, the live frames can begin among those that an earlier connection skipped.
		return c.AddBacklogFrame(header, input.format.config, now)
	}
	isSurplus := false
	if session.legacyHost != nil {
		header, isSurplus = session.legacyHost.stampFrame(input, header)
	} else if err := input.checkOrder(header); err != nil {
		return err
	}
	if header.Number > input.nextHeader {
		input.nextData = max(input.nextData, header.Number)
		session.audioBacklog.noteSkip(header.Track, now)
	}
	input.nextHeader, input.latest = header.Number+1, header
	added, err := c.registerFrame(input, header, input.format, now)
	switch {
	case added == nil:
		return err
	case isSurplus:
		c.discardFrame(added)
		return nil
	case added.Number < input.nextRecovered:
		return c.addLateFrame(added)
	}
	session.finish = nil
	return c.addLiveFrame(added, now)
}

// AddBacklogFrame is AddFrame for a frame with IsBacklog, which has config.
func (c *Cutter) AddBacklogFrame(header publish.Frame, config media.TrackConfig, now time.Time) (err error) {
	c.observeTime(now)
	input := c.session.getInput(header.Track)
	if len(config.Data) == 0 {
		return fmt.Errorf("backlog frame %d of track %s precedes the track's configuration", header.Number, header.Track)
	} else if input.backlogFormat, err = reuseFormat(config, input.backlogFormat); err != nil {
		return err
	}
	c.session.audioBacklog.noteBacklogFrame(header.Track, now)
	if known := input.held.find(header.Number); known != nil && known.Data == nil && now.Sub(known.arrivedAt) > resendWindow/2 {
		// Its live header must not expire before the data that follows.
		known.arrivedAt = now
	}
	added, err := c.registerFrame(input, header, input.backlogFormat, now)
	if added == nil {
		return err
	}
	return c.addLateFrame(added)
}

// registerFrame joins header with data that arrived before it. It returns nil for a duplicate, and for a frame that an entry names.
func (c *Cutter) registerFrame(input *input, header publish.Frame, format *format, now time.Time) (*frame, error) {
	session, known := c.session, input.held.find(header.Number)
	if err := session.checkHeader(header, known); err != nil {
		return nil, err
	}
	// A capture time in the future is an error of the host's clock estimate.
	header.CaptureOffset = min(header.CaptureOffset, now.Sub(media.GetSessionStart(session.id)).Truncate(time.Microsecond)-header.DecodeTime)
	added := allocateFrame()
	added.Frame, added.input, added.format, added.arrivedAt = header, input, format, now
	if now.Sub(c.heardAt) > HoldDelay {
		// A host that returns probably starts a show, whose entries take its backlog.
		c.backlog.carrierDueAt = now.Add(HoldDelay)
	}
	if c.heardAt = now; added.findCaptureTime().After(session.receivedUntil) {
		session.receivedUntil = added.findCaptureTime()
	}
	named := input.findRange(header.Number)
	switch {
	case known != nil && known.isDiscarded:
		c.discardFrame(known)
		return nil, nil
	case known != nil && known.format != nil, named != nil && named.part == nil:
		return nil, nil
	case known != nil:
		added.Data = known.Data
	default:
		session.heldBytes += len(added.Data)
	}
	if input.held.put(added); known != nil {
		recycleFrames([]*frame{known})
	}
	if named != nil {
		c.fillPart(named.part, added)
		return nil, nil
	}
	return added, nil
}

// AddVideoData takes the data of a video frame of the current session, before
// or after its header. It takes ownership of data, and recycles it.
func (c *Cutter) AddVideoData(track media.Track, number uint64, data []byte) error {
	input := c.session.getInput(track)
	held := input.held.find(number)
	if held != nil && (held.Data != nil || held.isDiscarded) {
		return nil
	} else if err := c.session.checkData(track, number, data, held); err != nil {
		return err
	}
	if held == nil {
		if named := input.findRange(number); named != nil && named.part == nil {
			return nil
		}
		held = allocateFrame()
		held.Number, held.input, held.arrivedAt = number, input, c.tickedAt
		input.held.put(held)
	}
	held.Data = data
	c.session.heldBytes += len(data)
	input.nextData = max(input.nextData, number+1)
	if c.collectPicture(held); held.isLate {
		c.queueLateFrame(held)
	} else if c.streamFrames(input); held.part != nil {
		c.saveIfComplete(held.part)
	}
	c.limitIncompleteParts()
	return nil
}

// addLiveFrame puts added after the end of the timeline, or into the backlog.
func (c *Cutter) addLiveFrame(added *frame, now time.Time) error {
	session, input := c.session, added.input
	if c.last != nil && c.last.Hold {
		c.raiseBacklogDelay(now.Sub(added.findCaptureTime())-maxUndelayedLiveAge, now)
	}
	if c.isCapturedTooEarly(added, now) {
		if now.Sub(added.findCaptureTime()) < maxFillerDuration+maxLiveLateness {
			c.pauseHolds(now)
		}
		return c.addLateFrame(added)
	}
	if c.hasLostTime(added) {
		session.state = stateUnmapped
	}
	isLate := len(input.pending) == 0 && session.state != stateUnmapped && c.precedesHead(added)
	if err := session.checkRate(added, isLate, now); err != nil {
		return err
	}
	if session.measureFrame(added, now); !isLate {
		input.pending = append(input.pending, added)
		c.collectPicture(added)
	} else if err := c.addLateFrame(added); err != nil {
		return err
	}
	switch {
	case !c.updateMapping(false) || c.isInFirstBurst(now):
		c.pauseHolds(now)
	case session.lead+session.offset > c.findHead()-maxLiveLateness:
		c.recordProgress(now)
		c.streamFrames(input)
		c.cutReadyEntries(now)
		c.writeHoldsForEvents(now)
	}
	return nil
}
