package controller

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"maps"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sobel-market/livedge/internal/control/api/httpjson"
	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/plan"
	"github.com/sobel-market/livedge/internal/network/transport"
	"github.com/sobel-market/livedge/internal/node/service"
	"github.com/sobel-market/livedge/internal/system/periodic"
)

const (
	methodCopyEvents = "timeline.copy"
	methodListEvents = "timeline.list"
	// copyInterval bounds what the loss of a controller takes from the timeline.
	copyInterval = time.Second
	// copyTimeout allows for a whole timeline on a slow link.
	copyTimeout = 10 * time.Second
	// maxKindWeight limits the events of one kind, plus the names in them. A
	// flood of one kind therefore removes no event of another.
	maxKindWeight = 6000
	// maxListedNames limits the channels of an event in the API.
	maxListedNames                   = 20
	defaultEventLimit, maxEventLimit = 100, 1000
)

// The values of Event.Kind beside placement.RungAudioOnly and placement.RungHold.
const (
	eventController    = "controller_changed"
	eventNodesLost     = "nodes_lost"
	eventNodesReturned = "nodes_returned"
	eventOrigin        = "origin_changed"
	eventRecovered     = "recovered"
	eventMove          = "move"
	eventSiteDegraded  = "site_degraded"
	eventSiteHealthy   = "site_healthy"
	eventViewersLeft   = "viewers_left"
)

// Event is one thing that happened in a round, to all of Nodes or Channels.
type Event struct {
	ID       string    `json:"id"`
	Time     time.Time `json:"time"`
	Kind     string    `json:"kind"`
	Region   string    `json:"region"`
	Site     string    `json:"site,omitempty"`
	Nodes    []string  `json:"nodes,omitempty"`
	Channels []string  `json:"channels,omitempty"`
	// ChannelCount exceeds the length of Channels if the API has shortened that.
	ChannelCount int `json:"channel_count,omitempty"`
	// To and Reason describe a move.
	To     *plan.Assignment `json:"to,omitempty"`
	Reason string           `json:"reason,omitempty"`
	// Problems are those of a site that has become degraded, and ViewerCount is how many viewers have left one.
	Problems    []string `json:"problems,omitempty"`
	ViewerCount int      `json:"viewer_count,omitempty"`
}

func compareEvents(a, b Event) int { return cmp.Or(a.Time.Compare(b.Time), cmp.Compare(a.ID, b.ID)) }

type storedEvent struct {
	Event
	// sequence counts the events that this process observed, and is 0 for a copy.
	sequence uint64
	// isProvisional keeps the event from other controllers; see timeline.addProvisional.
	isProvisional bool
}

// timeline holds the events of all regions. Every controller copies those of
// every other, so the timeline lasts for as long as one controller runs.
type timeline struct {
	// incarnation tells the other controllers that this process has restarted.
	incarnation string
	// isLoaded is set once a copy has arrived, or the first call of every other controller has failed.
	isLoaded atomic.Bool

	mutex    sync.Mutex // guards the fields below
	sequence uint64
	// events has the events of each kind, oldest first.
	events map[string][]storedEvent
}

func newTimeline() *timeline {
	return &timeline{incarnation: rand.Text(), events: map[string][]storedEvent{}}
}

// add stores events that this controller observed at now.
func (t *timeline) add(now time.Time, region string, events []Event) {
	t.addObserved(now, region, events, false)
}

// addProvisional is add for a controller that reaches no other, and so may itself be what is cut off.
func (t *timeline) addProvisional(now time.Time, region string, events []Event) {
	t.addObserved(now, region, events, true)
}

// resolveProvisional makes the provisional events ordinary ones, or removes them.
func (t *timeline) resolveProvisional(areConfirmed bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for kind, events := range t.events {
		for index := range events {
			if events[index].isProvisional && areConfirmed {
				t.sequence++
				events[index].sequence, events[index].isProvisional = t.sequence, false
			}
		}
		t.events[kind] = slices.DeleteFunc(events, func(event storedEvent) bool { return event.isProvisional })
	}
}

// findLatestNodeEvents returns the latest loss or return of each node that has one.
func (t *timeline) findLatestNodeEvents() map[string]Event {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	latest := map[string]Event{}
	for _, event := range slices.Concat(t.events[eventNodesLost], t.events[eventNodesReturned]) {
		for _, node := range event.Nodes {
			if compareEvents(event.Event, latest[node]) > 0 {
				latest[node] = event.Event
			}
		}
	}
	return latest
}

func (t *timeline) addObserved(now time.Time, region string, events []Event, isProvisional bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, event := range events {
		event.ID, event.Time, event.Region, event.ChannelCount = rand.Text(), now.UTC(), region, len(event.Channels)
		t.sequence++
		t.insert(storedEvent{event, t.sequence, isProvisional})
	}
}

// insert requires mutex.
func (t *timeline) insert(event storedEvent) {
	events := t.events[event.Kind]
	position, isDuplicate := slices.BinarySearchFunc(events, event, func(a, b storedEvent) int { return compareEvents(a.Event, b.Event) })
	if isDuplicate {
		return
	}
	events = slices.Insert(events, position, event)
	first := len(events)
	for weight := 0; first > 0 && weight < maxKindWeight; first-- {
		weight += 1 + len(events[first-1].Channels) + len(events[first-1].Nodes)
	}
	t.events[event.Kind] = events[first:]
}

