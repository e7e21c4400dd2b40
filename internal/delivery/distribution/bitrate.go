package distribution

import (
	"time"

	"github.com/sobel-market/livedge/internal/media"
)

// bitratePartCount is the number of parts over which a track's rate is
// averaged. They span the longest usual keyframe interval, 4 s.
const bitratePartCount = 20

// bitrateMeter measures the rate of each track of a stream. It keeps its own
// compact history, because walking a stream's rows misses the CPU cache at each one.
type bitrateMeter struct {
	parts [bitratePartCount]meteredPart
	// bitrates has each track's last measured rate, or else the declared one.
	bitrates   [media.TrackCount]int
	isMeasured media.TrackSet
}

type meteredPart struct {
	index    uint64
	duration time.Duration
	sizes    [media.TrackCount]int32
}

// findPart returns the history of index, or nil if that is too old.
func (m *bitrateMeter) findPart(index uint64) *meteredPart {
	part := &m.parts[index%bitratePartCount]
	if index > part.index {
		*part = meteredPart{index: index}
	}
	if index < part.index {
		return nil
	}
	return part
}

// addPart records a payload. An index record counts as audio.
func (m *bitrateMeter) addPart(track media.Track, mediaIndex uint64, size int) {
	if part := m.findPart(mediaIndex); part != nil {
		part.sizes[max(track, media.TrackAudio)] = int32(size)
	}
}

func (m *bitrateMeter) addEntry(entry *media.IndexEntry) {
	for _, config := range entry.Configs {
		if !m.isMeasured.Contains(config.Track) {
			m.bitrates[config.Track] = config.Bitrate
		}
	}
	if part := m.findPart(entry.Index); part != nil && !entry.Hold {
		part.duration = entry.Duration
	}
}

// getBitrates returns each track's rate in bit/s. A track of which less than a
// second has arrived keeps its previous rate.
func (m *bitrateMeter) getBitrates() [media.TrackCount]int {
	for track := range media.Track(media.TrackCount) {
		size, duration := 0, time.Duration(0)
		for position := range m.parts {
			if part := &m.parts[position]; part.sizes[track] > 0 && part.duration > 0 {
				size, duration = size+int(part.sizes[track]), duration+part.duration
			}
		}
		if duration >= time.Second || duration > 0 && m.bitrates[track] == 0 {
			m.bitrates[track], m.isMeasured = int(8*float64(size)/duration.Seconds()), m.isMeasured.With(track)
		}
	}
	return m.bitrates
}
