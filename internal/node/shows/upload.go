package shows

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"path"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/node/webhook"
	"github.com/sobel-market/livedge/internal/storage/archive"
	"github.com/sobel-market/livedge/internal/storage/catalog"
	"github.com/sobel-market/livedge/internal/storage/recording"
	"github.com/sobel-market/livedge/internal/storage/replay"
)

const (
	// maxSegmentsPerUpload limits a channel's catch-up to about 30 times real time.
	maxSegmentsPerUpload = 15
	// storeTimeout bounds one request to the archive.
	storeTimeout = 30 * time.Second
	// recheckInterval separates the searches for parts that were named and not saved.
	recheckInterval = 10 * time.Second
	// The playlists of a running show are written every minPublishInterval, and less often as they grow.
	minPublishInterval, maxPublishInterval = 10 * time.Second, 30 * time.Second
	// An ended show is complete once it has had no new frame for quietDuration, or for maxPartWait while named parts are not saved.
	quietDuration = 5 * time.Second
	maxPartWait   = 40 * time.Second
	// notificationLifetime is how long after its last frame a show's webhook is retried, every notificationInterval.
	notificationLifetime = 24 * time.Hour
	notificationInterval = 15 * time.Second

	// NotificationType is that of the webhook for a complete show.
	NotificationType = "show.archived"
)

// uploader is the state of channel.upload, which has one goroutine at a time.
type uploader struct {
	retryAt, recheckedAt, publishedAt, notifyAt time.Time
	// recheckedCount is the number of segments that the next search for parts leaves out.
	recheckedCount int
	// hasUnpublished is true if the archive's playlists may lack a segment that it has.
	hasUnpublished bool
	// published is nil unless the last publication has succeeded, and was of a running show.
	published *storedPublication
}

// fileVersions has the version that a write expects of each file, by its name in the archive. Any other file must be absent.
// A version is always read before the content that replaces it is planned, so a delayed write never replaces a newer file.
type fileVersions map[string]archive.Version

type segmentJob struct {
	showID string
	plan   *catalog.SegmentPlan
	// mayExist is true if only the files of another show may have the slots of the segment.
	mayExist bool
}

func formatArchiveName(channel, showID, name string) string { return path.Join(channel, showID, name) }

// upload brings the archive up to date with the catalog, and reports complete shows.
func (c *channel) upload(ctx context.Context) {
	s := c.service
	if time.Now().Before(c.uploader.retryAt) {
		return
	}
	err := s.uploads.run(ctx, func() (err error) {
		if err := c.recoverAfterRestore(ctx); err != nil {
			return err
		}
		for _, job := range c.listSegmentJobs() {
			jobErr := c.archiveSegment(ctx, job)
			// A segment whose parts cannot be read does not keep the later ones waiting.
			if err = errors.Join(err, jobErr); errors.Is(jobErr, errStore) || errors.Is(jobErr, errSplit) {
				return err
			}
		}
		return errors.Join(err, c.publishShows(ctx), c.verifyShows(ctx))
	})
	if err != nil && ctx.Err() == nil {
		s.metrics.failures.Inc()
		s.warnings.Do(func() { s.env.Logger.Warn("cannot archive a show", "channel", c.key.ID, "error", err) })
		c.uploader.retryAt = time.Now().Add(retryInterval)
	} else {
		c.update(func() { c.ownProgressAt = time.Time{} })
	}
	c.notify(ctx)
}

func (c *channel) listSegmentJobs() (jobs []segmentJob) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	rechecks := time.Since(c.uploader.recheckedAt) > recheckInterval
	if rechecks {
		c.uploader.recheckedAt = time.Now()
	}
	// addJobs leaves out the first skipCount segments that are due, and reports whether it has reached limit.
	addJobs := func(isDue func(*catalog.Segment) bool, skipCount, limit int) bool {
		for _, show := range c.catalog.Shows {
			for index := 0; show.Timeline != nil && index < show.CountSettledSegments() && len(jobs) < limit; index++ {
				if !isDue(&show.Timeline.Segments[index]) {
					continue
				} else if skipCount--; skipCount < 0 {
					jobs = append(jobs, segmentJob{show.ID, show.PlanSegment(show.Timeline.FirstNumber + index), show.Timeline.FormerID != ""})
				}
			}
		}
		return len(jobs) == limit
	}
	addJobs(func(segment *catalog.Segment) bool { return !segment.IsArchived() }, 0, maxSegmentsPerUpload)
	if newCount := len(jobs); rechecks {
		// After a backlog delay, more segments await parts than one search takes, so the searches continue each other.
		hasMore := addJobs(func(segment *catalog.Segment) bool {
			return segment.IsArchived() && segment.MissingCount > 0
		}, c.uploader.recheckedCount, 6*maxSegmentsPerUpload)
		if c.uploader.recheckedCount += len(jobs) - newCount; !hasMore {
			c.uploader.recheckedCount = 0
		}
	}
	return append(jobs, c.listOtherStoreJobs()...)
}

