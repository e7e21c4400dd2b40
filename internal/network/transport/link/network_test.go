package link

import (
	"container/heap"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	ms            = time.Millisecond
	overheadBytes = 48
)

var epoch = time.Unix(1_800_000_000, 0)

type event struct {
	at       time.Duration
	sequence int
	run      func()
}

type eventHeap []event

func (h eventHeap) Len() int      { return len(h) }
func (h eventHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h eventHeap) Less(i, j int) bool {
	return h[i].at < h[j].at || h[i].at == h[j].at && h[i].sequence < h[j].sequence
}
func (h *eventHeap) Push(value any) { *h = append(*h, value.(event)) }
func (h *eventHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// network runs links in virtual time.
type network struct {
	t          testing.TB
	now        time.Duration
	events     eventHeap
	eventCount int
	random     *rand.Rand
	// All links share one path in each direction.
	forward, reverse path
}

func newNetwork(t testing.TB, seed uint64) *network {
	return &network{t: t, random: rand.New(rand.NewPCG(seed, 0))}
}

func (n *network) schedule(at time.Duration, run func()) {
	n.eventCount++
	heap.Push(&n.events, event{max(at, n.now), n.eventCount, run})
}

func (n *network) repeat(first, interval time.Duration, run func()) {
	n.schedule(first, func() {
		run()
		n.repeat(n.now+interval, interval, run)
	})
}

func (n *network) runUntil(end time.Duration) {
	for len(n.events) > 0 && n.events[0].at <= end {
		next := heap.Pop(&n.events).(event)
		n.now = next.at
		next.run()
	}
	n.now = end
}

// conditions describe one direction of a path.
type conditions struct {
	delay, jitter time.Duration
	// reorders lets jitter change the order of datagrams.
	reorders          bool
	loss, duplication float64
	// mbps, unless 0, is a cap with a drop-tail queue, by default of 200 ms.
	mbps  float64
	queue time.Duration
	// countsBytes makes that queue drop only a packet that does not fit, as Linux's tbf does. Small packets then pass a full queue.
	countsBytes bool
	// packetRate, unless 0, replaces mbps with a limit of packets a second.
	packetRate float64
	mtu        int
}

type path struct {
	conditions
	busyUntil time.Duration
	// If tunnelMbps is set, datagrams first pass a process that forwards them at that rate unless it is paused.
	tunnelMbps  float64
	tunnel      deque[func() int]
	pausedUntil time.Duration
	// If lateAudio is set, the endpoints that send on this path are one node, and share it and a clock.
	lateAudio *LateAudio
}

// endpoint is one end of a link, on a machine with its own clock.
type endpoint struct {
	*Link
	network     *network
	peer        *endpoint
	path        *path
	delay       time.Duration
	clockOffset time.Duration
	wakeAt      time.Duration
	lastArrival time.Duration
	wakeCount   int
	// pausedUntil stops the process, and receiveCost is the time that it needs for each datagram.
	pausedUntil, receiveCost, readerBusyUntil time.Duration
	// readDelay is the least time that a datagram waits in the socket.
	readDelay   time.Duration
	unreadCount int
	onDelivery  func(Delivery)
}

// socketDatagrams fit into the buffer of a receiving socket.
const socketDatagrams = 2000

func (n *network) connect(roundTrip time.Duration, configure ...func(*Config)) (sender, receiver *endpoint) {
	newEndpoint := func(outbound *path) *endpoint {
		e := &endpoint{network: n, path: outbound, delay: roundTrip / 2, wakeAt: Never, onDelivery: func(Delivery) {}}
		e.clockOffset = time.Duration(n.random.Int64N(int64(time.Hour)))
		if outbound.lateAudio != nil {
			e.clockOffset = time.Hour
		}
		config := Config{
			LateAudio: outbound.lateAudio, RoundTrip: roundTrip, OverheadBytes: overheadBytes, MaxPacketBytes: 1500,
			ClusterTime: func(now time.Duration) time.Time { return epoch.Add(now - e.clockOffset) },
			OnDrop: func(message *Message, _ DropReason) {
				if message.OnDrop != nil {
					message.OnDrop()
				}
			},
		}
		for _, change := range configure {
			change(&config)
		}
		e.Link = New(e.getTime(), config)
		e.SetBatchInterval(2 * ms)
		e.Connect(e.getTime(), 1)
		return e
	}
	sender, receiver = newEndpoint(&n.forward), newEndpoint(&n.reverse)
	sender.peer, receiver.peer = receiver, sender
	sender.setTimer()
	receiver.setTimer()
	return sender, receiver
}

func (e *endpoint) getTime() time.Duration { return e.network.now + e.clockOffset }

func (e *endpoint) getStatus() Status { return e.Status(e.getTime()) }

func (e *endpoint) offer(message Message) bool {
	defer e.setTimer()
	return e.Offer(e.getTime(), message)
}

func (e *endpoint) watch() {
	e.Watch(e.getTime())
	e.setTimer()
}

func (e *endpoint) setTimer() {
	wake := e.NextWake(e.getTime())
	if wake == Never {
		return
	}
	if wake = max(wake-e.clockOffset, e.network.now, e.pausedUntil); wake >= e.wakeAt {
		return
	}
	e.wakeAt = wake
	e.network.schedule(wake, func() {
		if e.wakeAt != wake {
			return
		}
		e.wakeAt = Never
		if e.wakeCount++; e.network.now >= e.pausedUntil {
			for datagram := e.AppendDatagram(e.getTime(), nil); len(datagram) > 0; datagram = e.AppendDatagram(e.getTime(), nil) {
				e.send(datagram)
			}
			if e.NextWake(e.getTime()) <= e.getTime() {
				e.network.t.Fatalf("NextWake is not after %s, although no datagram is due", e.network.now)
			}
		}
		e.setTimer()
	})
}

func (e *endpoint) send(datagram []byte) {
	if e.path.tunnelMbps == 0 {
		e.transmit(datagram)
		return
	}
	if e.path.tunnel.isEmpty() {
		e.network.schedule(e.network.now, func() { e.network.runTunnel(e.path) })
	}
	e.path.tunnel.push(func() int {
		e.transmit(datagram)
		return len(datagram)
	})
}

func (n *network) runTunnel(p *path) {
	next := p.pausedUntil
	if n.now >= next {
		next = n.now + time.Duration(float64(p.tunnel.pop()())*8e3/p.tunnelMbps)
	}
	if !p.tunnel.isEmpty() {
		n.schedule(next, func() { n.runTunnel(p) })
	}
}

func (e *endpoint) transmit(datagram []byte) {
	n, p, size := e.network, e.path, len(datagram)+overheadBytes
	if n.random.Float64() < p.loss || p.mtu > 0 && size > p.mtu {
		return
	}
	arrival := n.now
	if p.mbps > 0 || p.packetRate > 0 {
		queue := p.queue
		if queue == 0 {
			queue = 200 * ms
		}
		// Without the noise, links that send in phase would always get the same places in a full queue.
		limit := float64(queue) * (1 - 0.05*n.random.Float64())
		if p.countsBytes {
			limit = float64(queue) - float64(size)*8e3/p.mbps
		}
		if p.busyUntil = max(p.busyUntil, n.now); float64(p.busyUntil-n.now) > limit {
			return
		}
		if p.packetRate > 0 {
			p.busyUntil += time.Duration(float64(time.Second) / p.packetRate)
		} else {
			p.busyUntil += time.Duration(float64(size) * 8e3 / p.mbps)
		}
		arrival = p.busyUntil
	}
	arrival += e.delay + p.delay + time.Duration(n.random.Float64()*float64(p.jitter))
	if !p.reorders {
		arrival = max(arrival, e.lastArrival)
	}
	e.lastArrival = arrival
	n.schedule(arrival, func() { e.peer.arrive(datagram) })
	if n.random.Float64() < p.duplication {
		n.schedule(arrival+30*ms, func() { e.peer.arrive(datagram) })
	}
}

func (e *endpoint) arrive(datagram []byte) {
	n := e.network
	if e.readerBusyUntil = max(e.readerBusyUntil, e.pausedUntil, n.now+e.readDelay); e.readerBusyUntil == n.now && e.receiveCost == 0 && e.unreadCount == 0 {
		e.read(datagram, n.now)
	} else if e.unreadCount < socketDatagrams {
		e.unreadCount++
		e.readerBusyUntil += e.receiveCost + time.Microsecond
		arrivalTime := n.now
		n.schedule(e.readerBusyUntil, func() {
			e.unreadCount--
			e.read(datagram, arrivalTime)
		})
	}
}

func (e *endpoint) read(datagram []byte, arrivalTime time.Duration) {
	e.SetReadDelay(e.network.now - arrivalTime)
	deliveries, err := e.Receive(e.getTime(), datagram, nil)
	if err != nil {
		require.NoError(e.network.t, err)
	}
	for _, delivery := range deliveries {
		e.onDelivery(delivery)
	}
	e.setTimer()
}
