// Package opus converts a host's Opus audio to AAC, which every viewer can play. The codecs run in an ffmpeg child process.
package opus

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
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
	// maxOverlapCount packets may have jittery timestamps. With more, earlier packets were too long, and the next are dropped.
	maxOverlapCount = 8
	// flushSamples of silence make ffmpeg output the frames of all earlier input.
	flushSamples = SampleRate * 160 / 1000
	// The decoder predicts each packet's level from the previous one, so after a Flush it would mute about 50 ms.
	// It first gets the latest preRollSamples again. That also covers tailSamples.
	preRollSamples = SampleRate * 160 / 1000
	// An AAC frame depends on tailSamples from its start: two frames for its window, and one for the window's shape.
	tailSamples = 3 * media.AudioFrameSamples
	// maxPacketSamples is the longest Opus packet, and minPacketSamples divides the duration of each.
	maxPacketSamples, minPacketSamples = SampleRate * 120 / 1000, SampleRate / 400
	// ffmpeg has stalled if it accepts no input for stallTimeout, or outputs nothing for that long while it has over maxPendingSamples.
	stallTimeout      = 5 * time.Second
	maxPendingSamples = SampleRate
	// exitTimeout is how long ffmpeg has to encode its last input.
	exitTimeout = 2 * time.Second
)

// ErrNoFFmpeg reports a node that cannot convert Opus.
var ErrNoFFmpeg = errors.New("converting Opus audio to AAC needs ffmpeg, which is not in this node's PATH")

var errStalled = fmt.Errorf("the process has converted nothing for %s", stallTimeout)

// limits are several times what a conversion takes: about 0.03 cores and 51 MiB.
var limits = childlimit.Limits{Cores: 0.25, Burst: 3 * time.Second, ResidentBytes: 256 << 20}

// The filter replaces each packet that the decoder rejects by silence. Its threshold exceeds the decoder's delay at a change of mode.
var arguments = strings.Fields("-max_alloc 16777216 -max_error_rate 1 -f ogg -i pipe:0 -af aresample=async=1:min_hard_comp=0.009 -c:a aac -aac_coder fast -b:a 64k -flush_packets 1 -f adts " + ffmpeg.FormatOutput(0))

// silences are CELT frames of 20, 10, 5 and 2.5 ms with the silence flag (RFC 6716, 3.1 and 4.3).
var silences = [][]byte{{31 << 3, 0xff, 0xfe}, {30 << 3, 0xff, 0xfe}, {29 << 3, 0xff, 0xfe}, {28 << 3, 0xff, 0xfe}}

// rejectedPackets have the same durations, and more padding than bytes (RFC 6716, 3.4). They leave
// the decoder's state unchanged, and the filter outputs their silence before the next valid packet.
var rejectedPackets = [][]byte{{31<<3 | 3, 0x41, 255}, {30<<3 | 3, 0x41, 255}, {29<<3 | 3, 0x41, 255}, {28<<3 | 3, 0x41, 255}}

// Converter is one running conversion. One goroutine calls its methods.
//
// ffmpeg gets a stream without gaps and its timestamps are ignored: each AAC frame's time follows from the count of samples.
type Converter struct {
	process *ffmpeg.Process
	ogg     *oggwriter.OggWriter
	monitor sync.WaitGroup
	// writtenSamples counts the input after the samples that the decoder discards.
	writtenSamples int64
	// overlapCount is the number of consecutive packets whose whole time the earlier input had covered.
	overlapCount int
	// preRoll has the latest packets of preRollSamples, the oldest first.
	preRoll [][]byte
	// latest is the last segment, or nil. Only the caller's goroutine changes segments, under mutex.
	latest *segment

	mutex sync.Mutex // guards the fields below
	// readSamples counts the output. pendingSince is when it fell maxPendingSamples behind, or zero after each output.
	readSamples  int64
	pendingSince time.Time
	// segments has the runs of input without a gap that the output has not passed, in order.
	segments []*segment
}

// segment states that the input from firstSample until endSample has the timestamps from ticks on.
type segment struct {
	firstSample, endSample, ticks int64
	tail                          tailState
}

// tailState is what becomes of a segment's last frames, which depend on the silence after it.
type tailState int

