package replay

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"path"
	"regexp"
	"slices"
	"strconv"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/media/filler"
	"github.com/sobel-market/livedge/internal/protocol/fmp4"
	"github.com/sobel-market/livedge/internal/storage/catalog"
	"github.com/sobel-market/livedge/internal/storage/recording"
)

// The names of a show's files that are not numbered.
const (
	MultivariantName = "index.m3u8"
	DescriptionName  = "show.json"
	// TimelineName is the show's catalog.Catalog. Like the source files, it is not served to viewers.
	TimelineName = "source/catalog.v1.json"
)

// Kind is the kind of a file that viewers may read.
type Kind uint8

// The kinds of files.
const (
	KindMultivariant Kind = iota
	KindDescription
	KindPlaylist
	KindSegment
	KindEvents
)

// File is a parsed name.
type File struct {
	Kind      Kind
	Rendition media.Track
	Number    int
}

var (
	namePattern = regexp.MustCompile(`^(?:(v[0-4])\.m3u8|(v[0-4])/([1-9][0-9]{0,8})\.ts|events/([1-9][0-9]{0,8})\.json)$`)
	idPattern   = regexp.MustCompile(`^[0-9]{8}T[0-9]{6}Z-[0-9]{1,20}$`)
)

// IsShowID reports whether id has the form of catalog.Show.ID.
func IsShowID(id string) bool { return idPattern.MatchString(id) }

// ParseName returns false unless viewers may read the file called name.
func ParseName(name string) (file File, isValid bool) {
	switch match := namePattern.FindStringSubmatch(name); {
	case name == MultivariantName:
	case name == DescriptionName:
		file.Kind = KindDescription
	case match == nil:
		return file, false
	default:
		file.Kind = KindPlaylist + Kind(min(len(match[3]), 1)+2*min(len(match[4]), 1))
		// The pattern has checked both, and an absent one gives 0.
		file.Rendition, _ = media.ParseTrack(match[1] + match[2])
		file.Number, _ = strconv.Atoi(match[3] + match[4])
	}
	return file, true
}

// FormatSegmentName returns the name of a transport stream.
func FormatSegmentName(rendition media.Track, number int) string {
	return fmt.Sprintf("%s/%d.ts", rendition, number)
}

// FormatEventsName returns the name of a segment's events.
func FormatEventsName(number int) string { return fmt.Sprintf("events/%d.json", number) }

// FormatSourceName returns the name of a segment's source file.
func FormatSourceName(number int) string { return fmt.Sprintf("source/%d.bin", number) }

// FormatPlaylistName returns the name of a media playlist.
func FormatPlaylistName(rendition media.Track) string { return rendition.String() + ".m3u8" }

// GetContentType returns the media type of the file called name.
func GetContentType(name string) string {
	return cmp.Or(map[string]string{".m3u8": "application/vnd.apple.mpegurl", ".ts": "video/mp2t", ".json": "application/json"}[path.Ext(name)], "application/octet-stream")
}

// Listing is the segments of an open show that its playlists name.
type Listing struct {
	Channel string
	Show    *catalog.Show
	// SegmentCount counts from the show's first segment.
	SegmentCount int
	// MayExpire is true if the first segments can be dropped later.
	MayExpire bool
}

func (l Listing) getSegments() []catalog.Segment { return l.Show.Timeline.Segments[:l.SegmentCount] }

func (l Listing) hasEnded() bool {
	return l.Show.HasEnded && l.SegmentCount == len(l.Show.Timeline.Segments)
}

func (l Listing) getDuration(index int) time.Duration {
	presentation := l.Show.Timeline.GetPresentation(index)
	return presentation.End - presentation.Start
}

// findTargetDuration exceeds catalog.MaxSegmentDuration only where hosts overlap.
func (l Listing) findTargetDuration() time.Duration {
	target := catalog.MaxSegmentDuration
	for index := range l.SegmentCount {
		target = max(target, (l.getDuration(index) + time.Second - 1).Truncate(time.Second))
	}
	return target
}

// ListRenditions returns the renditions that have a playlist.
func (l Listing) ListRenditions() []media.Track {
	var union catalog.Segment
	for index := range l.getSegments() {
		union.Tracks |= l.Show.Timeline.Segments[index].Tracks
	}
	return union.ListRenditions()
}

// BuildMultivariant returns the file called MultivariantName.
func (l Listing) BuildMultivariant() []byte {
	describe := func(track media.Track, substitute media.TrackConfig) (fmp4.Description, int) {
		format := l.Show.Timeline.Formats[track]
		description, err := fmp4.Describe(media.TrackConfig{Track: track, Data: format.Config})
		if err != nil {
			description, _ = fmp4.Describe(substitute) // It is valid.
		}
		return description, max(format.Bitrate, substitute.Bitrate)
	}
	playlist := []byte("#EXTM3U\n#EXT-X-VERSION:3\n")
	audio, audioBitrate := describe(media.TrackAudio, filler.SilenceConfig())
	for _, rendition := range l.ListRenditions() {
		video, videoBitrate := describe(rendition, filler.SlateConfig())
		// A transport stream adds 2% to the media, and half a packet to each frame.
		playlist = fmt.Appendf(playlist, "#EXT-X-STREAM-INF:BANDWIDTH=%d,CODECS=\"%s,%s\",RESOLUTION=%dx%d\n%s\n",
			(audioBitrate+videoBitrate)*11/10+50_000, video.Codec, audio.Codec, video.Width, video.Height, FormatPlaylistName(rendition))
	}
	return playlist
}

