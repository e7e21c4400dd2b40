package controller

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/sobel-market/livedge/internal/control/placement"
)

// regionLabel is the region that is planned, which after a takeover is not the node's own.
const regionLabel = "planned_region"

type metrics struct {
	moves, channelMoves, reversals, backhaulBytes, moveBytes *prometheus.CounterVec

	active, channels, movedShare, pendingMoves, braking               *prometheus.GaugeVec
	roundTime, solverGap, predictionError, forecastError, lateViewers *prometheus.GaugeVec
	siteViewers                                                       *prometheus.GaugeVec
	gauges                                                            []*prometheus.GaugeVec
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory, m := promauto.With(registerer), &metrics{}
	newCounter := func(name, help string, labels ...string) *prometheus.CounterVec {
		return factory.NewCounterVec(prometheus.CounterOpts{Name: "livedge_placement_" + name, Help: help}, append([]string{regionLabel}, labels...))
	}
	newGauge := func(name, help string, labels ...string) *prometheus.GaugeVec {
		gauge := factory.NewGaugeVec(prometheus.GaugeOpts{Name: "livedge_placement_" + name, Help: help}, append([]string{regionLabel}, labels...))
		m.gauges = append(m.gauges, gauge)
		return gauge
	}
	m.moves = newCounter("moves_total", "Changes of one channel's assignment at one site that the controller ordered.", "reason")
	m.channelMoves = newCounter("channel_moves_total", "Channels for which a site reported a new assignment, counted once a round.")
	m.reversals = newCounter("reversals_total", "Returns of a site to an assignment that it left less than 30 s earlier, apart from pins.")
	m.backhaulBytes = newCounter("backhaul_bytes_total", "Bytes that edge sites received from regional nodes.")
	m.moveBytes = newCounter("move_bytes_total", "Bytes that edge sites received only because of a move.")
	m.active = newGauge("active", "1 while this controller plans the region.")
	m.channels = newGauge("channels", "Channels that the region's sites receive.")
	m.movedShare = newGauge("moved_channels_ratio", "Share of the region's channels for which a site reported a new assignment in the last round.")
	m.pendingMoves = newGauge("pending_moves", "Channels that wait for the move rate limit.")
	m.braking = newGauge("braking", "1 while optional moves are stopped because most sites are unhealthy.")
	m.roundTime = newGauge("round_seconds", "Duration of the last round: estimation, solver and plan.")
	m.solverGap = newGauge("solver_gap_ratio", "Upper bound on the last solution's distance from the optimum.")
	m.predictionError = newGauge("prediction_error_seconds", "Mean absolute error of the predicted p99 delay for the cuts in use.")
	m.forecastError = newGauge("forecast_error_seconds", "Mean absolute error of the p99 delay that was predicted for a cut before a move to it.")
	m.lateViewers = newGauge("late_viewers", "Viewers who are late or lack video because of the delivery from the origin to their site.")
	m.siteViewers = newGauge("site_viewers", "A site's viewers, by the cause for which they are late or lack video: none, host, delivery or last_mile.", "edge_site", "cause")
	return m
}

// recordRound requires the mutex of planned.
func (m *metrics) recordRound(planned *region, status placement.RegionStatus) {
	round := planned.lastRound
	for _, move := range round.Moves {
		m.moves.WithLabelValues(planned.name, string(move.Reason)).Inc()
	}
	m.channelMoves.WithLabelValues(planned.name).Add(float64(round.ObservedMoves))
	m.reversals.WithLabelValues(planned.name).Add(float64(round.ObservedReversals))
	m.backhaulBytes.WithLabelValues(planned.name).Add(float64(planned.traffic.backhaulBytes - planned.recordedTraffic.backhaulBytes))
	m.moveBytes.WithLabelValues(planned.name).Add(float64(planned.traffic.moveBytes - planned.recordedTraffic.moveBytes))
	planned.recordedTraffic = planned.traffic
	braking := 0.0
	if status.Braking {
		braking = 1
	}
	const millisecondsPerSecond = 1000
	for gauge, value := range map[*prometheus.GaugeVec]float64{
		m.active:          1,
		m.channels:        float64(round.ChannelCount),
		m.movedShare:      float64(round.ObservedMoves) / float64(max(round.ChannelCount, 1)),
		m.pendingMoves:    float64(round.PendingMoves),
		m.braking:         braking,
		m.roundTime:       planned.roundTime.Seconds(),
		m.solverGap:       status.SolverGap,
		m.predictionError: status.PredictionError / millisecondsPerSecond,
		m.forecastError:   status.ForecastError / millisecondsPerSecond,
		m.lateViewers:     float64(sumPlayback(status).LateByCause.Delivery),
	} {
		gauge.WithLabelValues(planned.name).Set(value)
	}
	for _, site := range status.Sites {
		late := site.LateByCause
		for cause, count := range map[string]int{"none": site.CountViewers() - site.LateViewers, "host": late.Host, "delivery": late.Delivery, "last_mile": late.LastMile} {
			m.siteViewers.WithLabelValues(planned.name, site.Name, cause).Set(float64(count))
		}
	}
}

func (m *metrics) forgetRegion(region string) {
	for _, gauge := range m.gauges {
		gauge.DeletePartialMatch(prometheus.Labels{regionLabel: region})
	}
}
