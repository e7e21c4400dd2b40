package timeline

import (
	"cmp"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/hls"
)

const (
	// minSegmentDuration is how long a segment that starts with a keyframe lasts before another one ends it.
	minSegmentDuration = 500 * time.Millisecond
	// maxCaptureError is how far an entry's capture time may be from the host's while it waits for a keyframe.
	maxCaptureError = 100 * time.Millisecond
	// minCaptureCorrection is about a frame, and exceeds the noise in an estimate of capture time.
	minCaptureCorrection = 30 * time.Millisecond
	// maxDataDelay is how long a video frame's data may follow its header
	// before the track is no longer present for live viewers.
	maxDataDelay = time.Second
	// bitrateDecay gives measured bitrates a time constant of 50 parts.
	bitrateDecay = 0.98
)

// writeEntry appends the entry that next describes, and every slot that is complete.
func (c *Cutter) writeEntry(next cut, now time.Time) {
	record := &media.IndexRecord{Entry: media.IndexEntry{Index: c.nextIndex, Start: c.findHead(), Hold: next.isHold}}
	entry := &record.Entry
	entry.Duration = next.end - entry.Start
	entry.CaptureTime = c.findCaptureTime(entry, now).Truncate(time.Microsecond)

	isAnchored := c.session != nil && c.session.isAnchored
	layout, state := c.layout, originState{session: c.Session(), isAnchored: isAnchored}
	if isAnchored {
		layout, state.offset = c.selectLayout(next.end), c.session.offset
		c.session.cutDuration += entry.Duration
		c.lag = c.session.findLag()
	}
	for track, format := range layout {
		if format == nil {
			continue
		}
		trackEntry := c.measureTrack(media.Track(track), format, entry)
		if isAnchored {
			input := c.session.getInput(trackEntry.Track)
			state.ranges = append(state.ranges, c.cutTrack(input, next, &trackEntry, record, now))
			state.lags[track] = input.lag.findReported()
		}
		if trackEntry.Track == media.TrackAudio {
			c.audioStart = trackEntry.StartTicks + trackEntry.DurationTicks
		}
		entry.Tracks = append(entry.Tracks, trackEntry)
	}
	if isAnchored && !next.isHold && entry.CaptureTime.Sub(c.findHostCaptureTime(entry)) < maxCaptureError {
		c.session.overlapsTimeline = false
	}
	if entry.CaptureTime.Before(c.resumedAt) || isAnchored && c.session.overlapsTimeline {
		hideFromViewers(entry)
	}
	c.placeInSegment(entry, layout, now)
	if entry.CaptureTime.Before(now) {
		c.deferCaptureCorrection(entry)
	}
	entry.EndOfShow = next.endsShow && (c.session == nil || !c.session.hasPendingFrames()) && (next.isHold || !c.hasEventFrom(entry.CaptureTime.Add(entry.Duration)))
	entry.CutDelay = now.Sub(entry.CaptureTime.Add(entry.Duration)).Truncate(time.Microsecond)
	c.updateShowStart(entry)
	c.trackHolds(entry, now)
	c.attachEvents(entry)
	if c.options.GetAccessVersion != nil {
		entry.AccessVersion = c.options.GetAccessVersion()
	}
	if isAnchored {
		if next.isHold && c.session.overlapsTimeline {
			c.session.recordCaptureOffsets()
		}
		state.shiftChanges, c.session.shiftChanges = c.session.shiftChanges, nil
	}
	record.OriginState = state.encode(entry)

	c.last, c.layout, c.unsaved = entry, layout, append(c.unsaved, entry)
	c.nextIndex++
	c.options.Log.Append(media.Part{
		PartKey: media.PartKey{Channel: c.options.Channel, Track: media.TrackIndex, Index: entry.Index}, Payload: record.Encode(),
	})
	if isAnchored {
		c.session.isDiscontinuous = false
		// The lowest rendition goes first: it is the one that every viewer can use.
		for _, input := range slices.Backward(c.session.inputs[:]) {
			if input != nil {
				c.saveCompleteSlots(input)
			}
		}
	}
}

// hideFromViewers makes entry a hold entry. Its media is still saved, for the recording.
func hideFromViewers(entry *media.IndexEntry) {
	entry.Hold = true
	for position := range entry.Tracks {
		entry.Tracks[position].Present, entry.Tracks[position].Keyframe = false, false
	}
}

