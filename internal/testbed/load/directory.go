package load

import (
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/protocol/push"
)

// directoryTimeout keeps a failed node from making the session late.
const directoryTimeout = 50 * time.Millisecond

// listFirstNodes returns the nodes at which the viewer's sessions may start.
func (g *Generator) listFirstNodes(v *viewer) []int {
	return slices.DeleteFunc(slices.Clone(g.siteNodes[v.Site]), func(node int) bool { return slices.Contains(v.cohort.AvoidedNodes, g.nodes[node].Name) })
}

// findFirstNode asks the viewer's node which node of its site should serve
// channel, as an application does when it lists a show. A lookup that fails stays with
// the viewer's node, as does a generator that is bound to it and cannot hand sessions over.
func (g *Generator) findFirstNode(ctx context.Context, v *viewer, channel string) int {
	home := g.nodes[v.node]
	if len(g.siteNodes[v.Site]) == 1 || g.isBoundTo(v.node) && g.Shard.HandoverPort == 0 {
		return v.node
	}
	ctx, cancel := context.WithTimeout(ctx, max(directoryTimeout, g.getLeadTime()/2))
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, home.HTTPURL+"/edges?limit=1&channel="+channel, nil)
	if err != nil {
		return v.node
	}
	response, err := g.httpClient.Do(request)
	if err != nil {
		return v.node
	}
	defer response.Body.Close()
	var list push.EdgeList
	if json.NewDecoder(response.Body).Decode(&list) != nil || len(list.Edges) == 0 {
		return v.node
	}
	if node := g.findNode(list.Edges[0].URL); slices.Contains(g.listFirstNodes(v), node) {
		return node
	}
	return v.node
}
