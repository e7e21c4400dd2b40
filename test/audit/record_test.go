package audit

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
)

// severity selects the promises that hold during a fault.
type severity int

const (
	// severitySingle is a fault within the model.
	severitySingle severity = iota
	// severityHealthy leaves every region healthy, so it excuses no gap and no delay.
	severityHealthy
	// severityBeyondModel suspends the time limits. Only the absence of wrong answers is promised.
	severityBeyondModel
)

// The rules whose worst sample is logged for each fault.
const (
	arrivingAudioRule = "P4 age of arriving audio"
	playedAudioRule   = "P4 age of played audio"
	silenceRule       = "P4 silence in playout"
)

// record holds what all clients sent and received, and the violations in it.
type record struct {
	t         *testing.T
	startTime time.Time

	mutex sync.Mutex // guards the fields below
	// values has the first value that any client saw for each immutable fact.
	values map[string]string
	// counts has the number of samples of each check, and of other events.
	counts          map[string]int
	violationCounts map[string]int
	// loggedCounts and worstDurations start again with each fault.
	loggedCounts   map[string]int
	worstDurations map[string]time.Duration
	// durations has the measurements of each timed figure.
	durations map[string][]time.Duration
	severity  severity
	// modelTime is when the last fault beyond the model ended. No time limit counts from earlier.
	modelTime time.Time
	// videoPathTime is when the last fault ended that may withhold video. It is zero during such a fault.
	videoPathTime time.Time
	// partLossTime is when the last fault ended that may destroy saved parts. It is in the future during such a fault.
	partLossTime time.Time
}

func newRecord(t *testing.T) *record {
	return &record{
		t: t, startTime: time.Now(), videoPathTime: time.Now(),
		values: map[string]string{}, counts: map[string]int{}, violationCounts: map[string]int{}, durations: map[string][]time.Duration{},
		loggedCounts: map[string]int{}, worstDurations: map[string]time.Duration{},
	}
}

func (r *record) logEvent(format string, values ...any) {
	r.t.Logf("%s %6.2fs %s", time.Now().UTC().Format("15:04:05.000"), time.Since(r.startTime).Seconds(), fmt.Sprintf(format, values...))
}

func (r *record) countEvent(name string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.counts[name]++
}

func (r *record) getCount(name string) int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.counts[name]
}

func (r *record) setSeverity(current severity) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.severity == severityBeyondModel {
		r.modelTime = time.Now()
	}
	r.severity = current
}

func (r *record) setVideoPath(hasPath bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !hasPath {
		r.videoPathTime = time.Time{}
	} else if r.videoPathTime.IsZero() {
		r.videoPathTime = time.Now()
	}
}

// checkVideoAbsence checks the time since a viewer of live last had video, or else since video has had a path.
func (r *record) checkVideoAbsence(rule string, live *show, videoTime time.Time, subject string) {
	r.mutex.Lock()
	pathTime := r.videoPathTime
	r.mutex.Unlock()
	if !pathTime.IsZero() {
		r.checkLimit(rule, min(time.Since(videoTime), time.Since(pathTime)), live.encoding.getDecodeTime(trackVideo0, live.encoding.keyframeFrames)+recoveryLimit, subject)
	}
}

func (r *record) setPartLossTime(end time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.partLossTime = end
}

// mayBeLost reports whether a fault beyond the model may have destroyed what was saved at saveTime.
func (r *record) mayBeLost(saveTime time.Time) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return saveTime.Before(r.partLossTime)
}

func (r *record) getSeverity() severity {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.severity
}

// check records one sample of a rule that holds on a machine of any speed, and returns isMet.
func (r *record) check(rule string, isMet bool, format string, values ...any) bool {
	const maxLoggedCount = 3
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.counts[rule]++; !isMet {
		r.violationCounts[rule]++
		if r.loggedCounts[rule]++; r.loggedCounts[rule] <= maxLoggedCount {
			r.logEvent("VIOLATION of %q: %s", rule, fmt.Sprintf(format, values...))
		}
	}
	return isMet
}

// checkTimed is check for a rule that needs a machine with spare CPU.
func (r *record) checkTimed(rule string, isMet bool, format string, values ...any) {
	if *timingFlag && r.getSeverity() != severityBeyondModel {
		r.check(rule, isMet, format, values...)
	}
}

func (r *record) addDuration(figure string, measured time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.severity != severityBeyondModel {
		r.durations[figure] = append(r.durations[figure], measured)
		r.worstDurations[figure] = max(r.worstDurations[figure], measured.Round(time.Millisecond))
	}
}

// checkLimit records a duration that has a promised limit.
func (r *record) checkLimit(rule string, measured, limit time.Duration, subject string) {
	r.mutex.Lock()
	measured = min(measured, time.Since(r.modelTime))
	r.mutex.Unlock()
	r.addDuration(rule, measured)
	r.checkTimed(rule, measured <= limit, "%s: %s exceeds %s", subject, measured.Round(time.Millisecond), limit)
}

// checkConstant requires that every client sees the same value for key.
func (r *record) checkConstant(rule, key, value string) {
	r.mutex.Lock()
	expected, isKnown := r.values[rule+key]
	if !isKnown {
		r.values[rule+key] = value
	}
	r.mutex.Unlock()
	r.check(rule, !isKnown || value == expected, "%s was %s and is now %s", key, expected, value)
}

func (r *record) checkPartHash(channelID string, track int, index uint64, hash string) {
	r.checkConstant("P2 a part has one content", fmt.Sprintf("%s/%s/%d", channelID, formatTrack(track), index), hash)
}

func hashContent(content []byte) string { return fmt.Sprintf("%x", sha256.Sum256(content)) }

// endFault logs the worst audio since the previous call.
func (r *record) endFault(name string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.logEvent("%s is over: oldest arriving audio %s, oldest played audio %s, longest silence %s", name,
		r.worstDurations[arrivingAudioRule], r.worstDurations[playedAudioRule], r.worstDurations[silenceRule])
	clear(r.worstDurations)
	clear(r.loggedCounts)
}

// requireSamples fails the test for each of rules that nothing was checked against.
func (r *record) requireSamples(rules ...string) {
	for _, rule := range rules {
		if r.getCount(rule) == 0 {
			r.t.Errorf("%q has no sample", rule)
		}
	}
}

// report logs every count and figure, and fails the test if a rule was violated.
func (r *record) report() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var text strings.Builder
	for _, name := range slices.Sorted(maps.Keys(r.counts)) {
		fmt.Fprintf(&text, "\n%8d %s", r.counts[name], name)
		if count := r.violationCounts[name]; count > 0 {
			r.t.Errorf("%d of %d samples violate %q", count, r.counts[name], name)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(r.durations)) {
		sorted := slices.Sorted(slices.Values(r.durations[name]))
		p99 := sorted[len(sorted)*99/100]
		fmt.Fprintf(&text, "\n%s: p50 %d ms, p99 %d ms, max %d ms", name, sorted[len(sorted)/2].Milliseconds(), p99.Milliseconds(), sorted[len(sorted)-1].Milliseconds())
		if *timingFlag && (name == healthyDelayFigure || name == playoutDelayFigure) && p99 > delayBudget {
			r.t.Errorf("p99 %s of %q exceeds %s", p99, name, delayBudget)
		}
	}
	r.t.Log(text.String())
}
