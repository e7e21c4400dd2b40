package timeline

import (
	"cmp"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/media/bitstream"
)

// result is what a simulation's recording holds.
type result struct {
	// liveCount, lateCount and discardedCount partition each track's frames.
	liveCount, lateCount, discardedCount [media.TrackCount]int
	// silentCount is the silent frames in audio parts that also hold the host's audio.
	silentCount int
	// maxMisalignment is the largest difference between two frames of one
	// discontinuity sequence in their shift from host time to presentation time.
	maxMisalignment    time.Duration
	discontinuityCount int
	// duplicateCount is the number of further copies of saved frames.
	duplicateCount int
	// maxCaptureError is the largest difference between a frame's true capture time and its saved one, or its program time in a part.
	maxCaptureError time.Duration
	// maxDecodeTimeError is the largest difference between a saved decode time and the time of capture since testStart.
	maxDecodeTimeError time.Duration
}

func (s *simulation) failUnless(condition bool, entry *media.IndexEntry, violation string) {
	if !condition {
		s.t.Fatalf("%s: %+v", violation, *entry)
	}
}

// checkEntries checks the rules of LL-HLS and of media.IndexEntry.
func (s *simulation) checkEntries() {
	var segmentDuration time.Duration
	for position, record := range s.records {
		entry := &record.Entry
		endsSegment := position+1 == len(s.records) || s.records[position+1].Entry.PartInSegment == 0
		s.failUnless(entry.Duration > 0 && entry.Duration <= media.MaxPartDuration, entry, "entry is empty or exceeds the part target")
		s.failUnless(entry.Duration >= media.MaxPartDuration*85/100 || endsSegment, entry, "short part does not end its segment")
		s.failUnless(entry.PartInSegment != 0 == (len(entry.Configs) == 0), entry, "configurations are not at the segment's start")
		if entry.PartInSegment == 0 {
			segmentDuration = 0
		}
		segmentDuration += entry.Duration
		s.failUnless(segmentDuration < 1300*time.Millisecond, entry, "segment is too long")
		for _, track := range entry.Tracks {
			s.failUnless(track.DurationTicks > 0 && track.Duration() <= media.MaxPartDuration, entry, "part is empty or exceeds the part target")
			s.failUnless((track.Start()-entry.Start).Abs() < 150*time.Millisecond, entry, "track has left the timeline")
		}
		if position == 0 {
			continue
		}
		previous := &s.records[position-1].Entry
		s.failUnless(entry.Index == previous.Index+1 && entry.Start == previous.End(), entry, "entry does not continue the previous one")
		if previous.EndOfShow {
			s.failUnless(entry.ShowStartIndex == entry.Index, entry, "entry after the end of a show does not start the next")
		} else {
			s.failUnless(entry.ShowStartIndex == previous.ShowStartIndex, entry, "start of the show changes within it")
		}
		isSameSequence := entry.DiscontinuitySequence == previous.DiscontinuitySequence
		s.failUnless(entry.CaptureTime.After(previous.CaptureTime) || !isSameSequence, entry, "capture time does not increase")
		if entry.PartInSegment == 0 {
			s.failUnless(entry.Segment == previous.Segment+1, entry, "segment number does not increase by one")
		} else {
			s.failUnless(entry.Segment == previous.Segment && entry.PartInSegment == previous.PartInSegment+1 && isSameSequence && !previous.EndOfShow,
				entry, "part does not continue its segment")
		}
		s.failUnless(!isSameSequence || len(entry.Tracks) == len(previous.Tracks), entry, "tracks change without a discontinuity")
		for _, track := range entry.Tracks {
			earlier, found := previous.FindTrack(track.Track)
			s.failUnless(!isSameSequence || earlier.InitVersion == track.InitVersion, entry, "configuration changes without a discontinuity")
			s.failUnless(!found || earlier.Timescale != track.Timescale || earlier.StartTicks+earlier.DurationTicks == track.StartTicks, entry, "decode times are not continuous")
			s.failUnless(!track.Present || track.Keyframe || earlier.Present, entry, "present part is not decodable")
		}
	}
}

