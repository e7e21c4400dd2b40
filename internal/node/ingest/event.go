package ingest

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/ingest/timeline"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/network/transport"
	"github.com/sobel-market/livedge/internal/node/service"
)

const (
	// eventIDLifetime is how long a repeated event ID returns the first event.
	eventIDLifetime = 5 * time.Minute
	// maxRequestAge is the age beyond which the caller of a request has timed out.
	maxRequestAge = originCallTimeout + maxNodeClockError
	// eventRetention is how long an event is kept, for the requests that arrived within eventIDLifetime.
	eventRetention   = eventIDLifetime + maxRequestAge + maxNodeClockError
	maxEventNameSize = 128
	maxEventDataSize = 2048

	// maxNodeClockError bounds the difference in cluster time between two nodes.
	maxNodeClockError = time.Second

	eventStatusSaved  = "saved"
	eventStatusNoShow = "not_live"
	eventStatusFull   = "full"
)

// The errors of AppendEvent, besides ErrNotLive.
var (
	ErrInvalidEvent  = errors.New("invalid event")
	ErrTooManyEvents = errors.New("the event is not saved")
	// ErrUnknownOutcome is the only one after which the event may be saved.
	ErrUnknownOutcome = errors.New("the event may or may not be saved: repeat the request with the same id")
)

var errChannelDeleted = errors.New("the channel was deleted during the request, so its events cannot be read")

// SavedEvent is an event that is saved in two regions.
type SavedEvent struct {
	media.Event
	// PartIndex is the index of the entry that carries the event.
	PartIndex uint64
	// ProgramTime is the capture time of the media at Event.Time.
	ProgramTime time.Time
}

type appendEventRequest struct {
	Channel string
	Event   media.Event
	// ReceivedAt is the cluster time of the first attempt.
	ReceivedAt time.Time
	// HasNewID reports that no request before ReceivedAt had Event.ID.
	HasNewID bool
	// Generation is the channel's generation in the caller's directory at ReceivedAt.
	Generation uint32
}

// checkChannel returns errChannelDeleted if the channel that r arrived for is deleted, even if its ID is in use again.
func (r appendEventRequest) checkChannel(directory *cluster.Directory) error {
	record, found := directory.FindChannel(r.Channel)
	if !found {
		return errChannelDeleted
	}
	first := &record.ReplicaSet
	if len(record.EarlierSets) > 0 {
		first = &record.EarlierSets[0]
	}
	if first.Generation > r.Generation && first.CreatedAt.After(r.ReceivedAt) {
		return errChannelDeleted
	}
	return nil
}

type appendEventResult struct {
	Status string
	Saved  SavedEvent
}

func (r *appendEventResult) isApplied() bool { return r.Status == eventStatusSaved }

// AppendEvent attaches event to the media that the host is capturing now, from
// any node, and returns once it is saved. It ignores event.Sequence and event.Time. Repeating an
// ID within five minutes returns the first event, so a caller can retry after any error.
// An empty ID is generated, and the result has it also with ErrUnknownOutcome.
func AppendEvent(ctx context.Context, env *service.Environment, channel string, event media.Event) (SavedEvent, error) {
	request := appendEventRequest{
		Channel: channel, Event: event, ReceivedAt: env.Transport.Now(), HasNewID: event.ID == "", Generation: env.Directory.GetChannelRecord(channel).Generation,
	}
	if request.HasNewID {
		request.Event.ID = rand.Text()
	}
	if err := validateEvent(request.Event); err != nil {
		return SavedEvent{}, fmt.Errorf("%w: %w", ErrInvalidEvent, err)
	}
	if event.Priority == media.EventPriorityControl {
		ctx = transport.WithUrgency(ctx)
	}
	result, _, err := callOrigin[appendEventRequest, appendEventResult](ctx, env, channel, methodAppendEvent, request)
	if result == nil && err == nil {
		err = request.checkChannel(env.Directory)
	}
	switch {
	case err != nil:
		return SavedEvent{Event: request.Event}, fmt.Errorf("%w: %w", ErrUnknownOutcome, err)
	case result == nil || result.Status == eventStatusNoShow:
		return SavedEvent{}, ErrNotLive
	case result.Status == eventStatusFull:
		quota := getEventQuota(event)
		return SavedEvent{}, fmt.Errorf("%w: a channel accepts %d events and %d bytes of id, type and data a second with this priority, and fewer normal ones while its links have no room for video", ErrTooManyEvents, quota.eventsPerSecond, quota.bytesPerSecond)
	}
	return result.Saved, nil
}

