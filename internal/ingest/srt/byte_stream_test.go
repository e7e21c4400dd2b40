package srt

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/asticode/go-astits"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/ingest/source"
	"github.com/sobel-market/livedge/internal/media"
)

const pictureTicks, audioFrameTicks = 3000, 1920

// The ways in which a multiplexer divides a track into PES packets.
const (
	layoutFramePerPES = iota
	layoutSeveralFrames
	layoutLimitedSize
	layoutRandomBoundaries
	layoutCount
)

// rawMultiplexer writes PES packets with any boundaries and lengths.
type rawMultiplexer struct {
	random   *rand.Rand
	output   []byte
	counters map[uint16]byte
}

type testPES struct {
	isAudio, hasTimestamp bool
	// ticks is that of the first frame that starts in data, or else of the frame that data continues.
	ticks int64
	data  []byte
}

func (m *rawMultiplexer) divideTrack(frames []testFrame, layout int) (packets []testPES) {
	var data []byte
	var starts []int
	for _, frame := range frames {
		starts, data = append(starts, len(data)), append(data, frame.data...)
	}
	starts = append(starts, len(data))
	sizeLimit := 500 + m.random.IntN(3000)
	for position := 0; position < len(data); {
		next, _ := slices.BinarySearch(starts, position)
		following, _ := slices.BinarySearch(starts, position+1)
		end := [...]int{
			starts[following], starts[min(following+m.random.IntN(4), len(frames))],
			min(starts[following], position+sizeLimit), min(position+1+m.random.IntN(2*sizeLimit), len(data)),
		}[layout]
		added := testPES{isAudio: !frames[0].isVideo, hasTimestamp: starts[next] < end, ticks: frames[following-1].ticks, data: data[position:end]}
		if added.hasTimestamp {
			added.ticks = frames[next].ticks
		}
		packets, position = append(packets, added), end
	}
	return packets
}

// writePES states the length modulo 2^16 if statesLength is true.
func (m *rawMultiplexer) writePES(pid uint16, pes testPES, statesLength bool) {
	data := []byte{0, 0, 1, 0xe0, 0, 0, 0x80, 0, 0}
	if pes.isAudio {
		data[3] = 0xc0
	}
	if pes.hasTimestamp {
		data[7], data[8] = 0x80, timestampSize
		data = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(append(data, 0x21), uint16(pes.ticks>>14)|1), uint16(pes.ticks<<1)|1)
	}
	if data = append(data, pes.data...); statesLength {
		binary.BigEndian.PutUint16(data[4:], uint16(len(data)-pesPrefixSize))
	}
	flags := uint16(0x4000)
	for payload := range slices.Chunk(data, packetSize-4) {
		packet := append(binary.BigEndian.AppendUint16([]byte{syncByte}, flags|pid), 0x10|m.counters[pid]%counterPeriod)
		if stuffingSize := packetSize - 4 - len(payload); stuffingSize > 0 {
			packet[3] |= 0x20
			packet = append(packet, append([]byte{byte(stuffingSize - 1), 0}, bytes.Repeat([]byte{0xff}, stuffingSize)...)[:stuffingSize]...)
		}
		m.output, flags, m.counters[pid] = append(append(m.output, packet...), payload...), 0, m.counters[pid]+1
	}
}

func (m *rawMultiplexer) writeTables(t *testing.T, streams ...astits.PMTElementaryStream) {
	var tables bytes.Buffer
	muxer := astits.NewMuxer(t.Context(), &tables)
	for _, stream := range streams {
		require.NoError(t, muxer.AddElementaryStream(stream))
	}
	muxer.SetPCRPID(streams[0].ElementaryPID)
	_, err := muxer.WriteTables()
	require.NoError(t, err)
	for packet := range slices.Chunk(tables.Bytes(), packetSize) {
		header, _ := parsePacket(packet)
		packet[3], m.counters[header.pid] = packet[3]&0xf0|m.counters[header.pid]%counterPeriod, m.counters[header.pid]+1
	}
	m.output = append(m.output, tables.Bytes()...)
}