// frameChecker collects the frames of a simulation's parts and backlog records.
type frameChecker struct {
	*simulation
	summary result
	// copies has the slots that hold each frame, by its id.
	copies map[uint64][]media.PartKey
	// lastID is one more than that of the track's last frame in a part.
	lastID [media.TrackCount]uint64
	isLive map[uint64]bool
	// shifts has the least and the largest shift for each discontinuity sequence and discontinuity number.
	shifts map[[2]uint64][2]time.Duration
}

// checkFrames checks that each frame is saved as the host sent it, in the slot that its acknowledgement names, and in at most one part.
func (s *simulation) checkFrames() result {
	checker := frameChecker{simulation: s, copies: map[uint64][]media.PartKey{}, isLive: map[uint64]bool{}, shifts: map[[2]uint64][2]time.Duration{}}
	audioHashes := map[media.PartKey]uint64{}
	for _, record := range s.records {
		state, err := record.DecodeOriginState()
		require.NoError(s.t, err)
		for _, track := range record.Entry.Tracks {
			checker.checkPart(record, state, track)
		}
		checker.checkBacklog(&record.Entry, state)
		audioHashes[media.PartKey{Channel: "ch0", Index: record.Entry.Index}] = media.HashPayload(record.Audio)
		if !record.Entry.Hold {
			checker.summary.discontinuityCount = int(record.Entry.DiscontinuitySequence)
		}
	}
	for id, source := range s.allFrames {
		outcome, copies := source.outcome, checker.copies[uint64(id)]
		if outcome == nil {
			s.t.Fatalf("frame %d of track %s has no outcome", source.Number, source.Track)
		} else if !outcome.Saved {
			checker.summary.discardedCount[source.Track]++
			continue
		}
		key := media.PartKey{Channel: "ch0", Track: source.Track, Index: outcome.PartIndex}
		if outcome.IsBacklog {
			key.Track, key.Index = media.GetBacklogTrack(source.Track), key.Index-media.ToBacklogIndex(0)
		} else if !source.Track.IsVideo() {
			key.Track = media.TrackIndex
		}
		if !slices.Contains(copies, key) || outcome.Hash != cmp.Or(audioHashes[key], s.saved[key].Hash) {
			s.t.Fatalf("acknowledgement %+v does not name one of the slots %v", *outcome, copies)
		}
		if checker.summary.duplicateCount += len(copies) - 1; checker.isLive[uint64(id)] {
			checker.summary.liveCount[source.Track]++
		} else {
			checker.summary.lateCount[source.Track]++
		}
	}
	return checker.summary
}

// checkIdentity returns the host's frame that saved is a copy of.
func (c *frameChecker) checkIdentity(entry *media.IndexEntry, key media.PartKey, session uint64, saved media.SourceFrame, version uint32) *hostFrame {
	id, found := readStamp(saved.Data)
	c.failUnless(found, entry, "named frame is not the host's")
	source := c.allFrames[id]
	c.copies[id] = append(c.copies[id], key)
	c.failUnless(session == source.session && saved.Number == source.Number && saved.Keyframe == source.Keyframe, entry, "frame has another identity")
	c.failUnless(source.config.Version() == version, entry, "frame has another configuration")
	c.failUnless((saved.CompositionOffset-source.CompositionOffset).Abs() < 12*time.Microsecond, entry, "frame has another composition offset")
	c.failUnless(c.isLegacyHost || saved.DecodeTime == source.header.DecodeTime && saved.Discontinuity == source.header.Discontinuity, entry, "frame has other times")
	if source.Track.IsVideo() && saved.Keyframe {
		c.failUnless(len(slices.Collect(bitstream.NALUnits(saved.Data))) == 3, entry, "keyframe lacks in-band parameter sets")
	}
	c.summary.maxCaptureError = max(c.summary.maxCaptureError, (saved.CaptureTime.Sub(testStart) - source.capturedAt).Abs())
	c.summary.maxDecodeTimeError = max(c.summary.maxDecodeTimeError, (saved.DecodeTime - source.capturedAt).Abs())
	return source
}

