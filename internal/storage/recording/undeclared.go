package recording

import (
	"context"
	"errors"
	"slices"

	"github.com/sobel-market/livedge/internal/ingest/timeline"
	"github.com/sobel-market/livedge/internal/media"
)

// declareLateTracks adds each exported track that started in a backlog to the hold entries that have a part of it.
func (e *Export) declareLateTracks(ctx context.Context, records []*media.IndexRecord) error {
	for _, track := range slices.Compact([]media.Track{e.selection.Rendition, media.TrackAudio}) {
		holds := slices.DeleteFunc(slices.Clone(records), func(record *media.IndexRecord) bool {
			isAfterRange := !e.selection.To.IsZero() && record.Entry.CaptureTime.After(e.selection.To)
			return isAfterRange || !timeline.ListUndeclaredTracks(&record.Entry).Contains(track)
		})
		for len(holds) > 0 {
			count, err := e.declareTrack(ctx, records, holds, track)
			if err != nil && !errors.Is(err, errRemoved) {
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
		frames, err := media.DecodeFrames(nil, parts[0])
		if err != nil {
			return count, err
		}
		if stated := (media.TrackConfig{Track: track, Data: timeline.ReadUndeclaredConfig(track, frames)}); stated.Data != nil && timeline.ValidateConfig(stated) == nil {
			config, e.configsByVersion[stated.Version()] = stated, stated
		}
		if len(frames) > 0 && config.Data == nil && track.IsVideo() {
			config.Data = e.findResentConfig(records, &holds[count-1].Entry, track)
		}
		if len(frames) > 0 && config.Data != nil {
			if err := timeline.DeclareTrack(holds[count-1], config); err != nil {
				return count, err
			}
		}
	}
	return count, nil
}

// findResentConfig returns the configuration of track in the entry of another generation that is nearest to hold, or nil.
// The keyframe for the pictures of hold can be in that generation alone, because a backlog is not saved in order.
func (e *Export) findResentConfig(records []*media.IndexRecord, hold *media.IndexEntry, track media.Track) (data []byte) {
	minDistance := keyframeSearchWindow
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
