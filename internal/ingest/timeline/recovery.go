package timeline

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
)

// recoverTail restores the timeline and what the entries name of the last session, so that
// its host continues as it would have on the earlier origin. It returns the first error.
func (c *Cutter) recoverTail(tail []*media.IndexRecord, now time.Time) (err error) {
	c.heardAt = findWriteTime(&tail[0].Entry)
	if first := &tail[0].Entry; first.Hold && first.Index == media.FirstIndex(media.GenerationOf(first.Index)) {
		c.resumedAt = findWriteTime(first)
	}
	// The entry before the tail may have allowed chunks.
	c.earlierChunksEnd = tail[0].Entry.Start + media.MaxChunkLead
	c.session = newSession(tail[len(tail)-1].FindSession(), now)
	var segmentStart *media.IndexEntry
	for _, record := range tail {
		if record.Entry.PartInSegment == 0 {
			segmentStart = &record.Entry
		}
	}
	if segmentStart != nil {
		c.segmentStart, c.segmentHasKeyframe = segmentStart.Start, startsWithKeyframe(segmentStart)
		err = c.recoverLayout(segmentStart)
	}
	for _, record := range tail {
		entry := &record.Entry
		if c.updateShowStart(entry); c.last != nil {
			c.excludeDowntimeBefore(findWriteTime(entry))
		}
		c.last, c.lastSaved = entry, entry
		if limit, allowsChunks := entry.FindChunkLimit(); allowsChunks {
			c.earlierChunksEnd = limit
		} else if entry.EndOfShow {
			c.earlierChunksEnd = 0
		}
		state, counts, stateErr := readState(record)
		if err = cmp.Or(err, stateErr); stateErr != nil {
			state = &media.OriginState{}
		}
		if !entry.Hold || len(state.Backlog) > 0 {
			c.heardAt = findWriteTime(entry)
		}
		c.recoverEntry(record, state, counts, now)
	}
	c.excludeDowntimeBefore(now)
	if c.layout == (layout{}) {
		// Retention or an incomplete repair has left no segment start, so the track formats are unknown. The host starts a new show.
		last := *c.last
		c.last, last.EndOfShow = &last, true
	}
	c.backlog.delay, c.backlog.waitedAt = c.last.BacklogDelay, findWriteTime(c.last)
	c.recoverProgress(now)
	if err != nil {
		return fmt.Errorf("continue channel %s at index %d: %w", c.options.Channel, c.nextIndex, err)
	}
	return nil
}

// recoverEntry takes each record of the tail in order. counts has the number of frames in each of state.Parts.
func (c *Cutter) recoverEntry(record *media.IndexRecord, state *media.OriginState, counts []int, now time.Time) {
	session, entry := c.session, &record.Entry
	for _, frames := range state.Backlog {
		// If the record is not saved, the host resends its frames.
		track := media.GetBacklogTrack(frames.Track)
		if notice, isSaved := c.options.Log.FindSaved(track, entry.Index); isSaved && frames.Session == session.id {
			input := session.getInput(frames.Track)
			saved := &frameRange{slot: slot{track, entry.Index}, first: frames.First, count: frames.Count, isSaved: true, hash: notice.Hash, changedAt: now}
			// The host will not resend these frames, so a part that lacks them can never be complete.
			input.ranges = slices.DeleteFunc(input.ranges, func(named *frameRange) bool {
				return named.part != nil && named.first < saved.end() && saved.first < named.end()
			})
			input.addRange(saved)
		}
	}
	if session.state = stateUnmapped; state.Session != session.id {
		return
	}
	if state.IsMapped {
		session.state, session.offset, session.discontinuity = stateMapped, state.Offset, state.Discontinuity
		session.hasFrames, session.lead, session.captureOffset = true, entry.End()-state.Offset, state.CaptureOffset
	}
	for position, named := range state.Parts {
		if trackEntry, found := entry.FindTrack(named.Track); found && !trackEntry.IsDerived {
			c.recoverPart(record, trackEntry, named, counts[position], now)
		}
	}
	c.lag = 0
	for _, named := range state.Parts {
		c.lag = max(c.lag, named.Lag)
	}
	session.minDelay = min(session.minDelay, max(entry.CutDelay-c.lag, 0))
}

