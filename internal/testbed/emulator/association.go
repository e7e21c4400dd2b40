package emulator

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/system/udpoffload"
)

const (
	// datagramHeaderBytes is the size of the header of RFC 1928 section 7, with an IPv4 address.
	datagramHeaderBytes = 10
	// udpOverheadBytes is the size of the IPv4 and UDP headers, which a cap counts.
	udpOverheadBytes = 28
	// associationBufferBytes holds a burst until it is read, so that only the emulated queue drops datagrams.
	associationBufferBytes = 16 << 20
	// maxBatchSpread is how much later than its arrival time a datagram may be
	// delivered, in order to share a system call with those behind it.
	maxBatchSpread = 500 * time.Microsecond
)

// datagramBatch is consecutive datagrams of one flow. Only the last may be shorter than segmentSize.
type datagramBatch struct {
	chunk
	segmentSize  int
	destination  netip.AddrPort
	firstArrival time.Duration
}

func (b *datagramBatch) canAppend(destination netip.AddrPort, size int, arrival time.Duration) bool {
	return destination == b.destination && size <= b.segmentSize && len(b.data)%b.segmentSize == 0 &&
		len(b.data)/b.segmentSize < udpoffload.MaxSegmentCount && arrival-b.firstArrival <= maxBatchSpread
}

// association forwards the datagrams of one node to the peer addresses of the
// others. Nothing returns through it, because each node has its own.
type association struct {
	network *network
	source  cluster.Node
	flows   map[netip.AddrPort]*Flow
	queue   *delayQueue[datagramBatch]
}

// serveAssociation answers a UDP ASSOCIATE request of source, and forwards its datagrams until client closes.
func (n *network) serveAssociation(ctx context.Context, client net.Conn, source cluster.Node) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { client.Close() })
	socket, err := net.ListenUDP("udp4", &net.UDPAddr{IP: client.LocalAddr().(*net.TCPAddr).IP})
	if err != nil {
		return err
	}
	defer socket.Close()
	reader, err := udpoffload.NewReader(socket)
	if err := errors.Join(err, socket.SetReadBuffer(associationBufferBytes), client.SetDeadline(time.Time{})); err != nil {
		return err
	}
	a := &association{network: n, source: source, flows: map[netip.AddrPort]*Flow{}}
	a.queue = startDelayQueue(ctx, func(batch datagramBatch) {
		_ = udpoffload.WriteBatch(socket, batch.data, batch.segmentSize, batch.destination) // A datagram that the kernel refuses is lost.
		batch.release()
	})
	go func() {
		for {
			received, segmentSize, err := reader.ReadBatch()
			if err != nil {
				return
			}
			a.forwardDatagrams(received, segmentSize)
		}
	}()
	if err := writeSOCKSAddress(client, replySucceeded, socket.LocalAddr().(*net.UDPAddr).AddrPort()); err != nil {
		return err
	}
	_, err = io.Copy(io.Discard, client)
	return err
}

// findFlow returns nil unless destination is the address of a node.
func (a *association) findFlow(destination netip.AddrPort) *Flow {
	flow := a.flows[destination]
	if flow == nil {
		if node, isKnown := a.network.byAddress[destination.String()]; isKnown {
			flow = newFlow(a.network.newRoute(a.source, node))
			a.flows[destination] = flow
		}
	}
	return flow
}

func (a *association) forwardDatagrams(received []byte, segmentSize int) {
	var batch datagramBatch
	flushBatch := func() {
		if len(batch.data) > 0 {
			arrival := batch.arrival
			batch.chunk = batch.truncate(len(batch.data))
			a.queue.push(batch, arrival)
		}
	}
	var current *Flow
	var currentDestination netip.AddrPort
	now := readClock()
	for datagram := range slices.Chunk(received, segmentSize) {
		if len(datagram) <= datagramHeaderBytes || datagram[2] != 0 || datagram[3] != addressIPv4 {
			continue
		}
		destination := netip.AddrPortFrom(netip.AddrFrom4([4]byte(datagram[4:8])), binary.BigEndian.Uint16(datagram[8:]))
		if destination != currentDestination {
			current, currentDestination = a.findFlow(destination), destination
		}
		if current == nil {
			continue
		}
		payload := datagram[datagramHeaderBytes:]
		arrival, isDelivered := current.Transmit(now, len(payload)+udpOverheadBytes)
		if !isDelivered {
			continue
		}
		if !batch.canAppend(destination, len(payload), arrival) {
			flushBatch()
			batch = datagramBatch{chunk: allocateChunk(len(received)), segmentSize: len(payload), destination: destination, firstArrival: arrival}
			batch.data = batch.data[:0]
		}
		batch.data, batch.arrival = append(batch.data, payload...), arrival
	}
	flushBatch()
}
