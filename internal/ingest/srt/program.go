package srt

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/asticode/go-astits"

	"github.com/sobel-market/livedge/internal/ingest/source"
	"github.com/sobel-market/livedge/internal/media"
)

// registeredCodecs names the codecs of private streams by their registration descriptor.
var registeredCodecs = map[string]source.UnsupportedCodecError{
	"Opus": {Codec: "Opus"}, "BSSD": {Codec: "SMPTE 302M"}, "AC-3": {Codec: "AC-3"}, "EAC3": {Codec: "E-AC-3"}, "AC-4": {Codec: "AC-4"},
	"DTS1": {Codec: "DTS"}, "DTS2": {Codec: "DTS"}, "DTS3": {Codec: "DTS"},
	"AV01": {IsVideo: true, Codec: "AV1"}, "HEVC": {IsVideo: true, Codec: "H265"}, "VC-1": {IsVideo: true, Codec: "VC-1"},
}

func (s *transportStream) applyTable(table *astits.DemuxerData) error {
	if table.PAT != nil {
		// Program 0 is the network information table.
		if position := slices.IndexFunc(table.PAT.Programs, func(program *astits.PATProgram) bool { return program.ProgramNumber != 0 }); position >= 0 {
			s.program = *table.PAT.Programs[position]
		}
	}
	if table.PMT == nil || table.PMT.ProgramNumber != s.program.ProgramNumber {
		return nil
	}
	return s.applyProgramMap(table.PMT.ElementaryStreams)
}

// applyProgramMap ends the streams that declared lacks. A new one takes the track that has become free.
func (s *transportStream) applyProgramMap(declared []*astits.PMTElementaryStream) error {
	var isUsed [media.MaxRenditions]bool
	hasAudio := false
	for pid, stream := range s.streams {
		switch {
		case !slices.ContainsFunc(declared, func(other *astits.PMTElementaryStream) bool {
			return other.ElementaryPID == pid && other.StreamType == getStreamType(stream.isVideo)
		}):
			stream.finish(false)
			delete(s.streams, pid)
		case stream.isVideo:
			isUsed[stream.trackID] = true
		default:
			hasAudio = true
		}
	}
	for _, added := range declared {
		switch trackID := slices.Index(isUsed[:], false); {
		case s.streams[added.ElementaryPID] != nil:
		case added.StreamType == getStreamType(true) && trackID < 0:
			return fmt.Errorf("the program map exceeds the limit of %d H.264 tracks", media.MaxRenditions)
		case added.StreamType == getStreamType(true):
			s.streams[added.ElementaryPID], isUsed[trackID] = &elementaryStream{isVideo: true, trackID: uint8(trackID), queue: s.queue, clock: &s.clock}, true
		case added.StreamType == getStreamType(false) && !hasAudio:
			s.streams[added.ElementaryPID], hasAudio = &elementaryStream{queue: s.queue, clock: &s.clock}, true
		}
	}
	hasVideo := slices.Contains(isUsed[:], true)
	for _, ignored := range declared {
		// Another codec is an alternative if its kind of media has a supported track.
		switch codec, isKnown := findCodec(ignored); {
		case isKnown && (codec.IsVideo && !hasVideo || !codec.IsVideo && !hasAudio):
			return codec
		case !isKnown && (!hasAudio || !hasVideo) && !s.hasReportedUnknownStream:
			s.hasReportedUnknownStream = true
			s.queue.ReportMalformed(false, fmt.Errorf("PID %d is ignored: its stream type %#02x names no known codec, expected H.264 or AAC", ignored.ElementaryPID, uint8(ignored.StreamType)))
		}
	}
	s.queue.ExpectTracks(len(s.streams))
	return nil
}

func getStreamType(isVideo bool) astits.StreamType {
	if isVideo {
		return astits.StreamTypeH264Video
	}
	return astits.StreamTypeAACAudio
}

// findCodec reports whether declared is audio or video.
func findCodec(declared *astits.PMTElementaryStream) (codec source.UnsupportedCodecError, found bool) {
	if kind := declared.StreamType; kind.IsVideo() || kind.IsAudio() {
		return source.UnsupportedCodecError{IsVideo: kind.IsVideo(), Codec: kind.String()}, true
	}
	for _, descriptor := range declared.ElementaryStreamDescriptors {
		if descriptor.AC3 != nil || descriptor.EnhancedAC3 != nil {
			return registeredCodecs["AC-3"], true
		} else if descriptor.Registration != nil && !found {
			codec, found = registeredCodecs[string(binary.BigEndian.AppendUint32(nil, descriptor.Registration.FormatIdentifier))]
		}
	}
	return codec, found
}
