// Package recording exports a range of a channel as one fragmented MP4 file, with a manifest of its events, gaps and checksums.
//
// Plan reads the index once. Export.Write then merges each track's parts and backlog records by the session
// and the number of their frames, and puts each frame at the time that its publisher gave it.
package recording

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/storage/recording/legacy"
	"github.com/sobel-market/livedge/internal/storage/recording/mp4file"
	"github.com/sobel-market/livedge/internal/storage/recording/source"
)

// The input and the output of an export.
type (
	Store    = source.Store
	Range    = source.Range
	Manifest = mp4file.Manifest
	Event    = mp4file.Event
	Gap      = mp4file.Gap
	Part     = mp4file.Part
)

// The causes of a Gap.
const (
	CauseHostOutage    = mp4file.CauseHostOutage
	CauseNotSaved      = mp4file.CauseNotSaved
	CauseNoKeyframe    = mp4file.CauseNoKeyframe
	CauseOffAir        = mp4file.CauseOffAir
	CauseInterrupted   = mp4file.CauseInterrupted
	CauseNotTranscoded = mp4file.CauseNotTranscoded
)

// ErrEmpty reports a range without saved media.
var ErrEmpty = source.ErrEmpty

// maxWriteAttempts bounds how often a file starts again because its first entries have expired.
const maxWriteAttempts = 4

// Export is a range whose index has been read.
type Export struct {
	// BacklogDelay is how much longer than media.BacklogReach the range can get late frames.
	BacklogDelay time.Duration

	store     Store
	selection Range
	// configs has the first configuration of each exported track, video first.
	configs     []media.TrackConfig
	offAirSpans []offAirSpan
	// lastIndex is that of the last entry with frames or events of the range.
	lastIndex uint64
	// sections are in the order of the log.
	sections []section
}

// section is the part of a range that one reader exports: summary, or old for sessions that only earlier releases have stored.
type section struct {
	summary *indexSummary
	old     *legacy.Export
}

// Plan reads the index of selection. The export starts at the last keyframe at or before From.
func Plan(ctx context.Context, store Store, selection Range) (*Export, error) {
	whole, err := summarizeIndex(ctx, store, selection)
	if err != nil {
		return nil, err
	}
	export := &Export{BacklogDelay: whole.backlogDelay, store: store, selection: selection, offAirSpans: whole.offAirSpans, lastIndex: whole.lastIndex}
	spans := whole.formats.ListSpans()
	for _, span := range spans {
		if err := export.addSection(ctx, whole, span, len(spans) == 1); err != nil && !errors.Is(err, ErrEmpty) {
			return nil, err
		}
	}
	if len(export.sections) == 0 {
		return nil, fmt.Errorf("%w of channel %s in the range", ErrEmpty, selection.Channel)
	}
	slices.SortStableFunc(export.configs, func(a, b media.TrackConfig) int { return int(b.Track) - int(a.Track) })
	export.configs = slices.CompactFunc(export.configs, func(a, b media.TrackConfig) bool { return a.Track == b.Track })
	// The default rendition also selects a show that has only audio.
	if len(export.configs) == 0 || selection.Rendition != media.TrackVideo0 && export.configs[0].Track != selection.Rendition {
		return nil, fmt.Errorf("%w of rendition %s of channel %s in the range", ErrEmpty, selection.Rendition, selection.Channel)
	}
	return export, nil
}

func (e *Export) addSection(ctx context.Context, summary *indexSummary, span legacy.Span, isWhole bool) (err error) {
	if span.IsLegacy {
		old, err := legacy.Plan(ctx, span.Restrict(e.store), e.selection)
		if err == nil {
			e.sections, e.configs = append(e.sections, section{old: old}), append(e.configs, old.Configs()...)
		}
		return err
	} else if !isWhole {
		if summary, err = summarizeIndex(ctx, span.Restrict(e.store), e.selection); err != nil {
			return err
		}
	}
	var configs []media.TrackConfig
	for _, track := range summary.tracks {
		if err := track.prepare(ctx); err != nil {
			return err
		} else if track.config.Data != nil {
			configs = append(configs, track.config)
		}
	}
	if !summary.hasMedia && !summary.hasEvent && !summary.isInsideOutage() {
		return nil
	}
	e.sections, e.configs = append(e.sections, section{summary: summary}), append(e.configs, configs...)
	return nil
}

// Write writes the file to output, and returns its manifest. Filler replaces frames that are not saved.
// The same saved parts always give the same bytes. Entries that expire before the first
// byte is written are left out of the range, and any later expiry is an error.
func (e *Export) Write(ctx context.Context, output io.Writer) (*Manifest, error) {
	return e.writeWithRetries(ctx, output, false)
}

// WriteFile is Write without the manifest, whose size grows with the range.
func (e *Export) WriteFile(ctx context.Context, output io.Writer) error {
	_, err := e.writeWithRetries(ctx, output, true)
	return err
}

func (e *Export) writeWithRetries(ctx context.Context, output io.Writer, omitsLists bool) (*Manifest, error) {
	for attempt := 1; ; attempt++ {
		file, err := mp4file.NewWriter(output, e.selection.Channel, e.configs)
		if err != nil {
			return nil, err
		}
		file.OmitsLists = omitsLists
		if err = e.writeSections(ctx, file); err == nil {
			return &file.Manifest, nil
		} else if !errors.Is(err, source.ErrRemoved) || file.Manifest.Size > 0 || attempt == maxWriteAttempts {
			return nil, err
		}
		replanned, planErr := Plan(ctx, e.store, e.selection)
		if planErr != nil || replanned.lastIndex < e.lastIndex {
			return nil, err
		}
		e = replanned
	}
}

func (e *Export) writeSections(ctx context.Context, file *mp4file.Writer) (err error) {
	writer := newTimelineWriter(file, e.offAirSpans)
	for _, planned := range e.sections {
		if planned.old != nil {
			err = writer.writeLegacySection(ctx, planned.old)
		} else {
			err = writer.writeSection(ctx, planned.summary)
		}
		if err != nil {
			return err
		}
	}
	file.Manifest.To = writer.getEndTime().UTC()
	return file.Finish()
}
