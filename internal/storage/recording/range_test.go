package recording

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/testbed/synthetic"
)

var exportedTracks = [2]media.Track{media.TrackVideo0, media.TrackAudio}

// checkRange requires the export of [from, to) to have the frames of decodable that were captured in it, once and in order.
func (s *cutStore) checkRange(schedule hostSchedule, decodable [2][]int, from, to time.Duration) {
	var expected [2][]int
	var isOutside [2]func(int) bool
	// The origin aligns audio to its own grid.
	margins := [2]time.Duration{(3 * time.Millisecond), (25 * time.Millisecond)}
	for position, frameRate := range []float64{schedule.options.FrameRate, 48000.0 / media.AudioFrameSamples} {
		isOutside[position] = func(index int) bool {
			captureTime := schedule.getCaptureTime(exportedTracks[position], time.Duration(float64(index)/frameRate*float64(time.Second)))
			return captureTime < from+margins[position] || captureTime >= to-margins[position]
		}
		expected[position] = slices.DeleteFunc(slices.Clone(decodable[position]), isOutside[position])
	}
	if len(expected[0])+len(expected[1]) == 0 {
		return
	}
	s.t.Logf("range %s to %s", from, to)
	actual, _ := s.exportHostRange(showStart.Add(from), showStart.Add(to))
	for position, indexes := range actual {
		require.IsIncreasing(s.t, indexes)
		require.Equal(s.t, fmt.Sprint(expected[position]), fmt.Sprint(slices.DeleteFunc(indexes, isOutside[position])), "track %d from %s to %s of %+v", position, from, to, schedule)
	}
}

// runNextGeneration loses the end of generation 0, and resends to generation 1 from before the first frames that are not saved.
func (s *cutStore) runNextGeneration(random *rand.Rand, schedule *hostSchedule) {
	s.records = s.records[:len(s.records)*(40+random.IntN(40))/100]
	last := &s.records[len(s.records)-1].Entry
	for _, record := range s.records[len(s.records)-random.IntN(8):] {
		if random.IntN(2) == 0 {
			s.deleteVideo(record.Entry.Index)
		}
	}
	for position, indexes := range s.listDecodableFrames() {
		count := 0
		for count < len(indexes) && indexes[count] == count {
			count++
		}
		schedule.firstNumbers[exportedTracks[position]] = uint64(max(count-random.IntN(12), 0))
	}
	schedule.firstNumbers[media.TrackIndex] = 1
	schedule.outageStart, schedule.outageEnd = 0, getEndTime(last).Add(last.CutDelay+time.Second).Sub(showStart)
	s.runSchedule(1, *schedule)
}

func newDurationPicker(random *rand.Rand) func(limit time.Duration) time.Duration {
	return func(limit time.Duration) time.Duration {
		return time.Duration(random.Int64N(int64(limit))).Round(time.Millisecond)
	}
}

// checkRandomShow exports the whole show that seed selects, and random ranges of it.
func checkRandomShow(t *testing.T, seed uint64, audioBitrate int) {
	random := rand.New(rand.NewPCG(seed, 1))
	pickDuration := newDurationPicker(random)
	schedule := hostSchedule{end: 16 * time.Second, options: synthetic.Options{
		FrameRate: []float64{2, 12, 30, 60}[random.IntN(4)], KeyframeInterval: time.Duration(1+random.IntN(2)) * time.Second, AudioBitrate: audioBitrate,
	}}
	schedule.lags[exportedTracks[random.IntN(2)]] = []time.Duration{0, 300, 700, 2000, 2800}[random.IntN(5)] * time.Millisecond
	changeStart, changeDuration := 4*time.Second+pickDuration(4*time.Second), pickDuration(5*time.Second)
	switch kind := random.IntN(5); kind {
	case 0, 1:
		schedule.mutedTrack, schedule.muteStart, schedule.mute = exportedTracks[kind], changeStart, changeDuration
	case 2:
		schedule.pauseStart, schedule.pause = changeStart, changeDuration
	case 3:
		schedule.pauseStart, schedule.pause, schedule.jump = changeStart, changeDuration, []time.Duration{-time.Minute, time.Minute}[random.IntN(2)]
	}
	if random.IntN(2) == 0 {
		schedule.outageStart = 3*time.Second + pickDuration(6*time.Second)
		schedule.outageEnd = schedule.outageStart + pickDuration(8*time.Second)
	}
	store := &cutStore{t: t, payloads: map[media.PartKey][]byte{}}
	store.runSchedule(0, schedule)
	if random.IntN(2) == 0 {
		store.runNextGeneration(random, &schedule)
	}
	decodable := store.listDecodableFrames()
	actual, _ := store.exportHostFrames(time.Time{})
	for position := range actual {
		require.Equal(t, fmt.Sprint(decodable[position]), fmt.Sprint(actual[position]), "track %d of %+v", position, schedule)
	}
	for range 20 {
		from := pickDuration(schedule.end)
		store.checkRange(schedule, decodable, from, from+time.Millisecond+pickDuration(3*time.Second))
	}
}

