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
)

// writeEntry appends the entry that next describes, its backlog records, and each of its parts that is complete.
func (c *Cutter) writeEntry(next cut, now time.Time) {
	c.streamAudio()
	session := c.session
	record := &media.IndexRecord{Entry: media.IndexEntry{Index: c.nextIndex, Start: next.start, Duration: next.end - next.start, Hold: next.isHold, Session: session.id}}
	entry := &record.Entry
	entry.CaptureTime = c.findCaptureTime(&next, now).Truncate(time.Microsecond)
	if next.isDiscontinuous {
		c.discontinuityIndex = entry.Index
	}
	if !next.isHold {
		session.state, session.discontinuity, c.lag = stateMapped, next.discontinuity, session.findLag()
		session.cutDuration += entry.Duration
	}
	state := media.OriginState{Session: session.id, ClusterID: c.options.ClusterID}
	if session.state == stateMapped {
		state.IsMapped, state.Discontinuity, state.Offset, state.CaptureOffset = true, session.discontinuity, session.offset, session.captureOffset
	}
	parts, trackCount := make([]*videoPart, 0, media.MaxRenditions), next.layout.countTracks()+len(c.derivation.declared)
	entry.Tracks, state.Parts = slices.Grow(entry.Tracks, trackCount), make([]media.PartFrames, 0, media.TrackCount)
	for track, format := range next.layout {
		if format == nil {
			continue
		}
		input := session.getInput(media.Track(track))
		trackEntry := media.TrackEntry{Track: input.track, Codec: format.config.Codec, Timescale: format.description.Timescale, InitVersion: format.version}
		named := media.PartFrames{Track: input.track, First: input.findNextUnnamed(), Discontinuity: max(input.latest.Discontinuity, session.recoveredDiscontinuity), Lag: input.lag.findReported()}
		if c.last == nil {
			named.FirstUnacknowledged = session.firstUnacknowledged[track]
		}
		if !input.track.IsVideo() {
			record.Audio = c.cutAudio(input, &next, &trackEntry, &named, now)
		} else if part := c.cutVideo(input, &next, &trackEntry, &named, now); part != nil {
			parts = append(parts, part)
		}
		trackEntry.FirstFrame, trackEntry.FrameCount = named.First, len(named.DecodeTimes)
		entry.Tracks, state.Parts = append(entry.Tracks, trackEntry), append(state.Parts, named)
	}
	c.cutDerivedTracks(entry, &state, &next, now)
	c.completeEntry(entry, &next, now)
	audioBacklog, videoBacklog := c.takeBacklog(media.TrackAudioBacklog, entry, &state, now), c.takeBacklog(media.TrackVideoBacklog, entry, &state, now)
	record.OriginState = state.Encode()

	c.last, c.layout, c.unsaved = entry, next.layout, append(c.unsaved, entry)
	c.nextIndex++
	c.appendSlot(media.TrackIndex, entry.Index, record.Encode())
	// The lowest rendition goes first: it is the one that every viewer can use.
	c.advanceDerivation()
	for _, part := range slices.Backward(parts) {
		c.saveIfComplete(part)
	}
	if audioBacklog != nil {
		c.appendSlot(media.TrackAudioBacklog, entry.Index, audioBacklog)
	}
	if videoBacklog != nil {
		c.appendSlot(media.TrackVideoBacklog, entry.Index, videoBacklog)
	}
}

// completeEntry sets the fields of entry that depend on its tracks or on the previous entry.
func (c *Cutter) completeEntry(entry *media.IndexEntry, next *cut, now time.Time) {
	if c.placeInSegment(entry, next, now); entry.CaptureTime.Before(now) {
		c.deferCaptureCorrection(entry)
	}
	entry.EndOfShow = next.endsShow && !c.session.hasPendingFrames() && (next.isHold || !c.hasEventFrom(findCaptureEnd(entry)))
	if entry.CutDelay = now.Sub(findCaptureEnd(entry)).Truncate(time.Microsecond); entry.EndOfShow {
		c.earlierChunksEnd = 0
		c.scheduleCarrier(now)
	}
	entry.ShowStartIndex = c.findShowStartIndex(entry.Index)
	c.updateShowStart(entry)
	c.attachEvents(entry)
	if c.options.GetAccessVersion != nil {
		entry.AccessVersion = c.options.GetAccessVersion()
	}
	entry.BacklogDelay = max(c.backlog.delay, c.backlog.announcedDelay).Truncate(time.Second)
	entry.IsHandoverDue = c.options.IsHandoverDue != nil && c.options.IsHandoverDue()
	if tracks := entry.ListHostTracks(); c.options.CountLiveRenditions != nil && len(tracks) > 0 {
		lowest := tracks[len(tracks)-1].Track
		entry.IsShed = lowest.IsVideo() && (c.options.CountLiveRenditions() <= lowest.Rendition() || c.unsavedVideo.isStalled(c.last))
	}
}