func validateEvent(event media.Event) error {
	for _, field := range [][2]string{{"id", event.ID}, {"type", event.Type}} {
		if field[1] == "" || len(field[1]) > maxEventNameSize || !utf8.ValidString(field[1]) {
			return fmt.Errorf("%s must be 1 to %d bytes of UTF-8", field[0], maxEventNameSize)
		}
	}
	// JSON decodes every unpaired surrogate to this character, so different IDs would become one.
	if strings.ContainsRune(event.ID, utf8.RuneError) {
		return fmt.Errorf("id %+q must not contain U+FFFD or an unpaired surrogate", event.ID)
	}
	if len(event.Data) > maxEventDataSize || len(event.Data) > 0 && !json.Valid(event.Data) {
		return fmt.Errorf("data of %d bytes must be JSON of at most %d bytes", len(event.Data), maxEventDataSize)
	}
	return nil
}

// serveAppendEvent returns no result if the origin moves first. The caller then
// repeats the event at the new origin, whose tail has it if it was saved.
func (s *Service) serveAppendEvent(ctx context.Context, _ string, request appendEventRequest) (reply originReply[appendEventResult], err error) {
	if request.ReceivedAt.IsZero() {
		request.ReceivedAt = s.env.Transport.Now()
	}
	var current *show
	var key historyKey
	var needsHistory, precedesGeneration bool
	if !s.withShow(request.Channel, func(show *show) {
		current, key = show, show.getHistoryKey()
		needsHistory, precedesGeneration = show.mayLackEvent(request), show.precedesGeneration(request.ReceivedAt)
	}) {
		return s.findEventWithoutOrigin(ctx, request)
	}
	if needsHistory {
		if reply.Result, err = s.findEarlierEvent(ctx, key, request); reply.Result != nil || err != nil {
			return reply, err
		}
	}
	var history *eventLog
	if precedesGeneration {
		if history, err = s.loadEventHistory(key); err != nil {
			return reply, err
		}
	}
	var record *eventRecord
	var nextIndex uint64
	s.withShow(request.Channel, func(show *show) {
		if show != current || show.getHistoryKey() != key {
			return
		}
		nextIndex = show.cutter.NextIndex()
		if record, err = show.addEvent(request, history); errors.Is(err, ErrNotLive) && !show.cutter.IsLive() {
			reply.State = StateEnded
		}
	})
	switch {
	case errors.Is(err, errChannelDeleted):
		return reply, err
	case err != nil && reply.State == "" && !request.HasNewID && !s.waitForEntry(ctx, current, nextIndex):
		// A later origin may have saved an earlier request with this ID.
	case errors.Is(err, ErrNotLive):
		reply.Result = &appendEventResult{Status: eventStatusNoShow}
	case err != nil:
		reply.Result = &appendEventResult{Status: eventStatusFull}
	case record != nil:
		select {
		case <-record.done:
			reply.Result, err = s.confirmEvent(ctx, request.Channel, record)
			return reply, err
		case <-current.closed:
		case <-ctx.Done():
		}
		reply.MayBeApplied = true
	}
	return reply, nil
}

// waitForEntry reports whether current saves the entry at index before its show ends. That
// proves that a majority knew no later origin at any time before the entry was cut.
func (s *Service) waitForEntry(ctx context.Context, current *show, index uint64) bool {
	for {
		var isSaved bool
		var entrySaved <-chan struct{}
		s.withShow(current.origin.Channel(), func(show *show) {
			if isSaved = show == current && show.lastSaved != nil && show.lastSaved.Index >= index; show == current && show.cutter.IsLive() {
				entrySaved = show.watchEntrySaved()
			}
		})
		if isSaved || entrySaved == nil {
			return isSaved
		}
		select {
		case <-entrySaved:
		case <-current.closed:
		case <-ctx.Done():
			return false
		}
	}
}

// confirmEvent returns the result for record, which is saved, once its ID outlives its entry.
func (s *Service) confirmEvent(ctx context.Context, channel string, record *eventRecord) (*appendEventResult, error) {
	if err := s.archive.saveBatch(ctx, channel, record.batch); err != nil {
		return nil, fmt.Errorf("archive the event of channel %s: %w", channel, err)
	}
	return &appendEventResult{Status: eventStatusSaved, Saved: record.saved}, nil
}

