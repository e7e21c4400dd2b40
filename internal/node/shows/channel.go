package shows

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/node/replica"
	"github.com/sobel-market/livedge/internal/storage/catalog"
)

const (
	// stepTimeout bounds the calls of one step.
	stepTimeout = 20 * time.Second
	// retryInterval follows a step or an upload that has failed.
	retryInterval = 5 * time.Second
	// maintenanceInterval is how long a channel without work stays dormant.
	maintenanceInterval = time.Minute
	// endGracePeriod is how long after the reconnect window a show without an origin may still get its last entry.
	endGracePeriod = 5 * time.Second
)

// channel is one replica's copy of a channel's catalog.
type channel struct {
	service *Service
	key     channelKey
	phase   int
	// hold is nil if the archive has everything.
	hold                    atomic.Pointer[expiryHold]
	isStepping, isUploading atomic.Bool
	isHandingOver           atomic.Bool
	// hasNewRecord makes the next step start in any phase.
	hasNewRecord atomic.Bool
	// isDeleted is from the last step.
	isDeleted atomic.Bool
	// mayHaveMissedDeletion is true from the node's start until catchUpWithArchive, unless the disk knows of the deletion.
	mayHaveMissedDeletion atomic.Bool
	// knownRecord is nil until the directory, the disk or a peer has had one.
	knownRecord atomic.Pointer[knownRecord]
	// dormantUntil is in Unix nanoseconds, and wokenAt the last time that something may have caused work.
	dormantUntil, wokenAt atomic.Int64
	// updates has one holder, who reads the log or exchanges copies.
	updates semaphore
	// saves orders the writes of the file.
	saves semaphore
	// listedAt is when the channel last listed this node. Only startStep uses it.
	listedAt time.Time
	uploader uploader
	// audience has the samples that wait for the catalog.
	audience AudienceRelay

	mutex   sync.Mutex // guards the fields below
	catalog *catalog.Catalog
	saved   savedState
	// hasCopy is false while catalog is only that of a new channel.
	hasCopy bool
	// exchangedAt is when a majority last compared their copies. It is zero after a change of the cataloger.
	exchangedAt time.Time
	// confirmedAt is the start of the latest advance that has confirmed the log's end.
	confirmedAt time.Time
	cataloger   string
	takeover
	spareState
	// wasCutOff is true if this node heard no other replica at the last step, so that one of them may have taken over.
	wasCutOff bool
	// needsExchange is true if another replica may have a later copy. replicas is that of the last step.
	needsExchange bool
	replicas      []string
	// isPeerBehind is true if another replica may lack the last checkpoint.
	isPeerBehind bool
	// hasChanged is true if catalog differs from the last checkpoint, and isUrgent if that must not wait.
	hasChanged, isUrgent bool
	// needsSave is true if the file lacks knownRecord, a peer's copy or the end of an upload.
	needsSave bool
	// hasNewAudience is true if the other replicas lack figures of the latest show.
	hasNewAudience bool
	// confirmations has the responses to the last checkpoint.
	confirmations map[string]exchangeMessage
	peerAudience  showAudience
	// confirmedRecipients is the result of listRecipients at the last handover that has succeeded.
	confirmedRecipients []string
	handoverRetryAt     time.Time
	// copies is by the name of each peer of a deleted channel.
	copies map[string]copyProgress
	// viewerCounts has the viewers in each recent Unix second.
	viewerCounts                   map[int64]int
	steppedAt, advancedAt, retryAt time.Time
}

// expiryHold keeps the parts from the capture time from on. The archive has been behind since the local time since.
type expiryHold struct{ from, since time.Time }

func newChannel(s *Service, key channelKey, phase int) *channel {
	c := &channel{
		service: s, key: key, phase: phase, listedAt: time.Now(), updates: make(semaphore, 1), saves: make(semaphore, 1),
		catalog: catalog.New(key.FirstGeneration), copies: map[string]copyProgress{}, viewerCounts: map[int64]int{}, audience: AudienceRelay{env: s.env},
	}
	c.catalog.IsPartial, c.saved = true, savedState{position: c.catalog.Position, savedAt: time.Now()}
	c.getRecord() // This sets knownRecord.
	if !s.hasListedChannels.Load() {
		c.hold.Store(&expiryHold{since: time.Now()})
	}
	return c
}

func (c *channel) wake() {
	c.wokenAt.Store(time.Now().UnixNano())
	c.dormantUntil.Store(0)
}

