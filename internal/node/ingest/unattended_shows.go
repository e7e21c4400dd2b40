package ingest

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/plan"
	"github.com/sobel-market/livedge/internal/ingest/timeline"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/node/replica"
	"github.com/sobel-market/livedge/internal/node/webhook"
	"github.com/sobel-market/livedge/internal/system/periodic"
)

const (
	// unattendedShowInterval is how often a replica looks for shows that ended without an origin to report it.
	unattendedShowInterval = time.Second
	// replayLength is the number of entries that cover the changes which a crash can take from every outbox: about 9 s, and their history.
	replayLength = 45 + stateHistoryEntries
	// recoveryTimeout bounds one attempt to recover a channel's notifications.
	recoveryTimeout = 5 * time.Second
	// maxReplayAttempts bounds how long an unreadable tail delays the report of the final state.
	maxReplayAttempts       = 3
	maxConcurrentRecoveries = 64
	// maxDeletionAge is how long a deletion can end a show. The replicas keep the deleted channel's last notification
	// for longer, so that one that has missed the show's own end learns of it.
	maxDeletionAge = time.Hour
)

// showMonitor reports the changes that no origin will: the origin was lost as it saved an entry,
// the generation was closed, or the channel was deleted. The saved entries and the channel's record
// decide, because an outbox can be behind them: after a crash, a restore or a change of replicas.
type showMonitor struct {
	*Service
	recoveries errgroup.Group

	progressMutex sync.Mutex // guards progress and its values
	// progress has the channels whose outbox is not known to have the end of the last show.
	progress map[string]*recoveryProgress
	// deletionReports has the channels for which reportDeletion is exchanging notifications.
	deletionReports sync.Map
}

// recoveryProgress is how far a channel's outbox has been compared with its other sources.
type recoveryProgress struct {
	isRecovering bool
	// needsExchange is true from a change of the record until another replica has given its notifications.
	needsExchange bool
	// attemptCounts has the attempts to replay each tail, by the index that it ends at or before.
	attemptCounts map[uint64]int
}

func newShowMonitor(service *Service) *showMonitor {
	m := &showMonitor{Service: service, progress: map[string]*recoveryProgress{}}
	m.recoveries.SetLimit(maxConcurrentRecoveries)
	return m
}

func (m *showMonitor) run(ctx context.Context) {
	var watcher sync.WaitGroup
	watcher.Go(func() { m.env.Directory.Watch(ctx, func(update cluster.Update) { m.applyUpdate(ctx, update) }) })
	periodic.Run(ctx, unattendedShowInterval, func() { m.checkChannels(ctx) })
	watcher.Wait()
	_ = m.recoveries.Wait() // No recovery returns an error.
}

func (m *showMonitor) applyUpdate(ctx context.Context, update cluster.Update) {
	m.progressMutex.Lock()
	defer m.progressMutex.Unlock()
	for _, record := range update.Channels {
		if m.reportDeletion(ctx, record); m.isReplica(record) {
			m.getOrAddProgress(record.ID).needsExchange = true
		}
	}
}

func (m *showMonitor) getOrAddProgress(channel string) *recoveryProgress {
	if m.progress[channel] == nil {
		m.progress[channel] = &recoveryProgress{attemptCounts: map[uint64]int{}}
	}
	return m.progress[channel]
}

func (m *showMonitor) isReplica(record *cluster.Channel) bool {
	return !record.Deleted && slices.Contains(listVoters(record), m.env.Self.Name)
}

// findUnreportedDeletion returns the end of the show of the last deleted channel with the ID of record, if the outbox lacks one.
func (m *showMonitor) findUnreportedDeletion(record *cluster.Channel) (webhook.Notification, bool) {
	latest, found := m.outbox.FindLatest(record.ID)
	if !found {
		return webhook.Notification{}, false
	}
	causeTime := latest.Time
	if deletion := record.LastDeletion; deletion != nil && (record.Deleted || !isOfDeletedChannel(latest, record) || media.GenerationOf(latest.PartIndex) <= deletion.Generation) {
		latest, found = m.outbox.FindLatestUpTo(record.ID, deletion.Generation)
		causeTime = deletion.Time
	} else {
		found = isOfDeletedChannel(latest, record)
	}
	if !found || getNotifiedState(latest) == StateEnded {
		return webhook.Notification{}, false
	}
	return m.newInterruption(record.ID, media.GenerationOf(latest.PartIndex), StateEnded, causeTime), true
}

