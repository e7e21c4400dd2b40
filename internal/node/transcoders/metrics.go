package transcoders

import (
	"errors"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	declaredCores, allocatedCores, processes prometheus.Gauge
	closed, preempted, failed                prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	newGauge := func(name, help string) prometheus.Gauge {
		return factory.NewGauge(prometheus.GaugeOpts{Name: name, Help: help})
	}
	exits := factory.NewCounterVec(prometheus.CounterOpts{Name: "livedge_transcode_exits_total", Help: "Transcoders that have ended: closed, preempted or failed."}, []string{"cause"})
	return &metrics{
		declaredCores:  newGauge("livedge_transcode_declared_cores", "The cores that this node may spend on transcoding."),
		allocatedCores: newGauge("livedge_transcode_allocated_cores", "The estimated cost of the running transcoders."),
		processes:      newGauge("livedge_transcode_processes", "Running transcoders, one for each channel."),
		closed:         exits.WithLabelValues("closed"), preempted: exits.WithLabelValues("preempted"), failed: exits.WithLabelValues("failed"),
	}
}

func (m *metrics) observeJobs(jobs map[string]*localJob) {
	var cores float64
	for _, job := range jobs {
		cores += job.claim.Cores
	}
	m.allocatedCores.Set(cores)
	m.processes.Set(float64(len(jobs)))
}

func (m *metrics) observeExit(err error) {
	switch {
	case err == nil:
		m.closed.Inc()
	case errors.Is(err, ErrPreempted):
		m.preempted.Inc()
	default:
		m.failed.Inc()
	}
}
