package gateway

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	mp4 "github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/testbed/knownbug"
)

const (
	audioFrameDuration = 1024 * time.Second / 48000
	withBFrames        = "-x264-params bframes=3:b-adapt=0"
)

var timestampDefect = []Defect{DefectTimestamp}

func isFrame(a arrival) bool { return !a.IsConfig }

func delayArrivals(matches func(arrival) bool, from, lag time.Duration) rewrite {
	return modify(matches, func(_ int, a *arrival) {
		if a.at >= from {
			a.at += lag
		}
	})
}

// shiftTimestamps adds shift to the timestamps of the packets that arrive from from until end.
func shiftTimestamps(matches func(arrival) bool, from, end, shift time.Duration) rewrite {
	return modify(matches, func(_ int, a *arrival) {
		if a.at >= from && a.at < end {
			a.Timestamp += uint32(shift.Milliseconds())
		}
	})
}

// bunchAudio delivers count audio frames at once, each with the timestamp of the one at position stamped, or with its own if that is negative.
func bunchAudio(count, stamped int) rewrite {
	return modify(arrival.isAudioFrame, func(index int, a *arrival) {
		burstStart := 979*time.Millisecond + time.Duration(index/count*count)*audioFrameDuration
		if a.at = burstStart + time.Duration(count-1)*audioFrameDuration; stamped >= 0 {
			a.Timestamp = uint32((burstStart + time.Duration(stamped)*audioFrameDuration).Milliseconds())
		}
	})
}

var sendPresentationTimes = modify(arrival.isVideoFrame, func(_ int, a *arrival) {
	a.Timestamp, a.CompositionOffset = a.Timestamp+uint32(a.CompositionOffset), 0
})

func TestOrdinaryHostsGetNoAddedDelay(t *testing.T) {
	t.Parallel()
	checkStatus := func(t *testing.T, result *pipeline, _ *clip) {
		require.Len(t, result.status, 2)
		for _, track := range result.status {
			assert.Zero(t, track.LagMilliseconds)
			assert.Empty(t, track.Warnings)
		}
	}
	runCases(t, map[string]pipelineCase{
		// The cut follows the frame before it, so it precedes the end of the part.
		"30 fps":   {check: checkStatus, expectation: expectation{maxDelay: time.Millisecond}},
		"B-frames": {options: withBFrames, check: checkStatus, expectation: expectation{maxDelay: time.Millisecond}},
		"60 fps":   {options: "-vf minterpolate=fps=60:mi_mode=blend -g 120 -ar 44100", check: checkStatus, expectation: expectation{maxDelay: time.Millisecond}},
		"long keyframe interval": {options: "-g 250", check: func(t *testing.T, result *pipeline, _ *clip) {
			require.Len(t, result.status[1].Warnings, 1)
			assert.Contains(t, result.status[1].Warnings[0], "set it to 1 or 2 s")
		}},
	})
}

func TestConstantLagBecomesDelay(t *testing.T) {
	t.Parallel()
	cases := map[string]pipelineCase{}
	for position, matches := range []func(arrival) bool{arrival.isAudioFrame, arrival.isVideoFrame} {
		name := []string{"audio", "video"}[position]
		for _, lag := range []time.Duration{300 * time.Millisecond, 900 * time.Millisecond, 2800 * time.Millisecond} {
			cases[fmt.Sprint(name, " ", lag)] = pipelineCase{
				rewrites: []rewrite{delayArrivals(matches, 0, lag)}, expectation: expectation{maxDelay: lag + 40*time.Millisecond},
				check: func(t *testing.T, result *pipeline, _ *clip) {
					assert.InDelta(t, lag.Milliseconds(), result.status[position].LagMilliseconds, 50)
					assert.Len(t, result.status[position].Warnings, 1)
					assert.Zero(t, result.status[1-position].LagMilliseconds)
				},
			}
		}
		cases[name+" starts to lag"] = pipelineCase{
			rewrites:    []rewrite{delayArrivals(matches, 3*time.Second, 800*time.Millisecond)},
			expectation: expectation{maxDelay: 850 * time.Millisecond, isLiveIncomplete: true},
		}
		cases[name+" in batches of 1 s"] = pipelineCase{
			rewrites: []rewrite{modify(matches, func(_ int, a *arrival) {
				a.at = (a.at + 30*time.Millisecond).Truncate(time.Second) + 970*time.Millisecond
			})},
			expectation: expectation{maxDelay: time.Second},
		}
	}
	cases["B-frames and audio bursts"] = pipelineCase{
		options: withBFrames, rewrites: []rewrite{delayArrivals(arrival.isVideoFrame, 0, 1500*time.Millisecond), bunchAudio(6, 5)},
		expectation: expectation{maxDelay: 1550 * time.Millisecond, defects: timestampDefect, maxMisalignment: 50 * time.Millisecond},
	}
	runCases(t, cases)
}