func (m *showMonitor) wasDeletedWithin(record *cluster.Channel, maxAge time.Duration) bool {
	return record.LastDeletion != nil && m.env.Transport.Now().Sub(record.LastDeletion.Time) < maxAge
}

// listReplicasAtDeletion returns the other members that were replicas of the last deleted channel with the ID of record.
func (m *showMonitor) listReplicasAtDeletion(record *cluster.Channel) []string {
	names := record.Replicas
	if record.LastDeletion != nil && len(record.LastDeletion.Replicas) > 0 {
		names = record.LastDeletion.Replicas
	}
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		_, isMember := m.env.Directory.Members().FindNode(name)
		return !isMember || name == m.env.Self.Name
	})
}

// CountUnreportedDeletions returns the number of deleted channels with undelivered notifications. No drain moves those to another node.
func (s *Service) CountUnreportedDeletions() (count int) {
	for _, latest := range s.outbox.ListLatest() {
		record := s.env.Directory.GetChannelRecord(latest.Channel)
		_, lacksEnd := (&showMonitor{Service: s}).findUnreportedDeletion(&record)
		if lacksEnd || record.LastDeletion != nil && s.outbox.HasPendingUpTo(record.ID, record.LastDeletion.Generation) {
			count++
		}
	}
	return count
}

// reportDeletion ends the show of the last deleted channel with the ID of record, also if the next one is live.
// It first needs the answer of another replica, which may know of an earlier end. It reports whether the outbox lacks an end.
func (m *showMonitor) reportDeletion(ctx context.Context, record *cluster.Channel) (isPending bool) {
	if _, found := m.findUnreportedDeletion(record); !found {
		return false
	}
	report := func() error {
		defer m.deletionReports.Delete(record.ID)
		replicas := m.listReplicasAtDeletion(record)
		// No replica keeps the notifications of a channel that an earlier release has deleted.
		isInformed := len(replicas) == 0 || m.outbox.SynchronizeWith(ctx, record.ID, replicas) || record.LastDeletion == nil
		switch notification, found := m.findUnreportedDeletion(record); {
		case !found || ctx.Err() != nil:
		case record.LastDeletion != nil && !m.wasDeletedWithin(record, maxDeletionAge):
			m.outbox.MarkSettled(notification)
		case !isInformed:
		// One replica does not wait for a takeover, so that the end normally precedes the next channel's start.
		case slices.Index(record.Replicas, m.env.Self.Name) == 0:
			m.outbox.Send(notification)
		default:
			m.outbox.Hold(notification)
		}
		return nil
	}
	if _, isRunning := m.deletionReports.LoadOrStore(record.ID, true); !isRunning && !m.recoveries.TryGo(report) {
		m.deletionReports.Delete(record.ID)
	}
	return true
}

