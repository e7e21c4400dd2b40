package scenario

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/config"
	"github.com/sobel-market/livedge/internal/control/plan"
	"github.com/sobel-market/livedge/internal/control/topology"
	"github.com/sobel-market/livedge/internal/media"
)

// keyError is an invalid value at a path such as "viewers[0].count".
type keyError struct{ key, problem string }

func (e *keyError) Error() string { return e.key + ": " + e.problem }

// validator keeps the first error under a path prefix.
type validator struct {
	prefix string
	first  *error
}

func newValidator() validator { return validator{first: new(error)} }

func (v validator) enter(key string, index int) validator {
	return validator{fmt.Sprintf("%s%s[%d].", v.prefix, key, index), v.first}
}

func (v validator) require(isValid bool, key, format string, arguments ...any) {
	if !isValid && *v.first == nil {
		*v.first = &keyError{v.prefix + key, fmt.Sprintf(format, arguments...)}
	}
}

type number interface{ int | float64 | time.Duration }

func requireRange[T number](v validator, key string, value, low, high T) {
	v.require(value >= low && value <= high, key, "%v must be from %v to %v", value, low, high)
}

func requireAtLeast[T number](v validator, key string, value, low T) {
	v.require(value >= low, key, "%v must be at least %v", value, low)
}

func requireOneOf[T ~string](v validator, key string, value T, allowed ...T) {
	v.require(slices.Contains(allowed, value), key, "%q must be one of %q", value, allowed)
}

func requireEachOf[T ~string](v validator, key string, values []T, allowed ...T) {
	for index, value := range values {
		requireOneOf(v, fmt.Sprintf("%s[%d]", key, index), value, allowed...)
	}
}

func listNames[T any](elements []T, getName func(T) string) []string {
	names := make([]string, len(elements))
	for index, element := range elements {
		names[index] = getName(element)
	}
	return names
}

// RegionNames returns the names of the regions, in the order of the file.
func (s *Scenario) RegionNames() []string {
	return listNames(s.Topology.Regions, func(region topology.Region) string { return region.Name })
}

// GroupNames returns the names of the channel groups, in the order of the file.
func (s *Scenario) GroupNames() []string {
	return listNames(s.Channels, func(group ChannelGroup) string { return group.Name })
}

// CohortNames returns the names of the cohorts, in the order of the file.
func (s *Scenario) CohortNames() []string {
	return listNames(s.Viewers, func(cohort Cohort) string { return cohort.Name })
}

// listSiteNames returns the names of the regional and the edge sites.
func (s *Scenario) listSiteNames() []string {
	return append(s.RegionNames(), listNames(s.Topology.Sites, func(site topology.Site) string { return site.Name })...)
}

func (s *Scenario) validateScale() error {
	v := newValidator()
	for key, factor := range map[string]float64{
		"viewers": s.Scale.Viewers, "channels": s.Scale.Channels, "sites": s.Scale.Sites, "nodes": s.Scale.Nodes,
		"payload": s.Scale.Payload, "audio": s.Scale.Audio,
	} {
		requireRange(v, "scale."+key, factor, 1e-6, 1e4)
	}
	return *v.first
}

