package ingest

import (
	"fmt"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/ingest/timeline"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/node/replica"
	"github.com/sobel-market/livedge/internal/node/webhook"
)

const (
	// stateChangeEntries is the number of consecutive entries that move a show
	// between live and degraded.
	stateChangeEntries = 5
	// stateHistoryEntries is the number of entries that establish a state.
	stateHistoryEntries = stateChangeEntries + delayWindowEntries
)

// The causes of StateDegraded.
const (
	causeLateMedia    = "late_media"
	causeMissingTrack = "missing_track"
	causeOverload     = "overload"
)

// ShowState is the state of a channel's show, as its saved entries give it.
type ShowState string

// The states of a show.
const (
	// StateLive: the host's media arrives in time on every track.
	StateLive ShowState = "live"
	// StateDegraded: for a second, viewers have had filler on some track or no video, or the media has been too late to play.
	StateDegraded ShowState = "degraded"
	// StateReconnecting: the host has been silent for 2 s, and viewers hold.
	StateReconnecting ShowState = "reconnecting"
	// StateEnded: the last show has ended, or there has been none.
	StateEnded ShowState = "ended"
)

const notificationPrefix = "channel."

func newNotification(channel string, state ShowState, partIndex uint64, captureTime time.Time) webhook.Notification {
	return webhook.Notification{Type: notificationPrefix + string(state), Channel: channel, Time: captureTime.UTC(), PartIndex: partIndex, CauseTime: captureTime.UnixMicro()}
}

func getNotifiedState(notification webhook.Notification) ShowState {
	return ShowState(notification.Type[len(notificationPrefix):])
}

// stateTracker derives a show's state from its saved entries, in the same way on every origin.
type stateTracker struct {
	state ShowState
	// contraryCount is the number of latest entries that disagree with a live or degraded state.
	contraryCount int
	// cause is that of the latest entry that indicated StateDegraded.
	cause  string
	delays delayWindow
}

// observeEntry reports whether entry changes the state.
func (t *stateTracker) observeEntry(entry *media.IndexEntry) (hasChanged bool) {
	t.delays.addEntry(entry)
	previous, indicated, isLate := t.state, StateDegraded, t.delays.isLate(t.state == StateDegraded)
	switch {
	case isLate:
		t.cause = causeLateMedia
	case entry.IsShed:
		t.cause = causeOverload
	case hasFiller(entry):
		t.cause = causeMissingTrack
	default:
		indicated = StateLive
	}
	switch t.contraryCount++; {
	case entry.EndOfShow:
		t.state = StateEnded
	case entry.Hold:
		t.state = StateReconnecting
	case (t.state == StateEnded || t.state == StateReconnecting) && !isLate:
		t.state = StateLive
	case t.state == StateEnded || t.state == StateReconnecting || t.state == indicated || t.contraryCount >= stateChangeEntries:
		t.state = indicated
	default:
		return false
	}
	t.contraryCount = 0
	return t.state != previous
}

// describeChange returns the notification of the state that entry has just changed.
func (t *stateTracker) describeChange(channel string, entry *media.IndexEntry) webhook.Notification {
	notification := newNotification(channel, t.state, entry.Index, entry.CaptureTime)
	if t.state == StateDegraded {
		notification.Cause = t.cause
	}
	return notification
}

// listWarnings explains StateDegraded at last, the latest entry.
func (t *stateTracker) listWarnings(last *media.IndexEntry) []string {
	switch {
	case t.state != StateDegraded:
		return nil
	case t.cause == causeOverload:
		return []string{"the channel's replicas lack CPU time, disk space or bandwidth, so viewers lack video, which is saved later for the recording: add regional capacity"}
	case t.cause == causeLateMedia:
		return []string{fmt.Sprintf("the host's media arrives %.1f s after its capture, and viewers hold: the uplink or the encoder "+
			"is slower than the stream, so lower the bitrate or use a faster connection", last.CutDelay.Seconds())}
	}
	return []string{"a track's media does not arrive in time, and viewers get a slate or silence: see present in tracks"}
}

func hasFiller(entry *media.IndexEntry) bool {
	return slices.ContainsFunc(entry.ListHostTracks(), func(track media.TrackEntry) bool { return !track.Present || track.IsBlank })
}

// replayTail returns the state after tail. It sends the changes in tail again,
// since the origin that wrote an entry may never have learned that it was saved.
func replayTail(outbox *webhook.Outbox, channel string, tail []*media.IndexRecord) stateTracker {
	tracker, changes := listTailChanges(outbox, channel, tail)
	for _, notification := range changes {
		outbox.Send(notification)
	}
	return tracker
}

