package gateway

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/media/bitstream"
	"github.com/sobel-market/livedge/internal/protocol/fmp4"
)

const longStartCode = "\x00\x00\x00\x01"

var framingDefect = expectation{defects: []Defect{DefectFraming}}

func isVideoConfig(a arrival) bool { return a.IsVideo && a.IsConfig }
func isAudioConfig(a arrival) bool { return !a.IsVideo && a.IsConfig }
func isKeyframe(a arrival) bool    { return a.isVideoFrame() && a.Keyframe }

func listUnits(a arrival) [][]byte {
	if a.IsConfig {
		sequenceSets, pictureSets, _ := bitstream.ParseAVCConfig(a.Data)
		return slices.Concat(sequenceSets, pictureSets)
	}
	return slices.Collect(bitstream.NALUnits(a.Data))
}

func joinUnits(units ...[]byte) []byte { return bitstream.JoinNALUnits(units) }

func delimitUnits(matches func(arrival) bool, code string) rewrite {
	return modify(matches, func(_ int, a *arrival) { a.Data = append([]byte(code), bytes.Join(listUnits(*a), []byte(code))...) })
}

// moveHeaderInBand replaces each video sequence header after the first by the units that are selected from it.
func moveHeaderInBand(selectUnits func([][]byte) [][]byte) rewrite {
	return modify(isVideoConfig, func(index int, a *arrival) {
		if index > 0 {
			a.Data, a.IsConfig = joinUnits(selectUnits(listUnits(*a))...), false
		}
	})
}

func selectAll(units [][]byte) [][]byte { return units }

func sendMessagePerUnit(_ int, original arrival) (messages []arrival) {
	if !original.isVideoFrame() {
		return []arrival{original}
	}
	for _, unit := range listUnits(original) {
		original.Data = joinUnits(unit)
		messages = append(messages, original)
	}
	return messages
}

func dropArrivals(matches func(index int, a arrival) bool) rewrite {
	return func(index int, original arrival) []arrival {
		return slices.DeleteFunc([]arrival{original}, func(a arrival) bool { return matches(index, a) })
	}
}

func addADTSHeader(_ int, a *arrival) {
	a.Data, _ = mpeg4audio.ADTSPackets{{Type: mpeg4audio.ObjectTypeAACLC, SampleRate: 48000, ChannelConfig: 1, AU: a.Data}}.Marshal()
}

func truncateSequenceSet(size int) rewrite {
	return modify(isVideoConfig, func(_ int, a *arrival) {
		units := listUnits(*a)
		a.Data = bitstream.EncodeAVCConfig(units[0][:len(units[0])-size], units[1])
	})
}

// losePictures expects the pictures from first up to end to be missing or damaged.
func losePictures(first, end int) func(*testing.T, *pipeline, *clip) {
	return func(_ *testing.T, _ *pipeline, source *clip) {
		source.pictures = slices.Delete(source.pictures, first, end)
	}
}

