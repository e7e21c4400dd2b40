package checker

import (
	"cmp"
	"slices"
	"time"
)

// interval is the time from from up to, but not including, to.
type interval struct{ from, to time.Duration }

// intervals are disjoint and in order.
type intervals []interval

// with returns the union of s and others. It does not change s.
func (s intervals) with(others ...interval) intervals {
	if len(others) == 0 {
		return s
	}
	all := slices.Concat(s, others)
	slices.SortFunc(all, func(a, b interval) int { return cmp.Compare(a.from, b.from) })
	union := all[:1]
	for _, next := range all[1:] {
		if last := &union[len(union)-1]; next.from <= last.to {
			last.to = max(last.to, next.to)
		} else {
			union = append(union, next)
		}
	}
	return union
}

// overlaps reports whether s has any instant from from to to, both included.
func (s intervals) overlaps(from, to time.Duration) bool {
	for _, next := range s {
		if next.from <= to && from < next.to {
			return true
		}
	}
	return false
}

// findLongestOutside returns the longest stretch from from to to that s does not touch.
func (s intervals) findLongestOutside(from, to time.Duration) (longest time.Duration) {
	for _, next := range s {
		longest = max(longest, min(next.from, to)-from)
		from = max(from, next.to)
	}
	return max(longest, to-from)
}
