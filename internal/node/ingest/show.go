package ingest

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/ingest/timeline"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/node/replica"
	"github.com/sobel-market/livedge/internal/protocol/publish"
)

// releaseDelay is how long an origin is kept with no host and no live show.
const releaseDelay = 5 * time.Second

// show is a channel's state while this node is its origin. channel.mutex guards it.
type show struct {
	service *Service
	origin  *replica.Origin
	term    publish.Term
	cutter  *timeline.Cutter
	record  cluster.RecordView
	worker  *originWorker
	batch   batchState
	// host is the control lane of the current session, or nil.
	host        *connection
	hostHeardAt time.Time
	// replacedLanes has the connections of the replaced hosts that send their backlogs.
	replacedLanes map[*connection]*replacedLane
	// finish is the host's Finish until it is echoed.
	finish *publish.Finish
	// neededAt is when the origin last had a host or a live show.
	neededAt     time.Time
	handedOverAt time.Time
	// isClearingEnd is true during the commit of clearFutureEnd.
	isClearingEnd atomic.Bool

	stateTracker
	lastSaved *media.IndexEntry
	// firstIndex is the index of this origin's first entry. events has those of the tail and later ones.
	firstIndex uint64
	startedAt  time.Time
	// liveSince is the cluster time at which the first entry of the current show was cut, as far as this origin knows.
	liveSince time.Time
	// liveSinceIndex is the index of that entry.
	liveSinceIndex uint64
	// generationStartedAt is when the first entry of the generation was cut, or zero if this origin does not have it.
	generationStartedAt time.Time
	// mayContinueShow is true during the first show of a later generation, if this origin has started it or has its first entry.
	mayContinueShow bool
	// isTakeover is true if the show was running before this origin.
	isTakeover   bool
	events       *eventLog
	eventLimiter eventLimiter
	transcoding  transcodingStage
	// recordRefreshed is closed once the directory has every withdrawal of access
	// that this node may have missed, and the frames from before a long outage are restored. The origin writes no entry before that.
	recordRefreshed <-chan struct{}
	// entrySaved is closed when the next entry is saved. It is nil while nothing waits for that.
	entrySaved chan struct{}
	// closed is closed when this node is no longer the origin.
	closed chan struct{}
}

func newShow(worker *originWorker, log *inheritedLog, recordRefreshed <-chan struct{}) *show {
	service := worker.channel.service
	now, origin, tail, nextIndex := service.env.Transport.Now(), log.Origin, log.tail, log.nextIndex
	s := &show{
		service: service, origin: origin, worker: worker, record: service.env.Directory.ViewRecord(origin.Channel()),
		term:        publish.Term{Generation: media.GenerationOf(nextIndex), Epoch: origin.Epoch()},
		hostHeardAt: now, neededAt: now, recordRefreshed: recordRefreshed, closed: make(chan struct{}), replacedLanes: map[*connection]*replacedLane{},
		stateTracker: replayTail(service.outbox, origin.Channel(), tail), firstIndex: nextIndex, startedAt: time.Now(), events: newEventLog(),
	}
	hasEarlierGeneration := len(service.env.Directory.GetChannelRecord(origin.Channel()).EarlierSets) > 0
	s.mayContinueShow = hasEarlierGeneration && (len(tail) == 0 || startsGeneration(&tail[0].Entry))
	for _, record := range tail {
		entry := &record.Entry
		if startsGeneration(entry) || s.lastSaved != nil && s.lastSaved.EndOfShow {
			s.liveSince, s.liveSinceIndex = getCutTime(entry), entry.Index
		}
		s.mayContinueShow = s.mayContinueShow && !entry.EndOfShow
		s.setLastSaved(&record.Entry)
		service.archive.startSave(origin.Channel(), s.events.recordEntry(s.lastSaved))
	}
	s.isTakeover = s.lastSaved != nil && !s.lastSaved.EndOfShow
	var err error
	s.cutter, err = timeline.NewCutter(timeline.Options{
		Channel: origin.Channel(), Log: log, Streamer: s, NextIndex: nextIndex, Tail: tail, ReconnectWindow: service.env.Config.ReconnectWindow,
		IsSlotLost: origin.IsSlotLost, IsHandoverDue: origin.IsHandoverDue, ContinuesShow: hasEarlierGeneration, CountLiveRenditions: origin.CountLiveRenditions,
		HasEarlierShowEnded: s.hasEarlierShowEnded, AcknowledgeReplaced: s.acknowledgeReplaced, ClusterID: service.env.Directory.Members().ClusterID,
		PreviousShowStartIndex: s.record.GetRecord().PreviousShowStartIndex, GetFirstSavableIndex: origin.GetFirstSavableIndex,
		GetAccessVersion: s.getAccessVersion, Acknowledge: s.acknowledge, OnEntrySaved: s.handleEntrySaved, TimelineOffset: service.env.Config.Testing.TimelineOffset,
	}, now)
	if err != nil {
		service.env.Logger.Error("part of the channel's timeline is unreadable, so the show continues after a discontinuity", "channel", origin.Channel(), "error", err)
	}
	s.cutter.InheritBacklogDelay(s.record.GetRecord().PreviousBacklogDelay, s.record.GetRecord().CreatedAt)
	if len(s.cutter.ListDerivedSizes()) > 0 {
		s.transcoding.demand.AssumeDemand(time.Now())
	}
	service.metrics.shows.WithLabelValues(string(s.state)).Inc()
	return s
}

