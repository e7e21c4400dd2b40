package plan

import (
	"sync"
	"time"
)

// entryBurst is the time whose unused allowance an EntryLimiter saves.
const entryBurst = 2 * time.Second

// EntryRule gives the rendition cap of a site's new feeds. A node applies it when
// a feed starts, seconds before the controller learns of that feed.
type EntryRule struct {
	// Each node starts at most FeedsPerSecond feeds at RenditionCap, and any
	// others at LowestRendition.
	RenditionCap   uint8   `json:"rendition_cap"`
	FeedsPerSecond float64 `json:"feeds_per_second"`
}

// EntryLimiter applies a changing EntryRule on one node. The zero value is ready
// for concurrent use.
type EntryLimiter struct {
	mutex sync.Mutex // guards the fields below
	// tokens is the number of feeds that could start at the rule's cap at updatedAt.
	tokens    float64
	updatedAt time.Time
}

// SelectCap returns the rendition cap of a feed that starts at now.
func (l *EntryLimiter) SelectCap(now time.Time, rule EntryRule) uint8 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.tokens = min(l.tokens+rule.FeedsPerSecond*now.Sub(l.updatedAt).Seconds(), max(rule.FeedsPerSecond*entryBurst.Seconds(), 1))
	if l.updatedAt = now; l.tokens < 1 {
		return LowestRendition
	}
	l.tokens--
	return rule.RenditionCap
}
