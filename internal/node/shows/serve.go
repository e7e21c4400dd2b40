package shows

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/node/replica"
	"github.com/sobel-market/livedge/internal/protocol/wire"
	"github.com/sobel-market/livedge/internal/storage/catalog"
	"github.com/sobel-market/livedge/internal/storage/replay"
	"github.com/sobel-market/livedge/internal/system/bytecache"
)

// Every method takes JSON, and travels as Bulk if it is large.
const (
	methodExchange    = "shows.exchange.v1"
	methodListCopies  = "shows.list_copies.v1"
	methodReadDeleted = "shows.read_deleted.v1"
	methodList        = "shows.list.v1"
	methodAudience    = "shows.add_audience.v1"
	methodHasArchive  = "shows.has_archive.v1"
	// methodReadFile and methodReadThumbnail return a File.
	methodReadThumbnail = "shows.read_thumbnail.v1"
	methodReadFile      = "shows.read_file.v1"
	// methodScanArchive returns the next index and the records, and methodReadArchive a position in slotErrors and the payload.
	methodScanArchive = "shows.scan_archive.v1"
	methodReadArchive = "shows.read_archive.v1"
)

// The times for which an edge may serve a file.
const (
	listingLifetime = time.Second
	// changingLifetime is that of a file that late frames can change, and finalLifetime that of any other.
	changingLifetime = 10 * time.Second
	finalLifetime    = 10 * time.Minute
)

// firstSegmentTimeout is how long the playlist of a show that has just started waits for a segment.
const firstSegmentTimeout = catalog.MaxSegmentDuration + 2*time.Second

// slotErrors has the results of readArchivedSlot that are answers.
var slotErrors = []error{nil, replica.ErrUnsaved, replica.ErrRemoved, replica.ErrAbsent}

// serve sets a handler whose request is JSON.
func serve[Request any](s *Service, method string, handler func(context.Context, Request) ([]byte, error)) {
	s.env.Transport.serveBytes(method, func(ctx context.Context, _ string, body []byte) ([]byte, error) {
		var request Request
		if err := json.Unmarshal(body, &request); err != nil {
			return nil, fmt.Errorf("decode the request of %s: %w", method, err)
		} else if err := s.env.Transport.CheckClock(); err != nil {
			return nil, err
		}
		return handler(ctx, request)
	})
}

// serveChannel is serve for a request about a channel that this node replicates. It first brings the catalog up to date.
func serveChannel[Request interface{ getKey() channelKey }](s *Service, method string, confirms bool, handler func(*channel, context.Context, Request) ([]byte, error)) {
	serve(s, method, func(ctx context.Context, request Request) ([]byte, error) {
		c, err := s.findReplicatedChannel(request.getKey())
		if err != nil {
			return nil, err
		}
		var isCurrent bool
		c.update(func() { isCurrent = !c.exchangedAt.IsZero() && time.Since(c.advancedAt) < listingLifetime })
		if confirms || !isCurrent {
			if err := c.advance(ctx, confirms); err != nil {
				return nil, err
			}
		}
		if s.archive == nil && s.getNeeds(c.getRecord()).hasArchive {
			return nil, errNoArchive
		} else if !c.hasWholeHistory() {
			if err := c.recoverAfterRestore(ctx); err != nil {
				return nil, err
			}
		}
		return handler(c, ctx, request)
	})
}

func (s *Service) findReplicatedChannel(key channelKey) (*channel, error) {
	if record, found := s.env.Directory.FindChannel(key.ID); !found || newChannelKey(record) != key || !slices.Contains(record.Replicas, s.env.Self.Name) {
		return nil, fmt.Errorf("node %s does not replicate channel %.80q", s.env.Self.Name, key.ID)
	}
	return s.requireChannel(key), nil
}

func (k channelKey) getKey() channelKey { return k }

