// Package transcoding decides which renditions are derived from a source, what they cost, and which
// channels get a node's transcoding cores. It performs no I/O.
package transcoding

import (
	"image"
	"math"
	"slices"

	"github.com/sobel-market/livedge/internal/media"
)

const (
	// MinAutoBitrate is the bitrate in bit/s of the host's lowest rendition above which transcode: auto derives lower ones.
	MinAutoBitrate = 600_000
	// minAutoKeyframeSize takes 500 ms at MinAutoBitrate. After a longer wait for its audio, a push viewer loses the following pictures.
	minAutoKeyframeSize = MinAutoBitrate / 8 / 2
	// minShortSide keeps every rendition larger than the slate.
	minShortSide = 48
	// maxAspectRatio bounds the pixels of a rendition.
	maxAspectRatio = 4
	minBitrate     = 40_000
	// maxDrift is the factor by which a source's size or frame rate may change before the transcoder restarts, and
	// maxBitrateDrift that of a target bitrate, which follows the scene.
	maxDrift        = 1.5
	maxBitrateDrift = 2
	// maxAspectError is the change of a source's aspect ratio that keeps the sizes of the renditions.
	maxAspectError = 0.03
)

// The cost of a transcoder in cores, measured on AMD EPYC with ffmpeg 5.1 (docs/reference/transcoding.md).
const (
	baseCores = 0.01
	// The factors apply to megapixels a second, and to Mbit/s.
	decodeCoresPerMegapixel = 0.0015
	scaleCoresPerMegapixel  = 0.0006
	encodeCoresPerMegapixel = 0.008
	decodeCoresPerMegabit   = 0.012
)

// rung is the limits of one derived rendition.
type rung struct {
	shortSide, bitrate int
	// sizeRatio and bitrateRatio limit both against the source's.
	sizeRatio, bitrateRatio float64
}

var (
	// upperRung improves the picture of viewers who have one anyway, so only transcode: always has it, for a source of twice the next rung's size.
	upperRung  = rung{480, 1_200_000, 2.0 / 3, 0.6}
	lowerRungs = []rung{{360, 400_000, 2.0 / 3, 0.35}, {180, 120_000, 1.0 / 3, 0.12}}
)

// Rendition is one output of a transcoder.
type Rendition struct {
	Width  int `json:"width"`
	Height int `json:"height"`
	// Bitrate is in bit/s.
	Bitrate int `json:"bitrate"`
}

// Ladder is the work of one transcoder.
type Ladder struct {
	Source media.VideoSource
	// Renditions has the highest first. It is empty if the source is too small, or if no track is free.
	Renditions []Rendition
}

// FitsSlowLink reports whether a link of MinAutoBitrate carries source, so that transcode: auto derives nothing from it.
func FitsSlowLink(source media.VideoSource) bool {
	return source.Bitrate <= MinAutoBitrate && source.KeyframeSize <= minAutoKeyframeSize
}

// PlanLadder returns the renditions to derive from source. isFull adds those that give no viewer a picture, only a better one.
func PlanLadder(source media.VideoSource, isFull bool) Ladder {
	ladder, rungs, sourceSide := Ladder{Source: source}, lowerRungs, min(source.Width, source.Height)
	freeTrackCount := media.TrackCount - 1 - int(source.Track)
	if isFull && sourceSide >= 2*lowerRungs[0].shortSide && freeTrackCount > len(rungs) {
		rungs = append([]rung{upperRung}, rungs...)
	}
	for _, limits := range rungs[:min(len(rungs), freeTrackCount)] {
		shortSide := min(float64(limits.shortSide), limits.sizeRatio*float64(sourceSide))
		if shortSide < minShortSide || max(source.Width, source.Height) > maxAspectRatio*sourceSide {
			break
		}
		scaleSide := func(side int) int { return 2 * int(math.Round(float64(side)*shortSide/float64(sourceSide)/2)) }
		ladder.Renditions = append(ladder.Renditions, Rendition{
			Width: scaleSide(source.Width), Height: scaleSide(source.Height),
			Bitrate: max(min(limits.bitrate, int(limits.bitrateRatio*float64(source.Bitrate)/1000)*1000), minBitrate),
		})
	}
	return ladder
}

// CanReplace reports whether a transcoder for l can take the source of planned, and gives the same tracks with pictures of the right shape.
func (l Ladder) CanReplace(planned Ladder) bool {
	current, next := l.Source, planned.Source
	return current.Session == next.Session && current.Track == next.Track && hasSameShape(current.Width, current.Height, next.Width, next.Height) &&
		len(l.Renditions) == len(planned.Renditions)
}

// HasDrifted reports whether a transcoder for l, which CanReplace planned, misses the sizes or bitrates of planned by much.
func (l Ladder) HasDrifted(planned Ladder) bool {
	return !isNear(l.Source.FrameRate, planned.Source.FrameRate) || !slices.EqualFunc(l.Renditions, planned.Renditions, func(a, b Rendition) bool {
		return max(a.Bitrate, b.Bitrate) <= maxBitrateDrift*min(a.Bitrate, b.Bitrate) && isNear(float64(a.Height), float64(b.Height))
	})
}

// KeepSizes gives the renditions the sizes that viewers already have, if those still suit the source. That saves a discontinuity.
func (l *Ladder) KeepSizes(sizes []image.Point) {
	suitsRendition := func(size image.Point, planned Rendition) bool {
		return hasSameShape(size.X, size.Y, planned.Width, planned.Height) && isNear(float64(size.Y), float64(planned.Height))
	}
	if slices.EqualFunc(sizes, l.Renditions, suitsRendition) {
		for index, size := range sizes {
			l.Renditions[index].Width, l.Renditions[index].Height = size.X, size.Y
		}
	}
}

func isNear(a, b float64) bool { return max(a, b) <= maxDrift*min(a, b) }

func hasSameShape(width, height, otherWidth, otherHeight int) bool {
	return math.Abs(float64(width*otherHeight)/float64(height*otherWidth)-1) <= maxAspectError
}

// EstimateCores returns the CPU time that a transcoder for l takes in a second.
func (l Ladder) EstimateCores() float64 {
	countMegapixels := func(width, height int) float64 { return float64(width*height) * l.Source.FrameRate / 1e6 }
	sourceMegapixels := countMegapixels(l.Source.Width, l.Source.Height)
	cores := baseCores + decodeCoresPerMegapixel*sourceMegapixels + decodeCoresPerMegabit*float64(l.Source.Bitrate)/1e6
	for _, rendition := range l.Renditions {
		cores += scaleCoresPerMegapixel*sourceMegapixels + encodeCoresPerMegapixel*countMegapixels(rendition.Width, rendition.Height)
	}
	return cores
}

// ListBitrates returns the bitrate of each rendition.
func (l Ladder) ListBitrates() (bitrates []int) {
	for _, rendition := range l.Renditions {
		bitrates = append(bitrates, rendition.Bitrate)
	}
	return bitrates
}
