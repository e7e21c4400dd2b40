package scenario

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/goccy/go-yaml"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/topology"
)

// FaultKind names what a Fault does.
type FaultKind string

// The kinds of faults.
const (
	// FaultDegrade adds delay, jitter, loss or a shared cap to the target's links.
	FaultDegrade FaultKind = "degrade"
	// FaultPartition silently drops the traffic of the target's links.
	FaultPartition FaultKind = "partition"
	// FaultKill ends processes at once, and starts them again after Fault.For.
	FaultKill FaultKind = "kill"
	// FaultRestart is FaultKill with a graceful shutdown.
	FaultRestart  FaultKind = "restart"
	FaultPause    FaultKind = "pause"
	FaultCPULimit FaultKind = "cpu_limit"
	FaultSlowDisk FaultKind = "slow_disk"
	FaultClock    FaultKind = "clock"
	// FaultSteal stops processes again and again, as a hypervisor does that withholds their processors.
	FaultSteal FaultKind = "steal"
)

// The values of Fault.Direction and Fault.Disk.
const (
	DirectionInbound  = "inbound"
	DirectionOutbound = "outbound"

	DiskIntact  = "intact"
	DiskEmpty   = "empty"
	DiskEarlier = "earlier"
)

// Never is later than any time of a run, and still safe to add to.
const Never = 1000 * 24 * time.Hour

// PreparationTime is how long before a fault its target is resolved and measured.
const PreparationTime = 2500 * time.Millisecond

// Fault is a timed fault.
type Fault struct {
	At time.Duration `json:"at"`
	// For is the fault's length. Zero means that it is never removed.
	For    time.Duration `json:"for"`
	Kind   FaultKind     `json:"kind"`
	Target Target        `json:"target"`
	// With On, the fault is applied for On and removed for Off, repeatedly.
	On  time.Duration `json:"on,omitempty"`
	Off time.Duration `json:"off,omitempty"`

	// Peer restricts a link fault to the links between Target and Peer.
	Peer Target `json:"peer,omitempty"`
	// Direction restricts a link fault to one direction, seen from Target.
	Direction string `json:"direction,omitempty"`
	// Delay is added in each direction.
	Delay  time.Duration `json:"delay,omitempty"`
	Jitter time.Duration `json:"jitter,omitempty"`
	Loss   float64       `json:"loss,omitempty"`
	// Mbps caps each direction. AudioMultiple sets that cap to a multiple of the
	// audio bitrate of the channels that cross the links.
	Mbps          float64 `json:"mbps,omitempty"`
	AudioMultiple float64 `json:"audio_multiple,omitempty"`

	// Silent hides a kill from other nodes: no connection is reset.
	Silent bool `json:"silent,omitempty"`
	// LoseUnflushed drops the writes that a killed node had not flushed.
	LoseUnflushed bool `json:"lose_unflushed,omitempty"`
	// Disk is the state of the data directory after a kill. With "earlier" it is
	// that of time SnapshotAt.
	Disk       string        `json:"disk,omitempty"`
	SnapshotAt time.Duration `json:"snapshot_at,omitempty"`

	CPUCores float64 `json:"cpu_cores,omitempty"`
	// CPUShare limits each node to that share of the CPU that it used just before the fault.
	CPUShare float64 `json:"cpu_share,omitempty"`
	// TimeShare of each node's time is spent in stops, whose mean is StopLength. Stops and
	// the runs between them have exponential distributions, unless IsRegular is set.
	TimeShare  float64       `json:"time_share,omitempty"`
	StopLength time.Duration `json:"stop_length,omitempty"`
	IsRegular  bool          `json:"regular,omitempty"`
	// WriteMbps caps each regional node's disk writes. WriteShare sets that cap to
	// a share of the media that the node is expected to save.
	WriteMbps  float64       `json:"write_mbps,omitempty"`
	WriteShare float64       `json:"write_share,omitempty"`
	FlushDelay time.Duration `json:"flush_delay,omitempty"`
	ClockStep  time.Duration `json:"clock_step,omitempty"`
	// ClockDrift is in parts per million.
	ClockDrift float64 `json:"clock_drift_ppm,omitempty"`
}

