package distribution

import "github.com/sobel-market/livedge/internal/control/cluster"

// FindSiteOwner returns the edge node that brings channel into this node's site while no node has failed.
func (h *Hub) FindSiteOwner(channel string) string { return h.router.findSiteOwner(channel) }

// NewOwnerFinder returns the FindSiteOwner of the edge node self, for channels whose replicas have never been replaced.
func NewOwnerFinder(membership cluster.Membership, self cluster.Node) func(channel string) string {
	return (&router{tier: TierEdge, self: self, directory: cluster.NewDirectory(membership)}).findSiteOwner
}

func (r *router) findSiteOwner(channel string) string {
	if candidates := r.listCandidates(channel, ""); len(candidates) > 0 && candidates[0].site == r.self.Site {
		return candidates[0].name
	}
	return r.self.Name
}
