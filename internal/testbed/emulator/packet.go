package emulator

import (
	"context"
	"encoding/binary"
	"io"
	"net"
	"net/netip"
	"os"
	"slices"
	"strconv"

	"github.com/sobel-market/livedge/internal/control/cluster"
)

// packetModeVariable is set for the processes that RunWithPackets starts.
const packetModeVariable = "LIVEDGE_EMULATE_PACKETS"

const (
	packetBytes = 1500
	protocolTCP = 6
	protocolUDP = 17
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

// packetRouter carries real TCP and UDP packets between nodes on 127.0.0.1. A node dials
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
	devices, err := openNodeTUN()
	for _, device := range devices {
		context.AfterFunc(ctx, func() { device.Close() })
		go router.readPackets(ctx, device)
	}
	return err
}

// flowKey is one direction between two nodes.
type flowKey struct {
	gateway   netip.Addr
	port      uint16
	isReverse bool
}

// classifyPacket reports false for anything but IPv4 TCP or UDP between two nodes.
func (r *packetRouter) classifyPacket(packet []byte) (flowKey, bool) {
	if len(packet) < udpOverheadBytes || packet[0] != 0x45 || packet[9] != protocolTCP && packet[9] != protocolUDP {
		return flowKey{}, false
	}
	key := flowKey{gateway: netip.AddrFrom4([4]byte(packet[16:20])), port: binary.BigEndian.Uint16(packet[22:])}
	if _, found := r.listeners[key.port]; !found {
		key.port, key.isReverse = binary.BigEndian.Uint16(packet[20:]), true
	}
	return key, r.dialers[key.gateway].Name != "" && r.listeners[key.port].Name != ""
}

// readPackets serves one queue of the TUN device, until device is closed. The kernel spreads flows over the queues.
func (r *packetRouter) readPackets(ctx context.Context, device io.ReadWriter) {
	flows := map[flowKey]*Flow{}
	queue := startDelayQueue(ctx, func(packet []byte) { _, _ = device.Write(packet) }) // A packet that the kernel refuses is lost.
	for buffer := make([]byte, packetBytes); ; {
		size, err := device.Read(buffer)
		if err != nil {
			return
		}
		key, isKnown := r.classifyPacket(buffer[:size])
		if !isKnown {
			continue
		}
		if flows[key] == nil {
			source, destination := r.dialers[key.gateway], r.listeners[key.port]
			if key.isReverse {
				source, destination = destination, source
			}
			flows[key] = newFlow(r.network.newRoute(source, destination))
		}
		if arrival, isDelivered := flows[key].Transmit(readClock(), size); isDelivered {
			queue.push(slices.Concat(buffer[:12], buffer[16:20], buffer[12:16], buffer[20:size]), arrival)
		}
	}
}
