package hls

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"net/url"
	"strconv"
	"sync"
	"time"

	"github.com/klauspost/compress/gzip"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/media/filler"
)

const (
	// TargetDuration is EXT-X-TARGETDURATION. No segment reaches 1.5 times it.
	TargetDuration = time.Second
	// MinPlaylistDuration is what a live playlist must keep when it drops a segment (§6.2.2).
	MinPlaylistDuration = 3 * TargetDuration
	// NextEventSequenceComment starts the line with the NextEventSequence of a playlist's last entry. Stock players ignore it (§4.1).
	NextEventSequenceComment = "#LIVEDGE-NEXT-EVENT-SEQUENCE"
	// ShowStartComment starts the line with the ShowStartIndex of that entry.
	ShowStartComment = "#LIVEDGE-SHOW-START"
	// partWindow is how far from the end of a playlist parts stay listed (§6.2.2).
	partWindow = 3 * TargetDuration

	mediaPlaylistHeader = "#EXTM3U\n#EXT-X-VERSION:6\n#EXT-X-TARGETDURATION:1\n" +
		"#EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES,PART-HOLD-BACK=0.65\n#EXT-X-PART-INF:PART-TARGET=0.214\n"
	// tagIndependentSegments cannot change in a media playlist, so a video's own would promise the host's future keyframes.
	tagIndependentSegments = "#EXT-X-INDEPENDENT-SEGMENTS\n"
	dateLayout             = "2006-01-02T15:04:05.000Z"
)

// Playlist is one version of a media playlist.
type Playlist struct {
	// FirstIndex is the index of the oldest listed entry.
	FirstIndex uint64
	// Gzip is the compressed text.
	Gzip []byte
}

// SelectWindow returns the suffix of entries that the playlist ending at the
// last entry lists. entries are in index order. The window starts at a segment
// start, holds consecutive indexes of one show, and spans at most 2 s less than
// maxContentAge, which leaves time for delivery before its oldest sample must be
// unlisted. It is empty if the last entry's segment does not start in entries.
func SelectWindow(entries []*media.IndexEntry, maxContentAge time.Duration) []*media.IndexEntry {
	// The tolerance keeps four segments of 1.001 s, as at 29.97 frames a second.
	maxSpan := maxContentAge - 2*time.Second + 50*time.Millisecond
	first := len(entries)
	for position := len(entries) - 1; position >= 0; position-- {
		entry := entries[position]
		if position+1 < len(entries) && (entry.EndOfShow || entry.Index+1 != entries[position+1].Index) {
			break
		}
		if entries[len(entries)-1].End()-entry.Start > maxSpan {
			break
		}
		if entry.PartInSegment == 0 {
			first = position
		}
	}
	return entries[first:]
}

// FindTrack is entry.FindTrack, extended to the slate and to the silence of an entry without audio.
func FindTrack(entry *media.IndexEntry, track media.Track) (media.TrackEntry, bool) {
	trackEntry, found := entry.FindTrack(track)
	switch {
	case track == media.TrackSlate:
		return filler.SlateEntry(entry, track), true
	case track == media.TrackAudio && !found:
		return filler.SilenceEntry(entry), true
	}
	return trackEntry, found
}

// Render returns track's playlist for window, a result of SelectWindow or a
// suffix of one that starts at a segment start. It returns false if the last
// segment does not have track. Segments before the track's start are omitted.
func Render(track media.Track, window []*media.IndexEntry) (Playlist, bool) {
	first := len(window)
	for ; first > 0; first-- {
		if _, found := FindTrack(window[first-1], track); !found {
			break
		}
	}
	for first < len(window) && window[first].PartInSegment != 0 {
		first++
	}
	if first == len(window) {
		return Playlist{}, false
	}
	renderer := rendererPool.Get().(*mediaRenderer)
	defer rendererPool.Put(renderer)
	renderer.text = appendMediaPlaylist(renderer.text[:0], track, window[first:])
	return Playlist{FirstIndex: window[first].Index, Gzip: renderer.compressText()}, true
}

// OmitEvents returns a copy of the playlist text without its first count events.
func OmitEvents(text []byte, count int) (result []byte) {
	for line := range bytes.Lines(text) {
		if count > 0 && bytes.HasPrefix(line, []byte("#EXT-X-DATERANGE:")) {
			count--
		} else {
			result = append(result, line...)
		}
	}
	return result
}

// Compress returns text in the gzip format.
func Compress(text []byte) []byte {
	renderer := rendererPool.Get().(*mediaRenderer)
	defer rendererPool.Put(renderer)
	renderer.text = append(renderer.text[:0], text...)
	return renderer.compressText()
}

// Text returns the uncompressed playlist.
func (p Playlist) Text() ([]byte, error) {
	reader, err := gzip.NewReader(bytes.NewReader(p.Gzip))
	var text bytes.Buffer
	if err == nil {
		_, err = text.ReadFrom(reader)
	}
	if err != nil {
		return nil, fmt.Errorf("decompress the playlist that starts at index %d: %w", p.FirstIndex, err)
	}
	return text.Bytes(), nil
}

type mediaRenderer struct {
	text       []byte
	compressed bytes.Buffer
	compressor *gzip.Writer
}

var rendererPool = sync.Pool{New: func() any {
	// The other levels keep a hash table of 128 KiB or more, which is never in the cache, and save 3% of the size.
	compressor, _ := gzip.NewWriterLevel(nil, gzip.StatelessCompression) // The error reports only an invalid level.
	return &mediaRenderer{compressor: compressor}
}}

func (r *mediaRenderer) compressText() []byte {
	r.compressed.Reset()
	r.compressor.Reset(&r.compressed)
	_, _ = r.compressor.Write(r.text) // A bytes.Buffer accepts every write.
	_ = r.compressor.Close()
	return bytes.Clone(r.compressed.Bytes())
}

