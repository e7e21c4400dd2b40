package shows

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	archivedBytes, failures, expiredSegments, archiveReads, replayBuilds, thumbnails prometheus.Counter
}

func newMetrics(s *Service) *metrics {
	factory := promauto.With(s.env.Metrics)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "livedge_archive_lag_seconds", Help: "Age of the oldest media that the archive lacks, by this node's last checkpoints. It is 0 without an archive.",
	}, s.measureLag)
	return &metrics{
		archivedBytes:   newCounter("livedge_archive_written_bytes_total", "Bytes written to the archive."),
		failures:        newCounter("livedge_archive_failures_total", "Attempts to archive a channel's media that have failed."),
		expiredSegments: newCounter("livedge_archive_expired_segments_total", "Segments that were archived with a gap because their media had expired."),
		archiveReads:    newCounter("livedge_archive_reads_total", "Files read from the archive."),
		thumbnails:      newCounter("livedge_thumbnails_total", "Thumbnails that the node has made."),
		replayBuilds:    newCounter("livedge_replay_builds_total", "Files of a replay that were built from saved parts."),
	}
}

func (s *Service) measureLag() float64 {
	var lag time.Duration
	for _, c := range s.listChannels() {
		if hold := c.hold.Load(); hold != nil && s.archive != nil && hold.from.IsZero() {
			lag = max(lag, time.Since(hold.since))
		} else if hold != nil && s.archive != nil {
			lag = max(lag, s.now().Sub(hold.from))
		}
	}
	return lag.Seconds()
}
