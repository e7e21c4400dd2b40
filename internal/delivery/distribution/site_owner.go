package distribution

// FindSiteOwner returns the edge node that brings channel into this node's site while no node has failed.
func (h *Hub) FindSiteOwner(channel string) string { return h.router.findSiteOwner(channel) }

func (r *router) findSiteOwner(channel string) string {
	if candidates := r.listCandidates(channel, ""); len(candidates) > 0 && candidates[0].site == r.self.Site {
		return candidates[0].name
	}
	return r.self.Name
}