func (s *Service) serveCalls() {
	serve(s, methodExchange, func(ctx context.Context, request exchangeMessage) ([]byte, error) {
		response, err := s.handleExchange(ctx, request)
		if err != nil {
			return nil, err
		}
		return json.Marshal(response)
	})
	serve(s, methodListCopies, s.handleListCopies)
	serve(s, methodReadDeleted, s.handleReadDeleted)
	serve(s, methodExportDeleted, s.handleExportDeleted)
	serve(s, methodInviteSpare, s.handleInviteSpare)
	serve(s, methodFindReplacement, s.handleFindReplacement)
	serve(s, methodHasArchive, s.handleHasArchive)
	serve(s, methodHasProbe, s.handleHasProbe)
	serve(s, methodFindVersion, s.handleFindVersion)
	serve(s, methodPutVersion, s.handlePutVersion)
	serve(s, methodAudience, s.handleAudience)
	serve(s, methodReadThumbnail, s.handleReadThumbnail)
	serveChannel(s, methodList, true, (*channel).handleList)
	serveChannel(s, methodReadFile, false, (*channel).handleReadFile)
	serveChannel(s, methodScanArchive, true, (*channel).handleScanArchive)
	serveChannel(s, methodReadArchive, false, (*channel).handleReadArchive)
}

// Summary is a show without its timeline.
type Summary struct {
	catalog.Show
	// HasReplay is false once a show has expired without an archive, or a restore has lost its media.
	HasReplay bool `json:"has_replay"`
	// ArchiveURL is that of the multivariant playlist, or empty without an archive.
	ArchiveURL string `json:"archive_url,omitempty"`
}

func (c *channel) handleList(ctx context.Context, _ channelKey) ([]byte, error) {
	_ = c.markLostSegments(ctx, "") // A show keeps its replay until its segments are known to be lost.
	response, err := c.encodeList()
	// The figures of an answer then survive the loss of this node.
	var figures exchangeMessage
	if c.update(func() { figures = c.describeCopy() }); err == nil && figures.Audience.SumViewerSeconds() > 0 {
		c.callPeers(ctx, c.listOtherReplicas(), figures)
	}
	return response, err
}

func (c *channel) encodeList() ([]byte, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.catalog.IsPartial {
		return nil, errPartialCatalog
	}
	summaries := []Summary{}
	for _, show := range slices.Backward(c.catalog.Shows) {
		summary := Summary{Show: *show, HasReplay: c.hasReplay(show)}
		if summary.Timeline = nil; summary.HasReplay && c.service.archive != nil {
			summary.ArchiveURL = c.service.archive.FormatURL(formatArchiveName(c.key.ID, show.ID, replay.MultivariantName))
		}
		summaries = append(summaries, summary)
	}
	return json.Marshal(summaries)
}

func (c *channel) hasReplay(show *catalog.Show) bool {
	if c.service.archive != nil {
		return show.Timeline != nil || show.IsArchived()
	}
	return show.Timeline != nil && !show.Timeline.IsLost() && !c.hasExpired(&show.Timeline.Segments[len(show.Timeline.Segments)-1])
}

func (c *channel) hasExpired(segment *catalog.Segment) bool {
	return c.service.now().Sub(segment.Time) > c.getRetention()
}

// getRetention returns how long the replay comes from the log. Without an archive, that is until no replica has its parts.
func (c *channel) getRetention() time.Duration {
	if c.service.archive != nil {
		return c.service.env.Config.Retention
	}
	return c.service.getNeeds(c.getRecord()).retention
}

type fileRequest struct {
	channelKey
	ShowID string `json:"show_id"`
	Name   string `json:"name"`
}

