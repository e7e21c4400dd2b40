package client

import (
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
)

// maxBacklogAge is how long a frame waits for its acknowledgement, apart from backlog.creditDelay. An origin accepts late frames for as long.
const maxBacklogAge = 5 * time.Minute

// maxReusedFrames is the largest capacity of a track's queue that is reused for later frames.
const maxReusedFrames = 256

// queuedFrame is a frame in the backlog. Times are relative to the Publisher's start.
type queuedFrame struct {
	// HostFrame.Data is nil once the frame is acknowledged.
	HostFrame
	config    *TrackConfig
	writtenAt time.Duration
	// captureOffset and discontinuity are those of publish.Frame.
	captureOffset time.Duration
	discontinuity uint32
	// isRecordOnly marks a frame of RecordFrame, which is never sent live.
	isRecordOnly bool
	// isDiscarded is the outcome of an acknowledged frame.
	isDiscarded bool
	// order counts frames across all tracks.
	order uint64
	// sentInStream is the sender.stream that last sent the frame's data.
	sentInStream uint64
}

// trackQueue holds one track's frames from the oldest unacknowledged one on.
type trackQueue struct {
	config     *TrackConfig
	inBandSets inBandSets
	// first is the number of frames[0].
	first                      uint64
	frames                     []queuedFrame
	lastKeyframe               uint64
	savedCount, discardedCount uint64
	// followsDiscard is true if the frame before first was discarded.
	followsDiscard bool
	// awaitsKeyframe is true while the publisher discards the pictures that depend on such a frame.
	awaitsKeyframe bool
	// savedUntil is the writtenAt of the newest saved frame.
	savedUntil time.Duration
	// withheldEnd is the first frame that an origin of protocol version 1 may be sent.
	withheldEnd uint64
}

// end returns the number of the next frame to be written.
func (q *trackQueue) end() uint64 { return q.first + uint64(len(q.frames)) }

// findUnacknowledged returns the first unacknowledged frame whose number is at
// least from, or nil and end(). The pointer is valid until the queue changes.
func (q *trackQueue) findUnacknowledged(from uint64) (*queuedFrame, uint64) {
	for number := max(from, q.first); number < q.end(); number++ {
		if frame := &q.frames[number-q.first]; frame.Data != nil {
			return frame, number
		}
	}
	return nil, q.end()
}

// backlog holds the frames that the origin has not acknowledged.
type backlog struct {
	tracks          [media.TrackCount]trackQueue
	bytes, maxBytes int
	frameCount      uint64
	// heldBytes is the size of the written frames that the frameIntake still has.
	heldBytes int
	// resumedAt is the writtenAt from which the origin gets frames live. It owes no prompt acknowledgement for earlier ones.
	resumedAt time.Duration
	// creditDelay is how long the backlog has waited for the origin, in which it does not age.
	creditDelay time.Duration
	// hasCurrentOrigin is true if the latest origin has protocol version 2 or later.
	hasCurrentOrigin bool
}

func (b *backlog) isEmpty() bool { return b.bytes+b.heldBytes == 0 }

func (b *backlog) add(frame queuedFrame) {
	queue := &b.tracks[frame.Track]
	if frame.order = b.frameCount; !frame.isRecordOnly {
		frame.config = queue.config
	}
	frame.Data = queue.inBandSets.completeFrame(frame.HostFrame, frame.config)
	if frame.Keyframe {
		queue.lastKeyframe = queue.end()
	}
	queue.frames = append(queue.frames, frame)
	b.frameCount++
	b.bytes += len(frame.Data)
}

// acknowledge releases the frames of acknowledgement that had no outcome yet.
// If there are any, it appends a saved range whole to reports, and of a
// discarded range the runs of those frames.
func (b *backlog) acknowledge(reports []Acknowledgement, acknowledgement Acknowledgement) []Acknowledgement {
	queue := &b.tracks[acknowledgement.Track]
	end := acknowledgement.FirstFrame + uint64(acknowledgement.FrameCount)
	initialCount := len(reports)
	for frame, number := queue.findUnacknowledged(acknowledgement.FirstFrame); frame != nil && number < end; frame, number = queue.findUnacknowledged(number) {
		b.bytes -= len(frame.Data)
		frame.Data, frame.isDiscarded = nil, !acknowledgement.Saved
		if acknowledgement.Saved {
			queue.savedCount, queue.savedUntil = queue.savedCount+1, max(queue.savedUntil, frame.writtenAt)
		} else {
			queue.discardedCount++
		}
		switch last := len(reports) - 1; {
		case acknowledgement.Saved:
			reports = append(reports[:initialCount], acknowledgement)
		case last >= initialCount && reports[last].FirstFrame+uint64(reports[last].FrameCount) == number:
			reports[last].FrameCount++
		default:
			reports = append(reports, Acknowledgement{Track: acknowledgement.Track, FirstFrame: number, FrameCount: 1})
		}
	}
	_, first := queue.findUnacknowledged(queue.first)
	if first > queue.first {
		queue.followsDiscard = queue.frames[first-queue.first-1].isDiscarded
	}
	if count := int(first - queue.first); count*4 >= len(queue.frames) && cap(queue.frames) <= maxReusedFrames {
		queue.frames = slices.Delete(queue.frames, 0, count)
	} else {
		queue.frames = queue.frames[count:]
	}
	queue.first = first
	return reports
}

// requireKeyframes is for a new origin. It cannot know that a picture's predecessor
// was discarded, and would acknowledge pictures that no recording can decode.
func (b *backlog) requireKeyframes() {
	for track := media.TrackVideo0; int(track) < media.TrackCount; track++ {
		b.tracks[track].awaitsKeyframe = b.tracks[track].followsDiscard
	}
}

// discardUndecodable discards the pictures before each keyframe that requireKeyframes awaits, and appends them to discarded.
func (b *backlog) discardUndecodable(discarded []Acknowledgement) []Acknowledgement {
	for track := range b.tracks {
		if queue := &b.tracks[track]; queue.awaitsKeyframe {
			count := slices.IndexFunc(queue.frames, func(frame queuedFrame) bool { return frame.Keyframe })
			if queue.awaitsKeyframe = count < 0; queue.awaitsKeyframe {
				count = len(queue.frames)
			}
			discarded = b.acknowledge(discarded, Acknowledgement{Track: Track(track), FirstFrame: queue.first, FrameCount: count})
		}
	}
	return discarded
}

// enforceLimits discards expired frames, and then the oldest frames of the top
// rendition, the next rendition and so on, and audio last, until the rest fits.
func (b *backlog) enforceLimits(now time.Duration) (discarded []Acknowledgement) {
	for step := range media.TrackCount {
		track := (media.TrackVideo0 + media.Track(step)) % media.Track(media.TrackCount)
		queue := &b.tracks[track]
		count, excess := 0, b.bytes-b.maxBytes
		for count < len(queue.frames) && (excess > 0 || now-queue.frames[count].writtenAt > maxBacklogAge+b.creditDelay) {
			excess -= len(queue.frames[count].Data)
			count++
		}
		if count > 0 {
			// No origin can save the pictures that depend on a discarded one.
			for track.IsVideo() && count < len(queue.frames) && !queue.frames[count].Keyframe {
				count++
			}
			queue.awaitsKeyframe = queue.awaitsKeyframe || track.IsVideo() && count == len(queue.frames)
			discarded = b.acknowledge(discarded, Acknowledgement{Track: track, FirstFrame: queue.first, FrameCount: count})
		}
	}
	return discarded
}
