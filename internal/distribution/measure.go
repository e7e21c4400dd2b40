package distribution

import (
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/plan"
	"github.com/sobel-market/livedge/internal/stage"
)

// measurements are a stream's figures since the last report. Ages start at the
// capture of a part's end.
type measurements struct {
	stageTimes                              stage.Times
	receivedBytes, duplicateBytes           int64
	uplink, savedAge, readyAge, playlistAge plan.Delay
}

func (s *stream) getAge(entry *media.IndexEntry) time.Duration {
	return s.hub.Network.Now().Sub(entry.CaptureTime) - entry.Duration
}

func (s *stream) measureArrival(received *item, size int) {
	if s.receivedBytes += int64(size); s.isFedByRelay() {
		s.hub.backhaulBytes.Add(int64(size))
	}
	s.hub.metrics.receivedBytes[received.itemType].Add(float64(size))
}

func (s *stream) measureDuplicate(size int) {
	s.hub.metrics.duplicateBytes.Add(float64(size))
	if s.moveIndex != 0 {
		s.duplicateBytes += int64(size)
	}
}

func (s *stream) measurePart(r *row, received *item, size int) {
	current := r.slots[received.Track]
	current.size = size
	s.meter.addPart(received.Track, toMediaIndex(r.index), size)
	s.addHeldBytes(r, size)
	if s.hub.Tier == TierRelay && received.Track == media.TrackIndex && !current.isBackfill {
		entry := current.part.Entry()
		smooth(&s.transit, s.getAge(entry)-entry.CutDelay)
	}
}

func (s *stream) addHeldBytes(r *row, size int) {
	r.heldBytes += int64(size)
	s.heldBytes += int64(size)
}

// measureNotice records when a replica sent the first notice of an index record.
func (s *stream) measureNotice(r *row, received *item) {
	if s.hub.Tier == TierRelay && received.Track == media.TrackIndex {
		r.noticeDelay = received.getDelay(s.hub.Network.Now())
	}
}

func (s *stream) measureRelease(r *row) {
	s.meter.addEntry(r.entry)
	if s.hub.Tier == TierReplica || r.slots[media.TrackIndex].isBackfill || r.entry.Hold {
		return
	}
	age := s.getAge(r.entry)
	s.uplink.Observe(r.entry.CutDelay)
	if s.isFedByRelay() {
		s.observeTransit(age - r.entry.CutDelay)
	}
	s.savedAge.Observe(age - r.noticeDelay)
	if s.playlists != 0 {
		s.playlistAge.Observe(age)
	}
	s.hub.metrics.observeAge(media.TrackIndex, age)
	if s.demanded&s.renditions&^r.shed == 0 {
		s.readyAge.Observe(age)
	}
	for track := range s.demanded.All() {
		if r.isSaved(track) {
			s.measureReady(r, track)
		}
	}
}

// measureReady records that a video part and its entry are both saved here.
func (s *stream) measureReady(r *row, track media.Track) {
	if s.hub.Tier != TierReplica && s.demanded.Contains(track) && !r.slots[track].isBackfill && !r.slots[media.TrackIndex].isBackfill {
		age := s.getAge(r.entry)
		s.readyAge.Observe(age)
		s.hub.metrics.observeAge(track, age)
	}
}

// AddToReport adds the measurements of a relay or edge hub to report, and resets them.
func (h *Hub) AddToReport(report *plan.Report) {
	for _, s := range h.listStreams() {
		s.mutex.Lock()
		if s.manifest.Last() != nil {
			s.addToReport(report.Channel(s.channel))
		}
		s.measurements = measurements{}
		s.mutex.Unlock()
	}
}

func (s *stream) addToReport(report *plan.ChannelReport) {
	report.StageTime, report.Uplink, report.MemoryBytes = s.stageTimes, s.uplink, s.heldBytes
	for track, bitrate := range s.meter.getBitrates() {
		if media.Track(track) == media.TrackAudio || s.renditions.Contains(media.Track(track)) {
			report.Bitrates[track] = bitrate
		}
	}
	for stageIndex, duration := range s.stageTimes {
		s.hub.metrics.stageSeconds[stageIndex].Add(duration.Seconds())
	}
	if s.hub.Tier == TierRelay {
		report.SavedAge, report.RelayAge = s.savedAge, s.readyAge
		return
	}
	report.ReadyAge, report.PlaylistAge = s.readyAge, s.playlistAge
	if s.isFedByRelay() {
		report.Upstream, report.Active, report.Moving = s.primary.name, s.active, s.moveIndex != 0
		report.BackhaulBytes, report.MoveBytes = s.receivedBytes, s.duplicateBytes
	}
}
