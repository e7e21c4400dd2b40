package edge

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/sobel-market/livedge/internal/delivery/httpserver"
	"github.com/sobel-market/livedge/internal/delivery/stage"
	"github.com/sobel-market/livedge/internal/media"
)

// The feed omits old entries over a link that sheds live video, and skips those that it has lost. Another site may have
// listed them, so a request for one reads its segment from a replica, behind the live audio. Its video is the slate.

// maxConcurrentSegmentReads bounds the bytes that these reads add to a capped path. A request repeats a failed one after segmentReadRetryDelay.
const maxConcurrentSegmentReads, segmentReadRetryDelay = 4, 200 * time.Millisecond

// precedingSegment is the segment before a slot that starts one, if the window lacks it.
type precedingSegment struct {
	isReading atomic.Bool
	// slots is nil until a read has ended. It is empty if the segment is not live, and for segmentReadRetryDelay after a failure.
	slots atomic.Pointer[window]
}

// pollMissing responds to a request for e.number, which precedes next and is not in the window.
func (e *exchange) pollMissing(output *httpserver.Output, current *view, next *slot, now time.Time) *failure {
	failure := e.explainMissing(next, now)
	// While live entries are late, older ones would only delay them further.
	if failure != failureBehind || next.entry.PartInSegment != 0 || media.GenerationOf(e.number) != media.GenerationOf(next.entry.Index) ||
		e.track.IsVideo() && !e.allowsSlate || current.isWarm && !current.isCurrent(now) {
		return failure
	}
	loaded := next.preceding.slots.Load()
	if loaded == nil {
		if current.isWarm && !next.preceding.isReading.Swap(true) {
			go e.channel.readPrecedingSegment(next)
		}
		return e.waitOrFail(output, now, failure)
	}
	slots := *loaded
	if len(slots) == 0 || current.isFromPrivateTime(slots[0]) && !e.hasPrivateAccess {
		return failure
	}
	if position, found := slots.search(e.number); e.resource == resourcePart && found {
		return e.pollSlots(output, current, slots[position:position+1], now)
	} else if e.resource == resourceSegment && e.number == slots[0].entry.Segment {
		return e.pollSlots(output, current, slots, now)
	}
	return e.pollMissing(output, current, slots[0], now)
}

// readPrecedingSegment sets next.preceding, and wakes the exchanges.
func (c *channel) readPrecedingSegment(next *slot) {
	ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
	defer cancel()
	slots, err := c.fetchPrecedingSegment(ctx, next)
	next.preceding.slots.Store(&slots)
	c.signal.Broadcast(httpserver.AllTopics)
	if err != nil {
		c.service.env.Logger.Debug("cannot read a preceding segment", "channel", c.id, "error", err)
		time.Sleep(segmentReadRetryDelay)
		next.preceding.slots.Store(nil)
		next.preceding.isReading.Store(false)
	}
}

func (c *channel) fetchPrecedingSegment(ctx context.Context, next *slot) (slots window, _ error) {
	s := c.service
	if err := s.segmentReadSemaphore.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.segmentReadSemaphore.Release(1)
	payloads, err := s.readPrecedingSegment(ctx, s.env, media.PartKey{Channel: c.id, Index: next.entry.Index})
	if err != nil {
		return nil, err
	}
	var segmentFormats *formats
	var audioConfig *media.TrackConfig
	for position, payload := range payloads {
		record, err := stage.NewPart(media.TrackIndex, next.entry.Index-uint64(len(payloads)-position), stage.FormExtracted, payload)
		if err != nil {
			return nil, err
		}
		entry := record.Entry()
		if version := c.record.Load().AccessVersion; entry.AccessVersion > version {
			return nil, fmt.Errorf("entry %d has access version %d, and the channel's record %d", entry.Index, entry.AccessVersion, version)
		}
		for _, config := range entry.Configs {
			if config.Track == media.TrackAudio {
				audioConfig = &config
			}
		}
		if segmentFormats == nil {
			segmentFormats, _ = newFormats(entry.Configs, next.formats) // A track without a format is not listed anywhere.
		}
		audio, err := record.PackageAudio(audioConfig, &stage.Times{})
		if err != nil {
			return nil, err
		}
		added := &slot{entry: entry, accessVersion: entry.AccessVersion, formats: segmentFormats}
		if audio != nil {
			added.tracks[media.TrackAudio].part.Store(newPart(media.TrackAudio, entry.Index, audio))
		}
		for track := range stage.AllRenditions.All() {
			added.tracks[track].outcome.Store(outcomeSlate)
		}
		slots = append(slots, added)
	}
	return slots, nil
}