// findShowStartIndex returns that field of the next entry, which has index.
func (c *Cutter) findShowStartIndex(index uint64) uint64 {
	switch {
	case c.isBetweenShows:
		return index
	case c.last != nil:
		return c.last.ShowStartIndex
	case c.resumedAt.IsZero() && c.options.HasEarlierShowEnded != nil && c.options.HasEarlierShowEnded(c.session.id):
		return index
	}
	return c.options.PreviousShowStartIndex
}

// findCaptureTime follows the host's capture clock, and moves backward only with a new offset or discontinuity number.
func (c *Cutter) findCaptureTime(next *cut, now time.Time) time.Time {
	session := c.session
	switch {
	case next.isHold && c.last == nil:
		return c.findCarrierTime(c.backlog.findLatestCaptureTime()).Add(next.start - next.end - holdMargin)
	case next.isHold:
		return findCaptureEnd(c.last).Add(next.skippedDuration)
	}
	for input := range session.listInputs() {
		if len(input.pending) > 0 && input.pending[0].Discontinuity == next.discontinuity && next.discontinuity > session.discontinuity {
			session.captureOffset = input.pending[0].CaptureOffset
		}
	}
	captureTime := media.GetSessionStart(session.id).Add(next.start - session.offset + session.captureOffset)
	if session.state == stateMapped && next.discontinuity == session.discontinuity {
		// Media that arrives faster than real time must not move capture times into the future.
		minAdvance := max(min(c.last.Duration/4, now.Sub(c.last.CaptureTime)), time.Microsecond)
		if earliest := c.last.CaptureTime.Add(minAdvance); captureTime.Before(earliest) {
			return earliest
		}
	}
	return captureTime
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
	if continued := findCaptureEnd(c.last).Round(time.Microsecond); continued.Sub(entry.CaptureTime).Abs() <= tolerance {
		entry.CaptureTime = continued
	}
}

// findNextUnnamed returns the number of the track's first frame that can still be on time.
func (i *input) findNextUnnamed() uint64 {
	if len(i.pending) > 0 {
		return i.pending[0].Number
	}
	return max(i.nextHeader, i.nextRecovered)
}

// takePending removes the first count pending frames, and describes them in named.
func (i *input) takePending(count int, duration time.Duration, named *media.PartFrames) []*frame {
	frames := i.pending[:count:count]
	named.Discontinuity, named.CaptureOffset, named.DecodeTimes = frames[0].Discontinuity, frames[0].CaptureOffset, make([]time.Duration, count)
	for index, source := range frames {
		named.DecodeTimes[index] = source.DecodeTime
	}
	if i.pending, i.nextInPart = i.pending[count:], named.End(); len(i.pending) < count {
		// The next part's frames then take one allocation.
		i.pending = append(make([]*frame, 0, count+2), i.pending...)
	}
	i.addPart(frames, duration)
	return frames
}

// cutAudio completes trackEntry and named, and returns the payload of the audio part, or nil.
func (c *Cutter) cutAudio(audio *input, next *cut, trackEntry *media.TrackEntry, named *media.PartFrames, now time.Time) []byte {
	length, count := next.measureAudio(audio)
	trackEntry.StartTicks, trackEntry.DurationTicks = next.audioStart, length*media.AudioFrameSamples
	if count == 0 {
		return nil
	}
	trackEntry.Present, trackEntry.Keyframe = true, true
	frames := audio.takePending(count, trackEntry.Duration(), named)
	payload := next.encodeAudio(frames, *trackEntry)
	for _, source := range frames {
		audio.releaseFrame(source.Number)
	}
	recycleFrames(frames)
	audio.addRange(&frameRange{slot: slot{media.TrackIndex, c.nextIndex}, first: named.First, count: count, hash: media.HashPayload(payload), changedAt: now})
	return payload
}