func (c *channel) handleReadFile(ctx context.Context, request fileRequest) ([]byte, error) {
	// Only the description states gaps. The build of a segment has its own error for a slot whose state is unknown.
	if err := c.markLostSegments(ctx, request.ShowID); err != nil && request.Name == replay.DescriptionName {
		return nil, err
	}
	if c.isGrowingListing(request) {
		// Another replica may have listed more, and after a pause this one does not yet know that it is behind.
		if err := c.advance(ctx, true); err != nil {
			return nil, err
		}
	}
	file, err := c.readFile(ctx, request)
	if err == nil && file.Status == FileAbsent {
		// Another replica may have listed it already.
		if err = c.advance(ctx, true); err == nil {
			file, err = c.readFile(ctx, request)
		}
	}
	for deadline := time.Now().Add(firstSegmentTimeout); errors.Is(err, errNoSegment) && time.Now().Before(deadline); {
		time.Sleep(media.MaxPartDuration)
		if err = c.advance(ctx, false); err == nil {
			file, err = c.readFile(ctx, request)
		}
	}
	if err != nil {
		return nil, err
	}
	file.AccessVersion = c.getRecord().AccessVersion
	return file.encode(), nil
}

// isGrowingListing reports whether request names a playlist or the description of a running show.
func (c *channel) isGrowingListing(request fileRequest) (isGrowing bool) {
	name, isValid := replay.ParseName(request.Name)
	c.update(func() {
		show := c.catalog.FindShow(request.ShowID)
		isGrowing = isValid && name.Kind < replay.KindSegment && show != nil && !show.HasEnded
	})
	return isGrowing
}

var errNoSegment = errors.New("the show has no complete segment yet")

func (c *channel) readFile(ctx context.Context, request fileRequest) (result File, err error) {
	name, isValid := replay.ParseName(request.Name)
	result = File{Status: FileAbsent, Lifetime: listingLifetime}
	var plan *catalog.SegmentPlan
	var backlogDelay time.Duration
	var isClosed bool
	c.update(func() {
		switch show := c.catalog.FindShow(request.ShowID); {
		case !isValid:
		case show == nil && c.catalog.IsPartial:
			err = errPartialCatalog
		case show == nil:
		case !c.hasReplay(show):
			result.Status = FileExpired
		case show.Timeline == nil:
			isClosed = true
		case name.Kind < replay.KindSegment:
			result, err = c.buildListing(show, name)
		case name.Number < show.Timeline.FirstNumber && show.Timeline.HasExpired:
			result.Status = FileExpired
		case name.Number >= show.Timeline.FirstNumber && name.Number < show.Timeline.FirstNumber+show.CountSettledSegments():
			plan, backlogDelay = show.PlanSegment(name.Number), c.catalog.BacklogDelay
		}
	})
	switch {
	case isClosed:
		return c.readArchivedFile(ctx, request, "")
	case plan == nil, name.Kind == replay.KindEvents && plan.EventCount == 0, name.Kind == replay.KindSegment && !slices.Contains(plan.ListRenditions(), name.Rendition):
		return result, err
	case c.service.archive == nil && c.hasExpired(&plan.Segment):
		result.Status = FileExpired
		return result, nil
	case plan.IsArchived() && c.service.archive != nil && c.hasExpired(&plan.Segment):
		result, err = c.readArchivedFile(ctx, request, formatVersion(&plan.Segment))
	default:
		result.Status = FileFound
		result.Content, err = c.buildSegmentFile(ctx, request, name, plan)
	}
	if result.Lifetime = changingLifetime; c.service.now().Sub(plan.Time) > media.BacklogReach+backlogDelay+time.Minute {
		result.Lifetime = finalLifetime
	}
	return result, err
}

func (c *channel) buildListing(show *catalog.Show, name replay.File) (result File, err error) {
	if retention := c.getRetention(); c.service.archive == nil {
		// A player has time to fetch the oldest segment that is listed.
		show = show.OmitSegmentsBefore(c.service.now().Add(min(retention/4, time.Minute) - retention))
	}
	listing := replay.Listing{Channel: c.key.ID, Show: show, SegmentCount: show.CountSettledSegments(), MayExpire: c.service.archive == nil}
	result = File{Status: FileFound, Lifetime: listingLifetime}
	switch {
	case listing.SegmentCount == 0:
		err = errNoSegment
	case name.Kind == replay.KindMultivariant:
		result.Content = listing.BuildMultivariant()
	case name.Kind == replay.KindDescription:
		result.Content, err = listing.BuildDescription()
	case slices.Contains(listing.ListRenditions(), name.Rendition):
		result.Content = listing.BuildPlaylist(name.Rendition)
	default:
		result.Status = FileAbsent
	}
	return result, err
}

