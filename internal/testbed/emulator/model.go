package emulator

import (
	"math/rand/v2"
	"sync/atomic"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/topology"
)

// Model is the emulator's network without sockets or a clock, for a simulation. It is not safe for concurrent use.
type Model struct {
	network *network
	random  *rand.Rand
}

// NewModel returns the network of a normalized topology, which draws losses and jitter from random.
func NewModel(description topology.Topology, nodes []cluster.Node, random *rand.Rand) *Model {
	n, _ := newNetwork(description, nodes, allocatePrivateMemory) // That allocation cannot fail.
	n.deliveryInterval = 0
	return &Model{network: n, random: random}
}

func allocatePrivateMemory(count int) ([]atomic.Int64, error) {
	return make([]atomic.Int64, count), nil
}

// SetFaults replaces the faults that apply now. The key of each, from 0 to 1,023, identifies the queue of its cap.
func (m *Model) SetFaults(faults map[int]Fault) {
	var active []activeFault
	for slot := range maxFaultCount {
		if fault, found := faults[slot]; found {
			active = append(active, activeFault{fault, slot})
		}
	}
	m.network.setFaults(active)
}

// NewFlow returns the direction from source to destination.
func (m *Model) NewFlow(source, destination cluster.Node) *Flow {
	return &Flow{route: m.network.newRoute(source, destination), random: m.random}
}

// NewHostFlow returns the direction from a host in region to destination.
func (m *Model) NewHostFlow(region string, destination cluster.Node) *Flow {
	return m.NewFlow(m.network.byName[hostPrefix+region], destination)
}

// Crosses reports whether f applies to traffic from source to destination, and in which direction.
func (f Fault) Crosses(source, destination cluster.Node) (direction string, applies bool) {
	direction = f.classifyLink(source, destination)
	return direction, direction != ""
}
