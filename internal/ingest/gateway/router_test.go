package gateway

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/sobel-market/livedge/client"
	"github.com/sobel-market/livedge/internal/media"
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
	width, index int
	isKeyframe   bool
}

// pictureWriter keeps the pictures of each track. It expects timestamps that start at 0.
type pictureWriter struct {
	recordingWriter
	pictures [media.TrackCount][]writtenPicture
}

func (w *pictureWriter) WriteFrame(frame client.HostFrame) error {
	index := int(frame.DecodeTime.Round(testPictureInterval) / testPictureInterval)
	w.pictures[frame.Track] = append(w.pictures[frame.Track], writtenPicture{w.widths[frame.Track], index, frame.Keyframe})
	return nil
}

func (w *pictureWriter) RecordFrame(frame client.HostFrame, config client.TrackConfig) error {
	// The slate's element is free for the pictures that are only recorded.
	config.Track, frame.Track = media.TrackSlate, media.TrackSlate
	return cmp.Or(w.Configure(config), w.WriteFrame(frame))
}

// publishRenditions returns the pictures of each rendition's track, and then those that are only recorded. Each rendition has a keyframe every 25 pictures.
func publishRenditions(t require.TestingT, renditions []testRendition) [][]writtenPicture {
	type timedPacket struct {
		packet    rtmp.Packet
		arrivesAt time.Duration
	}
	var packets []timedPacket
	for trackID, source := range renditions {
		for index := source.firstIndex; index < source.endIndex; index++ {
			timestamp := time.Duration(index) * testPictureInterval
			packet := rtmp.Packet{IsVideo: true, TrackID: uint8(trackID), Timestamp: uint32(timestamp.Milliseconds()), Data: slices.Clone(deltaUnit)}
			if (index-source.firstIndex)%25 == 0 {
				packet.Data = slices.Clone(keyframeUnit)
			}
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
	return append(slices.Clone(writer.pictures[media.TrackVideo0:][:len(renditions)]), writer.pictures[media.TrackSlate])
}

// requireContinuity checks that a track has one picture for each index, and changes its source only at keyframes.
func requireContinuity(t require.TestingT, pictures []writtenPicture) {
	for position := 1; position < len(pictures); position++ {
		previous, picture := pictures[position-1], pictures[position]
		if picture.index != previous.index+1 || picture.width != previous.width && !picture.isKeyframe {
			require.Fail(t, "the track is not continuous", "%+v follows %+v", picture, previous)
		}
	}
}

func TestLateRenditionsTakeTheirRanksAndLoseNoPicture(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		const endIndex, lastStart = 400, 150
		hasAlignedKeyframes := rapid.Bool().Draw(t, "aligned keyframes")
		widths := rapid.Permutation([]int{1280, 960, 640, 480, 320}).Draw(t, "widths")[:rapid.IntRange(2, media.MaxRenditions).Draw(t, "count")]
		renditions := []testRendition{{width: widths[0], endIndex: endIndex}}
		for _, width := range widths[1:] {
			firstIndex := rapid.IntRange(25, lastStart).Draw(t, "first index")
			if hasAlignedKeyframes {
				firstIndex -= firstIndex % 25
			}
			renditions = append(renditions, testRendition{width, firstIndex, endIndex, time.Duration(rapid.IntRange(0, 400).Draw(t, "lag")) * time.Millisecond})
		}
		tracks := publishRenditions(t, renditions)
		slices.SortFunc(widths, func(a, b int) int { return b - a })
		// Unless keyframes coincide, the tracks change one after another.
		orderedIndex := lastStart + 25 + 10
		if !hasAlignedKeyframes {
			orderedIndex += 25 * len(renditions)
		}
		written := map[[2]int]bool{}
		for rank, pictures := range tracks {
			for position, picture := range pictures {
				isDecodable := picture.isKeyframe || position > 0 && pictures[position-1].width == picture.width && pictures[position-1].index+1 == picture.index
				if !isDecodable {
					t.Fatalf("picture %+v of track %d cannot be decoded", picture, rank)
				}
				if written[[2]int{picture.width, picture.index}] = true; picture.index >= orderedIndex && (rank == len(widths) || picture.width != widths[rank]) {
					t.Fatalf("track %d has %+v, expected the widths %v", rank, picture, widths)
				}
			}
			if rank < len(widths) {
				requireContinuity(t, pictures)
				require.Equal(t, endIndex-1, pictures[len(pictures)-1].index)
			}
		}
		for _, source := range renditions {
			lostCount := 0
			for index := source.firstIndex; index < endIndex; index++ {
				if !written[[2]int{source.width, index}] {
					lostCount++
				}
			}
			maxLostCount := 0
			if len(renditions) == media.MaxRenditions {
				maxLostCount = 25 * (len(renditions) - 1) // No track is spare.
			}
			require.LessOrEqual(t, lostCount, maxLostCount, "pictures of the width %d that no track has", source.width)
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
		require.Empty(t, tracks[2], "spareTrack with lags %v", lags)
		require.Equal(t, []int{1280, 320}, []int{tracks[0][100].width, tracks[1][50].width})
	}
}

func TestTrackContinuesIfItsNextSourceStops(t *testing.T) {
	tracks := publishRenditions(t, []testRendition{{320, 0, 150, 0}, {1280, 60, 70, 300 * time.Millisecond}})
	requireContinuity(t, tracks[0])
	require.Len(t, tracks[0], 150)
}

func TestFifthRenditionBetweenKeyframesLosesNoPicture(t *testing.T) {
	knownbug.ExpectFailure(t, "LOSS-30", func(t *testing.T) {
		const endIndex, lateIndex = 200, 60
		renditions := []testRendition{{width: 1280, firstIndex: lateIndex, endIndex: endIndex}}
		for _, width := range []int{960, 640, 480, 320} {
			renditions = append(renditions, testRendition{width: width, endIndex: endIndex})
		}
		written := map[[2]int]bool{}
		for _, picture := range slices.Concat(publishRenditions(t, renditions)...) {
			written[[2]int{picture.width, picture.index}] = true
		}
		require.Equal(t, len(renditions)*endIndex-lateIndex, len(written), "pictures that some track has")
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
				packets := []rtmp.Packet{{IsVideo: true, TrackID: uint8(trackID), Data: slices.Clone(deltaUnit)}}
				if index%25 == 0 {
					packets[0].Data = slices.Clone(keyframeUnit)
				}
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
