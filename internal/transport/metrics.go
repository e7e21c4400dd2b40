package transport

import (
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// dropReason labels livedge_link_dropped_messages_total.
type dropReason string

const (
	dropExpired    dropReason = "expired"
	dropShed       dropReason = "shed"
	dropOverflow   dropReason = "overflow"
	dropConnection dropReason = "connection"
)

var (
	laneNames  = [laneCount]string{"control", "duplicate", "ping", "video", "bulk"}
	classNames = [...]string{"control", "audio", "video", "redundant_audio", "bulk"}
)

type metrics struct {
	sentBytes, receivedBytes      [laneCount]atomic.Uint64
	drops                         *prometheus.CounterVec
	connections                   prometheus.Gauge
	silences, congestions, resets prometheus.Counter
}

func newMetrics(t *Transport, registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	m := &metrics{
		drops:       factory.NewCounterVec(prometheus.CounterOpts{Name: "livedge_link_dropped_messages_total", Help: "Messages dropped from a link's queues."}, []string{"class", "reason"}),
		connections: factory.NewGauge(prometheus.GaugeOpts{Name: "livedge_link_connections", Help: "Open connections to and from peers."}),
		silences:    newCounter("livedge_link_silences_total", "Times that a peer stopped answering."),
		congestions: newCounter("livedge_link_congestions_total", "Times that a link became congested."),
		resets:      newCounter("livedge_link_backlog_resets_total", "Times that a link discarded its video in flight to protect audio."),
	}
	for index, name := range laneNames {
		labels := prometheus.Labels{"lane": name}
		factory.NewCounterFunc(prometheus.CounterOpts{Name: "livedge_link_sent_bytes_total", Help: "Bytes of frames sent to peers.", ConstLabels: labels},
			func() float64 { return float64(m.sentBytes[index].Load()) })
		factory.NewCounterFunc(prometheus.CounterOpts{Name: "livedge_link_received_bytes_total", Help: "Bytes of frames received from peers.", ConstLabels: labels},
			func() float64 { return float64(m.receivedBytes[index].Load()) })
	}
	for state, matches := range map[string]func(PeerStatus) bool{
		"alive":     func(status PeerStatus) bool { return status.Alive },
		"silent":    func(status PeerStatus) bool { return status.Silent },
		"congested": func(status PeerStatus) bool { return status.Congested },
	} {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "livedge_link_peers", Help: "Peers by the state of their link.", ConstLabels: prometheus.Labels{"state": state}}, func() (count float64) {
			for _, status := range t.Peers() {
				if matches(status) {
					count++
				}
			}
			return count
		})
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "livedge_clock_offset_seconds", Help: "Cluster time minus this node's wall clock."},
		func() float64 { return t.Now().Sub(t.clock.Wall()).Seconds() })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "livedge_certificate_expiry_timestamp_seconds", Help: "End of the validity of this node's certificate."},
		func() float64 { return float64(t.identity.Certificate().NotAfter.Unix()) })
	return m
}

func (m *metrics) countDrop(class Class, reason dropReason) {
	m.drops.WithLabelValues(classNames[class], string(reason)).Inc()
}
