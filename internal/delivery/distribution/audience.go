package distribution

import "github.com/sobel-market/livedge/internal/control/transcoding"

// maxUnderservedCount is the largest count that a request carries.
const maxUnderservedCount = 1<<16 - 1

// differsNotably reports whether a change of the count of underserved viewers is worth a request.
func differsNotably(a, b int) bool { return 4*a > 5*b || 4*b > 5*a }

// ListAudiences returns the viewers behind the subscribers of each channel that has an underserved one, or of all.
func (h *Hub) ListAudiences(includesServed bool) map[string]transcoding.Audience {
	audiences := map[string]transcoding.Audience{}
	for _, s := range h.listStreams() {
		s.mutex.Lock()
		if s.need.underservedCount > 0 || includesServed && s.need.viewerCount > 0 {
			audiences[s.channel] = transcoding.Audience{Underserved: s.need.underservedCount, Viewers: s.need.viewerCount}
		}
		s.mutex.Unlock()
	}
	return audiences
}

// CountNewDemands returns how often a channel has got its first underserved viewer.
func (h *Hub) CountNewDemands() uint64 { return h.newDemandCount.Load() }
