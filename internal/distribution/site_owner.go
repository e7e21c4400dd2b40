package distribution

// FindSiteOwner returns the edge node that brings channel into this node's site while no node has failed.
func (h *Hub) FindSiteOwner(channel string) string {
	if candidates := h.router.listCandidates(channel, ""); len(candidates) > 0 && candidates[0].site == h.router.self.Site {
		return candidates[0].name
	}
	return h.router.self.Name
}
