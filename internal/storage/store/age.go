package store

import (
	"encoding/json"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/node/statefile"
	"github.com/sobel-market/livedge/internal/storage/replication"
)

// agesFileName has the age, by name, of each segment with a Record.Time that is later than its seal.
const agesFileName = "segment-ages.json"

// loadAges sets segment.sealedAt for the segments of earlier processes. An age that is unknown starts at zero.
func (s *Store) loadAges() {
	var ages map[string]time.Duration
	if content, err := os.ReadFile(filepath.Join(s.options.Directory, agesFileName)); err != nil || json.Unmarshal(content, &ages) != nil {
		ages = nil
	}
	for _, log := range []*partLog{s.indexLog, s.mediaLog} {
		for _, stored := range log.segments {
			stored.sealedAt = time.Now().Add(-ages[filepath.Base(stored.path)])
		}
	}
}

// ExpireByAge deletes the segments that have been sealed for maxAge of running time, whatever their Record.Time, which
// may be from a clock that was ahead. It first passes each of their writes to forget. Call it after Expire, from the same goroutine.
func (s *Store) ExpireByAge(clusterTime time.Time, maxAge time.Duration, forget func(replication.Write)) error {
	return errors.Join(s.indexLog.expireByAge(maxAge, forget), s.mediaLog.expireByAge(maxAge, forget), s.saveAges(clusterTime))
}

func (s *Store) saveAges(clusterTime time.Time) error {
	if time.Since(s.agesSavedAt) < s.options.Retention/holdsPerRetention {
		return nil
	}
	s.agesSavedAt = time.Now()
	path, ages := filepath.Join(s.options.Directory, agesFileName), map[string]time.Duration{}
	for _, stored := range append(s.indexLog.listSealed(0), s.mediaLog.listSealed(0)...) {
		if age := time.Since(stored.sealedAt); stored.newestTime > clusterTime.Add(maxEntryDelay-age).UnixMilli() {
			ages[filepath.Base(stored.path)] = age
		}
	}
	if len(ages) == 0 {
		return os.RemoveAll(path)
	}
	content, err := json.Marshal(ages)
	if err != nil {
		return err
	}
	return statefile.WriteBytes(path, content)
}

// listSealed returns the segments that have been sealed for at least minAge.
func (l *partLog) listSealed(minAge time.Duration) []*segment {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.DeleteFunc(slices.Collect(maps.Values(l.segments)), func(candidate *segment) bool {
		return candidate.isActive.Load() || time.Since(candidate.sealedAt) < minAge
	})
}

func (l *partLog) expireByAge(maxAge time.Duration, forget func(replication.Write)) error {
	for _, aged := range l.listSealed(maxAge) {
		table, _, err := aged.loadTable()
		if err != nil {
			return err
		}
		blockKeys := map[media.PartKey]bool{}
		err = visitTable(table, aged.number, func(row *frame) {
			key, _ := splitBlockKey(row.Stream.Key(row.Slot))
			blockKeys[key] = true
			forget(row.Write)
		})
		if err != nil {
			return err
		}
		l.dropSegment(aged, blockKeys)
		if err := aged.remove(); err != nil {
			return err
		}
	}
	return nil
}

// dropSegment forgets aged, and those of blockKeys that locate no part in another segment.
func (l *partLog) dropSegment(aged *segment, blockKeys map[media.PartKey]bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	delete(l.segments, aged.number)
	l.store.usedBytes.Add(-aged.size)
	for key := range blockKeys {
		if block := l.blocks[key]; block != nil && !slices.ContainsFunc(block.parts[:], func(part storedPart) bool { return l.segments[part.segment] != nil }) {
			delete(l.blocks, key)
		}
	}
}