// selectRendition returns rendition, or the nearest higher one if segment lacks it.
func selectRendition(segment *catalog.Segment, rendition media.Track) media.Track {
	for rendition != media.TrackVideo0 && !segment.Tracks.Contains(rendition) {
		rendition--
	}
	return rendition
}

// BuildPlaylist returns the media playlist of rendition.
func (l Listing) BuildPlaylist(rendition media.Track) []byte {
	timeline := l.Show.Timeline
	playlist := fmt.Appendf(make([]byte, 0, 256+80*l.SegmentCount), "#EXTM3U\n#EXT-X-VERSION:3\n#EXT-X-TARGETDURATION:%d\n#EXT-X-MEDIA-SEQUENCE:%d\n#EXT-X-DISCONTINUITY-SEQUENCE:%d\n#EXT-X-START:TIME-OFFSET=0\n",
		int(l.findTargetDuration().Seconds()), timeline.FirstNumber, timeline.DiscontinuityCount)
	if !l.MayExpire {
		playlist = append(playlist, "#EXT-X-PLAYLIST-TYPE:EVENT\n"...)
	}
	for index := range l.getSegments() {
		segment := &timeline.Segments[index]
		if index > 0 && segment.ChangesFormat(&timeline.Segments[index-1]) {
			playlist = append(playlist, "#EXT-X-DISCONTINUITY\n"...)
		}
		playlist = timeline.GetPresentation(index).Time.AppendFormat(append(playlist, "#EXT-X-PROGRAM-DATE-TIME:"...), "2006-01-02T15:04:05.000Z")
		playlist = fmt.Appendf(playlist, "\n#EXTINF:%.5f,\n%s\n", l.getDuration(index).Seconds(), FormatSegmentName(selectRendition(segment, rendition), timeline.FirstNumber+index))
	}
	if l.hasEnded() {
		playlist = append(playlist, "#EXT-X-ENDLIST\n"...)
	}
	return playlist
}

// Description is the file called DescriptionName.
type Description struct {
	Version  int       `json:"version"`
	Channel  string    `json:"channel"`
	ID       string    `json:"id"`
	Start    time.Time `json:"start"`
	End      time.Time `json:"end"`
	HasEnded bool      `json:"ended"`
	// EventFiles has the segments with events.
	EventFiles []EventFile `json:"event_files"`
	// Gaps has those of the archived segments.
	Gaps []recording.Gap `json:"gaps"`
}

// EventFile names a JSON array of recording.Event. Time is the capture time of its segment, and Offset the position in seconds.
type EventFile struct {
	Name   string    `json:"name"`
	Time   time.Time `json:"time"`
	Offset float64   `json:"offset"`
	Count  int       `json:"count"`
}

// listSegmentGaps returns the gaps of segment. Each of renditions that it lacks has those of its substitute.
func listSegmentGaps(segment *catalog.Segment, renditions []media.Track) []recording.Gap {
	gaps := slices.Clip(segment.Gaps)
	for _, gap := range segment.Gaps {
		for _, rendition := range renditions {
			// The gaps of a pause are already there for each rendition from before it.
			isListed := slices.ContainsFunc(segment.Gaps, func(other recording.Gap) bool { return other.Track == rendition && other.Offset == gap.Offset })
			if substituted := gap; selectRendition(segment, rendition) == gap.Track && !isListed {
				substituted.Track = rendition
				gaps = append(gaps, substituted)
			}
		}
	}
	return gaps
}

// ListGaps returns the gaps of the archived segments, and joins those that a boundary divides.
func (l Listing) ListGaps() []recording.Gap {
	gaps, renditions := []recording.Gap{}, l.ListRenditions()
	// lastGaps has 1 + the index of each track's latest gap.
	var lastGaps [media.TrackCount]int
	for index := range l.getSegments() {
		for _, gap := range listSegmentGaps(&l.Show.Timeline.Segments[index], renditions) {
			if last := lastGaps[gap.Track] - 1; last >= 0 && gaps[last].Cause == gap.Cause && gap.From.Sub(gaps[last].To).Abs() < minAudioGap {
				gaps[last].To = gap.To
			} else {
				gaps = append(gaps, gap)
				lastGaps[gap.Track] = len(gaps)
			}
		}
	}
	return gaps
}

// BuildDescription returns the file called DescriptionName.
func (l Listing) BuildDescription() ([]byte, error) {
	description := Description{Version: 1, Channel: l.Channel, ID: l.Show.ID, Start: l.Show.Start, End: l.Show.End, HasEnded: l.hasEnded(), EventFiles: []EventFile{}, Gaps: l.ListGaps()}
	timeline := l.Show.Timeline
	for index, segment := range l.getSegments() {
		if segment.EventCount > 0 {
			presentation := timeline.GetPresentation(index)
			offset := presentation.Start - timeline.GetPresentation(0).Start
			description.EventFiles = append(description.EventFiles, EventFile{FormatEventsName(timeline.FirstNumber + index), presentation.Time, offset.Seconds(), segment.EventCount})
		}
	}
	return json.Marshal(description)
}

// PrefixURIs returns playlist, a result of this package, with prefix before each URI.
func PrefixURIs(playlist []byte, prefix string) (result []byte) {
	for line := range bytes.Lines(playlist) {
		if line[0] != '#' {
			result = append(result, prefix...)
		}
		result = append(result, line...)
	}
	return slices.Clip(result)
}