// findCaptureTime follows the host's capture clock, and moves backward only at a discontinuity.
func (c *Cutter) findCaptureTime(entry *media.IndexEntry, now time.Time) time.Time {
	if entry.Hold {
		return c.last.CaptureTime.Add(c.last.Duration)
	}
	captureTime := c.findHostCaptureTime(entry)
	if c.session.isDiscontinuous && c.session.overlapsTimeline {
		return captureTime.Add(max(c.last.CaptureTime.Add(c.last.Duration-maxCaptureOverlap).Sub(captureTime), 0))
	}
	if c.last != nil && !c.session.isDiscontinuous {
		// Media that arrives faster than real time must not move capture times into the future.
		minAdvance := max(min(c.last.Duration/4, now.Sub(c.last.CaptureTime)), time.Microsecond)
		if earliest := c.last.CaptureTime.Add(minAdvance); captureTime.Before(earliest) {
			return earliest
		}
	}
	return captureTime
}

func (c *Cutter) findHostCaptureTime(entry *media.IndexEntry) time.Time {
	return time.UnixMicro(int64(c.session.id)).Add(entry.Start - c.session.offset + c.session.captureOffset)
}

// deferCaptureCorrection keeps the difference between capture time and position
// until it is wrong by minCaptureCorrection, at a segment at which every present
// track can start. At any change of that difference Shaka Player resets its
// decoder, and waits for a keyframe: the next one, if it has preloaded this one.
func (c *Cutter) deferCaptureCorrection(entry *media.IndexEntry) {
	if c.last == nil || entry.DiscontinuitySequence != c.last.DiscontinuitySequence {
		return
	}
	tolerance := maxCaptureError
	if entry.PartInSegment == 0 && !slices.ContainsFunc(entry.Tracks, func(track media.TrackEntry) bool { return track.Present && !track.Keyframe }) {
		tolerance = minCaptureCorrection
	}
	if continued := c.last.CaptureTime.Add(c.last.Duration).Round(time.Microsecond); continued.Sub(entry.CaptureTime).Abs() <= tolerance {
		entry.CaptureTime = continued
	}
}

// selectLayout returns the format of each track in the entry that ends at end.
func (c *Cutter) selectLayout(end time.Duration) (layout [media.TrackCount]*format) {
	if !c.session.isDiscontinuous {
		layout = c.layout
	}
	for input := range c.session.listInputs() {
		switch {
		case !input.track.IsVideo():
		case c.countVideoFrames(input, end) > 0:
			layout[input.track] = input.pending[0].format
		case layout[input.track] == nil:
			layout[input.track] = input.format
		}
	}
	layout[media.TrackAudio] = c.session.audioFormat
	return layout
}

// countVideoFrames returns how many pending frames the part that ends at end takes.
func (c *Cutter) countVideoFrames(input *input, end time.Duration) int {
	size := 0
	for index, pending := range input.pending {
		size += pending.Size
		position := pending.DecodeTime + c.session.offset
		if index == 0 && c.wasPresent(input.track) && position < end+targetPartDuration && !c.canRepeat(input) {
			// An empty part would put viewers on the slate until the next keyframe.
			continue
		}
		if position >= end-timestampTolerance || index == maxVideoFramesPerSlot || size > maxVideoBytesPerSlot || index > 0 && !pending.follows(input.pending[index-1]) {
			return index
		}
	}
	return len(input.pending)
}

// measureEntry returns the time range of entry in timescale, as that of track.
func measureEntry(entry *media.IndexEntry, track media.Track, timescale uint32) media.TrackEntry {
	startTicks := media.DurationToTicks(entry.Start, timescale)
	return media.TrackEntry{Track: track, Timescale: timescale, StartTicks: startTicks, DurationTicks: media.DurationToTicks(entry.End(), timescale) - startTicks}
}

// measureTrack returns the time range of track in entry.
func (c *Cutter) measureTrack(track media.Track, format *format, entry *media.IndexEntry) media.TrackEntry {
	trackEntry := measureEntry(entry, track, format.description.Timescale)
	if trackEntry.InitVersion = format.version; track.IsVideo() {
		return trackEntry
	}
	trackEntry.StartTicks, trackEntry.DurationTicks = c.audioStart, c.countAudioFrames(entry.End())*media.AudioFrameSamples
	if audio := c.findInput(track); audio != nil && c.session.isAnchored && len(audio.pending) > 0 {
		trackEntry.DurationTicks = max(min(trackEntry.DurationTicks, audio.aligner.nextTicks-c.audioStart), media.AudioFrameSamples)
	}
	return trackEntry
}

