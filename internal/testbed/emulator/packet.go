package emulator

import (
	"container/heap"
	"context"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/sobel-market/livedge/internal/cluster"
)

// packetModeVariable is set for the processes that RunWithPackets starts.
const packetModeVariable = "LIVEDGE_EMULATE_PACKETS"

const (
	packetBytes = 1500
	protocolTCP = 6
)

// gatewayPrefix is routed to the TUN device (RFC 2544 reserves it for tests). Its
// second address is the device's, and each node has one from the third on.
var gatewayPrefix = netip.MustParsePrefix("198.18.0.0/16")

// IsPacketMode reports whether this process runs under RunWithPackets.
func IsPacketMode() bool { return os.Getenv(packetModeVariable) != "" }

// getGateway takes the index of a node in the order of names.
func getGateway(nodeIndex int) netip.Addr {
	address := gatewayPrefix.Addr().As4()
	binary.BigEndian.PutUint16(address[2:], uint16(nodeIndex+2))
	return netip.AddrFrom4(address)
}

// packetRouter carries real TCP packets between nodes on 127.0.0.1. A node dials
// its own gateway address on its peer's port, so each packet names both ends.
// Swapping its addresses, which leaves the checksums valid, returns it to the machine.
type packetRouter struct {
	network *network
	// dialers is indexed by gateway, and listeners by port.
	dialers   map[netip.Addr]cluster.Node
	listeners map[uint16]cluster.Node
}

func (n *network) routePackets(ctx context.Context, nodes []cluster.Node) error {
	router := &packetRouter{network: n, dialers: map[netip.Addr]cluster.Node{}, listeners: map[uint16]cluster.Node{}}
	for index, node := range cluster.NewMembers(cluster.Membership{Nodes: nodes}).Nodes {
		_, port, _ := net.SplitHostPort(node.PeerAddress)
		number, _ := strconv.Atoi(port)
		router.dialers[getGateway(index)], router.listeners[uint16(number)] = node, node
	}
	devices, err := openTUN()
	for _, device := range devices {
		context.AfterFunc(ctx, func() { device.Close() })
		go (&packetQueue{router: router, device: device, flows: map[flowKey]*flow{}}).readPackets()
	}
	return err
}

// flowKey is one direction between two nodes.
type flowKey struct {
	gateway   netip.Addr
	port      uint16
	isReverse bool
}

type flow struct {
	route
	path *path
	// lastArrival keeps jitter from reordering packets.
	lastArrival time.Duration
}

// classifyPacket reports false for anything but IPv4 TCP between two nodes.
func (r *packetRouter) classifyPacket(packet []byte) (flowKey, bool) {
	if len(packet) < 40 || packet[0] != 0x45 || packet[9] != protocolTCP {
		return flowKey{}, false
	}
	key := flowKey{gateway: netip.AddrFrom4([4]byte(packet[16:20])), port: binary.BigEndian.Uint16(packet[22:])}
	if _, found := r.listeners[key.port]; !found {
		key.port, key.isReverse = binary.BigEndian.Uint16(packet[20:]), true
	}
	return key, r.dialers[key.gateway].Name != "" && r.listeners[key.port].Name != ""
}

type delayedPacket struct {
	data    []byte
	arrival time.Duration
}

// packetHeap implements heap.Interface, earliest arrival first.
type packetHeap []delayedPacket

func (h packetHeap) Len() int           { return len(h) }
func (h packetHeap) Less(a, b int) bool { return h[a].arrival < h[b].arrival }
func (h packetHeap) Swap(a, b int)      { h[a], h[b] = h[b], h[a] }
func (h *packetHeap) Push(packet any)   { *h = append(*h, packet.(delayedPacket)) }
func (h *packetHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = slices.Delete(*h, len(*h)-1, len(*h))
	return last
}

// packetQueue serves one queue of the TUN device. The kernel spreads connections over them.
type packetQueue struct {
	router *packetRouter
	device io.ReadWriter
	flows  map[flowKey]*flow

	mutex   sync.Mutex // guards delayed
	delayed packetHeap
}

func (q *packetQueue) findFlow(key flowKey) *flow {
	found := q.flows[key]
	if found == nil {
		source, destination := q.router.dialers[key.gateway], q.router.listeners[key.port]
		if key.isReverse {
			source, destination = destination, source
		}
		found = &flow{route: q.router.network.newRoute(source, destination)}
		q.flows[key] = found
	}
	if found.path == nil || !found.path.isCurrent() {
		found.path = found.findPath()
	}
	return found
}

// readPackets returns when the device is closed.
func (q *packetQueue) readPackets() {
	earlier := make(chan struct{}, 1)
	defer close(earlier)
	go q.writePackets(earlier)
	for buffer := make([]byte, packetBytes); ; {
		size, err := q.device.Read(buffer)
		if err != nil {
			return
		}
		key, isKnown := q.router.classifyPacket(buffer[:size])
		if !isKnown {
			continue
		}
		current, now := q.findFlow(key), readClock()
		if current.path.blocked || slices.ContainsFunc(current.path.bottlenecks, func(b bottleneck) bool { return b.isFull(now) }) {
			continue
		}
		departure, _ := current.path.depart(now, size)
		current.counter.Add(int64(size))
		if rand.Float64() < current.path.loss {
			continue
		}
		current.lastArrival = max(current.lastArrival+1, departure+current.path.drawDelay())
		packet := delayedPacket{slices.Concat(buffer[:12], buffer[16:20], buffer[12:16], buffer[20:size]), current.lastArrival}
		q.mutex.Lock()
		heap.Push(&q.delayed, packet)
		isFirst := q.delayed[0].arrival == packet.arrival
		q.mutex.Unlock()
		if isFirst && len(earlier) == 0 {
			earlier <- struct{}{}
		}
	}
}

// writePackets delivers each packet at its arrival time, until earlier is closed.
func (q *packetQueue) writePackets(earlier <-chan struct{}) {
	for timer := time.NewTimer(time.Hour); ; {
		q.mutex.Lock()
		wait := time.Hour
		var next delayedPacket
		if len(q.delayed) > 0 {
			if wait = q.delayed[0].arrival - readClock(); wait <= 0 {
				next = heap.Pop(&q.delayed).(delayedPacket)
			}
		}
		q.mutex.Unlock()
		if next.data != nil {
			_, _ = q.device.Write(next.data) // A packet that the kernel refuses is lost.
			continue
		}
		timer.Reset(wait)
		select {
		case <-timer.C:
		case _, isOpen := <-earlier:
			if !isOpen {
				return
			}
		}
	}
}
