package edge

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"

	"github.com/sobel-market/livedge/internal/cluster"
	"github.com/sobel-market/livedge/internal/httpserver"
)

// newResponder returns the responder of a request outside /live/.
func (s *Service) newResponder(request *httpserver.Request) func(*httpserver.Output) {
	switch string(request.Path) {
	case "/time":
		return s.respondWithTime
	case "/healthz":
		return s.respondWithHealth
	case "/edges":
		region, _ := findParameter(request.Query, "region")
		return s.newEdgeListResponder(string(region), usesTLS(request))
	}
	return s.assets.newResponder(request)
}

func respond(output *httpserver.Output, status int, contentType *httpserver.Field, body []byte) {
	output.Respond(status, contentType, fieldNoStore, fieldAllowOrigin)
	output.SetUrgent()
	output.Write(body)
	output.Close()
}

func (s *Service) respondWithTime(output *httpserver.Output) {
	respond(output, http.StatusOK, typeJSON, fmt.Appendf(nil, `{"server_time_us":%d}`, s.now().UnixMicro()))
}

// respondWithHealth tells a load balancer whether to use the node. A full node
// stays in use: it redirects joins itself, and still takes viewers that reconnect.
func (s *Service) respondWithHealth(output *httpserver.Output) {
	if err := s.checkReadiness(); err != nil {
		respond(output, http.StatusServiceUnavailable, typeText, fmt.Appendln(nil, err))
	} else {
		respond(output, http.StatusOK, typeText, []byte("ok\n"))
	}
}

// newEdgeListResponder lists one node of each site, nearest to region first. The default is this node's region.
func (s *Service) newEdgeListResponder(region string, isTLS bool) func(*httpserver.Output) {
	members := s.env.Directory.Members()
	if region == "" {
		region = s.env.Self.Region
	} else if !slices.Contains(members.Regions(), region) {
		return func(output *httpserver.Output) {
			respond(output, http.StatusBadRequest, typeText, fmt.Appendf(nil, "region %.80q must be one of %q\n", region, members.Regions()))
		}
	}
	body, err := json.Marshal(map[string]any{"edges": describeEdges(drawSiteNodes(members, region), isTLS)})
	if err != nil {
		panic(fmt.Errorf("encode the list of edges: %w", err))
	}
	return func(output *httpserver.Output) { respond(output, http.StatusOK, typeJSON, body) }
}

// drawSiteNodes returns a random node of each edge site that has one that is not
// draining. Regions are in order of their distance from region.
func drawSiteNodes(members *cluster.Members, region string) (nodes []cluster.Node) {
	for _, candidate := range members.RegionsByDistance(region) {
		edges := slices.Clone(members.InRegion(cluster.RoleEdge, candidate))
		rand.Shuffle(len(edges), func(i, j int) { edges[i], edges[j] = edges[j], edges[i] })
		for _, edge := range edges {
			if !edge.Draining && !slices.ContainsFunc(nodes, func(other cluster.Node) bool { return other.Site == edge.Site }) {
				nodes = append(nodes, edge)
			}
		}
	}
	return nodes
}
