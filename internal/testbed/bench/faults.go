package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/network/transport"
	"github.com/sobel-market/livedge/internal/storage/store"
	"github.com/sobel-market/livedge/internal/testbed/emulator"
	"github.com/sobel-market/livedge/internal/testbed/launcher"
	"github.com/sobel-market/livedge/internal/testbed/scenario"
)

// resolveLeaderSites replaces the target leader/site before the run, because the
// checker derives health from the sites that the schedule names.
func resolveLeaderSites(ctx context.Context, s *scenario.Scenario, running *launcher.Cluster) error {
	for index, fault := range s.Faults {
		if fault.Target != scenario.NewTarget(scenario.TargetLeader, scenario.TargetSite) {
			continue
		}
		name, err := findTargetNode(ctx, running, fault.Target)
		if err != nil {
			return err
		}
		leader, _ := running.FindNode(name)
		s.Faults[index].Target = scenario.NewTarget(scenario.TargetSite, leader.Site)
	}
	return nil
}

// findTargetNode returns the node that is a target's controller, origin or leader
// now, or "" for any other target.
func findTargetNode(ctx context.Context, running *launcher.Cluster, target scenario.Target) (node string, err error) {
	var response struct {
		Nodes []struct {
			Name     string `json:"name"`
			IsLeader bool   `json:"registry_leader"`
		} `json:"nodes"`
		overview
		Origin string `json:"origin"`
	}
	kind, name := target.Split()
	path, isDynamic := map[string]string{
		scenario.TargetLeader: "/v1/nodes", scenario.TargetController: "/v1/overview", scenario.TargetOrigin: "/v1/channels/" + name + "/show",
	}[kind]
	if !isDynamic {
		return "", nil
	}
	if err := running.CallAPI(ctx, http.MethodGet, path, nil, &response); err != nil {
		return "", fmt.Errorf("resolve target %s: %w", target, err)
	}
	node = response.Origin
	for _, candidate := range response.Nodes {
		if candidate.IsLeader {
			node = candidate.Name
		}
	}
	for _, region := range response.Regions {
		if region.Name == name {
			node = region.Controller
		}
	}
	if node == "" {
		return "", fmt.Errorf("resolve target %s: GET %s names no node", target, path)
	}
	return node, nil
}

// injection is one fault whose target is resolved.
type injection struct {
	*coordinator
	scenario.Fault
	id    string
	nodes []launcher.Node
	// usedCores has the CPU that each of nodes used before a fault with CPUShare.
	usedCores sync.Map
}

func (c *coordinator) runFault(ctx context.Context, id string, fault scenario.Fault) {
	// The target is resolved ahead of time, so that the fault starts on time.
	i, resolveAt := &injection{coordinator: c, Fault: fault, id: id}, fault.At-scenario.PreparationTime
	if fault.Disk == scenario.DiskEarlier {
		resolveAt = min(resolveAt, fault.SnapshotAt)
	}
	if !c.performAt(ctx, max(resolveAt, 0), "the search for "+string(fault.Target), i.resolve) {
		return
	}
	description := fmt.Sprintf("%s of %s", fault.Kind, i.Target)
	if fault.Disk == scenario.DiskEarlier && !c.performAt(ctx, fault.SnapshotAt, "the disk snapshot of "+string(i.Target), i.snapshot) {
		return
	}
	if fault.CPUShare > 0 && !c.performAt(ctx, resolveAt, "the CPU measurement of "+string(i.Target), i.measureCPU) {
		return
	}
	isApplied := c.performAt(ctx, fault.At, description, func(ctx context.Context) error {
		c.display.printEvent(description)
		return i.apply(ctx)
	})
	if !isApplied || fault.For == 0 {
		return
	}
	removeAt := fault.End()
	if fault.Kind == scenario.FaultRestart {
		// A graceful shutdown takes as long as the node needs.
		removeAt = max(removeAt, time.Since(c.start))
	}
	c.performAt(ctx, removeAt, "the end of the "+description, func(ctx context.Context) error {
		c.display.printEvent("end of the " + description)
		return i.remove(ctx)
	})
}

func (i *injection) resolve(ctx context.Context) error {
	name, err := findTargetNode(ctx, i.cluster, i.Target)
	if name != "" {
		i.Target = scenario.NewTarget(scenario.TargetNode, name)
	}
	i.nodes = slices.DeleteFunc(slices.Clone(i.cluster.Nodes), func(node launcher.Node) bool { return !i.Target.Contains(node.Node) })
	return err
}

func (i *injection) forEachNode(action func(node launcher.Node) error) error {
	var group errgroup.Group
	for _, node := range i.nodes {
		group.Go(func() error { return action(node) })
	}
	return group.Wait()
}

func (i *injection) applyAction(ctx context.Context, fault launcher.NodeFault) error {
	return i.forEachNode(func(node launcher.Node) error {
		own := fault
		own.Node = node.Name
		return i.cluster.ApplyFault(ctx, own)
	})
}

func (i *injection) snapshot(ctx context.Context) error {
	return i.applyAction(ctx, launcher.NodeFault{Action: launcher.ActionSnapshotDisk})
}

// postHook calls a fault hook on the admin server of each node, or of each with role.
func (i *injection) postHook(ctx context.Context, role cluster.Role, name string, body any) error {
	return i.forEachNode(func(node launcher.Node) error {
		if cmp.Or(role, node.Role) != node.Role {
			return nil
		}
		return postNodeHook(ctx, node, name, body)
	})
}

