// Package opus converts a host's Opus audio to AAC, which every viewer can play. The codecs run in an ffmpeg child process.
package opus

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/opus"
	"github.com/pion/rtp"
	"github.com/pion/webrtc/v4/pkg/media/oggwriter"

	"github.com/sobel-market/livedge/internal/ingest/source"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/media/bitstream"
	"github.com/sobel-market/livedge/internal/system/childlimit"
	"github.com/sobel-market/livedge/internal/system/ffmpeg"
)

const (
	// SampleRate is the clock rate of Opus, and the sample rate of the AAC.
	SampleRate = 48000
	// oggPreSkip is the number of samples that the Ogg header makes the decoder discard.
	oggPreSkip = 3840
	// primingSamples precede the first input sample in the AAC encoder's output.
	primingSamples = media.AudioFrameSamples
	// opusDelaySamples is the look-ahead of libopus, by which decoded audio follows its timestamps.
	opusDelaySamples = 312
	// maxFilledGap is the longest gap in the input that becomes silence. A longer one stays a gap.
	maxFilledGap = SampleRate
	// exitTimeout is how long ffmpeg has to encode its last input.
	exitTimeout = 2 * time.Second
)

// ErrNoFFmpeg reports a node that cannot convert Opus.
var ErrNoFFmpeg = errors.New("converting Opus audio to AAC needs ffmpeg, which is not in this node's PATH")

// limits are several times what a conversion takes: about 0.03 cores and 51 MiB.
var limits = childlimit.Limits{Cores: 0.25, Burst: 3 * time.Second, ResidentBytes: 256 << 20}

var arguments = strings.Fields("-max_alloc 16777216 -f ogg -i pipe:0 -c:a aac -aac_coder fast -b:a 64k -flush_packets 1 -f adts " + ffmpeg.FormatOutput(0))

// silences are CELT frames of 20, 10, 5 and 2.5 ms with the silence flag (RFC 6716, 3.1 and 4.3).
var silences = [][]byte{{31 << 3, 0xff, 0xfe}, {30 << 3, 0xff, 0xfe}, {29 << 3, 0xff, 0xfe}, {28 << 3, 0xff, 0xfe}}

// Converter is one running conversion. One goroutine calls WritePacket and Close.
//
// ffmpeg gets a stream without gaps and its timestamps are ignored: each AAC frame's time follows from the count of samples.
type Converter struct {
	process *ffmpeg.Process
	ogg     *oggwriter.OggWriter
	monitor sync.WaitGroup
	// writtenSamples counts the input after the samples that the decoder discards.
	writtenSamples int64

	mutex sync.Mutex // guards segments
	// segments has the runs of input without a gap that the output has not passed, in order.
	segments []segment
}

// segment states that the input from firstSample on has the timestamps from ticks on.
type segment struct{ firstSample, ticks int64 }

// Start runs ffmpeg, and writes its AAC frames to queue. If ffmpeg fails or exceeds its limits, that finishes queue.
func Start(queue *source.Queue) (*Converter, error) {
	c := &Converter{writtenSamples: -oggPreSkip}
	readOutput := func(output io.Reader) error {
		c.readFrames(bufio.NewReader(output), queue)
		return nil
	}
	process, err := ffmpeg.Start(ffmpeg.Options{Arguments: arguments, ReadOutputs: []func(io.Reader) error{readOutput}, Limits: limits})
	if errors.Is(err, ffmpeg.ErrNotFound) {
		return nil, ErrNoFFmpeg
	} else if err != nil {
		return nil, err
	}
	c.process = process
	c.monitor.Go(func() {
		if err := process.Wait(); err != nil {
			queue.Finish(fmt.Errorf("convert Opus to AAC: %w", err))
		}
	})
	if c.ogg, err = oggwriter.NewWith(process.Input, SampleRate, 2); err == nil {
		err = c.writeSilence(oggPreSkip)
	}
	if err != nil {
		c.Close()
		return nil, fmt.Errorf("write to ffmpeg: %w", err)
	}
	return c, nil
}

// WritePacket takes one Opus packet whose first sample has the timestamp ticks, in units of 1/SampleRate s.
// It ignores a packet without a valid duration, whose time then counts as a gap.
func (c *Converter) WritePacket(ticks int64, packet []byte) error {
	const maxPacketSamples = SampleRate * 120 / 1000
	if duration := opus.PacketDuration2(packet); duration == 0 || duration > maxPacketSamples {
		return nil
	}
	c.mutex.Lock()
	gap := int64(maxFilledGap + 1)
	if len(c.segments) > 0 {
		last := c.segments[len(c.segments)-1]
		gap = ticks - (last.ticks + c.writtenSamples - last.firstSample)
	}
	if gap < -maxPacketSamples || gap > maxFilledGap {
		c.segments, gap = append(c.segments, segment{c.writtenSamples, ticks}), 0
	}
	c.mutex.Unlock()
	if err := c.writeSilence(gap); err != nil {
		return err
	}
	return c.writePage(packet)
}

// writeSilence writes sampleCount samples, rounded down to a multiple of 2.5 ms.
func (c *Converter) writeSilence(sampleCount int64) error {
	for _, silence := range silences {
		for duration := opus.PacketDuration2(silence); sampleCount >= duration; sampleCount -= duration {
			if err := c.writePage(silence); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *Converter) writePage(packet []byte) error {
	c.writtenSamples += opus.PacketDuration2(packet)
	return c.ogg.WriteRTP(&rtp.Packet{Header: rtp.Header{Timestamp: uint32(c.writtenSamples + oggPreSkip)}, Payload: packet})
}

func (c *Converter) readFrames(output *bufio.Reader, queue *source.Queue) {
	for sample := int64(-primingSamples); ; sample += media.AudioFrameSamples {
		header, err := output.Peek(bitstream.ADTSHeaderSize)
		if err != nil {
			return
		}
		frame := make([]byte, max(int(header[3]&3)<<11|int(header[4])<<3|int(header[5])>>5, bitstream.ADTSHeaderSize))
		if _, err := io.ReadFull(output, frame); err != nil {
			return
		}
		if ticks, hasInput := c.findTimestamp(sample); hasInput {
			queue.WritePacket(source.Packet{DecodeTime: media.TicksToDuration(ticks-opusDelaySamples, SampleRate), ArrivedAt: time.Now(), Data: frame})
		}
	}
}

func (c *Converter) findTimestamp(sample int64) (ticks int64, hasInput bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for len(c.segments) > 1 && c.segments[1].firstSample <= sample {
		c.segments = c.segments[1:]
	}
	if len(c.segments) == 0 {
		return 0, false
	}
	return c.segments[0].ticks + sample - c.segments[0].firstSample, true
}

// Close returns once the last AAC frame is in the queue and ffmpeg has exited.
func (c *Converter) Close() {
	defer time.AfterFunc(exitTimeout, func() { c.process.Kill(context.DeadlineExceeded) }).Stop()
	c.process.Input.Close()
	c.monitor.Wait()
}