func TestAudioBurstsLoseNoFrame(t *testing.T) {
	t.Parallel()
	cases := map[string]pipelineCase{}
	for _, count := range []int{2, 3, 6, 12, 24} {
		for _, stamped := range []int{-1, 0, count - 1} {
			// The clip has 283 frames, and a last burst with fewer would be stamped too late.
			test := pipelineCase{
				rewrites:    []rewrite{dropArrivals(func(index int, a arrival) bool { return a.isAudioFrame() && index >= 264 }), bunchAudio(count, stamped)},
				expectation: expectation{maxDelay: time.Duration(count)*audioFrameDuration + 700*time.Millisecond},
				check: func(t *testing.T, result *pipeline, source *clip) {
					source.arrivals = applyRewrites(source.arrivals, dropArrivals(func(index int, a arrival) bool { return a.isAudioFrame() && index >= 264 }))
					for _, record := range result.records[8:24] {
						assert.LessOrEqual(t, record.Entry.CutDelay-assumedEncoderDelay, time.Duration(count+1)*audioFrameDuration)
					}
				},
			}
			if stamped >= 0 {
				test.defects = timestampDefect
			}
			cases[fmt.Sprintf("%d frames stamped as %d", count, stamped)] = test
		}
	}
	cases["after a first burst of all tracks"] = pipelineCase{
		rewrites:    []rewrite{bunchAudio(6, 5), modify(isFrame, func(_ int, a *arrival) { a.at = max(a.at, 1400*time.Millisecond+a.at/1000) })},
		expectation: expectation{maxDelay: 150 * time.Millisecond, defects: timestampDefect},
	}
	cases["jitter"] = pipelineCase{
		rewrites: []rewrite{modify(arrival.isAudioFrame, func(index int, a *arrival) {
			jitter := rand.New(rand.NewPCG(uint64(index/3), 0)).Int64N(40)
			a.at = time.Duration(index/3*3+2)*audioFrameDuration + time.Duration(979+jitter)*time.Millisecond
			a.Timestamp = uint32(a.at.Milliseconds())
		})},
		expectation: expectation{maxDelay: 100 * time.Millisecond, maxMisalignment: 50 * time.Millisecond, defects: timestampDefect},
	}
	runCases(t, cases)
}

func TestTimestampsThatStepLoseNoFrame(t *testing.T) {
	t.Parallel()
	const from, forever = 3510 * time.Millisecond, time.Hour
	// Decode times trail presentation times by the depth of the reordering.
	reordered := expectation{defects: timestampDefect, maxDelay: 250 * time.Millisecond}
	cases := map[string]pipelineCase{
		"presentation times":              {options: withBFrames + ":b-pyramid=none", rewrites: []rewrite{sendPresentationTimes}, expectation: reordered},
		"presentation times with pyramid": {options: withBFrames, rewrites: []rewrite{sendPresentationTimes}, expectation: reordered},
		"presentation times at 10 fps": {
			options: "-r 10 -g 10 -x264-params bframes=2:b-adapt=0", rewrites: []rewrite{sendPresentationTimes},
			expectation: expectation{defects: timestampDefect, maxDelay: 600 * time.Millisecond},
		},
		"every second back": {expectation: expectation{defects: timestampDefect}, rewrites: []rewrite{modify(isFrame, func(_ int, a *arrival) {
			a.Timestamp -= 120 * uint32(a.at/time.Second-1+a.at%time.Second/(time.Second/2))
		})}},
		"video bursts with one timestamp": {
			rewrites: []rewrite{modify(arrival.isVideoFrame, func(index int, a *arrival) {
				a.at = time.Second + time.Duration(index/4*4+3)*time.Second/30
				a.Timestamp = uint32(a.at.Milliseconds())
			})},
			expectation: expectation{defects: timestampDefect, maxDelay: 150 * time.Millisecond, maxMisalignment: 110 * time.Millisecond},
		},
		"back while video lags": {
			rewrites:    []rewrite{shiftTimestamps(isFrame, from, forever, -2*time.Second), delayArrivals(arrival.isVideoFrame, 0, 800*time.Millisecond)},
			expectation: expectation{defects: timestampDefect, maxDelay: 850 * time.Millisecond},
		},
		"back within a backlog": {
			rewrites: []rewrite{shiftTimestamps(isFrame, from, forever, -120*time.Millisecond), modify(isFrame, func(_ int, a *arrival) {
				if a.at > 3*time.Second {
					a.at = max(a.at, 4200*time.Millisecond)
				}
			})},
			expectation: expectation{defects: timestampDefect, maxDelay: 1200 * time.Millisecond},
		},
		"back in audio bursts": {
			rewrites:    []rewrite{bunchAudio(6, 5), shiftTimestamps(isFrame, from, forever, -500*time.Millisecond)},
			expectation: expectation{defects: timestampDefect, maxDelay: 150 * time.Millisecond},
		},
		"back in presentation times": {
			options: withBFrames, rewrites: []rewrite{sendPresentationTimes, shiftTimestamps(isFrame, 3990*time.Millisecond, forever, -3*time.Second)},
			// The distance to the next presentation time is unknown, so the step becomes a short gap.
			expectation: expectation{defects: timestampDefect, maxDelay: reordered.maxDelay, silentCount: 5, maxMisalignment: 110 * time.Millisecond},
		},
		"separate clocks": {rewrites: []rewrite{shiftTimestamps(arrival.isVideoFrame, 0, forever, 480*time.Hour)}},
	}
	for name, matches := range map[string]func(arrival) bool{"both": isFrame, "audio": arrival.isAudioFrame, "video": arrival.isVideoFrame} {
		for _, shift := range []time.Duration{-3 * time.Second, -500 * time.Millisecond, -120 * time.Millisecond, -50 * time.Millisecond, time.Hour} {
			cases[fmt.Sprint(name, " by ", shift)] = pipelineCase{
				rewrites: []rewrite{shiftTimestamps(matches, from, forever, shift)}, expectation: expectation{defects: timestampDefect},
			}
		}
		for _, shift := range []time.Duration{-3 * time.Second, -120 * time.Millisecond, time.Hour} {
			cases[fmt.Sprint(name, " once by ", shift)] = pipelineCase{
				rewrites: []rewrite{shiftTimestamps(matches, from, from+34*time.Millisecond, shift)}, expectation: expectation{defects: timestampDefect},
			}
		}
	}
	runCases(t, cases)
}