func (s *Scenario) validate() error {
	v := newValidator()
	requireAtLeast(v, "duration", s.Duration, time.Second)
	requireAtLeast(v, "warmup", s.Warmup, 0)
	requireRange(v, "probes_per_second", s.ProbesPerSecond, 0.1, 1e5)
	requireRange(v, "read_back_share", s.ReadBackShare, 1e-4, 1)
	requireAtLeast(v, "edge_capacity.viewers_per_node", s.EdgeCapacity.ViewersPerNode, 0)
	requireAtLeast(v, "edge_capacity.viewers_per_core", s.EdgeCapacity.ViewersPerCore, 0)
	err := cluster.ValidateName("channel ID", s.ChannelPrefix+"0")
	v.require(err == nil, "channel_prefix", "%v", err)
	err = config.ValidateSafeguards(s.DisabledSafeguards)
	v.require(err == nil, "disabled_safeguards", "%v", err)
	validateRelease(v, s.Release)
	v.require(s.Transcode == "" || s.Transcode.Validate() == nil, "transcode", "%q must be auto, always or off", s.Transcode)
	v.require(len(s.Channels) > 0, "channels", "must have at least one group")
	v.require(len(s.Viewers) > 0, "viewers", "must have at least one cohort")
	for index, group := range s.Channels {
		v := v.enter("channels", index)
		v.require(slices.Index(s.GroupNames(), group.Name) == index, "name", "%q is used twice", group.Name)
		s.validateGroup(v, group)
	}
	for index, cohort := range s.Viewers {
		v := v.enter("viewers", index)
		v.require(slices.Index(s.CohortNames(), cohort.Name) == index, "name", "%q is used twice", cohort.Name)
		s.validateCohort(v, cohort)
	}
	for index, fault := range s.Faults {
		s.validateFault(v.enter("faults", index), fault)
	}
	if random := s.RandomFaults; random != nil {
		requireRange(v, "random_faults.to", random.To, 0, s.Duration)
		requireRange(v, "random_faults.from", random.From, 0, random.To)
		requireRange(v, "random_faults.min_length", random.MinLength, time.Millisecond, random.MaxLength)
		requireAtLeast(v, "random_faults.gap", random.Gap, time.Second)
		requireEachOf(v, "random_faults.kinds", random.Kinds, faultKinds...)
	}
	if restart := s.RollingRestart; restart != nil {
		requireRange(v, "rolling_restart.downtime", restart.Downtime, time.Millisecond, restart.Interval)
		requireRange(v, "rolling_restart.at", restart.At, 0, s.Duration)
		end := restart.At + time.Duration(len(s.Topology.ListNodes()))*restart.Interval
		v.require(end <= s.Duration, "rolling_restart.interval", "the last node restarts until %s, after duration %s", end, s.Duration)
	}
	for index, move := range s.Moves {
		v := v.enter("moves", index)
		requireRange(v, "at", move.At, 0, s.Duration)
		requireRange(v, "over", move.Over, 0, s.Duration-move.At)
		requireEachOf(v, "channels", move.Channels, s.GroupNames()...)
		if move.Cut != nil {
			requireRange(v, "cut", *move.Cut, 0, plan.CutCount-1)
		}
		requireRange(v, "chunk_ms", move.ChunkMilliseconds, 0, plan.WholeParts)
	}
	for index, threshold := range s.Thresholds {
		s.validateThreshold(v.enter("thresholds", index), threshold)
	}
	return *v.first
}

func (s *Scenario) validateGroup(v validator, group ChannelGroup) {
	requireAtLeast(v, "count", group.Count, 1)
	requireEachOf(v, "regions", group.Regions, s.RegionNames()...)
	v.require(len(group.LadderKbps) >= 1 && len(group.LadderKbps) <= media.MaxRenditions, "ladder_kbps",
		"has %d renditions and must have 1 to %d", len(group.LadderKbps), media.MaxRenditions)
	limit, trackNames := 5e4, []string{"audio", "video"}
	for index, kbps := range group.LadderKbps {
		requireRange(v, fmt.Sprintf("ladder_kbps[%d]", index), kbps, 1, limit)
		limit, trackNames = kbps, append(trackNames, media.VideoTrack(index).String())
	}
	requireRange(v, "audio_kbps", group.AudioKbps, 1, 256)
	v.require(slices.Contains([]int{32000, 44100, 48000}, group.AudioSampleRate), "audio_sample_rate",
		"%d must be 32000, 44100 or 48000", group.AudioSampleRate)
	requireRange(v, "frame_rate", group.FrameRate, 5, 120)
	requireRange(v, "keyframe_interval", group.KeyframeInterval, 200*time.Millisecond, 10*time.Second)
	validateRelease(v, group.Release)
	if group.EncodedWidth != 0 || group.EncodedHeight != 0 {
		requireRange(v, "encoded_width", group.EncodedWidth, 16, 3840)
		requireRange(v, "encoded_height", group.EncodedHeight, 16, 3840)
		v.require(group.EncodedWidth%2+group.EncodedHeight%2 == 0, "encoded_width", "%d and encoded_height %d must be even", group.EncodedWidth, group.EncodedHeight)
	}
	if group.Budget != 0 {
		requireRange(v, "budget", group.Budget, 300*time.Millisecond, 5*time.Second)
	}
	requireRange(v, "keyframe_size", group.KeyframeSize, 1, 30)
	requireRange(v, "bitrate_variation", group.BitrateVariation, 0, 0.9)
	requireRange(v, "send_interval", group.SendInterval, 0, 200*time.Millisecond)
	requireRange(v, "drain_timeout", group.DrainTimeout, 0, 5*time.Minute)
	requireRange(v, "start", group.Start, 0, s.Duration)
	v.require(group.End == 0 || group.End > group.Start, "end", "%s must be after start %s", group.End, group.Start)
	validateNetwork(v, group.Network)
	for index, event := range group.Events {
		v := v.enter("events", index)
		requireOneOf(v, "action", event.Action, HostReconnect, HostDuplicate, HostSuspend)
		requireRange(v, "at", event.At, group.Start, s.Duration)
		requireAtLeast(v, "for", event.For, 0)
		requireEachOf(v, "tracks", event.Tracks, trackNames...)
		v.require(event.Action == HostSuspend == (len(event.Tracks) > 0), "tracks", "must be set if and only if action is %q", HostSuspend)
	}
}

