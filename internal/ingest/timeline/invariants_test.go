package timeline

import (
	"slices"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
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

// declareLateTracks returns the records with every undeclared track that has a part.
func (s *simulation) declareLateTracks() []*media.IndexRecord {
	records := slices.Clone(s.records)
	for position, record := range s.records {
		for track := range ListUndeclaredTracks(&record.Entry).All() {
			frames, _ := media.DecodeFrames(nil, s.payloads[media.PartKey{Channel: "ch0", Track: track, Index: record.Entry.Index}])
			if len(frames) == 0 {
				continue
			}
			config := media.TrackConfig{Track: track, Data: ReadUndeclaredConfig(track, frames)}
			if id, _ := readStamp(frames[0].Data); track.IsVideo() && config.Data == nil {
				config = *s.allFrames[id].config
			}
			records[position], _ = media.DecodeIndexRecord(records[position].Encode())
			require.NoError(s.t, DeclareTrack(records[position], config))
		}
	}
	return records
}

// checkFrames checks that each frame is saved once, in order, in the part that its acknowledgement names.
func (s *simulation) checkFrames() (summary result) {
	var lastID [media.TrackCount]int64
	var minShift, maxShift time.Duration
	isSaved, sequence := make([]bool, len(s.allFrames)), int64(-1)
	for _, record := range s.declareLateTracks() {
		entry := &record.Entry
		for _, track := range entry.Tracks {
			payload := s.payloads[media.PartKey{Channel: "ch0", Track: track.Track, Index: entry.Index}]
			if track.Track == media.TrackAudio && (track.Present || len(record.Audio) > 0) {
				s.failUnless(payload == nil, entry, "audio is in both the record and the slot")
				payload = record.Audio
			}
			s.failUnless(payload != nil || !track.Present, entry, "present part is not saved")
			frames, err := media.DecodeFrames(nil, payload)
			require.NoError(s.t, err)
			ticks, hash := track.StartTicks, media.HashPayload(payload)
			// Late frames in another format have their own duration, so they fill the part to within one of them.
			var maxEdgeError int64
			if slices.ContainsFunc(frames, func(frame media.Frame) bool { return bitstream.HasADTSHeader(frame.Data) }) {
				maxEdgeError = max(frames[0].Duration, frames[len(frames)-1].Duration, media.AudioFrameSamples) * 3 / 2
				ticks = frames[0].DecodeTime
				s.failUnless(!track.Present && ticks >= track.StartTicks && ticks-track.StartTicks <= maxEdgeError, entry, "audio in another format is live or misplaced")
			}
			for position, frame := range frames {
				s.failUnless(frame.DecodeTime == ticks && frame.Duration > 0, entry, "frames are not contiguous")
				sampleRate := int(track.Timescale)
				if packets := (mpeg4audio.ADTSPackets{}); bitstream.HasADTSHeader(frame.Data) {
					require.NoError(s.t, packets.Unmarshal(frame.Data))
					sampleRate = packets[0].SampleRate
				}
				s.failUnless(track.Track.IsVideo() || frame.Duration == media.AudioFrameSamples*int64(track.Timescale)/int64(sampleRate), entry, "audio frame has the wrong duration")
				s.failUnless(position > 0 || !track.Present || track.Keyframe == frame.Keyframe, entry, "keyframe flag is wrong")
				ticks += frame.Duration
				id, found := readStamp(frame.Data)
				if !found {
					summary.silentCount++
					continue
				}
				source := s.allFrames[id]
				s.failUnless(int64(id) >= lastID[track.Track], entry, "frame is repeated or out of order")
				s.failUnless(source.outcome != nil && source.outcome.Saved && source.outcome.PartIndex == entry.Index && source.outcome.Hash == hash,
					entry, "acknowledgement does not name the part")
				s.failUnless(!track.Present || source.config.Version() == track.InitVersion, entry, "frame has another configuration")
				s.failUnless(track.Track.IsVideo() || source.config.Version() == newAudioConfig(sampleRate).Version(), entry, "audio frame does not state its format")
				if track.Track.IsVideo() && frame.Keyframe {
					s.failUnless(len(slices.Collect(bitstream.NALUnits(frame.Data))) == 3, entry, "keyframe lacks in-band parameter sets")
				}
				s.failUnless(entry.CaptureTime.Sub(testStart.Add(source.capturedAt)) < media.MaxPartDuration, entry, "entry understates the age of its media")
				lastID[track.Track], isSaved[id] = int64(id)+1, true
				if track.Present {
					summary.liveCount[track.Track]++
				} else {
					summary.lateCount[track.Track]++
				}
				shift := media.TicksToDuration(frame.DecodeTime+frame.CompositionOffset, track.Timescale) - source.DecodeTime - source.CompositionOffset
				if sequence != int64(entry.DiscontinuitySequence) {
					sequence, minShift, maxShift = int64(entry.DiscontinuitySequence), shift, shift
				}
				minShift, maxShift = min(minShift, shift), max(maxShift, shift)
				summary.maxMisalignment = max(summary.maxMisalignment, maxShift-minShift)
			}
			excess := ticks - track.StartTicks - track.DurationTicks
			s.failUnless(payload == nil || max(excess, -excess) <= maxEdgeError, entry, "frames do not fill the part")
		}
	}
	for id, source := range s.allFrames {
		if !isSaved[id] {
			require.NotNil(s.t, source.outcome, "frame %d of track %s has no outcome", source.Number, source.Track)
			require.False(s.t, source.outcome.Saved, "frame %d of track %s is acknowledged but not saved", source.Number, source.Track)
			summary.discardedCount[source.Track]++
		}
	}
	summary.discontinuityCount = int(s.records[len(s.records)-1].Entry.DiscontinuitySequence)
	return summary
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