func (m *showMonitor) checkChannels(ctx context.Context) {
	m.progressMutex.Lock()
	defer m.progressMutex.Unlock()
	for _, latest := range m.outbox.ListLatest() {
		record := m.env.Directory.GetChannelRecord(latest.Channel)
		if record.Revision == 0 || record.Generation < media.GenerationOf(latest.PartIndex) {
			if m.isUndoneByRestore(latest) {
				m.endUndoneShow(latest)
			}
			continue
		}
		isRetained := m.wasDeletedWithin(&record, maxDeletionAge+recoveryTimeout) && media.GenerationOf(latest.PartIndex) <= record.LastDeletion.Generation
		switch isReplica := m.isReplica(&record); {
		case m.reportDeletion(ctx, &record):
		case !isReplica && !isRetained:
			m.outbox.Forget(record.ID)
		case isReplica && getNotifiedState(latest) != StateEnded:
			m.getOrAddProgress(record.ID)
		}
	}
	unfinished := map[string]string{}
	maps.DeleteFunc(m.progress, func(channel string, progress *recoveryProgress) bool {
		record := m.env.Directory.GetChannelRecord(channel)
		if !m.isReplica(&record) {
			return true
		} else if m.reportDeletion(ctx, &record) {
			return false
		}
		log := m.replicas.GetLogStatus(channel)
		state := m.findStateWithoutOrigin(channel, log)
		latest, hasLatest := m.outbox.FindLatest(channel)
		isUnfinished := hasLatest && getNotifiedState(latest) != StateEnded
		if log.Last != nil && (!hasLatest || latest.PartIndex < log.Last.Index) {
			isUnfinished = isUnfinished || !log.Last.EndOfShow
		}
		if _, hasOrigin := m.replicas.FindOrigin(channel); isUnfinished && (state == StateReconnecting || state == "" && !hasOrigin) {
			unfinished[channel] = plan.ShowInterrupted
		} else if isUnfinished && state == "" {
			unfinished[channel] = plan.ShowRunning
		}
		if !log.IsCaughtUp || log.Generation != record.Generation || m.startRecovery(ctx, progress, &record, log, state) {
			return false
		}
		if isUnfinished && state != "" && (!hasLatest || state != getNotifiedState(latest)) {
			m.reportState(channel, latest, log, state)
		}
		return state == StateEnded
	})
	m.unfinishedShows.Store(&unfinished)
}

// reportState reports state, the result of findStateWithoutOrigin for log. latest is set if log is empty.
func (m *showMonitor) reportState(channel string, latest webhook.Notification, log replica.LogStatus, state ShowState) {
	switch {
	case log.Last == nil:
		m.outbox.Hold(m.newInterruption(channel, media.GenerationOf(latest.PartIndex), state, latest.Time))
	case log.Last.EndOfShow:
		m.outbox.Hold(newNotification(channel, state, log.Last.Index, log.Last.CaptureTime))
	default:
		m.outbox.Hold(m.newInterruption(channel, log.Generation, state, log.Last.CaptureTime))
	}
}

// newInterruption returns the notification of a state that no entry marks, at one of the
// last two indexes of generation. Every replica therefore makes the same notification.
func (s *Service) newInterruption(channel string, generation uint32, state ShowState, causeTime time.Time) webhook.Notification {
	index := media.FirstIndex(generation+1) - 1
	if state == StateReconnecting {
		index--
	}
	notification := newNotification(channel, state, index, causeTime)
	notification.Time = s.env.Transport.Now().UTC()
	return notification
}

// reportRestart reports the interruption before first, the first entry of a generation, if the host has returned before any check found it.
func (s *Service) reportRestart(channel string, first *media.IndexEntry) {
	record := s.env.Directory.GetChannelRecord(channel)
	if len(record.EarlierSets) == 0 {
		return
	}
	latest, found := s.outbox.FindLatestUpTo(channel, media.GenerationOf(first.Index)-1)
	if found && !isOfDeletedChannel(latest, &record) && slices.Contains([]ShowState{StateLive, StateDegraded}, getNotifiedState(latest)) {
		s.outbox.Send(s.newInterruption(channel, media.GenerationOf(latest.PartIndex), StateReconnecting, latest.Time))
	}
}

// startRecovery starts the next step that the outbox of record needs to have
// every change in the channel's entries. It reports whether any is left.
func (m *showMonitor) startRecovery(ctx context.Context, progress *recoveryProgress, record *cluster.Channel, log replica.LogStatus, state ShowState) bool {
	set, endIndex := m.findUnreplayedTail(progress, record, log, state)
	needsExchange := progress.needsExchange && log.Last != nil && !log.Last.EndOfShow && state == ""
	if progress.isRecovering || set == nil && !needsExchange {
		return progress.isRecovering
	}
	progress.isRecovering = m.recoveries.TryGo(func() error {
		ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
		defer cancel()
		hasExchanged := m.outbox.Synchronize(ctx, record.ID)
		hasReplayed := set != nil && m.replayGeneration(ctx, record, set, log)
		m.progressMutex.Lock()
		defer m.progressMutex.Unlock()
		progress.isRecovering = false
		if hasExchanged && m.env.Directory.GetChannelRecord(record.ID).Revision == record.Revision {
			progress.needsExchange = false
		}
		if hasReplayed {
			progress.attemptCounts[endIndex] = maxReplayAttempts
		} else if set != nil {
			progress.attemptCounts[endIndex]++
		}
		return nil
	})
	return true
}

