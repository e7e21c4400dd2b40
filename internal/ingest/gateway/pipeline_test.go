package gateway

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"iter"
	"maps"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	mp4 "github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/client"
	"github.com/sobel-market/livedge/internal/ingest/timeline"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/media/filler"
	"github.com/sobel-market/livedge/internal/node/replica"
	"github.com/sobel-market/livedge/internal/protocol/fmp4"
	"github.com/sobel-market/livedge/internal/protocol/publish"
	"github.com/sobel-market/livedge/internal/protocol/rtmp"
	"github.com/sobel-market/livedge/internal/storage/recording"
)

// These tests pass real encoder output through a stream, a cutter and an export
// in virtual time, and compare the result with what ffmpeg decodes from the input.

// arrival is a packet with the time at which it reaches the gateway.
type arrival struct {
	rtmp.Packet
	at time.Duration
	// uplinkDelay is how much later its frame reaches the cutter.
	uplinkDelay time.Duration
}

func (a arrival) isVideoFrame() bool { return a.IsVideo && !a.IsConfig }
func (a arrival) isAudioFrame() bool { return !a.IsVideo && !a.IsConfig }

// decodedPicture is one line of ffmpeg's framecrc output.
type decodedPicture struct {
	at       time.Duration
	checksum string
}

// clip is well-formed encoder output.
type clip struct {
	arrivals []arrival
	pictures []decodedPicture
}

// runFFmpeg fails the test if ffmpeg logs an error.
func runFFmpeg(t *testing.T, input []byte, arguments string) []byte {
	t.Helper()
	if _, err := exec.LookPath("ffmpeg"); err != nil {
		t.Skip("ffmpeg is not installed")
	}
	var log bytes.Buffer
	command := exec.CommandContext(t.Context(), "ffmpeg", strings.Fields("-loglevel error -threads 1 -filter_threads 1 "+arguments)...)
	command.Stdin, command.Stderr = bytes.NewReader(input), &log
	output, err := command.Output()
	require.Empty(t, log.String()[:min(log.Len(), 500)])
	require.NoError(t, err)
	return output
}

// decodeFile decodes every track of file, and returns its pictures.
func decodeFile(t *testing.T, file []byte) (pictures []decodedPicture) {
	t.Helper()
	output := runFFmpeg(t, file, "-copyts -i pipe:0 -autoscale 0 -fps_mode passthrough -enc_time_base:v 1:90000 -f framecrc -")
	for line := range strings.Lines(string(output)) {
		if fields := strings.Fields(strings.ReplaceAll(line, ",", " ")); fields[0] == "0" {
			ticks, err := strconv.ParseInt(fields[2], 10, 64)
			require.NoError(t, err)
			pictures = append(pictures, decodedPicture{media.TicksToDuration(ticks, media.VideoTimescale), fields[5]})
		}
	}
	return pictures
}

// clips caches a *cachedClip for each value of options.
var clips sync.Map

type cachedClip struct {
	once sync.Once
	clip clip
}

// encodeClip returns 6 s of distinct pictures and a tone. options override the defaults.
func encodeClip(t *testing.T, options string) clip {
	value, _ := clips.LoadOrStore(options, &cachedClip{})
	cached := value.(*cachedClip)
	cached.once.Do(func() {
		file := runFFmpeg(t, nil, "-f lavfi -i testsrc2=size=128x96:rate=30:duration=6 -f lavfi -i sine=sample_rate=48000:duration=6 -threads 1 "+
			"-c:v libx264 -preset superfast -tune zerolatency -pix_fmt yuv420p -g 30 -sc_threshold 0 -c:a aac -aac_coder fast -b:a 48k "+
			"-output_ts_offset 1 -flvflags no_duration_filesize+no_sequence_end "+options+" -f flv -")
		cached.clip = clip{parseFLV(file), decodeFile(t, file)}
	})
	if cached.clip.arrivals == nil {
		t.Skip("the clip could not be encoded")
	}
	return clip{slices.Clone(cached.clip.arrivals), slices.Clone(cached.clip.pictures)}
}