func validateNetwork(v validator, network Network) {
	requireAtLeast(v, "network.round_trip", network.RoundTrip, 0)
	requireAtLeast(v, "network.jitter", network.Jitter, 0)
	requireRange(v, "network.loss", network.Loss, 0, 0.5)
	requireAtLeast(v, "network.kbps", network.Kbps, 0)
	requireRange(v, "network.min_kbps", network.MinKbps, 0, network.Kbps)
	requireAtLeast(v, "network.change_every", network.ChangeEvery, 100*time.Millisecond)
}

func (s *Scenario) validateCohort(v validator, cohort Cohort) {
	requireOneOf(v, "protocol", cohort.Protocol, ProtocolPush, ProtocolPushSingle, ProtocolHLS)
	requireAtLeast(v, "count", cohort.Count, 0)
	requireAtLeast(v, "arrivals_per_second", cohort.ArrivalsPerSecond, 0)
	v.require(cohort.Count > 0 != (cohort.ArrivalsPerSecond > 0), "count", "exactly one of count and arrivals_per_second must be set")
	requireRange(v, "end", cohort.End, 0, s.Duration)
	requireRange(v, "start", cohort.Start, 0, cohort.End)
	requireRange(v, "ramp", cohort.Ramp, 0, cohort.End-cohort.Start)
	requireAtLeast(v, "min_delay", cohort.MinDelay, 0)
	requireAtLeast(v, "max_kbps", cohort.MaxKbps, 0)
	requireAtLeast(v, "session_length", cohort.SessionLength, 0)
	requireEachOf(v, "channels", cohort.Channels, s.GroupNames()...)
	requireEachOf(v, "sites", cohort.Sites, s.listSiteNames()...)
	for _, name := range cohort.AvoidedNodes {
		nodes := s.Topology.ListNodes()
		index := slices.IndexFunc(nodes, func(node topology.Node) bool { return node.Name == name && node.Role == cluster.RoleEdge })
		v.require(index >= 0 && slices.ContainsFunc(nodes, func(node topology.Node) bool {
			return node.Site == nodes[index].Site && !slices.Contains(cohort.AvoidedNodes, node.Name)
		}), "avoided_nodes", "%q must be an edge node whose site has a node that is not avoided", name)
	}
	v.require(len(s.listCohortSites(cohort)) > 0, "sites", "%q has no edge site", cohort.Sites)
	requireOneOf(v, "popularity.distribution", cohort.Popularity.Distribution, "uniform", "zipf", "lognormal")
	requireRange(v, "popularity.exponent", cohort.Popularity.Exponent, 0, 10)
	requireRange(v, "popularity.sigma", cohort.Popularity.Sigma, 0, 10)
	requireAtLeast(v, "popularity.shift_every", cohort.Popularity.ShiftEvery, 0)
	requireRange(v, "popularity.shift_by", cohort.Popularity.ShiftBy, 0, math.MaxInt32)
	requireRange(v, "stall_share", cohort.StallShare, 0, 1)
	requireAtLeast(v, "stall_for", cohort.StallFor, 0)
	requireRange(v, "vanish_share", cohort.VanishShare, 0, 1)
	validateNetwork(v, cohort.Network)
	for index, event := range cohort.Events {
		v := v.enter("events", index)
		requireOneOf(v, "action", event.Action, ViewerSwitch, ViewerReconnect, ViewerLimit)
		requireRange(v, "at", event.At, 0, s.Duration)
		requireAtLeast(v, "over", event.Over, 0)
		requireAtLeast(v, "for", event.For, 0)
		requireAtLeast(v, "kbps", event.Kbps, 0)
		requireRange(v, "share", event.Share, 0, 1)
	}
}

