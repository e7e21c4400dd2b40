package push

import (
	"errors"
	"fmt"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/sobel-market/livedge/internal/media"
)

// Request is the query of a push URL.
type Request struct {
	// Tracks has audio, one video track (a rendition or the slate), both or
	// neither. Every response carries the entries.
	Tracks media.TrackSet
	// Resume makes the response start at From. Without it the request is a new
	// join, which an edge may redirect or refuse.
	Resume bool
	From   uint64
	// VideoFrom is the first video index if Resume is set and VideoFrom is not
	// zero. The default is From. It may be less than From.
	VideoFrom uint64
	// IsVideoFromZero distinguishes a VideoFrom of 0, a channel's first index, from the default.
	IsVideoFromZero bool
	// AlignToKeyframe omits video until the first keyframe at or after VideoFrom.
	AlignToKeyframe bool
	// AllowsSubstitute lets the edge send a lower rendition while it does not offer the requested one.
	AllowsSubstitute bool
	// AllowsSilence lets the edge send silence, instead of a gap, for audio that its entry marks as not present.
	AllowsSilence bool
	// Delay applies to a new join, which starts at the last keyframe that was
	// captured at least Delay ago.
	Delay time.Duration
	// MaxBacklog, unless 0, starts audio at most this far behind the edge's newest
	// entry. It needs Resume.
	MaxBacklog time.Duration
	// AllowsChunks lets the edge send frames in Chunk messages, ahead of their entry.
	AllowsChunks bool
	// AudioAfter and VideoAfter make the edge omit the frames that the viewer has from chunks.
	// They need Resume and AllowsChunks. VideoAfter belongs to the video track in Tracks.
	AudioAfter, VideoAfter FramePosition
	// MaxRendition, unless 0, lets the edge choose among this rendition, the lower ones
	// and audio only, by what the path carries. It implies AllowsSubstitute. With Resume
	// the response starts on the video track in Tracks, or without video if there is none.
	MaxRendition media.Track
	// IsJoin, with Resume and MaxRendition, states that the viewer is not playing yet. The edge
	// then measures the path, and may start again on another rendition, as for a new join.
	IsJoin bool
}

// VideoTrack returns the rendition or slate in Tracks.
func (r Request) VideoTrack() (media.Track, bool) {
	for track := range r.Tracks.Without(media.TrackAudio).All() {
		return track, true
	}
	return 0, false
}

// Encode returns the query without a leading question mark.
func (r Request) Encode() string {
	var names []string
	for track := range r.Tracks.All() {
		names = append(names, track.String())
	}
	query := "tracks=" + strings.Join(names, ",")
	if r.AllowsSubstitute {
		query += "&substitute=1"
	}
	if r.AllowsSilence {
		query += "&fallback=silence"
	}
	if r.AllowsChunks {
		query += "&chunks=1"
	}
	if r.MaxRendition != 0 {
		query += "&adapt=" + r.MaxRendition.String()
	}
	if !r.Resume {
		return query + "&delay=" + strconv.FormatInt(r.Delay.Milliseconds(), 10)
	}
	query += "&from=" + strconv.FormatUint(r.From, 10)
	if r.VideoFrom != 0 || r.IsVideoFromZero {
		query += "&video_from=" + strconv.FormatUint(r.VideoFrom, 10)
	}
	if r.MaxBacklog != 0 {
		query += "&max_backlog=" + strconv.FormatInt(r.MaxBacklog.Milliseconds(), 10)
	}
	if r.AlignToKeyframe {
		query += "&align=keyframe"
	}
	if r.IsJoin {
		query += "&join=1"
	}
	if r.AudioAfter != (FramePosition{}) {
		query += "&audio_after=" + r.AudioAfter.String()
	}
	if r.VideoAfter != (FramePosition{}) {
		query += "&video_after=" + r.VideoAfter.String()
	}
	if captureEnd := r.VideoAfter.CaptureEndMicroseconds; captureEnd != 0 {
		query += "&video_captured=" + strconv.FormatInt(captureEnd, 10)
	}
	return query
}

