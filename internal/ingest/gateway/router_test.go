package gateway

import (
	"cmp"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/sobel-market/livedge/client"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/media/bitstream"
	"github.com/sobel-market/livedge/internal/protocol/fmp4"
	"github.com/sobel-market/livedge/internal/protocol/rtmp"
	"github.com/sobel-market/livedge/internal/testbed/knownbug"
	"github.com/sobel-market/livedge/internal/testbed/property"
)

const testPictureInterval = 40 * time.Millisecond

// testRendition sends the pictures from firstIndex until endIndex, each lag after its timestamp.
type testRendition struct {
	width, firstIndex, endIndex int
	lag                         time.Duration
}

type writtenPicture struct {
	width, index           int
	isKeyframe, isRecorded bool
	// isDelayed is true if the picture's time is not that of its index.
	isDelayed bool
}

// encodeIndexedPicture returns a picture whose last two bytes are index.
func encodeIndexedPicture(index int, isKeyframe bool) []byte {
	header := deltaUnit[4:]
	if isKeyframe {
		header = keyframeUnit[4:]
	}
	return bitstream.AppendNALUnit(nil, append(slices.Clone(header), 0x80|byte(index>>7), 0x80|byte(index)))
}

// pictureWriter keeps the pictures of each track. It expects those of encodeIndexedPicture, and timestamps that start at 0.
type pictureWriter struct {
	recordingWriter
	pictures    [media.TrackCount][]writtenPicture
	decodeTimes [media.TrackCount]time.Duration
}

func (w *pictureWriter) addPicture(frame client.HostFrame, width int, isRecorded bool) error {
	if len(w.pictures[frame.Track]) > 0 && frame.DecodeTime <= w.decodeTimes[frame.Track] {
		return fmt.Errorf("decode time %s of track %s follows %s", frame.DecodeTime, frame.Track, w.decodeTimes[frame.Track])
	}
	index := int(frame.Data[len(frame.Data)-2]&0x7f)<<7 | int(frame.Data[len(frame.Data)-1]&0x7f)
	isDelayed := (frame.DecodeTime - time.Duration(index)*testPictureInterval).Abs() > media.TimestampTolerance
	w.pictures[frame.Track], w.decodeTimes[frame.Track] = append(w.pictures[frame.Track], writtenPicture{width, index, frame.Keyframe, isRecorded, isDelayed}), frame.DecodeTime
	return nil
}

func (w *pictureWriter) WriteFrame(frame client.HostFrame) error {
	return w.addPicture(frame, w.widths[frame.Track], false)
}

func (w *pictureWriter) RecordFrame(frame client.HostFrame, config client.TrackConfig) error {
	description, err := fmp4.Describe(config)
	return cmp.Or(err, w.addPicture(frame, description.Width, true))
}

// publishRenditions returns the pictures of each video track. Each rendition has a keyframe every 25 pictures.
func publishRenditions(t require.TestingT, renditions []testRendition) [][]writtenPicture {
	type timedPacket struct {
		packet    rtmp.Packet
		arrivesAt time.Duration
	}
	var packets []timedPacket
	for trackID, source := range renditions {
		for index := source.firstIndex; index < source.endIndex; index++ {
			timestamp := time.Duration(index) * testPictureInterval
			packet := rtmp.Packet{IsVideo: true, TrackID: uint8(trackID), Timestamp: uint32(timestamp.Milliseconds()), Data: encodeIndexedPicture(index, (index-source.firstIndex)%25 == 0)}
			if index == source.firstIndex {
				config := newConfigPacket(uint8(trackID), source.width)
				config.Timestamp = packet.Timestamp
				packets = append(packets, timedPacket{config, timestamp + source.lag})
			}
			packets = append(packets, timedPacket{packet, timestamp + source.lag})
		}
	}
	slices.SortStableFunc(packets, func(a, b timedPacket) int { return cmp.Compare(a.arrivesAt, b.arrivesAt) })
	writer := &pictureWriter{}
	converter := newRTMPStream(writer, func(Defect, error) {})
	for _, timed := range packets {
		require.NoError(t, converter.writeRTMPPacket(timed.packet, testStart.Add(timed.arrivesAt)))
	}
	require.NoError(t, converter.flush())
	for track, pictures := range writer.pictures {
		isLive := slices.ContainsFunc(pictures, func(picture writtenPicture) bool { return !picture.isRecorded })
		require.Equal(t, isLive, writer.widths[track] != 0, "track %d is declared if and only if it has live pictures", track)
	}
	return writer.pictures[media.TrackVideo0:]
}