func TestEveryRangeHasItsDecodableFrames(t *testing.T) {
	// These seeds have failed.
	seeds := []uint64{58, 83, 111, 148, 150, 192, 331, 368, 456, 505, 534, 632, 638, 643, 957, 1184, 1291, 1713, 1846, 2539, 2980}
	for seed := range uint64(30) {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			checkRandomShow(t, seed, 32_000)
			checkRandomShow(t, seed, 0)
		})
	}
}

func TestPictureThatIsDelayedBeyondTheOverlapWindowIsExportedOnce(t *testing.T) {
	checkRandomShow(t, 3747, 0)
}

func TestRangeThatEndsBeforeAudioResumesHasTheLaggingVideo(t *testing.T) {
	schedule := hostSchedule{
		options: synthetic.Options{FrameRate: 60, KeyframeInterval: 2 * time.Second, AudioBitrate: 32_000}, end: 12 * time.Second,
		mutedTrack: media.TrackAudio, muteStart: 4 * time.Second, mute: 4 * time.Second,
	}
	schedule.lags[media.TrackVideo0] = 700 * time.Millisecond
	store := &cutStore{t: t, payloads: map[media.PartKey][]byte{}}
	store.runSchedule(0, schedule)
	decodable := store.listDecodableFrames()
	for to := 7 * time.Second; to < 9*time.Second; to += 100 * time.Millisecond {
		store.checkRange(schedule, decodable, 6200*time.Millisecond, to)
	}
}

func TestGenerationWithAnEarlierClockDoesNotReplaceABacklog(t *testing.T) {
	for _, audioBitrate := range []int{32_000, 0} {
		store := &cutStore{t: t, payloads: map[media.PartKey][]byte{}}
		schedule := hostSchedule{options: synthetic.Options{AudioBitrate: audioBitrate}, end: 12 * time.Second, outageStart: 2 * time.Second, outageEnd: 12 * time.Second}
		store.runSchedule(0, schedule)
		firstCount := len(store.records)
		for position, indexes := range store.listDecodableFrames() {
			schedule.firstNumbers[exportedTracks[position]] = uint64(len(indexes))
		}
		schedule.firstNumbers[media.TrackIndex], schedule.end = 1, 15*time.Second
		store.runSchedule(1, schedule)
		for _, record := range store.records[firstCount:] {
			record.Entry.CaptureTime = record.Entry.CaptureTime.Add(-7 * time.Second)
		}
		actual, _ := store.exportHostFrames(time.Time{})
		require.Equal(t, store.listDecodableFrames(), actual)
	}
}

func TestRangeFromTheStartIsAPrefixOfTheWholeFile(t *testing.T) {
	for _, frameRate := range []float64{15, 25, 30, 60} {
		store := &cutStore{t: t, payloads: map[media.PartKey][]byte{}}
		store.runSchedule(0, hostSchedule{options: synthetic.Options{FrameRate: frameRate, AudioBitrate: 32_000}, end: 4 * time.Second})
		writeFile := func(to time.Duration) []byte {
			export, err := Plan(t.Context(), store, Range{Channel: "ch0", Rendition: media.TrackVideo0, To: showStart.Add(to)})
			require.NoError(t, err)
			var file bytes.Buffer
			require.NoError(t, export.WriteFile(t.Context(), &file))
			return file.Bytes()
		}
		whole := writeFile(time.Hour)
		for to := 5 * time.Millisecond; to < 3*time.Second; to += 5 * time.Millisecond {
			require.True(t, bytes.HasPrefix(whole, writeFile(to)), "until %s at %v fps", to, frameRate)
		}
	}
}
