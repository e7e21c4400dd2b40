package plan

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
)

// Update turns the plan with BaseVersion into the plan with Version. An update
// with BaseVersion 0 is a whole plan.
type Update struct {
	BaseVersion uint64 `json:"base_version"`
	// Plan has only the channels that changed.
	Plan
	Removed []string `json:"removed,omitempty"`
}

// Diff returns the update from base to next.
func Diff(base, next *Plan) Update {
	update := Update{BaseVersion: base.Version, Plan: *next}
	update.Channels = map[string]ChannelPlan{}
	for id, channel := range next.Channels {
		if previous, found := base.Channels[id]; !found || !previous.equal(channel) {
			update.Channels[id] = channel
		}
	}
	for id := range base.Channels {
		if _, found := next.Channels[id]; !found {
			update.Removed = append(update.Removed, id)
		}
	}
	return update
}

// HasSamePlacements reports whether p and other differ only in their versions.
func (p *Plan) HasSamePlacements(other *Plan) bool {
	return p.FindChannel("").equal(other.FindChannel("")) && maps.Equal(p.EntryRules, other.EntryRules) &&
		maps.EqualFunc(p.EntryForms, other.EntryForms, func(a, b EntryForms) bool { return maps.EqualFunc(a, b, slices.Equal) }) &&
		maps.EqualFunc(p.Channels, other.Channels, ChannelPlan.equal)
}

func (c ChannelPlan) equal(other ChannelPlan) bool {
	return c.Assignment == other.Assignment && c.Pinned == other.Pinned && maps.Equal(c.Overrides, other.Overrides) &&
		slices.Equal(c.SteeredSites, other.SteeredSites) && slices.Equal(c.JoinSites, other.JoinSites)
}

// Apply returns the result of u on base, or false if u is for another version.
func (u Update) Apply(base *Plan) (*Plan, bool) {
	next := new(u.Plan)
	next.Channels = make(map[string]ChannelPlan, len(base.Channels))
	if u.BaseVersion != 0 {
		if u.BaseVersion != base.Version {
			return nil, false
		}
		maps.Copy(next.Channels, base.Channels)
	}
	maps.Copy(next.Channels, u.Channels)
	for _, id := range u.Removed {
		delete(next.Channels, id)
	}
	return next, true
}

// Encode returns the wire form of u.
func (u Update) Encode() []byte {
	content, err := json.Marshal(u)
	if err != nil {
		panic(fmt.Errorf("encode plan update: %w", err))
	}
	return compressMessage(content)
}

// DecodeUpdate is the inverse of Update.Encode.
func DecodeUpdate(message []byte) (Update, error) {
	var update Update
	content, err := decompressMessage(message)
	if err == nil {
		err = json.Unmarshal(content, &update)
	}
	if err == nil {
		err = update.Validate()
	}
	if err != nil {
		return Update{}, fmt.Errorf("decode plan update: %w", err)
	}
	return update, nil
}

// Validate checks every cut and rendition cap in p.
func (p *Plan) Validate() error {
	assignments := slices.Collect(maps.Values(p.DefaultOverrides))
	if p.Default != nil {
		assignments = append(assignments, *p.Default)
	}
	for _, rule := range p.EntryRules {
		assignments = append(assignments, Assignment{RenditionCap: rule.RenditionCap})
	}
	for _, forms := range p.EntryForms {
		for _, steps := range forms {
			for _, step := range steps {
				assignments = append(assignments, Assignment{Cut: step.Cut, ChunkMilliseconds: step.ChunkMilliseconds})
			}
		}
	}
	for _, channel := range p.Channels {
		assignments = slices.AppendSeq(append(assignments, channel.Assignment), maps.Values(channel.Overrides))
	}
	for _, assignment := range assignments {
		if err := assignment.Validate(); err != nil {
			return err
		}
	}
	return nil
}