// requireContinuity checks that a track has one live picture for each index, and changes its source only at keyframes.
func requireContinuity(t require.TestingT, pictures []writtenPicture) {
	pictures = slices.DeleteFunc(slices.Clone(pictures), func(picture writtenPicture) bool { return picture.isRecorded })
	for position := 1; position < len(pictures); position++ {
		previous, picture := pictures[position-1], pictures[position]
		if picture.index != previous.index+1 || picture.width != previous.width && !picture.isKeyframe {
			require.Fail(t, "the track is not continuous", "%+v follows %+v", picture, previous)
		}
	}
}

// requireAllPictures checks that tracks can be decoded and have each picture of renditions. It returns the number of delayed pictures.
func requireAllPictures(t require.TestingT, tracks [][]writtenPicture, renditions []testRendition) (delayedCount int) {
	written := map[[2]int]bool{}
	for rank, pictures := range tracks {
		for position, picture := range pictures {
			if !picture.isKeyframe && (position == 0 || pictures[position-1].width != picture.width || pictures[position-1].index+1 != picture.index) {
				require.Fail(t, "a picture cannot be decoded", "%+v of track %d", picture, rank)
			}
			if written[[2]int{picture.width, picture.index}] = true; picture.isDelayed {
				delayedCount++
			}
		}
	}
	for _, source := range renditions {
		for index := source.firstIndex; index < source.endIndex; index++ {
			if !written[[2]int{source.width, index}] {
				require.Fail(t, "no track has a picture", "index %d of the width %d", index, source.width)
			}
		}
	}
	return delayedCount
}

// requireRanks checks that the pictures from firstIndex on are live, and on the tracks of their ranks by width.
func requireRanks(t require.TestingT, tracks [][]writtenPicture, renditions []testRendition, firstIndex int) {
	ranked := slices.SortedFunc(slices.Values(renditions), func(a, b testRendition) int { return b.width - a.width })
	for rank, pictures := range tracks {
		for _, picture := range pictures {
			if picture.index >= firstIndex && (rank >= len(ranked) || picture.isRecorded || picture.width != ranked[rank].width) {
				require.Fail(t, "a picture is not at its rank", "track %d has %+v of %+v", rank, picture, ranked)
			}
		}
		if rank < len(ranked) {
			require.Equal(t, ranked[rank].endIndex-1, pictures[len(pictures)-1].index)
		}
	}
}

var testWidths = []int{1280, 960, 640, 480, 320}

func TestLateRenditionsTakeTheirRanksAndLoseNoPicture(t *testing.T) { checkLateRenditions(t, false) }

func TestFiveLateRenditionsAlwaysTakeTheirRanks(t *testing.T) {
	knownbug.ExpectFailure(t, "LIVE-13", func(t *testing.T) {
		require.NoError(t, flag.Set("rapid.nofailfile", "true"))
		checkLateRenditions(t, true)
	})
}

// checkLateRenditions requires the ranks of five renditions that cannot exchange tracks only if requiresAllRanks.
func checkLateRenditions(t *testing.T, requiresAllRanks bool) {
	property.Check(t, func(t *rapid.T) {
		const endIndex, lastStart, maxLag = 400, 150, 400 * time.Millisecond
		hasAlignedKeyframes := rapid.Bool().Draw(t, "aligned keyframes")
		widths := rapid.Permutation(testWidths).Draw(t, "widths")[:rapid.IntRange(2, media.MaxRenditions).Draw(t, "count")]
		renditions := []testRendition{{width: widths[0], endIndex: endIndex}}
		for _, width := range widths[1:] {
			firstIndex := rapid.IntRange(25, lastStart).Draw(t, "first index")
			if hasAlignedKeyframes {
				firstIndex -= firstIndex % 25
			}
			renditions = append(renditions, testRendition{width, firstIndex, endIndex, time.Duration(rapid.Int64Range(0, maxLag.Milliseconds()).Draw(t, "lag")) * time.Millisecond})
		}
		tracks := publishRenditions(t, renditions)
		delayedCount := requireAllPictures(t, tracks, renditions)
		if !requiresAllRanks && len(renditions) == media.MaxRenditions && (!hasAlignedKeyframes || delayedCount > 0) {
			// Five renditions exchange tracks only at coinciding keyframes, and the fifth may find its track used for as long as it lags.
			require.LessOrEqual(t, delayedCount, int(maxLag/testPictureInterval)+1)
			return
		}
		// Unless keyframes coincide, the tracks change one after another.
		orderedIndex := lastStart + 25 + 10
		if !hasAlignedKeyframes {
			orderedIndex += 25 * len(renditions)
		}
		requireRanks(t, tracks, renditions, orderedIndex)
		require.Zero(t, delayedCount)
		for _, pictures := range tracks {
			requireContinuity(t, pictures)
		}
	})
}

