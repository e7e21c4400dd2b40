package gateway

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/transcoding"
	"github.com/sobel-market/livedge/internal/ingest/timeline"
	"github.com/sobel-market/livedge/internal/ingest/transcoder"
	"github.com/sobel-market/livedge/internal/media"
)

// runTranscodedPipeline starts a real transcoder at startTime. Virtual time waits for each picture that the transcoder owes.
func runTranscodedPipeline(t *testing.T, arrivals []arrival, startTime time.Duration, isUrgent bool) *pipeline {
	p, pictures := newPipeline(t), make(chan media.DerivedPicture, 1000)
	var process *transcoder.Transcoder
	var run *timeline.TranscoderRun
	p.afterPacket = func() {
		if source, hasSource := p.cutter.DescribeSource(); run == nil && hasSource && p.now.Sub(testStart) >= startTime {
			source.Bitrate = 1_500_000
			ladder := transcoding.PlanLadder(source, false)
			var err error
			process, err = transcoder.Start(ladder, func(picture media.DerivedPicture) { pictures <- picture })
			require.NoError(t, err)
			t.Cleanup(func() { process.Kill(os.ErrClosed) })
			run = p.cutter.StartTranscoder(source, process.WritePicture, ladder.ListBitrates(), isUrgent)
		}
		for run != nil && run.MeasureDelay(p.now.Add(time.Second)) > 0 {
			select {
			case picture := <-pictures:
				require.NoError(t, run.AddPicture(picture, p.now))
			case <-time.After(30 * time.Second):
				process.Kill(os.ErrDeadlineExceeded)
				t.Fatalf("no picture from the transcoder at %s: %v", p.now.Sub(testStart), process.Wait())
			}
		}
	}
	p.publishSession(arrivals)
	p.cutter.Finish(true, p.now)
	run.Stop()
	process.Close()
	require.NoError(t, process.Wait())
	for close(pictures); len(pictures) > 0; {
		require.NoError(t, run.AddPicture(<-pictures, p.now))
	}
	return p
}

// measureWorstPSNR compares the pictures of two files that have the same times, from the time from on.
func measureWorstPSNR(t *testing.T, source, derived []byte, from time.Duration) float64 {
	path := filepath.Join(t.TempDir(), "source.mp4")
	require.NoError(t, os.WriteFile(path, source, 0o600))
	filter := "settb=1/300,scale=64:36,trim=end=6.9:start=" + strconv.FormatFloat(from.Seconds()-0.005, 'f', 3, 64)
	output := runFFmpeg(t, derived, "-copyts -i pipe:0 -threads 1 -i "+path+" -an -filter_complex [0:v]"+filter+"[a];[1:v]"+filter+"[b];[a][b]psnr=stats_file=- -fps_mode passthrough -enc_time_base 1:90000 -f null -")
	worst := 100.0
	for _, match := range regexp.MustCompile(`psnr_y:([0-9.]+)`).FindAllSubmatch(output, -1) {
		psnr, _ := strconv.ParseFloat(string(match[1]), 64)
		worst = min(worst, psnr)
	}
	require.Less(t, worst, 100.0, "output of the comparison: %s", output)
	return worst
}

