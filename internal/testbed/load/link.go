package load

import (
	"context"
	"errors"
	"math"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sobel-market/livedge/internal/system/nonblocking"
	"github.com/sobel-market/livedge/internal/testbed/emulator"
	"github.com/sobel-market/livedge/internal/testbed/scenario"
)

// vanishTime is how long the connections of a vanished viewer stay open, unread.
const vanishTime = 20 * time.Second

var errUnreachable = errors.New("the scenario gives this client no path to the address")

// followSteps applies steps to lastMile until stop is called.
func (g *Generator) followSteps(lastMile *emulator.LastMile, network scenario.Network, steps []scenario.BandwidthStep) (stop func()) {
	var timers []*time.Timer
	for index, step := range steps {
		profile := emulator.Profile{Conditions: emulator.Conditions{
			Delay: emulator.Duration(network.RoundTrip / 2), Jitter: emulator.Duration(network.Jitter), Loss: network.Loss, Partition: step.Kbps == 0,
		}}
		if !math.IsInf(step.Kbps, 1) {
			profile.Mbps = step.Kbps / 1000
		} else if len(steps) > 1 {
			// A link that has a cap when it connects passes back-pressure on to the server.
			profile.Mbps = 1000
		}
		if index == 0 {
			lastMile.SetProfile(profile)
		} else {
			timers = append(timers, time.AfterFunc(step.At-g.readClock(), func() { lastMile.SetProfile(profile) }))
		}
	}
	return func() {
		for _, timer := range timers {
			timer.Stop()
		}
	}
}

func isIdeal(network scenario.Network, steps []scenario.BandwidthStep) bool {
	return network.RoundTrip+network.Jitter == 0 && network.Loss == 0 && len(steps) == 1 && math.IsInf(steps[0].Kbps, 1)
}

// idealDialer leaves out TCP keep-alive, whose setup costs four system calls a connection.
var idealDialer = net.Dialer{KeepAlive: -1, Control: allowAllLocalPorts}

// dialNonblocking returns dial with the cheaper system calls of nonblocking.Conn.
func dialNonblocking(dial emulator.DialFunc) emulator.DialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		return nonblocking.Wrap(conn), err
	}
}

// newViewerDialer returns the last mile of one session. An ideal last mile is a
// plain socket, which needs no goroutine and no copy.
func (g *Generator) newViewerDialer(session *sessionPlan) (dial emulator.DialFunc, stop func()) {
	cohort, steps := &g.Scenario.Viewers[session.CohortIndex], session.Bandwidth
	var lastMile *emulator.LastMile
	if stop = func() {}; !isIdeal(cohort.Network, steps) {
		lastMile = emulator.NewLastMile(emulator.Profile{})
		stop = g.followSteps(lastMile, cohort.Network, steps)
	}
	dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		return g.selectDialer(lastMile, address)(ctx, network, address)
	}
	if !cohort.SingleSite && !session.Vanishes {
		return dial, stop
	}
	next := dial
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		if cohort.SingleSite && g.findSite(address) != session.Site {
			return nil, errUnreachable
		}
		conn, err := next(ctx, network, address)
		if err != nil || !session.Vanishes {
			return conn, err
		}
		return &vanishingConn{Conn: conn, vanishAt: g.start.Add(session.End)}, nil
	}, stop
}

// selectDialer returns the way to address: lastMile, which is nil if it is ideal,
// and then the egress of the site that has that address.
func (g *Generator) selectDialer(lastMile *emulator.LastMile, address string) emulator.DialFunc {
	switch egress := g.egressLinks[g.findSite(address)]; {
	case egress != nil && lastMile != nil:
		return lastMile.Wrap(egress.DialContext)
	case egress != nil:
		return egress.DialContext
	case lastMile != nil:
		return lastMile.DialContext
	}
	return dialNonblocking(idealDialer.DialContext)
}

// findSite returns the index of the edge site that listens on address, or -1.
func (g *Generator) findSite(address string) int {
	if site, found := g.siteByAddress[address]; found {
		return site
	}
	return -1
}

// vanishingConn sends no FIN when it is closed after vanishAt. It only stops reading.
type vanishingConn struct {
	net.Conn
	vanishAt time.Time
}

func (c *vanishingConn) Close() error {
	if time.Now().Before(c.vanishAt) {
		return c.Conn.Close()
	}
	time.AfterFunc(vanishTime, func() { c.Conn.Close() })
	return c.SetDeadline(time.Now())
}

// interruptibleDialer lets a scenario close a host's connections and block new ones.
type interruptibleDialer struct {
	next      emulator.DialFunc
	isBlocked atomic.Bool
	mutex     sync.Mutex
	conns     []net.Conn
}

func (d *interruptibleDialer) dial(ctx context.Context, network, address string) (net.Conn, error) {
	if d.isBlocked.Load() {
		return nil, errUnreachable
	}
	conn, err := d.next(ctx, network, address)
	if err == nil {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		d.conns = append(d.conns, conn)
	}
	return conn, err
}

func (d *interruptibleDialer) interrupt(length time.Duration) {
	d.isBlocked.Store(true)
	time.AfterFunc(length, func() { d.isBlocked.Store(false) })
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, conn := range d.conns {
		conn.Close()
	}
	d.conns = nil
}

// indexSites sets g.siteByAddress and g.egressLinks.
func (g *Generator) indexSites() {
	g.siteByAddress, g.egressLinks = map[string]int{}, map[int]*emulator.LastMile{}
	for index, site := range g.Scenario.Topology.Sites {
		for _, node := range g.siteNodes[index] {
			for _, url := range []string{g.nodes[node].HTTPURL, g.nodes[node].HTTPSURL} {
				_, address, _ := strings.Cut(url, "://")
				g.siteByAddress[address] = index
			}
		}
		if site.EgressMbps > 0 {
			g.egressLinks[index] = emulator.NewLastMile(emulator.Profile{}, &emulator.SharedCap{Mbps: site.EgressMbps / float64(g.Shard.Count)})
		}
	}
}