// String describes f with every key that is set.
func (f Fault) String() string {
	text, _ := yaml.MarshalWithOptions(f, yaml.Flow(true)) // Every field has an encoding.
	return strings.TrimSpace(string(text))
}

// End returns the time at which f is removed, or Never.
func (f Fault) End() time.Duration {
	if f.For == 0 {
		return Never
	}
	return f.At + f.For
}

// IsLinkFault reports whether f acts on links and not on processes.
func (f Fault) IsLinkFault() bool { return f.Kind == FaultDegrade || f.Kind == FaultPartition }

// StopsNodes reports whether the target's processes do no work during f.
func (f Fault) StopsNodes() bool {
	return f.Kind == FaultKill || f.Kind == FaultRestart || f.Kind == FaultPause
}

// SlowsNodes reports whether the target's processes get less CPU time during f.
func (f Fault) SlowsNodes() bool { return f.Kind == FaultCPULimit || f.Kind == FaultSteal }

// IsStopped reports whether the schedule has node stopped at any time from from to to.
func (s *Scenario) IsStopped(node cluster.Node, from, to time.Duration) bool {
	return slices.ContainsFunc(s.Faults, func(fault Fault) bool {
		return fault.StopsNodes() && fault.At <= to && from < fault.End() && fault.Target.Contains(node)
	})
}

// Target is "KIND/NAME", where KIND is one of the Target constants.
type Target string

// The kinds of targets.
const (
	TargetNode   = "node"
	TargetSite   = "site"
	TargetRegion = "region"
	// TargetRole is every node of a role.
	TargetRole = "role"
	// TargetController is the active controller of a region.
	TargetController = "controller"
	// TargetOrigin is the origin of a channel.
	TargetOrigin = "origin"
	// TargetLeader is "leader/node" or "leader/site": the registry's leader, or its site.
	TargetLeader = "leader"
)

// NewTarget returns the target called name of the given kind.
func NewTarget(kind, name string) Target { return Target(kind + "/" + name) }

// Split returns the kind and the name of t.
func (t Target) Split() (kind, name string) {
	kind, name, _ = strings.Cut(string(t), "/")
	return kind, name
}

// Contains reports whether node is in t. A target that depends on the state of
// the cluster contains no node until it is resolved to a node or a site.
func (t Target) Contains(node cluster.Node) bool {
	switch kind, name := t.Split(); kind {
	case TargetNode:
		return node.Name == name
	case TargetSite:
		return node.Site == name
	case TargetRegion:
		return node.Region == name
	case TargetRole:
		return string(node.Role) == name
	}
	return false
}

// RandomFaults draws faults from the seed, one at a time.
type RandomFaults struct {
	From time.Duration `json:"from"`
	To   time.Duration `json:"to"`
	// MinLength and MaxLength bound each fault, and Gap separates two of them.
	MinLength time.Duration `json:"min_length"`
	MaxLength time.Duration `json:"max_length"`
	Gap       time.Duration `json:"gap"`
	// Kinds defaults to every kind.
	Kinds []FaultKind `json:"kinds,omitempty"`
}

// RollingRestart restarts every node gracefully, one after another.
type RollingRestart struct {
	At time.Duration `json:"at"`
	// Interval separates two shutdowns, and Downtime a shutdown from its start.
	Interval time.Duration `json:"interval"`
	Downtime time.Duration `json:"downtime"`
}

// faultKinds are those that RandomFaults can draw.
var faultKinds = []FaultKind{
	FaultDegrade, FaultPartition, FaultKill, FaultRestart, FaultPause, FaultCPULimit, FaultSlowDisk, FaultClock,
}

