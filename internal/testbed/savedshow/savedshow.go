// Package savedshow makes the index records and the parts of a synthetic show without faults, faster than real time and without a cluster.
package savedshow

import (
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/testbed/synthetic"
)

// PartDuration is that of every entry.
const PartDuration = 200 * time.Millisecond

// Generator produces the entries of one show in generation 0.
type Generator struct {
	options    synthetic.Options
	source     *synthetic.Source
	nextIndex  uint64
	nextFrames [media.TrackCount]uint64
}

// New returns a Generator. options must have audio, and the default sample rate and frame rate.
func New(options synthetic.Options) (*Generator, error) {
	source, err := synthetic.NewSource(options)
	return &Generator{options: options, source: source}, err
}

func getFrameTicks(track media.Track) (timescale uint32, ticks int64) {
	if track.IsVideo() {
		return media.VideoTimescale, media.VideoTimescale / 30
	}
	return 48000, media.AudioFrameSamples
}

// Next returns the next record and its video parts.
func (g *Generator) Next() (record *media.IndexRecord, parts []media.Part) {
	start, firstFrames := time.Duration(g.nextIndex)*PartDuration, g.nextFrames
	record = &media.IndexRecord{Entry: media.IndexEntry{Index: g.nextIndex, Start: start, Duration: PartDuration, CaptureTime: g.options.StartTime.Add(start)}}
	var payloads [media.TrackCount][]byte
	var decodeTimes [media.TrackCount][]time.Duration
	var keyframes media.TrackSet
	for g.nextIndex++; g.source.NextTime() < start+PartDuration; {
		frame := g.source.Next()
		_, ticks := getFrameTicks(frame.Track)
		if frame.Keyframe && payloads[frame.Track] == nil {
			keyframes = keyframes.With(frame.Track)
		}
		payloads[frame.Track] = media.Frame{DecodeTime: int64(frame.Index) * ticks, Duration: ticks, Keyframe: frame.Keyframe, Data: frame.Data}.AppendTo(payloads[frame.Track])
		decodeTimes[frame.Track], g.nextFrames[frame.Track] = append(decodeTimes[frame.Track], frame.Time.Round(time.Microsecond)), frame.Index+1
	}
	state := media.OriginState{Session: uint64(g.options.StartTime.UnixMicro()), IsMapped: true}
	for _, config := range g.source.Configs() {
		track := config.Track
		timescale, ticks := getFrameTicks(track)
		state.Parts = append(state.Parts, media.PartFrames{Track: track, First: firstFrames[track], DecodeTimes: decodeTimes[track]})
		record.Entry.Tracks = append(record.Entry.Tracks, media.TrackEntry{
			Track: track, Timescale: timescale, StartTicks: int64(firstFrames[track]) * ticks, DurationTicks: int64(len(decodeTimes[track])) * ticks,
			InitVersion: config.Version(), Present: true, Keyframe: keyframes.Contains(track),
		})
		if track.IsVideo() {
			parts = append(parts, media.Part{PartKey: media.PartKey{Channel: g.options.Channel, Track: track, Index: record.Entry.Index}, Payload: payloads[track]})
		}
	}
	if keyframes.Contains(media.TrackVideo0) || record.Entry.Index == 0 {
		record.Entry.Configs = g.source.Configs()
	}
	record.Audio, record.OriginState = payloads[media.TrackAudio], state.Encode()
	return record, parts
}

// GetConfig returns the configuration of track, which the show must have.
func (g *Generator) GetConfig(track media.Track) media.TrackConfig {
	configs := g.source.Configs()
	return configs[slices.IndexFunc(configs, func(config media.TrackConfig) bool { return config.Track == track })]
}
