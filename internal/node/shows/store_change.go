package shows

import (
	"hash/crc32"
	"slices"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/storage/catalog"
	"github.com/sobel-market/livedge/internal/storage/recording"
	"github.com/sobel-market/livedge/internal/storage/replay"
)

// The archive's URL can change while a show is open. A segment that was written under another URL is compared with the store again.

// getStoreID returns the catalog.Segment.StoreID of this node's uploads.
func (s *Service) getStoreID() uint32 { return crc32.ChecksumIEEE([]byte(s.env.Config.Archive)) }

// isInOtherStore reports whether segment was last archived under another URL.
func (s *Service) isInOtherStore(segment *catalog.Segment) bool {
	return segment.ArchivedRevision > 0 && segment.StoreID != 0 && segment.StoreID != s.getStoreID()
}

// listOtherStoreJobs returns jobs for the newest segments of another store, which a copy is likeliest to lack. The mutex must be held.
func (c *channel) listOtherStoreJobs() (jobs []segmentJob) {
	for _, show := range slices.Backward(c.catalog.Shows) {
		if show.Timeline == nil {
			continue
		}
		for index := len(show.Timeline.Segments) - 1; index >= 0 && len(jobs) < maxSegmentsPerUpload; index-- {
			if segment := &show.Timeline.Segments[index]; segment.IsArchived() && c.service.isInOtherStore(segment) {
				jobs = append(jobs, segmentJob{showID: show.ID, plan: show.PlanSegment(show.Timeline.FirstNumber + index)})
			}
		}
	}
	return jobs
}

// isOnlyInOtherStore reports whether this store lacks a file of the segment, and the log can no longer supply the media that the other store has.
func (c *channel) isOnlyInOtherStore(planned *replacement) bool {
	plan := planned.plan
	isAbsent := func(name string) bool {
		return planned.versions[formatArchiveName(c.key.ID, planned.showID, name)] == ""
	}
	lacksStream := slices.ContainsFunc(plan.ListRenditions(), func(rendition media.Track) bool { return isAbsent(replay.FormatSegmentName(rendition, plan.Number)) })
	return plan.IsArchived() && c.service.isInOtherStore(&plan.Segment) && (lacksStream || isAbsent(replay.FormatSourceName(plan.Number))) &&
		slices.ContainsFunc(planned.gaps, func(gap recording.Gap) bool { return gap.Cause == replay.CauseExpired })
}
