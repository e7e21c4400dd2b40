package emulator

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
)

// lastMilePrefix has a /24 for the TUN device of each process with last miles.
var lastMilePrefix = netip.MustParsePrefix("198.19.0.0/16")

// lastMileRouter carries the real packets of this process's last miles. A client dials
// gateway on its server's port, and the router swaps the two addresses of each packet.
type lastMileRouter struct {
	gateway netip.Addr
	// connections maps a portPair to the *packetConnection that last used it.
	connections sync.Map
}

type portPair struct{ client, server uint16 }

// packetConnection has the uplink and the downlink, each of which the kernel may pass to any queue of the device.
type packetConnection struct {
	mutex sync.Mutex // guards flows
	flows [2]*Flow
}

var loadLastMileRouter = sync.OnceValues(func() (*lastMileRouter, error) {
	devices, prefix, err := openNumberedTUN(lastMilePrefix)
	if err != nil {
		return nil, fmt.Errorf("open the TUN device of the last miles: %w", err)
	}
	router := &lastMileRouter{gateway: prefix.Addr().Next().Next()}
	for _, device := range devices {
		go router.readPackets(device)
	}
	return router, nil
})

func (r *lastMileRouter) readPackets(device io.ReadWriter) {
	queue := startDelayQueue(context.Background(), func(packet []byte) { _, _ = device.Write(packet) }) // A packet that the kernel refuses is lost.
	for buffer := make([]byte, packetBytes); ; {
		size, err := device.Read(buffer)
		if err != nil {
			return
		}
		if size < udpOverheadBytes || buffer[0] != 0x45 || buffer[9] != protocolTCP {
			continue
		}
		source, destination := binary.BigEndian.Uint16(buffer[20:]), binary.BigEndian.Uint16(buffer[22:])
		for direction, ports := range [...]portPair{{source, destination}, {destination, source}} {
			if value, found := r.connections.Load(ports); found {
				connection := value.(*packetConnection)
				connection.mutex.Lock()
				if arrival, isDelivered := connection.flows[direction].Transmit(readClock(), size); isDelivered {
					queue.push(slices.Concat(buffer[:12], buffer[16:20], buffer[12:16], buffer[20:size]), arrival)
				}
				connection.mutex.Unlock()
				break
			}
		}
	}
}

// NewFlows returns the two directions of one connection's packets.
func (m *LastMile) NewFlows() (uplink, downlink *Flow) {
	up, down := m.getRoutes()
	up.counter, down.counter = new(atomic.Int64), new(atomic.Int64)
	return newFlow(up), newFlow(down)
}

// dialPackets connects to a port of 127.0.0.1 with the kernel's TCP, whose packets pass through the link.
func (m *LastMile) dialPackets(ctx context.Context, address string) (net.Conn, error) {
	router, err := loadLastMileRouter()
	if err != nil {
		return nil, err
	}
	server, err := netip.ParseAddrPort(address)
	if err != nil {
		return nil, fmt.Errorf("address %q in packet mode: %w", address, err)
	}
	uplink, downlink := m.NewFlows()
	dialer := net.Dialer{Control: bindLoopback(func(port uint16) {
		router.connections.Store(portPair{port, server.Port()}, &packetConnection{flows: [2]*Flow{uplink, downlink}})
	})}
	return dialer.DialContext(ctx, "tcp4", netip.AddrPortFrom(router.gateway, server.Port()).String())
}
