// Package scenario reads scenario files and derives their schedules: channels,
// viewer sessions and faults. Every schedule is a pure function of the file and
// its seed, so separate generators agree on it without communicating.
//
// docs/reference/scenarios.md describes each key. Times are offsets from the start of the
// measurement, which follows the warm-up.
package scenario

import (
	"time"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/topology"
)

// Scenario is the content of a scenario file.
type Scenario struct {
	// Name defaults to the file's base name.
	Name string `json:"name"`
	Seed uint64 `json:"seed"`
	// Warmup is how long hosts publish before time 0.
	Warmup   time.Duration `json:"warmup"`
	Duration time.Duration `json:"duration"`
	Scale    Scale         `json:"scale"`

	// TopologyFile, relative to the scenario file, replaces Topology. With
	// neither, the topology is that of "livedge up".
	TopologyFile string            `json:"topology_file,omitempty"`
	Topology     topology.Topology `json:"topology"`
	EdgeCapacity EdgeCapacity      `json:"edge_capacity,omitzero"`

	// ChannelPrefix precedes a channel's number in its ID.
	ChannelPrefix string         `json:"channel_prefix"`
	Channels      []ChannelGroup `json:"channels"`
	Viewers       []Cohort       `json:"viewers"`

	Faults         []Fault         `json:"faults,omitempty"`
	RandomFaults   *RandomFaults   `json:"random_faults,omitempty"`
	RollingRestart *RollingRestart `json:"rolling_restart,omitempty"`
	Moves          []Move          `json:"moves,omitempty"`

	DisabledSafeguards []string `json:"disabled_safeguards,omitempty"`
	// Release is the release policy of the channels.
	Release cluster.Release `json:"release,omitempty"`
	// Transcode is the mode of the channels. The default is off.
	Transcode         cluster.TranscodeMode `json:"transcode,omitempty"`
	PlacementStrategy string                `json:"placement_strategy,omitempty"`

	// ProbesPerSecond is how many playlists all generators together probe.
	ProbesPerSecond float64 `json:"probes_per_second"`
	// ReadBackShare is the share of acknowledged parts that is read back. Parts
	// that were acknowledged around the start of a fault always are.
	ReadBackShare float64     `json:"read_back_share"`
	Thresholds    []Threshold `json:"thresholds,omitempty"`
}

// Scale has factors that shrink or grow a scenario. Zero means 1.
type Scale struct {
	Viewers  float64 `json:"viewers"`
	Channels float64 `json:"channels"`
	// Sites applies to the number of edge sites in each region.
	Sites float64 `json:"sites"`
	// Nodes applies to the number of regional or edge nodes in each site.
	Nodes float64 `json:"nodes"`
	// Payload applies to every bitrate and bandwidth.
	Payload float64 `json:"payload"`
	// Audio replaces Payload for audio, since the overhead of an index entry does not shrink with it.
	Audio float64 `json:"audio"`
}

// ChannelGroup is a set of channels whose hosts behave alike.
type ChannelGroup struct {
	Name  string `json:"name"`
	Count int    `json:"count"`
	// Regions are assigned to the channels in turn. The default is every region.
	Regions []string `json:"regions,omitempty"`
	// LadderKbps has the bitrate of each rendition, highest first.
	LadderKbps       []float64     `json:"ladder_kbps"`
	AudioKbps        float64       `json:"audio_kbps"`
	AudioSampleRate  int           `json:"audio_sample_rate"`
	FrameRate        float64       `json:"frame_rate"`
	KeyframeInterval time.Duration `json:"keyframe_interval"`
	// EncodedWidth and EncodedHeight are those of synthetic.Options.
	EncodedWidth  int `json:"encoded_width,omitempty"`
	EncodedHeight int `json:"encoded_height,omitempty"`
	// KeyframeSize is the size of a keyframe as a multiple of another frame's.
	KeyframeSize float64 `json:"keyframe_size"`
	// BitrateVariation is the largest relative deviation from the nominal bitrate.
	BitrateVariation float64 `json:"bitrate_variation"`
	Network          Network `json:"network"`
	// Budget is the channels' delay budget, or 0 for the default.
	Budget time.Duration `json:"budget,omitempty"`
	// Release replaces Scenario.Release.
	Release cluster.Release `json:"release,omitempty"`
	// SendInterval batches each host's frames, which saves CPU and adds up to that much delay.
	SendInterval time.Duration `json:"send_interval"`
	// DrainTimeout is how long a host waits for its last acknowledgements after its show. Zero means 10 s.
	DrainTimeout time.Duration `json:"drain_timeout"`
	// ClockError is the offset of the hosts' clocks from true time.
	ClockError time.Duration `json:"clock_error"`
	// Start and End bound the shows. Zero means the whole run.
	Start  time.Duration `json:"start"`
	End    time.Duration `json:"end"`
	Events []HostEvent   `json:"events,omitempty"`
}

