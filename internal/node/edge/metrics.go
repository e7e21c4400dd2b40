package edge

import (
	"bytes"
	"encoding/hex"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/sobel-market/livedge/internal/delivery/admission"
	"github.com/sobel-market/livedge/internal/delivery/httpserver"
	"github.com/sobel-market/livedge/internal/protocol/push"
)

type metrics struct {
	sentBytes atomic.Uint64
	fallbacks prometheus.Counter
	gaps      [push.CauseKeyframe + 1]prometheus.Counter
	switches  [push.SwitchHeadroom + 1]prometheus.Counter
	failures  *prometheus.CounterVec
	joins     *prometheus.CounterVec
	moves     prometheus.Counter

	viewers                              *prometheus.GaugeVec
	channels, degradedChannels           prometheus.Gauge
	maxContentAge, isDegraded            prometheus.Gauge
	load, loopLag, maxBitrate, reduction prometheus.Gauge
	writeInterval                        prometheus.Gauge
	contentAge                           prometheus.Histogram
	playerBuffer, playerDelay            prometheus.Histogram
	playerStalls                         prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(prometheus.WrapRegistererWithPrefix("livedge_edge_", registerer))
	newGauge := func(name, help string) prometheus.Gauge {
		return factory.NewGauge(prometheus.GaugeOpts{Name: name, Help: help})
	}
	newCounters := func(name, help string, labels ...string) *prometheus.CounterVec {
		return factory.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, labels)
	}
	newHistogram := func(name, help string) prometheus.Histogram {
		return factory.NewHistogram(prometheus.HistogramOpts{Name: name, Help: help, Buckets: []float64{.1, .2, .3, .4, .6, .8, 1, 1.25, 1.5, 2, 3, 6}})
	}
	m := &metrics{
		fallbacks:     newCounters("slate_fallbacks_total", "Responses in which the slate or a lower rendition replaced video.").WithLabelValues(),
		failures:      newCounters("failed_requests_total", "Responses with a status other than 200.", "status"),
		joins:         newCounters("joins_total", "Join requests by result: admitted, redirected or refused.", "result"),
		moves:         newCounters("moves_total", "Viewers that the node asked to continue elsewhere because it is slow or impaired.").WithLabelValues(),
		load:          newGauge("load_ratio", "Demand for the node's scarcest resource, as a share of it."),
		loopLag:       newGauge("loop_lag_seconds", "Time for which the event loops have kept viewers waiting throughout the last 800 ms."),
		reduction:     newGauge("rendition_reduction", "Mean number of renditions by which push viewers step down because the node is saturated."),
		maxBitrate:    newGauge("max_bitrate_bits_per_second", "Bitrate above which the node withholds renditions for lack of egress, or 0 if it withholds none."),
		writeInterval: newGauge("write_interval_seconds", "Least time between two writes of chunks to a viewer. At 0.2 the node sends whole parts."),
		viewers: factory.NewGaugeVec(prometheus.GaugeOpts{Name: "viewers", Help: "Viewers by protocol and by the track that they play."},
			[]string{"protocol", "rung"}),
		channels:         newGauge("channels", "Channels that the node is subscribed to."),
		degradedChannels: newGauge("degraded_channels", "Channels whose viewers are told that the state is degraded."),
		isDegraded:       newGauge("degraded", "1 if the node is cut off or behind on most channels."),
		maxContentAge:    newGauge("max_content_age_seconds", "Largest time since the newest entry of a running show was captured."),
		contentAge:       newHistogram("content_age_seconds", "Time from the capture of a part's end until the node can serve it."),
		playerBuffer:     newHistogram("player_buffer_seconds", "Buffer length that players report in CMCD."),
		playerDelay:      newHistogram("player_delay_seconds", "Live delay that players report in CMCD."),
		playerStalls:     newCounters("player_stalls_total", "Requests that report buffer starvation in CMCD.").WithLabelValues(),
	}
	gaps := newCounters("push_gaps_total", "Gap messages in push responses.", "cause")
	for cause := push.CauseHost; int(cause) < len(m.gaps); cause++ {
		m.gaps[cause] = gaps.WithLabelValues(cause.String())
	}
	switches := newCounters("push_switches_total", "Switch messages in push responses.", "reason")
	for reason := push.SwitchAvailability; int(reason) < len(m.switches); reason++ {
		m.switches[reason] = switches.WithLabelValues(reason.String())
	}
	factory.NewCounterFunc(prometheus.CounterOpts{Name: "sent_bytes_total", Help: "Body bytes of live responses."},
		func() float64 { return float64(m.sentBytes.Load()) })
	return m
}

func (m *metrics) observeAdmission(controller *admission.Controller) {
	m.load.Set(controller.Load())
	m.reduction.Set(controller.Reduction())
	m.writeInterval.Set(controller.WriteInterval().Seconds())
	m.loopLag.Set(controller.Lag().Seconds())
	if maxBitrate := controller.MaxBitrate(); maxBitrate == admission.NoMaxBitrate {
		m.maxBitrate.Set(0)
	} else {
		m.maxBitrate.Set(float64(max(maxBitrate, 1)))
	}
}

func (m *metrics) countFailure(status int) { m.failures.WithLabelValues(strconv.Itoa(status)).Inc() }

// maxCMCDMilliseconds excludes implausible reports from the means.
const maxCMCDMilliseconds = 60_000

// recordCMCD records the keys bl, bs and ltc of Common Media Client Data (CTA-5004).
func (m *metrics) recordCMCD(request *httpserver.Request, usage *usage) {
	data := request.CMCD
	if escaped, found := findParameter(request.Query, "CMCD"); found {
		data = appendUnescaped(make([]byte, 0, 512), escaped)
	}
	for len(data) > 0 {
		var pair []byte
		pair, data, _ = bytes.Cut(data, []byte(","))
		key, value, hasValue := bytes.Cut(pair, []byte("="))
		milliseconds, isNumber := parseNumber(value, 10)
		isNumber = isNumber && milliseconds <= maxCMCDMilliseconds
		switch {
		case string(key) == "bl" && isNumber:
			m.playerBuffer.Observe(float64(milliseconds) / 1000)
			usage.playerBuffer.observe(time.Duration(milliseconds) * time.Millisecond)
		case string(key) == "ltc" && isNumber:
			m.playerDelay.Observe(float64(milliseconds) / 1000)
		case string(key) == "bs" && !hasValue:
			m.playerStalls.Inc()
		}
	}
}

// appendUnescaped appends escaped with its valid percent-encodings decoded.
func appendUnescaped(buffer, escaped []byte) []byte {
	for len(escaped) > 0 {
		var decoded [1]byte
		if escaped[0] == '%' && len(escaped) >= 3 {
			if _, err := hex.Decode(decoded[:], escaped[1:3]); err == nil {
				buffer, escaped = append(buffer, decoded[0]), escaped[3:]
				continue
			}
		}
		buffer, escaped = append(buffer, escaped[0]), escaped[1:]
	}
	return buffer
}
