package simulation

import (
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/network/transport/link"
	"github.com/sobel-market/livedge/internal/testbed/emulator"
)

const (
	packetBytes = 1500
	// overheadBytes are those of IPv4, UDP and encryption.
	overheadBytes = 48
	batchInterval = 4 * time.Millisecond
	// handshakeRoundTrips are those of TCP, TLS and the first message.
	handshakeRoundTrips = 3
	redialInterval      = 200 * time.Millisecond
	// socketBufferBytes is the size of the datagrams that can wait for a node's CPU.
	socketBufferBytes = 16 << 20
)

// peer drives one end of a link.
type peer struct {
	node   *node
	remote *peer
	link   *link.Link
	flow   *emulator.Flow
	// wakeAt is the time of the scheduled wake, or link.Never.
	wakeAt time.Duration
	// caps are those that the flow crosses.
	caps []*capRecord
}

// findPeer returns the link to the node called name, and starts to connect it at its first use.
func (n *node) findPeer(name string) *peer {
	if p := n.peerByName[name]; p != nil {
		return p
	}
	other := n.world.nodeByName[name]
	p, remote := n.addPeer(other), other.addPeer(n)
	p.remote, remote.remote = remote, p
	p.dial()
	return p
}

func (n *node) addPeer(other *node) *peer {
	w := n.world
	p := &peer{node: n, flow: w.network.NewFlow(n.Node, other.Node), wakeAt: link.Never, caps: w.listCaps(n.Node, other.Node)}
	p.link = link.New(n.scheduler.now, link.Config{
		Name: other.Name, RoundTrip: w.scenario.Topology.RoundTrip(n.Site, other.Site), OverheadBytes: overheadBytes,
		MaxPacketBytes: packetBytes, TrustsPacketLimit: true, ClusterTime: w.toClusterTime, OnDrop: n.reportDrop, LateAudio: &n.lateAudio,
		Destination: link.FindDestination(n.Node, other.Node),
	})
	p.link.SetBatchInterval(batchInterval)
	if site, found := w.scenario.Topology.FindSite(other.Site); found && other.Site != n.Site {
		p.link.SetCeiling(int64(site.BackhaulMbps * 1e6))
	}
	n.peers, n.peerByName[other.Name] = append(n.peers, p), p
	return p
}

func (p *peer) dial() {
	s := p.node.scheduler
	outboundDelay, isOutboundOpen := p.flow.GetDelay()
	inboundDelay, isInboundOpen := p.remote.flow.GetDelay()
	roundTrip := outboundDelay + inboundDelay
	if !isOutboundOpen || !isInboundOpen || p.remote.node.isStopped {
		s.schedule(s.now+roundTrip+redialInterval, func() {
			p.link.MarkSilent()
			p.dial()
		})
		return
	}
	s.schedule(s.now+handshakeRoundTrips*roundTrip, func() {
		for _, end := range []*peer{p, p.remote} {
			end.link.Connect(s.now, 1)
			end.scheduleWake()
		}
	})
}

func (p *peer) scheduleWake() { p.scheduleWakeFrom(p.node.scheduler.now) }

// scheduleWakeFrom schedules the link's next wake, no earlier than earliest.
func (p *peer) scheduleWakeFrom(earliest time.Duration) {
	s := p.node.scheduler
	at := max(p.link.NextWake(s.now), earliest)
	if at >= p.wakeAt {
		return
	}
	p.wakeAt = at
	s.schedule(at, func() {
		if p.wakeAt == at {
			p.node.submit(0, p.sendDatagrams)
		}
	})
}

func (p *peer) sendDatagrams() {
	w, now := p.node.world, p.node.scheduler.now
	for {
		if w.buffer = p.link.AppendDatagram(now, w.buffer[:0]); len(w.buffer) == 0 {
			break
		}
		size := len(w.buffer) + overheadBytes
		p.node.charge(datagramCost)
		for _, record := range p.caps {
			record.addOffered(now, size)
		}
		if arrival, isDelivered := p.flow.Transmit(now, size); isDelivered {
			datagram := slices.Clone(w.buffer)
			w.scheduler.schedule(arrival, func() { p.remote.receiveDatagram(datagram) })
		}
	}
	p.wakeAt = link.Never
	p.scheduleWakeFrom(now + resolution)
}

func (p *peer) receiveDatagram(datagram []byte) {
	if p.node.socketBytes > socketBufferBytes {
		return
	}
	p.node.socketBytes += packetBytes
	arrivalTime := p.node.scheduler.now
	p.node.submit(datagramCost, func() {
		p.node.socketBytes -= packetBytes
		p.link.SetReadDelay(p.node.scheduler.now - arrivalTime)
		deliveries, err := p.link.Receive(p.node.scheduler.now, datagram, nil)
		if err != nil {
			p.node.world.addViolation("%s received an invalid datagram from %s: %v", p.node.Name, p.remote.node.Name, err)
		}
		for _, delivery := range deliveries {
			p.node.deliver(p.remote.node.Name, delivery)
		}
		p.scheduleWake()
	})
}
