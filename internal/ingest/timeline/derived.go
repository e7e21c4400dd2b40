package timeline

import (
	"image"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
)

// A derived track follows the host's lowest rendition, its source, and takes no part in any decision about a cut.
// Its part has the numbers and decode times of the source's part, so an entry names it before the transcoder has
// encoded it, as it names a host's frames by their headers. A transcoder is not deterministic, so only the one that
// was running at the cut fills the slot, and derived frames are never streamed or saved in a backlog record.

// maxDerivedAbsence is how long the source is present without the derived tracks before those are removed.
// Until then their playlists continue, as they must through a restart of the transcoder or a failover.
const maxDerivedAbsence = 10 * time.Second

// derivation is the state of the derived tracks.
type derivation struct {
	// declared has the formats of the latest entry's derived tracks, from the highest down.
	declared []*format
	absence  time.Duration
	// run is nil without a transcoder.
	run *TranscoderRun
	pictureBuffer
}

// ListDerivedSizes returns the width and the height of each derived track that the latest entry declares.
func (c *Cutter) ListDerivedSizes() (sizes []image.Point) {
	for _, declared := range c.derivation.declared {
		sizes = append(sizes, image.Pt(declared.description.Width, declared.description.Height))
	}
	return sizes
}

// cutDerivedTracks appends the derived tracks to entry and state, which have the host's.
func (c *Cutter) cutDerivedTracks(entry *media.IndexEntry, state *media.OriginState, next *cut, now time.Time) {
	d := &c.derivation
	if len(entry.Tracks) == 0 {
		return
	}
	source, named := entry.Tracks[len(entry.Tracks)-1], state.Parts[len(state.Parts)-1]
	// The host's set of tracks changes only at a discontinuity.
	if len(d.declared) > 0 && (!c.IsLive() || d.declared[0].config.Track != source.Track+1) {
		d.removeTracks()
	}
	run := d.run
	if !source.Present {
		run = nil // It stays live, because the source returns with a keyframe.
	} else if run != nil && (run.session != entry.Session || run.source != source.Track || !run.continuesAt(source, now) && !c.joinRun(run, entry, next, now)) {
		run.isLive, run = false, nil
	}
	switch {
	case run != nil:
		d.absence = 0
		run.nameParts(entry.Index, source, named)
	case len(d.declared) == 0:
	case d.absence >= maxDerivedAbsence && c.startsSegment(entry, next):
		d.removeTracks()
	case source.Present:
		d.absence += entry.Duration
	}
	for _, declared := range d.declared {
		trackEntry, frames := source, media.PartFrames{Track: declared.config.Track, First: named.First, Discontinuity: named.Discontinuity}
		if trackEntry.Track, trackEntry.InitVersion, trackEntry.IsDerived = frames.Track, declared.version, true; run == nil {
			trackEntry.Present, trackEntry.Keyframe, trackEntry.IsPushOnly, trackEntry.IsBlank, trackEntry.FrameCount = false, false, false, false, 0
		} else {
			trackEntry.Keyframe = source.FrameCount > 0 && (source.Keyframe || source.FirstFrame == run.firstLive)
			frames.DecodeTimes, frames.CaptureOffset, frames.IsRepeat = named.DecodeTimes, named.CaptureOffset, named.IsRepeat
		}
		entry.Tracks, state.Parts = append(entry.Tracks, trackEntry), append(state.Parts, frames)
	}
}

func (d *derivation) removeTracks() {
	if d.declared, d.absence = nil, 0; d.run != nil {
		d.run.isLive = false
	}
}

// joinRun makes entry the first that has the pictures of run, and reports whether that is possible.
func (c *Cutter) joinRun(run *TranscoderRun, entry *media.IndexEntry, next *cut, now time.Time) bool {
	d, source := &c.derivation, entry.Tracks[len(entry.Tracks)-1]
	if !run.canJoinAt(source, now) {
		return false
	}
	formats := make([]*format, len(run.outputs))
	for index := range run.outputs {
		formats[index] = run.outputs[index].format
	}
	switch hasSameSizes := slices.EqualFunc(d.declared, formats, (*format).hasSameSize); {
	case hasSameSizes:
		// Keyframes have their parameter sets in-band, so the initialization section can stay.
		for index, declared := range d.declared {
			kept := *declared
			kept.config.Bitrate, formats[index] = formats[index].config.Bitrate, &kept
		}
	case len(d.declared) == 0:
		next.addsDerivedTracks = true
	case !source.Keyframe:
		return false // A discontinuity elsewhere would interrupt the source in players that reset their decoder.
	default:
		next.isDiscontinuous, c.discontinuityIndex = true, entry.Index
	}
	d.declared, run.isLive, run.startsAtAnyPart, run.firstLive = formats, true, true, source.FirstFrame
	return true
}

func (f *format) hasSameSize(other *format) bool {
	return f.description.Width == other.description.Width && f.description.Height == other.description.Height
}

// advanceDerivation runs after each entry.
func (c *Cutter) advanceDerivation() {
	if run := c.derivation.run; run != nil {
		run.writePictures()
		run.saveCompleteParts()
	}
	c.derivation.dropPassedPictures()
}
