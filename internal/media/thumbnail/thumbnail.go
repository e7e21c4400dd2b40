// Package thumbnail makes a JPEG of one picture of an H.264 stream. The codecs run in an ffmpeg child process.
package thumbnail

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os/exec"
	"strings"
	"syscall"
	"time"

	"github.com/sobel-market/livedge/internal/media/bitstream"
	"github.com/sobel-market/livedge/internal/system/childlimit"
)

const (
	// maxSide is the limit of a thumbnail's width and height.
	maxSide = 640
	// niceness puts ffmpeg behind the node's live media.
	niceness = 10
)

// ErrNoFFmpeg reports a node that cannot make thumbnails.
var ErrNoFFmpeg = errors.New("thumbnails need ffmpeg, which is not in the PATH of the channel's regional nodes")

var limits = childlimit.Limits{Cores: 0.5, Burst: 2 * time.Second, ResidentBytes: 512 << 20}

// IsSelfContained reports whether a keyframe is a whole picture. With intra refresh, only the pictures up to the next keyframe complete it.
func IsSelfContained(accessUnit []byte) bool {
	for unit := range bitstream.NALUnits(accessUnit) {
		if !bitstream.HasSliceHeader(unit) {
			continue
		}
		// The second field of an intra frame may refer to the first.
		header, err := bitstream.ParseSliceHeader(unit)
		return err != nil || header.Type == bitstream.SliceI
	}
	return true
}

// Encode returns the picture at pictureIndex, in display order, of accessUnits. Those start with a keyframe that has its parameter sets.
func Encode(ctx context.Context, accessUnits [][]byte, pictureIndex int) ([]byte, error) {
	var stream, picture, diagnostics bytes.Buffer
	for _, accessUnit := range accessUnits {
		for unit := range bitstream.NALUnits(accessUnit) {
			stream.WriteString("\x00\x00\x00\x01")
			stream.Write(unit)
		}
	}
	ctx, kill := context.WithCancelCause(ctx)
	defer kill(nil)
	// Browsers take a JPEG's pixels to be square, and its colors to be those of BT.601.
	factor := fmt.Sprintf(`min(1\,%d/max(iw*sar\,ih))`, maxSide)
	filters := fmt.Sprintf(`select=gte(n\,%d),scale=max(round(iw*sar*%[2]s)\,1):max(round(ih*%[2]s)\,1):out_color_matrix=bt601,setsar=1`, pictureIndex, factor)
	command := exec.CommandContext(ctx, "ffmpeg", strings.Fields("-nostdin -loglevel fatal -max_alloc 134217728 -probesize 32 -analyzeduration 0 -threads 1 -flags2 showall -f h264 -i pipe:0 "+
		"-filter_threads 1 -vf "+filters+" -frames:v 1 -threads 1 -pix_fmt yuvj420p -q:v 5 -f mjpeg pipe:1")...)
	command.Stdin, command.Stdout, command.Stderr = &stream, &picture, &diagnostics
	if err := command.Start(); errors.Is(err, exec.ErrNotFound) {
		return nil, ErrNoFFmpeg
	} else if err != nil {
		return nil, fmt.Errorf("start ffmpeg: %w", err)
	}
	_ = syscall.Setpriority(syscall.PRIO_PROCESS, command.Process.Pid, niceness) // It fails only if the node itself is nicer.
	go func() {
		if err := childlimit.Watch(ctx, command.Process.Pid, limits); err != nil {
			kill(err)
		}
	}()
	if err := command.Wait(); err != nil || picture.Len() == 0 {
		return nil, errors.Join(fmt.Errorf("ffmpeg made no thumbnail: %.200s", diagnostics.Bytes()), err, context.Cause(ctx))
	}
	return picture.Bytes(), nil
}