// findUnreplayedTail returns a generation whose last entries no origin will replay, and the key of its attempts, or nil.
// What has been over for longer than a notification is retried was reported, even if this outbox does not know it.
func (m *showMonitor) findUnreplayedTail(progress *recoveryProgress, record *cluster.Channel, log replica.LogStatus, state ShowState) (*cluster.ReplicaSet, uint64) {
	isRecent := func(at time.Time) bool { return m.env.Transport.Now().Sub(at) < webhook.MaxAge }
	if count := len(record.EarlierSets); count > 0 && isRecent(record.CreatedAt) {
		previous := &record.EarlierSets[count-1]
		endIndex := media.FirstIndex(previous.Generation+1) - 1
		// The first entry of the current generation needs another replay, since it tells whether the show continues.
		if log.Last == nil {
			endIndex--
		}
		if progress.attemptCounts[endIndex] < maxReplayAttempts {
			return previous, endIndex
		}
	}
	if state == "" || log.Last == nil || progress.attemptCounts[log.Last.Index] >= maxReplayAttempts {
		return nil, 0
	}
	latest, hasLatest := m.outbox.FindLatest(record.ID)
	if hasLatest && latest.PartIndex >= log.Last.Index || !hasLatest && log.Last.EndOfShow && !isRecent(log.Last.CaptureTime) {
		return nil, 0
	}
	return &record.ReplicaSet, log.Last.Index
}

// replayGeneration adds the changes in the last entries of set to the outbox, and reports whether it could read them.
func (m *showMonitor) replayGeneration(ctx context.Context, record *cluster.Channel, set *cluster.ReplicaSet, log replica.LogStatus) bool {
	tail, err := m.reader.ReadTail(ctx, record, set, replayLength)
	if err != nil || len(tail) == 0 {
		return err == nil
	}
	_, changes := listTailChanges(m.outbox, record.ID, tail)
	for _, notification := range changes {
		m.outbox.Hold(notification)
	}
	// Without an entry in the current generation, only this notification tells that a show has not ended.
	last := &tail[len(tail)-1].Entry
	if latest, found := m.outbox.FindLatest(record.ID); log.Last == nil && !last.EndOfShow && (!found || latest.PartIndex < last.Index && getNotifiedState(latest) == StateEnded) {
		m.outbox.Hold(m.newInterruption(record.ID, set.Generation, StateReconnecting, last.CaptureTime))
	}
	return log.Last == nil || last.EndOfShow || set.Generation == log.Generation || m.reportSupersededShow(ctx, record, tail[len(tail)-1])
}

// reportSupersededShow reports the end of the show that was interrupted after last, if it ended
// before the first entry of the current generation. It returns false if that entry cannot be read yet.
func (m *showMonitor) reportSupersededShow(ctx context.Context, record *cluster.Channel, last *media.IndexRecord) bool {
	payload, err := m.reader.ReadPart(ctx, media.PartKey{Channel: record.ID, Index: media.FirstIndex(record.Generation)})
	if err != nil {
		return errors.Is(err, replica.ErrAbsent)
	}
	first, err := media.DecodeIndexRecord(payload)
	// A first entry that ends a show only carries late frames.
	if err == nil && (first.Entry.EndOfShow || !m.isShowContinued(record.ID, newShowPosition(last), timeline.FindSession(first), getCutTime(&first.Entry))) {
		m.outbox.Hold(m.newInterruption(record.ID, media.GenerationOf(last.Entry.Index), StateEnded, last.Entry.CaptureTime))
	}
	return true
}
