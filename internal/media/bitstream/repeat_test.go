package bitstream

import (
	"bytes"
	"encoding/binary"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/stretchr/testify/require"
)

// runFFmpeg fails the test if ffmpeg logs an error.
func runFFmpeg(t *testing.T, input []byte, arguments string) []byte {
	t.Helper()
	if _, err := exec.LookPath("ffmpeg"); err != nil {
		t.Skip("ffmpeg is not installed")
	}
	var log bytes.Buffer
	command := exec.CommandContext(t.Context(), "ffmpeg", strings.Fields("-loglevel error -threads 1 "+arguments)...)
	command.Stdin, command.Stderr = bytes.NewReader(input), &log
	output, err := command.Output()
	require.Empty(t, log.String())
	require.NoError(t, err)
	return output
}

// decodeChecksums returns the checksum of each picture of an Annex B stream, in output order.
func decodeChecksums(t *testing.T, stream []byte) (checksums []string) {
	for line := range strings.Lines(string(runFFmpeg(t, stream, "-f h264 -i pipe:0 -fps_mode passthrough -f framecrc -"))) {
		if fields := strings.Fields(line); fields[0] == "0," {
			checksums = append(checksums, fields[5])
		}
	}
	return checksums
}

func appendAnnexB(stream, accessUnit []byte) []byte {
	// The delimiter separates repeats, whose slice headers are equal.
	stream = append(stream, 0, 0, 0, 1, byte(h264.NALUTypeAccessUnitDelimiter), 0xf0)
	for unit := range NALUnits(accessUnit) {
		stream = append(append(stream, 0, 0, 0, 1), unit...)
	}
	return stream
}

// insertRepeats returns the video of an FLV file as it is, and with repeatCount repeats after each picture, the last of which is blank.
func insertRepeats(t *testing.T, file []byte, repeatCount int) (original, repeated []byte, sps h264.SPS) {
	const videoTag = 9
	var history PictureHistory
	var parameterSets []byte
	for file = file[13:]; len(file) > 0; {
		size, timestamp := binary.BigEndian.Uint32(file)&0xffffff, binary.BigEndian.Uint32(file[4:])>>8
		kind, body := file[0], file[11:11+size]
		if file = file[15+size:]; kind != videoTag {
			continue
		} else if body[1] == 0 {
			sequenceSets, pictureSets, err := ParseAVCConfig(body[5:])
			require.NoError(t, err)
			require.NoError(t, sps.Unmarshal(sequenceSets[0]))
			parameterSets = AppendNALUnit(AppendNALUnit(nil, sequenceSets[0]), pictureSets[0])
			continue
		}
		accessUnit, offset := append(parameterSets, body[5:]...), int32(binary.BigEndian.Uint32(body[1:])<<8)>>8 //nolint:gocritic // Only the first picture has parameter sets.
		original, repeated, parameterSets = appendAnnexB(original, accessUnit), appendAnnexB(repeated, accessUnit), nil
		history.AddPicture(accessUnit, &sps, time.Duration(timestamp)*time.Millisecond, time.Duration(offset)*time.Millisecond)
		if require.Equal(t, sps.FrameMbsOnlyFlag, history.HasReference()); !sps.FrameMbsOnlyFlag {
			repeated = appendAnnexB(repeated, history.EncodeBlank())
			continue
		}
		require.Equal(t, EncodeBlank(history.EncodeRepeat(), &sps), history.EncodeBlank())
		for range repeatCount - 1 {
			repeated = appendAnnexB(repeated, history.EncodeRepeat())
		}
		repeated = appendAnnexB(repeated, EncodeBlank(history.EncodeRepeat(), &sps))
	}
	return original, repeated, sps
}