// cutVideo completes trackEntry and named, and returns the track's part, or nil.
func (c *Cutter) cutVideo(video *input, next *cut, trackEntry *media.TrackEntry, named *media.PartFrames, now time.Time) *videoPart {
	trackEntry.StartTicks = toVideoTicks(next.start)
	trackEntry.DurationTicks = toVideoTicks(next.end) - trackEntry.StartTicks
	count := c.countVideoFrames(video, next)
	if count == 0 {
		if next.isHold || !c.canRepeat(video) || !video.format.isSame(next.layout[video.track]) || video.checkStarved(now) {
			return nil
		}
		trackEntry.Present, trackEntry.IsBlank, trackEntry.IsPushOnly = true, c.measureOverdue(video) >= 0, video.isPushOnly()
		named.First, named.IsRepeat, named.Repeat = video.nextInPart, true, video.findRepeat()
		part := video.addVideoPart(c.nextIndex, *trackEntry, *named, 0, now)
		if trackEntry.IsBlank {
			part.blankFormat = video.format
		}
		return part
	}
	trackEntry.Present = !video.checkStarved(now) && c.isDecodable(video.pending[0])
	trackEntry.Keyframe, trackEntry.IsPushOnly = trackEntry.Present && video.pending[0].Keyframe, trackEntry.Present && video.isPushOnly()
	isStreamed := trackEntry.Present && c.continuesStream(video, 0)
	frames := video.takePending(count, trackEntry.Duration(), named)
	named.Digest = computeDigest(frames)
	part := video.addVideoPart(c.nextIndex, *trackEntry, *named, count, now)
	for _, source := range frames {
		source.part = part
	}
	part.frames, part.isStreamed = frames, isStreamed
	return part
}

// countVideoFrames returns how many pending frames the entry takes.
func (c *Cutter) countVideoFrames(video *input, next *cut) int {
	if next.isHold || c.startsAfterSkip(video, next) {
		return 0
	}
	size := 0
	for index, pending := range video.pending {
		end := next.end - media.TimestampTolerance
		if index == 0 && c.wasPresent(video.track) && !c.canRepeat(video) {
			// An empty part would put viewers on the slate until the next keyframe.
			end += targetPartDuration
		}
		if size += pending.Size; pending.findPosition() >= end || index == maxFramesPerPart || size > maxSlotBytes || !next.mayAppend(video, index) {
			return index
		}
	}
	return len(video.pending)
}

// checkStarved reports whether the host has recently announced frames whose data it could not deliver.
func (i *input) checkStarved(now time.Time) bool {
	if awaited := i.held.find(i.nextData); awaited != nil && awaited.Data == nil && !awaited.isDiscarded && now.Sub(awaited.arrivedAt) > maxDataDelay {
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

// startsSegment reports whether entry, which has the host's tracks, cannot continue the segment of the latest entry.
func (c *Cutter) startsSegment(entry *media.IndexEntry, next *cut) bool {
	return c.last == nil || next.isDiscontinuous || next.addsDerivedTracks || c.last.EndsSegment(c.segmentStart) ||
		startsWithKeyframe(entry) && (!c.segmentHasKeyframe || entry.Start-c.segmentStart >= minSegmentDuration)
}

// placeInSegment sets the entry's segment, discontinuity sequence and configurations.
func (c *Cutter) placeInSegment(entry *media.IndexEntry, next *cut, now time.Time) {
	entry.Segment, entry.DiscontinuitySequence = hls.SelectFirstNumbers(entry.Index, hls.FindNumberingTime(entry.CaptureTime, now))
	if last := c.last; last != nil {
		entry.Segment, entry.DiscontinuitySequence = last.Segment, last.DiscontinuitySequence
		if !c.startsSegment(entry, next) {
			entry.PartInSegment = last.PartInSegment + 1
			return
		}
		entry.Segment++
		if last.EndOfShow || next.isDiscontinuous {
			entry.DiscontinuitySequence++
		}
	}
	c.segmentStart, c.segmentHasKeyframe = entry.Start, startsWithKeyframe(entry)
	for _, trackEntry := range entry.ListHostTracks() {
		config := next.layout[trackEntry.Track].config
		if input := c.findInput(trackEntry.Track); input != nil && input.format.isSame(next.layout[trackEntry.Track]) {
			// A recovered layout has an earlier origin's measurement in place of the host's declaration.
			config.Bitrate = cmp.Or(input.format.config.Bitrate, input.measureBitrate(), config.Bitrate)
		} else if input != nil {
			config.Bitrate = cmp.Or(config.Bitrate, input.measureBitrate())
		}
		entry.Configs = append(entry.Configs, config)
	}
	for _, declared := range c.derivation.declared {
		entry.Configs = append(entry.Configs, declared.config)
	}
}
