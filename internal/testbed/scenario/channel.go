package scenario

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/transcoding"
	"github.com/sobel-market/livedge/internal/media"
)

// Channel is one channel of a group.
type Channel struct {
	// Number is the index in ListChannels.
	Number int
	ID     string
	// Region is where the host is, and the preferred origin region.
	Region     string
	GroupIndex int
	Group      *ChannelGroup
	// Start and End bound the time in which viewers may watch.
	Start, End time.Duration
}

// ListChannels returns every channel, in the order of the groups.
func (s *Scenario) ListChannels() []Channel {
	var channels []Channel
	for groupIndex := range s.Channels {
		group := &s.Channels[groupIndex]
		for index := range group.Count {
			channels = append(channels, Channel{
				Number: len(channels), ID: s.ChannelPrefix + strconv.Itoa(len(channels)),
				Region: group.Regions[index%len(group.Regions)], GroupIndex: groupIndex, Group: group,
				Start: group.Start, End: min(cmp.Or(group.End, s.Duration), s.Duration),
			})
		}
	}
	return channels
}

// findChannel returns the number of the first channel with this ID or group name, or -1.
func (s *Scenario) findChannel(channels []Channel, name string) int {
	return slices.IndexFunc(channels, func(channel Channel) bool { return channel.ID == name || channel.Group.Name == name })
}

// IsInGroups reports whether c is in one of groups. An empty list means every group.
func (c Channel) IsInGroups(groups []string) bool {
	return len(groups) == 0 || slices.Contains(groups, c.Group.Name)
}

// GetKbps returns the bitrate of rendition with its audio. A rendition beyond
// the ladder means the lowest one.
func (g *ChannelGroup) GetKbps(rendition int) float64 {
	return g.LadderKbps[min(rendition, len(g.LadderKbps)-1)] + g.AudioKbps
}

// GetSavedKbps returns the bitrate of the audio, rendition and every rendition below it.
func (g *ChannelGroup) GetSavedKbps(rendition int) float64 {
	kbps := g.AudioKbps
	for _, videoKbps := range g.LadderKbps[min(rendition, len(g.LadderKbps)-1):] {
		kbps += videoKbps
	}
	return kbps
}

// Suspends reports whether e stops track.
func (e HostEvent) Suspends(track media.Track) bool {
	return slices.Contains(e.Tracks, track.String()) || track.IsVideo() && slices.Contains(e.Tracks, "video")
}

// The streams of NewRandom. A cohort's stream is streamCohorts plus its index.
const (
	streamFaults = iota
	// StreamHosts is indexed by channel number.
	StreamHosts
	// StreamProbes is indexed by shard.
	StreamProbes
	streamCohorts
)

// NewRandom returns a generator that depends only on the seed, stream and index.
func (s *Scenario) NewRandom(stream, index int) *rand.Rand {
	// PCG streams with nearby seeds are correlated, so the seeds are mixed first.
	mixer := rand.NewPCG(s.Seed^0x9e3779b97f4a7c15, uint64(stream)<<40|uint64(index))
	mixer.Uint64()
	return rand.New(rand.NewPCG(mixer.Uint64(), mixer.Uint64()))
}

// IsDerived reports whether track is below the host's renditions, and so comes from a transcoder.
func (g *ChannelGroup) IsDerived(track media.Track) bool {
	return len(g.LadderKbps) > 0 && track.Rendition() >= len(g.LadderKbps)
}

// FindSourceTrack returns the host's track whose frames track has.
func (g *ChannelGroup) FindSourceTrack(track media.Track) media.Track {
	if g.IsDerived(track) {
		return media.VideoTrack(len(g.LadderKbps) - 1)
	}
	return track
}

// GetVideoKbps returns the bitrate of a video track alone. A derived one counts as in the ladder of transcode: auto.
func (g *ChannelGroup) GetVideoKbps(track media.Track) float64 {
	source := g.FindSourceTrack(track)
	kbps := g.LadderKbps[source.Rendition()]
	if track == source {
		return kbps
	}
	derived := transcoding.PlanLadder(media.VideoSource{Track: source, Width: 1280, Height: 720, Bitrate: int(1000 * kbps)}, false).Renditions
	return float64(derived[min(int(track-source), len(derived))-1].Bitrate) / 1000
}

// GetTranscodeMode returns the field of a request that creates the channels of group. It is empty
// where the default has the same effect, so that a cluster of an earlier release accepts the request.
func (s *Scenario) GetTranscodeMode(group *ChannelGroup) cluster.TranscodeMode {
	if s.Transcode == "" && 1000*group.LadderKbps[len(group.LadderKbps)-1] > transcoding.MinAutoBitrate {
		return cluster.TranscodeOff
	}
	return s.Transcode
}