// readArchivedFile takes the version of a segment that the catalog has, or "" for any file of a closed show.
func (c *channel) readArchivedFile(ctx context.Context, request fileRequest, version string) (File, error) {
	content, err := getArchived(ctx, c, request.ShowID, request.Name, version, func(content []byte) ([]byte, error) { return content, nil })
	if errors.Is(err, fs.ErrNotExist) && version == "" {
		if _, err = c.service.archive.Get(ctx, formatArchiveName(c.key.ID, request.ShowID, replay.MultivariantName)); err == nil {
			return File{Status: FileAbsent, Lifetime: changingLifetime}, nil
		}
	}
	if c.wasRemoved(ctx, err) {
		return File{Status: FileExpired, Lifetime: changingLifetime}, nil
	}
	return File{Status: FileFound, Lifetime: finalLifetime, Content: content}, err
}

func (c *channel) buildSegmentFile(ctx context.Context, request fileRequest, name replay.File, plan *catalog.SegmentPlan) ([]byte, error) {
	return getCached[[]byte](ctx, c, fmt.Sprint(request.ShowID, "/", request.Name, " ", plan.Revision), func(ctx context.Context) (entry bytecache.Entry[any], err error) {
		c.service.metrics.replayBuilds.Inc()
		var content []byte
		err = c.service.replays.run(ctx, func() error {
			input, err := replay.LoadRendition(ctx, c.readSlots, c.key.ID, plan, name.Rendition)
			if err != nil {
				return err
			}
			if entry.Lifetime = cacheLifetime; input.CountMissingSlots() > 0 {
				entry.Lifetime = recheckInterval
			}
			return c.service.build(ctx, func() (err error) {
				if name.Kind == replay.KindEvents {
					content, err = json.Marshal(input.ListEvents())
				} else {
					content, _, err = input.BuildSegment(nil, name.Rendition)
				}
				return err
			})
		})
		entry.Value, entry.Size = content, cap(content)
		return entry, err
	})
}

var errNoArchive = errors.New("this node has no archive in its configuration")

func (c *channel) handleScanArchive(ctx context.Context, request scanRequest) ([]byte, error) {
	var isPartial bool
	if c.update(func() { isPartial = c.catalog.IsPartial }); isPartial {
		return nil, errPartialCatalog
	} else if c.service.archive == nil {
		return nil, errNoArchive
	}
	records, next, err := c.scanArchive(ctx, request)
	response := binary.AppendUvarint(nil, next)
	for _, record := range records {
		response = wire.AppendBytes(response, record)
	}
	return response, err
}

type slotRequest struct {
	channelKey
	Track uint8  `json:"track"`
	Index uint64 `json:"index"`
	// IsAbsentFromLog is for readArchivedSlot.
	IsAbsentFromLog bool `json:"absent_from_log,omitempty"`
}

func (c *channel) handleReadArchive(ctx context.Context, request slotRequest) ([]byte, error) {
	if c.service.archive == nil {
		return nil, errNoArchive
	}
	payload, err := c.readArchivedSlot(ctx, media.PartKey{Channel: c.key.ID, Track: media.Track(request.Track), Index: request.Index}, request.IsAbsentFromLog)
	if position := slices.IndexFunc(slotErrors, func(known error) bool { return errors.Is(err, known) }); position >= 0 {
		return append([]byte{byte(position)}, payload...), nil
	}
	return nil, err
}
