package filler

import "github.com/sobel-market/livedge/internal/media"

const silenceSampleRate = 48_000

// SilenceConfig returns the configuration of the audio that stands in for a track that the host does not have: AAC-LC, 48 kHz, stereo.
func SilenceConfig() media.TrackConfig {
	return media.TrackConfig{Track: media.TrackAudio, Data: []byte{0x11, 0x90}}
}

var silenceVersion = SilenceConfig().Version()

// SilenceEntry returns the time range of that audio in entry, which has no audio track. It consists of whole frames.
func SilenceEntry(entry *media.IndexEntry) media.TrackEntry {
	firstFrame := media.DurationToTicks(entry.Start, silenceSampleRate) / media.AudioFrameSamples
	endFrame := media.DurationToTicks(entry.End(), silenceSampleRate) / media.AudioFrameSamples
	return media.TrackEntry{
		Track: media.TrackAudio, Timescale: silenceSampleRate, InitVersion: silenceVersion,
		StartTicks: firstFrame * media.AudioFrameSamples, DurationTicks: max(endFrame-firstFrame, 1) * media.AudioFrameSamples,
	}
}