func (c *Cutter) recoverPart(record *media.IndexRecord, trackEntry media.TrackEntry, named media.PartFrames, count int, now time.Time) {
	input, index := c.session.getInput(named.Track), record.Entry.Index
	input.nextRecovered, input.lag = max(input.nextRecovered, named.First+uint64(count)), newLagMeter(named.Lag, c.session.lead)
	if c.session.recoveredDiscontinuity = max(c.session.recoveredDiscontinuity, named.Discontinuity); count == 0 && !named.IsRepeat {
		return
	}
	if input.nextInPart = named.First + uint64(count); count > 0 {
		input.addInterval(record.Entry.Duration / time.Duration(count))
	} else if input.addInterval(minRepeatDuration); named.Repeat != nil {
		// The repeat of a frame that the host will not resend is known only from such a part.
		input.repeater.nextNumber, input.repeater.accessUnit = named.First, named.Repeat
	}
	saved := &frameRange{slot: slot{named.Track, index}, first: named.First, count: count, isSaved: true, changedAt: now}
	if !named.Track.IsVideo() {
		saved.slot.track, saved.hash = media.TrackIndex, media.HashPayload(record.Audio)
		input.addRange(saved)
	} else if notice, isSaved := c.options.Log.FindSaved(named.Track, index); isSaved && count > 0 {
		saved.hash = notice.Hash
		input.addRange(saved)
	} else if !isSaved && (len(named.DecodeTimes) > 0 || named.Digest != 0 || named.IsRepeat && (!trackEntry.IsBlank || c.layout[named.Track].hasVersion(trackEntry.InitVersion))) {
		part := input.addVideoPart(index, trackEntry, named, count, now)
		if part.frames, part.isInherited = make([]*frame, count), true; trackEntry.IsBlank {
			part.blankFormat = c.layout[named.Track]
		}
		c.saveIfComplete(part)
	}
}

// recoverLayout leaves the layout empty if a configuration of segmentStart is invalid.
func (c *Cutter) recoverLayout(segmentStart *media.IndexEntry) (err error) {
	var recovered layout
	var derived []*format
	for _, config := range segmentStart.Configs {
		if recovered[config.Track], err = parseFormat(config); err != nil {
			return err
		} else if trackEntry, _ := segmentStart.FindTrack(config.Track); trackEntry.IsDerived {
			derived, recovered[config.Track] = append(derived, recovered[config.Track]), nil
		}
	}
	c.layout, c.derivation.declared = recovered, derived
	return nil
}

// recoverProgress makes the first cut wait for each track that was present, as for one that lags.
func (c *Cutter) recoverProgress(now time.Time) {
	session := c.session
	c.progressPosition = c.last.End() + c.lag + c.measureBacklog(c.last.CutDelay-c.lag) + now.Sub(findWriteTime(c.last))
	for _, trackEntry := range c.last.ListHostTracks() {
		if input := session.getInput(trackEntry.Track); session.state == stateMapped {
			if input.format = c.layout[trackEntry.Track]; input.format != nil {
				input.restartMean(float64(input.format.config.Bitrate), inheritedWindow)
			}
			if input.lag.allowance += maxTrackJitter / 4; trackEntry.Present {
				input.hasFrames, input.isRecovered, input.lastDecodeTime = true, true, session.lead-maxEdgeMismatch
				input.lastKeyframeAt = input.lastDecodeTime
			}
			if trackEntry.IsPushOnly {
				input.isReordered, input.longIntervalCount = true, minLongIntervalCount
			}
		}
	}
}

// readState returns the origin state of record in version 2, and the number of frames in each of its Parts.
func readState(record *media.IndexRecord) (state *media.OriginState, counts []int, err error) {
	if state, err = record.DecodeOriginState(); errors.Is(err, media.ErrLegacyOriginState) {
		return readLegacyState(record)
	} else if err != nil {
		return nil, nil, err
	}
	for _, named := range state.Parts {
		counts = append(counts, len(named.DecodeTimes))
	}
	return state, counts, nil
}

// FindSession returns the session that was current when record was written, or 0.
func FindSession(record *media.IndexRecord) uint64 { return record.FindSession() }

// PartFrames describes the host's frames in a part.
type PartFrames struct {
	// First is the number of the first frame that could still be on time at the cut.
	First uint64
	Count int
	// FirstUnacknowledged is as in media.PartFrames.
	FirstUnacknowledged uint64
}

// FindPartFrames returns what record, of any release, states about the part of track.
func FindPartFrames(record *media.IndexRecord, track media.Track) PartFrames {
	state, counts, _ := readState(record)
	for position, count := range counts {
		if named := &state.Parts[position]; named.Track == track {
			return PartFrames{First: named.First, Count: count, FirstUnacknowledged: named.FirstUnacknowledged}
		}
	}
	return PartFrames{}
}