func (s *show) setLastSaved(entry *media.IndexEntry) {
	if s.lastSaved = entry; startsGeneration(entry) {
		s.generationStartedAt = getCutTime(entry)
	}
}

// hasEarlierShowEnded reports whether session certainly continues no show of an earlier generation.
func (s *show) hasEarlierShowEnded(session uint64) bool {
	record := s.record.GetRecord()
	_, hasNotification := s.service.outbox.FindLatest(s.origin.Channel())
	return session != record.PreviousSession && (len(record.EarlierSets) == 0 || hasNotification && s.findState() == StateEnded)
}

func getCutTime(entry *media.IndexEntry) time.Time {
	return entry.CaptureTime.Add(entry.Duration + entry.CutDelay)
}

// getAccessVersion never falls below that of the saved entries, which an origin with an old record inherits.
func (s *show) getAccessVersion() uint64 {
	version := s.record.GetRecord().AccessVersion
	if s.lastSaved != nil && media.GenerationOf(s.lastSaved.Index) == s.term.Generation {
		return max(version, s.lastSaved.AccessVersion)
	}
	return version
}

func (s *show) close() {
	close(s.closed)
	s.stopTranscoder()
	s.service.metrics.shows.WithLabelValues(string(s.state)).Dec()
}

// handleMessage takes a message of the current session, or of a replaced host.
func (s *show) handleMessage(from *connection, message publish.Message, now time.Time) error {
	if from.start.IsReplaced {
		return s.handleReplacedMessage(from, message, now)
	}
	if s.observeUplink(message); from.hello.Lane == publish.LaneVideo {
		return s.handleVideoLaneMessage(from, s.cutter, message, now)
	} else if from != s.host {
		return nil
	}
	s.hostHeardAt = now
	switch message := message.(type) {
	case *publish.Frame:
		s.batch.audioBytes += len(message.Data)
		return s.cutter.AddFrame(*message, s.hostHeardAt)
	case publish.Config:
		return s.cutter.Configure(media.TrackConfig(message))
	case publish.Ping:
		s.cutter.HandlePing(s.hostHeardAt)
	case publish.CreditRequest:
		from.credit.addRequest(message)
	case publish.Standbys:
		s.origin.SetReachable(findNodeNames(s.service.env.Directory.Members(), message.URLs))
	case publish.Finish:
		s.finish = &message
		s.cutter.Finish(message.EndShow, s.hostHeardAt)
		s.echoFinish()
	}
	return nil
}

