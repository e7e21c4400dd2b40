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

	"github.com/google/renameio/v2"
)

const (
	holdsFileName = "retention.json"
	// holdsPerRetention bounds the holds, and so how far the cutoff lags behind the clock.
	holdsPerRetention = 256
)

// hold keeps the records from Time on, in Unix milliseconds, until its Age
// reaches the retention. Age counts only the time in which a process has run.
type hold struct {
	Age  time.Duration `json:"age_ns"`
	Time int64         `json:"time_ms"`
}

// retentionGuard keeps a wrong clock from deleting records early. It holds each
// clock reading, and the time of each live entry, for one retention of monotonic time.
type retentionGuard struct {
	path      string
	retention time.Duration

	mutex sync.Mutex // guards the fields below
	// holds are in order of falling Age, which is as of agedAt.
	holds  []hold
	agedAt time.Time
	// openTime is the least time seen since the last hold was added at openedAt.
	openTime int64
	openedAt time.Time
	// isSaved is false if the file lacks a hold or a time below the last one.
	isSaved bool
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
			g.holds = append(g.holds, hold{age - retention/holdsPerRetention, max(newestTime-age.Milliseconds(), 0)})
		}
	case err != nil:
		return nil, err
	case json.Unmarshal(content, &g.holds) != nil || len(g.holds) == 0:
		// The ages are lost, so every record starts its retention again.
		g.holds = []hold{{}}
	}
	return g, nil
}

// observe holds the records from unixMilliseconds on.
func (g *retentionGuard) observe(unixMilliseconds int64) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.openTime = min(g.openTime, unixMilliseconds)
	if count := len(g.holds); count > 0 && unixMilliseconds < g.holds[count-1].Time {
		g.isSaved = false
	}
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
		cutoff = min(cutoff, held.Time)
	}
	return cutoff
}

// save writes the holds if they have changed, or with isFinal to keep their latest ages.
func (g *retentionGuard) save(isFinal bool) error {
	g.mutex.Lock()
	if g.isSaved && !isFinal {
		g.mutex.Unlock()
		return nil
	}
	holds := slices.Clone(g.holds)
	if g.openTime != math.MaxInt64 {
		holds = append(holds, hold{Time: g.openTime})
	}
	g.isSaved = true
	g.mutex.Unlock()
	content, err := json.Marshal(holds)
	if err == nil {
		err = renameio.WriteFile(g.path, content, 0o600)
	}
	if err != nil {
		return fmt.Errorf("save %s: %w", g.path, err)
	}
	return nil
}
