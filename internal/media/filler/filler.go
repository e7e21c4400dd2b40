// Package filler derives the slate and the silence that replace missing media.
// Both are pure functions of an index entry, so every node makes the same bytes.
package filler

import (
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/media/bitstream"
)

const (
	slateFrameTicks = media.VideoTimescale / 30
	slateBitrate    = 12_000
)

var slateWriter = bitstream.NewVideoWriter(64, 36)

// SlateConfig returns the configuration of media.TrackSlate.
func SlateConfig() media.TrackConfig {
	return media.TrackConfig{Track: media.TrackSlate, Data: slateWriter.EncodeConfig(), Bitrate: slateBitrate}
}

// SlateEntry returns the time range of the slate that replaces track in entry.
// For media.TrackSlate, and for a track that entry lacks, that is the entry's own range.
func SlateEntry(entry *media.IndexEntry, track media.Track) media.TrackEntry {
	if trackEntry, found := entry.FindTrack(track); found {
		return trackEntry
	}
	start := media.DurationToTicks(entry.Start, media.VideoTimescale)
	return media.TrackEntry{
		Track: track, Timescale: media.VideoTimescale,
		StartTicks: start, DurationTicks: media.DurationToTicks(entry.End(), media.VideoTimescale) - start,
		InitVersion: slateVersion, Present: true, Keyframe: true,
	}
}

var slateVersion = SlateConfig().Version()

// SlatePayload returns grey frames over SlateEntry(entry, track). The first is
// a keyframe with in-band parameter sets, so it decodes under any track's
// initialization segment.
func SlatePayload(entry *media.IndexEntry, track media.Track) []byte {
	return encodeFrames(SlateEntry(entry, track), slateFrameTicks, func(frameNumber int) ([]byte, bool) {
		if frameNumber == 0 {
			slice := slateWriter.EncodeKeyframe(uint8(entry.Index%16), nil)
			return bitstream.AppendNALUnit(slateWriter.AppendParameterSets(nil), slice), true
		}
		return bitstream.AppendNALUnit(nil, slateWriter.EncodeDeltaFrame(frameNumber, nil)), false
	})
}

// SilentFrame returns one silent frame in the format of audioConfig.
func SilentFrame(audioConfig media.TrackConfig) []byte {
	// An AAC-LC AudioSpecificConfig has the channel configuration after 9 bits,
	// or after 33 if the sample rate is explicit; either way in bits 6 to 3 of a byte.
	data, offset := audioConfig.Data, 1
	if len(data) >= 5 && data[0]&7 == 7 && data[1]&0x80 != 0 {
		offset = 4
	}
	if len(data) <= offset {
		return bitstream.EncodeSilence(1)
	}
	return bitstream.EncodeSilence(data[offset] >> 3 & 0xf)
}

// SilencePayload returns silent frames over the time range of trackEntry.
func SilencePayload(trackEntry media.TrackEntry, audioConfig media.TrackConfig) []byte {
	frame := SilentFrame(audioConfig)
	return encodeFrames(trackEntry, media.AudioFrameSamples, func(int) ([]byte, bool) { return frame, true })
}

// encodeFrames covers the range exactly: the last frame absorbs the remainder.
func encodeFrames(timeRange media.TrackEntry, frameTicks int64, encode func(frameNumber int) (data []byte, keyframe bool)) (payload []byte) {
	if timeRange.DurationTicks <= 0 {
		return nil
	}
	frameCount := max(1, (timeRange.DurationTicks+frameTicks/2)/frameTicks)
	for frameNumber := range frameCount {
		frame := media.Frame{DecodeTime: timeRange.StartTicks + frameNumber*frameTicks, Duration: frameTicks}
		if frameNumber == frameCount-1 {
			frame.Duration = timeRange.DurationTicks - frameNumber*frameTicks
		}
		frame.Data, frame.Keyframe = encode(int(frameNumber))
		payload = frame.AppendTo(payload)
	}
	return payload
}