// parseFLV returns the packets of file. Each arrives at its timestamp.
func parseFLV(file []byte) (arrivals []arrival) {
	const audioTag, videoTag = 8, 9
	for file = file[13:]; len(file) > 0; {
		size, timestamp := binary.BigEndian.Uint32(file)&0xffffff, binary.BigEndian.Uint32(file[4:])>>8
		body, packet := file[11:11+size], rtmp.Packet{IsVideo: file[0] == videoTag, Timestamp: timestamp}
		if packet.IsConfig, packet.Data = body[1] == 0, body[2:]; packet.IsVideo {
			packet.Keyframe, packet.CompositionOffset, packet.Data = body[0]>>4 == 1, int32(binary.BigEndian.Uint32(body[1:])<<8)>>8, body[5:]
		}
		if packet.IsVideo || file[0] == audioTag {
			arrivals = append(arrivals, arrival{Packet: packet, at: time.Duration(timestamp) * time.Millisecond})
		}
		file = file[15+size:]
	}
	return arrivals
}

// append returns c followed by another encoder's output, with its sequence headers, from 6.1 s on.
func (c clip) append(next clip) clip {
	const shift = 6100 * time.Millisecond
	end := c.arrivals[len(c.arrivals)-1].at
	for _, added := range next.arrivals {
		added.Timestamp, added.at = added.Timestamp+uint32(shift.Milliseconds()), max(added.at+shift, end)
		c.arrivals = append(c.arrivals, added)
	}
	for _, added := range next.pictures {
		c.pictures = append(c.pictures, decodedPicture{added.at + shift, added.checksum})
	}
	return c
}

// pipeline is a frameWriter, a timeline.Log and a recording.Store.
type pipeline struct {
	t        *testing.T
	now      time.Time
	cutter   *timeline.Cutter
	numbers  [media.TrackCount]uint64
	records  []*media.IndexRecord
	payloads map[media.PartKey][]byte
	defects  map[Defect]int
	// status is the tracks' status 2 s before the end.
	status []timeline.TrackStatus
	// afterPacket may be nil.
	afterPacket func()
}

func (p *pipeline) Configure(config client.TrackConfig) error { return p.cutter.Configure(config) }

func (*pipeline) RecordFrame(client.HostFrame, client.TrackConfig) error {
	return errors.ErrUnsupported
}

func (p *pipeline) WriteFrame(frame client.HostFrame) error {
	header := publish.Frame{
		Track: frame.Track, Keyframe: frame.Keyframe, Number: p.numbers[frame.Track], DecodeTime: frame.DecodeTime, Size: len(frame.Data),
		CompositionOffset: frame.CompositionOffset, CaptureOffset: frame.CaptureTime.Sub(testStart) - frame.DecodeTime,
	}
	if p.numbers[frame.Track]++; frame.Track == media.TrackAudio {
		header.Data = frame.Data
	} else if err := p.cutter.AddVideoData(frame.Track, header.Number, bytes.Clone(frame.Data)); err != nil {
		return err
	}
	return p.cutter.AddFrame(header, p.now)
}

func (p *pipeline) Append(part media.Part) {
	if p.payloads[part.PartKey] = part.Payload; part.Track == media.TrackIndex {
		record, err := media.DecodeIndexRecord(part.Payload)
		require.NoError(p.t, err)
		p.records = append(p.records, record)
	}
}

func (*pipeline) FindSaved(media.Track, uint64) (notice media.SaveNotice, found bool) {
	return notice, false
}

func (p *pipeline) ReadPart(_ context.Context, key media.PartKey) ([]byte, error) {
	if payload := p.payloads[key]; payload != nil {
		return payload, nil
	}
	return nil, replica.ErrAbsent
}

func (p *pipeline) ScanIndex(context.Context, string, time.Time, time.Time) iter.Seq2[*media.IndexRecord, error] {
	return func(yield func(*media.IndexRecord, error) bool) {
		for _, record := range p.records {
			if !yield(record, nil) {
				return
			}
		}
	}
}

func newPipeline(t *testing.T) *pipeline {
	p := &pipeline{t: t, now: testStart, payloads: map[media.PartKey][]byte{}, defects: map[Defect]int{}}
	var err error
	p.cutter, err = timeline.NewCutter(timeline.Options{Log: p, ReconnectWindow: time.Minute, Acknowledge: func(publish.Acknowledgement) {}}, p.now)
	require.NoError(t, err)
	return p
}

// runPipeline publishes the arrivals of each session in the order of their times.
func runPipeline(t *testing.T, sessions ...[]arrival) *pipeline {
	p := newPipeline(t)
	for _, arrivals := range sessions {
		p.publishSession(arrivals)
	}
	p.cutter.Finish(true, p.now)
	return p
}