func (c *frameChecker) checkBacklog(entry *media.IndexEntry, state *media.OriginState) {
	for _, track := range []media.Track{media.TrackAudioBacklog, media.TrackVideoBacklog} {
		key := media.PartKey{Channel: "ch0", Track: track, Index: entry.Index}
		if c.payloads[key] == nil {
			continue
		}
		record, err := media.DecodeBacklogRecord(c.payloads[key])
		require.NoError(c.t, err)
		for _, run := range record.Runs {
			c.failUnless(slices.Contains(state.Backlog, run.Describe()), entry, "entry does not name a backlog run")
			for _, saved := range run.Frames {
				c.checkIdentity(entry, key, run.Session, saved, run.Config.Version())
				c.failUnless(findWriteTime(entry).Sub(saved.CaptureTime) < media.BacklogReach+entry.BacklogDelay && saved.CaptureTime.Sub(entry.CaptureTime) < 10*time.Second,
					entry, "backlog frame is out of reach")
			}
		}
	}
}

func (c *frameChecker) checkPart(record *media.IndexRecord, state *media.OriginState, track media.TrackEntry) {
	entry := &record.Entry
	key := media.PartKey{Channel: "ch0", Track: track.Track, Index: entry.Index}
	payload := c.payloads[key]
	if track.Track == media.TrackAudio {
		key.Track, payload = media.TrackIndex, record.Audio
	}
	if c.failUnless(len(payload) > 0 || !track.Present || c.allowsEmptyParts, entry, "present part is not saved"); len(payload) == 0 {
		return
	}
	c.failUnless(!entry.Hold, entry, "hold entry has a part")
	frames, err := media.DecodeFrames(nil, payload)
	require.NoError(c.t, err)
	restored, err := state.RestoreFrames(track, payload)
	require.NoError(c.t, err)
	ticks := track.StartTicks
	for position, frame := range frames {
		c.failUnless(frame.DecodeTime == ticks && frame.Duration > 0, entry, "frames are not contiguous")
		c.failUnless(track.Track.IsVideo() || frame.Duration == media.AudioFrameSamples, entry, "audio frame has the wrong duration")
		c.failUnless(position > 0 || !track.Present || track.Keyframe == frame.Keyframe, entry, "keyframe flag is wrong")
		ticks += frame.Duration
		if _, found := readStamp(frame.Data); !found {
			if !track.Track.IsVideo() {
				c.summary.silentCount++
			}
			continue
		}
		source := c.checkIdentity(entry, key, state.Session, restored[0], track.InitVersion)
		c.failUnless(source.id >= c.lastID[track.Track], entry, "frame is repeated or out of order")
		statedCaptureTime := media.GetSessionStart(source.session).Add(source.header.DecodeTime + source.header.CaptureOffset)
		c.failUnless(min(entry.CaptureTime.Sub(testStart.Add(source.capturedAt)), entry.CaptureTime.Sub(statedCaptureTime)) < media.MaxPartDuration, entry, "entry understates the age of its media")
		shift := media.TicksToDuration(frame.DecodeTime+frame.CompositionOffset, track.Timescale) - source.DecodeTime - source.CompositionOffset
		programTime := entry.CaptureTime.Add(shift + source.DecodeTime - entry.Start)
		c.summary.maxCaptureError = max(c.summary.maxCaptureError, (programTime.Sub(testStart) - source.capturedAt).Abs())
		c.addShift([2]uint64{entry.DiscontinuitySequence, uint64(restored[0].Discontinuity)}, shift)
		c.lastID[track.Track], c.isLive[source.id], restored = source.id+1, track.Present, restored[1:]
	}
	c.failUnless(ticks == track.StartTicks+track.DurationTicks && len(restored) == 0, entry, "frames do not fill the part")
}

func (c *frameChecker) addShift(key [2]uint64, shift time.Duration) {
	limits, found := c.shifts[key]
	if !found {
		limits = [2]time.Duration{shift, shift}
	}
	c.shifts[key] = [2]time.Duration{min(limits[0], shift), max(limits[1], shift)}
	c.summary.maxMisalignment = max(c.summary.maxMisalignment, c.shifts[key][1]-c.shifts[key][0])
}

// countEntries returns the number of entries that satisfy matches.
func (s *simulation) countEntries(matches func(*media.IndexEntry) bool) (count int) {
	for _, record := range s.records {
		if matches(&record.Entry) {
			count++
		}
	}
	return count
}

// findLongestPause returns the longest time between the writing of two consecutive entries.
func (s *simulation) findLongestPause() (longest time.Duration) {
	for position := 1; position < len(s.records); position++ {
		longest = max(longest, findWriteTime(&s.records[position].Entry).Sub(findWriteTime(&s.records[position-1].Entry)))
	}
	return longest
}