// The cases run in turn, because a transcoder has the lowest CPU priority and others would starve it.
func TestDerivedRenditionsHaveTheTimesKeyframesAndPicturesOfTheSource(t *testing.T) {
	const size = "-s 320x180 "
	bFrames := size + "-tune psnr -preset veryfast -x264-params b-adapt=0:bframes=3"
	for name, options := range map[string][]string{
		"no B-frames":      {size},
		"portrait":         {"-s 180x320"},
		"B-pyramid":        {bFrames},
		"open GOP":         {bFrames + ":open-gop=1"},
		"intra refresh":    {size + "-x264-params intra-refresh=1"},
		"2 fps":            {size + "-r 2 -g 4"},
		"change of size":   {size, "-s 480x270"},
		"4:2:2 in 10 bits": {size + "-pix_fmt yuv422p10le"},
	} {
		for _, isUrgent := range []bool{false, true} {
			t.Run(name+" urgent="+strconv.FormatBool(isUrgent), func(t *testing.T) {
				source := encodeClip(t, options[0])
				if len(options) > 1 {
					source = source.append(encodeClip(t, options[1]))
				}
				p := runTranscodedPipeline(t, source.arrivals, 1250*time.Millisecond, isUrgent)
				first := slices.IndexFunc(p.records, func(record *media.IndexRecord) bool { return len(record.Entry.Tracks) == 4 })
				require.Positive(t, first, "no entry has two derived tracks")
				if start := &p.records[first].Entry; !isUrgent {
					assert.True(t, start.Tracks[1].Keyframe, "the derived tracks start at a keyframe of the source")
				} else if name != "2 fps" {
					assert.False(t, start.Tracks[1].Keyframe, "the derived tracks start before the next keyframe")
				}
				untranscoded := runPipeline(t, source.arrivals)
				require.Len(t, p.records, len(untranscoded.records))
				for position, record := range p.records {
					entry, expected := &record.Entry, &untranscoded.records[position].Entry
					require.Equal(t, expected.Tracks, entry.ListHostTracks())
					require.Equal(t, []any{expected.CutDelay, expected.DiscontinuitySequence}, []any{entry.CutDelay, entry.DiscontinuitySequence})
					for _, derived := range entry.Tracks[2:] {
						own := entry.Tracks[1]
						own.Track, own.InitVersion, own.IsDerived, own.Keyframe = derived.Track, derived.InitVersion, true, own.Keyframe || position == first
						require.Equal(t, own, derived, "entry %d", position)
						require.Equal(t, derived.Present, p.payloads[media.PartKey{Track: derived.Track, Index: entry.Index}] != nil, "part %d is saved", position)
					}
				}
				sourceFile := p.packageLiveVideo(media.TrackVideo0, 0)
				sourcePictures := decodeFile(t, sourceFile)
				for _, track := range []media.Track{media.VideoTrack(1), media.VideoTrack(2)} {
					// A B-frame of the first part may depend on a later picture from the part before it, which is not encoded.
					file, from := p.packageLiveVideo(track, 0), p.records[first+1].Entry.End()+10*time.Millisecond
					listTimes := func(pictures []decodedPicture) (times []time.Duration) {
						for _, picture := range pictures {
							// The last entry has only audio and a repeated picture.
							if picture.at >= from && picture.at < p.records[len(p.records)-1].Entry.Start-10*time.Millisecond {
								times = append(times, picture.at)
							}
						}
						return times
					}
					// A part moves its first picture to its start if that is within media.TimestampTolerance.
					pictures := decodeFile(t, file)
					require.Len(t, listTimes(pictures), len(listTimes(sourcePictures)))
					require.InDeltaSlice(t, listTimes(sourcePictures), listTimes(pictures), float64(media.TimestampTolerance))
					recorded := listChecksums(decodeFile(t, p.exportRecording(track)))
					assert.Subset(t, recorded, listChecksums(pictures)[:5])
					if len(options) == 1 && track == media.VideoTrack(1) {
						assert.Greater(t, measureWorstPSNR(t, sourceFile, file, listTimes(sourcePictures)[0]), 35.0)
					}
				}
			})
		}
	}
}

func TestRecordingHasBothADerivedRenditionAndTheHostsLaterOneOnItsTrack(t *testing.T) {
	source, late := encodeClip(t, "-s 320x180 "), encodeClip(t, "-s 256x144 -t 2.5 -an")
	for _, next := range late.arrivals {
		next.TrackID, next.at, next.Timestamp = 1, next.at+3*time.Second, next.Timestamp+3000
		source.arrivals = append(source.arrivals, next)
	}
	p := runTranscodedPipeline(t, source.arrivals, 1250*time.Millisecond, true)
	derivedCount := 0
	for _, record := range p.records {
		if trackEntry, _ := record.Entry.FindTrack(media.VideoTrack(1)); trackEntry.IsDerived && p.payloads[media.PartKey{Track: trackEntry.Track, Index: record.Entry.Index}] != nil {
			derivedCount += trackEntry.FrameCount
		}
	}
	require.Greater(t, derivedCount, 30)
	recorded := decodeFile(t, p.exportRecording(media.VideoTrack(1)))
	assert.Equal(t, listChecksums(late.pictures), listChecksums(removeOthers(slices.Clone(recorded), late.pictures)))
	assert.GreaterOrEqual(t, len(recorded), len(late.pictures)+derivedCount)
}