func TestRepeatsLeaveEveryPictureOfTheEncoderIntactAndInOrder(t *testing.T) {
	t.Parallel()
	const repeatCount, keyframeInterval = 3, 30
	for options, maxDistance := range map[string]int{
		"-tune zerolatency":                        0,
		"-preset ultrafast":                        0,
		"-tune zerolatency -pix_fmt yuv444p":       0,
		"-tune zerolatency -pix_fmt yuv422p10le":   0,
		"-tune zerolatency -pix_fmt gray":          0,
		"-bf 1 -b_strategy 0":                      1,
		"-bf 2 -b_strategy 0 -b-pyramid none":      1,
		"-bf 2 -b_strategy 0":                      2,
		"-bf 3 -b_strategy 0":                      2,
		"-bf 3 -b_strategy 0 -refs 1":              2,
		"-bf 3 -b_strategy 0 -b-pyramid strict":    2,
		"-bf 8 -b_strategy 0":                      4,
		"-bf 3 -preset medium":                     2,
		"-bf 3 -b_strategy 0 -x264opts open-gop=1": 2,
	} {
		t.Run(options, func(t *testing.T) {
			file := runFFmpeg(t, nil, "-f lavfi -i testsrc2=size=128x96:rate=10:duration=7 -threads 1 -c:v libx264 -preset veryfast -pix_fmt yuv420p -g 30 -sc_threshold 0 "+
				options+" -flvflags no_duration_filesize+no_sequence_end -f flv -")
			original, repeated, sps := insertRepeats(t, file, repeatCount)
			expected, actual := decodeChecksums(t, original), decodeChecksums(t, repeated)
			require.Len(t, actual, len(expected)*(1+repeatCount))
			blankCount := 0
			for _, checksum := range actual {
				if !slices.Contains(expected, checksum) {
					blankCount++
				}
			}
			require.Equal(t, len(expected), blankCount)
			require.Len(t, slices.Compact(slices.Sorted(slices.Values(actual))), len(expected)+1, "all blank pictures are equal")
			// As many pictures are decoded before the first is presented, so their repeats precede it.
			delay := int(sps.VUI.BitstreamRestriction.MaxNumReorderFrames)
			for index := range len(expected) - delay {
				position := index + (index+delay)*repeatCount
				if distanceToIDR := keyframeInterval - index%keyframeInterval; !strings.Contains(options, "open-gop") && distanceToIDR < delay {
					// A decoder outputs all earlier pictures at an IDR picture, so the repeats after that come later.
					position -= (delay - distanceToIDR) * repeatCount
				}
				require.Equal(t, expected[index], actual[position], "picture %d", index)
				require.Contains(t, expected[max(index-maxDistance, 0):min(index+maxDistance+1, len(expected))], actual[position+1], "repeat after picture %d", index)
			}
		})
	}
}

func TestBlankPicturesLeaveInterlacedPicturesIntactAndInOrder(t *testing.T) {
	t.Parallel()
	for _, options := range []string{
		"-x264opts tff=1 -tune zerolatency", "-x264opts tff=1 -preset ultrafast", "-x264opts bff=1 -bf 3 -b_strategy 0",
		"-x264opts tff=1 -bf 2 -pix_fmt yuv422p10le", "-x264opts fake-interlaced=1 -bf 3 -b_strategy 0",
	} {
		t.Run(options, func(t *testing.T) {
			file := runFFmpeg(t, nil, "-f lavfi -i testsrc2=size=128x96:rate=10:duration=7 -threads 1 -c:v libx264 -preset veryfast -pix_fmt yuv420p -g 30 -sc_threshold 0 "+
				options+" -flvflags no_duration_filesize+no_sequence_end -f flv -")
			original, withBlanks, sps := insertRepeats(t, file, 1)
			require.False(t, sps.FrameMbsOnlyFlag)
			expected, actual := decodeChecksums(t, original), decodeChecksums(t, withBlanks)
			require.Len(t, actual, 2*len(expected))
			require.Equal(t, expected, slices.DeleteFunc(actual, func(checksum string) bool { return !slices.Contains(expected, checksum) }))
		})
	}
}
