package edge

import (
	"context"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/sobel-market/livedge/client"
	"github.com/sobel-market/livedge/internal/node/service/servicetest"
	"github.com/sobel-market/livedge/internal/testbed/emulator"
	"github.com/sobel-market/livedge/internal/testbed/scenario"
	"github.com/sobel-market/livedge/internal/testbed/virtualtcp"
)

var proxySeedCount = flag.Int("proxy-seeds", 8, "number of sessions that TestAudioContinuesBehindAProxy plays with each protocol")

// viewerAddress is that of the viewer's end of a proxiedSocket. The emulator's last mile passes it on.
var viewerAddress = &net.TCPAddr{Port: 1}

func (s *proxiedSocket) RemoteAddr() net.Addr { return viewerAddress }
func (e linkEnd) LocalAddr() net.Addr         { return viewerAddress }

// newProxyDialer returns the way to v through lastMile and a proxy that buffers bufferSize bytes for each connection.
func (v *virtualEdge) newProxyDialer(lastMile *emulator.LastMile, bufferSize int) emulator.DialFunc {
	return func(ctx context.Context, _, _ string) (net.Conn, error) {
		near, far, err := virtualtcp.DialThroughProxy(ctx, lastMile, bufferSize)
		if err != nil {
			return nil, err
		}
		select {
		case v.accepted <- far:
			return near, nil
		case <-v.ctx.Done():
			return nil, net.ErrClosed
		}
	}
}

// drawProxiedSession returns a session whose link changes every 3 to 9 s, between 8 Mbit/s and 2.5 times the audio's bitrate.
// It ends at 8 Mbit/s, for as long as video may take to return.
func drawProxiedSession(seed uint64) *virtualSession {
	random := rand.New(rand.NewPCG(seed, 17))
	session := &virtualSession{
		group: &scenario.ChannelGroup{
			LadderKbps: []float64{1500, 600, 300}, AudioKbps: 64, AudioSampleRate: 48000, FrameRate: 30,
			KeyframeInterval: time.Second << random.IntN(3), KeyframeSize: 6,
		},
		network:     scenario.Network{RoundTrip: time.Duration(10+random.IntN(110)) * time.Millisecond},
		virtualPath: virtualPath{isStreaming: seed%4 != 3, proxyBufferSize: 64 << 10 << random.IntN(7)},
		steps:       []scenario.BandwidthStep{{Kbps: 8000}},
		length:      30 * time.Second,
	}
	for at := 4 * time.Second; at < session.length; at += time.Duration(3000+random.IntN(6000)) * time.Millisecond {
		session.steps = append(session.steps, scenario.BandwidthStep{At: at, Kbps: 160 * math.Pow(50, math.Pow(random.Float64(), 2))})
	}
	session.steps = append(session.steps, scenario.BandwidthStep{At: session.length, Kbps: 8000})
	session.length += session.group.KeyframeInterval + 5*time.Second
	return session
}

func TestAudioContinuesBehindAProxy(t *testing.T) {
	f := newFixture(t, servicetest.Options{})
	for name, protocol := range map[string]client.Protocol{"push": client.ProtocolPush, "hls": client.ProtocolHLS} {
		for seed := range uint64(*proxySeedCount) {
			t.Run(fmt.Sprintf("%s, seed %d", name, seed), func(t *testing.T) {
				t.Parallel()
				session := drawProxiedSession(seed)
				session.protocol = protocol
				runVirtualShow(t, f, session.group, session.virtualPath, func(t *testing.T, edge *virtualEdge) {
					session.play(t, edge, session.virtualPath)
					time.Sleep(5 * time.Second) // net/http notices a close only after it has answered the pipelined requests.
				})
				var tally mobileTally
				chart := tally.add(session)
				t.Logf("%s; round trip %s, chart %s", &tally, session.network.RoundTrip, chart)
				assert.Less(t, tally.longestSilence, 2*time.Second, chart)
				assert.Regexp(t, `[0-2L]$`, chart, "video returns")
				for _, played := range session.audio {
					if !assert.Less(t, played.Delay, 2*time.Second, "age of the audio: %s", chart) {
						break
					}
				}
			})
		}
	}
}

func TestSessionOffersNoAdaptationThroughAProxy(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("adaptation needs Linux")
	}
	f := newFixture(t, servicetest.Options{})
	f.putParts(1)
	assert.Regexp(t, `"adapts":true.*"peer_port":\d`, f.get("session").body)
	assert.NotContains(t, f.get("session?tls=1").body, "adapts", "a proxy has terminated the viewer's TLS")
	f.addHeader("X-Forwarded-For", "192.0.2.1")
	assert.NotContains(t, f.get("session").body, "adapts")
}
