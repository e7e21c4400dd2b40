package ingest

import (
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/node/replica"
	"github.com/sobel-market/livedge/internal/protocol/publish"
	"github.com/sobel-market/livedge/internal/timeline"
)

const (
	// releaseDelay is how long an origin is kept with no host and no live show.
	releaseDelay = 5 * time.Second
	// stateChangeEntries is the number of consecutive entries that move a show
	// between live and degraded.
	stateChangeEntries = 5
)

// ShowState is the state of a channel's show, as its saved entries give it.
type ShowState string

// The states of a show.
const (
	// StateLive: the host's media arrives in time on every track.
	StateLive ShowState = "live"
	// StateDegraded: viewers have had filler on some track for a second.
	StateDegraded ShowState = "degraded"
	// StateReconnecting: the host has been silent for 2 s, and viewers hold.
	StateReconnecting ShowState = "reconnecting"
	// StateEnded: the last show has ended, or there has been none.
	StateEnded ShowState = "ended"
)

// ShowEvent is a change of a show's state.
type ShowEvent struct {
	Channel string    `json:"channel"`
	State   ShowState `json:"state"`
	// PartIndex and Time, its capture time, name the entry that caused the change.
	PartIndex uint64    `json:"part_index"`
	Time      time.Time `json:"time"`
}

// show is a channel's state while this node is its origin. channel.mutex guards it.
type show struct {
	service *Service
	origin  *replica.Origin
	term    publish.Term
	cutter  *timeline.Cutter
	// host is the control lane of the current session, or nil.
	host        *connection
	hostHeardAt time.Time
	// finish is the host's Finish until it is echoed.
	finish *publish.Finish
	// neededAt is when the origin last had a host or a live show.
	neededAt     time.Time
	handedOverAt time.Time

	state ShowState
	// contraryCount is the number of latest entries that disagree with a live or degraded state.
	contraryCount int
	lastSaved     *media.IndexEntry
	events        eventLog
	// closed is closed when this node is no longer the origin.
	closed chan struct{}
}

func newShow(service *Service, origin *replica.Origin) (*show, error) {
	now, tail, nextIndex := service.env.Transport.Now(), origin.Tail(), origin.NextIndex()
	s := &show{
		service: service, origin: origin, term: publish.Term{Generation: media.GenerationOf(nextIndex), Epoch: origin.Epoch()},
		hostHeardAt: now, neededAt: now, state: StateEnded, events: eventLog{byID: map[string]*eventRecord{}}, closed: make(chan struct{}),
	}
	for _, record := range tail {
		s.observeEntry(&record.Entry)
	}
	var err error
	s.cutter, err = timeline.NewCutter(timeline.Options{
		Channel: origin.Channel(), Log: origin, NextIndex: nextIndex, Tail: tail, ReconnectWindow: service.env.Config.ReconnectWindow,
		Acknowledge: s.acknowledge, OnEntrySaved: s.handleEntrySaved, TimelineOffset: service.env.Config.Testing.TimelineOffset,
	}, now)
	if err != nil {
		return nil, err
	}
	service.metrics.shows.WithLabelValues(string(s.state)).Inc()
	return s, nil
}

func (s *show) close() {
	close(s.closed)
	s.service.metrics.shows.WithLabelValues(string(s.state)).Dec()
}

// handleMessage takes a message of the current session.
func (s *show) handleMessage(from *connection, message publish.Message) error {
	if fragment, isFragment := message.(publish.Fragment); isFragment {
		s.service.metrics.videoBytes.Add(float64(len(fragment.Data)))
		return s.cutter.AddVideoData(fragment.Track, fragment.Number, fragment.Data)
	}
	if from != s.host {
		return nil
	}
	s.hostHeardAt = s.service.env.Transport.Now()
	switch message := message.(type) {
	case publish.Frame:
		s.service.metrics.audioBytes.Add(float64(len(message.Data)))
		return s.cutter.AddFrame(message, s.hostHeardAt)
	case publish.Config:
		return s.cutter.Configure(media.TrackConfig(message))
	case publish.Standbys:
		s.origin.SetReachable(findNodeNames(s.service.env.Directory.Members(), message.URLs))
	case publish.Finish:
		s.finish = &message
		s.cutter.Finish(message.EndShow, s.hostHeardAt)
		s.echoFinish()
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

// tick reports whether the origin is no longer needed.
func (s *show) tick() bool {
	now := s.service.env.Transport.Now()
	if record, found := s.service.env.Directory.FindChannel(s.origin.Channel()); (!found || record.Ended) && s.cutter.IsLive() {
		s.cutter.Finish(true, now)
	}
	s.cutter.Tick(now)
	s.events.expire(now)
	if s.host != nil || s.cutter.IsLive() || !s.cutter.IsSettled() {
		s.neededAt = now
	}
	return now.Sub(s.neededAt) > releaseDelay
}

func (s *show) handleEntrySaved(entry *media.IndexEntry) {
	previous := s.state
	s.observeEntry(entry)
	s.service.metrics.observeEntry(entry)
	if s.state == previous {
		return
	}
	s.service.metrics.shows.WithLabelValues(string(previous)).Dec()
	s.service.metrics.shows.WithLabelValues(string(s.state)).Inc()
	s.service.env.Logger.Info("show changed state", "channel", s.origin.Channel(), "state", s.state, "part_index", entry.Index)
	s.service.onShowEvent(ShowEvent{Channel: s.origin.Channel(), State: s.state, PartIndex: entry.Index, Time: entry.CaptureTime})
}

// observeEntry updates the state and the events from a saved entry.
func (s *show) observeEntry(entry *media.IndexEntry) {
	s.lastSaved = entry
	s.events.recordEntry(entry)
	indicated := StateLive
	if hasFiller(entry) {
		indicated = StateDegraded
	}
	switch s.contraryCount++; {
	case entry.EndOfShow:
		s.state = StateEnded
	case entry.Hold:
		s.state = StateReconnecting
	case s.state == StateEnded || s.state == StateReconnecting:
		s.state = StateLive
	case s.state == indicated || s.contraryCount >= stateChangeEntries:
		s.state = indicated
	default:
		return
	}
	s.contraryCount = 0
}

func hasFiller(entry *media.IndexEntry) bool {
	return slices.ContainsFunc(entry.Tracks, func(track media.TrackEntry) bool { return !track.Present })
}