func TestPayloadsAreNormalized(t *testing.T) {
	t.Parallel()
	const sliced, restart = "-x264-params slices=4", 6
	// A second encoder leaves a gap, in which a cut waits.
	afterRestart := func(discontinuityCount int) expectation {
		return expectation{silentCount: restart, discontinuityCount: discontinuityCount, maxDelay: 150 * time.Millisecond}
	}
	runCases(t, map[string]pipelineCase{
		"well-formed": {},
		"48 slices and 13 other units": {options: "-x264-params slice-max-mbs=1:aud=1", rewrites: []rewrite{modify(arrival.isVideoFrame, func(_ int, a *arrival) {
			a.Data = slices.Concat(a.Data, bytes.Repeat(joinUnits([]byte{12, 0xff, 0x80}), 12))
		}), delimitUnits(arrival.isVideoFrame, longStartCode)}, expectation: framingDefect},
		"interlaced":                {options: "-flags +ildct+ilme"},
		"long start codes":          {rewrites: []rewrite{delimitUnits(arrival.isVideoFrame, longStartCode)}, expectation: framingDefect},
		"short start codes":         {options: sliced, rewrites: []rewrite{delimitUnits(arrival.isVideoFrame, "\x00\x00\x01")}, expectation: framingDefect},
		"start codes in keyframes":  {rewrites: []rewrite{delimitUnits(isKeyframe, longStartCode)}, expectation: framingDefect},
		"start codes in the header": {rewrites: []rewrite{delimitUnits(isVideoConfig, longStartCode)}},
		"start codes inside one unit": {options: sliced, expectation: framingDefect, rewrites: []rewrite{
			delimitUnits(arrival.isVideoFrame, longStartCode), modify(arrival.isVideoFrame, func(index int, a *arrival) { a.Data = joinUnits(a.Data[index%2*4:]) }),
		}},
		"empty units":       {expectation: framingDefect, rewrites: []rewrite{modify(isKeyframe, func(_ int, a *arrival) { a.Data = slices.Concat(make([]byte, 4), a.Data, make([]byte, 4)) })}},
		"message per slice": {options: sliced, rewrites: []rewrite{sendMessagePerUnit}, expectation: expectation{defects: []Defect{DefectFraming}, maxDelay: 70 * time.Millisecond}},
		"message per slice of keyframes, with start codes": {
			options: "-x264-params slice-max-size=1500", rewrites: []rewrite{sendMessagePerUnit, delimitUnits(arrival.isVideoFrame, longStartCode)},
			expectation: expectation{defects: []Defect{DefectFraming}, maxDelay: 70 * time.Millisecond},
		},
		"video configuration as a frame": {rewrites: []rewrite{modify(isVideoConfig, func(_ int, a *arrival) { a.IsConfig = false })}, expectation: framingDefect},
		"VUI lacks 3 bytes":              {rewrites: []rewrite{truncateSequenceSet(3)}, expectation: expectation{defects: []Defect{DefectSequenceSet}}},
		"VUI lacks 9 bytes":              {rewrites: []rewrite{truncateSequenceSet(9)}, expectation: expectation{defects: []Defect{DefectSequenceSet}}},

		"PPS changes in-band":            {nextOptions: "-vf negate -x264-params cabac=0", rewrites: []rewrite{moveHeaderInBand(selectAll)}, expectation: afterRestart(0)},
		"PPS alone changes in-band":      {nextOptions: "-vf negate -x264-params cabac=0", rewrites: []rewrite{moveHeaderInBand(func(units [][]byte) [][]byte { return units[1:] })}, expectation: afterRestart(0)},
		"PPS changes in a header":        {nextOptions: "-vf negate -x264-params cabac=0", expectation: afterRestart(0)},
		"picture size changes in-band":   {nextOptions: "-s 96x128", rewrites: []rewrite{moveHeaderInBand(selectAll)}, expectation: afterRestart(1)},
		"set identifiers change in-band": {nextOptions: "-vf negate -profile:v baseline -x264-params sps-id=3", rewrites: []rewrite{moveHeaderInBand(selectAll)}, expectation: afterRestart(1)},
		"picture size and audio format change": {nextOptions: "-s 96x128 -ar 44100 -ac 2", expectation: expectation{
			silentCount: restart, discontinuityCount: 1, maxDelay: 200 * time.Millisecond, maxMisalignment: 100 * time.Millisecond,
		}},

		"ADTS with a header": {rewrites: []rewrite{modify(arrival.isAudioFrame, addADTSHeader)}, expectation: framingDefect},
		"ADTS without a header": {expectation: framingDefect, rewrites: []rewrite{
			modify(arrival.isAudioFrame, addADTSHeader), dropArrivals(func(_ int, a arrival) bool { return isAudioConfig(a) }),
		}},
		"ADTS with a checksum": {expectation: framingDefect, rewrites: []rewrite{modify(arrival.isAudioFrame, func(index int, a *arrival) {
			a.Data = append([]byte{0xaa, 0xbb}, a.Data...)
			addADTSHeader(index, a)
			a.Data[1] &^= 1
		})}},
		"audio configuration as a frame": {rewrites: []rewrite{modify(isAudioConfig, func(_ int, a *arrival) { a.IsConfig = false })}, expectation: framingDefect},
	})
}

func TestBadPacketsAreDroppedAndCounted(t *testing.T) {
	t.Parallel()
	truncateFrame := func(number int) rewrite {
		return modify(arrival.isVideoFrame, func(index int, a *arrival) {
			if index == number {
				a.Data = a.Data[:len(a.Data)/2]
			}
		})
	}
	insertPacket := func(isVideo, isConfig bool, data []byte) rewrite {
		return func(index int, original arrival) []arrival {
			inserted := original
			if inserted.IsConfig, inserted.Keyframe, inserted.Data = isConfig, false, data; index != 100 || original.IsVideo != isVideo {
				return []arrival{original}
			}
			return []arrival{inserted, original}
		}
	}
	malformed := expectation{defects: []Defect{DefectMalformed}, maxDelay: 70 * time.Millisecond}
	runCases(t, map[string]pipelineCase{
		"truncated frame": {rewrites: []rewrite{truncateFrame(75)}, check: losePictures(75, 90), expectation: malformed},
		"truncated keyframe": {rewrites: []rewrite{truncateFrame(60)}, check: losePictures(60, 90), expectation: expectation{
			defects: []Defect{DefectMalformed, DefectUndecodable}, maxDelay: 250 * time.Millisecond,
		}},
		"random video frame":   {rewrites: []rewrite{insertPacket(true, false, []byte("not a frame"))}, expectation: malformed},
		"random video header":  {rewrites: []rewrite{insertPacket(true, true, []byte("not a header"))}, expectation: malformed},
		"malformed SPS":        {rewrites: []rewrite{insertPacket(true, false, joinUnits([]byte{0x67, 100}))}, expectation: malformed},
		"random audio header":  {rewrites: []rewrite{insertPacket(false, true, []byte{0xff})}, expectation: malformed},
		"oversize audio frame": {rewrites: []rewrite{insertPacket(false, false, make([]byte, 7000))}, expectation: malformed},
		"audio before its header": {
			rewrites:    []rewrite{modify(isAudioConfig, func(_ int, a *arrival) { a.at = 1180 * time.Millisecond })},
			expectation: expectation{defects: []Defect{DefectUndecodable}, discontinuityCount: 1, maxMisalignment: 50 * time.Millisecond},
			check: func(_ *testing.T, _ *pipeline, source *clip) {
				source.arrivals = slices.DeleteFunc(source.arrivals, func(a arrival) bool { return a.at < 1180*time.Millisecond })
			},
		},
		"video before its header": {
			rewrites: []rewrite{modify(isVideoConfig, func(_ int, a *arrival) { a.at = 1100 * time.Millisecond })},
			check:    losePictures(0, 30), expectation: expectation{defects: []Defect{DefectUndecodable}},
		},
	})
}