// errStore marks a failure of the archive itself.
var errStore = errors.New("access the archive")

func (c *channel) putFile(ctx context.Context, versions fileVersions, showID, name string, content []byte) error {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	if err := c.service.checkSharedDirectory(ctx); err != nil {
		return errors.Join(errStore, err)
	}
	name = formatArchiveName(c.key.ID, showID, name)
	version, err := c.service.archive.Put(ctx, name, replay.GetContentType(name), content, versions[name])
	if err != nil {
		return errors.Join(errStore, err)
	}
	versions[name] = version
	c.service.markArchiveUsed()
	c.service.metrics.archivedBytes.Add(float64(len(content)))
	return nil
}

func (c *channel) fetchVersions(ctx context.Context, showID string, names ...string) (_ fileVersions, err error) {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	versions := fileVersions{}
	for _, name := range names {
		name = formatArchiveName(c.key.ID, showID, name)
		if versions[name], err = c.service.archive.GetVersion(ctx, name); err != nil {
			return nil, errors.Join(errStore, err)
		}
	}
	return versions, nil
}

// prepareReplacement returns the versions of a show's files, and then gives the catalog every entry that their writers in this cluster can have had.
func (c *channel) prepareReplacement(ctx context.Context, showID string, names []string) (fileVersions, error) {
	versions, err := c.fetchVersions(ctx, showID, names...)
	if err != nil {
		return nil, err
	}
	return versions, c.confirmLogEnd(ctx)
}

func (c *channel) confirmLogEnd(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	return c.advance(ctx, true)
}

type archiveFile struct {
	name    string
	content []byte
}

// archiveSegment creates the files of a segment, or else replaces them.
func (c *channel) archiveSegment(ctx context.Context, job segmentJob) error {
	if job.plan.ArchivedRevision == 0 && !job.mayExist {
		// A store that refuses a write may close the connection before its status has arrived.
		if err := c.createSegment(ctx, job); !errors.Is(err, errStore) {
			return err
		}
	} else if job.plan.IsArchived() && !c.service.isInOtherStore(&job.plan.Segment) {
		isLastSearch := !c.canGetParts(job.plan)
		input, err := replay.LoadAll(ctx, c.readSlots, c.key.ID, job.plan)
		if errors.Is(err, fs.ErrNotExist) {
			// The channel's files may be erased. Only the log can have a part that the archive lacks.
			input, err = replay.LoadAll(ctx, c.readLogSlots, c.key.ID, job.plan)
		}
		if err != nil {
			if isLastSearch && errors.Is(err, replay.ErrDamaged) {
				c.stopAwaitingParts(job) // Every later search would fail too.
			}
			return err
		} else if input.CountMissingSlots() >= job.plan.MissingCount {
			if isLastSearch {
				c.stopAwaitingParts(job)
			}
			return nil
		}
	}
	return c.replaceSegment(ctx, job)
}

// canGetParts reports whether the replicas can still save a part of plan.
func (c *channel) canGetParts(plan *catalog.SegmentPlan) bool {
	now, record := c.service.now(), c.getRecord()
	// The replicas save no part once they know of a deletion, and maxPartWait is their time to learn of it.
	if record.Deleted && now.Sub(record.EndedAt) >= maxPartWait {
		return false
	}
	var backlogDelay time.Duration
	c.update(func() { backlogDelay = c.catalog.BacklogDelay })
	return now.Sub(plan.Time) < plan.End-plan.Start+media.BacklogReach+backlogDelay
}

// stopAwaitingParts ends the searches for the parts that the archive lacks of job's segment, and the expiry hold for them.
func (c *channel) stopAwaitingParts(job segmentJob) {
	// A running show can have such a segment at every search, which must not cause a checkpoint each time.
	isDeleted := c.getRecord().Deleted
	c.update(func() {
		if show := c.catalog.FindShow(job.showID); show != nil && show.Timeline != nil {
			if segment := show.Timeline.FindSegment(job.plan.Number); segment != nil {
				segment.MissingCount, c.hasChanged, c.isUrgent = 0, true, c.isUrgent || isDeleted
			}
		}
	})
}

