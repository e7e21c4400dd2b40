package synthetic

import (
	"bytes"
	"fmt"
	"os/exec"
	"strings"
	"sync"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"

	"github.com/sobel-market/livedge/internal/media/bitstream"
)

// clipKey describes one keyframe interval of a moving test pattern with grain.
type clipKey struct {
	width, height, bitrate int
	frameRate              float64
	frameCount             uint64
}

// clip is real encoder output, which costs a transcoder what a camera's does.
type clip struct {
	config, parameterSets []byte
	pictures              [][]byte
}

// clips maps a clipKey to the function that encodes it once.
var clips sync.Map

func loadClip(key clipKey) (*clip, error) {
	encode, _ := clips.LoadOrStore(key, sync.OnceValues(func() (*clip, error) { return encodeClip(key) }))
	return encode.(func() (*clip, error))()
}

// encodeClip keeps the second of two intervals, in which the rate control has settled.
func encodeClip(key clipKey) (*clip, error) {
	arguments := fmt.Sprintf("-nostdin -loglevel error -f lavfi -i testsrc2=size=%dx%d:rate=%g,noise=alls=8:allf=t -frames:v %d -pix_fmt yuv420p "+
		"-c:v libx264 -preset veryfast -tune zerolatency -threads 1 -g %d -sc_threshold 0 -b:v %[6]d -maxrate %[6]d -bufsize %d "+
		"-movflags empty_moov+default_base_moof+frag_keyframe -f mp4 pipe:1", key.width, key.height, key.frameRate, 2*key.frameCount, key.frameCount, key.bitrate, key.bitrate/3)
	file, err := exec.Command("ffmpeg", strings.Fields(arguments)...).Output()
	if err != nil {
		return nil, fmt.Errorf("encode %dx%d video with ffmpeg: %w", key.width, key.height, err)
	}
	var header fmp4.Init
	var intervals fmp4.Parts
	if err := header.Unmarshal(bytes.NewReader(file)); err != nil {
		return nil, err
	} else if err := intervals.Unmarshal(file); err != nil {
		return nil, err
	}
	sets := header.Tracks[0].Codec.(*codecs.H264)
	encoded := &clip{config: bitstream.EncodeAVCConfig(sets.SPS, sets.PPS)}
	for _, sample := range intervals[len(intervals)-1].Tracks[0].Samples {
		encoded.pictures = append(encoded.pictures, sample.Payload)
	}
	encoded.parameterSets = bitstream.JoinNALUnits([][]byte{sets.SPS, sets.PPS})
	return encoded, nil
}

// encodeFrame returns the picture of stamp, with that.
func (c *clip) encodeFrame(stamp Stamp) (accessUnit []byte) {
	position := stamp.Index % uint64(len(c.pictures))
	if position == 0 {
		accessUnit = bytes.Clone(c.parameterSets)
	}
	return append(appendStampUnit(accessUnit, stamp, 0, nil), c.pictures[position]...)
}