func TestRecoveryPointsAreJoinPoints(t *testing.T) {
	t.Parallel()
	const openGOP = "-x264-params open-gop=1:bframes=1:b-adapt=0"
	// requireJoin expects a viewer who joins at 2.5 s to get every picture from first on.
	requireJoin := func(first int) func(*testing.T, *pipeline, *clip) {
		return func(t *testing.T, result *pipeline, source *clip) {
			joined := decodeFile(t, result.packageLiveVideo(media.TrackVideo0, 3500*time.Millisecond))
			assert.Subset(t, listChecksums(joined), listChecksums(source.pictures[first:]))
		}
	}
	removeSEI := modify(arrival.isVideoFrame, func(_ int, a *arrival) {
		a.Data = joinUnits(slices.DeleteFunc(listUnits(*a), func(unit []byte) bool { return bitstream.GetUnitType(unit) == h264.NALUTypeSEI })...)
	})
	clearFlag := modify(isKeyframe, func(_ int, a *arrival) { a.Keyframe = false })
	runCases(t, map[string]pipelineCase{
		"open GOP":           {options: openGOP, rewrites: []rewrite{clearFlag}, check: requireJoin(90)},
		"flagged I pictures": {options: openGOP, rewrites: []rewrite{removeSEI}, check: requireJoin(90)},
		"intra refresh":      {options: "-x264-params intra-refresh=1", rewrites: []rewrite{clearFlag}, check: requireJoin(125)},
		"no IDR picture": {
			options: openGOP, rewrites: []rewrite{dropArrivals(func(index int, a arrival) bool { return a.isVideoFrame() && index < 29 })},
			check: losePictures(0, 30), expectation: expectation{maxDelay: 100 * time.Millisecond},
		},
	})
}

func TestRepairedSequenceSetKeepsItsColourDescription(t *testing.T) {
	source := encodeClip(t, "-t 0.1 -vf setsar=7/5 -color_primaries bt709 -color_trc bt709 -colorspace bt709 -color_range pc")
	unit := listUnits(source.arrivals[slices.IndexFunc(source.arrivals, isVideoConfig)])[0]
	for size := len(unit) - 10; size < len(unit)-1; size++ {
		_, sps, err := bitstream.RepairSequenceSet(unit[:size])
		require.NoError(t, err)
		assert.Equal(t, h264.SPS_VUI{
			AspectRatioInfoPresentFlag: true, AspectRatioIdc: 255, SarWidth: 7, SarHeight: 5, VideoSignalTypePresentFlag: true, VideoFormat: 5,
			VideoFullRangeFlag: true, ColourDescriptionPresentFlag: true, ColourPrimaries: 1, TransferCharacteristics: 1, MatrixCoefficients: 1,
		}, *sps.VUI)
	}
}

func TestEverySignallingOfHEAACNamesItsCodec(t *testing.T) {
	for data, expectedCodec := range map[string]string{
		"\x13\x10": "mp4a.40.2", "\x13\x10\x56\xe5\x00": "mp4a.40.2", "\x13\x10\x56\xe5\x98": "mp4a.40.5", "\x2b\x11\x88\x00": "mp4a.40.5",
		"\x13\x08\x56\xe5\x9d\x48\x80": "mp4a.40.29", "\xeb\x09\x88\x00": "mp4a.40.29",
	} {
		config, err := parseAudioConfig([]byte(data))
		require.NoError(t, err)
		encoded, err := config.Marshal()
		require.NoError(t, err)
		description, err := fmp4.Describe(media.TrackConfig{Track: media.TrackAudio, Data: encoded})
		require.NoError(t, err)
		assert.Equal(t, expectedCodec, description.Codec, "%x", data)
		assert.EqualValues(t, 24000, description.Timescale, "%x", data)
		assert.Contains(t, []int{0, 48000}, config.ExtensionSampleRate, "%x", data)
	}
}