// copyPosition is how far one controller has copied another's events.
type copyPosition struct {
	Incarnation string `json:"incarnation"`
	Sequence    uint64 `json:"sequence"`
}

type copyResponse struct {
	Position copyPosition `json:"position"`
	Events   []Event      `json:"events,omitempty"`
}

// serveCopy returns the events that this controller observed after position,
// or at the first contact all that it holds.
func (t *timeline) serveCopy(_ context.Context, _ string, position copyPosition) (copyResponse, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	response := copyResponse{Position: copyPosition{t.incarnation, t.sequence}}
	if position == response.Position {
		return response, nil
	}
	for _, events := range t.events {
		for _, event := range events {
			if !event.isProvisional && (position.Incarnation != t.incarnation || event.sequence > position.Sequence) {
				response.Events = append(response.Events, event.Event)
			}
		}
	}
	return response, nil
}

func (t *timeline) storeCopies(events []Event) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, event := range events {
		t.insert(storedEvent{Event: event})
	}
}

// copyFromPeers runs until ctx ends. A slow controller delays no other.
func (t *timeline) copyFromPeers(ctx context.Context, env *service.Environment) {
	var copies sync.WaitGroup
	defer copies.Wait()
	// A position is out of its channel during a copy.
	positions := map[string]chan copyPosition{}
	startCopies := func(group *sync.WaitGroup) {
		for _, peer := range env.Directory.Members().WithRole(cluster.RoleController) {
			if peer.Name == env.Self.Name {
				continue
			}
			if positions[peer.Name] == nil {
				positions[peer.Name] = make(chan copyPosition, 1)
				positions[peer.Name] <- copyPosition{}
			}
			select {
			case position := <-positions[peer.Name]:
				next := positions[peer.Name]
				group.Go(func() { next <- t.copyFromPeer(ctx, env, peer.Name, position) })
			default:
			}
		}
	}
	var firstCopies sync.WaitGroup
	startCopies(&firstCopies)
	copies.Go(func() { firstCopies.Wait(); t.isLoaded.Store(true) })
	periodic.Run(ctx, copyInterval, func() { startCopies(&copies) })
}

// checkLoaded keeps a rolling restart from stopping the last controller that has the events.
func (t *timeline) checkLoaded() error {
	if !t.isLoaded.Load() {
		return errors.New("copying the timeline from the other controllers")
	}
	return nil
}

// copyFromPeer returns the position for the next copy.
func (t *timeline) copyFromPeer(ctx context.Context, env *service.Environment, peer string, position copyPosition) copyPosition {
	ctx, cancel := context.WithTimeout(ctx, copyTimeout)
	defer cancel()
	response, err := transport.Call[copyPosition, copyResponse](ctx, env.Transport, peer, methodCopyEvents, position)
	if err != nil {
		return position
	}
	t.storeCopies(response.Events)
	t.isLoaded.Store(true)
	return response.Position
}

// eventFilter selects the newest Limit events after Since that name Channel, unless that is empty.
type eventFilter struct {
	Channel string    `json:"channel,omitempty"`
	Since   time.Time `json:"since,omitzero"`
	Limit   int       `json:"limit"`
}

func (t *timeline) serveList(_ context.Context, _ string, filter eventFilter) ([]Event, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	selected := []Event{}
	for events := range maps.Values(t.events) {
		limit := len(selected) + filter.Limit
		for _, stored := range slices.Backward(events) {
			event := stored.Event
			if len(selected) == limit || !event.Time.After(filter.Since) {
				break
			}
			if filter.Channel == "" {
				event.Channels = event.Channels[:min(len(event.Channels), maxListedNames)]
			} else if slices.Contains(event.Channels, filter.Channel) {
				event.Channels = []string{filter.Channel}
			} else {
				continue
			}
			selected = append(selected, event)
		}
	}
	return selectNewest(selected, filter.Limit), nil
}

// selectNewest returns at most limit distinct events, newest first.
func selectNewest(events []Event, limit int) []Event {
	slices.SortFunc(events, func(a, b Event) int { return compareEvents(b, a) })
	events = slices.CompactFunc(events, func(a, b Event) bool { return a.ID == b.ID })
	return events[:min(len(events), limit)]
}

func (a *routes) getTimeline(writer http.ResponseWriter, request *http.Request) (err error) {
	filter := eventFilter{Channel: request.URL.Query().Get("channel")}
	if filter.Since, err = httpjson.ReadTime(request, "since"); err != nil {
		return err
	}
	if filter.Limit, err = httpjson.ReadInteger(request, "limit", defaultEventLimit, 1, maxEventLimit); err != nil {
		return err
	}
	responses := callControllers[[]Event](request.Context(), a.env, methodListEvents, filter)
	if !slices.ContainsFunc(responses, func(events []Event) bool { return events != nil }) {
		return httpjson.Errorf(http.StatusServiceUnavailable, "no controller answers")
	}
	return httpjson.Write(writer, http.StatusOK, map[string]any{"events": selectNewest(append([]Event{}, slices.Concat(responses...)...), filter.Limit)})
}
