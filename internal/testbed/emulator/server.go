package emulator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/topology"
)

// Options are the arguments of Start.
type Options struct {
	// Topology gives the delays and the backhaul caps. It must be normalized.
	Topology topology.Topology
	// Nodes are the members, with their addresses.
	Nodes []cluster.Node
	// ProxyAddress is the SOCKS5 listener and ControlAddress the HTTP API's. Neither authenticates.
	ProxyAddress, ControlAddress string
	// WorkerCommand starts a process that calls RunWorker. If it is set, a
	// large cluster is spread over several processes; see AssignDialProxies.
	WorkerCommand []string
	// HostCount is the number of hosts that will connect through AssignHostProxy.
	HostCount int
}

// Server is a running emulator.
type Server struct {
	// ProxyAddress and ControlURL are those of the bound listeners.
	ProxyAddress, ControlURL string

	ctx     context.Context
	nodes   []cluster.Node
	network *network
	workers []*worker

	mutex    sync.Mutex // guards the fields below
	faults   map[string]*scheduledFault
	forwards map[string]*runningForward
}

// scheduledFault is a fault and the state of its cycle.
type scheduledFault struct {
	activeFault
	active bool
}

// Start starts an emulator, which runs until ctx ends.
func Start(ctx context.Context, options Options) (_ *Server, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer func() {
		if err != nil {
			cancel()
		}
	}()
	s := &Server{ctx: ctx, nodes: options.Nodes, faults: map[string]*scheduledFault{}, forwards: map[string]*runningForward{}}
	proxyListener, err := listen(ctx, options.ProxyAddress)
	if err != nil {
		return nil, err
	}
	controlListener, err := listen(ctx, options.ControlAddress)
	if err != nil {
		return nil, err
	}
	s.ProxyAddress, s.ControlURL = proxyListener.Addr().String(), "http://"+controlListener.Addr().String()
	options.ProxyAddress = s.ProxyAddress
	if err := s.startNetwork(options); err != nil {
		return nil, err
	}
	if IsPacketMode() {
		if err := s.network.routePackets(ctx, options.Nodes); err != nil {
			return nil, err
		}
	}
	go s.network.serveProxy(ctx, proxyListener)
	control := &http.Server{Handler: s.newControlHandler(), ReadHeaderTimeout: connectTimeout}
	context.AfterFunc(ctx, func() { control.Close() })
	go func() { _ = control.Serve(controlListener) }() // It fails only when ctx ends.
	return s, nil
}

// listen returns a listener that is closed when ctx ends.
func listen(ctx context.Context, address string) (net.Listener, error) {
	listener, err := net.Listen("tcp", cmp.Or(address, "127.0.0.1:0"))
	if err == nil {
		context.AfterFunc(ctx, func() { listener.Close() })
	}
	return listener, err
}

// SetFault adds fault, or replaces the one with its ID.
func (s *Server) SetFault(fault Fault) error {
	if fault.ID == "" {
		return errors.New("id is required")
	}
	if err := fault.validate(s.nodes); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	slot, err := s.selectSlot(fault.ID)
	if err != nil {
		return err
	}
	scheduled := &scheduledFault{activeFault: activeFault{fault, slot}, active: true}
	s.faults[fault.ID] = scheduled
	if fault.On > 0 {
		s.scheduleToggle(scheduled)
	}
	if fault.For > 0 {
		s.scheduleChange(scheduled, fault.For, func() { delete(s.faults, fault.ID) })
	}
	s.publishFaults()
	return nil
}

// selectSlot returns the slot of the fault called id, or a free one with empty queues. It requires s.mutex.
func (s *Server) selectSlot(id string) (int, error) {
	if replaced := s.faults[id]; replaced != nil {
		return replaced.Slot, nil
	}
	var used [maxFaultCount]bool
	for _, scheduled := range s.faults {
		used[scheduled.Slot] = true
	}
	slot := slices.Index(used[:], false)
	if slot < 0 {
		return 0, fmt.Errorf("the limit of %d faults is reached", maxFaultCount)
	}
	for offset := range 2 {
		s.network.faultCaps[2*slot+offset].busyUntil.Store(0)
		s.network.faultCaps[2*slot+offset].packetsBusyUntil.Store(0)
	}
	return slot, nil
}

// scheduleChange runs change under s.mutex after delay, unless scheduled is gone by then.
func (s *Server) scheduleChange(scheduled *scheduledFault, delay Duration, change func()) {
	time.AfterFunc(time.Duration(delay), func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if s.faults[scheduled.ID] == scheduled && s.ctx.Err() == nil {
			change()
			s.publishFaults()
		}
	})
}

func (s *Server) scheduleToggle(scheduled *scheduledFault) {
	delay := scheduled.Off
	if scheduled.active {
		delay = scheduled.On
	}
	s.scheduleChange(scheduled, delay, func() {
		scheduled.active = !scheduled.active
		s.scheduleToggle(scheduled)
	})
}

// RemoveFault removes the fault called id, if there is one, or all faults if id is empty.
func (s *Server) RemoveFault(id string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maps.DeleteFunc(s.faults, func(candidate string, _ *scheduledFault) bool { return id == "" || id == candidate })
	s.publishFaults()
}

// ListFaults returns the faults in order of ID.
func (s *Server) ListFaults() []Fault {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	faults := []Fault{}
	for _, id := range slices.Sorted(maps.Keys(s.faults)) {
		faults = append(faults, s.faults[id].Fault)
	}
	return faults
}

// ListCounters returns the counters of the links that have carried traffic.
func (s *Server) ListCounters() []LinkCounter { return s.network.listCounters() }

// publishFaults requires s.mutex.
func (s *Server) publishFaults() {
	var active []activeFault
	for _, scheduled := range s.faults {
		if scheduled.active {
			active = append(active, scheduled.activeFault)
		}
	}
	s.network.setFaults(active)
	for _, running := range s.workers {
		_ = running.send(active) // startWorker logs a worker that has ended.
	}
}