func TestLowFrameRatesGetNoSlate(t *testing.T) {
	t.Parallel()
	checkPresent := func(t *testing.T, result *pipeline, _ *clip) {
		first := slices.IndexFunc(result.records, func(record *media.IndexRecord) bool { return record.Entry.Tracks[len(record.Entry.Tracks)-1].Present })
		for _, record := range result.records[first : len(result.records)-1] {
			assert.True(t, record.Entry.Tracks[len(record.Entry.Tracks)-1].Present, "entry %d", record.Entry.Index)
		}
	}
	cases := map[string]pipelineCase{
		"30 then 2 fps": {
			options: "-vf select=not(between(t\\,2\\,4))+not(mod(n\\,15)) -fps_mode passthrough -g 250", check: checkPresent,
			expectation: expectation{maxDelay: 250 * time.Millisecond},
		},
		// Reordered pictures cannot be repeated, so only the recording is complete.
		"B-frames": {options: "-r 3 " + withBFrames, expectation: expectation{maxDelay: time.Second, isLiveIncomplete: true}},
		"order counts": {options: "-r 2 -x264-params bframes=1:b-adapt=1:b-bias=-90:rc-lookahead=2", check: checkPresent, expectation: expectation{maxDelay: 100 * time.Millisecond},
			rewrites: []rewrite{sendPresentationTimes, modify(arrival.isVideoFrame, func(_ int, a *arrival) { a.at = time.Duration(a.Timestamp) * time.Millisecond })}},
	}
	for _, rate := range []string{"0.4", "1", "2", "4", "5"} {
		options := "-vf fps=" + rate + " -g 4"
		cases[rate+" fps"] = pipelineCase{options: options, check: checkPresent, expectation: expectation{maxDelay: 100 * time.Millisecond}}
		cases[rate+" fps without audio"] = pipelineCase{options: options + " -an", check: checkPresent, expectation: expectation{maxDelay: 350 * time.Millisecond}}
	}
	for _, options := range []string{"", "-an"} {
		// ffmpeg probes a slow source for 5 s, and then sends those at once.
		cases["2 fps after a burst "+options] = pipelineCase{
			options: "-vf fps=2 -g 4 " + options, rewrites: []rewrite{modify(isFrame, func(_ int, a *arrival) { a.at = max(a.at, 6*time.Second) })},
			check: func(t *testing.T, result *pipeline, source *clip) {
				checkPresent(t, result, source)
				assert.WithinDuration(t, testStart.Add(time.Second-assumedEncoderDelay), result.records[0].Entry.CaptureTime, 50*time.Millisecond)
			},
			expectation: expectation{maxDelay: 5 * time.Second},
		}
	}
	// Nothing shows that the first picture is complete until the second one arrives.
	cases["0.4 fps without audio"] = pipelineCase{options: "-vf fps=0.4 -an", check: checkPresent, expectation: expectation{maxDelay: 2500 * time.Millisecond}}
	runCases(t, cases)
}

