package legacy

import (
	"context"
	"errors"
	"slices"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/media/bitstream"
	"github.com/sobel-market/livedge/internal/protocol/fmp4"
	"github.com/sobel-market/livedge/internal/storage/recording/source"
)

// A backlog can have a track that its host lacked when it fell silent. A hold entry therefore has a slot for every
// track. The part of a track that it does not declare states its own format: in ADTS headers, or in its keyframes.

// declareLateTracks adds each exported track that started in a backlog to the hold entries that have a part of it.
func (e *Export) declareLateTracks(ctx context.Context, records []*media.IndexRecord) error {
	for _, track := range slices.Compact([]media.Track{e.selection.Rendition, media.TrackAudio}) {
		holds := slices.DeleteFunc(slices.Clone(records), func(record *media.IndexRecord) bool {
			isAfterRange := !e.selection.To.IsZero() && record.Entry.CaptureTime.After(e.selection.To)
			_, isDeclared := record.Entry.FindTrack(track)
			return isAfterRange || !record.Entry.Hold || isDeclared
		})
		for len(holds) > 0 {
			count, err := e.declareTrack(ctx, records, holds, track)
			if err != nil && !errors.Is(err, source.ErrRemoved) {
				return err
			}
			holds = holds[count:]
		}
	}
	return nil
}

// declareTrack is declareLateTracks for one track. count includes the hold entry whose read has failed.
func (e *Export) declareTrack(ctx context.Context, records, holds []*media.IndexRecord, track media.Track) (count int, _ error) {
	config := media.TrackConfig{Track: track}
	var probes []*media.IndexRecord
	for _, hold := range holds {
		probes = append(probes, &media.IndexRecord{Entry: media.IndexEntry{Index: hold.Entry.Index, Tracks: []media.TrackEntry{{Track: track}}}})
	}
	reader := &Export{store: e.store, selection: e.selection, configs: []media.TrackConfig{config}}
	for parts, err := range reader.readParts(ctx, probes) {
		if count++; err != nil {
			return count, err
		}
		frames, err := media.DecodeFrames(nil, parts[0].Payload)
		if err != nil {
			return count, err
		}
		stated := media.TrackConfig{Track: track, Data: readUndeclaredConfig(track, frames)}
		if _, err := fmp4.EncodeInit(stated); stated.Data != nil && err == nil {
			config, e.configsByVersion[stated.Version()] = stated, stated
		}
		if len(frames) > 0 && config.Data == nil && track.IsVideo() {
			config.Data = e.findResentConfig(records, &holds[count-1].Entry, track)
		}
		if len(frames) > 0 && config.Data != nil {
			description, err := fmp4.Describe(config)
			if err != nil {
				return count, err
			}
			insertTrack(holds[count-1], config, description.Timescale)
		}
	}
	return count, nil
}

// findResentConfig returns the configuration of track in the entry of another generation that is nearest to hold, or nil.
// The keyframe for the pictures of hold can be in that generation alone, because a backlog is not saved in order.
func (e *Export) findResentConfig(records []*media.IndexRecord, hold *media.IndexEntry, track media.Track) (data []byte) {
	minDistance := source.KeyframeSearchWindow
	for _, record := range records {
		distance := record.Entry.CaptureTime.Sub(hold.CaptureTime).Abs()
		if distance >= minDistance || media.GenerationOf(record.Entry.Index) == media.GenerationOf(hold.Index) {
			continue
		}
		if declared, found := record.Entry.FindTrack(track); found && e.configsByVersion[declared.InitVersion].Data != nil {
			data, minDistance = e.configsByVersion[declared.InitVersion].Data, distance
		}
	}
	return data
}

// readUndeclaredConfig returns the configuration that the frames of an undeclared track state, or nil.
func readUndeclaredConfig(track media.Track, frames []media.Frame) []byte {
	for _, frame := range frames {
		if !track.IsVideo() {
			return bitstream.ReadADTSConfig(frame.Data)
		} else if frame.Keyframe {
			return bitstream.ReadInBandConfig(frame.Data)
		}
	}
	return nil
}
