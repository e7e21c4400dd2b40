package thumbnail

import (
	"bytes"
	"fmt"
	"image"
	"image/color"
	"image/jpeg"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media/bitstream"
)

func TestEncodeNamesFFmpegIfItIsMissing(t *testing.T) {
	t.Setenv("PATH", t.TempDir())
	_, err := Encode(t.Context(), nil, 0)
	require.ErrorIs(t, err, ErrNoFFmpeg)
	require.ErrorContains(t, err, "ffmpeg")
}

// encodeVideo returns the access units of 2 s of moving video, whose middle has testColor.
func encodeVideo(t *testing.T, size, filters, arguments string) (accessUnits [][]byte) {
	if _, err := exec.LookPath("ffmpeg"); err != nil && os.Getenv("CI") != "true" {
		t.Skip("ffmpeg is not installed")
	}
	graph := fmt.Sprintf("testsrc2=s=%s:r=10:d=2,format=rgb24,drawbox=iw/4:ih/4:iw/2:ih/2:0x%02x:fill%s", size, testColor, filters)
	stream, err := exec.CommandContext(t.Context(), "ffmpeg", strings.Fields("-loglevel error -f lavfi -i "+graph+" -c:v libx264 -preset ultrafast -pix_fmt yuv420p -g 5 "+
		"-x264-params aud=1 "+arguments+" -f h264 pipe:1")...).Output()
	require.NoError(t, err)
	for unit := range bytes.SplitSeq(stream, []byte{0, 0, 1}) {
		if unit = bytes.TrimRight(unit, "\x00"); len(unit) == 0 {
			continue
		} else if bitstream.GetUnitType(unit) == h264.NALUTypeAccessUnitDelimiter {
			accessUnits = append(accessUnits, nil)
		}
		accessUnits[len(accessUnits)-1] = bitstream.AppendNALUnit(accessUnits[len(accessUnits)-1], unit)
	}
	return accessUnits
}

var testColor = []byte{0x20, 0xb0, 0x30}

func requireThumbnail(t *testing.T, accessUnits [][]byte, pictureIndex int, expectedSize image.Point) {
	content, err := Encode(t.Context(), accessUnits, pictureIndex)
	require.NoError(t, err)
	picture, err := jpeg.Decode(bytes.NewReader(content))
	require.NoError(t, err)
	require.Equal(t, expectedSize, picture.Bounds().Size())
	middle := color.RGBAModel.Convert(picture.At(expectedSize.X/2, expectedSize.Y/2)).(color.RGBA)
	require.InDeltaSlice(t, testColor, []byte{middle.R, middle.G, middle.B}, 8)
}

func TestThumbnailHasTheShapeAndTheColorsOfTheVideo(t *testing.T) {
	for name, test := range map[string]struct {
		size, filters, arguments string
		expectedSize             image.Point
	}{
		"square pixels": {"320x180", "", "", image.Pt(320, 180)},
		"wide pixels":   {"720x576", ",setsar=64/45", "", image.Pt(640, 360)},
		"narrow pixels": {"320x320", ",setsar=1/2", "", image.Pt(160, 320)},
		"portrait":      {"720x1280", "", "", image.Pt(360, 640)},
		"BT.709":        {"320x180", ",scale=out_color_matrix=bt709,format=yuv420p", "-colorspace bt709", image.Pt(320, 180)},
		"full range":    {"320x180", ",scale=out_color_matrix=bt709:out_range=pc,format=yuv420p", "-colorspace bt709 -color_range pc", image.Pt(320, 180)},
	} {
		t.Run(name, func(t *testing.T) {
			requireThumbnail(t, encodeVideo(t, test.size, test.filters, test.arguments)[:1], 0, test.expectedSize)
		})
	}
}

func TestIntraRefreshNeedsThePicturesOfAWholePeriod(t *testing.T) {
	accessUnits := encodeVideo(t, "320x180", "", "-intra-refresh 1")
	var recoveryPoints []int
	for position, accessUnit := range accessUnits[1:] {
		if bitstream.ReadInBandConfig(accessUnit) != nil {
			recoveryPoints = append(recoveryPoints, position+1)
			require.False(t, IsSelfContained(accessUnit))
		}
	}
	require.True(t, IsSelfContained(accessUnits[0]))
	period := accessUnits[recoveryPoints[0] : recoveryPoints[1]+1]
	requireThumbnail(t, period, len(period)-1, image.Pt(320, 180))
}
