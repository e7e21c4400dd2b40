// Package hugepages backs the Go heap with transparent huge pages.
//
// A node touches the state of thousands of channels and connections in turn, so with
// small pages most of those accesses miss the TLB, which is expensive in a virtual
// machine. Go never asks for huge pages, and most distributions give them only
// on request. journal/edge-cost.md has the gain.
package hugepages

import (
	"fmt"
	"strings"
)

// addressRange is the addresses [start, end).
type addressRange struct{ start, end uintptr }

// findWritableRange returns the longest run of adjacent, private, writable
// mappings that contains address, or an empty range. maps has the format of /proc/self/maps.
func findWritableRange(maps string, address uintptr) (run addressRange) {
	for line := range strings.Lines(maps) {
		var mapping addressRange
		var permissions string
		if _, err := fmt.Sscanf(line, "%x-%x %s", &mapping.start, &mapping.end, &permissions); err != nil || permissions != "rw-p" {
			continue
		}
		if mapping.start == run.end {
			run.end = mapping.end
		} else if mapping.start <= address {
			run = mapping
		} else {
			break
		}
	}
	if address >= run.end {
		return addressRange{}
	}
	return run
}