// listTailChanges returns the state after tail, and the changes in it that follow those of outbox.
func listTailChanges(outbox *webhook.Outbox, channel string, tail []*media.IndexRecord) (tracker stateTracker, changes []webhook.Notification) {
	tracker.state = StateEnded
	if len(tail) == 0 {
		return tracker, nil
	}
	// Unless the state before tail is known, its first entries only establish one.
	first := tail[0].Entry.Index
	firstReported := first + stateHistoryEntries + 1
	latest, found := outbox.FindLatestUpTo(channel, media.GenerationOf(first))
	switch found = found && media.GenerationOf(latest.PartIndex) == media.GenerationOf(first); {
	case found && latest.PartIndex >= first:
		tracker.state, tracker.cause, first, firstReported = getNotifiedState(latest), latest.Cause, latest.PartIndex+1, 0
	case found:
		tracker.state = getNotifiedState(latest)
	case first == media.FirstIndex(media.GenerationOf(first)):
		firstReported = 0
	}
	for _, record := range tail {
		if entry := &record.Entry; entry.Index < first {
			tracker.delays.addEntry(entry)
		} else if tracker.observeEntry(entry) && entry.Index >= firstReported {
			changes = append(changes, tracker.describeChange(channel, entry))
		}
	}
	return tracker, changes
}

// findStateWithoutOrigin returns the state of a show that no origin will
// continue unless a host asks for one. It returns "" if an origin is due, or if
// this replica cannot tell.
func (s *Service) findStateWithoutOrigin(channel string, log replica.LogStatus) ShowState {
	record, found := s.env.Directory.FindChannel(channel)
	latest, hasLatest := s.outbox.FindLatest(channel)
	isRunning := log.Last != nil && !log.Last.EndOfShow
	var last showPosition
	switch {
	case !found, hasLatest && log.Generation == record.Generation && s.isUndoneByRestore(latest):
		return StateEnded
	case !log.IsCaughtUp, hasLatest && media.GenerationOf(latest.PartIndex) > log.Generation:
		return ""
	case !log.IsClosed && (log.HasPending || isRunning):
		return ""
	case isRunning:
		last = showPosition{session: log.LastSession, capturedAt: log.Last.CaptureTime}
	case log.Last != nil || !hasLatest || getNotifiedState(latest) == StateEnded || isOfDeletedChannel(latest, record):
	case !log.IsClosed && media.GenerationOf(latest.PartIndex) == log.Generation:
		return "" // The notification has overtaken its entry.
	default:
		last = showPosition{session: record.PreviousSession, capturedAt: record.CreatedAt}
	}
	now := s.env.Transport.Now()
	silence := now.Sub(last.capturedAt)
	// No host could return during the outage that closed the generation, or while this node lacked CPU time. Neither undoes a reported end.
	if isEndReported := hasLatest && getNotifiedState(latest) == StateEnded && (log.Last == nil || latest.PartIndex >= log.Last.Index); !last.capturedAt.IsZero() && !isEndReported {
		if silence = min(silence, s.ticks.measureTimelyDuration(time.Now())); log.IsClosed {
			silence = min(silence, log.SealAge)
		}
	}
	if !hasEndedSince(record, last.getStartTime(), now) && silence < s.env.Config.ReconnectWindow {
		return StateReconnecting
	}
	return StateEnded
}

// showPosition is what the last entry of a generation tells about its show.
type showPosition struct {
	session    uint64
	capturedAt time.Time
	endsShow   bool
}

func newShowPosition(record *media.IndexRecord) *showPosition {
	return &showPosition{session: timeline.FindSession(record), capturedAt: record.Entry.CaptureTime, endsShow: record.Entry.EndOfShow}
}

// getStartTime returns the time after which an end of the channel applies to the show. The origin may have saved entries before it learned of that end.
func (p *showPosition) getStartTime() time.Time {
	if p.session == 0 {
		return p.capturedAt
	}
	return time.UnixMicro(min(int64(p.session), p.capturedAt.UnixMicro()))
}

// isShowOpen reports whether the show that has no entry after last had not ended by the time at.
func (s *Service) isShowOpen(channel string, last *showPosition, at time.Time) bool {
	endedAt := s.env.Directory.GetChannelRecord(channel).EndedAt
	wasEnded := last.endsShow || endedAt.After(last.getStartTime()) && endedAt.Before(at)
	return !wasEnded && at.Sub(last.capturedAt) < s.env.Config.ReconnectWindow
}

// isShowContinued reports whether a generation that session starts at resumedAt continues the show of last.
func (s *Service) isShowContinued(channel string, last *showPosition, session uint64, resumedAt time.Time) bool {
	return session == last.session && !last.endsShow || s.isShowOpen(channel, last, resumedAt)
}

// isOfDeletedChannel reports whether the channel of notification is deleted, or has been created again as record.
func isOfDeletedChannel(notification webhook.Notification, record *cluster.Channel) bool {
	generation := media.GenerationOf(notification.PartIndex)
	return record.Deleted && generation <= record.Generation || generation < record.Generation && len(record.EarlierSets) == 0
}