const (
	tailIsLive tailState = iota
	// tailIsUndecided follows a Flush, until it is known whether the audio has paused or is only delayed.
	tailIsUndecided
	tailIsRecorded
	// tailIsReplaced means that the next segment has those frames again, with the input that really follows them.
	tailIsReplaced
)

// openEnd is the endSample of the segment that further input continues.
const openEnd = math.MaxInt64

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
		// The filter starts at the first output, which must not be that of a rejected packet.
		err = c.writePages(listFiller(silences, oggPreSkip+media.AudioFrameSamples))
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
	duration := opus.PacketDuration2(packet)
	if duration == 0 || duration > maxPacketSamples {
		return nil
	}
	gap, err := c.selectSegment(ticks)
	if err != nil {
		return err
	}
	if c.overlapCount++; gap+duration > 0 {
		c.overlapCount = 0
	} else if c.overlapCount > maxOverlapCount {
		return nil
	}
	packets := append(listFiller(rejectedPackets, gap), slices.Clone(packet))
	c.preRoll = append(c.preRoll, packets...)
	for surplus := countSamples(c.preRoll) - preRollSamples; surplus >= opus.PacketDuration2(c.preRoll[0]); c.preRoll = c.preRoll[1:] {
		surplus -= opus.PacketDuration2(c.preRoll[0])
	}
	return c.writePages(packets)
}

// selectSegment makes the open segment one that can take input at ticks, and returns the samples that it lacks before ticks.
func (c *Converter) selectSegment(ticks int64) (gap int64, err error) {
	if last := c.latest; last != nil {
		gap = ticks - (last.ticks + min(last.endSample, c.writtenSamples) - last.firstSample)
		if last.endSample == openEnd && -maxPacketSamples <= gap && gap <= maxFilledGap {
			return gap, nil
		} else if last.tail == tailIsUndecided && max(gap, -gap) <= maxPacketSamples {
			return gap, c.continueSegment()
		}
	}
	if err := cmp.Or(c.endSegment(tailIsLive), c.ConfirmPause(), c.writePages(c.preRoll)); err != nil {
		return 0, err
	}
	c.addSegment(c.writtenSamples, ticks)
	return 0, nil
}

// continueSegment follows a Flush with a segment that starts with the tail of the latest one, and has the same frame boundaries.
func (c *Converter) continueSegment() error {
	last, paddingSamples := c.latest, int64(0)
	for (c.writtenSamples+paddingSamples+countSamples(c.preRoll)-last.endSample)%media.AudioFrameSamples != 0 {
		paddingSamples += minPacketSamples
	}
	end, overlap := c.writtenSamples+paddingSamples+countSamples(c.preRoll), min(last.endSample-last.firstSample, tailSamples)
	c.setTail(tailIsReplaced)
	c.addSegment(end-overlap, last.ticks+last.endSample-last.firstSample-overlap)
	return c.writePages(append(listFiller(silences, paddingSamples), c.preRoll...))
}

func (c *Converter) addSegment(firstSample, ticks int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.latest = &segment{firstSample: firstSample, endSample: openEnd, ticks: ticks}
	c.segments = append(c.segments, c.latest)
}

func (c *Converter) setTail(tail tailState) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.latest.endSample, c.latest.tail = min(c.latest.endSample, c.writtenSamples), tail
}

// endSegment ends the open segment, if there is one, and makes ffmpeg output its frames.
func (c *Converter) endSegment(tail tailState) error {
	if c.latest == nil || c.latest.endSample != openEnd {
		return nil
	}
	c.setTail(tail)
	return c.writePages(listFiller(silences, flushSamples))
}

// Flush outputs the frames that ffmpeg holds until further input, which would arrive late by a pause. The pause stays a gap.
// The last frames would have silence in place of audio that is only delayed, so they wait for further input or ConfirmPause.
func (c *Converter) Flush() error { return c.endSegment(tailIsUndecided) }

// ConfirmPause outputs the frames that wait since a Flush, as withheld ones.
func (c *Converter) ConfirmPause() error {
	if c.latest == nil || c.latest.tail != tailIsUndecided {
		return nil
	}
	c.setTail(tailIsRecorded)
	// Only further output wakes the goroutine that has those frames.
	return c.writePages(listFiller(silences, flushSamples))
}

