package distribution

import (
	"errors"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/sobel-market/livedge/internal/control/plan"
	"github.com/sobel-market/livedge/internal/media"
)

var itemTypeNames = [itemTypeCount]string{"part", "prefix", "notice", "playlist", "redirect", "status", "chunk", "rebuild", "chunk_notice"}

type metrics struct {
	streams                  prometheus.Gauge
	sentBytes, receivedBytes [itemTypeCount]prometheus.Counter
	stageSeconds             [plan.StageCount]prometheus.Counter
	routeChanges, probes     *prometheus.CounterVec

	duplicateBytes, fetches, deniedFetches, skippedEntries, shedRenditions, moves, invalid prometheus.Counter

	receivedChunks, rebuiltParts, mismatchedParts, rebuildSeconds prometheus.Counter

	audioAge, videoAge, audioChunkAge, videoChunkAge, audioLinkDelay, videoLinkDelay prometheus.Observer

	invalidLog rate.Sometimes
}

func newMetrics(registerer prometheus.Registerer, tier Tier) (*metrics, error) {
	const prefix = "livedge_distribution_"
	var err error
	labels := prometheus.Labels{"tier": string(tier)}
	register := func(collector prometheus.Collector) { err = errors.Join(err, registerer.Register(collector)) }
	newCounters := func(name, help string, labelNames ...string) *prometheus.CounterVec {
		counters := prometheus.NewCounterVec(prometheus.CounterOpts{Name: prefix + name, Help: help, ConstLabels: labels}, labelNames)
		register(counters)
		return counters
	}
	newCounter := func(name, help string) prometheus.Counter { return newCounters(name, help).WithLabelValues() }
	newHistograms := func(name, help string) (audio, video prometheus.Observer) {
		histograms := prometheus.NewHistogramVec(prometheus.HistogramOpts{
			Name: prefix + name, Help: help, ConstLabels: labels,
			Buckets: []float64{.002, .005, .01, .02, .05, .1, .15, .2, .25, .3, .4, .5, .7, 1, 1.5, 3},
		}, []string{"media"})
		register(histograms)
		return histograms.WithLabelValues("audio"), histograms.WithLabelValues("video")
	}
	m := &metrics{
		streams:         prometheus.NewGauge(prometheus.GaugeOpts{Name: prefix + "channels", Help: "Channels that the tier holds.", ConstLabels: labels}),
		routeChanges:    newCounters("route_changes_total", "Changes of a channel's upstream node.", "reason"),
		probes:          newCounters("route_trials_total", "Second subscriptions that tested another upstream node.", "reason"),
		duplicateBytes:  newCounter("duplicate_bytes_total", "Payload bytes that were already held on arrival."),
		fetches:         newCounter("fetches_total", "Requests for a part that was overdue."),
		deniedFetches:   newCounter("denied_fetches_total", "Video fetches that the link had no capacity to answer."),
		skippedEntries:  newCounter("skipped_entries_total", "Index entries that were skipped because no node supplied them in time."),
		shedRenditions:  newCounter("shed_renditions_total", "Times that a demanded rendition was shed from a congested link."),
		moves:           newCounter("moves_total", "Completed changes of a channel's placement."),
		invalid:         newCounter("invalid_total", "Messages and parts that could not be processed."),
		receivedChunks:  newCounter("received_chunk_messages_total", "Messages with chunks. Each costs this tier one wake-up, and an edge one write for each viewer."),
		rebuiltParts:    newCounter("rebuilt_parts_total", "Parts whose frames arrived in chunks, and not a second time."),
		mismatchedParts: newCounter("mismatched_parts_total", "Parts that were fetched because their chunks did not give the saved bytes."),
		rebuildSeconds:  newCounter("rebuild_seconds_total", "Processing time of rebuilding parts from chunks."),
		invalidLog:      rate.Sometimes{Interval: 10 * time.Second},
	}
	register(m.streams)
	m.audioAge, m.videoAge = newHistograms("age_seconds", "Time from the capture of a live part's end until it is here and saved.")
	m.audioChunkAge, m.videoChunkAge = newHistograms("chunk_age_seconds", "Time from the capture of a chunk's first frame until an edge releases it.")
	m.audioLinkDelay, m.videoLinkDelay = newHistograms("link_delay_seconds", "Time that a live part or a chunk took from the upstream node.")
	sent := newCounters("sent_bytes_total", "Bytes sent downstream.", "type")
	received := newCounters("received_bytes_total", "Bytes received from upstream.", "type")
	for itemType, name := range itemTypeNames {
		m.sentBytes[itemType], m.receivedBytes[itemType] = sent.WithLabelValues(name), received.WithLabelValues(name)
	}
	stageSeconds := newCounters("stage_seconds_total", "Processing time of each stage.", "stage")
	for stage := range plan.Stage(plan.StageCount) {
		m.stageSeconds[stage] = stageSeconds.WithLabelValues(stage.String())
	}
	return m, err
}

func (m *metrics) observeAge(track media.Track, age time.Duration) {
	selectObserver(track, m.audioAge, m.videoAge).Observe(age.Seconds())
}

func (m *metrics) observeLinkDelay(track media.Track, delay time.Duration) {
	// An error of cluster time can make delay negative, and a sum that falls reads as a restart.
	selectObserver(track, m.audioLinkDelay, m.videoLinkDelay).Observe(max(delay, 0).Seconds())
}

func selectObserver(track media.Track, audio, video prometheus.Observer) prometheus.Observer {
	if track.IsVideo() {
		return video
	}
	return audio
}