func (p *pipeline) publishSession(arrivals []arrival) {
	t := p.t
	p.numbers = [media.TrackCount]uint64{}
	p.cutter.Start(publish.Start{Session: max(uint64(testStart.UnixMicro()), p.cutter.Session()+1)}, p.now)
	converter := newRTMPStream(p, func(defect Defect, _ error) { p.defects[defect]++ })
	slices.SortStableFunc(arrivals, func(a, b arrival) int { return cmp.Compare(a.at, b.at) })
	tickAt := p.now
	for _, next := range arrivals {
		for ; tickAt.Before(testStart.Add(next.at + next.uplinkDelay)); tickAt = tickAt.Add(100 * time.Millisecond) {
			p.cutter.Tick(tickAt)
		}
		p.now = testStart.Add(next.at + next.uplinkDelay)
		require.NoError(t, converter.writeRTMPPacket(next.Packet, testStart.Add(next.at)))
		if next.at < 6*time.Second {
			p.status = p.cutter.DescribeTracks()
		}
		if p.afterPacket != nil {
			p.afterPacket()
		}
	}
	require.NoError(t, converter.flush())
}

func (p *pipeline) exportRecording(track media.Track) []byte {
	export, err := recording.Plan(p.t.Context(), p, recording.Range{Rendition: track})
	require.NoError(p.t, err)
	var file bytes.Buffer
	_, err = export.Write(p.t.Context(), &file)
	require.NoError(p.t, err)
	return file.Bytes()
}

// packageLiveVideo returns the parts of track that live viewers get, from the first keyframe at or after from, with the slate.
func (p *pipeline) packageLiveVideo(track media.Track, from time.Duration) (file []byte) {
	for _, record := range p.records {
		entry := &record.Entry
		trackEntry, _ := entry.FindTrack(track)
		var err error
		if position := slices.IndexFunc(entry.Configs, func(config media.TrackConfig) bool { return config.Track == track }); file == nil && position >= 0 &&
			trackEntry.Keyframe && entry.CaptureTime.Sub(testStart) >= from {
			file, err = fmp4.EncodeInit(entry.Configs[position])
			require.NoError(p.t, err)
		}
		payload := p.payloads[media.PartKey{Track: track, Index: entry.Index}]
		if !trackEntry.Present {
			payload = filler.SlatePayload(entry, track)
		}
		if part, err := fmp4.EncodePart(entry.Index, payload); assert.NoError(p.t, err) && file != nil {
			file = append(file, part...)
		}
	}
	return file
}

// findCutDelay returns the largest cut delay after the show's first third and before its last second, beyond the assumed encoder delay.
func (p *pipeline) findCutDelay() (delay time.Duration) {
	for _, record := range p.records[len(p.records)/3 : len(p.records)-5] {
		delay = max(delay, record.Entry.CutDelay-assumedEncoderDelay)
	}
	return delay
}

// expectation is how a result may differ from that of a well-formed stream.
type expectation struct {
	// maxDelay is the cut delay, and maxMisalignment is between any picture and any audio frame. Both default to a frame.
	maxDelay, maxMisalignment time.Duration
	discontinuityCount        int
	// silentCount is the largest number of silent frames between the host's.
	silentCount int
	// isLiveIncomplete allows live viewers a slate or silence.
	isLiveIncomplete bool
	defects          []Defect
}

// removeOthers returns the elements of actual that have a checksum of expected.
func removeOthers(actual, expected []decodedPicture) []decodedPicture {
	return slices.DeleteFunc(actual, func(candidate decodedPicture) bool {
		return !slices.ContainsFunc(expected, func(known decodedPicture) bool { return known.checksum == candidate.checksum })
	})
}

func listChecksums(pictures []decodedPicture) (checksums []string) {
	for _, decoded := range pictures {
		checksums = append(checksums, decoded.checksum)
	}
	return checksums
}

