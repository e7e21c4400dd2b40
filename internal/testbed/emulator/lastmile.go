package emulator

import (
	"context"
	"math"
	"math/rand/v2"
	"net"
	"sync"
	"syscall"
	"time"
)

const (
	// ServerBufferBytes is the receive buffer of a capped last mile's connection to its server.
	ServerBufferBytes = 4 << 10
	// minReadAhead keeps a cap busy while the reader's timer is late.
	minReadAhead = 10 * time.Millisecond
)

// DialFunc has the signature of net.Dialer.DialContext.
type DialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// Profile describes the access link of one host or viewer. Its Conditions apply
// to each direction, so the round trip is twice Delay.
type Profile struct {
	Conditions
	// With MinMbps, the cap takes a new value between MinMbps and Mbps, uniform
	// in its logarithm, every ChangeEvery on average. Seed selects the sequence.
	MinMbps     float64  `json:"min_mbps,omitempty"`
	ChangeEvery Duration `json:"change_every,omitempty"`
	Seed        uint64   `json:"seed,omitempty"`
}

// GetMbps returns the cap at elapsed after the profile was set, and the elapsed time until which it holds.
func (p Profile) GetMbps(elapsed time.Duration) (mbps float64, until time.Duration) {
	if p.MinMbps <= 0 || p.MinMbps >= p.Mbps || p.ChangeEvery <= 0 {
		return p.Mbps, math.MaxInt64
	}
	// Each period of ChangeEvery has one change, at a random offset.
	draw := func(period time.Duration) (changeAt time.Duration, mbps float64) {
		random := rand.New(rand.NewPCG(p.Seed, uint64(period)*0x9e3779b97f4a7c15))
		return period*time.Duration(p.ChangeEvery) + time.Duration(random.Int64N(int64(p.ChangeEvery))), p.MinMbps * math.Pow(p.Mbps/p.MinMbps, random.Float64())
	}
	period := elapsed / time.Duration(p.ChangeEvery)
	if changeAt, _ := draw(period); elapsed < changeAt {
		period--
	}
	_, mbps = draw(period)
	until, _ = draw(period + 1)
	return mbps, until
}

// SharedCap is a cap that the downlinks of several last miles share, such as a site's egress.
type SharedCap struct {
	// Mbps must not change after the first use.
	Mbps  float64
	state capState
}

// LastMile is an access link in this process. All its connections share its cap.
type LastMile struct {
	sharedCaps []*SharedCap
	capStates  [2]capState

	mutex   sync.Mutex // guards the fields below
	profile Profile
	setAt   time.Time
	// paths are the uplink and the downlink, or nil until needed. changed is their channel.
	paths   [2]*path
	changed chan struct{}
	expiry  *time.Timer
}

// NewLastMile returns a link with profile whose downlink also passes sharedCaps.
func NewLastMile(profile Profile, sharedCaps ...*SharedCap) *LastMile {
	return &LastMile{sharedCaps: sharedCaps, profile: profile, setAt: time.Now()}
}

// SetProfile changes the link, for open connections too.
func (m *LastMile) SetProfile(profile Profile) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.profile, m.setAt = profile, time.Now()
	m.invalidatePaths()
}

// invalidatePaths requires m.mutex.
func (m *LastMile) invalidatePaths() {
	if m.paths[0] != nil {
		close(m.changed)
		m.expiry.Stop()
		m.paths = [2]*path{}
	}
}

func (m *LastMile) findPath(direction int) *path {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.paths[0] == nil {
		conditions, elapsed := m.profile.Conditions, time.Since(m.setAt)
		var until time.Duration
		conditions.Mbps, until = m.profile.GetMbps(elapsed)
		m.changed = make(chan struct{})
		// The limit lets an unused link be collected.
		m.expiry = time.AfterFunc(min(until-elapsed, time.Minute), func() {
			m.mutex.Lock()
			defer m.mutex.Unlock()
			m.invalidatePaths()
		})
		for index := range m.paths {
			m.paths[index] = &path{changed: m.changed}
			m.paths[index].add(conditions, &m.capStates[index])
		}
		m.paths[1].readAhead = FindReadAhead(conditions)
		for _, shared := range m.sharedCaps {
			m.paths[1].add(Conditions{Mbps: shared.Mbps}, &shared.state)
		}
	}
	return m.paths[direction]
}

// FindReadAhead returns the part of a downlink's queue that the server does not see. A real sender
// learns of a queue from acknowledgements that are one round trip old. Here the kernel acknowledges
// whatever enters the receive buffer, so the queue beyond one round trip stays in the server's socket.
func FindReadAhead(conditions Conditions) time.Duration {
	if conditions.Mbps <= 0 || conditions.Queue > 0 {
		return 0
	}
	bufferTime := time.Duration(ServerBufferBytes * 8 / conditions.Mbps * float64(time.Microsecond))
	return min(max(time.Duration(2*conditions.Delay)-bufferTime, minReadAhead), conditions.getQueue())
}

func (m *LastMile) getRoutes() (uplink, downlink route) {
	return route{findPath: func() *path { return m.findPath(0) }}, route{findPath: func() *path { return m.findPath(1) }}
}

// DialContext connects to address through the link. A link that has a cap at
// that time makes the server feel its queue, as FindReadAhead describes.
func (m *LastMile) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	if IsPacketMode() {
		return m.dialPackets(ctx, address)
	}
	return m.Wrap(newServerDialer(len(m.findPath(1).bottlenecks) > 0).DialContext)(ctx, network, address)
}

// Wrap returns a DialFunc that puts the link in front of dial.
func (m *LastMile) Wrap(dial DialFunc) DialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		uplink, downlink := m.getRoutes()
		if err := waitForHandshake(ctx, uplink, downlink); err != nil {
			return nil, err
		}
		server, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return newLastMileConn(server, uplink, downlink), nil
	}
}

// newServerDialer returns a dialer for the server's side of a last mile. Data in
// its receive buffer looks acknowledged to the server, so behind a cap the
// buffer is small, and the segments are too, or the window would never open.
func newServerDialer(capped bool) *net.Dialer {
	if !capped {
		return &net.Dialer{}
	}
	return &net.Dialer{Control: func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(descriptor uintptr) {
			_ = syscall.SetsockoptInt(int(descriptor), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, segmentBytes)
			_ = syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_RCVBUF, ServerBufferBytes)
		})
	}}
}

// waitForHandshake waits as long as a TCP handshake takes. A SYN that is lost is repeated after maxRTO.
func waitForHandshake(ctx context.Context, forward, backward route) error {
	const synBytes = 20
	for {
		duration, answered := time.Duration(0), true
		for _, direction := range []*path{forward.findPath(), backward.findPath()} {
			if answered = answered && !direction.blocked && rand.Float64() >= direction.loss; answered {
				now := readClock()
				departure, _ := direction.depart(now, synBytes)
				duration += departure - now + direction.drawDelay(rand.Float64())
			}
		}
		if !answered {
			duration = maxRTO
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(duration):
		}
		if answered {
			return nil
		}
	}
}