func (s *Scenario) validateFault(v validator, fault Fault) {
	requireOneOf(v, "kind", fault.Kind, append([]FaultKind{FaultSteal}, faultKinds...)...)
	requireRange(v, "at", fault.At, 0, s.Duration)
	requireRange(v, "for", fault.For, 0, s.Duration-fault.At)
	s.validateTarget(v, "target", fault.Target)
	if fault.Peer != "" {
		s.validateTarget(v, "peer", fault.Peer)
	}
	requireAtLeast(v, "off", fault.Off, 0)
	v.require(fault.On == 0 && fault.Off == 0 || min(fault.On, fault.Off) >= 100*time.Millisecond, "on",
		"on %s and off %s must both be at least 100ms", fault.On, fault.Off)
	requireOneOf(v, "direction", fault.Direction, "", DirectionInbound, DirectionOutbound)
	requireOneOf(v, "disk", fault.Disk, "", DiskIntact, DiskEmpty, DiskEarlier)
	requireRange(v, "snapshot_at", fault.SnapshotAt, 0, fault.At)
	requireRange(v, "loss", fault.Loss, 0, 0.5)
	requireAtLeast(v, "delay", fault.Delay, 0)
	requireAtLeast(v, "jitter", fault.Jitter, 0)
	requireAtLeast(v, "mbps", fault.Mbps, 0)
	requireAtLeast(v, "audio_multiple", fault.AudioMultiple, 0)
	requireAtLeast(v, "cpu_cores", fault.CPUCores, 0)
	requireRange(v, "cpu_share", fault.CPUShare, 0, 1)
	v.require(fault.CPUCores == 0 || fault.CPUShare == 0, "cpu_share", "excludes cpu_cores")
	v.require(fault.CPUShare == 0 || fault.At >= PreparationTime, "at", "%s must be at least %s with cpu_share, which measures the node first", fault.At, PreparationTime)
	if fault.Kind == FaultSteal {
		requireRange(v, "time_share", fault.TimeShare, 0.01, 0.99)
		requireAtLeast(v, "stop_length", fault.StopLength, minStopLength)
		kind, _ := fault.Target.Split()
		requireOneOf(v, "target", kind, TargetNode, TargetSite, TargetRegion, TargetRole)
	}
	requireAtLeast(v, "flush_delay", fault.FlushDelay, 0)
	requireAtLeast(v, "write_mbps", fault.WriteMbps, 0)
	requireAtLeast(v, "write_share", fault.WriteShare, 0)
	v.require(fault.WriteMbps == 0 || fault.WriteShare == 0, "write_share", "excludes write_mbps")
	for _, rule := range []struct {
		kind              FaultKind
		keys              string
		isSet, isRequired bool
	}{
		{FaultDegrade, "delay, jitter, loss, mbps or audio_multiple", fault.Delay+fault.Jitter > 0 || fault.Loss+fault.Mbps+fault.AudioMultiple > 0, true},
		{FaultKill, "silent, lose_unflushed or disk", fault.Silent || fault.LoseUnflushed || fault.Disk != "", false},
		{FaultCPULimit, "cpu_cores or cpu_share", fault.CPUCores+fault.CPUShare > 0, true},
		{FaultSteal, "time_share, stop_length or regular", fault.TimeShare != 0 || fault.StopLength != 0 || fault.IsRegular, false},
		{FaultSlowDisk, "flush_delay, write_mbps or write_share", fault.FlushDelay > 0 || fault.WriteMbps+fault.WriteShare > 0, true},
		{FaultClock, "clock_step or clock_drift_ppm", fault.ClockStep != 0 || fault.ClockDrift != 0, true},
	} {
		v.require(!rule.isSet || fault.Kind == rule.kind, "kind", "%q does not take %s", fault.Kind, rule.keys)
		v.require(rule.isSet || !rule.isRequired || fault.Kind != rule.kind, "kind", "%q needs %s", fault.Kind, rule.keys)
	}
	v.require(fault.IsLinkFault() || fault.Peer == "" && fault.Direction == "", "kind", "%q does not take peer or direction", fault.Kind)
}

