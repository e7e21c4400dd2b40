package load

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/testbed/history"
	"github.com/sobel-market/livedge/internal/testbed/scenario"
	"github.com/sobel-market/livedge/internal/testbed/synthetic"
)

var errTruncatedBox = errors.New("a box is truncated")

// findBox returns the body of the first box of boxType in data (ISO 14496-12, 4.2).
func findBox(data []byte, boxType string) ([]byte, error) {
	for len(data) >= 8 {
		size := int(binary.BigEndian.Uint32(data))
		if size < 8 || size > len(data) {
			return nil, errTruncatedBox
		}
		if string(data[4:8]) == boxType {
			return data[8:size], nil
		}
		data = data[size:]
	}
	return nil, fmt.Errorf("box %s is missing", boxType)
}

// fieldReader reads the 32-bit fields of a full box.
type fieldReader struct {
	data  []byte
	flags uint32
	err   error
}

func openFullBox(parent []byte, boxType string) fieldReader {
	var reader fieldReader
	reader.data, reader.err = findBox(parent, boxType)
	reader.flags = reader.readField()
	return reader
}

func (r *fieldReader) readField() uint32 {
	if len(r.data) < 4 {
		if r.err == nil {
			r.err = errTruncatedBox
		}
		return 0
	}
	value := binary.BigEndian.Uint32(r.data)
	r.data = r.data[4:]
	return value
}

// readOptional reads a field that is present if the box has flag.
func (r *fieldReader) readOptional(flag, fallback uint32) uint32 {
	if r.flags&flag == 0 {
		return fallback
	}
	return r.readField()
}

// walkSamples calls visit for each sample of a fragment with one track and one
// run. It is written from ISO 14496-12, 8.8, apart from the nodes' encoder.
func walkSamples(fragment []byte, visit func(decodeTime, duration, compositionOffset int64, sample []byte)) error {
	moof, err := findBox(fragment, "moof")
	if err != nil {
		return err
	}
	traf, err := findBox(moof, "traf")
	if err != nil {
		return err
	}
	header := openFullBox(traf, "tfhd")
	header.readField() // track_ID
	header.readOptional(0x01, 0)
	header.readOptional(0x01, 0) // the two halves of base_data_offset
	header.readOptional(0x02, 0) // sample_description_index
	defaultDuration, defaultSize := header.readOptional(0x08, 0), header.readOptional(0x10, 0)

	base := openFullBox(traf, "tfdt")
	decodeTime := int64(base.readField())
	if isVersion1 := base.flags>>24 == 1; isVersion1 {
		decodeTime = decodeTime<<32 | int64(base.readField())
	}

	run := openFullBox(traf, "trun")
	sampleCount, offset := run.readField(), int(run.readOptional(0x01, 0))
	run.readOptional(0x04, 0) // first_sample_flags
	if err := errors.Join(header.err, base.err, run.err); err != nil {
		return err
	}
	for range min(int(sampleCount), len(fragment)) {
		duration, size := int64(run.readOptional(0x100, defaultDuration)), int(run.readOptional(0x200, defaultSize))
		run.readOptional(0x400, 0) // sample_flags
		compositionOffset := int64(int32(run.readOptional(0x800, 0)))
		if run.err != nil || offset+size > len(fragment) {
			return errTruncatedBox
		}
		visit(decodeTime, duration, compositionOffset, fragment[offset:offset+size])
		decodeTime, offset = decodeTime+duration, offset+size
	}
	if offset != len(fragment) {
		return fmt.Errorf("the samples end at byte %d of %d", offset, len(fragment))
	}
	return nil
}

// chainDigest extends the digest of a sequence of frames by one frame's hash.
func chainDigest(digest, frameHash uint64) uint64 { return digest*0x9e3779b97f4a7c15 + frameHash }

// describeResponse reads the stamps in a response for a part of track. If fallback, its
// Livedge-Fallback header, names a rendition, the frames must be that rendition's.
func describeResponse(fragment []byte, channel *scenario.Channel, track media.Track, fallback string, start time.Time) (history.Frames, []history.Sample) {
	substitute, err := media.ParseTrack(fallback)
	if err != nil || !substitute.IsVideo() {
		return describeFrames(nil, fragment, channel, track, start, 0)
	}
	frames, samples := describeFrames(nil, fragment, channel, substitute, start, 0)
	frames.Substitute = substitute
	return frames, samples
}

func selectStampReader(channel *scenario.Channel, track media.Track) (readStamp func([]byte) (synthetic.Stamp, bool), timescale uint32) {
	if track == media.TrackAudio {
		return synthetic.ReadAudioStamp, uint32(channel.Group.AudioSampleRate)
	}
	return synthetic.ReadVideoStamp, media.VideoTimescale
}

// findLeadingFiller returns the range on the timeline of the samples before the first host frame of fragment.
func findLeadingFiller(fragment []byte, channel *scenario.Channel, track media.Track) (start, end time.Duration) {
	readStamp, timescale := selectStampReader(channel, track)
	hasHostFrame := false
	_ = walkSamples(fragment, func(decodeTime, duration, _ int64, sample []byte) { // describeFrames reports the error.
		if _, isStamped := readStamp(sample); isStamped || hasHostFrame {
			hasHostFrame = true
			return
		}
		if end == 0 {
			start = media.TicksToDuration(decodeTime, timescale)
		}
		end = media.TicksToDuration(decodeTime+duration, timescale)
	})
	return start, end
}

// describeFrames reads the stamps in a part or a chunk of channel, and appends each host
// frame to samples. It omits the frames whose middle is before the timeline position from.
func describeFrames(samples []history.Sample, fragment []byte, channel *scenario.Channel, track media.Track, start time.Time, from time.Duration) (frames history.Frames, _ []history.Sample) {
	readStamp, timescale := selectStampReader(channel, track)
	err := walkSamples(fragment, func(decodeTime, duration, compositionOffset int64, sample []byte) {
		stamp, isStamped := readStamp(sample)
		switch {
		case !isStamped || from > 0 && media.TicksToDuration(decodeTime+duration/2, timescale) < from:
			return
		case string(stamp.Channel) != channel.ID || stamp.Track != channel.Group.FindSourceTrack(track):
			frames.Defect = fmt.Sprintf("holds frame %d of %s/%s", stamp.Index, stamp.Channel, stamp.Track)
		case frames.Count == 0:
			// A stamp has the capture time of the frame's presentation time.
			frames.First, frames.Capture = stamp.Index, stamp.CaptureTime.Sub(start)-media.TicksToDuration(compositionOffset, timescale)
			frames.MediaStart = media.TicksToDuration(decodeTime, timescale)
		case stamp.Index <= frames.Last:
			frames.Defect = fmt.Sprintf("holds frame %d after frame %d", stamp.Index, frames.Last)
		}
		frames.Count++
		frames.Last, frames.MediaEnd = stamp.Index, media.TicksToDuration(decodeTime+duration, timescale)
		hash := xxhash.Sum64(sample)
		frames.Digest, samples = chainDigest(frames.Digest, hash), append(samples, history.Sample{Capture: stamp.CaptureTime.Sub(start), Hash: hash})
	})
	if err != nil {
		frames.Defect = fmt.Sprintf("is not a fragment (%d bytes): %v", len(fragment), err)
	}
	return frames, samples
}