func TestHandoverAtAlignedKeyframesLosesNoPicture(t *testing.T) {
	for _, lags := range [][2]time.Duration{{0, 0}, {0, 300 * time.Millisecond}, {300 * time.Millisecond, 0}} {
		tracks := publishRenditions(t, []testRendition{{320, 0, 150, lags[0]}, {1280, 50, 150, lags[1]}})
		written := map[writtenPicture]bool{}
		for _, picture := range slices.Concat(tracks...) {
			written[picture] = true
		}
		require.Len(t, written, 150+100, "lags %v", lags)
		require.Empty(t, tracks[spareTrack.Rendition()], "spareTrack with lags %v", lags)
		require.Equal(t, []int{1280, 320}, []int{tracks[0][100].width, tracks[1][50].width})
	}
}

func TestLateRenditionDisplacesNoPictureAtALowFrameRate(t *testing.T) {
	const slowInterval, endIndex = 25, 600
	for lateIndex := 100; lateIndex < 200; lateIndex += 7 {
		writer := &pictureWriter{}
		converter := newRTMPStream(writer, func(Defect, error) {})
		require.NoError(t, converter.writeRTMPPacket(newConfigPacket(0, 320), testStart))
		writePacket := func(packet rtmp.Packet, index int) {
			timestamp := time.Duration(index) * testPictureInterval
			packet.IsVideo, packet.Timestamp = true, uint32(timestamp.Milliseconds())
			require.NoError(t, converter.writeRTMPPacket(packet, testStart.Add(timestamp)))
		}
		for index := range endIndex {
			if index%slowInterval == 0 {
				writePacket(rtmp.Packet{Data: encodeIndexedPicture(index, index%(4*slowInterval) == 0)}, index)
			}
			if index == lateIndex {
				writePacket(newConfigPacket(1, 1280), index)
			}
			if index >= lateIndex && (index-lateIndex)%slowInterval == 0 {
				writePacket(rtmp.Packet{TrackID: 1, Data: encodeIndexedPicture(index, (index-lateIndex)%(4*slowInterval) == 0)}, index)
			}
		}
		require.NoError(t, converter.flush())
		written := map[[2]int]bool{}
		for _, picture := range slices.Concat(writer.pictures[:]...) {
			written[[2]int{picture.width, picture.index}] = true
		}
		assert.Equal(t, endIndex/slowInterval+(endIndex-lateIndex+slowInterval-1)/slowInterval, len(written), "pictures with a start at %d", lateIndex)
		for rank, expectedWidth := range []int{1280, 320} {
			pictures := writer.pictures[media.VideoTrack(rank)]
			assert.Equal(t, expectedWidth, pictures[len(pictures)-1].width, "start at %d", lateIndex)
		}
	}
}

// publishWithPause starts renditions, of which the first pauses from index 60 until 110, and requires each picture on some track.
func publishWithPause(t *testing.T, renditions []testRendition) *pictureWriter {
	writer, sentCount := &pictureWriter{}, 0
	converter := newRTMPStream(writer, func(Defect, error) {})
	for index := range 200 {
		var packets []rtmp.Packet
		for trackID, source := range renditions {
			if index == source.firstIndex {
				packets = append(packets, newConfigPacket(uint8(trackID), source.width))
			}
			if index >= source.firstIndex && (trackID > 0 || index < 60 || index >= 110) {
				packets = append(packets, rtmp.Packet{IsVideo: true, TrackID: uint8(trackID), Data: encodeIndexedPicture(index, (index-source.firstIndex)%25 == 0)})
				sentCount++
			}
		}
		for _, packet := range packets {
			timestamp := time.Duration(index) * testPictureInterval
			packet.Timestamp = uint32(timestamp.Milliseconds())
			require.NoError(t, converter.writeRTMPPacket(packet, testStart.Add(timestamp)))
		}
	}
	require.NoError(t, converter.flush())
	written := map[[2]int]bool{}
	for _, picture := range slices.Concat(writer.pictures[:]...) {
		written[[2]int{picture.width, picture.index}] = true
	}
	require.Equal(t, sentCount, len(written), "pictures that some track has, of %+v", renditions)
	return writer
}

func TestRenditionThatPausesWhileALargerOneStartsLosesNoPicture(t *testing.T) {
	writer := publishWithPause(t, listLateRenditions([]int{320, 1280}, 1, 90, 0))
	require.Equal(t, writtenPicture{width: 320, index: 50, isKeyframe: true, isRecorded: true}, writer.pictures[spareTrack][0])
	for lateIndex := 60; lateIndex < 110; lateIndex += 3 {
		for _, widths := range [][]int{{960, 640, 480, 320, 1280}, {480, 960, 640, 320, 1280}} {
			publishWithPause(t, listLateRenditions(widths, 1, lateIndex, 0))
		}
	}
}