// requireClip checks that the recording and the live parts have each picture and audio frame of source once, in order.
func (p *pipeline) requireClip(source clip, expected expectation) {
	t, file := p.t, p.exportRecording(media.TrackVideo0)
	t.Helper()
	recorded := decodeFile(t, file)
	assert.True(t, slices.IsSortedFunc(recorded, func(a, b decodedPicture) int { return cmp.Compare(a.at, b.at) }), "presentation times increase")
	recorded = removeOthers(recorded, source.pictures)
	require.Equal(t, listChecksums(source.pictures), listChecksums(recorded), "recorded pictures")
	shifts := p.requireAudio(file, source, expected)
	for index, decoded := range recorded {
		shifts = append(shifts, decoded.at-source.pictures[index].at)
	}
	assert.LessOrEqual(t, slices.Max(shifts)-slices.Min(shifts), cmp.Or(expected.maxMisalignment, time.Second/30), "misalignment")
	assert.LessOrEqual(t, p.findCutDelay(), cmp.Or(expected.maxDelay, time.Second/30), "cut delay")
	assert.EqualValues(t, expected.discontinuityCount, p.records[len(p.records)-1].Entry.DiscontinuitySequence, "discontinuities")
	assert.ElementsMatch(t, expected.defects, slices.Collect(maps.Keys(p.defects)), "defects")
	if expected.isLiveIncomplete {
		return
	}
	live := removeOthers(decodeFile(t, p.packageLiveVideo(media.TrackVideo0, -time.Hour)), source.pictures)
	assert.Equal(t, listChecksums(source.pictures), slices.Compact(listChecksums(live)), "live pictures")
	for key := range p.payloads {
		assert.NotEqual(t, media.TrackAudio, key.Track, "audio of entry %d is late", key.Index)
	}
}

// requireAudio returns the difference between each audio frame's time in file and in source.
func (p *pipeline) requireAudio(file []byte, source clip, expected expectation) (shifts []time.Duration) {
	var header mp4.Init
	var parts mp4.Parts
	require.NoError(p.t, cmp.Or(header.Unmarshal(bytes.NewReader(file)), parts.Unmarshal(file)))
	remaining := slices.DeleteFunc(slices.Clone(source.arrivals), func(candidate arrival) bool { return !candidate.isAudioFrame() })
	silentCount := 0
	for _, part := range parts {
		track := part.Tracks[0]
		for ticks, samples := int64(track.BaseTime), track.Samples; track.ID == 2 && len(samples) > 0 && len(remaining) > 0; samples = samples[1:] {
			if bytes.HasSuffix(samples[0].Payload, remaining[0].Data) {
				shifts, remaining = append(shifts, media.TicksToDuration(ticks, header.Tracks[1].TimeScale)-remaining[0].at), remaining[1:]
			} else if len(shifts) > 0 {
				silentCount++
			}
			ticks += int64(samples[0].Duration)
		}
	}
	assert.Zero(p.t, len(remaining), "audio frames from the first lost one on")
	assert.LessOrEqual(p.t, silentCount, expected.silentCount, "silent frames")
	return shifts
}

// rewrite replaces each arrival by those that a function returns. index counts the frames of its track.
type rewrite func(index int, original arrival) []arrival

func applyRewrites(arrivals []arrival, rewrites ...rewrite) []arrival {
	for _, change := range rewrites {
		var changed []arrival
		counts := map[bool]int{}
		for _, original := range arrivals {
			changed = append(changed, change(counts[original.IsVideo], original)...)
			if !original.IsConfig {
				counts[original.IsVideo]++
			}
		}
		arrivals = changed
	}
	return slices.Clone(arrivals)
}

// modify returns a rewrite that changes the arrivals that match in place.
func modify(matches func(arrival) bool, change func(index int, target *arrival)) rewrite {
	return func(index int, original arrival) []arrival {
		if matches(original) {
			change(index, &original)
		}
		return []arrival{original}
	}
}

// pipelineCase is one behaviour of an encoder.
type pipelineCase struct {
	// options select the clip. If nextOptions is set, a second encoder follows.
	options, nextOptions string
	rewrites             []rewrite
	expectation
	// check, if set, may remove from source what is expected to be lost.
	check func(t *testing.T, result *pipeline, source *clip)
}

func runCases(t *testing.T, cases map[string]pipelineCase) {
	for name, test := range cases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			source := encodeClip(t, test.options)
			if test.nextOptions != "" {
				source = source.append(encodeClip(t, test.nextOptions))
			}
			result := runPipeline(t, applyRewrites(source.arrivals, test.rewrites...))
			if test.check != nil {
				test.check(t, result, &source)
			}
			result.requireClip(source, test.expectation)
		})
	}
}