// mayLackEvent reports whether an earlier origin may have saved the event of
// request without this one knowing. Only then does the answer depend on older entries.
func (s *show) mayLackEvent(request appendEventRequest) bool {
	lifetime, requestAge := time.Since(s.startedAt), s.service.env.Transport.Now().Sub(request.ReceivedAt)
	isLaterThanOrigin := request.HasNewID && lifetime > requestAge+maxNodeClockError
	return lifetime < eventRetention && !isLaterThanOrigin && s.events.findRecord(request) == nil
}

// precedesGeneration reports whether only the earlier generations can tell if the show was live at receivedAt. The outbox may be from an empty disk.
func (s *show) precedesGeneration(receivedAt time.Time) bool {
	return s.cutter.PrecedesGeneration(receivedAt) || s.mayContinueShow && receivedAt.Before(s.liveSince)
}

// findEventWithoutOrigin answers on a replica that expects no origin. A repeated request must get an event that was
// saved, and must not be told that there is no show. A new event of an interrupted show waits for the host's return.
func (s *Service) findEventWithoutOrigin(ctx context.Context, request appendEventRequest) (reply originReply[appendEventResult], err error) {
	log := s.replicas.GetLogStatus(request.Channel)
	if state := s.findStateWithoutOrigin(request.Channel, log); state == "" {
		return reply, nil
	} else if state == StateEnded {
		reply.State = state
	}
	key := historyKey{request.Channel, media.FirstIndex(log.Generation), log.Last != nil}
	if log.Last != nil {
		key.nextIndex = log.Last.Index + 1
	}
	if reply.Result, err = s.findEarlierEvent(ctx, key, request); reply.Result == nil && err == nil {
		err = request.checkChannel(s.env.Directory)
	}
	return reply, err
}

// addEvent returns no record and no error while a show is moving to this
// origin or generation, and for a request whose caller has timed out. history may be nil.
func (s *show) addEvent(request appendEventRequest, history *eventLog) (*eventRecord, error) {
	event, receivedAt, now := request.Event, request.ReceivedAt, s.service.env.Transport.Now()
	if record := s.events.findRecord(request); record != nil || !s.isRecordRefreshed() {
		return record, nil
	}
	if err := request.checkChannel(s.service.env.Directory); err != nil {
		return nil, err
	}
	if receivedAt.After(now) {
		receivedAt = now
	}
	channel, _ := s.service.env.Directory.FindChannel(request.Channel)
	switch s.applyEnd(now); {
	case now.Sub(receivedAt) > maxRequestAge, !s.cutter.IsLive() && s.findState() == StateReconnecting:
		return nil, nil
	case s.precedesGeneration(receivedAt) && history == nil, s.cutter.IsLive() && s.findState() == StateEnded:
		return nil, nil // Viewers can have a show's first entry before the origin learns that it is saved.
	case !s.cutter.IsLive(), hasEndedSince(channel, receivedAt, now), s.cutter.PrecedesGeneration(receivedAt) && !s.continuesShowOf(history, receivedAt):
		return nil, ErrNotLive
	case receivedAt.Before(s.liveSince) && !now.Before(s.liveSince) && (!s.mayContinueShow || !s.continuesShowOf(history, receivedAt)):
		return nil, ErrNotLive
	case s.lastSaved == nil:
		return nil, nil // The generation's first entry may yet show that the entries with this ID are lost.
	}
	arrival := newEventArrival(event, time.Now().Add(receivedAt.Sub(now)))
	if !s.eventLimiter.hasRoom(arrival) {
		return nil, ErrTooManyEvents
	}
	if event.Priority != media.EventPriorityControl && !s.service.eventBudget.takeBytes(time.Now(), measureEventSize(event), s.service.listFollowerLinks(request.Channel)) {
		return nil, ErrTooManyEvents
	}
	if err := s.cutter.AddEvent(event, receivedAt); errors.Is(err, timeline.ErrTooManyEvents) {
		return nil, nil // The caller repeats the request until the next entries have emptied the queue.
	} else if err != nil {
		return nil, err
	}
	s.eventLimiter.addArrival(arrival)
	return s.events.addRecord(event.ID), nil
}
