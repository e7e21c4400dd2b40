package checker

import (
	"slices"
	"time"
)

// The limits that the promises state (docs/guarantees.md).
const (
	sampleLength = 200 * time.Millisecond
	delayBudget  = 1500 * time.Millisecond
	// maxJoinTime is when samples start in a session that has no frame yet.
	maxJoinTime = 2 * time.Second
	// pathGrace is left out of the samples after each time without a path.
	pathGrace = 2 * time.Second
	// recoveryTime is how long a path stays unhealthy after a fault or a failover.
	recoveryTime = 5 * time.Second

	maxReadBackTime  = 10 * time.Second
	maxListedAge     = 5 * time.Second
	maxFetchableAge  = 5500 * time.Millisecond
	maxFailoverFetch = 2 * time.Second
	maxAudioGap      = 2 * time.Second
	maxAudioAge      = 2 * time.Second
	// minHangTime is the silence at the end of a session from which the viewer counts as hung.
	minHangTime = 10 * time.Second
	// maxVideoReturn is in addition to one keyframe interval.
	maxVideoReturn  = 5 * time.Second
	maxContentAge   = 6 * time.Second
	maxRefusalTime  = time.Second
	maxRedirectHops = 2
)

// Rule is one check of a promise. Its name starts with the promise.
type Rule string

// The rules. docs/reference/scenarios.md describes each of them.
const (
	RuleReadBack     Rule = "P1.read_back"
	RuleSavedContent Rule = "P1.content"

	RuleForward      Rule = "P2.forward"
	RuleEntryChanged Rule = "P2.entry_changed"
	RuleListedAge    Rule = "P2.listed_age"
	RuleFetchable    Rule = "P2.fetchable"
	RuleOneContent   Rule = "P2.one_content"

	RuleDuplicate Rule = "P3.duplicate"
	RuleSkip      Rule = "P3.skip"
	RuleGapCause  Rule = "P3.gap_cause"

	RuleSilence     Rule = "P4.silence"
	RuleAudioAge    Rule = "P4.audio_age"
	RuleAlignment   Rule = "P4.alignment"
	RuleVideoReturn Rule = "P4.video_return"
	RuleFalseEnd    Rule = "P4.false_end"
	RuleHang        Rule = "P4.hang"

	RuleDelay          Rule = "P5.delay"
	RuleAdmission      Rule = "P5.admission"
	RuleContentAge     Rule = "P5.content_age"
	RuleDegradedSignal Rule = "P5.degraded_signal"
)

// Promise returns "P1" to "P5".
func (r Rule) Promise() string { return string(r[:2]) }

// isAboutContent reports whether a violation of r is a wrong answer, which lateness alone never causes.
func (r Rule) isAboutContent() bool {
	return slices.Contains([]Rule{RuleSavedContent, RuleForward, RuleEntryChanged, RuleOneContent, RuleDuplicate, RuleSkip, RuleAlignment, RuleFalseEnd}, r)
}

// Promises lists the promises.
var Promises = []string{"P1", "P2", "P3", "P4", "P5"}

// Indexes in Promises.
const (
	promiseSaved = iota
	promiseManifest
	promiseSequence
	promiseAudio
	promiseDelay
	promiseCount
)
