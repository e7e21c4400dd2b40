// Package transcoder derives lower renditions from H.264 pictures in an ffmpeg child process.
//
// The caller decides for each picture whether it is encoded, and whether as a keyframe. A pipe has no room for
// that, so the two lowest bits of each timestamp are the media.PictureAction, which ffmpeg's expressions test.
package transcoder

import (
	"errors"
	"fmt"
	"io"
	"math"
	"strings"
	"sync/atomic"
	"time"

	"github.com/sobel-market/livedge/internal/control/transcoding"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/media/bitstream"
	"github.com/sobel-market/livedge/internal/protocol/publish"
	"github.com/sobel-market/livedge/internal/system/childlimit"
	"github.com/sobel-market/livedge/internal/system/ffmpeg"
)

const (
	// ticksPerMillisecond leaves room for each media.PictureAction.
	ticksPerMillisecond = 4
	// maxQueuedPictures exceeds what a Cutter has buffered when a transcoder starts.
	maxQueuedPictures = 2048
	// exitTimeout is how long ffmpeg has to encode its last input.
	exitTimeout = 2 * time.Second
	// A process may take cpuMargin times its estimate, and at least minCoreLimit, which covers slower machines and harder pictures.
	cpuMargin    = 4
	minCoreLimit = 0.5
	cpuBurst     = 3 * time.Second
	// maxResidentBytes is enough to decode 3840x2160. A transcoder for 1280x720 takes 80 MiB.
	maxResidentBytes = 512 << 20
)

var (
	errQueueFull = fmt.Errorf("more than %d pictures wait for the process", maxQueuedPictures)
	errTimeRange = errors.New("the timestamps have exceeded the range of FLV")
)

// Transcoder is one running process. One goroutine at a time calls WritePicture and Close.
type Transcoder struct {
	*ffmpeg.Process
	pictures chan media.SourcePicture
	// origin is the time.Duration on the media clock at which the timestamps of the pipes are 0.
	origin atomic.Int64
}

// Start runs ffmpeg at the lowest CPU priority. It calls handlePicture from one goroutine for each rendition.
func Start(ladder transcoding.Ladder, handlePicture func(media.DerivedPicture)) (_ *Transcoder, err error) {
	t := &Transcoder{pictures: make(chan media.SourcePicture, maxQueuedPictures)}
	options := ffmpeg.Options{
		Arguments: listArguments(ladder), IsBackground: true,
		Limits: childlimit.Limits{Cores: max(cpuMargin*ladder.EstimateCores(), minCoreLimit), Burst: cpuBurst, ResidentBytes: maxResidentBytes},
	}
	for rendition := range ladder.Renditions {
		options.ReadOutputs = append(options.ReadOutputs, func(output io.Reader) error { return t.readPictures(output, rendition, handlePicture) })
	}
	if t.Process, err = ffmpeg.Start(options); err != nil {
		return nil, err
	}
	go t.writePictures()
	return t, nil
}

func listArguments(ladder transcoding.Ladder) []string {
	// showall outputs the pictures of an intra refresh from its start. A damaged picture must not end the process.
	arguments := "-max_alloc 134217728 -max_error_rate 1 -fpsprobesize 0 -flags2 showall -copyts -f flv -i pipe:0"
	for index, rendition := range ladder.Renditions {
		arguments += fmt.Sprintf(" -map 0:v -vf select='lt(mod(pts,%[1]d),%[2]d)',scale=%[3]d:%[4]d:flags=bilinear,setsar=1,format=yuv420p"+
			" -c:v libx264 -preset superfast -tune zerolatency -profile:v main -threads 1 -b:v %[5]d -maxrate %[5]d -bufsize %[6]d"+
			" -force_key_frames expr:eq(mod(round(t*1000),%[1]d),0) -forced-idr 1 -x264-params keyint=infinite:scenecut=0:fps=%[7]d"+
			" -fps_mode passthrough -enc_time_base 1:1000 -flush_packets 1 -flvflags no_duration_filesize -f flv %[8]s",
			ticksPerMillisecond, media.ActionDecode, rendition.Width, rendition.Height, rendition.Bitrate, rendition.Bitrate*2/5,
			max(int(math.Round(ladder.Source.FrameRate)), 1), ffmpeg.FormatOutput(index))
	}
	return strings.Fields(arguments)
}

// WritePicture never blocks. The first picture is a keyframe.
func (t *Transcoder) WritePicture(picture media.SourcePicture) {
	select {
	case t.pictures <- picture:
	default:
		t.Kill(errQueueFull)
	}
}

// Close ends the input. The process then emits its last pictures and exits.
func (t *Transcoder) Close() {
	close(t.pictures)
	time.AfterFunc(exitTimeout, func() { t.Kill(fmt.Errorf("no exit within %s of the end of the input", exitTimeout)) })
}

func (t *Transcoder) writePictures() {
	defer t.Input.Close()
	var buffer []byte
	lastDecodeTime := int64(-1)
	for picture := range t.pictures {
		if buffer = buffer[:0]; lastDecodeTime < 0 {
			t.origin.Store(int64((picture.DecodeTime - publish.MaxCompositionOffset).Truncate(time.Millisecond) - time.Millisecond))
			config := videoTag{isKeyframe: true, packetType: packetTypeConfig, data: bitstream.ReadInBandConfig(picture.Data)}
			buffer = config.appendTo(append(buffer, flvHeader...))
		}
		// ffmpeg replaces a presentation time that is before its decode time.
		tag := videoTag{
			isKeyframe: picture.Keyframe, packetType: packetTypePicture, data: picture.Data,
			decodeTime:       max(t.toTicks(picture.DecodeTime-publish.MaxCompositionOffset), lastDecodeTime+1),
			presentationTime: t.toTicks(picture.PresentationTime) + int64(picture.Action),
		}
		if lastDecodeTime = tag.decodeTime; tag.presentationTime > math.MaxInt32 {
			t.Kill(errTimeRange)
		}
		buffer = tag.appendTo(buffer)
		_, _ = t.Input.Write(buffer) // Wait reports why the process has ended.
	}
}

func (t *Transcoder) toTicks(mediaTime time.Duration) int64 {
	return ticksPerMillisecond * (mediaTime.Round(time.Millisecond) - time.Duration(t.origin.Load())).Milliseconds()
}

func (t *Transcoder) readPictures(output io.Reader, rendition int, handlePicture func(media.DerivedPicture)) error {
	var config []byte
	return readVideoTags(output, func(tag videoTag) {
		switch tag.packetType {
		case packetTypeConfig:
			config = tag.data
		case packetTypePicture:
			picture := media.DerivedPicture{Rendition: rendition, Data: tag.data}
			if picture.PresentationTime = time.Duration(t.origin.Load()) + time.Duration(tag.presentationTime/ticksPerMillisecond)*time.Millisecond; tag.isKeyframe {
				picture.Config = config
			}
			handlePicture(picture)
		}
	})
}
