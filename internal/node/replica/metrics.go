package replica

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/sobel-market/livedge/internal/media"
)

var (
	streamsMetric = prometheus.NewDesc("livedge_replica_streams",
		"Streams in which this node has a replica index, by state: healthy, missing_copy, repairing, catching_up or no_quorum.", []string{"state"}, nil)
	originsMetric   = prometheus.NewDesc("livedge_replica_origins", "Channels of which this node is the origin.", nil, nil)
	unsavedMetric   = prometheus.NewDesc("livedge_replica_unsaved_parts", "Parts held here that are not known to be saved.", nil, nil)
	shedMetric      = prometheus.NewDesc("livedge_replica_shed_renditions", "Top renditions that this node's hosts withhold because it lacks CPU time.", nil, nil)
	transferMetric  = prometheus.NewDesc("livedge_replica_transfer_rate", "Parts a second that this node permits for backlog.", nil, nil)
	repairMetric    = prometheus.NewDesc("livedge_replica_repair_rate", "Bytes a second that this node permits for repair, with 8 KiB added for each part.", nil, nil)
	streamingMetric = prometheus.NewDesc("livedge_replica_streaming_share", "Share of the channels whose chunks this node has the CPU time and the disk for.", nil, nil)
	usedMetric      = prometheus.NewDesc("livedge_store_used_bytes", "Size of the part log.", nil, nil)
	capacityMetric  = prometheus.NewDesc("livedge_store_capacity_bytes", "Size to which the part log may grow.", nil, nil)
	fullMetric      = prometheus.NewDesc("livedge_store_full", "1 while the part log refuses video for lack of space.", nil, nil)
	lagMetric       = prometheus.NewDesc("livedge_store_lag_seconds", "Age of the oldest write that is not flushed.", []string{"log"}, nil)
)

// metrics is the service's prometheus.Collector.
type metrics struct {
	service    *Service
	collectors []prometheus.Collector
	// countDeletedRepairs is the argument of SetDeletedRepairCount, or nil.
	countDeletedRepairs atomic.Pointer[func() int]

	flushSeconds                       *prometheus.HistogramVec
	entrySaveSeconds, mediaSaveSeconds prometheus.Observer
	chunkAgeSeconds                    prometheus.Observer
	rebuiltParts, droppedEvents        prometheus.Counter
	originChanges, generations         prometheus.Counter
	replacements, backgroundBytes      prometheus.Counter
	refusedParts, refusedWrites        prometheus.Counter
	damagedParts, invalidMessages      prometheus.Counter
}

func newMetrics(service *Service) *metrics {
	m := &metrics{service: service}
	addCounter := func(name, help string) prometheus.Counter {
		counter := prometheus.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
		m.collectors = append(m.collectors, counter)
		return counter
	}
	addHistogram := func(name, help string, firstBucket float64) *prometheus.HistogramVec {
		options := prometheus.HistogramOpts{Name: name, Help: help, Buckets: prometheus.ExponentialBuckets(firstBucket, 2, 13)}
		histogram := prometheus.NewHistogramVec(options, []string{"log"})
		m.collectors = append(m.collectors, histogram)
		return histogram
	}
	m.flushSeconds = addHistogram("livedge_store_flush_seconds", "Duration of one group commit.", 0.0005)
	saveSeconds := addHistogram("livedge_replica_save_seconds", "Time from the creation of a part's entry until the origin acknowledges the part.", 0.005)
	m.entrySaveSeconds, m.mediaSaveSeconds = saveSeconds.WithLabelValues("index"), saveSeconds.WithLabelValues("media")
	chunkAge := prometheus.NewHistogram(prometheus.HistogramOpts{
		Name: "livedge_replica_chunk_age_seconds", Help: "Time from the capture of a video chunk until this node passes it to its relays.", Buckets: prometheus.ExponentialBuckets(0.02, 1.25, 20),
	})
	m.chunkAgeSeconds, m.collectors = chunkAge, append(m.collectors, chunkAge)
	m.rebuiltParts = addCounter("livedge_replica_rebuilt_parts_total", "Parts that this follower rebuilt from chunks.")
	m.droppedEvents = addCounter("livedge_replica_dropped_events_total", "Chunks, parts and notices that this node did not pass to its relays, because too many were queued.")
	m.originChanges = addCounter("livedge_replica_origin_starts_total", "Times that this node became a channel's origin.")
	m.generations = addCounter("livedge_replica_generations_total", "New generations that this node started.")
	m.replacements = addCounter("livedge_replica_replacements_total", "Replica replacements that this node proposed.")
	m.backgroundBytes = addCounter("livedge_replica_background_bytes_total", "Bytes read from the part log for backlog and repair.")
	m.refusedParts = addCounter("livedge_replica_refused_parts_total", "Parts that the origin had no room for.")
	m.refusedWrites = addCounter("livedge_store_refused_writes_total", "Parts that the disk was too full or too slow for.")
	m.damagedParts = addCounter("livedge_store_damaged_parts_total", "Stored parts that could not be read back.")
	m.invalidMessages = addCounter("livedge_replica_invalid_messages_total", "Replication messages that could not be decoded.")
	return m
}

