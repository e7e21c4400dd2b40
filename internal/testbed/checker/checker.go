// Package checker checks the promises P1 to P5 on a history and measures what
// viewers got. It works on a stream of events, with bounded memory for each
// session and channel, and shares no packaging or playlist code with the nodes.
package checker

import (
	"cmp"
	"fmt"
	"net/http"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/testbed/history"
	"github.com/sobel-market/livedge/internal/testbed/scenario"
)

// Checker is a history.Recorder.
type Checker struct {
	// OnViolation, if set, receives the violations that the result keeps as examples.
	OnViolation func(Violation)

	scenario       *scenario.Scenario
	health         *health
	channels       []scenario.Channel
	contents       []channelContents
	windowStarts   []time.Duration
	digestSampling uint64
	// siteOfNode has the index of each edge node's site.
	siteOfNode []int
	checkCount [promiseCount]atomic.Int64

	cells sync.Map // CellKey to *lockedTally
	paths sync.Map // pathKey to *path
	// recentEvents maps the viewer of each open session to its *history.Recent, which only that session's calls use.
	recentEvents sync.Map

	mutex  sync.Mutex
	result Result // without Cells and Checks
}

type lockedTally struct {
	sync.Mutex
	Tally
}

type pathKey struct {
	site, group  int
	originRegion string
	singleSite   bool
}

// New returns a Checker for a run of s.
func New(s *scenario.Scenario) *Checker {
	c := &Checker{scenario: s, health: newHealth(s), channels: s.ListChannels(), windowStarts: listWindowStarts(s), result: newResult()}
	c.contents = make([]channelContents, len(c.channels))
	c.digestSampling = chooseDigestSampling(len(c.channels), s.Duration)
	c.siteOfNode = make([]int, len(c.health.nodes))
	for siteIndex, site := range s.Topology.Sites {
		for index, node := range c.health.nodes {
			if node.Site == site.Name {
				c.siteOfNode[index] = siteIndex
			}
		}
	}
	return c
}

// NewSession implements history.Recorder.
func (c *Checker) NewSession() func(*history.Event) { return (&session{checker: c}).record }

// Record implements history.Recorder.
func (c *Checker) Record(event *history.Event) {
	switch event.Kind {
	case history.KindEntry:
		c.checkEntry(event)
	case history.KindProbe:
		c.checkProbe(event)
	case history.KindReadBack:
		c.checkReadBack(event)
	default:
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.result.addGeneratorEvent(event, c.channels[event.Channel].ID)
	}
}

// Result returns what the events so far amount to.
func (c *Checker) Result() *Result {
	result := newResult()
	c.mutex.Lock()
	result.Merge(&c.result)
	c.mutex.Unlock()
	for promise := range c.checkCount {
		result.Checks[promise] = c.checkCount[promise].Load()
	}
	c.cells.Range(func(key, value any) bool {
		cell, tally := &Cell{CellKey: key.(CellKey)}, value.(*lockedTally)
		tally.Lock()
		cell.Merge(&tally.Tally)
		tally.Unlock()
		result.Cells = append(result.Cells, cell)
		return true
	})
	return &result
}

