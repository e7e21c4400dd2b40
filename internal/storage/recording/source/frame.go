package source

import (
	"time"

	"github.com/sobel-market/livedge/internal/media"
)

// Frame is one of the publisher's frames, as an export reads it.
type Frame struct {
	media.SourceFrame
	*Run
	// FollowsLoss is true if the track's previous frame in the session is not saved.
	FollowsLoss bool
	// Interval is the decode time since the previous frame, or 0 if that is unknown.
	Interval time.Duration
	// Duplicates has the runs since the previous frame whose frames all came from other runs.
	Duplicates []*Run
	// IsMissing marks the last frame of a track in a session, if it is named and not saved. It has only its times.
	IsMissing bool
}

// Run is what the frames of one part, or of one run of a backlog record, have in common.
type Run struct {
	Session uint64
	// Config has no Data if the entry that states it has expired.
	Config media.TrackConfig
	// Entry names the frames, and Part holds them.
	Entry     *media.IndexEntry
	Part      Part
	IsBacklog bool
	// IsLegacy is true if an earlier release has stored the frames. They then have no discontinuity number.
	IsLegacy bool
}

// GetCaptureOffset returns the capture time of f minus its decode time and the start of its session.
func (f *Frame) GetCaptureOffset() time.Duration {
	return f.CaptureTime.Sub(media.GetSessionStart(f.Session)) - f.DecodeTime
}