func (s *Scenario) validateTarget(v validator, key string, target Target) {
	switch kind, name := target.Split(); kind {
	case TargetNode, TargetSite, TargetRegion, TargetRole:
		exists := slices.ContainsFunc(s.Topology.ListNodes(), func(node topology.Node) bool { return target.Contains(node.Node) })
		v.require(exists, key, "%q matches no node of the topology", target)
	case TargetController:
		requireOneOf(v, key, name, s.RegionNames()...)
	case TargetLeader:
		requireOneOf(v, key, name, TargetNode, TargetSite)
	case TargetOrigin: // validateSchedule checks the channel, after scaling.
	default:
		v.require(false, key, "%q must start with node/, site/, region/, role/, controller/, origin/ or leader/", target)
	}
}

func (s *Scenario) validateThreshold(v validator, threshold Threshold) {
	v.require(threshold.Figure != "", "figure", "is required")
	v.require(threshold.Min != nil || threshold.Max != nil, "max", "min or max is required")
	requireRange(v, "to", threshold.To, 0, s.Duration)
	requireRange(v, "from", threshold.From, 0, s.Duration)
	v.require(threshold.To == 0 || threshold.From < threshold.To, "from", "%s must be before to %s", threshold.From, threshold.To)
	if window := threshold.Baseline; window != nil {
		v.require(window.From >= 0 && window.From < window.To && window.To <= s.Duration, "baseline", "from %s to %s must be a window within the duration", window.From, window.To)
	}
	requireOneOf(v, "region", threshold.Region, append(s.RegionNames(), "", Each)...)
	requireOneOf(v, "host_region", threshold.HostRegion, append(s.RegionNames(), "", Each)...)
	if threshold.EverySecond {
		v.require(threshold.Filter == Filter{From: threshold.From, To: threshold.To, Region: threshold.Region}, "every_second", "takes no filter but from, to and region")
		v.require(threshold.From%time.Second == 0 && threshold.To%time.Second == 0, "every_second", "needs from %s and to %s in whole seconds", threshold.From, threshold.To)
	}
	requireOneOf(v, "channels", threshold.Channels, append(s.GroupNames(), "", Each)...)
	requireOneOf(v, "cohort", threshold.Cohort, append(s.CohortNames(), "", Each)...)
	requireOneOf(v, "popularity", threshold.Popularity, "", Each, PopularityTop, PopularityMiddle, PopularityTail)
}

// validateSchedule checks the references to channels, whose number depends on the scale.
func (s *Scenario) validateSchedule() error {
	v, channels := newValidator(), s.ListChannels()
	for _, fault := range s.Faults {
		if kind, name := fault.Target.Split(); kind == TargetOrigin {
			exists := slices.ContainsFunc(channels, func(channel Channel) bool { return channel.ID == name })
			v.require(exists, "faults", "target %q names no channel ID", fault.Target)
		}
	}
	for index, cohort := range s.Viewers {
		for eventIndex, event := range cohort.Events {
			v.enter("viewers", index).enter("events", eventIndex).require(event.Channel == "" || s.findChannel(channels, event.Channel) >= 0,
				"channel", "%q names no channel and no group", event.Channel)
		}
	}
	return *v.first
}

func validateRelease(v validator, release cluster.Release) {
	v.require(release == "" || release.Validate() == nil, "release", "%q must be %q or %q", release, cluster.ReleaseSaved, cluster.ReleaseImmediate)
}
