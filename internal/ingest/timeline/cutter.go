// Package timeline turns a host's frames into a channel's index entries and
// parts. It performs no I/O: the caller passes in messages and the time.
//
// A Cutter decides each cut from audio frames and the headers of video frames,
// which arrive in order. Video data arrives separately and fills slots that
// are already decided, so audio never waits for it.
package timeline

import (
	"fmt"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/publish"
)

const (
	// HoldDelay is how long a host is silent before hold entries start.
	HoldDelay = 2 * time.Second
	// holdMargin keeps hold entries behind the position at which a host would resume.
	holdMargin = 200 * time.Millisecond
	// maxHoldAge is the age of a host's media beyond which hold entries with that age would soon be too old to list.
	maxHoldAge = 3500 * time.Millisecond
	// maxLiveLateness is how far behind the timeline a host may be for hold entries to stop.
	maxLiveLateness = time.Second
	// slotLifetime is how long a slot waits for its media and its save notice.
	slotLifetime = 5 * time.Minute
	// acknowledgementLifetime is how long a saved slot's acknowledgement can be repeated.
	acknowledgementLifetime = time.Minute
	// closingHoldDuration is the length of an entry that only ends a show.
	closingHoldDuration = 40 * time.Millisecond
	// initialPosition leaves room for negative composition offsets and audio priming.
	initialPosition = time.Second
)

// Log is where a Cutter saves parts. *replica.Origin implements it.
type Log interface {
	// Append starts to save part. The Cutter expects a call of HandleSaved.
	Append(part media.Part)
	// AppendPrefix offers the start of a video part. The part that is appended
	// later begins with prefix, unless the cut comes earlier than predicted.
	AppendPrefix(key media.PartKey, prefix []byte)
	FindSaved(track media.Track, index uint64) (media.SaveNotice, bool)
}

// Options configure a Cutter.
type Options struct {
	Channel string
	Log     Log
	// NextIndex is the index of the first entry to write.
	NextIndex uint64
	// Tail is the saved records before NextIndex, oldest first.
	Tail []*media.IndexRecord
	// ContinuesShow is true if the generation's first entry may belong to a show of the previous generation.
	ContinuesShow bool
	// ReconnectWindow is how long a show holds for a silent host.
	ReconnectWindow time.Duration
	// TimelineOffset is added to the start of a timeline without a Tail. Only tests set it.
	TimelineOffset time.Duration
	// GetAccessVersion, if set, returns the AccessVersion of the next entry.
	GetAccessVersion func() uint64
	// Acknowledge passes an outcome to the current session's host.
	Acknowledge func(publish.Acknowledgement)
	// OnEntrySaved reports each entry that this Cutter wrote, in order.
	OnEntrySaved func(*media.IndexEntry)
}

// Cutter owns a channel's timeline during one epoch. It is not safe for concurrent use.
type Cutter struct {
	// abandonedSession is the session of a tail that could not be continued, or nil.
	abandonedSession *session

	options   Options
	nextIndex uint64
	// last is the latest entry, or nil if the generation has none.
	last         *media.IndexEntry
	segmentStart time.Duration
	// holdIndex is the index after the latest entry that is not a hold entry.
	holdIndex uint64
	// segmentHasKeyframe is true if the current segment starts with a keyframe of its top present rendition.
	segmentHasKeyframe bool
	// lag is the constant lag of the latest entry's host, which its next session probably has too.
	lag time.Duration
	// layout has the format of each track of the current segment.
	layout [media.TrackCount]*format
	// audioStart is the position of the next audio part, in samples.
	audioStart int64
	// unsaved is the entries that are not yet saved, in order.
	unsaved           []*media.IndexEntry
	events            []queuedEvent
	nextEventSequence uint64
	// showStartedAt is zero if the latest show started before the tail.
	showStartedAt time.Time
	// continuedAt is the capture time of the generation's first entry, if that may continue a show.
	continuedAt time.Time
	// session is nil until a host connects or the tail names one.
	session *session
	// resumedAt is when a session of an earlier generation arrived in this one, or
	// zero. Viewers may have seen any frame that was captured before it.
	resumedAt time.Time

	// progressAt is when the host last sent a frame near the end of the
	// timeline, and progressPosition is how far its frames reached then, with its backlog.
	progressAt       time.Time
	progressPosition time.Duration
	// heardAt is when the host last sent any frame.
	heardAt time.Time
	// postponedSilenceStart is an earlier heardAt plus the time since then in which no origin ran.
	postponedSilenceStart time.Time
	// tickedAt is the time of the latest Tick, Start or frame.
	tickedAt time.Time
}

// NewCutter returns a Cutter that continues after options.Tail.
func NewCutter(options Options, now time.Time) (*Cutter, error) {
	cutter := &Cutter{options: options, nextIndex: options.NextIndex, progressAt: now, heardAt: now, tickedAt: now}
	if len(options.Tail) > 0 {
		if err := cutter.recoverTail(options.Tail, now); err != nil {
			return nil, fmt.Errorf("continue channel %s at index %d: %w", options.Channel, options.NextIndex, err)
		}
	}
	cutter.options.Tail = nil
	return cutter, nil
}

// Session returns the current session's identifier, or 0.
func (c *Cutter) Session() uint64 {
	if c.session == nil {
		return 0
	}
	return c.session.id
}

// IsLive reports whether a show has started and not ended.
func (c *Cutter) IsLive() bool { return c.last != nil && !c.last.EndOfShow }

