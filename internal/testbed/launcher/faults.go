package launcher

import (
	"context"
	"fmt"
	"net/http"
)

// NodeFaultPath accepts a POST of a NodeFault on Description.APIURL.
const NodeFaultPath = "/testbed/node-faults"

// Action is what a NodeFault does.
type Action string

// The actions of a NodeFault.
const (
	// ActionKill sends SIGKILL and ActionStop SIGTERM. Both wait for the exit.
	ActionKill Action = "kill"
	ActionStop Action = "stop"
	// ActionPause sends SIGSTOP and ActionResume SIGCONT.
	ActionPause  Action = "pause"
	ActionResume Action = "resume"
	// ActionRestart kills the node if it runs, and starts it on Disk. It does
	// not wait for readiness.
	ActionRestart Action = "restart"
	// ActionSnapshotDisk keeps a copy of the data directory for DiskEarlier.
	ActionSnapshotDisk Action = "snapshot_disk"
	// ActionLimitCPU limits the process to CPUCores.
	ActionLimitCPU Action = "limit_cpu"
)

// Disk is the state of the data directory at a restart.
type Disk string

// The states of a data directory.
const (
	DiskIntact  Disk = "intact"
	DiskEmpty   Disk = "empty"
	DiskEarlier Disk = "earlier"
)

// NodeFault is an action on one node's process.
type NodeFault struct {
	Node   string `json:"node"`
	Action Action `json:"action"`
	// Disk defaults to DiskIntact.
	Disk Disk `json:"disk,omitempty"`
	// CPUCores of 0 restores the topology's limit.
	CPUCores float64 `json:"cpu_cores,omitempty"`
}

// ApplyFault performs fault. It is safe for concurrent use.
func (c *Cluster) ApplyFault(ctx context.Context, fault NodeFault) error {
	if c.owner == nil {
		return c.CallAPI(ctx, http.MethodPost, NodeFaultPath, fault, nil)
	}
	node := c.owner.nodes[fault.Node]
	if node == nil {
		return fmt.Errorf("node %q is not in the cluster", fault.Node)
	}
	if err := node.applyFault(fault); err != nil {
		return fmt.Errorf("%s node %q: %w", fault.Action, fault.Node, err)
	}
	if fault.Action == ActionRestart {
		return c.writeDescription()
	}
	return nil
}

// Kill ends node with SIGKILL.
func (c *Cluster) Kill(ctx context.Context, node string) error {
	return c.ApplyFault(ctx, NodeFault{Node: node, Action: ActionKill})
}

// Pause suspends node until Resume.
func (c *Cluster) Pause(ctx context.Context, node string) error {
	return c.ApplyFault(ctx, NodeFault{Node: node, Action: ActionPause})
}

// Resume continues a paused node.
func (c *Cluster) Resume(ctx context.Context, node string) error {
	return c.ApplyFault(ctx, NodeFault{Node: node, Action: ActionResume})
}

// Restart kills node if it runs and starts it on disk. WaitUntilReady may follow.
func (c *Cluster) Restart(ctx context.Context, node string, disk Disk) error {
	return c.ApplyFault(ctx, NodeFault{Node: node, Action: ActionRestart, Disk: disk})
}