// listFiller returns sampleCount samples of packets, rounded down to a multiple of minPacketSamples.
func listFiller(packets [][]byte, sampleCount int64) (filler [][]byte) {
	for _, packet := range packets {
		for duration := opus.PacketDuration2(packet); sampleCount >= duration; sampleCount -= duration {
			filler = append(filler, packet)
		}
	}
	return filler
}

func countSamples(packets [][]byte) (sampleCount int64) {
	for _, packet := range packets {
		sampleCount += opus.PacketDuration2(packet)
	}
	return sampleCount
}

func (c *Converter) writePages(packets [][]byte) error {
	for _, packet := range packets {
		if err := c.writePage(packet); err != nil {
			return err
		}
	}
	return nil
}

func (c *Converter) writePage(packet []byte) error {
	if c.writtenSamples += opus.PacketDuration2(packet); c.hasStalled() {
		c.process.Kill(errStalled)
	}
	defer time.AfterFunc(stallTimeout, func() { c.process.Kill(errStalled) }).Stop()
	return c.ogg.WriteRTP(&rtp.Packet{Header: rtp.Header{Timestamp: uint32(c.writtenSamples + oggPreSkip)}, Payload: packet})
}

func (c *Converter) hasStalled() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.pendingSince.IsZero() && c.writtenSamples-c.readSamples > maxPendingSamples {
		c.pendingSince = time.Now()
	}
	return !c.pendingSince.IsZero() && time.Since(c.pendingSince) > stallTimeout
}

// outputFrame is an AAC frame that starts at sample of its segment's input.
type outputFrame struct {
	segment *segment
	sample  int64
	data    []byte
}

func (c *Converter) readFrames(output *bufio.Reader, queue *source.Queue) {
	var waiting []outputFrame
	minTicks := int64(math.MinInt64)
	for sample, isLast := int64(-primingSamples), false; !isLast; sample += media.AudioFrameSamples {
		data, err := readADTSFrame(output)
		if isLast = err != nil; !isLast {
			if owner := c.findSegment(sample); owner != nil {
				waiting = append(waiting, outputFrame{owner, sample, data})
			}
		}
		for ; len(waiting) > 0; waiting = waiting[1:] {
			frame, tail := waiting[0], c.findTailState(waiting[0])
			if tail == tailIsUndecided && !isLast {
				break
			}
			// A segment can start with frames whose times have been used.
			if ticks := frame.segment.ticks + frame.sample - frame.segment.firstSample; tail != tailIsReplaced && ticks >= minTicks {
				minTicks = ticks + media.AudioFrameSamples/2
				queue.WritePacket(source.Packet{
					DecodeTime: media.TicksToDuration(ticks-opusDelaySamples, SampleRate), ArrivedAt: time.Now(), IsWithheld: tail != tailIsLive, Data: frame.data,
				})
			}
		}
	}
}

func readADTSFrame(output *bufio.Reader) ([]byte, error) {
	header, err := output.Peek(bitstream.ADTSHeaderSize)
	if err != nil {
		return nil, err
	}
	frame := make([]byte, max(int(header[3]&3)<<11|int(header[4])<<3|int(header[5])>>5, bitstream.ADTSHeaderSize))
	_, err = io.ReadFull(output, frame)
	return frame, err
}

// findSegment returns the segment of the frame that starts at sample, or nil if that is filler.
func (c *Converter) findSegment(sample int64) *segment {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.readSamples, c.pendingSince = sample, time.Time{}
	for len(c.segments) > 0 && c.segments[0].endSample <= sample {
		c.segments = c.segments[1:]
	}
	if len(c.segments) == 0 || sample < c.segments[0].firstSample-primingSamples {
		return nil
	}
	return c.segments[0]
}

// findTailState returns tailIsLive for a frame before its segment's tail.
func (c *Converter) findTailState(frame outputFrame) tailState {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if frame.sample+tailSamples <= frame.segment.endSample {
		return tailIsLive
	}
	return frame.segment.tail
}

// Close returns once the last AAC frame is in the queue and ffmpeg has exited.
func (c *Converter) Close() {
	defer time.AfterFunc(exitTimeout, func() { c.process.Kill(context.DeadlineExceeded) }).Stop()
	c.process.Input.Close()
	c.monitor.Wait()
}