// cutTrack creates the track's slot in record and moves pending frames into it.
func (c *Cutter) cutTrack(input *input, next cut, trackEntry *media.TrackEntry, record *media.IndexRecord, now time.Time) frameRange {
	target := newSlot(&record.Entry, *trackEntry, c.session.offset, now)
	count := 0
	if input.track.IsVideo() {
		count = c.countVideoFrames(input, record.Entry.End())
	} else {
		for count < min(len(input.pending), maxAudioFramesPerSlot) && input.pending[count].audioTicks < target.endTicks &&
			(count == 0 || input.pending[count].follows(input.pending[count-1])) {
			count++
		}
	}
	if count == 0 {
		if target.first = input.nextUnassigned; !next.isHold && c.canRepeat(input) && !c.expectsLateFrame(input, next) && !input.checkStarved(now) {
			trackEntry.Present = true
			c.repeatPicture(input, target)
		}
		// A prefix starts at this entry's position, so the next part cannot continue it.
		input.prefix = videoEncoder{}
		input.addSlot(target)
		return target.frameRange
	}
	trackEntry.Present = !input.track.IsVideo() || !input.checkStarved(now) && c.isDecodable(input)
	trackEntry.Keyframe = trackEntry.Present && (!input.track.IsVideo() || input.pending[0].Keyframe)
	target.frames, target.prefix = input.pending[:count:count], input.prefix
	target.first, target.count, target.digest = target.frames[0].Number, count, computePartDigest(target.frames)
	input.pending, input.prefix, input.nextUnassigned = input.pending[count:], videoEncoder{}, target.end()
	input.recentBits, input.recentSeconds = input.recentBits*bitrateDecay, input.recentSeconds*bitrateDecay+trackEntry.Duration().Seconds()
	for _, source := range target.frames {
		source.slot = target
		c.recordShift(input, source)
		input.recentBits += float64(8 * source.Size)
	}
	input.addSlot(target)
	if !input.track.IsVideo() {
		record.Audio = encodeAudio(target)
		target.frames, target.hash = nil, media.HashPayload(record.Audio)
		c.session.unsavedSlots = append(c.session.unsavedSlots, target)
	}
	return target.frameRange
}

// checkStarved reports whether the host has recently announced frames whose data it could not deliver.
func (i *input) checkStarved(now time.Time) bool {
	if awaited := i.held[i.nextData]; awaited != nil && now.Sub(awaited.arrivedAt) > maxDataDelay {
		i.starvedAt = now
	}
	// Without this delay a track would be present for a moment whenever its host skips to a keyframe.
	return now.Sub(i.starvedAt) < maxDataDelay
}

// startsWithKeyframe reports whether the top present rendition of entry does.
func startsWithKeyframe(entry *media.IndexEntry) bool {
	top := slices.IndexFunc(entry.Tracks, func(track media.TrackEntry) bool { return track.Track.IsVideo() && track.Present })
	return top >= 0 && entry.Tracks[top].Keyframe
}

// placeInSegment sets the entry's segment, discontinuity sequence and configurations.
func (c *Cutter) placeInSegment(entry *media.IndexEntry, layout [media.TrackCount]*format, now time.Time) {
	entry.Segment, entry.DiscontinuitySequence = hls.SelectFirstNumbers(entry.Index, hls.FindNumberingTime(entry.CaptureTime, now))
	if last := c.last; last != nil {
		isDiscontinuity := last.EndOfShow || c.session != nil && c.session.isDiscontinuous || !slices.EqualFunc(layout[:], c.layout[:], (*format).isSame)
		startsSegment := startsWithKeyframe(entry) && (!c.segmentHasKeyframe || entry.Start-c.segmentStart >= minSegmentDuration)
		entry.Segment, entry.DiscontinuitySequence = last.Segment, last.DiscontinuitySequence
		if !isDiscontinuity && !last.EndsSegment(c.segmentStart) && !startsSegment {
			entry.PartInSegment = last.PartInSegment + 1
			return
		}
		entry.Segment++
		if isDiscontinuity {
			entry.DiscontinuitySequence++
		}
	}
	c.segmentStart, c.segmentHasKeyframe = entry.Start, startsWithKeyframe(entry)
	for _, trackEntry := range entry.Tracks {
		config := layout[trackEntry.Track].config
		if input := c.findInput(trackEntry.Track); input != nil {
			config.Bitrate = cmp.Or(config.Bitrate, input.measureBitrate())
		}
		entry.Configs = append(entry.Configs, config)
	}
}
