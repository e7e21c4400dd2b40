package shows

import (
	"context"
	"encoding/json"
	"errors"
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
	// hasUnpublished is true if the archive's playlists may lack a segment that it has.
	hasUnpublished bool
	// published has the files of the last publication, unless that was a complete one.
	published fileVersions
}

// fileVersions has the version that a write expects of each file, by its name in the archive. Any other file must be absent.
// A version is always read before the content that replaces it is planned, so a delayed write never replaces a newer file.
type fileVersions map[string]archive.Version

type segmentJob struct {
	showID string
	plan   *catalog.SegmentPlan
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
			if err = errors.Join(err, jobErr); errors.Is(jobErr, errStore) {
				return err
			}
		}
		return errors.Join(err, c.publishShows(ctx))
	})
	if err != nil && ctx.Err() == nil {
		s.metrics.failures.Inc()
		s.warnings.Do(func() { s.env.Logger.Warn("cannot archive a show", "channel", c.key.ID, "error", err) })
		c.uploader.retryAt = time.Now().Add(retryInterval)
	}
	c.notify(ctx)
}

func (c *channel) listSegmentJobs() (jobs []segmentJob) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now, rechecks := c.service.now(), time.Since(c.uploader.recheckedAt) > recheckInterval
	if rechecks {
		c.uploader.recheckedAt = time.Now()
	}
	addJobs := func(isDue func(*catalog.Segment) bool, limit int) {
		for _, show := range c.catalog.Shows {
			for index := 0; show.Timeline != nil && index < show.CountSettledSegments() && len(jobs) < limit; index++ {
				if isDue(&show.Timeline.Segments[index]) {
					jobs = append(jobs, segmentJob{show.ID, show.PlanSegment(show.Timeline.FirstNumber + index)})
				}
			}
		}
	}
	addJobs(func(segment *catalog.Segment) bool { return !segment.IsArchived() }, maxSegmentsPerUpload)
	addJobs(func(segment *catalog.Segment) bool {
		return rechecks && segment.IsArchived() && segment.AwaitsParts(now)
	}, 6*maxSegmentsPerUpload)
	return jobs
}

// errStore marks a failure of the archive itself.
var errStore = errors.New("write to the archive")