func TestTrackContinuesIfItsNextSourceStops(t *testing.T) {
	tracks := publishRenditions(t, []testRendition{{320, 0, 150, 0}, {1280, 60, 70, 300 * time.Millisecond}})
	requireContinuity(t, tracks[0])
	require.Len(t, tracks[0], 150)
}

// listLateRenditions returns five renditions. The last lateCount of widths start at lateIndex, and are lag late.
func listLateRenditions(widths []int, lateCount, lateIndex int, lag time.Duration) (renditions []testRendition) {
	for position, width := range widths {
		if renditions = append(renditions, testRendition{width: width, endIndex: 200}); position >= len(widths)-lateCount {
			renditions[position].firstIndex, renditions[position].lag = lateIndex, lag
		}
	}
	return renditions
}

func TestFifthRenditionBetweenKeyframesLosesNoPicture(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		lateIndex := rapid.IntRange(25, 75).Draw(t, "late index")
		renditions := listLateRenditions(rapid.Permutation(testWidths).Draw(t, "widths"), rapid.IntRange(1, 4).Draw(t, "late count"), lateIndex, 0)
		renditions = rapid.Permutation(renditions).Draw(t, "order of packets")
		tracks := publishRenditions(t, renditions)
		require.Zero(t, requireAllPictures(t, tracks, renditions))
		requireRanks(t, tracks, renditions, lateIndex+2*25)
	})
}

func TestFifthRenditionThatLagsIsRecordedAndViewersKeepOrderedRenditions(t *testing.T) {
	renditions := listLateRenditions([]int{960, 640, 480, 320, 1280}, 1, 60, 300*time.Millisecond)
	tracks := publishRenditions(t, renditions)
	require.Zero(t, requireAllPictures(t, tracks, renditions))
	requireRanks(t, tracks[:4], renditions[:4], 0)
	require.False(t, slices.ContainsFunc(tracks[4], func(picture writtenPicture) bool { return !picture.isRecorded }))
}

func TestFifthRenditionThatLagsBetweenKeyframesBecomesLive(t *testing.T) {
	knownbug.ExpectFailure(t, "LIVE-13", func(t *testing.T) {
		renditions := listLateRenditions([]int{960, 640, 480, 320, 1280}, 1, 60, 300*time.Millisecond)
		requireRanks(t, publishRenditions(t, renditions), renditions, 190)
	})
}

func TestFifthRenditionThatStartsDuringAHandoverKeepsItsTimes(t *testing.T) {
	knownbug.ExpectFailure(t, "WRONG-38", func(t *testing.T) {
		renditions := []testRendition{{960, 0, 200, 0}, {640, 0, 200, 0}, {480, 0, 200, 0}, {1280, 40, 200, 0}, {320, 60, 200, 300 * time.Millisecond}}
		require.Zero(t, requireAllPictures(t, publishRenditions(t, renditions), renditions), "delayed pictures")
	})
}

func TestRenditionsThatChangeSizeTakeTheirNewRanks(t *testing.T) {
	const changeIndex, endIndex = 50, 100
	for name, test := range map[string]struct{ before, after, expected []int }{
		"two exchange their sizes":        {[]int{1280, 640, 320}, []int{320, 640, 1280}, []int{1280, 640, 320}},
		"all shrink, the largest first":   {[]int{1280, 960, 640}, []int{480, 320, 160}, []int{480, 320, 160}},
		"the largest falls to the lowest": {[]int{1280, 640, 320}, []int{320, 640, 320}, []int{640, 320, 320}},
	} {
		writer := &pictureWriter{}
		converter := newRTMPStream(writer, func(Defect, error) {})
		for trackID, width := range test.before {
			require.NoError(t, converter.writeRTMPPacket(newConfigPacket(uint8(trackID), width), testStart))
		}
		for index := range endIndex {
			timestamp := time.Duration(index) * testPictureInterval
			for trackID, width := range test.after {
				packets := []rtmp.Packet{{IsVideo: true, TrackID: uint8(trackID), Data: encodeIndexedPicture(index, index%25 == 0)}}
				if index == changeIndex {
					packets = slices.Insert(packets, 0, newConfigPacket(uint8(trackID), width))
				}
				for _, packet := range packets {
					packet.Timestamp = uint32(timestamp.Milliseconds())
					require.NoError(t, converter.writeRTMPPacket(packet, testStart.Add(timestamp)))
				}
			}
		}
		require.NoError(t, converter.flush())
		for rank, expectedWidth := range test.expected {
			pictures := writer.pictures[media.VideoTrack(rank)]
			requireContinuity(t, pictures)
			require.Len(t, pictures, endIndex, name)
			require.Equal(t, []int{test.before[rank], expectedWidth}, []int{pictures[changeIndex-1].width, pictures[changeIndex].width}, name)
		}
	}
}