// ParseRequest is the inverse of Request.Encode. It ignores unknown parameters.
func ParseRequest(query url.Values) (Request, error) {
	request := Request{Resume: query.Has("from"), AlignToKeyframe: query.Get("align") == "keyframe", AllowsSubstitute: query.Get("substitute") == "1"}
	request.AllowsSilence = query.Get("fallback") == "silence"
	if !query.Has("tracks") {
		return request, errors.New("parameter tracks is required, for example tracks=audio,v0")
	}
	for name := range strings.FieldsFuncSeq(query.Get("tracks"), func(character rune) bool { return character == ',' }) {
		track, err := media.ParseTrack(name)
		if err != nil {
			return request, err
		}
		if _, hasVideo := request.VideoTrack(); track == media.TrackIndex || hasVideo && track != media.TrackAudio {
			return request, fmt.Errorf("tracks %.80q may list audio and at most one video track", query.Get("tracks"))
		}
		request.Tracks = request.Tracks.With(track)
	}
	var delayMilliseconds, backlogMilliseconds, captureEndMicroseconds uint64
	for _, field := range [...]struct {
		name    string
		value   *uint64
		bitSize int
	}{
		{"from", &request.From, 53}, {"video_from", &request.VideoFrom, 53}, {"delay", &delayMilliseconds, 24}, {"max_backlog", &backlogMilliseconds, 24},
		{"video_captured", &captureEndMicroseconds, 53},
	} {
		if !query.Has(field.name) {
			continue
		}
		var err error
		if *field.value, err = strconv.ParseUint(query.Get(field.name), 10, field.bitSize); err != nil {
			return request, fmt.Errorf("%s %.40q must be an integer from 0 to 2^%d-1", field.name, query.Get(field.name), field.bitSize)
		}
	}
	request.IsVideoFromZero = query.Has("video_from") && request.VideoFrom == 0
	request.Delay = time.Duration(delayMilliseconds) * time.Millisecond
	request.MaxBacklog = time.Duration(backlogMilliseconds) * time.Millisecond
	err := errors.Join(request.parseChunkParameters(query), request.parseMaxRendition(query))
	request.VideoAfter.CaptureEndMicroseconds = int64(captureEndMicroseconds)
	return request, err
}

func (r *Request) parseChunkParameters(query url.Values) (err error) {
	r.AllowsChunks = query.Get("chunks") == "1"
	if query.Has("audio_after") {
		r.AudioAfter, err = parseFramePosition("audio_after", query.Get("audio_after"))
	}
	if query.Has("video_after") && err == nil {
		r.VideoAfter, err = parseFramePosition("video_after", query.Get("video_after"))
	}
	if err == nil && (query.Has("audio_after") || query.Has("video_after")) && (!r.Resume || !r.AllowsChunks) {
		return errors.New("parameters audio_after and video_after require from and chunks=1")
	}
	return err
}

func (r *Request) parseMaxRendition(query url.Values) error {
	if !query.Has("adapt") {
		return nil
	}
	track, err := media.ParseTrack(query.Get("adapt"))
	if err != nil || !track.IsVideo() {
		return fmt.Errorf("adapt %.40q must be a rendition from v0 to v4", query.Get("adapt"))
	}
	if r.Tracks.Contains(media.TrackSlate) {
		return errors.New("parameter adapt cannot be combined with the track slate")
	}
	r.MaxRendition, r.IsJoin = track, r.Resume && query.Get("join") == "1"
	return nil
}

// ChannelURL returns the URL, with a trailing slash, under which the edge at
// baseURL serves channel. A playback token is part of the path, so relative
// URLs in playlists inherit it. token is empty for a public channel.
func ChannelURL(baseURL, channel, token string) string {
	if token != "" {
		return baseURL + "/live/" + channel + "/token/" + token + "/"
	}
	return baseURL + "/live/" + channel + "/"
}