// HostAction is what the hosts of a group do at a HostEvent.
type HostAction string

// The actions of hosts.
const (
	// HostReconnect closes the host's connections and blocks new ones for HostEvent.For.
	HostReconnect HostAction = "reconnect"
	// HostDuplicate starts a second publisher, which replaces the first.
	HostDuplicate HostAction = "duplicate"
	// HostSuspend stops sending HostEvent.Tracks for HostEvent.For.
	HostSuspend HostAction = "suspend"
)

// HostEvent is a timed action of every host in a group.
type HostEvent struct {
	At     time.Duration `json:"at"`
	For    time.Duration `json:"for"`
	Action HostAction    `json:"action"`
	// Tracks are "audio", "video" or the name of a rendition.
	Tracks []string `json:"tracks,omitempty"`
}

// Network is the access link of a host or a viewer.
type Network struct {
	RoundTrip time.Duration `json:"round_trip"`
	Jitter    time.Duration `json:"jitter"`
	// Loss is the share of packets that is lost, from 0 to 1.
	Loss float64 `json:"loss"`
	// Kbps limits the bandwidth. Zero means no limit.
	Kbps float64 `json:"kbps"`
	// With MinKbps, the bandwidth takes a random step between MinKbps and Kbps
	// every ChangeEvery on average.
	MinKbps     float64       `json:"min_kbps"`
	ChangeEvery time.Duration `json:"change_every"`
}

// Protocol names how a cohort receives media.
type Protocol string

// The protocols of viewers.
const (
	ProtocolPush       Protocol = "push"
	ProtocolPushSingle Protocol = "push-single"
	ProtocolHLS        Protocol = "hls"
)

// Cohort is a set of viewers that behave alike.
type Cohort struct {
	Name     string   `json:"name"`
	Protocol Protocol `json:"protocol"`
	// TLS selects the edges' https URLs.
	TLS bool `json:"tls"`
	// WholeParts makes push viewers request no chunks.
	WholeParts bool `json:"whole_parts,omitempty"`
	// Count viewers arrive over Ramp and stay until End. Each switches to
	// another channel when its session ends.
	Count int           `json:"count"`
	Ramp  time.Duration `json:"ramp"`
	// ArrivalsPerSecond replaces Count with viewers that leave after one session.
	ArrivalsPerSecond float64 `json:"arrivals_per_second"`
	// SessionLength is the mean of an exponential distribution. Zero means until End.
	SessionLength time.Duration `json:"session_length"`
	Start         time.Duration `json:"start"`
	End           time.Duration `json:"end"`
	// Channels are the names of channel groups. The default is every group.
	Channels   []string   `json:"channels,omitempty"`
	Popularity Popularity `json:"popularity"`
	// Sites are the names of edge sites or regions. The default is every site.
	Sites []string `json:"sites,omitempty"`
	// AvoidedNodes are edge nodes at which no session starts.
	AvoidedNodes []string `json:"avoided_nodes,omitempty"`
	// MinDelay is the lowest playout delay. Zero means the viewer's default.
	MinDelay time.Duration `json:"min_delay"`
	// MaxKbps limits the bitrate that viewers select. Zero means no limit.
	MaxKbps float64 `json:"max_kbps,omitempty"`
	// AcceptSteering allows a healthy site to redirect a join, to save backhaul.
	AcceptSteering bool `json:"accept_steering"`
	// SingleSite keeps each viewer from reaching any site but its own.
	SingleSite bool    `json:"single_site"`
	Network    Network `json:"network"`
	// StallShare of the sessions stop reading for StallFor at a random time.
	StallShare float64       `json:"stall_share"`
	StallFor   time.Duration `json:"stall_for"`
	// VanishShare of the sessions end without closing their connections.
	VanishShare float64       `json:"vanish_share"`
	Events      []ViewerEvent `json:"events,omitempty"`
}

