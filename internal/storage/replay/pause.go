package replay

import (
	"context"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/media/bitstream"
	"github.com/sobel-market/livedge/internal/protocol/fmp4"
	"github.com/sobel-market/livedge/internal/storage/catalog"
)

// blankInterval is the duration of a blank picture, which has a byte for each macroblock.
const blankInterval = 200 * time.Millisecond

// loadBlanks encodes the blank picture of each pause at the ends of the segment whose track is needed.
func (i *Input) loadBlanks(ctx context.Context, read ReadSlots, isNeeded func(media.Track) bool) error {
	for _, pause := range slices.Concat(i.plan.EarlierPauses, i.plan.Pauses) {
		if _, isLoaded := i.blanks[blankKey{pause.Track, pause.End}]; isLoaded || !isNeeded(pause.Track) {
			continue
		}
		plan := catalog.SegmentPlan{End: pause.Position + 1, Periods: i.plan.Periods}
		plan.Sources = []catalog.Span{pause.GetReferenceEntries()}
		references, err := LoadRendition(ctx, read, i.channel, &plan, pause.Track)
		if err != nil {
			return err
		}
		pictures, err := (&trackLayout{Input: references, track: pause.Track}).mergeFrames()
		if err != nil {
			return err
		}
		i.blanks[blankKey{pause.Track, pause.End}] = encodeBlank(pictures, &pause)
	}
	return nil
}

// blankKey is the track and the end of a catalog.Pause.
type blankKey struct {
	track media.Track
	end   time.Duration
}

// encodeBlank returns a grey picture at which a decoder can start, and which keeps its references. It returns nil unless pictures end with pause.
func encodeBlank(pictures []sample, pause *catalog.Pause) []byte {
	description, err := fmp4.Describe(media.TrackConfig{Track: pause.Track, Data: pause.Config})
	if err != nil || len(pictures) == 0 || pictures[len(pictures)-1].Number+1 != pause.NextNumber {
		return nil
	}
	var history bitstream.PictureHistory
	for _, picture := range pictures {
		history.AddPicture(picture.Data, description.SequenceSet, picture.DecodeTime, picture.CompositionOffset)
	}
	blank := history.EncodeBlank()
	if blank == nil {
		return nil
	}
	// A player that starts here needs the host's parameter sets for the pictures after the pause.
	sequenceSets, pictureSets, _ := bitstream.ParseAVCConfig(pause.Config) // Describe has parsed it.
	units := slices.Concat(sequenceSets, pictureSets, slices.Collect(bitstream.NALUnits(blank)))
	return bitstream.JoinNALUnits(slices.Insert(units, len(units)-1, bitstream.RecoveryPointUnit))
}

// appendBlanks covers the time from start to end, and reports whether the track has a blank picture for one of pauses.
func (l *trackLayout) appendBlanks(pauses []catalog.Pause, start, end time.Duration) bool {
	index := slices.IndexFunc(pauses, func(pause catalog.Pause) bool { return pause.Track == l.track })
	if index < 0 || l.blanks[blankKey{l.track, pauses[index].End}] == nil {
		return false
	}
	picture := media.SourceFrame{Keyframe: true, Data: l.blanks[blankKey{l.track, pauses[index].End}]}
	for ; start+defaultFrameInterval < end; start += blankInterval {
		l.samples = append(l.samples, sample{SourceFrame: picture, position: start})
	}
	return len(l.samples) > 0
}
