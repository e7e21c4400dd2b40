package scan

import (
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"net/url"
	"strconv"
	"time"

	"github.com/sobel-market/livedge/internal/protocol/hls"
)

// Playlist is the part of a livedge media playlist that a viewer uses.
type Playlist struct {
	// Parts have consecutive indexes. There is at least one.
	Parts  []Part
	Events []Event
	// NextEventSequence and ShowStartIndex are those of the last entry, or 0.
	NextEventSequence, ShowStartIndex uint64
	// Ended is true if the playlist has EXT-X-ENDLIST.
	Ended bool
}

// Part is one EXT-X-PART.
type Part struct {
	Index, Segment        uint64
	PartInSegment         int
	InitVersion           uint32
	Independent           bool
	CaptureTime           time.Time
	DiscontinuitySequence uint64
}

// Event is one timed event.
type Event struct {
	Sequence    uint64
	ID, Type    string
	Data        []byte
	CaptureTime time.Time
}

// Parse replaces the contents of p, and reuses its slices.
func (p *Playlist) Parse(text []byte) error {
	*p = Playlist{Parts: p.Parts[:0], Events: p.Events[:0]}
	var next Part
	for line := range bytes.Lines(text) {
		tag, value, _ := bytes.Cut(bytes.TrimSpace(line), []byte(":"))
		var err error
		switch string(tag) {
		case "#EXT-X-MEDIA-SEQUENCE":
			next.Segment, err = strconv.ParseUint(string(value), 10, 64)
		case "#EXT-X-DISCONTINUITY-SEQUENCE":
			next.DiscontinuitySequence, err = strconv.ParseUint(string(value), 10, 64)
		case "#EXT-X-DISCONTINUITY":
			next.DiscontinuitySequence++
		case "#EXT-X-MAP":
			var version uint64
			version, err = strconv.ParseUint(string(findBetween(value, hls.InitPrefix, hls.InitSuffix)), 16, 32)
			next.InitVersion = uint32(version)
		case "#EXT-X-PROGRAM-DATE-TIME":
			err = next.CaptureTime.UnmarshalText(value)
		case "#EXT-X-PART":
			err = p.addPart(&next, value)
		case "#EXTINF":
			next.Segment, next.PartInSegment = next.Segment+1, 0
		case "#EXT-X-DATERANGE":
			err = p.addEvent(value)
		case hls.NextEventSequenceComment:
			p.NextEventSequence, err = strconv.ParseUint(string(value), 10, 64)
		case hls.ShowStartComment:
			p.ShowStartIndex, err = strconv.ParseUint(string(value), 10, 64)
		case "#EXT-X-ENDLIST":
			p.Ended = true
		}
		if err != nil {
			return fmt.Errorf("parse playlist line %.120q: %w", line, err)
		}
	}
	if len(p.Parts) == 0 {
		return errors.New("playlist lists no part")
	}
	return nil
}

// Find returns the listed part with index.
func (p *Playlist) Find(index uint64) (Part, bool) {
	if offset := index - p.Parts[0].Index; offset < uint64(len(p.Parts)) {
		return p.Parts[offset], true
	}
	return Part{}, false
}

func (p *Playlist) addPart(next *Part, attributes []byte) error {
	seconds, err := strconv.ParseFloat(string(findBetween(attributes, "DURATION=", ",")), 64)
	if err != nil {
		return err
	}
	if next.Index, err = strconv.ParseUint(string(findBetween(attributes, `URI="`, hls.MediaSuffix)), 10, 64); err != nil {
		return err
	}
	if len(p.Parts) > 0 && next.Index != p.Parts[len(p.Parts)-1].Index+1 {
		return fmt.Errorf("part %d follows part %d", next.Index, p.Parts[len(p.Parts)-1].Index)
	}
	next.Independent = bytes.Contains(attributes, []byte("INDEPENDENT=YES"))
	p.Parts = append(p.Parts, *next)
	next.PartInSegment++
	next.CaptureTime = next.CaptureTime.Add(time.Duration(seconds * float64(time.Second)))
	return nil
}

func (p *Playlist) addEvent(attributes []byte) error {
	var event Event
	var errs [5]error
	event.ID, errs[0] = url.PathUnescape(string(findBetween(attributes, `ID="`, `"`)))
	event.Type, errs[1] = url.PathUnescape(string(findBetween(attributes, `,X-TYPE="`, `"`)))
	event.Data, errs[2] = base64.StdEncoding.AppendDecode(nil, findBetween(attributes, `,X-DATA="`, `"`))
	errs[3] = event.CaptureTime.UnmarshalText(findBetween(attributes, `,START-DATE="`, `"`))
	if digits := findBetween(attributes, `,X-SEQUENCE="`, `"`); len(digits) > 0 {
		event.Sequence, errs[4] = strconv.ParseUint(string(digits), 10, 64)
	}
	p.Events = append(p.Events, event)
	return errors.Join(errs[:]...)
}

// findBetween returns the text after the first prefix, up to the next suffix.
func findBetween(text []byte, prefix, suffix string) []byte {
	_, text, _ = bytes.Cut(text, []byte(prefix))
	text, _, _ = bytes.Cut(text, []byte(suffix))
	return text
}
