package replay

import (
	"github.com/sobel-market/livedge/internal/storage/catalog"
	"github.com/sobel-market/livedge/internal/storage/recording"
)

// ListExpiredGaps returns the gaps of a segment of which no media is left.
func ListExpiredGaps(plan *catalog.SegmentPlan) (gaps []recording.Gap) {
	presentation := plan.Presentation
	for track := range plan.Tracks.All() {
		gaps = append(gaps, recording.Gap{
			Track: track, From: presentation.Time, To: presentation.Time.Add(presentation.End - presentation.Start),
			Offset: (presentation.Start - plan.Origin).Seconds(), Cause: CauseExpired,
		})
	}
	return gaps
}
