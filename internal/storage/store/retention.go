package store

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/sobel-market/livedge/internal/node/statefile"
)

const (
	holdsFileName = "retention.json"
	// holdsPerRetention bounds the holds, and so how far the cutoff lags behind the clock.
	holdsPerRetention = 256
	// maxEntryDelay bounds the age at which a live entry reaches a follower.
	maxEntryDelay = 5 * time.Second
)

// hold keeps the records from Time on, in Unix milliseconds, until its Age
// reaches the retention. Age counts only the time in which a process has run.
type hold struct {
	Age  time.Duration `json:"age_ns"`
	Time int64         `json:"time_ms"`
	// isInherited marks a hold from before the start, whose Age omits the downtime. A peer's cutoff overrides it.
	isInherited bool
}

// retentionGuard keeps a wrong clock from deleting records early. It holds each
// clock reading, and the time of each live entry, for one retention of monotonic time.
type retentionGuard struct {
	path      string
	retention time.Duration
	// saveMutex orders the writes of the file.
	saveMutex sync.Mutex

	mutex sync.Mutex // guards the fields below
	// holds are in order of falling Age, which is as of agedAt.
	holds  []hold
	agedAt time.Time
	// openTime is the least time seen since the last hold was added at openedAt.
	openTime int64
	openedAt time.Time
	// isSaved is false if the file lacks a hold.
	isSaved bool
	// savedTime is the time from which the newest holds in the file keep records.
	savedTime  int64
	peerCutoff int64
}

// loadRetentionGuard reads the holds in directory. Without any, it takes newestTime,
// the time of the newest record there, for the time at which the last process ended.
func loadRetentionGuard(directory string, retention time.Duration, newestTime int64) (*retentionGuard, error) {
	now := time.Now()
	g := &retentionGuard{path: filepath.Join(directory, holdsFileName), retention: retention, agedAt: now, openedAt: now, openTime: math.MaxInt64}
	content, err := os.ReadFile(g.path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		for step := holdsPerRetention; step > 0; step-- {
			age := retention / holdsPerRetention * time.Duration(step)
			g.holds = append(g.holds, hold{Age: age - retention/holdsPerRetention, Time: max(newestTime-age.Milliseconds(), 0)})
		}
	case err != nil:
		return nil, err
	case json.Unmarshal(content, &g.holds) != nil || len(g.holds) == 0:
		// The ages are lost, so every record starts its retention again.
		g.holds = []hold{{}}
	}
	// A hold whose time has gone back keeps entries from a wrong clock, which the peers may not have seen.
	var latestTime int64
	for index, held := range g.holds {
		latestTime = max(latestTime, held.Time)
		g.holds[index].isInherited = held.Time >= latestTime-maxEntryDelay.Milliseconds()
	}
	g.savedTime = g.holds[len(g.holds)-1].Time
	return g, nil
}

// observe holds the records from unixMilliseconds on.
func (g *retentionGuard) observe(unixMilliseconds int64) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.openTime = min(g.openTime, unixMilliseconds)
}

// getRecentTime returns the least time of the last hold and of those seen since.
func (g *retentionGuard) getRecentTime() int64 {
	if count := len(g.holds); count > 0 {
		return min(g.openTime, g.holds[count-1].Time)
	}
	return g.openTime
}

// saveEarlyTimes saves the holds if the file would not keep an observed record for a whole retention.
func (g *retentionGuard) saveEarlyTimes() error {
	g.mutex.Lock()
	isCovered := g.getRecentTime() >= g.savedTime
	g.mutex.Unlock()
	if isCovered {
		return nil
	}
	return g.save(true)
}

// GetProvenCutoff returns the time before which this node's monotonic clock alone
// shows records to be older than retention, or 0 if it shows that of none.
func (s *Store) GetProvenCutoff(retention time.Duration) int64 {
	g := s.guard
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if retention > g.retention || g.openTime == math.MaxInt64 {
		return 0
	}
	cutoff := g.openTime
	for _, held := range g.holds {
		if held.Age < retention {
			cutoff = min(cutoff, held.Time)
		}
	}
	return cutoff
}

// SetPeerCutoff lets AdvanceCutoff reach cutoff, a result of GetProvenCutoff on
// other nodes, where only the time before this store was opened is in doubt.
func (s *Store) SetPeerCutoff(cutoff int64) {
	s.guard.mutex.Lock()
	defer s.guard.mutex.Unlock()
	s.guard.peerCutoff = cutoff
}

// advance returns the time before which records have expired, by both clusterTime and the holds.
func (g *retentionGuard) advance(clusterTime time.Time) (cutoff int64) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	// A reading that has gone back needs no hold: the entries that carry it get their own.
	now, reading := time.Now(), clusterTime.UnixMilli()
	if count := len(g.holds); count > 0 {
		reading = max(reading, g.holds[count-1].Time)
	}
	g.openTime = min(g.openTime, reading)
	for index := range g.holds {
		g.holds[index].Age += now.Sub(g.agedAt)
	}
	g.agedAt = now
	g.holds = slices.DeleteFunc(g.holds, func(held hold) bool { return held.Age >= g.retention })
	if now.Sub(g.openedAt) >= g.retention/holdsPerRetention {
		g.holds, g.isSaved = append(g.holds, hold{Time: g.openTime}), false
		g.openTime, g.openedAt = reading, now
	}
	cutoff = min(clusterTime.Add(-g.retention).UnixMilli(), g.openTime)
	for _, held := range g.holds {
		if held.isInherited {
			held.Time = max(held.Time, g.peerCutoff)
		}
		cutoff = min(cutoff, held.Time)
	}
	return cutoff
}

// save writes the holds if they have changed, or in any case with isForced.
func (g *retentionGuard) save(isForced bool) error {
	g.saveMutex.Lock()
	defer g.saveMutex.Unlock()
	g.mutex.Lock()
	if g.isSaved && !isForced {
		g.mutex.Unlock()
		return nil
	}
	holds := slices.Clone(g.holds)
	if g.openTime != math.MaxInt64 {
		holds = append(holds, hold{Time: g.openTime})
	}
	savedTime := g.getRecentTime()
	g.isSaved, g.savedTime = true, max(g.savedTime, savedTime)
	g.mutex.Unlock()
	content, err := json.Marshal(holds)
	if err == nil {
		err = statefile.WriteBytes(g.path, content)
	}
	if err != nil {
		return fmt.Errorf("save %s: %w", g.path, err)
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.savedTime = savedTime
	return nil
}