func postNodeHook(ctx context.Context, node launcher.Node, name string, body any) error {
	admin := launcher.Description{APIURL: node.AdminURL}
	return admin.CallAPI(ctx, http.MethodPost, "/debug/faults/"+name, body, nil)
}

func (i *injection) slowDownDisks(ctx context.Context) error {
	return i.forEachNode(func(node launcher.Node) error {
		if node.Role != cluster.RoleRegional {
			return nil
		}
		region := i.scenario.Topology.Regions[slices.Index(i.scenario.RegionNames(), node.Region)]
		return postNodeHook(ctx, node, "disk", store.Fault{
			FlushDelayMilliseconds: int(i.FlushDelay.Milliseconds()), WriteBytesPerSecond: int64(i.scenario.GetWriteCapKbps(i.Fault, region) * 1000 / 8),
		})
	})
}

// measureCPU sets i.usedCores, and returns shortly before the fault is due.
func (i *injection) measureCPU(ctx context.Context) error {
	const measurementTime = scenario.PreparationTime - 500*time.Millisecond
	client := &http.Client{Timeout: time.Second}
	return i.forEachNode(func(node launcher.Node) error {
		before, startedAt := scrapeMetrics(ctx, client, node), time.Now()
		time.Sleep(measurementTime)
		seconds := scrapeMetrics(ctx, client, node)[cpuMetric] - before[cpuMetric]
		if before == nil || seconds <= 0 {
			return fmt.Errorf("%s reports no increase of %s", node.Name, cpuMetric)
		}
		i.usedCores.Store(node.Name, seconds/time.Since(startedAt).Seconds())
		return nil
	})
}

func (i *injection) setLinks(ctx context.Context, conditions emulator.Conditions) error {
	return emulator.Client{URL: i.cluster.EmulatorURL}.SetFault(ctx, emulator.Fault{
		ID: i.id, Target: string(i.Target), Peer: string(i.Peer), Direction: i.Direction, Conditions: conditions,
	})
}

func (i *injection) apply(ctx context.Context) error {
	if i.StopsNodes() && i.For == 0 {
		i.mutex.Lock()
		for _, node := range i.nodes {
			i.observations.StoppedNodes = append(i.observations.StoppedNodes, node.Name)
		}
		i.mutex.Unlock()
	}
	switch i.Kind {
	case scenario.FaultDegrade:
		return i.setLinks(ctx, emulator.Conditions{
			Delay: emulator.Duration(i.Delay), Jitter: emulator.Duration(i.Jitter), Loss: i.Loss, Mbps: i.traffic.GetCapKbps(i.Fault) / 1000,
		})
	case scenario.FaultPartition:
		return i.setLinks(ctx, emulator.Conditions{Partition: true})
	case scenario.FaultKill:
		return i.kill(ctx)
	case scenario.FaultRestart:
		return i.applyAction(ctx, launcher.NodeFault{Action: launcher.ActionStop})
	case scenario.FaultPause:
		return i.applyAction(ctx, launcher.NodeFault{Action: launcher.ActionPause})
	case scenario.FaultCPULimit:
		return i.forEachNode(func(node launcher.Node) error {
			cores := i.CPUCores
			if used, isMeasured := i.usedCores.Load(node.Name); isMeasured {
				cores = i.CPUShare * used.(float64)
			}
			return i.cluster.ApplyFault(ctx, launcher.NodeFault{Node: node.Name, Action: launcher.ActionLimitCPU, CPUCores: cores})
		})
	case scenario.FaultSlowDisk:
		return i.slowDownDisks(ctx)
	default:
		return i.postHook(ctx, "", "clock", transport.ClockFault{StepMilliseconds: float64(i.ClockStep.Milliseconds()), DriftPPM: i.ClockDrift})
	}
}

func (i *injection) kill(ctx context.Context) error {
	if i.Silent {
		if err := i.setLinks(ctx, emulator.Conditions{Partition: true}); err != nil {
			return err
		}
	}
	if i.LoseUnflushed {
		if err := i.postHook(ctx, cluster.RoleRegional, "disk", store.Fault{PowerLoss: true}); err != nil {
			return err
		}
	}
	return i.forEachNode(func(node launcher.Node) error {
		if i.Silent && node.Role == cluster.RoleEdge {
			// Viewers do not pass the emulator, so the kernel would reset their
			// connections. The process is frozen instead, and never continues.
			return i.cluster.Pause(ctx, node.Name)
		}
		return i.cluster.Kill(ctx, node.Name)
	})
}

func (i *injection) remove(ctx context.Context) (err error) {
	switch i.Kind {
	case scenario.FaultKill, scenario.FaultRestart:
		err = i.applyAction(ctx, launcher.NodeFault{Action: launcher.ActionRestart, Disk: launcher.Disk(i.Disk)})
	case scenario.FaultPause:
		err = i.applyAction(ctx, launcher.NodeFault{Action: launcher.ActionResume})
	case scenario.FaultCPULimit:
		err = i.applyAction(ctx, launcher.NodeFault{Action: launcher.ActionLimitCPU})
	case scenario.FaultSlowDisk:
		err = i.postHook(ctx, cluster.RoleRegional, "disk", store.Fault{})
	case scenario.FaultClock:
		err = i.postHook(ctx, "", "clock", transport.ClockFault{StepMilliseconds: -float64(i.ClockStep.Milliseconds())})
	}
	if i.IsLinkFault() || i.Silent {
		err = errors.Join(err, emulator.Client{URL: i.cluster.EmulatorURL}.RemoveFault(ctx, i.id))
	}
	return err
}