func TestEachRenditionHasItsOwnLagAndRepairs(t *testing.T) {
	t.Parallel()
	top, lower := encodeClip(t, ""), encodeClip(t, "-an -s 64x48")
	result := runPipeline(t, slices.Concat(
		applyRewrites(lower.arrivals, delimitUnits(arrival.isVideoFrame, longStartCode), modify(func(arrival) bool { return true }, func(_ int, a *arrival) { a.TrackID = 1 })),
		applyRewrites(top.arrivals, delayArrivals(arrival.isVideoFrame, 0, time.Second)),
	))
	result.requireClip(top, expectation{maxDelay: 1040 * time.Millisecond, defects: []Defect{DefectFraming}})
	live := removeOthers(decodeFile(t, result.packageLiveVideo(media.VideoTrack(1), 0)), lower.pictures)
	assert.Equal(t, listChecksums(lower.pictures), slices.Compact(listChecksums(live)))
}

func TestAudioFormatChangeInABacklogIsRecorded(t *testing.T) {
	t.Parallel()
	source := encodeClip(t, "").append(encodeClip(t, "-vf negate -ar 44100 -ac 2"))
	result := runPipeline(t, applyRewrites(source.arrivals, modify(func(a arrival) bool { return a.at > 4*time.Second }, func(_ int, a *arrival) {
		a.at = max(a.at, 11*time.Second)
	})))
	file := result.exportRecording(media.TrackVideo0)
	assert.Equal(t, listChecksums(source.pictures), listChecksums(removeOthers(decodeFile(t, file), source.pictures)))
	shifts := result.requireAudio(file, source, expectation{silentCount: 6})
	assert.Less(t, slices.Max(shifts)-slices.Min(shifts), 100*time.Millisecond)
}

func TestBacklogOfAPublisherThatRestartsInAnOutageIsRecorded(t *testing.T) {
	t.Parallel()
	const restartTime, connectTime = 6100 * time.Millisecond, 10700 * time.Millisecond
	for _, options := range []string{"-vf negate", "-vf negate -s 64x48 -ar 44100 " + withBFrames} {
		first, second := encodeClip(t, ""), encodeClip(t, options)
		result := runPipeline(t, first.arrivals, applyRewrites(second.arrivals, modify(func(arrival) bool { return true }, func(_ int, a *arrival) {
			a.at += restartTime
			a.uplinkDelay = max(connectTime-a.at, 0)
		})))
		file, source := result.exportRecording(media.TrackVideo0), first.append(second)
		assert.Equal(t, listChecksums(source.pictures), listChecksums(removeOthers(decodeFile(t, file), source.pictures)), options)
		shifts := result.requireAudio(file, source, expectation{silentCount: 8})
		assert.Less(t, slices.Max(shifts)-slices.Min(shifts), 100*time.Millisecond, options)
	}
}

func TestSessionAfterOneThatEndsInABacklogIsRecorded(t *testing.T) {
	t.Parallel()
	const outageStart, outageEnd = 4 * time.Second, 9 * time.Second
	first, second := encodeClip(t, ""), encodeClip(t, "-vf negate")
	result := runPipeline(t,
		applyRewrites(first.arrivals, modify(func(a arrival) bool { return a.at > outageStart }, func(_ int, a *arrival) { a.uplinkDelay = outageEnd - a.at })),
		applyRewrites(second.arrivals, delayArrivals(func(arrival) bool { return true }, 0, outageEnd)))
	pictures := slices.Concat(first.pictures, second.pictures)
	assert.Equal(t, listChecksums(pictures), listChecksums(removeOthers(decodeFile(t, result.exportRecording(media.TrackVideo0)), pictures)))
}

func TestRecordingHasOneSampleRate(t *testing.T) {
	knownbug.ExpectFailure(t, "LIVE-9", func(t *testing.T) {
		source := encodeClip(t, "").append(encodeClip(t, "-vf negate -ar 44100 -ac 2"))
		var parts mp4.Parts
		require.NoError(t, parts.Unmarshal(runPipeline(t, source.arrivals).exportRecording(media.TrackAudio)))
		samples := parts[len(parts)-1].Tracks[0].Samples
		assert.EqualValues(t, media.AudioFrameSamples, samples[0].Duration, "Chromium stops at a frame with another rate than its track's")
	})
}
