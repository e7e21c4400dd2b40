package shows

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/node/registry"
	"github.com/sobel-market/livedge/internal/node/replica"
	"github.com/sobel-market/livedge/internal/storage/catalog"
	"github.com/sobel-market/livedge/internal/storage/recording"
	"github.com/sobel-market/livedge/internal/storage/replay"
)

// A restored catalog can be newer than the restored log. Without an archive, the entries in between are lost, and the replay must report that.

// lossCheckTimeout bounds the delay of a request by markLostSegments.
const lossCheckTimeout = 3 * time.Second

// markLostSegments compares the segments from before the last restore with the log, once for each restore.
// An empty showID selects every show. After an error, the next call continues with the segments that are left.
func (c *channel) markLostSegments(ctx context.Context, showID string) (err error) {
	if c.service.archive != nil {
		return nil
	}
	directory := c.service.env.Directory
	clusterID, floor := directory.Members().ClusterID, media.FirstIndex(registry.GetGenerationFloor(directory))
	var jobs []segmentJob
	// keys has the first and the last source entry of each of jobs.
	var keys []media.PartKey
	c.update(func() {
		for _, show := range c.catalog.Shows {
			if showID != "" && show.ID != showID || show.Timeline == nil || show.First >= floor {
				continue
			}
			for index := range show.Timeline.Segments {
				segment := &show.Timeline.Segments[index]
				if sources := segment.Sources; segment.CheckedClusterID != clusterID && len(sources) > 0 && sources[0].First < floor && !c.hasExpired(segment) {
					var last uint64
					for _, span := range sources {
						if span.First < floor {
							last = span.Next - 1
						}
					}
					jobs = append(jobs, segmentJob{showID: show.ID, plan: show.PlanSegment(show.Timeline.FirstNumber + index)})
					keys = append(keys, media.PartKey{Channel: c.key.ID, Index: sources[0].First}, media.PartKey{Channel: c.key.ID, Index: last})
				}
			}
		}
	})
	ctx, cancel := context.WithTimeout(ctx, lossCheckTimeout)
	defer cancel()
	slots := c.readSlots(ctx, keys)
	for position, job := range jobs {
		err = cmp.Or(err, c.markLostSegment(ctx, job, floor, slots[2*position], slots[2*position+1]))
	}
	return err
}

// markLostSegment sets the gaps of job's segment. first and last are its outer source entries before the index floor.
func (c *channel) markLostSegment(ctx context.Context, job segmentJob, floor uint64, first, last replay.Slot) error {
	for _, slot := range []replay.Slot{first, last} {
		if slot.Err != nil && !errors.Is(slot.Err, replica.ErrAbsent) {
			return slot.Err
		}
	}
	var gaps []recording.Gap
	isLost := first.Payload == nil && last.Payload == nil && !slices.ContainsFunc(job.plan.Sources, func(span catalog.Span) bool { return span.First >= floor })
	if isLost {
		gaps = replay.ListExpiredGaps(job.plan)
	} else if first.Payload == nil || last.Payload == nil {
		input, err := replay.LoadAll(ctx, c.readSlots, c.key.ID, job.plan)
		if err != nil {
			return err
		}
		for _, rendition := range job.plan.ListRenditions() {
			if _, err := c.buildStream(ctx, input, nil, rendition, &gaps); err != nil {
				return err
			}
		}
	}
	c.update(func() {
		if show := c.catalog.FindShow(job.showID); show != nil && show.Timeline != nil {
			if segment := show.Timeline.FindSegment(job.plan.Number); segment != nil {
				if gaps != nil || segment.IsLost || segment.ArchivedRevision == 0 {
					segment.Gaps = gaps
				}
				segment.CheckedClusterID, segment.IsLost = c.service.env.Directory.Members().ClusterID, isLost
			}
		}
	})
	return nil
}
