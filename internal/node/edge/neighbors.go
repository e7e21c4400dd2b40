package edge

import (
	"math/rand/v2"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/delivery/admission"
)

func (a *admitter) loadNeighborhood() *admission.Neighborhood {
	current, members := a.neighborhood.Load(), a.service.env.Directory.Members()
	if current == nil || current.Members != members {
		current = admission.NewNeighborhood(members, a.service.getSelf())
		a.mutex.Lock()
		defer a.mutex.Unlock()
		a.controller.SetNeighbors(current.ListNeighbors())
		a.neighborhood.Store(current)
	}
	return current
}

func (a *admitter) hasNeighbors() bool { return !a.loadNeighborhood().IsEmpty() }

// listAlternates draws one viewer's alternates, so a lost node's viewers spread out.
func (a *admitter) listAlternates() []cluster.Node {
	return a.loadNeighborhood().ListAlternates(rand.IntN)
}

func (a *admitter) listStableAlternates(channel string) []cluster.Node {
	return a.loadNeighborhood().ListStableAlternates(channel)
}