// Popularity is the distribution of sessions over channels.
type Popularity struct {
	// Distribution is "uniform", "zipf" or "lognormal".
	Distribution string `json:"distribution"`
	// Exponent applies to zipf, and Sigma to lognormal.
	Exponent float64 `json:"exponent"`
	Sigma    float64 `json:"sigma"`
	// Shuffle ranks the channels in an order that the seed decides, in place of the order of their groups.
	Shuffle bool `json:"shuffle,omitempty"`
	// Every ShiftEvery, each rank passes on by ShiftBy channels, or by one if that is 0.
	ShiftEvery time.Duration `json:"shift_every"`
	ShiftBy    int           `json:"shift_by,omitempty"`
}

// ViewerAction is what viewers do at a ViewerEvent.
type ViewerAction string

// The actions of viewers.
const (
	// ViewerSwitch joins ViewerEvent.Channel, or a channel drawn by popularity.
	ViewerSwitch ViewerAction = "switch"
	// ViewerReconnect closes the connections and continues from the last part.
	ViewerReconnect ViewerAction = "reconnect"
	// ViewerLimit sets the bandwidth to ViewerEvent.Kbps, where 0 is an outage.
	ViewerLimit ViewerAction = "limit"
)

// ViewerEvent is a timed action of a Share of a cohort, spread evenly over Over.
type ViewerEvent struct {
	At     time.Duration `json:"at"`
	Over   time.Duration `json:"over"`
	Share  float64       `json:"share"`
	Action ViewerAction  `json:"action"`
	// Channel is a channel ID, or the name of a group for its first channel.
	Channel string `json:"channel,omitempty"`
	// For is the length of the limit, or of the session after the switch.
	For  time.Duration `json:"for"`
	Kbps float64       `json:"kbps"`
}

// Move pins the placement of channels, spread evenly over Over.
type Move struct {
	At   time.Duration `json:"at"`
	Over time.Duration `json:"over"`
	// Cut is the number of stages on the regional node. Nil removes the pin.
	Cut *int `json:"cut"`
	// ChunkMilliseconds is as in plan.Assignment.
	ChunkMilliseconds int `json:"chunk_ms,omitempty"`
	// Channels are the names of channel groups. The default is every group.
	Channels []string `json:"channels,omitempty"`
}

// Each makes a Threshold hold separately for every value of a filter.
const Each = "each"

// The popularity classes that a Filter selects.
const (
	PopularityTop    = "top"
	PopularityMiddle = "middle"
	PopularityTail   = "tail"
)

// Filter selects viewing time. A zero field selects everything.
type Filter struct {
	From   time.Duration `json:"from,omitempty"`
	To     time.Duration `json:"to,omitempty"`
	Region string        `json:"region,omitempty"`
	// HostRegion selects the channels whose host is in that region.
	HostRegion string `json:"host_region,omitempty"`
	// Channels is the name of a channel group.
	Channels string `json:"channels,omitempty"`
	Cohort   string `json:"cohort,omitempty"`
	// Popularity is "top" (1% of the channels), "middle" or "tail" (the bottom half).
	Popularity string `json:"popularity,omitempty"`
	// SameRegion selects the viewers that are in their host's region.
	SameRegion bool `json:"same_region,omitempty"`
}

// Threshold bounds one figure of the report.
type Threshold struct {
	// Figure is a path in the report, such as "delay_ms.p99".
	Figure string   `json:"figure"`
	Min    *float64 `json:"min,omitempty"`
	Max    *float64 `json:"max,omitempty"`
	Filter `json:",inline"`
	// Baseline, if set, makes Min and Max bound the difference from the figure in that time window.
	Baseline *Window `json:"baseline,omitempty"`
	// EverySecond makes Min and Max hold for each second of the filter's window.
	EverySecond bool `json:"every_second,omitempty"`
}

// Window is a range of scenario time.
type Window struct {
	From time.Duration `json:"from"`
	To   time.Duration `json:"to"`
}

// PayloadLabel returns the label that every result of s carries.
func (s *Scenario) PayloadLabel() string {
	if min(s.Scale.Payload, s.Scale.Audio) < 1 {
		return "reduced-payload"
	}
	return "full-payload"
}
