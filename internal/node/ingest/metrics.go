package ingest

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/sobel-market/livedge/internal/ingest/gateway"
	"github.com/sobel-market/livedge/internal/media"
)

type metrics struct {
	connections                                 prometheus.Gauge
	shows                                       *prometheus.GaugeVec
	refusals, defects                           *prometheus.CounterVec
	audioBytes, videoBytes, discardedFrames     prometheus.Counter
	completeEntries, fillerEntries, holdEntries prometheus.Counter
	cutDelay                                    prometheus.Histogram
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	newCounters := func(name, help, label string) *prometheus.CounterVec {
		return factory.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, []string{label})
	}
	received := newCounters("livedge_ingest_received_bytes_total", "Media bytes received from hosts.", "media")
	entries := newCounters("livedge_ingest_entries_total", "Saved index entries: complete, with filler on some track, or hold.", "kind")
	return &metrics{
		connections: factory.NewGauge(prometheus.GaugeOpts{
			Name: "livedge_ingest_connections", Help: "Authenticated publish connections, two for each host and replica.",
		}),
		shows: factory.NewGaugeVec(prometheus.GaugeOpts{
			Name: "livedge_ingest_shows", Help: "Channels whose origin is this node, by the state of their show.",
		}, []string{"state"}),
		refusals:   newCounters("livedge_ingest_refusals_total", "Hosts that were refused for their key or their media.", "protocol"),
		defects:    newCounters("livedge_ingest_media_defects_total", "Packets of RTMP encoders that were dropped or repaired.", "defect"),
		audioBytes: received.WithLabelValues("audio"), videoBytes: received.WithLabelValues("video"),
		discardedFrames: factory.NewCounter(prometheus.CounterOpts{
			Name: "livedge_ingest_discarded_frames_total", Help: "Frames that are in no part: surplus audio, or too late for any slot.",
		}),
		completeEntries: entries.WithLabelValues("complete"), fillerEntries: entries.WithLabelValues("filler"), holdEntries: entries.WithLabelValues("hold"),
		cutDelay: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "livedge_ingest_cut_delay_seconds", Help: "Time from the capture of an entry's end until it is cut: the encoder and the host's uplink.",
			Buckets: []float64{0.05, 0.1, 0.15, 0.2, 0.3, 0.5, 0.75, 1, 2},
		}),
	}
}

func (m *metrics) countDefect(defect gateway.Defect) { m.defects.WithLabelValues(string(defect)).Inc() }

func (m *metrics) countReceived(audioBytes, videoBytes int) {
	if audioBytes > 0 {
		m.audioBytes.Add(float64(audioBytes))
	}
	if videoBytes > 0 {
		m.videoBytes.Add(float64(videoBytes))
	}
}

func (m *metrics) observeEntry(entry *media.IndexEntry) {
	switch {
	case entry.Hold:
		m.holdEntries.Inc()
		return
	case hasFiller(entry):
		m.fillerEntries.Inc()
	default:
		m.completeEntries.Inc()
	}
	m.cutDelay.Observe(entry.CutDelay.Seconds())
}
