package timeline

import (
	"slices"

	"github.com/sobel-market/livedge/internal/media"
)

// HasUnsavedEvents reports whether an event waits for its entry, or for that to be saved.
func (c *Cutter) HasUnsavedEvents() bool {
	return len(c.events) > 0 || slices.ContainsFunc(c.unsaved, func(entry *media.IndexEntry) bool { return len(entry.Events) > 0 })
}
