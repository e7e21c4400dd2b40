package registry

// maxHistoryLength covers the retries of operationTimeout at over 8,000 changes a second.
const maxHistoryLength = 1 << 16

// requestHistory has the latest requests that took effect. The retry of such a
// request fails its comparison, which must not look like a conflict with another change.
type requestHistory struct {
	// start is the revision after which the history is complete.
	start     int64
	revisions map[uint64]int64
	order     []uint64
}

func (h *requestHistory) addRequest(requestID uint64, revision int64) {
	if requestID == 0 {
		h.start = revision
		return
	}
	h.revisions[requestID], h.order = revision, append(h.order, requestID)
	if len(h.order) > maxHistoryLength {
		h.start = max(h.start, h.revisions[h.order[0]])
		delete(h.revisions, h.order[0])
		h.order = h.order[1:]
	}
}
