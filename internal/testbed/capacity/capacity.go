// Package capacity measures how many viewers one server process carries per
// core, for livedge's edge and for other servers under the same load.
//
// A real cluster on loopback supplies synthetic channels. The server under test
// is pinned to its own cores, and its audience grows until the delay passes the
// limit. Every part that every viewer receives is checked.
package capacity

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/sobel-market/livedge/internal/system/descriptor"
)

// Server names a program under test.
type Server string

// The servers. All but ServerMediaMTX get their media from the cluster.
const (
	ServerLivedge Server = "livedge"
	// ServerStandardLibrary is livedge with standard_http_server set.
	ServerStandardLibrary Server = "net-http"
	// ServerBaseline is livedge from Options.BaselineBinary.
	ServerBaseline Server = "baseline"
	ServerFloor    Server = "floor"
	ServerNginx    Server = "nginx"
	ServerVarnish  Server = "varnish"
	ServerMediaMTX Server = "mediamtx"
)

// The values of a Mode.
const (
	ProtocolHLS  = "hls"
	ProtocolPush = "push"
	// ProtocolFrames is the push protocol with chunks, of channels that release each frame on arrival.
	ProtocolFrames = "frames"
	ProtocolWebRTC = "webrtc"

	TransportHTTP1    = "http1"
	TransportHTTP1TLS = "http1-tls"
	TransportHTTP2TLS = "http2-tls"
	TransportUDP      = "udp"
)

// Mode is how viewers watch.
type Mode struct{ Protocol, Transport string }

// Case is one server under one kind of load.
type Case struct {
	Server Server
	Mode
	// FirstViewerCount is where the search starts.
	FirstViewerCount int
}

func (c Case) String() string { return string(c.Server) + "/" + c.Protocol + "/" + c.Transport }

// ParseCase parses SERVER/PROTOCOL/TRANSPORT, optionally followed by @VIEWERS.
func ParseCase(text string) (Case, error) {
	var server string
	parsed := Case{FirstViewerCount: 100}
	count, _ := fmt.Sscan(strings.NewReplacer("/", " ", "@", " ").Replace(text), &server, &parsed.Protocol, &parsed.Transport, &parsed.FirstViewerCount)
	parsed.Server = Server(server)
	modes, isKnown := supportedModes[parsed.Server]
	if count != 3+strings.Count(text, "@") || !isKnown || parsed.FirstViewerCount < 1 {
		return parsed, fmt.Errorf("case %q must be SERVER/PROTOCOL/TRANSPORT[@VIEWERS] with a known server, such as livedge/push/http1", text)
	}
	if !slices.Contains(modes, parsed.Mode) {
		return parsed, fmt.Errorf("case %q: server %s supports only %v", text, server, modes)
	}
	return parsed, nil
}

var (
	hlsModes       = []Mode{{ProtocolHLS, TransportHTTP1}, {ProtocolHLS, TransportHTTP1TLS}, {ProtocolHLS, TransportHTTP2TLS}}
	pushModes      = []Mode{{ProtocolPush, TransportHTTP1}, {ProtocolPush, TransportHTTP1TLS}, {ProtocolPush, TransportHTTP2TLS}}
	frameModes     = []Mode{{ProtocolFrames, TransportHTTP1}, {ProtocolFrames, TransportHTTP1TLS}, {ProtocolFrames, TransportHTTP2TLS}}
	supportedModes = map[Server][]Mode{
		ServerLivedge: slices.Concat(hlsModes, pushModes, frameModes), ServerStandardLibrary: slices.Concat(hlsModes, pushModes),
		ServerBaseline: slices.Concat(hlsModes, pushModes, frameModes),
		ServerFloor:    pushModes[:2], ServerNginx: hlsModes, ServerVarnish: hlsModes[:1],
		ServerMediaMTX: {hlsModes[0], {ProtocolWebRTC, TransportUDP}},
	}
)

// Options configure Run.
type Options struct {
	Cases []Case
	// Rounds is the number of times that the list of cases is run.
	Rounds int
	// ServerCores are the processors of the server under test, and LoadCores
	// those of everything else.
	ServerCores, LoadCores []int
	// ChannelCount channels have Zipf popularity with exponent 1.
	ChannelCount int
	// VideoBitrate is in bit/s. Audio adds 64 kbit/s.
	VideoBitrate int
	// MaxDelay limits the p99 time from the host's sending of a part's last frame to the part's arrival.
	MaxDelay time.Duration
	// Window is the length of one measurement.
	Window time.Duration
	// FixedWindows, unless 0, replaces the search with that many measurements of FirstViewerCount viewers.
	FixedWindows int
	// SessionLength, unless 0, is the mean time after which a new viewer replaces one.
	SessionLength time.Duration
	// BurstViewerCount further push viewers join in the first second of each window,
	// and leave at its end. They are reported separately.
	BurstViewerCount int
	BaselineBinary   string
	// DisabledSafeguards applies to every node, to measure what one of them gains.
	DisabledSafeguards []string
	// Progress receives a line for each measurement.
	Progress io.Writer
}

// Measurement is one window at a constant number of viewers.
type Measurement struct {
	ViewerCount int
	P99         time.Duration
	// ServerCores and LoadCores are the cores that the server and this process kept busy.
	ServerCores, LoadCores float64
	// BytesPerViewer is the growth of the server's resident memory.
	BytesPerViewer int64
	// Failure is empty if the window passed.
	Failure string
}

func (m Measurement) String() string {
	return fmt.Sprintf("%6d viewers  p99 %4d ms  %5.0f viewers/core  %5.0f µs/viewer-s  %4.0f kB/viewer  server %4.2f cores  load %4.1f cores  %s",
		m.ViewerCount, m.P99.Milliseconds(), float64(m.ViewerCount)/m.ServerCores, 1e6*m.ServerCores/float64(max(1, m.ViewerCount)),
		float64(m.BytesPerViewer)/1000, m.ServerCores, m.LoadCores, m.Failure)
}

// Result has the largest passing measurement of each round of one case.
type Result struct {
	Case   Case
	Rounds []Measurement
}

// Run measures the cases in turn, Rounds times over.
func Run(ctx context.Context, options Options) ([]Result, error) {
	if options.Rounds < 1 || options.ChannelCount < 1 || len(options.ServerCores) == 0 || len(options.LoadCores) == 0 {
		return nil, errors.New("rounds and channels must be positive, and the server and the load each need a core")
	}
	if options.BurstViewerCount > 0 && slices.ContainsFunc(options.Cases, func(measured Case) bool { return measured.Protocol != ProtocolPush }) {
		return nil, fmt.Errorf("a burst of %d viewers requires protocol %s in every case", options.BurstViewerCount, ProtocolPush)
	}
	descriptor.ReserveTable()
	bench, err := newBench(options)
	if err != nil {
		return nil, err
	}
	defer bench.close()
	results := make([]Result, len(options.Cases))
	for round := range options.Rounds {
		for position, measured := range options.Cases {
			result := &results[position]
			if result.Case = measured; round > 0 && options.FixedWindows == 0 {
				measured.FirstViewerCount = max(1, result.Rounds[round-1].ViewerCount*3/4)
			}
			best, err := bench.runCase(ctx, measured, uint64(round))
			if err != nil {
				return results, fmt.Errorf("%s: %w", measured, err)
			}
			result.Rounds = append(result.Rounds, best)
		}
	}
	return results, nil
}