// writeRandomStream multiplexes three programs in turn, each with its own PIDs, and returns their frames.
func (m *rawMultiplexer) writeRandomStream(t *testing.T) (frames []testFrame) {
	const picturesPerProgram, audioFramesPerProgram = 16, 25
	layouts, statesLength := [2]int{m.random.IntN(layoutCount), m.random.IntN(layoutCount)}, m.random.IntN(2) == 0
	statesLength = statesLength || layouts[0] >= layoutLimitedSize
	for program := range 3 {
		pids := [][2]uint16{{videoPID, audioPID}, {audioPID, videoPID}, {300, 301}}[m.random.IntN(3)]
		m.writeTables(t, astits.PMTElementaryStream{ElementaryPID: pids[0], StreamType: astits.StreamTypeH264Video}, astits.PMTElementaryStream{ElementaryPID: pids[1], StreamType: astits.StreamTypeAACAudio})
		var pictures, audio []testFrame
		for index := range picturesPerProgram {
			number, size := program*picturesPerProgram+index, 20+m.random.IntN(6000)
			if index%8 == 0 {
				size += m.random.IntN(150_000)
			}
			pictures = append(pictures, testFrame{isVideo: true, ticks: int64(number) * pictureTicks, data: encodePicture(number, size)})
		}
		for index := range audioFramesPerProgram {
			number := program*audioFramesPerProgram + index
			audio = append(audio, testFrame{ticks: int64(number) * audioFrameTicks, data: encodeAudioFrame(number, m.random.IntN(600))})
		}
		videoPackets := m.divideTrack(pictures, layouts[0])
		if last := &videoPackets[len(videoPackets)-1]; (pesHeaderSize+timestampSize+len(last.data))%(packetSize-4) == 0 {
			// A last picture that fills its packet looks like one that a relay has cut off.
			last.data, pictures[picturesPerProgram-1].data = append(last.data, 0x80), append(pictures[picturesPerProgram-1].data, 0x80)
		}
		packets := slices.Concat(videoPackets, m.divideTrack(audio, layouts[1]))
		slices.SortStableFunc(packets, func(a, b testPES) int { return int(a.ticks - b.ticks) })
		for _, pes := range packets {
			if pes.isAudio {
				m.writePES(pids[1], pes, true)
			} else {
				m.writePES(pids[0], pes, statesLength)
			}
		}
		frames = slices.Concat(frames, pictures, audio)
	}
	return frames
}

// checkSubset requires each packet to be one of frames, at its time, in order and once.
func checkSubset(t *testing.T, frames []testFrame, packets []source.Packet) {
	lastPositions := map[bool]int{true: -1, false: -1}
	for _, packet := range packets {
		position := slices.IndexFunc(frames, func(frame testFrame) bool { return bytes.Equal(frame.data, packet.Data) })
		require.Greater(t, position, lastPositions[packet.IsVideo], "a frame of %d bytes is damaged or repeated: %.11x, after %d", len(packet.Data), packet.Data, lastPositions[packet.IsVideo])
		require.Equal(t, frames[position].isVideo, packet.IsVideo)
		require.Zero(t, packet.TrackID)
		require.InDelta(t, media.TicksToDuration(frames[position].ticks+1<<timestampBits, media.VideoTimescale), packet.DecodeTime, float64(10*time.Microsecond), "frame %d", position)
		lastPositions[packet.IsVideo] = position
	}
}

func TestFramesDoNotDependOnPESBoundariesAndNoLossDamagesOne(t *testing.T) {
	// In these, the first PES of a program ends inside a picture, and over maxInterleavedAudio follows it.
	seeds := []uint64{1104, 2521, 3328, 3949}
	// In these, a PES ends after the first byte of a picture that has no timestamp.
	seeds = append(seeds, 4853, 8466, 8772)
	// In these, only the program map is lost that gives the video's PID to the audio.
	seeds = append(seeds, 26720, 27679)
	for seed := range uint64(300) {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			multiplexer := &rawMultiplexer{random: random, counters: map[uint16]byte{}}
			frames := multiplexer.writeRandomStream(t)
			var stream []byte
			gapSize := packetStrides[random.IntN(len(packetStrides))] - packetSize
			for packet := range slices.Chunk(multiplexer.output, packetSize) {
				stream = append(append(stream, packet...), make([]byte, gapSize)...)
			}
			datagrams := slices.Collect(slices.Chunk(stream, []int{7 * (packetSize + gapSize), 1456, packetSize + gapSize}[random.IntN(3)]))
			packets, malformedCount, err := demultiplexDatagrams(datagrams)
			require.Equal(t, io.EOF, err)
			checkSubset(t, frames, packets)
			for position, frame := range frames {
				require.True(t, slices.ContainsFunc(packets, func(packet source.Packet) bool { return bytes.Equal(frame.data, packet.Data) }), "frame %d is missing", position)
			}
			require.Zero(t, malformedCount)

			var damaged storedDatagrams
			for len(datagrams) > 0 {
				count := min(2+random.IntN(100), len(datagrams))
				damaged, datagrams = append(damaged, datagrams[:count]...), datagrams[count:]
				if random.IntN(2) == 0 {
					damaged = append(damaged, []byte{})
				}
				// SRT cannot detect the loss of the last datagram.
				count = min([]int{1, 2, 16, random.IntN(40)}[random.IntN(4)], max(len(datagrams)-1, 0))
				damaged, datagrams = append(damaged, make(storedDatagrams, count)...), datagrams[count:]
			}
			packets, _, _ = demultiplexDatagrams(damaged)
			checkSubset(t, frames, packets)
		})
	}
}

