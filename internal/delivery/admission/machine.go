package admission

// maxMachineUtilization is where a node sends joins to a less busy machine. The event loops
// of a node that shares its processors show no load until those are saturated.
const maxMachineUtilization = 0.85

// Machine describes the processors on which a node may run. The zero value is unknown.
type Machine struct {
	// ID is equal for nodes with the same processors.
	ID string
	// Utilization is the share of their time that any program, or the hypervisor, took.
	Utilization float64
}

// isMachineAbove reports whether the node's machine is at utilization, and the node has enough viewers to matter.
func (c *Controller) isMachineAbove(utilization float64) bool {
	return c.load.machine.Utilization >= utilization && c.viewerCount >= minViewerLimit
}

// selectLessBusyMachine returns a node of the region with an offer, whose machine is less busy than own, or nil.
func (t neighborTable) selectLessBusyMachine(own Machine) *neighbor {
	return t.selectBest(func(n *neighbor) float64 {
		other := n.offer.Machine
		if n.Distance > SameRegion || n.countRemaining() <= 0 || other.ID == "" || other.ID == own.ID {
			return 0
		}
		return (min(maxMachineUtilization, handoverRatio*own.Utilization) - other.Utilization) / float64(1+n.sent.sum())
	})
}
