package hls

import (
	"fmt"
	"net/url"
	"strings"
	"time"

	"github.com/sobel-market/livedge/internal/media"
)

const (
	// LocalPathway is the content steering pathway of the edge that served the
	// multivariant playlist.
	LocalPathway = "local"
	// steeringTTLSeconds bounds the time until a stock player leaves a draining edge,
	// and is less than the time for which a stopping one waits.
	steeringTTLSeconds = 2
)

// Rendition describes one track in a multivariant playlist.
type Rendition struct {
	Track media.Track
	// Codec is an RFC 6381 codec string.
	Codec string
	// Bitrate is the mean rate in bit/s.
	Bitrate                 int
	Width, Height, Channels int
	// FrameRate is in frames per second, or 0 if it is unknown.
	FrameRate float64
}

// Pathway is one edge's copy of a channel's playlists.
type Pathway struct {
	// ID also names the pathway's audio group, because video.js clones no other group.
	ID string
	// Prefix precedes every URI.
	Prefix string
}

// Multivariant describes a multivariant playlist.
type Multivariant struct {
	Renditions []Rendition
	// Pathways starts with LocalPathway.
	Pathways []Pathway
	// IsSteered refers to SteeringName.
	IsSteered bool
	// StartDistance is a result of FindStartDistance, or 0 for the player's default.
	StartDistance time.Duration
	// HasVideoStart adds StartParameter to the URIs of the video playlists.
	HasVideoStart bool
	// IsIndependent declares that every segment starts with a keyframe.
	IsIndependent bool
}

// Render returns a playlist with one variant for each video rendition and
// pathway, in the order given, or with one audio variant if there is no video.
func (m Multivariant) Render() []byte {
	renditions, pathways := m.Renditions, m.Pathways
	text := []byte("#EXTM3U\n#EXT-X-VERSION:6\n")
	if m.IsIndependent {
		text = append(text, tagIndependentSegments...)
	}
	if len(renditions) == 1 && renditions[0].Track == media.TrackAudio {
		return appendVariant(text, renditions[0].Bitrate, fmt.Sprintf("CODECS=%q", renditions[0].Codec), pathways[0].Prefix+MediaPlaylistURI(media.TrackAudio))
	}
	if m.StartDistance > 0 {
		text = append(appendSeconds(append(text, "#EXT-X-START:TIME-OFFSET=-"...), m.StartDistance), ",PRECISE=YES\n"...)
	}
	if m.IsSteered {
		text = fmt.Appendf(text, "#EXT-X-CONTENT-STEERING:SERVER-URI=%q,PATHWAY-ID=%q\n", pathways[0].Prefix+SteeringName, LocalPathway)
	}
	// Any video may carry captions. Without a declaration Shaka probes for them, and fails on an open segment.
	// No host declares a language, so each is "und", undetermined.
	text = append(text, `#EXT-X-MEDIA:TYPE=CLOSED-CAPTIONS,GROUP-ID="cc",NAME="Captions",LANGUAGE="und",AUTOSELECT=YES,INSTREAM-ID="CC1"`+"\n"...)
	for _, pathway := range pathways {
		if audio := renditions[0]; audio.Track == media.TrackAudio {
			text = fmt.Appendf(text, `#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID=%q,NAME="audio",LANGUAGE="und",DEFAULT=YES,AUTOSELECT=YES,`+
				`CHANNELS="%d",STABLE-RENDITION-ID="audio",URI=%q`+"\n", pathway.ID, audio.Channels, pathway.Prefix+MediaPlaylistURI(audio.Track))
		}
		text = m.appendVideoVariants(text, pathway, m.IsSteered)
	}
	if len(pathways) > 1 {
		// video.js changes pathway only when it loads a steering manifest, which a failed
		// edge does not serve. It does fall back to variants that name no pathway.
		text = m.appendVideoVariants(text, pathways[1], false)
	}
	return text
}

func (m Multivariant) appendVideoVariants(text []byte, pathway Pathway, namesPathway bool) []byte {
	var sharedAttributes, audioCodec, query string
	var audioBitrate int
	renditions := m.Renditions
	if m.HasVideoStart {
		query = "?" + StartParameter + "=1"
	}
	if namesPathway {
		sharedAttributes = fmt.Sprintf(",PATHWAY-ID=%q", pathway.ID)
	}
	if audio := renditions[0]; audio.Track == media.TrackAudio {
		sharedAttributes += fmt.Sprintf(",AUDIO=%q", pathway.ID)
		audioCodec, audioBitrate, renditions = ","+audio.Codec, audio.Bitrate, renditions[1:]
	}
	for _, video := range renditions {
		attributes := fmt.Sprintf("CODECS=%q,RESOLUTION=%dx%d", video.Codec+audioCodec, video.Width, video.Height)
		if video.FrameRate > 0 {
			attributes += fmt.Sprintf(",FRAME-RATE=%.3f", video.FrameRate)
		}
		attributes += fmt.Sprintf(`,CLOSED-CAPTIONS="cc",STABLE-VARIANT-ID=%q%s`, video.Track, sharedAttributes)
		text = appendVariant(text, video.Bitrate+audioBitrate, attributes, pathway.Prefix+MediaPlaylistURI(video.Track)+query)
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

// AddClone defines pathway as a copy of LocalPathway with tracks. Its prefix is a
// URL. Some players replace only the host name. Those that read the whole URIs
// also follow a change of the scheme or the port.
func (m *SteeringManifest) AddClone(pathway Pathway, tracks media.TrackSet) {
	clone := pathwayClone{BaseID: LocalPathway, ID: pathway.ID}
	if parsed, err := url.Parse(pathway.Prefix); err == nil {
		clone.Replacement.Host = strings.TrimSuffix(parsed.Host, ":"+parsed.Port())
	}
	clone.Replacement.RenditionURIs = map[string]string{media.TrackAudio.String(): pathway.Prefix + MediaPlaylistURI(media.TrackAudio)}
	clone.Replacement.VariantURIs = map[string]string{}
	for track := range tracks.Without(media.TrackAudio).All() {
		clone.Replacement.VariantURIs[track.String()] = pathway.Prefix + MediaPlaylistURI(track)
	}
	m.Clones = append(m.Clones, clone)
}
