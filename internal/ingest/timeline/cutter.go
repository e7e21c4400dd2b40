// Package timeline turns a host's frames into a channel's index entries, parts and
// backlog records. It performs no I/O: the caller passes in messages and the time.
//
// The host fixes each frame's number and times, and a Cutter only adds an offset to them. A frame
// that arrives before the entry for its time is on time: that entry names it, and it goes
// into a part. Every other frame is late, and goes into a backlog record of a later entry.
//
// Cuts are decided from audio frames and the headers of video frames. Video data
// arrives separately and fills parts that are already named, so audio never waits for it.
package timeline

import (
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/publish"
)

// initialPosition leaves room for negative composition offsets and audio priming.
const initialPosition = time.Second

// Log is where a Cutter saves parts. *replica.Origin implements it.
type Log interface {
	// Append starts to save part. The Cutter expects a call of HandleSaved.
	Append(part media.Part)
	FindSaved(track media.Track, index uint64) (media.SaveNotice, bool)
}

// Options configure a Cutter.
type Options struct {
	Channel string
	Log     Log
	// ClusterID is that of each entry's origin state.
	ClusterID uint64
	// Streamer may be nil.
	Streamer Streamer
	// NextIndex is the index of the first entry to write.
	NextIndex uint64
	// Tail is the saved records before NextIndex, oldest first.
	Tail []*media.IndexRecord
	// ContinuesShow is true if the generation's first entry may belong to a show of the previous generation.
	ContinuesShow bool
	// PreviousShowStartIndex is the ShowStartIndex of that show.
	PreviousShowStartIndex uint64
	// HasEarlierShowEnded, if set, reports whether session certainly starts a new show with the generation's first entry.
	HasEarlierShowEnded func(session uint64) bool
	// ReconnectWindow is how long a show holds for a silent host.
	ReconnectWindow time.Duration
	// TimelineOffset is added to the start of a timeline without a Tail. Only tests set it.
	TimelineOffset time.Duration
	// GetAccessVersion, if set, returns the AccessVersion of the next entry.
	GetAccessVersion func() uint64
	// CountLiveRenditions, if set, returns how many renditions the origin takes live.
	CountLiveRenditions func() int
	// IsHandoverDue, if set, returns that field of the next entry.
	IsHandoverDue func() bool
	// IsSlotLost, if set, reports whether a slot of an earlier origin's entry can never be saved.
	IsSlotLost func(track media.Track, index uint64) bool
	// GetFirstSavableIndex, if set, returns the index below which retention keeps unsaved slots from being saved.
	GetFirstSavableIndex func() uint64
	// Acknowledge passes an outcome to the current session's host.
	Acknowledge func(publish.Acknowledgement)
	// AcknowledgeReplaced, if set, passes an outcome to the ReplacedHost with session, if that is connected.
	AcknowledgeReplaced func(session uint64, acknowledgement publish.Acknowledgement)
	// OnEntrySaved reports each entry that this Cutter wrote, in order.
	OnEntrySaved func(*media.IndexEntry)
}

// Cutter owns a channel's timeline during one epoch. It is not safe for concurrent use.
type Cutter struct {
	options   Options
	nextIndex uint64
	// last is the latest entry, or nil if the generation has none.
	last *media.IndexEntry
	// lastSaved is the latest entry that is saved, or nil.
	lastSaved *media.IndexEntry
	// discontinuityIndex is the index of the latest entry of this origin that starts a discontinuity, or 0.
	discontinuityIndex uint64
	segmentStart       time.Duration
	// segmentHasKeyframe is true if the current segment starts with a keyframe of its top present rendition.
	segmentHasKeyframe bool
	// lag is the constant lag of the latest entry's host, which its next session probably has too.
	lag time.Duration
	// layout is that of the current segment.
	layout layout
	// unsaved is the entries that are not yet saved, in order.
	unsaved           []*media.IndexEntry
	events            []queuedEvent
	nextEventSequence uint64
	// showStartedAt is zero if the latest show started before the tail.
	showStartedAt time.Time
	// isBetweenShows is true if the latest entry, as it is saved, ends a show.
	isBetweenShows bool
	// continuedAt is the capture time of the generation's first entry, if that may continue a show.
	continuedAt time.Time
	// session is nil until a host connects or the tail names one.
	session *session
	// resumedAt is when a session of an earlier generation arrived in this one, or
	// zero. Viewers may have seen any frame that was captured before it.
	resumedAt    time.Time
	backlog      backlog
	unsavedVideo unsavedVideo
	derivation   derivation
	// restored has the frames of RestoreFrames and of each ReplacedHost, by session.
	restored map[uint64]*session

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
	// earlierChunksEnd is the position up to which viewers may have chunks of earlier origins in the current show.
	earlierChunksEnd time.Duration
	chunkQueue
}

