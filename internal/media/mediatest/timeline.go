// Package mediatest builds index entries for tests.
package mediatest

import (
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/testbed/synthetic"
)

const (
	partDuration    = 200 * time.Millisecond
	partsPerSegment = 5
	sampleRate      = 48000
)

// Timeline cuts 200 ms entries with audio and two renditions, in generation 1.
// Each segment has five parts and starts with a keyframe.
type Timeline struct {
	// Entries has every entry so far.
	Entries []*media.IndexEntry
	// Configs has the configurations of audio, v0 and v1.
	Configs   []media.TrackConfig
	startTime time.Time
}

// NewTimeline returns a Timeline whose first entry is captured at startTime.
func NewTimeline(startTime time.Time) *Timeline {
	source, err := synthetic.NewSource(synthetic.Options{Channel: "test", VideoBitrates: []int{2_500_000, 500_000}, AudioBitrate: 64_000, StartTime: startTime})
	if err != nil {
		panic(err)
	}
	return &Timeline{Configs: source.Configs(), startTime: startTime}
}

// Next appends an entry and returns it. The caller may change it until the next call.
func (t *Timeline) Next() *media.IndexEntry {
	entry := &media.IndexEntry{Index: media.FirstIndex(1), Segment: media.FirstIndex(1), Duration: partDuration, CutDelay: 100 * time.Millisecond}
	if len(t.Entries) > 0 {
		previous := t.Entries[len(t.Entries)-1]
		entry.Index, entry.Start, entry.DiscontinuitySequence = previous.Index+1, previous.End(), previous.DiscontinuitySequence
		entry.Segment, entry.PartInSegment = previous.Segment, previous.PartInSegment+1
		if entry.PartInSegment == partsPerSegment || previous.EndOfShow {
			entry.Segment, entry.PartInSegment = entry.Segment+1, 0
		}
	}
	entry.CaptureTime = t.startTime.Add(entry.Start)
	if entry.PartInSegment == 0 {
		entry.Configs = t.Configs
	}
	for _, config := range t.Configs {
		timescale := uint32(sampleRate)
		if config.Track.IsVideo() {
			timescale = media.VideoTimescale
		}
		entry.Tracks = append(entry.Tracks, media.TrackEntry{
			Track: config.Track, Timescale: timescale, InitVersion: config.Version(),
			StartTicks: media.DurationToTicks(entry.Start, timescale), DurationTicks: media.DurationToTicks(partDuration, timescale),
			Present: true, Keyframe: !config.Track.IsVideo() || entry.PartInSegment == 0,
		})
	}
	t.Entries = append(t.Entries, entry)
	return entry
}
