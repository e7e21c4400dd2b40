package emulator

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"slices"
	"sync/atomic"
	"syscall"
	"unsafe"
)

// These counts keep an emulator process below 20,000 open files. Each connection
// takes two. A node has about 60, of which it dials half, and a host has six.
const (
	nodesPerProcess = 125
	hostsPerProcess = 500
)

// CountProcesses returns the number of processes that an emulator needs.
func CountProcesses(nodeCount, hostCount int) int {
	return 1 + max((nodeCount-1)/nodesPerProcess, (hostCount-1)/hostsPerProcess)
}

// getProxyAddress returns the SOCKS5 address of one of an emulator's processes.
// Process N listens on 127.0.0.(N+1), on the port of proxyAddress, which also
// multiplies the ephemeral ports that nodes can use.
func getProxyAddress(proxyAddress string, process int) string {
	if process == 0 {
		return proxyAddress
	}
	_, port, _ := net.SplitHostPort(proxyAddress)
	return net.JoinHostPort(fmt.Sprintf("127.0.0.%d", process+1), port)
}

// AssignHostProxy returns the SOCKS5 address for the host with hostNumber, for
// the emulator at proxyAddress. A processCount of 0 means 1.
func AssignHostProxy(proxyAddress string, processCount, hostNumber int) string {
	return getProxyAddress(proxyAddress, hostNumber%max(processCount, 1))
}

// AssignDialProxies returns the dial_proxy of each of a cluster's nodes, by
// name, for the emulator at proxyAddress. In a cluster whose nodes need several
// emulator processes, traffic inside a site bypasses them.
func AssignDialProxies(proxyAddress string, names []string) map[string]string {
	proxies, processCount := map[string]string{}, CountProcesses(len(names), 0)
	for index, name := range slices.Sorted(slices.Values(names)) {
		if proxies[name] = "socks5://" + getProxyAddress(proxyAddress, index%processCount); IsPacketMode() {
			proxies[name] = "gateway://" + getGateway(index).String()
		}
		if processCount > 1 {
			proxies[name] += "?direct=site"
		}
	}
	return proxies
}

// worker is a further process of an emulator. It reads Options and then lists of
// active faults from standard input, and shares caps and counters through the
// file at descriptor 3.
type worker struct {
	input  *json.Encoder
	output *json.Decoder
}

// send returns once the worker has applied value.
func (w *worker) send(value any) error {
	if err := w.input.Encode(value); err != nil {
		return err
	}
	return w.output.Decode(new(bool))
}

func mapCounters(file *os.File, count int) ([]atomic.Int64, error) {
	size := count * int(unsafe.Sizeof(atomic.Int64{}))
	if err := file.Truncate(int64(size)); err != nil {
		return nil, err
	}
	memory, err := syscall.Mmap(int(file.Fd()), 0, size, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("map the emulator's shared memory: %w", err)
	}
	return unsafe.Slice((*atomic.Int64)(unsafe.Pointer(&memory[0])), count), nil
}

// startNetwork sets s.network and starts the workers that the cluster's size requires.
func (s *Server) startNetwork(options Options) (err error) {
	processCount := CountProcesses(len(options.Nodes), options.HostCount)
	if processCount == 1 || len(options.WorkerCommand) == 0 {
		s.network, err = newNetwork(options.Topology, options.Nodes, allocatePrivateMemory)
		return err
	}
	file, err := os.CreateTemp("/dev/shm", "livedge-emulator-")
	if err != nil {
		return err
	}
	defer file.Close()
	if err := os.Remove(file.Name()); err != nil {
		return err
	}
	if s.network, err = newNetwork(options.Topology, options.Nodes, func(count int) ([]atomic.Int64, error) { return mapCounters(file, count) }); err != nil {
		return err
	}
	for index := 1; index < processCount; index++ {
		options.ProxyAddress = getProxyAddress(s.ProxyAddress, index)
		if err := s.startWorker(options, file); err != nil {
			return fmt.Errorf("start the emulator process for %s: %w", options.ProxyAddress, err)
		}
	}
	return nil
}

func (s *Server) startWorker(options Options, sharedMemory *os.File) error {
	command := exec.CommandContext(s.ctx, options.WorkerCommand[0], options.WorkerCommand[1:]...)
	command.Stderr, command.ExtraFiles = os.Stderr, []*os.File{sharedMemory}
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	if err := errors.Join(inputErr, outputErr); err != nil {
		return err
	}
	if err := command.Start(); err != nil {
		return err
	}
	go func() {
		if err := command.Wait(); s.ctx.Err() == nil {
			slog.Error("an emulator process ended", "address", options.ProxyAddress, "error", err)
		}
	}()
	started := &worker{json.NewEncoder(input), json.NewDecoder(output)}
	s.workers = append(s.workers, started)
	return started.send(options)
}

// RunWorker is the body of a process that Options.WorkerCommand starts. It
// returns when its parent ends.
func RunWorker(ctx context.Context) error {
	input, output := json.NewDecoder(os.Stdin), json.NewEncoder(os.Stdout)
	var options Options
	if err := input.Decode(&options); err != nil {
		return err
	}
	shared, err := newNetwork(options.Topology, options.Nodes, func(count int) ([]atomic.Int64, error) {
		return mapCounters(os.NewFile(3, "shared memory"), count)
	})
	if err != nil {
		return err
	}
	listener, err := listen(ctx, options.ProxyAddress)
	if err != nil {
		return err
	}
	go shared.serveProxy(ctx, listener)
	for {
		var faults []activeFault
		if err := output.Encode(true); err != nil {
			return err
		}
		if err := input.Decode(&faults); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		shared.setFaults(faults)
	}
}
