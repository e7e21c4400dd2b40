package admission

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/sobel-market/livedge/internal/control/cluster"
)

func TestAlternatesKeepViewersInTheirRegion(t *testing.T) {
	for expected, names := range map[string][]string{
		"wb wa ea ": {"wa0", "wa1", "wb0", "ea0"},
		"wa ea ":    {"wa0", "wa1", "ea0"},
		"ea ":       {"wa0", "ea0"},
	} {
		var nodes []cluster.Node
		for _, name := range names {
			nodes = append(nodes, cluster.Node{Name: name, Role: cluster.RoleEdge, Region: name[:1], Site: name[:2]})
		}
		sites := ""
		for _, node := range NewNeighborhood(cluster.NewMembers(cluster.Membership{Nodes: nodes}), nodes[0]).ListStableAlternates("ch0") {
			sites += node.Site + " "
		}
		assert.Equal(t, expected, sites)
	}
}
