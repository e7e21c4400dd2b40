package audit

import (
	"slices"
	"time"
)

// checkRecordingFile checks recording.mp4 of a native host's show against its manifest and the acknowledgements.
func (s *show) checkRecordingFile(file []byte, parsed manifest) {
	samples, err := parseSamples(file)
	s.record.check("a recording matches its manifest", err == nil && hashContent(file) == parsed.SHA256, "%s: %v", s.ID, err)
	for trackID, track := range map[uint32]int{1: trackVideo0, 2: trackAudio} {
		trackSamples := slices.DeleteFunc(slices.Clone(samples), func(candidate sample) bool { return candidate.trackID != trackID })
		numbers, repeatCount := s.listFrameNumbers(track, trackSamples), 0
		for position := 1; position < len(numbers); position++ {
			if numbers[position] <= numbers[position-1] {
				repeatCount++
			}
		}
		if s.record.check("P1 a recording has its frames once and in order", repeatCount == 0, "%s/%s goes backward %d times", s.ID, formatTrack(track), repeatCount) {
			s.checkRecordedFrames(track, numbers)
		}
		if track == trackAudio {
			s.checkEventOffsets(trackSamples, parsed)
		}
	}
}

// checkRecordedFrames requires each acknowledged frame that can be decoded from acknowledged frames among numbers, which are sorted.
func (s *show) checkRecordedFrames(track int, numbers []int) {
	isSaved := map[int]bool{}
	for _, saved := range s.listSavedParts() {
		for offset := 0; int(saved.Track) == track && !s.record.mayBeLost(saved.time) && offset < saved.FrameCount; offset++ {
			isSaved[int(saved.FirstFrame)+offset] = true
		}
	}
	for keyframe := range isSaved {
		for number := keyframe; isSaved[number] && s.encoding.isKeyframe(track, number) == (number == keyframe); number++ {
			_, isRecorded := slices.BinarySearch(numbers, number)
			s.record.check("P1 a recording has every saved frame", isRecorded, "%s/%s lacks frame %d, captured at %s", s.ID, formatTrack(track), number, s.getCaptureTime(track, number).Format(time.StampMilli))
		}
	}
}

// checkEventOffsets requires that the audio at each event's offset was captured at the event's time.
func (s *show) checkEventOffsets(audio []sample, parsed manifest) {
	for _, event := range parsed.Events {
		position := slices.IndexFunc(audio, func(candidate sample) bool {
			return float64(candidate.decodeTicks) >= event.Offset*float64(s.encoding.sampleRate)
		})
		if position < 1 {
			continue
		}
		// The file may leave out time between the two frames around the offset.
		var differences []time.Duration
		for _, candidate := range audio[position-1 : position+1] {
			if number, _ := s.encoding.findFrameNumber(trackAudio, candidate); number >= 0 {
				differences = append(differences, s.getCaptureTime(trackAudio, number).Sub(event.Time).Abs())
			}
		}
		if len(differences) == 2 {
			s.record.check("a recording has an event at its offset", slices.Min(differences) < eventTimeError, "%s: the audio around %.3f s was captured %s from the event", event.ID, event.Offset, differences)
		}
	}
}
