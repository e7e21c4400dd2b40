package distribution

import (
	"time"

	"github.com/sobel-market/livedge/internal/control/plan"
	"github.com/sobel-market/livedge/internal/delivery/stage"
	"github.com/sobel-market/livedge/internal/media"
)

// meter measures a stream for the placement controller and the metrics.
type meter struct {
	stream *stream
	measurements
	bitrates bitrateMeter
}

// measurements are a stream's figures since the last report. Ages start at the
// capture of a part's end.
type measurements struct {
	stageTimes                              stage.Times
	receivedBytes, duplicateBytes           int64
	uplink, savedAge, readyAge, playlistAge plan.Delay
	// chunkAge starts at the capture of a chunk's first frame.
	chunkAge    plan.Delay
	rebuildTime time.Duration
}

func (m *meter) getAge(entry *media.IndexEntry) time.Duration {
	return m.stream.now.Sub(entry.CaptureTime) - entry.Duration
}

func (m *meter) measureArrival(received *item, isFromPrimary bool) {
	m.receivedBytes += int64(received.size)
	endsChunks := received.itemType == itemChunk && !received.has(flagContinued)
	if endsChunks {
		m.stream.hub.metrics.receivedChunks.Inc()
	}
	if isFromPrimary && (endsChunks || received.isPart() && !received.has(flagBackfill)) {
		m.stream.hub.metrics.observeLinkDelay(received.track, received.delay)
	}
}

// measureChunk records the release of a chunk to the Sink.
func (m *meter) measureChunk(chunk *media.Chunk) {
	age, metrics := max(m.stream.now.Sub(chunk.CaptureTime), 0), m.stream.hub.metrics
	m.chunkAge.Observe(age)
	selectObserver(chunk.Track, metrics.audioChunkAge, metrics.videoChunkAge).Observe(age.Seconds())
}

func (m *meter) measureDuplicate(size int) {
	m.stream.hub.metrics.duplicateBytes.Add(float64(size))
	if m.stream.placement.moveIndex != 0 {
		m.duplicateBytes += int64(size)
	}
}

func (m *meter) measureRelease(r *row) {
	s := m.stream
	m.bitrates.addEntry(r.entry)
	if r.slots[media.TrackIndex].isBackfill || r.entry.Hold {
		return
	}
	age := m.getAge(r.entry)
	m.uplink.Observe(r.entry.CutDelay)
	m.savedAge.Observe(age - r.noticeDelay)
	if s.need.playlists != 0 {
		m.playlistAge.Observe(age)
	}
	s.hub.metrics.observeAge(media.TrackIndex, age)
	if s.need.demanded&s.window.renditions&^r.shed == 0 {
		m.readyAge.Observe(age)
	}
	for track := range s.need.demanded.All() {
		if r.isSaved(track) {
			m.measureReady(r, track)
		}
	}
}

// measureReady records that a video part and its entry are both saved here.
func (m *meter) measureReady(r *row, track media.Track) {
	s := m.stream
	if s.hub.Tier != TierReplica && s.need.demanded.Contains(track) && !r.slots[track].isBackfill && !r.slots[media.TrackIndex].isBackfill {
		age := m.getAge(r.entry)
		m.readyAge.Observe(age)
		s.hub.metrics.observeAge(track, age)
	}
}

// AddToReport adds the measurements of a relay or edge hub to report, and resets them.
func (h *Hub) AddToReport(report *plan.Report) {
	for _, s := range h.listStreams() {
		s.mutex.Lock()
		if last := s.window.manifest.Last(); !s.isRemoved && last != nil && !last.EndOfShow {
			s.meter.addToReport(report.Channel(s.channel))
		}
		s.meter.measurements = measurements{}
		s.mutex.Unlock()
	}
}

func (m *meter) addToReport(report *plan.ChannelReport) {
	s := m.stream
	report.StageTime, report.Uplink, report.MemoryBytes = m.stageTimes, m.uplink, s.window.heldBytes
	for track, bitrate := range m.bitrates.getBitrates() {
		if media.Track(track) == media.TrackAudio || s.window.renditions.Contains(media.Track(track)) {
			report.Bitrates[track] = bitrate
		}
	}
	for stageIndex, duration := range m.stageTimes {
		s.hub.metrics.stageSeconds[stageIndex].Add(duration.Seconds())
	}
	s.hub.metrics.rebuildSeconds.Add(m.rebuildTime.Seconds())
	if s.hub.Tier == TierRelay {
		report.SavedAge, report.RelayAge = m.savedAge, m.readyAge
		return
	}
	report.ReadyAge, report.PlaylistAge, report.ChunkAge = m.readyAge, m.playlistAge, m.chunkAge
	if s.route.isFedByRelay() {
		report.Upstream, report.Active, report.Moving = s.route.primary.name, s.placement.active, s.placement.moveIndex != 0
		report.BackhaulBytes, report.MoveBytes = m.receivedBytes, m.duplicateBytes
	}
}
