package load

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/testbed/history"
)

// playlist is a parsed media playlist. It has at least one part.
type playlist struct {
	textHash        uint64
	parts, segments []listedItem
	initURI         string
	// oldestCapture is that of the first listed sample.
	oldestCapture time.Time
}

// listedItem is a part or a segment.
type listedItem struct {
	uri string
	// number is a part's index, or a segment's media sequence number.
	number  uint64
	capture time.Time
	// hash covers everything that the playlist states about the item.
	hash uint64
}

// playlistParser holds the tags that apply to the following lines.
type playlistParser struct {
	playlist
	segment, discontinuity uint64
	partInSegment          int
	segmentCapture         time.Time
	partOffset             time.Duration
	segmentTag             string
}

// parsePlaylist is written from draft-pantos-hls-rfc8216bis, apart from the nodes' renderer.
func parsePlaylist(text string) (*playlist, error) {
	parser := playlistParser{playlist: playlist{parts: make([]listedItem, 0, 24), segments: make([]listedItem, 0, 4)}}
	for line := range strings.Lines(text) {
		if err := parser.parseLine(strings.TrimSpace(line)); err != nil {
			return nil, fmt.Errorf("line %q: %w", strings.TrimSpace(line), err)
		}
	}
	if len(parser.parts) == 0 || parser.oldestCapture.IsZero() {
		return nil, errors.New("no part with a date is listed")
	}
	return &parser.playlist, nil
}

func (p *playlistParser) parseLine(line string) (err error) {
	switch tag, value, _ := strings.Cut(line, ":"); {
	case tag == "#EXT-X-MEDIA-SEQUENCE":
		p.segment, err = strconv.ParseUint(value, 10, 64)
	case tag == "#EXT-X-DISCONTINUITY-SEQUENCE":
		p.discontinuity, err = strconv.ParseUint(value, 10, 64)
	case tag == "#EXT-X-DISCONTINUITY":
		p.discontinuity++
	case tag == "#EXT-X-MAP":
		p.initURI = findAttribute(value, "URI")
	case tag == "#EXT-X-PROGRAM-DATE-TIME":
		if p.segmentCapture, err = time.Parse(time.RFC3339Nano, value); p.oldestCapture.IsZero() {
			p.oldestCapture = p.segmentCapture
		}
	case tag == "#EXT-X-PART":
		return p.addPart(value)
	case tag == "#EXTINF":
		p.segmentTag = value
	case line != "" && line[0] != '#':
		p.segments = append(p.segments, listedItem{line, p.segment, p.segmentCapture, p.hashItem(p.segmentTag+line, -1)})
		p.segment, p.partInSegment, p.partOffset = p.segment+1, 0, 0
	}
	return err
}

func (p *playlistParser) addPart(attributes string) error {
	uri := findAttribute(attributes, "URI")
	name, _, _ := strings.Cut(uri, ".")
	index, indexErr := strconv.ParseUint(name, 10, 64)
	duration, durationErr := time.ParseDuration(findAttribute(attributes, "DURATION") + "s")
	if count := len(p.parts); count > 0 && index != p.parts[count-1].number+1 {
		return fmt.Errorf("part %d follows part %d", index, p.parts[count-1].number)
	}
	p.parts = append(p.parts, listedItem{uri, index, p.segmentCapture.Add(p.partOffset), p.hashItem(attributes, p.partInSegment)})
	p.partInSegment, p.partOffset = p.partInSegment+1, p.partOffset+duration
	return errors.Join(indexErr, durationErr)
}

func (p *playlistParser) hashItem(description string, position int) (hash uint64) {
	for _, value := range [...]uint64{
		p.segment, uint64(position), p.discontinuity, uint64(p.segmentCapture.UnixNano()), xxhash.Sum64String(p.initURI), xxhash.Sum64String(description),
	} {
		hash = chainDigest(hash, value)
	}
	return hash
}

// findAttribute returns a value without its quotes. No listed URI has a comma.
func findAttribute(attributes, name string) string {
	for attribute := range strings.SplitSeq(attributes, ",") {
		if key, value, _ := strings.Cut(attribute, "="); key == name {
			return strings.Trim(value, `"`)
		}
	}
	return ""
}

// playlistCache has the latest versions of one channel's playlists, so that a
// version is parsed once however many viewers receive it.
type playlistCache struct {
	mutex    sync.Mutex
	versions [media.TrackCount][4]*playlist
}

// readPlaylist parses text, and records its entries unless it is a known version.
// It records a text that cannot be parsed as a defect and returns nil.
func (g *Generator) readPlaylist(channel, node int, track media.Track, text []byte) *playlist {
	cache, textHash := &g.playlists[channel], xxhash.Sum64(text)
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	versions := &cache.versions[track]
	for _, version := range versions {
		if version != nil && version.textHash == textHash {
			return version
		}
	}
	event := history.Event{Kind: history.KindEntry, Time: g.readClock(), Channel: channel, Node: node, Track: track}
	parsed, err := parsePlaylist(string(text))
	if err != nil {
		event.Text = err.Error()
		g.Recorder.Record(&event)
		return nil
	}
	parsed.textHash = textHash
	copy(versions[1:], versions[:])
	versions[0] = parsed
	recordItems := func(items []listedItem, flags history.Flags) {
		for _, item := range items {
			event.Flags, event.Index, event.Hash = flags, item.number, item.hash
			g.Recorder.Record(&event)
		}
	}
	recordItems(parsed.parts, 0)
	recordItems(parsed.segments, history.FlagSegment)
	return parsed
}
