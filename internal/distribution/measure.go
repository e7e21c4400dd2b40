package distribution

import (
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/plan"
	"github.com/sobel-market/livedge/internal/stage"
)

// bitrateSpan is the length of media over which a track's rate is averaged. It
// is the longest usual keyframe interval.
const bitrateSpan = 4 * time.Second

// measurements are a stream's figures since the last report. Ages start at the
// capture of a part's end.
type measurements struct {
	stageTimes                              stage.Times
	receivedBytes, duplicateBytes           int64
	uplink, savedAge, readyAge, playlistAge plan.Delay
	// bitrates are the last measured or declared rates, computed before row bitratesIndex.
	bitrates      [media.TrackCount]int
	bitratesIndex uint64
	// isMeasured are the tracks whose bitrate is measured.
	isMeasured media.TrackSet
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
	if s.hub.Tier == TierRelay && received.Track == media.TrackIndex && !current.isBackfill {
		entry := current.part.Entry()
		smooth(&s.transit, s.getAge(entry)-entry.CutDelay)
	}
}

// measureNotice records when a replica sent the first notice of an index record.
func (s *stream) measureNotice(r *row, received *item) {
	if s.hub.Tier == TierRelay && received.Track == media.TrackIndex {
		r.noticeDelay = received.getDelay(s.hub.Network.Now())
	}
}

func (s *stream) measureRelease(r *row) {
	for _, config := range r.entry.Configs {
		if !s.isMeasured.Contains(config.Track) {
			s.bitrates[config.Track] = config.Bitrate
		}
	}
	if s.hub.Tier == TierReplica || r.slots[media.TrackIndex].isBackfill || r.entry.Hold {
		return
	}
	age := s.getAge(r.entry)
	s.uplink.Observe(r.entry.CutDelay)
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

// getBitrates returns each track's rate over its recent parts. A track that has
// not arrived keeps its last rate, or the one that the host has declared.
func (s *stream) getBitrates() [media.TrackCount]int {
	last := s.manifest.Last()
	if last == nil || s.bitratesIndex == s.next {
		return s.bitrates
	}
	s.bitratesIndex = s.next
	var sizes [media.TrackCount]int
	var durations [media.TrackCount]time.Duration
	for _, r := range s.rows {
		if r.entry == nil || r.entry.Hold || last.End()-r.entry.Start > bitrateSpan {
			continue
		}
		for track, current := range r.slots {
			if current != nil && current.part != nil {
				sizes[track] += current.size
				durations[track] += r.entry.Duration
			}
		}
	}
	// Audio travels in the index records.
	sizes[media.TrackAudio], durations[media.TrackAudio] = sizes[media.TrackIndex], durations[media.TrackIndex]
	for track := range stage.AllRenditions.With(media.TrackAudio).All() {
		if durations[track] >= time.Second || durations[track] > 0 && s.bitrates[track] == 0 {
			s.bitrates[track] = int(8 * float64(sizes[track]) / durations[track].Seconds())
			s.isMeasured = s.isMeasured.With(track)
		}
	}
	return s.bitrates
}

// AddToReport adds the measurements of a relay or edge hub to report, and resets them.
func (h *Hub) AddToReport(report *plan.Report) {
	for _, s := range h.listStreams() {
		s.mutex.Lock()
		if s.manifest.Last() != nil {
			s.addToReport(report.Channel(s.channel))
		}
		s.measurements = measurements{bitrates: s.bitrates, bitratesIndex: s.bitratesIndex, isMeasured: s.isMeasured}
		s.mutex.Unlock()
	}
}

func (s *stream) addToReport(report *plan.ChannelReport) {
	report.StageTime, report.Uplink = s.stageTimes, s.uplink
	for track, bitrate := range s.getBitrates() {
		if media.Track(track) == media.TrackAudio || s.renditions.Contains(media.Track(track)) {
			report.Bitrates[track] = bitrate
		}
	}
	for stageIndex, duration := range s.stageTimes {
		s.hub.metrics.stageSeconds[stageIndex].Add(duration.Seconds())
	}
	for _, r := range s.rows {
		for _, current := range r.slots {
			if current != nil && current.part != nil {
				report.MemoryBytes += int64(current.part.Size())
			}
		}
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