// IsSettled reports whether every written entry is saved.
func (c *Cutter) IsSettled() bool { return len(c.unsaved) == 0 }

// Start begins a session that replaces Session, or resumes that one and
// repeats the acknowledgements that its host lacks.
func (c *Cutter) Start(start publish.Start, now time.Time) {
	if c.observeTime(now); start.Session != c.Session() {
		if c.session != nil {
			c.session.isReplaced = true
			c.releaseAllDiscontinuities(now)
			c.session.dropIncompleteFrames()
			c.cutPendingFrames(now, false)
		}
		next := c.newSession(start.Session, now)
		c.flush(now)
		c.session = next
	}
	if c.last == nil && start.IsResumed() {
		c.resumedAt = now
	}
	for _, saved := range c.session.savedSlots {
		if saved.end() > start.FirstUnacknowledged[saved.track] {
			c.acknowledgeSlot(saved)
		}
	}
}

// Finish cuts every frame that the session has sent. If endShow is true, the last entry
// ends the show. The empty slots stay open, for the backlog of the next encoder or session.
func (c *Cutter) Finish(endShow bool, now time.Time) {
	c.releaseAllDiscontinuities(now)
	c.cutPendingFrames(now, endShow)
	if c.closeStartedSlots(); endShow && c.IsLive() {
		c.endShow(now)
	}
}

// endShow writes the last entry, after hold entries up to the time of the last waiting event.
func (c *Cutter) endShow(now time.Time) {
	// The limit applies after a forward step of cluster time.
	for limit := c.findHead() + slotLifetime; c.hasEventFrom(c.last.CaptureTime.Add(c.last.Duration+closingHoldDuration)) && c.findHead() < limit; {
		c.writeHold(now)
	}
	c.writeEntry(cut{end: c.findHead() + closingHoldDuration, isHold: true, endsShow: true}, now)
}

// Tick writes the hold entries that are due, ends the show after the reconnect
// window and expires slots. Call it at least every 100 ms.
func (c *Cutter) Tick(now time.Time) {
	if c.observeTime(now); c.session != nil {
		c.expireSlots(now)
	}
	if c.cutIdleTracks(now) || now.Sub(c.progressAt) < HoldDelay {
		return
	}
	c.cutPendingFrames(now, false)
	if !c.IsLive() {
		return
	}
	if now.Sub(c.findSilenceStart()) > c.options.ReconnectWindow {
		c.releaseAllDiscontinuities(now)
		c.cutPendingFrames(now, false)
		// The slots stay open: a host that returns fills them, and then starts a new show.
		c.endShow(now)
		return
	}
	target := c.progressPosition + now.Sub(c.progressAt) - holdMargin - c.lag
	for c.findHead()+targetPartDuration <= target {
		c.writeHold(now)
	}
}

// measureBacklog takes the delay of the session's lead, and returns how much media hold
// entries must cover before they are current. A delay that the host has always had is no backlog.
func (c *Cutter) measureBacklog(delay time.Duration) time.Duration {
	if c.session.minDelay = min(c.session.minDelay, delay); delay+c.lag <= maxHoldAge {
		return 0
	}
	return min(delay-c.session.minDelay, slotLifetime)
}

// pauseHolds lets a host with a constant delay reach the end of the timeline.
func (c *Cutter) pauseHolds(now time.Time) { c.progressAt, c.progressPosition = now, c.findHead() }

func (c *Cutter) writeHold(now time.Time) {
	c.writeEntry(cut{end: min(c.findHead()+targetPartDuration, c.findLatestEnd()), isHold: true}, now)
}

// observeTime moves the starts of running timeouts, and the waiting events, back with cluster time.
func (c *Cutter) observeTime(now time.Time) {
	step := now.Sub(c.tickedAt)
	if c.tickedAt = now; step > -maxCaptureError {
		c.excludeDowntime(step)
		return
	}
	instants := []*time.Time{&c.progressAt, &c.heardAt, &c.postponedSilenceStart}
	if !c.resumedAt.IsZero() {
		instants = append(instants, &c.resumedAt)
	}
	for index := range c.events {
		instants = append(instants, &c.events[index].addedAt)
	}
	if c.session != nil {
		instants = append(instants, &c.session.startedAt, &c.session.burstAt)
		for input := range c.session.listInputs() {
			instants = append(instants, &input.starvedAt)
		}
	}
	for _, instant := range instants {
		if instant.After(now) {
			*instant = instant.Add(step)
		}
	}
}

// HandleSaved acknowledges the frames of a slot that became saved.
func (c *Cutter) HandleSaved(notice media.SaveNotice) {
	if c.session != nil {
		c.settleSlot(notice)
	}
	for notice.Track == media.TrackIndex && len(c.unsaved) > 0 && c.unsaved[0].Index <= notice.Index {
		entry := c.unsaved[0]
		c.unsaved = c.unsaved[1:]
		c.options.OnEntrySaved(entry)
		for track := range media.Track(media.TrackCount) {
			if input := c.findInput(track); input != nil && input.shiftEndIndex > entry.Index {
				c.saveCompleteSlots(input)
			}
		}
	}
}

// findHead returns the position at which the next entry starts.
func (c *Cutter) findHead() time.Duration {
	if c.last == nil {
		return initialPosition + c.options.TimelineOffset
	}
	return c.last.End()
}

func (c *Cutter) findInput(track media.Track) *input {
	if c.session == nil {
		return nil
	}
	return c.session.inputs[track]
}