// SummarizeSecond returns the figures of the second that contains at, and the
// number of violations so far.
func (c *Checker) SummarizeSecond(at time.Duration) (figures Figures, violationCount int64) {
	var total Tally
	for _, region := range c.scenario.Topology.Regions {
		if value, found := c.cells.Load(CellKey{Region: region.Name, From: at.Truncate(time.Second)}); found {
			tally := value.(*lockedTally)
			tally.Lock()
			total.Merge(&tally.Tally)
			tally.Unlock()
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, count := range c.result.Violations {
		violationCount += count
	}
	return total.Summarize(), violationCount
}

func (c *Checker) getTally(key CellKey) *lockedTally {
	value, found := c.cells.Load(key)
	if !found {
		value, _ = c.cells.LoadOrStore(key, &lockedTally{})
	}
	return value.(*lockedTally)
}

// findWindow returns the time window of the cells that contains at.
func (c *Checker) findWindow(at time.Duration) interval {
	next := max(sort.Search(len(c.windowStarts), func(index int) bool { return c.windowStarts[index] > at }), 1)
	if next == len(c.windowStarts) {
		return interval{c.windowStarts[next-1], scenario.Never}
	}
	return interval{c.windowStarts[next-1], c.windowStarts[next]}
}

func (c *Checker) getPath(site int, channel scenario.Channel, singleSite bool) *path {
	key := pathKey{site, channel.GroupIndex, channel.Region, singleSite}
	value, found := c.paths.Load(key)
	if !found {
		value, _ = c.paths.LoadOrStore(key, c.health.derivePath(site, channel, singleSite))
	}
	return value.(*path)
}

func (c *Checker) getNodeName(node int) string {
	if node == history.UnknownNode {
		return "an unknown node"
	}
	return c.health.nodes[node].Name
}

// isNodeDown reports whether the schedule excuses node from answering between from and to.
func (c *Checker) isNodeDown(node int, from, to time.Duration) bool {
	return node != history.UnknownNode && c.health.nodeDown[node].overlaps(from, to)
}

// report counts a violation. It formats the message only for an example.
func (c *Checker) report(rule Rule, event *history.Event, format string, arguments ...any) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.result.Violations[rule]++
	c.result.ViolationSeconds[min(max(int(event.Time/time.Second), 0), int((c.scenario.Duration-1)/time.Second))]++
	if !isExample(rule, c.result.Violations[rule]) {
		return
	}
	channel := c.channels[event.Channel]
	violation := Violation{
		Rule: rule, Seconds: event.Time.Round(time.Millisecond).Seconds(), Viewer: event.Viewer, Channel: channel.ID, Origin: channel.Region,
		Node: c.getNodeName(event.Node), Message: fmt.Sprintf(format, arguments...),
	}
	if recent, found := c.recentEvents.Load(event.Viewer); found && rule.isAboutContent() {
		violation.History = recent.(*history.Recent).Format(c.getNodeName)
	}
	c.result.Examples = append(c.result.Examples, violation)
	if c.OnViolation != nil {
		c.OnViolation(violation)
	}
}

// isExample selects the first violations of a rule, and then ever fewer.
func isExample(rule Rule, count int64) bool {
	return count <= 8 || count&(count-1) == 0 || rule.isAboutContent() && count <= 64
}

func (c *Checker) checkReadBack(event *history.Event) {
	c.checkCount[promiseSaved].Add(1)
	sent, read := event.Sent, event.Frames
	switch elapsed := event.Time - event.Requested; {
	case event.Status != http.StatusOK && c.health.multipleLoss.overlaps(event.Requested-recoveryTime, event.Time):
	case event.Status != http.StatusOK:
		outcome := map[int]string{0: "gets no response", http.StatusNotFound: "is wrongly reported absent", http.StatusServiceUnavailable: "is unavailable"}[event.Status]
		c.report(RuleReadBack, event, "acknowledged part %s/%d %s (status %d) after %s: %s", event.Track, event.Index, cmp.Or(outcome, "fails"), event.Status, round(elapsed), event.Text)
	case elapsed > maxReadBackTime:
		c.report(RuleReadBack, event, "acknowledged part %s/%d took %s to read", event.Track, event.Index, round(elapsed))
	case read.Defect != "" || read.First != sent.First || read.Count != sent.Count || read.Digest != sent.Digest:
		c.report(RuleSavedContent, event, "part %s/%d was acknowledged as %d frames from %d with digest %x, and reads back as %d frames from %d with digest %x %s",
			event.Track, event.Index, sent.Count, sent.First, sent.Digest, read.Count, read.First, read.Digest, read.Defect)
	case !event.Flags.Has(history.FlagBacklog) && event.Track != media.TrackAudio:
		// Late frames are in no part, and an earlier release saves late audio while its live URL stays silence.
		c.checkDigest(event)
	}
	c.checkSamples(event)
}

func (c *Checker) checkProbe(event *history.Event) {
	c.checkCount[promiseManifest].Add(1)
	age, elapsed := event.Time-event.Capture, event.Time-event.Requested
	if event.Status == 0 {
		// Without a response, the age at the request decides.
		age = event.Requested - event.Capture
	}
	switch isOK := event.Status == http.StatusOK; {
	case c.isNodeDown(event.Node, event.Requested, event.Time):
	case event.Flags.Has(history.FlagPlaylist):
		if isOK && age >= maxListedAge {
			c.report(RuleListedAge, event, "%s lists media that is %s old", event.Text, round(age))
		}
	case isOK && event.Size > 0 && event.Requested-event.Capture > maxContentAge:
		c.report(RuleContentAge, event, "%s answers 200 for media that was %s old at the request", event.Text, round(event.Requested-event.Capture))
	case !isOK && age < maxFetchableAge:
		c.report(RuleFetchable, event, "listed URI %s answers status %d after %s, at age %s (failover: %t)",
			event.Text, event.Status, round(elapsed), round(age), event.Flags.Has(history.FlagFailover))
	case event.Flags.Has(history.FlagFailover) && isOK && elapsed > maxFailoverFetch:
		c.report(RuleFetchable, event, "%s, listed by a lost site, took %s at another site", event.Text, round(elapsed))
	case !isOK && event.Requested-event.Capture < maxFetchableAge && elapsed > maxFailoverFetch:
		c.report(RuleFetchable, event, "listed URI %s, requested at age %s, answers status %d after %s",
			event.Text, round(event.Requested-event.Capture), event.Status, round(elapsed))
	case isOK && event.Hash != 0:
		c.checkContent(event)
	}
}

func round(duration time.Duration) time.Duration { return duration.Round(time.Millisecond) }
