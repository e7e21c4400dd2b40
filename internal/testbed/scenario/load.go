package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/goccy/go-yaml"
	"github.com/goccy/go-yaml/parser"

	"github.com/sobel-market/livedge/internal/control/config"
	"github.com/sobel-market/livedge/internal/control/topology"
)

// Load reads the scenario file at path, lets override change it, and returns it
// with defaults filled in, scale factors applied and faults expanded. override
// may be nil.
func Load(path string, override func(*Scenario)) (*Scenario, error) {
	s := &Scenario{
		Name: strings.TrimSuffix(filepath.Base(path), filepath.Ext(path)), Warmup: 4 * time.Second,
		ChannelPrefix: "ch", ProbesPerSecond: 5, ReadBackShare: 1,
	}
	if err := config.DecodeFile(path, s); err != nil {
		return nil, err
	}
	if override != nil {
		override(s)
	}
	if s.TopologyFile != "" {
		if len(s.Topology.Regions) > 0 {
			return nil, fmt.Errorf("%s: topology and topology_file exclude each other", path)
		}
		topologyPath := s.TopologyFile
		if !filepath.IsAbs(topologyPath) {
			topologyPath = filepath.Join(filepath.Dir(path), topologyPath)
		}
		var err error
		if s.Topology, err = topology.Load(topologyPath); err != nil {
			return nil, err
		}
	}
	if err := s.Normalize(); err != nil {
		var invalid *keyError
		if errors.As(err, &invalid) {
			return nil, fmt.Errorf("%s:%d: %w", path, findLine(path, invalid.key), err)
		}
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return s, nil
}

// findLine returns the line of key in the file at path, or of the nearest
// ancestor that the file has.
func findLine(path, key string) int {
	file, err := parser.ParseFile(path, 0)
	for err == nil && key != "" {
		if yamlPath, err := yaml.PathString("$." + key); err == nil {
			if node, err := yamlPath.FilterFile(file); err == nil && node != nil {
				return node.GetToken().Position.Line
			}
		}
		key = key[:max(strings.LastIndexAny(key, ".["), 0)]
	}
	return 1
}

// Normalize fills in defaults, validates s, applies the scale factors and
// expands the faults. Call it once.
func (s *Scenario) Normalize() error {
	if len(s.Topology.Regions) == 0 {
		s.Topology = topology.Default()
	}
	if err := s.Topology.Normalize(); err != nil {
		return &keyError{"topology", err.Error()}
	}
	s.fillDefaults()
	if err := s.validateScale(); err != nil {
		return err
	}
	s.scaleTopology()
	if err := s.validate(); err != nil {
		return err
	}
	s.scaleLoad()
	s.expandFaults()
	return s.validateSchedule()
}

func (s *Scenario) fillDefaults() {
	for _, factor := range []*float64{&s.Scale.Viewers, &s.Scale.Channels, &s.Scale.Sites, &s.Scale.Nodes, &s.Scale.Payload} {
		*factor = cmp.Or(*factor, 1)
	}
	s.Scale.Audio = cmp.Or(s.Scale.Audio, s.Scale.Payload)
	for index := range s.Channels {
		group := &s.Channels[index]
		group.Name = cmp.Or(group.Name, fmt.Sprintf("group%d", index))
		if group.LadderKbps == nil {
			group.LadderKbps = []float64{2500, 1200, 500}
		}
		if len(group.Regions) == 0 {
			for _, region := range s.Topology.Regions {
				group.Regions = append(group.Regions, region.Name)
			}
		}
		group.AudioKbps, group.AudioSampleRate = cmp.Or(group.AudioKbps, 64), cmp.Or(group.AudioSampleRate, 48000)
		group.FrameRate, group.KeyframeInterval = cmp.Or(group.FrameRate, 30), cmp.Or(group.KeyframeInterval, time.Second)
		group.KeyframeSize = cmp.Or(group.KeyframeSize, 4)
		group.Network.ChangeEvery = cmp.Or(group.Network.ChangeEvery, 10*time.Second)
	}
	for index := range s.Viewers {
		cohort := &s.Viewers[index]
		cohort.Name = cmp.Or(cohort.Name, fmt.Sprintf("cohort%d", index))
		cohort.Protocol = cmp.Or(cohort.Protocol, ProtocolPush)
		cohort.End, cohort.StallFor = cmp.Or(cohort.End, s.Duration), cmp.Or(cohort.StallFor, 5*time.Second)
		cohort.Network.ChangeEvery = cmp.Or(cohort.Network.ChangeEvery, 10*time.Second)
		popularity := &cohort.Popularity
		popularity.Distribution = cmp.Or(popularity.Distribution, "zipf")
		popularity.Exponent, popularity.Sigma = cmp.Or(popularity.Exponent, 1), cmp.Or(popularity.Sigma, 1)
		for index := range cohort.Events {
			cohort.Events[index].Share = cmp.Or(cohort.Events[index].Share, 1)
		}
	}
	if random := s.RandomFaults; random != nil {
		random.To, random.Gap = cmp.Or(random.To, s.Duration), cmp.Or(random.Gap, 10*time.Second)
		random.MinLength, random.MaxLength = cmp.Or(random.MinLength, time.Second), cmp.Or(random.MaxLength, 8*time.Second)
		if len(random.Kinds) == 0 {
			random.Kinds = faultKinds
		}
	}
}

func scaleCount(count int, factor float64) int {
	return min(count, 1) * max(int(math.Round(float64(count)*factor)), 1)
}

// scaleTopology keeps the first sites of each region, or repeats them under new names.
func (s *Scenario) scaleTopology() {
	var sites []topology.Site
	for index := range s.Topology.Regions {
		region := &s.Topology.Regions[index]
		region.Nodes = scaleCount(region.Nodes, s.Scale.Nodes)
		own := slices.DeleteFunc(slices.Clone(s.Topology.Sites), func(site topology.Site) bool { return site.Region != region.Name })
		for index := range scaleCount(len(own), s.Scale.Sites) {
			site := own[index%len(own)]
			if index >= len(own) {
				site.Name = fmt.Sprintf("%s-x%d", site.Name, index/len(own))
			}
			site.Nodes = scaleCount(site.Nodes, s.Scale.Nodes)
			site.BackhaulMbps *= s.Scale.Payload
			site.EgressMbps *= s.Scale.Payload
			sites = append(sites, site)
		}
	}
	s.Topology.Sites = sites
}

func (s *Scenario) scaleLoad() {
	// The stamps of a track's frames need this bitrate.
	const minKbps = 16
	payload := s.Scale.Payload
	for index := range s.Channels {
		group := &s.Channels[index]
		group.Count = scaleCount(group.Count, s.Scale.Channels)
		group.LadderKbps = slices.Clone(group.LadderKbps)
		for rendition := range group.LadderKbps {
			group.LadderKbps[rendition] = max(group.LadderKbps[rendition]*payload, minKbps)
		}
		group.AudioKbps = max(group.AudioKbps*s.Scale.Audio, minKbps)
		group.Network.Kbps *= payload
		group.Network.MinKbps *= payload
	}
	for index := range s.Viewers {
		cohort := &s.Viewers[index]
		cohort.Count = scaleCount(cohort.Count, s.Scale.Viewers)
		cohort.ArrivalsPerSecond *= s.Scale.Viewers
		cohort.MaxKbps *= payload
		cohort.Network.Kbps *= payload
		cohort.Network.MinKbps *= payload
		for index := range cohort.Events {
			cohort.Events[index].Kbps *= payload
		}
	}
	for index := range s.Faults {
		s.Faults[index].Mbps *= payload
		s.Faults[index].WriteMbps *= payload
	}
}
