package checker

import (
	"math"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/topology"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/testbed/history"
	"github.com/sobel-market/livedge/internal/testbed/scenario"
)

// In the fixture, part N is captured at N*partLength, arrives arrivalAge later
// and plays playoutDelay later. The viewer is at new-york and the host in eu-west.
const (
	partLength    = 200 * time.Millisecond
	arrivalAge    = 500 * time.Millisecond
	playoutDelay  = 800 * time.Millisecond
	partCount     = 100
	framesPerPart = 6
	sessionEnd    = partCount*partLength + playoutDelay
	ownNodeName   = "new-york-edge-0"
)

// fixture is a correct history of one viewer, which a test breaks.
type fixture struct {
	scenario *scenario.Scenario
	session  history.Session
	events   []history.Event
	node     int
}

func newFixture(t *testing.T, faults ...scenario.Fault) *fixture {
	t.Helper()
	s := &scenario.Scenario{
		Duration: 30 * time.Second, ChannelPrefix: "ch", ProbesPerSecond: 1, ReadBackShare: 1, Faults: faults,
		Channels: []scenario.ChannelGroup{{Count: 1, Regions: []string{"eu-west"}}}, Viewers: []scenario.Cohort{{Count: 1}},
	}
	require.NoError(t, s.Normalize())
	f := &fixture{scenario: s, node: slices.IndexFunc(s.Topology.ListNodes(), func(node topology.Node) bool { return node.Name == ownNodeName })}
	f.session = history.Session{Popularity: scenario.PopularityTop, Bandwidth: []scenario.BandwidthStep{{Kbps: math.Inf(1)}}}
	f.add(history.Event{Kind: history.KindJoin, Session: &f.session})
	for index := range uint64(partCount) {
		capture := time.Duration(index) * partLength
		f.add(history.Event{
			Kind: history.KindListing, Time: capture + arrivalAge, Index: index, LastIndex: index, Capture: capture, LastCapture: capture, Hash: index + 1,
		})
		for _, track := range []media.Track{media.TrackAudio, media.TrackVideo0} {
			f.add(history.Event{Kind: history.KindPart, Time: capture + arrivalAge, Track: track, Index: index, Hash: index + 1, Frames: makeFrames(index)})
			f.add(history.Event{
				Kind: history.KindPlayed, Time: capture + playoutDelay, End: capture + playoutDelay + partLength, Track: track, Index: index,
				MediaStart: capture, MediaEnd: capture + partLength,
			})
		}
	}
	f.add(history.Event{Kind: history.KindLeave, Time: sessionEnd})
	return f
}

func makeFrames(index uint64) history.Frames {
	capture := time.Duration(index) * partLength
	return history.Frames{
		First: index * framesPerPart, Last: (index+1)*framesPerPart - 1, Count: framesPerPart,
		Capture: capture, MediaStart: capture, MediaEnd: capture + partLength,
	}
}

func (f *fixture) add(events ...history.Event) {
	for _, event := range events {
		event.Viewer, event.Node = 1, f.node
		f.events = append(f.events, event)
	}
}

// selection matches the events of kind for the parts first to last, on tracks or on any track.
type selection func(*history.Event) bool

func selectEvents(kind history.Kind, first, last uint64, tracks ...media.Track) selection {
	return func(event *history.Event) bool {
		return event.Kind == kind && first <= event.Index && event.Index <= last && (len(tracks) == 0 || slices.Contains(tracks, event.Track))
	}
}

func (f *fixture) change(matches selection, change func(*history.Event)) {
	for index := range f.events {
		if matches(&f.events[index]) {
			change(&f.events[index])
		}
	}
}

func (f *fixture) remove(selections ...selection) {
	for _, matches := range selections {
		f.events = slices.DeleteFunc(f.events, func(event history.Event) bool { return matches(&event) })
	}
}

// repeat adds a changed copy of each selected event.
func (f *fixture) repeat(matches selection, change func(*history.Event)) {
	for _, event := range f.events {
		if matches(&event) {
			change(&event)
			f.events = append(f.events, event)
		}
	}
}

// omit removes a part that the viewer receives. Playout starts after it, so no sample changes.
func (f *fixture) omit(index uint64, track media.Track) {
	f.remove(selectEvents(history.KindPart, index, index, track), selectEvents(history.KindPlayed, 0, index))
}

func (f *fixture) signalGap(track media.Track, first, last uint64, cause string) {
	f.add(history.Event{Kind: history.KindGap, Time: time.Duration(first) * partLength, Track: track, Index: first, LastIndex: last, Text: cause})
}

// addAnswerFrom adds the admission of the viewer by the node called name.
func (f *fixture) addAnswerFrom(name string, at time.Duration) {
	f.add(history.Event{Kind: history.KindResponse, Text: "session", Requested: at, Time: at, Status: http.StatusOK})
	f.events[len(f.events)-1].Node = slices.IndexFunc(f.scenario.Topology.ListNodes(), func(node topology.Node) bool { return node.Name == name })
}

func (f *fixture) addRedirect(requested, answered time.Duration, flags history.Flags) {
	f.add(history.Event{Kind: history.KindResponse, Text: "session", Requested: requested, Time: answered, Status: http.StatusTemporaryRedirect, Flags: flags})
}

func (f *fixture) delayPlayout(delay time.Duration, tracks ...media.Track) {
	f.change(selectEvents(history.KindPlayed, 0, partCount, tracks...), func(event *history.Event) { event.Time, event.End = event.Time+delay, event.End+delay })
}

func (f *fixture) replay() *Result {
	slices.SortStableFunc(f.events, func(a, b history.Event) int { return int(a.Time - b.Time) })
	check := New(f.scenario)
	record, hasLeft := check.NewSession(), false
	for _, event := range f.events {
		if event.Kind >= history.KindEntry {
			check.Record(&event)
		} else if !hasLeft {
			hasLeft = event.Kind == history.KindLeave
			record(&event)
		}
	}
	return check.Result()
}

func (f *fixture) check() *Result { return Conclude(f.scenario, f.replay()) }

func makeFault(kind scenario.FaultKind, target scenario.Target, at, length time.Duration) scenario.Fault {
	return scenario.Fault{Kind: kind, Target: target, At: at, For: length}
}

// addChannelIn adds a channel that nobody watches.
func (f *fixture) addChannelIn(region string) {
	f.scenario.Channels[0].Count++
	f.scenario.Channels[0].Regions = append(f.scenario.Channels[0].Regions, region)
}

// confineToSite starts every viewer at new-york, and with singleSite keeps it there.
func (f *fixture) confineToSite(singleSite bool) {
	f.scenario.Viewers[0].Sites, f.scenario.Viewers[0].SingleSite = []string{"new-york"}, singleSite
}
