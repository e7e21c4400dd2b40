package emulator

import (
	"bytes"
	"context"
	"net"
	"net/netip"
	"sync/atomic"
)

// ForwardDatagrams returns a loopback UDP port that reaches destination through the link, until ctx ends.
func (m *LastMile) ForwardDatagrams(ctx context.Context, destination netip.AddrPort) (uint16, error) {
	entrance, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		return 0, err
	}
	context.AfterFunc(ctx, func() { entrance.Close() })
	go func() {
		senders := map[netip.AddrPort]func([]byte){}
		for buffer := make([]byte, packetBytes); ; {
			size, client, err := entrance.ReadFromUDPAddrPort(buffer)
			if err != nil {
				return
			}
			if senders[client] == nil {
				senders[client] = m.openDatagramPath(ctx, destination, func(datagram []byte) { _, _ = entrance.WriteToUDPAddrPort(datagram, client) })
			}
			if send := senders[client]; send != nil {
				send(buffer[:size])
			}
		}
	}()
	return entrance.LocalAddr().(*net.UDPAddr).AddrPort().Port(), nil
}

// openDatagramPath returns the function that sends one client's datagrams, or nil. A datagram that a socket refuses is lost.
func (m *LastMile) openDatagramPath(ctx context.Context, destination netip.AddrPort, reply func([]byte)) func([]byte) {
	server, err := net.DialUDP("udp4", nil, net.UDPAddrFromAddrPort(destination))
	if err != nil {
		return nil
	}
	context.AfterFunc(ctx, func() { server.Close() })
	openDirection := func(direction route, deliver func([]byte)) func([]byte) {
		direction.counter = new(atomic.Int64)
		flow, queue := newFlow(direction), startDelayQueue(ctx, deliver)
		return func(datagram []byte) {
			if arrival, isDelivered := flow.Transmit(readClock(), len(datagram)+udpOverheadBytes); isDelivered {
				queue.push(bytes.Clone(datagram), arrival)
			}
		}
	}
	uplink, downlink := m.getRoutes()
	go func() {
		sendReply, buffer := openDirection(downlink, reply), make([]byte, packetBytes)
		for ctx.Err() == nil {
			if size, err := server.Read(buffer); err == nil {
				sendReply(buffer[:size])
			}
		}
	}()
	return openDirection(uplink, func(datagram []byte) { _, _ = server.Write(datagram) })
}