func (c *channel) putFile(ctx context.Context, versions fileVersions, showID, name string, content []byte) error {
	if !c.isCataloger() {
		return errors.Join(errStore, errors.New("another replica has taken over"))
	}
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	name = formatArchiveName(c.key.ID, showID, name)
	version, err := c.service.archive.Put(ctx, name, replay.GetContentType(name), content, versions[name])
	if err != nil {
		return errors.Join(errStore, err)
	}
	versions[name] = version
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

// prepareReplacement returns the versions of a show's files, and then gives the catalog every entry that their writers can have had.
func (c *channel) prepareReplacement(ctx context.Context, showID string, names []string) (fileVersions, error) {
	versions, err := c.fetchVersions(ctx, showID, names...)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	return versions, c.advance(ctx, true)
}

// isCataloger reports whether this node is the channel's cataloger and hears another replica, which then leaves the archive to it.
func (c *channel) isCataloger() bool {
	env := c.service.env
	ordered := orderReplicas(env, c.getRecord().Replicas)
	return len(ordered) > 1 && ordered[0] == env.Self.Name && !env.Transport.Peer(ordered[1]).Silent
}

type archiveFile struct {
	name    string
	content []byte
}

// archiveSegment creates the files of a segment, or else replaces them.
func (c *channel) archiveSegment(ctx context.Context, job segmentJob) error {
	if job.plan.ArchivedRevision == 0 {
		// A store that refuses a write may close the connection before its status has arrived.
		if err := c.uploadSegment(ctx, job, fileVersions{}); !errors.Is(err, errStore) {
			return err
		}
	} else if job.plan.IsArchived() {
		if input, err := c.loadChanges(ctx, job.plan); input == nil {
			return err
		}
	}
	names := []string{replay.FormatSourceName(job.plan.Number), replay.FormatEventsName(job.plan.Number)}
	for _, rendition := range job.plan.ListRenditions() {
		names = append(names, replay.FormatSegmentName(rendition, job.plan.Number))
	}
	versions, err := c.prepareReplacement(ctx, job.showID, names)
	var isOpen bool
	c.update(func() {
		show := c.catalog.FindShow(job.showID)
		if isOpen = show != nil && show.Timeline != nil && show.Timeline.FindSegment(job.plan.Number) != nil; isOpen {
			job.plan = show.PlanSegment(job.plan.Number)
		}
	})
	if err != nil || !isOpen {
		return err
	}
	return c.uploadSegment(ctx, job, versions)
}

// loadChanges returns the content of the segment, or nil if the archive has all of it.
func (c *channel) loadChanges(ctx context.Context, plan *catalog.SegmentPlan) (*replay.Input, error) {
	input, err := replay.LoadAll(ctx, c.readSlots, c.key.ID, plan)
	if err != nil || plan.IsArchived() && input.CountMissingSlots() >= plan.MissingCount {
		return nil, err
	}
	return input, nil
}

func (c *channel) uploadSegment(ctx context.Context, job segmentJob, versions fileVersions) error {
	plan := job.plan
	input, err := c.loadChanges(ctx, plan)
	if input == nil {
		return err
	}
	gaps, err := c.putSegments(ctx, job, versions, input)
	if err != nil {
		return err
	}
	// The source file refers to the segments, so it follows them.
	files := []archiveFile{{replay.FormatSourceName(plan.Number), input.BuildSourceFile()}}
	if plan.EventCount+len(plan.ReplacedEvents) > 0 {
		events, err := json.Marshal(input.ListEvents())
		if files = append(files, archiveFile{replay.FormatEventsName(plan.Number), events}); err != nil {
			return err
		}
	}
	if err := c.putFiles(ctx, versions, job.showID, files); err != nil {
		return err
	}
	if slices.ContainsFunc(gaps, func(gap recording.Gap) bool { return gap.Cause == replay.CauseExpired }) {
		c.service.metrics.expiredSegments.Inc()
	}
	c.uploader.hasUnpublished = true
	c.update(func() {
		if show := c.catalog.FindShow(job.showID); show != nil && show.Timeline != nil {
			show.MarkArchived(plan, input.CountMissingSlots(), gaps)
			c.hasChanged = true
		}
	})
	return nil
}

// putSegments builds and writes the transport stream of each rendition in one buffer, and returns their gaps.
func (c *channel) putSegments(ctx context.Context, job segmentJob, versions fileVersions, input *replay.Input) (gaps []recording.Gap, _ error) {
	var buffer []byte
	select {
	case buffer = <-c.service.spareBuffers:
	default:
	}
	for _, rendition := range job.plan.ListRenditions() {
		var segmentGaps []recording.Gap
		err := c.service.build(ctx, func() (err error) {
			buffer, segmentGaps, err = input.BuildSegment(buffer, rendition)
			return err
		})
		if err == nil {
			err = c.putFile(ctx, versions, job.showID, replay.FormatSegmentName(rendition, job.plan.Number), buffer)
		}
		if err != nil {
			return nil, err // A failed request may still read the buffer.
		}
		// Every rendition has the same audio.
		gaps = append(gaps, slices.DeleteFunc(segmentGaps, func(gap recording.Gap) bool { return gap.Track != rendition && rendition != media.TrackVideo0 })...)
	}
	select {
	case c.service.spareBuffers <- buffer:
	default:
	}
	return gaps, nil
}

func (c *channel) putFiles(ctx context.Context, versions fileVersions, showID string, files []archiveFile) error {
	for _, file := range files {
		if err := c.putFile(ctx, versions, showID, file.name, file.content); err != nil {
			return err
		}
	}
	return nil
}

// publication is the playlists and the descriptions of one revision of a show.
type publication struct {
	showID     string
	revision   uint64
	isComplete bool
	gapCount   int
	files      []archiveFile
}

func (c *channel) publishShows(ctx context.Context) error {
	publications, err := c.listPublications()
	for _, due := range publications {
		err := c.publishShow(ctx, due)
		if errors.Is(err, errStore) {
			err = c.replacePublication(ctx, due)
		}
		if err != nil {
			return err
		}
	}
	return err
}

// replacePublication publishes the show of failed over the files of another writer.
func (c *channel) replacePublication(ctx context.Context, failed publication) (err error) {
	var names []string
	for _, file := range failed.files {
		names = append(names, file.name)
	}
	if c.uploader.published, err = c.prepareReplacement(ctx, failed.showID, names); err != nil {
		c.uploader.published = nil
		return err
	}
	// An earlier show of this round may have reset both.
	c.uploader.publishedAt, c.uploader.hasUnpublished = time.Time{}, true
	publications, err := c.listPublications()
	if position := slices.IndexFunc(publications, func(due publication) bool { return due.showID == failed.showID }); position >= 0 {
		return c.publishShow(ctx, publications[position])
	}
	return err
}

func (c *channel) publishShow(ctx context.Context, due publication) error {
	if c.uploader.published == nil {
		c.uploader.published = fileVersions{}
	}
	if err := c.putFiles(ctx, c.uploader.published, due.showID, due.files); err != nil {
		return err
	}
	if due.isComplete {
		if err := c.putArchivedList(ctx, due.showID); err != nil {
			return err
		}
		c.uploader.published = nil
	}
	c.uploader.publishedAt, c.uploader.hasUnpublished = time.Now(), false
	c.update(func() {
		if show := c.catalog.FindShow(due.showID); show != nil {
			// Any other publication has replaced the complete one.
			if show.GapCount, show.ArchivedRevision = due.gapCount, 0; due.isComplete {
				show.ArchivedRevision, c.hasChanged, c.isUrgent = due.revision, true, true
			}
		}
	})
	return nil
}

func (c *channel) listPublications() (publications []publication, _ error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := c.service.now()
	for _, show := range c.catalog.Shows {
		if show.Timeline == nil || show.IsArchived() {
			continue
		}
		segments := show.Timeline.Segments
		listing := replay.Listing{Channel: c.key.ID, Show: show, SegmentCount: show.CountSettledSegments()}
		if first := slices.IndexFunc(segments, func(segment catalog.Segment) bool { return segment.ArchivedRevision == 0 }); first >= 0 {
			listing.SegmentCount = min(listing.SegmentCount, first)
		}
		quietTime := now.Sub(show.Timeline.LastWriteTime)
		isComplete := show.HasEnded && quietTime >= quietDuration && !slices.ContainsFunc(segments, func(segment catalog.Segment) bool {
			return !segment.IsArchived() || segment.AwaitsParts(now) && quietTime < maxPartWait
		})
		interval := min(minPublishInterval+time.Duration(len(segments))*10*time.Millisecond, maxPublishInterval)
		if !isComplete && (listing.SegmentCount == 0 || !c.uploader.hasUnpublished || time.Since(c.uploader.publishedAt) < interval) {
			continue
		}
		due := publication{showID: show.ID, revision: show.Revision, isComplete: isComplete, gapCount: len(listing.ListGaps())}
		for _, rendition := range listing.ListRenditions() {
			due.files = append(due.files, archiveFile{replay.FormatPlaylistName(rendition), listing.BuildPlaylist(rendition)})
		}
		description, err := listing.BuildDescription()
		due.files = append(due.files, archiveFile{replay.MultivariantName, listing.BuildMultivariant()}, archiveFile{replay.DescriptionName, description})
		if isComplete && err == nil {
			var timeline []byte
			timeline, err = json.Marshal(catalog.Catalog{Version: catalog.Version, Shows: []*catalog.Show{show}})
			due.files = append(due.files, archiveFile{replay.TimelineName, timeline})
		}
		if publications = append(publications, due); err != nil {
			return nil, err
		}
	}
	return publications, nil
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