// NewCutter returns a Cutter that continues after options.Tail. If it cannot read all of the tail, it
// also returns an error. The Cutter still works then, and saves the frames of the unread entries again.
func NewCutter(options Options, now time.Time) (cutter *Cutter, err error) {
	cutter = &Cutter{options: options, nextIndex: options.NextIndex, progressAt: now, heardAt: now, tickedAt: now, restored: map[uint64]*session{}}
	if len(options.Tail) > 0 {
		err = cutter.recoverTail(options.Tail, now)
	}
	cutter.options.Tail = nil
	return cutter, err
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

// HasPendingFrames reports whether the session has live frames that no entry names yet.
func (c *Cutter) HasPendingFrames() bool { return c.session != nil && c.session.hasPendingFrames() }

// IsSettled reports whether every written entry is saved.
func (c *Cutter) IsSettled() bool { return len(c.unsaved) == 0 }

// Start begins a session that replaces Session, or resumes that one and
// repeats the acknowledgements that its host lacks.
func (c *Cutter) Start(start publish.Start, now time.Time) {
	if c.observeTime(now); start.Session != c.Session() {
		if c.session != nil {
			c.session.isReplaced = true
			c.session.dropIncompleteFrames()
			c.cutPendingFrames(now, false)
		}
		c.session = newSession(start.Session, now)
	}
	if c.session.isAdopted = false; start.Version < publish.Version && c.session.legacyHost == nil {
		c.session.legacyHost = newLegacyHost(c.session)
	}
	if c.session.firstUnacknowledged = start.FirstUnacknowledged; c.last == nil && start.IsResumed() {
		c.resumedAt = now
	}
	c.session.audioBacklog.isAwaited = true
	c.repeatAcknowledgements(c.session, start)
}

// Finish cuts every frame that the session has sent. If endShow is true, the last entry ends the show.
func (c *Cutter) Finish(endShow bool, now time.Time) {
	if c.observeTime(now); c.session != nil {
		c.session.finish = &publish.Finish{EndShow: endShow}
	}
	c.cutPendingFrames(now, endShow)
	if c.last == nil && !c.resumedAt.IsZero() {
		// The show that the previous generation left open needs an entry to end it.
		c.openShow(now)
	}
	if endShow && c.IsLive() {
		c.endShow(now)
	}
}

// Tick writes the entries that are due without a frame, ends the show after the
// reconnect window and expires what has waited too long. Call it at least every 100 ms.
func (c *Cutter) Tick(now time.Time) {
	if c.observeTime(now); c.session == nil {
		return
	}
	if now.Sub(c.session.expiredAt) >= expiryInterval {
		c.discardExpiredSlots()
		c.expireBacklogDelay(now)
		c.session.expire(now, c.heardAt, c.backlog.delay.Truncate(time.Second))
		c.rescueLostParts()
		c.abandonStalledParts(now)
		c.expireRestored(now)
	}
	if c.streamAudio(); c.cutIdleTracks(now) {
		return
	}
	isSilent := now.Sub(c.progressAt) >= HoldDelay
	if isSilent {
		c.cutPendingFrames(now, false)
	}
	switch {
	case c.session.hasPendingFrames():
	case !c.IsLive():
		c.carryBacklog(now)
	case isSilent && now.Sub(c.findSilenceStart()) > c.options.ReconnectWindow:
		c.endShow(now)
	case isSilent, c.backlog.hasFrames() && (c.last.Hold || c.session.finish != nil):
		c.writeDueHolds(now)
	}
}

// observeTime moves the starts of running timeouts, and the waiting events, back with cluster time.
func (c *Cutter) observeTime(now time.Time) {
	step := now.Sub(c.tickedAt)
	if c.tickedAt = now; step > -maxCaptureError {
		c.excludeDowntime(step)
		return
	}
	instants := []*time.Time{&c.progressAt, &c.heardAt, &c.postponedSilenceStart, &c.resumedAt, &c.backlog.carrierDueAt}
	for index := range c.events {
		instants = append(instants, &c.events[index].addedAt)
	}
	if c.session != nil {
		instants = append(instants, &c.session.startedAt, &c.session.burstAt, &c.session.expiredAt, &c.session.pingedAt)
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
	if c.unsavedVideo.noteSaved(notice); c.session != nil {
		c.settleSlot(c.session, notice)
	}
	for _, restored := range c.restored {
		c.settleSlot(restored, notice)
	}
	for notice.Track == media.TrackIndex && len(c.unsaved) > 0 && c.unsaved[0].Index <= notice.Index {
		entry := c.unsaved[0]
		c.unsaved, c.lastSaved = c.unsaved[1:], entry
		c.options.OnEntrySaved(entry)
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

func (c *Cutter) appendSlot(track media.Track, index uint64, payload []byte) {
	if c.emitChunks(); track.IsVideo() {
		c.unsavedVideo.noteAppended(index)
	}
	c.options.Log.Append(media.Part{PartKey: media.PartKey{Channel: c.options.Channel, Track: track, Index: index}, Payload: payload})
}
