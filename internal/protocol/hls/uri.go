// Package hls renders Low-Latency HLS playlists. A media playlist is a pure
// function of index entries, so its text is the same on every node. Section
// numbers refer to draft-pantos-hls-rfc8216bis-22.
package hls

import (
	"fmt"
	"strconv"

	"github.com/sobel-market/livedge/internal/media"
)

// File names. The first three are in a channel's directory, and the others in
// the directory of each of its tracks.
const (
	MultivariantName = "index.m3u8"
	AudioOnlyName    = "audio.m3u8"
	SteeringName     = "steering.json"

	MediaPlaylistName = "playlist.m3u8"
	// A part is {index}MediaSuffix and a segment is SegmentPrefix{number}MediaSuffix.
	MediaSuffix   = ".m4s"
	SegmentPrefix = "s"
	// An initialization section is InitPrefix{version in hexadecimal}InitSuffix.
	InitPrefix = "init-"
	InitSuffix = ".mp4"
	// FallbackQuery allows a lower rendition or the slate in place of video that the site lacks.
	FallbackQuery = "fallback=slate"
	// NoSubstituteQuery, beside FallbackQuery, excludes the parts of a lower rendition.
	NoSubstituteQuery = "substitute=0"
	// SilenceQuery allows silence in place of audio that did not reach the origin in time.
	SilenceQuery = "fallback=silence"
	// EventsFromParameter, on a media playlist, omits the events of the entries before an index.
	EventsFromParameter = "events_from"
	// NoEventsIndex follows every entry.
	NoEventsIndex = 1<<53 - 1
	// StartParameter, on a media playlist, adds the EXT-X-START of AddStartOffset.
	StartParameter = "start"
	// SlateParameter, on MultivariantName, adds the slate as the lowest variant.
	SlateParameter = "slate"
)

// HeaderHold marks a part or a segment that ends while the host is silent.
const HeaderHold = "Livedge-Hold"

// MediaPlaylistURI returns the URI of track's playlist, relative to the channel.
func MediaPlaylistURI(track media.Track) string { return track.String() + "/" + MediaPlaylistName }

// PartURI returns the canonical URI of a part, relative to the channel.
func PartURI(track media.Track, index uint64) string {
	return track.String() + "/" + strconv.FormatUint(index, 10) + MediaSuffix
}

// InitURI returns the URI of an initialization section, relative to the channel.
func InitURI(track media.Track, version uint32) string {
	return track.String() + "/" + formatInitName(version)
}

func formatInitName(version uint32) string {
	return fmt.Sprintf("%s%08x%s", InitPrefix, version, InitSuffix)
}

// appendMediaName appends the listed URI of a part or a segment of track.
func appendMediaName(text []byte, track media.Track, prefix string, number uint64) []byte {
	return append(append(strconv.AppendUint(append(text, prefix...), number, 10), MediaSuffix...), GetListedQuery(track)...)
}

// GetListedQuery returns the query, with its question mark, that playlists add to the canonical URIs of track.
func GetListedQuery(track media.Track) string {
	switch {
	case track.IsVideo():
		return "?" + FallbackQuery
	case track == media.TrackAudio:
		return "?" + SilenceQuery
	}
	return ""
}