// createSegment builds and writes the transport stream of each rendition in one buffer, and then the other files. It replaces none.
func (c *channel) createSegment(ctx context.Context, job segmentJob) error {
	input, err := replay.LoadAll(ctx, c.readSlots, c.key.ID, job.plan)
	if err != nil {
		return err
	}
	var buffer []byte
	select {
	case buffer = <-c.service.spareBuffers:
	default:
	}
	var gaps []recording.Gap
	for _, rendition := range job.plan.ListRenditions() {
		if buffer, err = c.buildStream(ctx, input, buffer, rendition, &gaps); err == nil {
			err = c.putFile(ctx, fileVersions{}, job.showID, replay.FormatSegmentName(rendition, job.plan.Number), buffer)
		}
		if err != nil {
			return err // A failed request may still read the buffer.
		}
	}
	select {
	case c.service.spareBuffers <- buffer:
	default:
	}
	// The source file refers to the streams, so it follows them.
	files, err := appendEventsFile([]archiveFile{{replay.FormatSourceName(job.plan.Number), input.BuildSourceFile()}}, job.plan, input)
	if err == nil {
		err = c.putFiles(ctx, fileVersions{}, job.showID, files)
	}
	if err == nil {
		c.markArchived(job, input, gaps)
	}
	return err
}

// buildStream returns the transport stream of rendition in the memory of buffer, and appends its gaps.
func (c *channel) buildStream(ctx context.Context, input *replay.Input, buffer []byte, rendition media.Track, gaps *[]recording.Gap) ([]byte, error) {
	err := c.service.build(ctx, func() (err error) {
		var streamGaps []recording.Gap
		buffer, streamGaps, err = input.BuildSegment(buffer, rendition)
		// Every rendition has the same audio.
		*gaps = append(*gaps, slices.DeleteFunc(streamGaps, func(gap recording.Gap) bool { return gap.Track != rendition && rendition != media.TrackVideo0 })...)
		return err
	})
	return buffer, err
}

func appendEventsFile(files []archiveFile, plan *catalog.SegmentPlan, input *replay.Input) ([]archiveFile, error) {
	if plan.EventCount+len(plan.ReplacedEvents) == 0 {
		return files, nil
	}
	events, err := json.Marshal(input.ListEvents())
	return append(files, archiveFile{replay.FormatEventsName(plan.Number), events}), err
}

func (c *channel) markArchived(job segmentJob, input *replay.Input, gaps []recording.Gap) {
	if slices.ContainsFunc(gaps, func(gap recording.Gap) bool { return gap.Cause == replay.CauseExpired }) {
		c.service.metrics.expiredSegments.Inc()
	}
	c.uploader.hasUnpublished = true
	c.update(func() {
		if show := c.catalog.FindShow(job.showID); show != nil && show.Timeline != nil {
			job.plan.StoreID = c.service.getStoreID()
			show.MarkArchived(job.plan, input.CountMissingSlots(), gaps)
			c.hasChanged = true
		}
	})
}

func (c *channel) putFiles(ctx context.Context, versions fileVersions, showID string, files []archiveFile) error {
	for _, file := range files {
		if err := c.putFile(ctx, versions, showID, file.name, file.content); err != nil {
			return err
		}
	}
	return nil
}

// notify makes one attempt to post the webhook of each complete show that has not had it.
func (c *channel) notify(ctx context.Context) {
	s := c.service
	var due []webhook.Notification
	c.update(func() {
		for _, show := range c.catalog.Shows {
			if show.IsArchived() && show.NotifiedRevision != show.Revision && time.Now().After(c.uploader.notifyAt) {
				due = append(due, webhook.Notification{
					Type: NotificationType, Channel: c.key.ID, Time: show.End, PartIndex: show.Next - 1, CauseTime: int64(show.Revision),
					ShowID: show.ID, ArchiveURL: s.archive.FormatURL(formatArchiveName(c.key.ID, show.ID, replay.MultivariantName)), GapCount: new(show.GapCount),
				})
			}
		}
	})
	for _, notification := range due {
		if !s.poster.TryDelivery(ctx, notification, notificationLifetime) {
			c.uploader.notifyAt = time.Now().Add(min(notificationInterval, max(s.now().Sub(notification.Time)/10, stepInterval)))
			return
		}
		c.update(func() {
			if show := c.catalog.FindShow(notification.ShowID); show != nil {
				show.NotifiedRevision, c.hasChanged, c.isUrgent = uint64(notification.CauseTime), true, true
			}
		})
	}
}
