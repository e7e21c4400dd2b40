package hls

import (
	"bytes"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
)

const (
	// partHoldBack is how far from the end a player that reads parts starts by default.
	partHoldBack = 650 * time.Millisecond
	// startMargin keeps a start position clear of a segment's boundary.
	startMargin = 100 * time.Millisecond
	// maxStartSpan is how far back a keyframe may be and still be listed when the player asks for it.
	maxStartSpan = 3400 * time.Millisecond
	// minKeyframeSpan is the least media after a keyframe with which a player starts there.
	minKeyframeSpan = 550 * time.Millisecond
	// keyframeLead is three parts, in the middle of the first.
	keyframeLead = 500 * time.Millisecond
)

// StartsDependentSegment reports whether entry starts a segment without a
// keyframe in the highest rendition that is present.
func StartsDependentSegment(entry *media.IndexEntry) bool {
	position := slices.IndexFunc(entry.Tracks, func(track media.TrackEntry) bool { return track.Track.IsVideo() && track.Present })
	return entry.PartInSegment == 0 && position >= 0 && !entry.Tracks[position].Keyframe
}

// findKeyframeSegment returns the position of the last independent segment of
// entries that starts at least minKeyframeSpan before their end, or -1.
func findKeyframeSegment(entries []*media.IndexEntry) int {
	for position, entry := range slices.Backward(entries) {
		if entry.PartInSegment == 0 && !StartsDependentSegment(entry) && entries[len(entries)-1].End()-entry.Start >= minKeyframeSpan {
			return position
		}
	}
	return -1
}

// FindStartDistance returns how far from the end of window a joining player
// should start. Players look for a keyframe only in the segment in which they
// start. The position is early in that segment, because the end moves on until
// the player has its media playlist.
func FindStartDistance(window []*media.IndexEntry) time.Duration {
	position := findKeyframeSegment(window)
	if position < 0 || !slices.ContainsFunc(window, StartsDependentSegment) {
		return partHoldBack
	}
	if span := window[len(window)-1].End() - window[position].Start; span <= maxStartSpan {
		return max(partHoldBack, span-startMargin)
	}
	return partHoldBack
}

// findStartOffset returns the TIME-OFFSET of a media playlist, which only
// video.js prefers to that of the multivariant playlist. It is keyframeLead
// before a keyframe. video.js repeats the initialization section with its first
// parts, which discards the pictures up to the next keyframe, and stalls for 3 s
// if it has shown one by then.
func findStartOffset(window []*media.IndexEntry) (offset time.Duration, found bool) {
	last, position := window[len(window)-1], findKeyframeSegment(window)
	if position <= 0 || last.EndOfShow || listTracks(last).Without(media.TrackAudio) == 0 {
		return 0, false
	}
	// gohlslib rejects an offset of 0.
	return max(startMargin, window[position].Start-window[0].Start-keyframeLead), true
}

// AddStartOffset returns text, the media playlist of window, with an EXT-X-START for video.js.
// The offset changes between versions, which §6.2.1 does not permit, so it needs StartParameter.
func AddStartOffset(text []byte, window []*media.IndexEntry) []byte {
	const tag = "#EXT-X-START:TIME-OFFSET="
	offset, found := findStartOffset(window)
	body, hasHeader := bytes.CutPrefix(text, []byte(mediaPlaylistHeader))
	// A regional node of an earlier release renders the tag itself.
	if !found || !hasHeader || bytes.HasPrefix(body, []byte(tag)) {
		return text
	}
	return append(append(appendSeconds([]byte(mediaPlaylistHeader+tag), offset), ",PRECISE=YES\n"...), body...)
}

// HasIndependentSegments reports whether window lasts MinPlaylistDuration, and each of its segments starts with a keyframe in every rendition.
func HasIndependentSegments(window []*media.IndexEntry) bool {
	isDependent := func(track media.TrackEntry) bool { return track.Track.IsVideo() && (!track.Present || !track.Keyframe) }
	return len(window) > 0 && window[len(window)-1].End()-window[0].Start >= MinPlaylistDuration &&
		!slices.ContainsFunc(window, func(entry *media.IndexEntry) bool {
			return entry.PartInSegment == 0 && slices.ContainsFunc(entry.Tracks, isDependent)
		})
}
