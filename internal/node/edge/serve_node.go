package edge

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strconv"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/delivery/httpserver"
	"github.com/sobel-market/livedge/internal/protocol/push"
)

const (
	timePath   = "/time"
	resetPath  = "/reset"
	healthPath = "/healthz"
)

// isProbe reports whether path has a response of a few bytes, which players and load balancers need under any load.
func isProbe(path []byte) bool {
	return string(path) == timePath || string(path) == resetPath || string(path) == healthPath
}

// newResponder returns the responder of a request outside /live/.
func (s *Service) newResponder(request *httpserver.Request) func(*httpserver.Output) {
	switch string(request.Path) {
	case timePath:
		return s.respondWithTime
	case resetPath:
		// A page cannot close a connection on which cancelled video delays its audio.
		request.ResetIdleConnection()
		return func(output *httpserver.Output) { respond(output, http.StatusOK, typeText, nil) }
	case healthPath:
		return s.respondWithHealth
	case "/edges":
		list, err := s.listEdges(request)
		if err != nil {
			return func(output *httpserver.Output) {
				respond(output, http.StatusBadRequest, typeText, fmt.Appendln(nil, err))
			}
		}
		body, _ := json.Marshal(list) // It has only strings.
		return func(output *httpserver.Output) { respond(output, http.StatusOK, typeJSON, body) }
	}
	if bytes.HasPrefix(request.Path, []byte(replayPrefix)) {
		return s.replays.newResponder(request)
	}
	return s.assets.newResponder(request)
}

func respond(output *httpserver.Output, status int, contentType *httpserver.Field, body []byte) {
	output.Respond(status, contentType, fieldNoStore, fieldAllowOrigin)
	output.SetUrgent()
	output.SetPrivate()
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

// listEdges lists one node of each site that has one that is not draining. Regions
// are in order of their distance from the requested one, and this site leads its region.
func (s *Service) listEdges(request *httpserver.Request) (push.EdgeList, error) {
	members := s.env.Directory.Members()
	query, _ := url.ParseQuery(string(request.Query)) // The valid parameters are kept.
	region, channel := cmp.Or(query.Get("region"), s.env.Self.Region), query.Get("channel")
	limit, err := strconv.ParseUint(cmp.Or(query.Get("limit"), "1000"), 10, 16)
	switch {
	case err != nil || limit == 0:
		return push.EdgeList{}, fmt.Errorf("limit %.40q must be an integer from 1 to 65535", query.Get("limit"))
	case region != s.env.Self.Region && !slices.Contains(members.Regions(), region):
		return push.EdgeList{}, fmt.Errorf("region %.80q must be one of %q", region, members.Regions())
	}
	local := s.getSelf()
	if channel != "" {
		if err := cluster.ValidateName("channel", channel); err != nil {
			return push.EdgeList{}, err
		}
		local = s.admission.selectSiteNode(channel)
	}
	var nodes []cluster.Node
	for _, candidate := range members.RegionsByDistance(region) {
		if candidate == local.Region && (local.Name != s.env.Self.Name || !s.health.Load().isDraining) {
			nodes = append(nodes, local)
		}
		edges := members.InRegion(cluster.RoleEdge, candidate)
		for _, index := range rand.Perm(len(edges)) {
			if edge := edges[index]; !edge.Draining && !slices.ContainsFunc(nodes, func(other cluster.Node) bool { return other.Site == edge.Site }) {
				nodes = append(nodes, edge)
			}
		}
		if len(nodes) >= int(limit) {
			nodes = nodes[:limit]
			break
		}
	}
	return push.EdgeList{Edges: describeEdges(nodes, usesTLS(request))}, nil
}
