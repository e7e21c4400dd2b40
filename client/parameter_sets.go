package client

import (
	"slices"

	"github.com/sobel-market/livedge/internal/media/bitstream"
)

// inBandSets follows the parameter sets that a video track changes in-band. An
// origin gives a keyframe without any those of the configuration, which are then stale.
type inBandSets struct {
	// config is the configuration that sets started from.
	config     *TrackConfig
	sets       bitstream.ParameterSets
	hasChanged bool
}

// completeFrame returns the data of frame, with the current parameter sets if it is a keyframe that needs them.
func (s *inBandSets) completeFrame(frame HostFrame, config *TrackConfig) []byte {
	if !frame.Track.IsVideo() {
		return frame.Data
	}
	// Malformed parameter sets are left to the origin and the decoder.
	if s.config != config {
		*s = inBandSets{config: config}
		sequenceSets, pictureSets, _ := bitstream.ParseAVCConfig(config.Data)
		for _, unit := range slices.Concat(sequenceSets, pictureSets) {
			_, _, _ = s.sets.Add(unit)
		}
	}
	for unit := range bitstream.NALUnits(frame.Data) {
		if bitstream.IsParameterSet(unit) {
			isNew, _, _ := s.sets.Add(unit)
			s.hasChanged = s.hasChanged || isNew
		} else if bitstream.HasSliceHeader(unit) && frame.Keyframe && s.hasChanged {
			header, _ := bitstream.ParseSliceHeader(unit)
			if active, _ := s.sets.FindActive(header.PictureSetID); active != nil {
				return bitstream.JoinNALUnits(s.sets.ReplaceSets(slices.Collect(bitstream.NALUnits(frame.Data)), active))
			}
		}
	}
	return frame.Data
}