func (m *metrics) observeFlush(log string, duration time.Duration) {
	m.flushSeconds.WithLabelValues(log).Observe(duration.Seconds())
}

func (m *metrics) observeChunk(chunk *media.Chunk, now time.Time) {
	if chunk.Track.IsVideo() {
		m.chunkAgeSeconds.Observe(now.Sub(chunk.CaptureTime).Seconds())
	}
}

func (m *metrics) observeSave(track media.Track, duration time.Duration) {
	if track == media.TrackIndex {
		m.entrySaveSeconds.Observe(duration.Seconds())
	} else {
		m.mediaSaveSeconds.Observe(duration.Seconds())
	}
}

// Describe implements prometheus.Collector.
func (m *metrics) Describe(descriptions chan<- *prometheus.Desc) {
	for _, collector := range m.collectors {
		collector.Describe(descriptions)
	}
	for _, description := range []*prometheus.Desc{streamsMetric, originsMetric, unsavedMetric, shedMetric, transferMetric, repairMetric, streamingMetric, usedMetric, capacityMetric, fullMetric, lagMetric} {
		descriptions <- description
	}
}

// Collect implements prometheus.Collector.
func (m *metrics) Collect(samples chan<- prometheus.Metric) {
	for _, collector := range m.collectors {
		collector.Collect(samples)
	}
	m.service.lock()
	counts, originCount := m.service.countStreams(), len(m.service.listOrigins())
	shedRenditions, transferRate, repairRate := m.service.machine.MeasureShedRenditions(), m.service.machine.GetTransferRate(), m.service.machine.GetRepairRate()
	streamingShare := m.service.machine.GetStreamingShare()
	m.service.unlock()
	if countChannels := m.countDeletedRepairs.Load(); countChannels != nil {
		counts.repairing += (*countChannels)()
	}
	addGauge := func(description *prometheus.Desc, value float64, labels ...string) {
		samples <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, value, labels...)
	}
	addGauge(streamsMetric, float64(counts.healthy), "healthy")
	addGauge(streamsMetric, float64(counts.missingCopy), "missing_copy")
	addGauge(streamsMetric, float64(counts.repairing), "repairing")
	addGauge(streamsMetric, float64(counts.catchingUp), "catching_up")
	addGauge(streamsMetric, float64(counts.noQuorum), "no_quorum")
	addGauge(originsMetric, float64(originCount))
	addGauge(shedMetric, shedRenditions)
	addGauge(transferMetric, transferRate)
	addGauge(repairMetric, repairRate)
	addGauge(streamingMetric, streamingShare)
	addGauge(unsavedMetric, float64(counts.pendingSlots))

	health, isFull := m.service.store.GetHealth(), 0.0
	if health.Full {
		isFull = 1
	}
	addGauge(usedMetric, float64(health.UsedBytes))
	addGauge(capacityMetric, float64(health.CapacityBytes))
	addGauge(fullMetric, isFull)
	addGauge(lagMetric, health.IndexLag.Seconds(), "index")
	addGauge(lagMetric, health.MediaLag.Seconds(), "media")
}