func appendMediaPlaylist(text []byte, track media.Track, window []*media.IndexEntry) []byte {
	last := window[len(window)-1]
	text = append(text, mediaPlaylistHeader...)
	if !track.IsVideo() {
		text = append(text, tagIndependentSegments...)
	}
	text = fmt.Appendf(text, "#EXT-X-MEDIA-SEQUENCE:%d\n#EXT-X-DISCONTINUITY-SEQUENCE:%d\n", ToSequenceNumber(window[0].Segment), toDiscontinuitySequence(window[0]))
	if last.NextEventSequence > 0 {
		text = append(strconv.AppendUint(append(text, NextEventSequenceComment+":"...), last.NextEventSequence, 10), '\n')
	}
	if last.ShowStartIndex > 0 {
		text = append(strconv.AppendUint(append(text, ShowStartComment+":"...), last.ShowStartIndex, 10), '\n')
	}
	for start := 0; start < len(window); {
		end := start + 1
		for end < len(window) && window[end].PartInSegment != 0 {
			end++
		}
		first := window[start]
		isDiscontinuity := start > 0 && first.DiscontinuitySequence != window[start-1].DiscontinuitySequence
		if isDiscontinuity {
			text = append(text, "#EXT-X-DISCONTINUITY\n"...)
		}
		if start == 0 || isDiscontinuity {
			trackEntry, _ := FindTrack(first, track)
			text = fmt.Appendf(text, "#EXT-X-MAP:URI=%q\n", formatInitName(trackEntry.InitVersion))
		}
		listsParts := last.End()-window[end-1].End() < partWindow
		text = appendSegment(text, track, window[start:end], listsParts, end < len(window) || last.EndsSegment(first.Start))
		start = end
	}
	if last.EndOfShow {
		return append(text, "#EXT-X-ENDLIST\n"...)
	}
	text = append(appendMediaName(append(text, `#EXT-X-PRELOAD-HINT:TYPE=PART,URI="`...), track, "", last.Index+1), "\"\n"...)
	for other := range listTracks(last).Without(track).All() {
		text = append(append(text, `#EXT-X-RENDITION-REPORT:URI="../`...), other.String()...)
		text = strconv.AppendUint(append(text, "/"+MediaPlaylistName+`",LAST-MSN=`...), ToSequenceNumber(last.Segment), 10)
		text = append(strconv.AppendInt(append(text, ",LAST-PART="...), int64(last.PartInSegment), 10), '\n')
	}
	return text
}

// listTracks returns the tracks that have a playlist: those of entry, and the
// slate if entry has both audio and video.
func listTracks(entry *media.IndexEntry) (tracks media.TrackSet) {
	for _, trackEntry := range entry.Tracks {
		tracks = tracks.With(trackEntry.Track)
	}
	if tracks.Contains(media.TrackAudio) && len(entry.Tracks) > 1 {
		tracks = tracks.With(media.TrackSlate)
	}
	return tracks
}

func appendSegment(text []byte, track media.Track, entries []*media.IndexEntry, listsParts, isComplete bool) []byte {
	// All tracks state the same date, or Shaka shifts one and appends its first segment twice.
	text = append(entries[0].CaptureTime.UTC().AppendFormat(append(text, "#EXT-X-PROGRAM-DATE-TIME:"...), dateLayout), '\n')
	for _, entry := range entries {
		for _, event := range entry.Events {
			text = appendDateRange(text, event, entries[0].CaptureTime.Add(event.Time-entries[0].Start))
		}
		trackEntry, _ := FindTrack(entry, track)
		if !listsParts {
			continue
		}
		text = appendSeconds(append(text, "#EXT-X-PART:DURATION="...), trackEntry.Duration())
		text = append(appendMediaName(append(text, `,URI="`...), track, "", entry.Index), '"')
		// Filler starts with a keyframe.
		if trackEntry.Keyframe || !trackEntry.Present || track == media.TrackAudio {
			text = append(text, ",INDEPENDENT=YES"...)
		}
		text = append(text, '\n')
	}
	if isComplete {
		// All tracks state the same duration. video.js discards video up to the start of the
		// audio playlist, which must therefore not be after the first keyframe.
		duration := entries[len(entries)-1].End() - entries[0].Start
		text = append(appendSeconds(append(text, "#EXTINF:"...), duration), ",\n"...)
		text = append(appendMediaName(text, track, SegmentPrefix, entries[0].Segment), '\n')
	}
	return text
}

// appendDateRange escapes the event's fields, because a quoted-string cannot
// hold a double quote or a line break (§4.2).
func appendDateRange(text []byte, event media.Event, startDate time.Time) []byte {
	text = fmt.Appendf(text, "#EXT-X-DATERANGE:ID=%q,CLASS=\"com.livedge.event\",START-DATE=%q,DURATION=0,X-TYPE=%q,X-DATA=%q",
		url.PathEscape(event.ID), startDate.UTC().Format(dateLayout), url.PathEscape(event.Type), base64.StdEncoding.EncodeToString(event.Data))
	if event.Sequence > 0 {
		text = fmt.Appendf(text, `,X-SEQUENCE="%d"`, event.Sequence)
	}
	return append(text, '\n')
}

// appendSeconds appends duration with five decimals.
func appendSeconds(text []byte, duration time.Duration) []byte {
	const unit, unitsPerSecond = 10 * time.Microsecond, 100_000
	units := int64(duration.Round(unit) / unit)
	text = strconv.AppendInt(text, units/unitsPerSecond, 10)
	point := len(text)
	text = strconv.AppendInt(text, unitsPerSecond+units%unitsPerSecond, 10)
	text[point] = '.'
	return text
}
