package timeline

import (
	"encoding/binary"
	"slices"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/publish"
	"github.com/sobel-market/livedge/internal/protocol/wire"
)

// computeFrameDigest covers all that the host contributes to a video frame in a part. It returns 0 if header has no checksum.
func computeFrameDigest(header publish.Frame, configHash uint64) uint64 {
	if header.Checksum == 0 {
		return 0
	}
	fields := wire.AppendBool(make([]byte, 0, 40), header.Keyframe)
	for _, value := range [...]uint64{header.Checksum, configHash, uint64(header.DecodeTime), uint64(header.CompositionOffset)} {
		fields = binary.BigEndian.AppendUint64(fields, value)
	}
	return media.HashPayload(fields) | 1
}

// computePartDigest returns 0 unless each of frames has a digest.
func computePartDigest(frames []*frame) uint32 {
	digests := make([]byte, 0, 128)
	for _, source := range frames {
		if source.digest == 0 {
			return 0
		}
		digests = binary.BigEndian.AppendUint64(digests, source.digest)
	}
	return uint32(media.HashPayload(digests)) | 1
}

// contradictsDigest reports whether the frames of s, which is complete, are not those that its entry names.
func (s *slot) contradictsDigest() bool {
	return s.digest != 0 && (computePartDigest(s.frames) != s.digest ||
		slices.ContainsFunc(s.frames, func(source *frame) bool { return media.HashPayload(source.Data) != source.Checksum }))
}

// IsPartDetermined reports whether every origin builds the same part of track for record, or none, whatever a host sends.
func IsPartDetermined(record *media.IndexRecord, track media.Track) bool {
	state, _ := decodeOriginState(record)
	for position, frames := range state.ranges {
		if record.Entry.Tracks[position].Track == track {
			return frames.digest != 0 || frames.isRepeat && frames.repeat != nil
		}
	}
	return false
}
