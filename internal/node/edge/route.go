package edge

import (
	"bytes"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/hls"
)

// resource is the kind of a URL under /live/{channel}/.
type resource uint8

const (
	resourceUnknown resource = iota
	resourceSession
	resourcePush
	resourceMultivariant
	resourceAudioOnly
	resourceSteering
	resourcePlaylist
	resourcePart
	resourceSegment
	resourceInit
	resourceReport
	resourceEvents
)

// isEntryPoint reports whether viewers join at r.
func (r resource) isEntryPoint() bool { return resourceSession <= r && r <= resourceAudioOnly }

// isListed reports whether playlists refer to r.
func (r resource) isListed() bool { return resourcePlaylist <= r && r <= resourceInit }

// tokenDirectory precedes a playback token in a path.
const tokenDirectory = "token/"

// route is a parsed path. Its slices alias the path.
type route struct {
	channel, token []byte
	resource       resource
	track          media.Track
	// number is a part index, a segment number or an initialization version.
	number uint64
}

// parseRoute parses what follows /live/, without allocating.
func parseRoute(path []byte) (result route) {
	result.channel, path, _ = bytes.Cut(path, []byte("/"))
	if afterKeyword, hasToken := bytes.CutPrefix(path, []byte(tokenDirectory)); hasToken {
		result.token, path, _ = bytes.Cut(afterKeyword, []byte("/"))
	}
	directory, name, hasDirectory := bytes.Cut(path, []byte("/"))
	if !hasDirectory {
		result.resource = channelResources[string(path)]
		return result
	}
	for result.track = media.TrackAudio; string(directory) != result.track.String(); {
		if result.track++; int(result.track) == media.TrackCount {
			return route{}
		}
	}
	if string(name) == hls.MediaPlaylistName {
		result.resource = resourcePlaylist
		return result
	}
	for _, pattern := range numberedResources {
		digits, hasPrefix := bytes.CutPrefix(name, pattern.prefix)
		digits, hasSuffix := bytes.CutSuffix(digits, pattern.suffix)
		if number, isNumber := parseNumber(digits, pattern.base); hasPrefix && hasSuffix && isNumber {
			result.resource, result.number = pattern.resource, number
			break
		}
	}
	return result
}

var channelResources = map[string]resource{
	"session": resourceSession, "push": resourcePush, "report": resourceReport, "events": resourceEvents,
	hls.MultivariantName: resourceMultivariant, hls.AudioOnlyName: resourceAudioOnly, hls.SteeringName: resourceSteering,
}

var numberedResources = [...]struct {
	resource       resource
	prefix, suffix []byte
	base           uint64
}{
	{resourcePart, nil, []byte(hls.MediaSuffix), 10},
	{resourceSegment, []byte(hls.SegmentPrefix), []byte(hls.MediaSuffix), 10},
	{resourceInit, []byte(hls.InitPrefix), []byte(hls.InitSuffix), 16},
}

// parseNumber parses an integer below 2^53 with lowercase digits.
func parseNumber(digits []byte, base uint64) (number uint64, isNumber bool) {
	for _, character := range digits {
		digit := base
		if '0' <= character && character <= '9' {
			digit = uint64(character - '0')
		} else if character >= 'a' {
			digit = uint64(character-'a') + 10
		}
		if number = number*base + digit; digit >= base || number >= 1<<53 {
			return 0, false
		}
	}
	return number, len(digits) > 0
}

// findParameter returns the value of the first query parameter called name, still escaped.
func findParameter(query []byte, name string) (value []byte, found bool) {
	for len(query) > 0 {
		var parameter []byte
		parameter, query, _ = bytes.Cut(query, []byte("&"))
		if key, value, _ := bytes.Cut(parameter, []byte("=")); string(key) == name {
			return value, true
		}
	}
	return nil, false
}