// backlogReceiver is a *timeline.Cutter for the current session, and otherwise a *timeline.ReplacedHost.
type backlogReceiver interface {
	AddVideoData(track media.Track, number uint64, data []byte) error
	AddBacklogFrame(header publish.Frame, config media.TrackConfig, now time.Time) error
	CountBacklogBytes() int
	AwaitsAudioBacklog() bool
}

func (s *show) handleVideoLaneMessage(from *connection, receiver backlogReceiver, message publish.Message, now time.Time) error {
	switch message := message.(type) {
	case *publish.Fragment:
		s.batch.videoBytes += len(message.Data)
		return receiver.AddVideoData(message.Track, message.Number, message.Data)
	case publish.Config:
		from.backlogConfigs[message.Track] = media.TrackConfig(message)
	case *publish.Frame:
		s.batch.audioBytes += len(message.Data)
		return receiver.AddBacklogFrame(*message, from.backlogConfigs[message.Track], now)
	}
	return nil
}

func (s *show) echoFinish() {
	if s.finish != nil && s.host != nil && s.cutter.IsSettled() {
		s.host.send(*s.finish, 0)
		s.finish = nil
	}
}

func (s *show) acknowledge(acknowledgement publish.Acknowledgement) {
	if !acknowledgement.Saved {
		s.service.metrics.discardedFrames.Add(float64(acknowledgement.FrameCount))
	}
	if s.host != nil {
		s.host.send(acknowledgement, acknowledgementDelay)
	}
}

func (s *show) handleSaved(notice media.SaveNotice) {
	s.cutter.HandleSaved(notice)
	s.echoFinish()
}

// waitForRecord returns nil once s.recordRefreshed or s.closed is closed. The caller must not hold channel.mutex.
func (s *show) waitForRecord(ctx context.Context) error {
	select {
	case <-s.recordRefreshed:
	case <-s.closed:
	case <-ctx.Done():
		return ctx.Err()
	}
	return nil
}

func (s *show) isRecordRefreshed() bool {
	select {
	case <-s.recordRefreshed:
		return true
	default:
		return false
	}
}

// tick reports whether the origin is no longer needed.
func (s *show) tick() bool {
	if !s.isRecordRefreshed() {
		return false
	}
	now := s.service.env.Transport.Now()
	s.applyEnd(now)
	s.clearFutureEnd(now)
	s.cutter.Tick(now)
	s.grantCredit()
	s.serveReplacedHosts(now)
	s.adviseBitrate()
	s.adviseSendInterval()
	if s.service.transcoders != nil {
		s.superviseTranscoder()
	}
	s.events.expire(now)
	if s.host != nil || s.cutter.IsLive() || !s.cutter.IsSettled() {
		s.neededAt = now
	}
	return now.Sub(s.neededAt) > releaseDelay
}

func (s *show) watchEntrySaved() <-chan struct{} {
	if s.stopPolling(); s.entrySaved == nil {
		s.entrySaved = make(chan struct{})
	}
	return s.entrySaved
}

func (s *show) handleEntrySaved(entry *media.IndexEntry) {
	if s.entrySaved != nil {
		close(s.entrySaved)
		s.entrySaved = nil
	}
	if s.findState() == StateEnded {
		s.liveSince, s.liveSinceIndex = getCutTime(entry), entry.Index
	}
	s.mayContinueShow = s.mayContinueShow && !entry.EndOfShow
	previous := s.state
	s.setLastSaved(entry)
	s.service.archive.startSave(s.origin.Channel(), s.events.recordEntry(entry))
	s.service.metrics.observeEntry(entry)
	if !s.observeEntry(entry) {
		return
	}
	s.service.metrics.shows.WithLabelValues(string(previous)).Dec()
	s.service.metrics.shows.WithLabelValues(string(s.state)).Inc()
	s.service.env.Logger.Info("show changed state", "channel", s.origin.Channel(), "state", s.state, "part_index", entry.Index)
	if startsGeneration(entry) {
		s.service.reportRestart(s.origin.Channel(), entry)
	}
	s.service.outbox.Send(s.describeChange(s.origin.Channel(), entry))
}
