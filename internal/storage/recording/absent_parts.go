package recording

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/node/replica"
)

// A saved entry can name a part that only its origin holds. If that node returns, at any later time, the part
// becomes saved and the file changes. The node's chunk log can add entries too. A Version repeats the earlier export.

// endItemPrefix precedes Version.EndIndex in its text.
const endItemPrefix = "end."

// Version is what an export did not find. Its text is like "v0.17-19,v0.31-31,end.40".
type Version struct {
	AbsentParts PartSet
	// EndIndex follows the last entry that the export has read. 0 is no limit.
	EndIndex uint64
}

// ParseVersion is the inverse of Version.String.
func ParseVersion(text string) (version Version, err error) {
	partsText, endText, hasEnd := strings.Cut(","+text, ","+endItemPrefix)
	if hasEnd {
		if version.EndIndex, err = strconv.ParseUint(endText, 10, 64); err != nil || version.EndIndex == 0 {
			return version, fmt.Errorf("item %.80q must be the last, and be %sINDEX with a positive index", endItemPrefix+endText, endItemPrefix)
		}
	}
	version.AbsentParts, err = ParsePartSet(strings.TrimPrefix(partsText, ","))
	return version, err
}

func (v Version) String() string {
	if v.EndIndex == 0 {
		return v.AbsentParts.String()
	}
	return strings.TrimPrefix(fmt.Sprintf("%s,%s%d", v.AbsentParts, endItemPrefix, v.EndIndex), ",")
}

// partSpan is the indexes of track from first to last, inclusive.
type partSpan struct {
	track       media.Track
	first, last uint64
}

// compareKey returns 0 if s contains key.
func (s partSpan) compareKey(key media.PartKey) int {
	return cmp.Or(cmp.Compare(s.track, key.Track), cmp.Compare(min(max(key.Index, s.first), s.last), key.Index))
}

// PartSet is a set of one channel's parts, in ascending order. Its text is like "v0.17-19,v0.31-31".
type PartSet []partSpan

// ParsePartSet is the inverse of PartSet.String.
func ParsePartSet(text string) (set PartSet, _ error) {
	if text == "" {
		return nil, nil
	}
	for item := range strings.SplitSeq(text, ",") {
		trackName, indexes, _ := strings.Cut(item, ".")
		firstText, lastText, _ := strings.Cut(indexes, "-")
		track, trackErr := media.ParseTrack(trackName)
		first, firstErr := strconv.ParseUint(firstText, 10, 64)
		last, lastErr := strconv.ParseUint(lastText, 10, 64)
		if cmp.Or(trackErr, firstErr, lastErr) != nil || first > last {
			return nil, fmt.Errorf("item %.80q must be TRACK.FIRST-LAST", item)
		}
		if len(set) > 0 && set[len(set)-1].compareKey(media.PartKey{Track: track, Index: first}) >= 0 {
			return nil, fmt.Errorf("item %.80q must name later parts than the item before it", item)
		}
		set = append(set, partSpan{track, first, last})
	}
	return set, nil
}

func (s PartSet) contains(key media.PartKey) bool {
	_, found := slices.BinarySearchFunc(s, key, partSpan.compareKey)
	return found
}

func (s PartSet) String() string {
	items := make([]string, len(s))
	for position, span := range s {
		items[position] = fmt.Sprintf("%s.%d-%d", span.track, span.first, span.last)
	}
	return strings.Join(items, ",")
}

// RepeatableStore is the Store of one export. A part that it has once reported as absent stays so.
type RepeatableStore struct {
	Store
	excluded PartSet
	endIndex uint64
	// mutex guards the fields below.
	mutex      sync.Mutex
	absentKeys map[media.PartKey]bool
	// scannedEnd follows the last entry that ScanIndex has returned. omitsEntries is true once it has stopped at endIndex.
	scannedEnd   uint64
	omitsEntries bool
	logEnd       LogEnd
}

// NewRepeatableStore returns store without what version lacks.
func NewRepeatableStore(store Store, version Version) *RepeatableStore {
	return &RepeatableStore{Store: store, excluded: version.AbsentParts, endIndex: cmp.Or(version.EndIndex, math.MaxUint64), absentKeys: map[media.PartKey]bool{}}
}

// ReadPart implements Store.
func (s *RepeatableStore) ReadPart(ctx context.Context, key media.PartKey) (payload []byte, err error) {
	err = replica.ErrAbsent
	if !s.excluded.contains(key) {
		payload, err = s.Store.ReadPart(ctx, key)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if errors.Is(err, replica.ErrRemoved) {
		return payload, err
	} else if s.absentKeys[key] || payload == nil && errors.Is(err, replica.ErrAbsent) {
		s.absentKeys[key] = true
		return nil, replica.ErrAbsent
	}
	return payload, err
}

// ScanIndex implements Store. It removes the excluded audio parts, which are in their records.
func (s *RepeatableStore) ScanIndex(ctx context.Context, channel string, from, to time.Time) iter.Seq2[*media.IndexRecord, error] {
	return func(yield func(*media.IndexRecord, error) bool) {
		for record, err := range s.Store.ScanIndex(ctx, channel, from, to) {
			if err == nil && !s.admitRecord(record) {
				if !to.IsZero() || s.GetLogEnd().HasLaterMedia {
					return
				}
				continue
			} else if err == nil && s.excluded.contains(media.PartKey{Track: media.TrackAudio, Index: record.Entry.Index}) {
				record = &media.IndexRecord{Entry: record.Entry, OriginState: record.OriginState}
			}
			if !yield(record, err) {
				return
			}
		}
	}
}

// admitRecord notes that a scan has reached record, and reports whether the version has it.
func (s *RepeatableStore) admitRecord(record *media.IndexRecord) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if index := record.Entry.Index; index >= s.endIndex {
		s.omitsEntries = true
		s.logEnd.addOmittedRecord(record)
		return false
	} else if index >= s.scannedEnd {
		s.scannedEnd = index + 1
		s.logEnd.addEntry(&record.Entry)
	}
	return true
}

// GetLogEnd returns what the scans so far have shown. It is complete after a scan without an end.
func (s *RepeatableStore) GetLogEnd() LogEnd {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.logEnd
}

// IsIncomplete reports whether a part was absent, or the version has left out a saved entry.
func (s *RepeatableStore) IsIncomplete() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.absentKeys) > 0 || s.omitsEntries
}

// GetVersion returns the Version that repeats the reads so far.
func (s *RepeatableStore) GetVersion() Version {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var set PartSet
	for _, key := range slices.SortedFunc(maps.Keys(s.absentKeys), func(a, b media.PartKey) int {
		return cmp.Or(cmp.Compare(a.Track, b.Track), cmp.Compare(a.Index, b.Index))
	}) {
		if position := len(set) - 1; position >= 0 && set[position].track == key.Track && set[position].last+1 == key.Index {
			set[position].last++
		} else {
			set = append(set, partSpan{key.Track, key.Index, key.Index})
		}
	}
	return Version{set, s.scannedEnd}
}
