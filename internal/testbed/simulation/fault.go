package simulation

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/testbed/emulator"
	"github.com/sobel-market/livedge/internal/testbed/scenario"
)

// capRecord counts what links offer to one direction of a cap, once they have had time to notice it.
type capRecord struct {
	fault     emulator.Fault
	direction string
	from, to  time.Duration
	byteCount int
}

func (r *capRecord) addOffered(now time.Duration, size int) {
	if r.from <= now && now < r.to {
		r.byteCount += size
	}
}

func (w *world) listCaps(source, destination cluster.Node) (records []*capRecord) {
	for _, record := range w.caps {
		if direction, _ := record.fault.Crosses(source, destination); direction == record.direction {
			records = append(records, record)
		}
	}
	return records
}

func (w *world) scheduleFaults() error {
	traffic := w.scenario.EstimateTraffic()
	for index, fault := range w.scenario.Faults {
		start, end := w.scenario.Warmup+fault.At, w.scenario.Warmup+fault.End()
		nodes := slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return !fault.Target.Contains(n.Node) })
		switch {
		case len(nodes) == 0:
			return fmt.Errorf("fault %s: the simulation needs a target that names regional or edge nodes", fault)
		case fault.IsLinkFault():
			w.scheduleLinkFault(index, start, end, emulator.Fault{
				Target: string(fault.Target), Peer: string(fault.Peer), Direction: fault.Direction, Conditions: emulator.Conditions{
					Partition: fault.Kind == scenario.FaultPartition, Delay: emulator.Duration(fault.Delay), Jitter: emulator.Duration(fault.Jitter),
					Loss: fault.Loss, Mbps: traffic.GetCapKbps(fault) / 1000,
				},
			})
		case fault.Kind == scenario.FaultCPULimit:
			for _, n := range nodes {
				n.scheduleCPULimit(start, end, fault)
			}
		case fault.Kind == scenario.FaultSteal:
		case fault.Kind == scenario.FaultPause:
			for _, n := range nodes {
				w.scheduler.schedule(start, func() { n.pause(end) })
			}
		case fault.Kind == scenario.FaultKill && fault.For == 0:
			for _, n := range nodes {
				w.scheduler.schedule(start, func() { n.isStopped = true })
				if n.edge != nil {
					w.scheduler.schedule(start+failoverDelay, n.edge.failOver)
				}
			}
		default:
			return fmt.Errorf("fault %s: the simulation has only degrade, partition, cpu_limit, steal, pause, and kill without for", fault)
		}
	}
	for _, n := range w.nodes {
		for _, stop := range w.scenario.ListStops(n.Node) {
			w.scheduler.schedule(w.scenario.Warmup+stop.From, func() { n.pause(w.scenario.Warmup + stop.To) })
		}
	}
	return nil
}

func (w *world) scheduleLinkFault(index int, start, end time.Duration, fault emulator.Fault) {
	w.scheduler.schedule(start, func() {
		w.linkFaults[index] = fault
		w.network.SetFaults(w.linkFaults)
	})
	w.scheduler.schedule(end, func() {
		delete(w.linkFaults, index)
		w.network.SetFaults(w.linkFaults)
	})
	if end = min(end, w.scenario.Warmup+w.scenario.Duration); fault.Mbps > 0 && start+capDetectionTime < end {
		for _, direction := range []string{emulator.Inbound, emulator.Outbound} {
			w.caps = append(w.caps, &capRecord{fault: fault, direction: direction, from: start + capDetectionTime, to: end})
		}
	}
}

func (n *node) scheduleCPULimit(start, end time.Duration, fault scenario.Fault) {
	var usedBefore time.Duration
	n.scheduler.schedule(start-time.Second, func() { usedBefore = n.used })
	n.scheduler.schedule(start, func() { n.cores = cmp.Or(fault.CPUCores, fault.CPUShare*(n.used-usedBefore).Seconds()) })
	n.scheduler.schedule(end, func() { n.cores = getNominalCores(n.Node) })
}