// expandFaults replaces cycles, RandomFaults and RollingRestart with plain
// faults, in order of time.
func (s *Scenario) expandFaults() {
	var faults []Fault
	for _, fault := range s.Faults {
		if fault.On == 0 {
			faults = append(faults, fault)
			continue
		}
		end := fault.At + cmp.Or(fault.For, s.Duration-fault.At)
		for at := fault.At; at < end; at += fault.On + fault.Off {
			cycle := fault
			cycle.At, cycle.For, cycle.On, cycle.Off = at, min(fault.On, end-at), 0, 0
			faults = append(faults, cycle)
		}
	}
	nodes := s.Topology.ListNodes()
	if restart := s.RollingRestart; restart != nil {
		for index, node := range nodes {
			faults = append(faults, Fault{
				At: restart.At + time.Duration(index)*restart.Interval, For: restart.Downtime,
				Kind: FaultRestart, Target: NewTarget(TargetNode, node.Name),
			})
		}
	}
	if s.RandomFaults != nil {
		faults = append(faults, s.RandomFaults.drawFaults(s.NewRandom(streamFaults, 0), nodes)...)
	}
	slices.SortStableFunc(faults, func(a, b Fault) int { return cmp.Compare(a.At, b.At) })
	s.Faults, s.RandomFaults, s.RollingRestart = faults, nil, nil
}

func (r *RandomFaults) drawFaults(random *rand.Rand, nodes []topology.Node) []Fault {
	var faults []Fault
	for at := r.From; at+r.MaxLength <= r.To; {
		fault := drawFault(random, pickElement(random, r.Kinds), nodes)
		fault.At, fault.For = at, drawDuration(random, r.MinLength, r.MaxLength)
		if fault.Disk == DiskEarlier {
			fault.SnapshotAt = max(at-drawDuration(random, time.Second, r.Gap), 0)
		}
		faults = append(faults, fault)
		at += fault.For + r.Gap
	}
	return faults
}

func drawFault(random *rand.Rand, kind FaultKind, nodes []topology.Node) Fault {
	// Half of the draws are regional nodes, because they hold the saved parts.
	node := pickElement(random, nodes)
	if kind == FaultSlowDisk || random.IntN(2) == 0 {
		for node.Role != cluster.RoleRegional {
			node = pickElement(random, nodes)
		}
	}
	fault := Fault{Kind: kind, Target: NewTarget(TargetNode, node.Name)}
	if fault.IsLinkFault() || fault.StopsNodes() && random.IntN(2) == 0 {
		fault.Target = NewTarget(TargetSite, node.Site)
	}
	switch kind {
	case FaultDegrade:
		fault.Delay = drawDuration(random, 0, 100*time.Millisecond)
		fault.Jitter = drawDuration(random, 0, 30*time.Millisecond)
		fault.Loss = pickElement(random, []float64{0, 0.01, 0.03})
	case FaultPartition:
		fault.Direction = pickElement(random, []string{"", DirectionInbound, DirectionOutbound})
	case FaultKill:
		fault.Silent, fault.LoseUnflushed = random.IntN(2) == 0, random.IntN(2) == 0
		fault.Disk = pickElement(random, []string{DiskIntact, DiskEmpty, DiskEarlier})
	case FaultCPULimit:
		fault.CPUCores = pickElement(random, []float64{0.25, 0.5})
	case FaultSlowDisk:
		fault.FlushDelay = drawDuration(random, 50*time.Millisecond, 2*time.Second)
	case FaultClock:
		fault.ClockStep = drawDuration(random, -time.Minute, time.Minute)
		fault.ClockDrift = pickElement(random, []float64{-500, 0, 500})
	}
	return fault
}

func pickElement[T any](random *rand.Rand, elements []T) T {
	return elements[random.IntN(len(elements))]
}

// drawDuration returns a whole number of milliseconds from low to high.
func drawDuration(random *rand.Rand, low, high time.Duration) time.Duration {
	return (low + time.Duration(random.Float64()*float64(high-low))).Round(time.Millisecond)
}