// startStep starts the work that is due. It does not block.
func (c *channel) startStep(ctx context.Context, tasks *sync.WaitGroup) {
	s, record := c.service, c.getRecord()
	isListed := slices.Contains(record.Replicas, s.env.Self.Name)
	c.isDeleted.Store(record.Deleted)
	status := s.log.GetLogStatus(c.key.ID)
	hasEntriesFrom := func(index uint64) bool {
		if record.Deleted {
			latest := c.catalog.GetLatest()
			// A tentative entry of a replica that was away can follow the end that the others have archived.
			return (latest == nil || !latest.IsSettled() || s.now().Sub(record.EndedAt) < deletionWait) && s.hasDeletedEntries(record, index)
		}
		return status.Last != nil && status.Last.Index >= index || media.GenerationOf(index) < record.Generation
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.updateHold(isListed || record.Deleted && c.isInvited(), hasEntriesFrom(c.saved.position.NextIndex))
	if c.startHandover(ctx, tasks, record) || c.isInvited() || isListed && (!record.Deleted || c.isPending()) {
		c.listedAt = time.Now()
	} else if time.Since(c.listedAt) > unlistedLifetime && (!isListed || s.archive == nil || !s.hasDeletedEntries(record, media.FirstIndex(c.key.FirstGeneration))) {
		// The catalog outlasts the entries from which discoverDeletedChannel would start it again.
		s.removeChannel(c)
	}
	if !isListed || record.Deleted && s.archive == nil {
		c.becomeDormant()
		return
	}
	if known := c.knownRecord.Load(); known != c.saved.record && c.hasCopy && s.archive != nil && c.isPending() {
		c.needsSave = true
	}
	if c.replicas != nil && !slices.Equal(c.replicas, record.Replicas) {
		c.needsExchange = true
	}
	c.replicas = record.Replicas
	isActive, isUnfinished := hasEntriesFrom(c.catalog.NextIndex), c.isUnfinished() || c.needsVerification()
	// An upload can finish after its replica has stopped making checkpoints.
	c.needsSave = c.needsSave || c.hold.Load() != nil && !isActive && !isUnfinished && !c.isWorking()
	needsMaintenance := c.saved.openShowCount > 0 && time.Since(c.steppedAt) > maintenanceInterval
	if !isActive && !isUnfinished && !c.needsExchange && !c.needsSave && !needsMaintenance && !c.hasChanged && !c.isPeerBehind && !c.audience.hasPending() {
		c.updateTakeover(false)
		c.becomeDormant()
		return
	}
	// Asking for a peer's state speeds up its heartbeats, so an idle channel does not.
	ordered := orderReplicas(s.env, record.Replicas)
	cataloger := ordered[0]
	isCutOff := cataloger == s.env.Self.Name && len(ordered) > 1 && s.env.Transport.Peer(ordered[1]).Silent
	if cataloger != c.cataloger || c.wasCutOff && !isCutOff {
		c.exchangedAt = time.Time{}
	}
	c.cataloger, c.wasCutOff = cataloger, isCutOff
	c.updateTakeover(isActive || isUnfinished || c.isAssisting && c.hasChanged)
	isCataloger := c.isWorking()
	if !isCataloger && c.isPeerBehind {
		// The replica that has returned may lack what this one has cataloged.
		c.needsExchange, c.isPeerBehind = true, false
	}
	if c.cataloger != s.env.Self.Name {
		s.audience.addBatch(c.audience.takeBatch())
	}
	if !isCataloger && !isActive && !isUnfinished && !c.needsExchange && !c.needsSave {
		c.becomeDormant()
	}
	if !isCataloger && !c.needsExchange && !c.needsSave || time.Now().Before(c.retryAt) || c.isStepping.Swap(true) {
		return
	}
	if time.Since(c.steppedAt) > 4*stepInterval && (isActive || isUnfinished) {
		// Another replica may have worked while this process was paused.
		c.exchangedAt = time.Time{}
	}
	c.steppedAt = time.Now()
	tasks.Go(func() {
		defer c.isStepping.Store(false)
		var hasAdvanced bool
		err := s.steps.run(ctx, func() (err error) { hasAdvanced, err = c.step(ctx, isCataloger); return err })
		if err != nil && ctx.Err() == nil {
			s.env.Logger.Debug("cannot update the show catalog", "channel", c.key.ID, "error", err)
			c.update(func() { c.retryAt = time.Now().Add(retryInterval) })
		}
		// A failed checkpoint does not keep the media from the archive.
		if hasAdvanced && s.archive != nil && ctx.Err() == nil && !c.isUploading.Swap(true) {
			tasks.Go(func() {
				defer c.isUploading.Store(false)
				c.upload(ctx)
			})
		}
	})
}

// becomeDormant stops the steps of a channel that has no work, and forgets one that has had no entry.
func (c *channel) becomeDormant() {
	idleTime := time.Since(time.Unix(0, c.wokenAt.Load()))
	if idleTime < 2*stepInterval || c.hold.Load() != nil {
		return
	}
	if c.dormantUntil.Store(time.Now().Add(maintenanceInterval).UnixNano()); !c.hasCopy && len(c.catalog.Shows) == 0 && idleTime > maintenanceInterval {
		c.service.removeChannel(c)
	}
	// A wake may have come since the first reading.
	if time.Since(time.Unix(0, c.wokenAt.Load())) < stepInterval {
		c.dormantUntil.Store(0)
	}
}

// update calls change with the mutex held.
func (c *channel) update(change func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	change()
}

// isUnfinished reports whether a show runs, or waits for the archive or the webhook.
func (c *channel) isUnfinished() bool {
	for _, show := range slices.Backward(c.catalog.Shows) {
		if show.Timeline != nil && (!show.HasEnded || c.service.archive != nil && !show.IsSettled()) {
			return true
		}
	}
	return false
}

// isPending reports whether the archive or the webhook still needs this node's copy of the channel.
func (c *channel) isPending() bool {
	return c.hold.Load() != nil || c.service.archive != nil && c.isUnfinished()
}

func (c *channel) needsVerification() bool {
	return c.service.archive != nil && slices.ContainsFunc(c.catalog.Shows, (*catalog.Show).NeedsVerification)
}

func (c *channel) updateHold(isListed, hasUnsavedEntries bool) {
	hold := &expiryHold{from: c.saved.unarchivedTime, since: time.Now()}
	if c.service.archive == nil || !isListed || hold.from.IsZero() && !hasUnsavedEntries {
		c.hold.Store(nil)
		return
	}
	previous := c.hold.Load()
	if previous != nil {
		hold.since = previous.since
	}
	if hold.from.IsZero() {
		// Without that entry, the hold keeps everything until the next checkpoint.
		if record, err := media.DecodeIndexRecord(c.service.log.ReadLocal(media.PartKey{Channel: c.key.ID, Index: c.saved.position.NextIndex})); err == nil {
			hold.from = record.Entry.CaptureTime
		}
	}
	c.hold.Store(hold)
}

func (c *channel) step(ctx context.Context, isCataloger bool) (hasAdvanced bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	if err := c.catchUpWithArchive(ctx); err != nil {
		return false, err
	}
	var needsSave bool
	if c.update(func() { needsSave = c.needsSave }); needsSave {
		_, err = c.save(ctx)
	}
	if !isCataloger {
		return false, errors.Join(err, c.updates.run(ctx, func() error { return c.exchangeCopies(ctx, false) }))
	}
	if err := c.advance(ctx, false); err != nil {
		return false, err
	}
	return true, errors.Join(err, c.checkpoint(ctx))
}

// advance adds the log's new entries to the catalog. With confirms, it has every entry that was saved before the call.
func (c *channel) advance(ctx context.Context, confirms bool) error {
	requestedAt := time.Now()
	return c.updates.run(ctx, func() error {
		s, record, startedAt := c.service, c.getRecord(), time.Now()
		var needsExchange, isOverdue, isSilent bool
		c.update(func() {
			// The calls that have waited for one scan share it.
			confirms = confirms && (c.confirmedAt.Before(requestedAt) || c.catalog.IsPartial)
			isStandby := c.cataloger != s.env.Self.Name
			needsExchange = c.needsExchange || c.exchangedAt.IsZero() || (isStandby || c.catalog.IsPartial && confirms) && time.Since(c.exchangedAt) > stepInterval
			// No scan shows whether the end of a deleted channel's show has expired.
			needsExchange = needsExchange || record.Deleted && len(c.catalog.Shows) > 0 && !c.catalog.GetLatest().HasEnded
		})
		if needsExchange {
			if err := c.exchangeCopies(ctx, false); err != nil {
				return err
			}
		}
		status := s.log.GetLogStatus(c.key.ID)
		nextIndex, err := c.addNextRecords(ctx, record)
		if err != nil {
			return err
		}
		c.update(func() {
			show := c.catalog.GetLatest()
			// A full disk takes no entry, and does not know that others have saved it.
			isSilent = show != nil && !show.HasEnded && s.now().Sub(show.Timeline.LastEntryTime) > stepInterval
			window := s.env.Config.ReconnectWindow + endGracePeriod
			// No host could return during the outage that has closed the generation, so the window starts again after it.
			isOverdue = show != nil && !show.HasEnded && s.now().Sub(show.Timeline.LastEntryTime) > window && s.now().Sub(s.startedAt) > window && (!status.IsClosed || status.SealAge > window)
		})
		isBehind := status.Last != nil && status.Last.Index >= nextIndex || media.GenerationOf(nextIndex) < record.Generation
		if !record.Deleted && (confirms || isSilent || isBehind || !status.IsCaughtUp) {
			// Entries expire once another replica's catalog has them, and a catalog that had skipped them would replace that one.
			onGap := func(gapEnd uint64) error {
				if err := c.exchangeCopies(ctx, true); err != nil {
					return err
				}
				return c.recoverInterruptedShow(ctx, gapEnd)
			}
			if err := s.reader.ScanFrom(ctx, c.key.ID, nextIndex, func(saved *media.IndexRecord) { c.addRecord(record, saved) }, onGap); err != nil {
				return fmt.Errorf("read the index of channel %s: %w", c.key.ID, err)
			}
		}
		if !record.Deleted && c.getRecord().Deleted {
			return errors.New("the channel was deleted during the scan of its index")
		}
		c.update(func() {
			if c.finishAdvance(record, isOverdue && c.catalog.NextIndex == nextIndex); confirms {
				c.confirmedAt = startedAt
			}
		})
		return nil
	})
}

// addNextRecords adds the consecutive entries on this node's disk, or of a deleted channel on any disk. It returns the index after them.
func (c *channel) addNextRecords(ctx context.Context, record *cluster.Channel) (uint64, error) {
	key := media.PartKey{Channel: c.key.ID}
	for c.update(func() { key.Index = c.catalog.NextIndex }); ; key.Index++ {
		var payload []byte
		var err error
		if !record.Deleted {
			payload = c.service.log.ReadLocal(key)
		} else if payload, err = c.readDeleted(ctx, record, key); errors.Is(err, replica.ErrUnknown) {
			return 0, err
		}
		if saved, err := media.DecodeIndexRecord(payload); err == nil {
			c.addRecord(record, saved)
		} else if record.Deleted && media.GenerationOf(key.Index) < record.Generation {
			key.Index = findNextGenerationStart(record, key.Index) - 1
		} else {
			return key.Index, nil
		}
	}
}

func (c *channel) addRecord(record *cluster.Channel, saved *media.IndexRecord) {
	if !isOwnIndex(record, saved.Entry.Index) && !isOwnIndex(c.getRecord(), saved.Entry.Index) {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err := c.catalog.AddRecord(saved, catalog.Rules{ReconnectWindow: c.service.env.Config.ReconnectWindow, EndedAt: record.EndedAt}); err != nil {
		c.service.env.Logger.Error("the replay lacks the frames of an entry", "channel", c.key.ID, "part_index", saved.Entry.Index, "error", err)
	}
	c.hasChanged, c.isUrgent = true, c.isUrgent || saved.Entry.EndOfShow
}

// finishAdvance applies what follows from the time. Every earlier generation has been read.
func (c *channel) finishAdvance(record *cluster.Channel, endsShow bool) {
	c.advancedAt = time.Now()
	c.applySamples()
	if first := media.FirstIndex(record.Generation); c.catalog.NextIndex < first && !record.Deleted {
		c.catalog.NextIndex, c.hasChanged = first, true
	}
	if show := c.catalog.GetLatest(); show != nil && !show.HasEnded && (endsShow || record.Deleted) {
		show.MarkEnded()
		c.hasChanged, c.isUrgent = true, true
	}
	if s := c.service; s.archive != nil {
		c.hasChanged = c.catalog.CloseArchived(s.now()) || c.hasChanged
	} else if needs := s.getNeeds(record); !needs.hasArchive && !needs.hasUnknown {
		c.hasChanged = c.catalog.Expire(s.now().Add(-needs.retention)) || c.hasChanged
	}
}

var errPartialCatalog = errors.New("the only copy of the channel's earlier shows may be on a replica that does not answer")
