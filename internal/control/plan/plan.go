// Package plan defines what a placement controller and its nodes exchange: the
// plan that the controller sends and the reports that the nodes return.
package plan

import (
	"fmt"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
)

// Stage is one step of the processing chain.
type Stage uint8

// The stages, in the order of the chain.
const (
	StageFilter Stage = iota
	StageAudio
	StagePackage
	StageManifest

	// StageCount bounds every Stage value.
	StageCount = 4
)

// String returns the name that the API uses.
func (s Stage) String() string {
	return [StageCount]string{"filtering", "audio_extraction", "packaging", "manifest"}[s]
}

// Cut is the number of stages that run on the regional node. The others run at
// the edge site.
type Cut uint8

// The cuts, named for the last stage that runs on the regional node.
const (
	CutAllEdge Cut = iota
	CutAfterFilter
	CutAfterAudio
	CutAfterPackage
	CutAllRegional

	// CutCount bounds every Cut value.
	CutCount = 5
	// DefaultCut applies until a controller has chosen a cut.
	DefaultCut = CutAfterAudio
)

// IsRegional reports whether stage runs on the regional node.
func (c Cut) IsRegional(stage Stage) bool { return uint8(stage) < uint8(c) }

const (
	// AudioOnly is the RenditionCap that allows no video.
	AudioOnly = media.MaxRenditions
	// LowestRendition is the RenditionCap that allows only the lowest rendition of any ladder.
	LowestRendition = AudioOnly - 1
)

// Assignment is the placement of one channel at one site.
type Assignment struct {
	Cut Cut `json:"cut"`
	// RenditionCap is the best rendition that may cross the backhaul: 0 allows
	// all, 1 excludes the top rendition, and AudioOnly excludes all video. Any
	// other value allows at least the channel's lowest rendition.
	RenditionCap uint8 `json:"rendition_cap"`
	// ChunkMilliseconds is the time for which the relay collects frames for the site's push
	// viewers: 0 sends each frame at once, and WholeParts sends none before its part.
	ChunkMilliseconds uint8 `json:"chunk_ms,omitempty"`
}

// WholeParts is the ChunkMilliseconds of a feed that is not streamed. It is the length of a part.
const WholeParts = 200

// IsStreamed reports whether frames may travel before their part.
func (a Assignment) IsStreamed() bool { return a.ChunkMilliseconds < WholeParts }

// GetChunkLength returns ChunkMilliseconds as a duration.
func (a Assignment) GetChunkLength() time.Duration {
	return time.Duration(a.ChunkMilliseconds) * time.Millisecond
}

// Validate checks that the fields are in range.
func (a Assignment) Validate() error {
	if a.Cut >= CutCount {
		return fmt.Errorf("cut %d must be from 0 to %d", a.Cut, CutCount-1)
	}
	if a.RenditionCap > AudioOnly {
		return fmt.Errorf("rendition_cap %d must be from 0 to %d", a.RenditionCap, AudioOnly)
	}
	if a.ChunkMilliseconds > WholeParts {
		return fmt.Errorf("chunk_ms %d must be from 0 to %d", a.ChunkMilliseconds, WholeParts)
	}
	return nil
}

// Allows reports whether track may cross the backhaul, in a channel with
// renditionCount renditions.
func (a Assignment) Allows(track media.Track, renditionCount int) bool {
	return !track.IsVideo() || a.RenditionCap < AudioOnly && track.Rendition() >= min(int(a.RenditionCap), renditionCount-1)
}

// Steering gathers a small channel's new viewers at few sites. The zero value steers none.
type Steering struct {
	// SteeredSites redirect the joins that allow it to one of JoinSites.
	SteeredSites []string `json:"steered_sites,omitempty"`
	JoinSites    []string `json:"join_sites,omitempty"`
}

// ChannelPlan is the placement of one channel in one region.
type ChannelPlan struct {
	Assignment
	// Overrides replace Assignment at the sites that they name.
	Overrides map[string]Assignment `json:"overrides,omitempty"`
	Steering
	// Pinned marks an operator's choice, to which no dwell time applies.
	Pinned bool `json:"pinned,omitempty"`
}

// AtSite returns the assignment at site.
func (c ChannelPlan) AtSite(site string) Assignment {
	if assignment, found := c.Overrides[site]; found {
		return assignment
	}
	return c.Assignment
}

// Plan is the placement of one region's channels. A published Plan is immutable.
type Plan struct {
	// Version increases with each change, across controllers.
	Version  uint64                 `json:"version"`
	Channels map[string]ChannelPlan `json:"channels"`
	// Default applies to channels that Channels does not list. Nil means DefaultCut.
	Default *Assignment `json:"default,omitempty"`
	// DefaultOverrides replace Default at the sites that they name.
	DefaultOverrides map[string]Assignment `json:"default_overrides,omitempty"`
	// EntryRules has the sites with a limited backhaul or memory. Every feed that
	// the controller has placed at such a site has an override.
	EntryRules map[string]EntryRule `json:"entry_rules,omitempty"`
	// EntryForms has the sites whose CPU is scarce, where the same holds.
	EntryForms map[string]EntryForms `json:"entry_forms,omitempty"`
}

// FindChannel returns the placement of channel, or the default placement.
func (p *Plan) FindChannel(channel string) ChannelPlan {
	if channelPlan, found := p.Channels[channel]; found {
		return channelPlan
	}
	if p.Default != nil {
		return ChannelPlan{Assignment: *p.Default, Overrides: p.DefaultOverrides}
	}
	return ChannelPlan{Assignment: Assignment{Cut: DefaultCut}}
}

// Lookup returns the assignment of channel at site.
func (p *Plan) Lookup(channel, site string) Assignment { return p.FindChannel(channel).AtSite(site) }

// FindEntryRule returns the rule of site, if that decides the rendition cap of
// channel there in place of Lookup.
func (p *Plan) FindEntryRule(channel, site string) (rule EntryRule, applies bool) {
	if rule, applies = p.EntryRules[site]; !applies {
		return rule, false
	}
	_, isPlaced := p.FindChannel(channel).Overrides[site]
	return rule, !isPlaced
}

// FindJoinSites returns the sites that a new viewer of channel should join in
// preference to site, or nil if site is as good.
func (p *Plan) FindJoinSites(channel, site string) []string {
	if steering := p.Channels[channel].Steering; slices.Contains(steering.SteeredSites, site) {
		return steering.JoinSites
	}
	return nil
}