func TestPicturesKeepTheirTimesWhereverAPESEndsInAStartCode(t *testing.T) {
	const pictureCount, pictureSize = 8, 400
	var data []byte
	starts := []int{0}
	for number := range pictureCount {
		data = slices.Concat(data, []byte{0}, encodePicture(number, pictureSize))
		starts = append(starts, len(data))
	}
	for name, test := range map[string]struct {
		// Each PES has the timestamp of one of pictureNumbers, and ends at one of ends.
		pictureNumbers []int
		ends           func(distance int) []int
		distances      []int
	}{
		"arbitrary boundaries": {[]int{0, 1, 2, 4, 6}, func(distance int) []int {
			return []int{starts[0] + 100, starts[1] + 100, starts[3] + distance, starts[5] + distance, len(data)}
		}, []int{1, 2, 3, 4, 5, 6}},
		"boundaries at three-byte start codes": {[]int{0, 1, 2, 4, 7}, func(distance int) []int {
			return []int{starts[1] + distance, starts[2] + distance, starts[4] + distance, starts[7] + distance, len(data)}
		}, []int{0, 1}},
	} {
		for _, distance := range test.distances {
			t.Run(fmt.Sprint(name, " ", distance), func(t *testing.T) {
				multiplexer, start := &rawMultiplexer{counters: map[uint16]byte{}}, 0
				multiplexer.writeTables(t, astits.PMTElementaryStream{ElementaryPID: videoPID, StreamType: astits.StreamTypeH264Video})
				for index, end := range test.ends(distance) {
					multiplexer.writePES(videoPID, testPES{hasTimestamp: true, ticks: int64(test.pictureNumbers[index]) * pictureTicks, data: data[start:end]}, true)
					start = end
				}
				packets, _, _ := demultiplex(multiplexer.output)
				require.Len(t, packets, pictureCount)
				for number, packet := range packets {
					expected := media.TicksToDuration(int64(number)*pictureTicks+1<<timestampBits, media.VideoTimescale)
					require.InDelta(t, expected, packet.DecodeTime, float64(10*time.Microsecond), "picture %d", number)
				}
			})
		}
	}
}

func TestLossOfWholePicturesIsReportedAndKeepsThePreviousOne(t *testing.T) {
	multiplexer := &rawMultiplexer{counters: map[uint16]byte{}}
	multiplexer.writeTables(t, astits.PMTElementaryStream{ElementaryPID: videoPID, StreamType: astits.StreamTypeH264Video})
	for number := range 4 {
		// Each picture has 16 packets, so the continuity counter does not show its loss.
		multiplexer.writePES(videoPID, testPES{hasTimestamp: true, ticks: int64(number) * pictureTicks, data: encodePicture(number, 2800)}, false)
	}
	datagrams := slices.Collect(slices.Chunk(multiplexer.output, packetSize))
	clear(datagrams[2+2*counterPeriod:][:counterPeriod])
	packets, malformedCount, _ := demultiplexDatagrams(datagrams)
	require.Equal(t, 1, malformedCount)
	require.Len(t, packets, 3)
}

func TestPictureWithALengthDoesNotWaitForTheNextOne(t *testing.T) {
	multiplexer := &rawMultiplexer{counters: map[uint16]byte{}}
	multiplexer.writeTables(t, astits.PMTElementaryStream{ElementaryPID: videoPID, StreamType: astits.StreamTypeH264Video}, astits.PMTElementaryStream{ElementaryPID: audioPID, StreamType: astits.StreamTypeAACAudio})
	for number, size := range []int{9000, 1000, 3000} {
		multiplexer.writePES(videoPID, testPES{hasTimestamp: true, ticks: int64(number) * pictureTicks, data: encodePicture(number, size)}, true)
	}
	multiplexer.writePES(audioPID, testPES{isAudio: true, hasTimestamp: true, data: encodeAudioFrame(0, 10)}, true)
	packets, _, _ := demultiplex(multiplexer.output)
	require.Equal(t, 3, slices.IndexFunc(packets, func(packet source.Packet) bool { return !packet.IsVideo }))
}

func TestProgramMapWithUnsupportedTracksIsRefused(t *testing.T) {
	video := astits.PMTElementaryStream{ElementaryPID: videoPID, StreamType: astits.StreamTypeH264Video}
	pcm := astits.PMTElementaryStream{ElementaryPID: audioPID, StreamType: astits.StreamTypePrivateData, ElementaryStreamDescriptors: []*astits.Descriptor{
		{Tag: astits.DescriptorTagRegistration, Length: 4, Registration: &astits.DescriptorRegistration{FormatIdentifier: binary.BigEndian.Uint32([]byte("BSSD"))}},
	}}
	tooMany := slices.Repeat([]astits.PMTElementaryStream{video}, media.MaxRenditions+1)
	for index := range tooMany {
		tooMany[index].ElementaryPID += uint16(index)
	}
	for expected, streams := range map[string][]astits.PMTElementaryStream{"audio codec SMPTE 302M": {video, pcm}, "limit of 5 H.264 tracks": tooMany} {
		multiplexer := &rawMultiplexer{counters: map[uint16]byte{}}
		multiplexer.writeTables(t, streams...)
		multiplexer.writeTables(t, streams...)
		_, _, err := demultiplex(multiplexer.output)
		require.ErrorContains(t, err, expected)
	}
}

func TestTableThatNeverEndsDoesNotReachTheLibrary(t *testing.T) {
	var stream transportStream
	require.True(t, stream.isTablePacket(packetHeader{isStart: true}))
	forwardedCount := 1
	for range 1000 {
		if stream.isTablePacket(packetHeader{}) {
			forwardedCount++
		}
	}
	require.Equal(t, maxTablePackets, forwardedCount)
}
