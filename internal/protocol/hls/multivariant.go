package hls

import (
	"fmt"
	"net/url"
	"strings"

	"github.com/sobel-market/livedge/internal/media"
)

const (
	// LocalPathway is the content steering pathway of the edge that served the
	// multivariant playlist.
	LocalPathway = "local"
	// audioGroup has the pathway's name, because video.js clones no other group.
	audioGroup = LocalPathway
	// steeringTTLSeconds bounds the time until a stock player leaves a draining edge.
	steeringTTLSeconds = 10
)

// Rendition describes one track in a multivariant playlist.
type Rendition struct {
	Track media.Track
	// Codec is an RFC 6381 codec string.
	Codec string
	// Bitrate is the mean rate in bit/s.
	Bitrate                 int
	Width, Height, Channels int
}

// RenderMultivariant returns a playlist with one variant for each video
// rendition, in the order given, or with one audio variant if there is no video.
// prefix precedes every URI. With isSteered, it refers to SteeringName.
func RenderMultivariant(renditions []Rendition, prefix string, isSteered bool) []byte {
	text := []byte("#EXTM3U\n#EXT-X-VERSION:6\n")
	if len(renditions) == 1 && renditions[0].Track == media.TrackAudio {
		return appendVariant(text, renditions[0].Bitrate, fmt.Sprintf("CODECS=%q", renditions[0].Codec), prefix+MediaPlaylistURI(media.TrackAudio))
	}
	var sharedAttributes, audioCodec string
	var audioBitrate int
	if isSteered {
		text = fmt.Appendf(text, "#EXT-X-CONTENT-STEERING:SERVER-URI=%q,PATHWAY-ID=%q\n", prefix+SteeringName, LocalPathway)
		sharedAttributes = fmt.Sprintf(",PATHWAY-ID=%q", LocalPathway)
	}
	if audio := renditions[0]; audio.Track == media.TrackAudio {
		text = fmt.Appendf(text, `#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID=%q,NAME="audio",DEFAULT=YES,AUTOSELECT=YES,`+
			`CHANNELS="%d",STABLE-RENDITION-ID="audio",URI=%q`+"\n", audioGroup, audio.Channels, prefix+MediaPlaylistURI(audio.Track))
		sharedAttributes += fmt.Sprintf(",AUDIO=%q", audioGroup)
		audioCodec, audioBitrate, renditions = ","+audio.Codec, audio.Bitrate, renditions[1:]
	}
	// Any video may carry captions. Without a declaration Shaka probes for them, and fails on an open segment.
	text = append(text, `#EXT-X-MEDIA:TYPE=CLOSED-CAPTIONS,GROUP-ID="cc",NAME="Captions",AUTOSELECT=YES,INSTREAM-ID="CC1"`+"\n"...)
	for _, video := range renditions {
		attributes := fmt.Sprintf("CODECS=%q,RESOLUTION=%dx%d,CLOSED-CAPTIONS=\"cc\",STABLE-VARIANT-ID=%q%s",
			video.Codec+audioCodec, video.Width, video.Height, video.Track, sharedAttributes)
		text = appendVariant(text, video.Bitrate+audioBitrate, attributes, prefix+MediaPlaylistURI(video.Track))
	}
	return text
}

func appendVariant(text []byte, bitrate int, attributes, uri string) []byte {
	// BANDWIDTH is a peak rate (§4.4.6.2). Apple allows live peaks of 125% of the mean.
	return fmt.Appendf(text, "#EXT-X-STREAM-INF:BANDWIDTH=%d,AVERAGE-BANDWIDTH=%d,%s\n%s\n", max(1, bitrate+bitrate/4), max(1, bitrate), attributes, uri)
}

// SteeringManifest is the JSON document at SteeringName (§7).
type SteeringManifest struct {
	Version  int            `json:"VERSION"`
	TTL      int            `json:"TTL"`
	Priority []string       `json:"PATHWAY-PRIORITY"`
	Clones   []pathwayClone `json:"PATHWAY-CLONES,omitempty"`
}

type pathwayClone struct {
	BaseID      string `json:"BASE-ID"`
	ID          string `json:"ID"`
	Replacement struct {
		Host string `json:"HOST"`
		// Parameters is empty, but video.js requires it.
		Parameters    struct{}          `json:"PARAMS"`
		VariantURIs   map[string]string `json:"PER-VARIANT-URIS"`
		RenditionURIs map[string]string `json:"PER-RENDITION-URIS"`
	} `json:"URI-REPLACEMENT"`
}

// NewSteeringManifest returns a manifest with no pathway.
func NewSteeringManifest() *SteeringManifest {
	return &SteeringManifest{Version: 1, TTL: steeringTTLSeconds}
}

// AddPathway appends a pathway that fetches tracks from channelURL, which ends
// with a slash. Shaka and video.js replace only the host name. Players that
// read the whole URIs also follow a change of the scheme or the port.
func (m *SteeringManifest) AddPathway(id, channelURL string, tracks media.TrackSet) {
	clone := pathwayClone{BaseID: LocalPathway, ID: id}
	if parsed, err := url.Parse(channelURL); err == nil {
		clone.Replacement.Host = strings.TrimSuffix(parsed.Host, ":"+parsed.Port())
	}
	clone.Replacement.RenditionURIs = map[string]string{media.TrackAudio.String(): channelURL + MediaPlaylistURI(media.TrackAudio)}
	clone.Replacement.VariantURIs = map[string]string{}
	for track := range tracks.Without(media.TrackAudio).All() {
		clone.Replacement.VariantURIs[track.String()] = channelURL + MediaPlaylistURI(track)
	}
	m.Priority, m.Clones = append(m.Priority, id), append(m.Clones, clone)
}
