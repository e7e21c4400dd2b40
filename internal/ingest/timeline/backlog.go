package timeline

import (
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
)

const (
	// A backlog record is full once it has fullRecordBytes and spans fullRecordDuration of one track.
	// Each entry can have one, so a backlog drains at five times real time or more.
	fullRecordBytes    = media.FullBacklogRecordBytes
	fullRecordDuration = 5 * targetPartDuration
	// maxRecordRuns limits what a backlog record adds to its entry.
	maxRecordRuns = 16
	// maxQueuedBytes is the size of the queued late frames from which a host should wait.
	maxQueuedBytes = maxHeldBytes / 3
	// maxLateFrameAge leaves the queue time to drain within media.BacklogReach.
	maxLateFrameAge = (resendWindow + media.BacklogReach) / 2
	// maxRecordLead is how much later than an entry the frames of its backlog records may have been captured.
	maxRecordLead = 10 * time.Second
)

// backlog has the late frames, of any session, that have their data and wait for the next entry.
type backlog struct {
	// queues has the frames for each backlog track, in the order of their arrival.
	queues      [max(media.TrackAudioBacklog, media.TrackVideoBacklog) + 1][]*frame
	queuedBytes int
	// carrierDueAt is the earliest time for an entry that only carries backlog records.
	carrierDueAt time.Time
	// delay is how long hosts have waited for credit, most recently at waitedAt.
	delay    time.Duration
	waitedAt time.Time
	// announcedDelay is the least delay that the next entry states.
	announcedDelay time.Duration
}

func (b *backlog) hasFrames() bool { return b.queuedBytes > 0 }

func (b *backlog) findLatestCaptureTime() (latest time.Time) {
	for _, queue := range b.queues {
		for _, late := range queue {
			if late.findCaptureTime().After(latest) {
				latest = late.findCaptureTime()
			}
		}
	}
	return latest
}

// IsBacklogFull reports whether late frames arrive faster than entries take them. The caller should then stop reading video data.
func (c *Cutter) IsBacklogFull() bool { return c.backlog.queuedBytes > maxQueuedBytes }

// CountBacklogBytes returns the size of the current session's late frames that have arrived and are not saved.
func (c *Cutter) CountBacklogBytes() int {
	if c.session == nil {
		return 0
	}
	return c.session.backlogBytes
}

// addLateFrame is markLate for a frame that has just arrived.
func (c *Cutter) addLateFrame(added *frame) error {
	if err := added.input.lateLimiter.addLateFrame(added); err != nil {
		return err
	}
	c.markLate(added)
	return nil
}

// markLate makes late a frame of the backlog, unless no reader could find or decode it there.
func (c *Cutter) markLate(late *frame) {
	previous := late.input.held.find(late.Number - 1)
	if c.findCarrierTime(late.findCaptureTime()).Sub(late.findCaptureTime()) > maxLateFrameAge+c.backlog.delay || late.Track.IsVideo() && !late.Keyframe && previous != nil && previous.isDiscarded {
		c.discardFrame(late)
	} else if late.isLate = true; late.Data != nil {
		c.queueLateFrame(late)
	}
}

// findCarrierTime returns about the capture time of the entry that would carry a late frame from capturedAt.
// The entries of an adopted session stay within a reader's reach of their frames, however long the outage was.
func (c *Cutter) findCarrierTime(capturedAt time.Time) time.Time {
	switch {
	case !c.session.isAdopted:
		return c.tickedAt
	case c.last != nil:
		return c.last.CaptureTime
	}
	return slices.MinFunc([]time.Time{c.tickedAt, capturedAt.Add(resendWindow)}, time.Time.Compare)
}

func (c *Cutter) queueLateFrame(late *frame) {
	if late.isCorrupt() {
		c.discardFrame(late)
		return
	}
	queue := &c.backlog.queues[media.GetBacklogTrack(late.Track)]
	*queue = append(*queue, late)
	c.backlog.queuedBytes += late.Size
	late.input.session.backlogBytes += late.Size
}

// takeBacklog names the record of track for entry in state, and returns its payload, or nil if no frame waits for it.
func (c *Cutter) takeBacklog(track media.Track, entry *media.IndexEntry, state *media.OriginState, now time.Time) []byte {
	// Readers look for a record among the entries that were captured around or after its frames.
	// A capture time after now is from before a step of the clock, and no later entry is nearer to it.
	runs := c.backlog.takeRuns(track, func(late *frame) bool {
		return late.findCaptureTime().Sub(entry.CaptureTime) <= maxRecordLead || late.findCaptureTime().After(now)
	})
	if len(runs) == 0 {
		return nil
	}
	var record media.BacklogRecord
	for _, frames := range runs {
		run := newBacklogRun(frames)
		record.Runs, state.Backlog = append(record.Runs, run), append(state.Backlog, run.Describe())
	}
	payload := record.Encode()
	for _, frames := range runs {
		named := &frameRange{slot: slot{track, c.nextIndex}, first: frames[0].Number, count: len(frames), changedAt: now, ageAtAppend: now.Sub(frames[0].findCaptureTime())}
		for _, late := range frames {
			named.backlogBytes += late.Size
			late.input.releaseFrame(late.Number)
		}
		frames[0].input.addRange(named)
	}
	return payload
}

// takeRuns removes the frames for one record from the queue of track, up to the first for which isDue is false.
func (b *backlog) takeRuns(track media.Track, isDue func(*frame) bool) (runs [][]*frame) {
	queue, size := &b.queues[track], 0
	var duration time.Duration
	for len(*queue) > 0 && (size < fullRecordBytes || duration < fullRecordDuration) && size+(*queue)[0].Size <= maxSlotBytes && isDue((*queue)[0]) {
		late, index := (*queue)[0], 0
		for index < len(runs) && !late.continuesRun(runs[index][len(runs[index])-1]) {
			index++
		}
		if index == maxRecordRuns {
			break
		} else if index == len(runs) {
			runs = append(runs, nil)
		}
		runs[index], (*queue)[0], *queue = append(runs[index], late), nil, (*queue)[1:]
		size, duration = size+late.Size, max(duration, late.DecodeTime-runs[index][0].DecodeTime)
	}
	b.queuedBytes -= size
	return runs
}

// continuesRun reports whether f joins the backlog run that ends with last. Readers find a pause only between runs.
func (f *frame) continuesRun(last *frame) bool {
	return f.follows(last) && (!f.Track.IsVideo() || f.DecodeTime-last.DecodeTime < media.MinPause)
}

func newBacklogRun(frames []*frame) media.BacklogRun {
	run := media.BacklogRun{Session: frames[0].input.session.id, Config: frames[0].format.config, Frames: make([]media.SourceFrame, len(frames))}
	for index, late := range frames {
		run.Frames[index] = media.SourceFrame{
			Number: late.Number, Discontinuity: late.Discontinuity, DecodeTime: late.DecodeTime, CompositionOffset: late.CompositionOffset,
			CaptureTime: late.findCaptureTime(), Keyframe: late.Keyframe, Data: late.getStoredData(),
		}
	}
	return run
}
