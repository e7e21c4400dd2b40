package edge

import (
	"cmp"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/delivery/httpserver"
	"github.com/sobel-market/livedge/internal/protocol/push"
)

// joinRequest is what a response with absolute URLs needs of its request.
type joinRequest struct {
	host  string
	isTLS bool
	// socket is nil if the system cannot measure the connection.
	socket httpserver.Socket
	// isProxied is true if the request shows that socket ends at a proxy.
	isProxied bool
	// isMeasured is true if the viewer times the transfer of the response.
	isMeasured bool
	// awaitsShow is true if the viewer knows that no show was live a moment ago.
	awaitsShow bool
	// isAdmitted is true for a new join that has passed admission.
	isAdmitted bool
	// deferred is the request for a session whose admission waits for the show, or nil.
	deferred *httpserver.Request
}

func newJoinRequest(request *httpserver.Request) *joinRequest {
	_, isMeasured := findParameter(request.Query, push.MeasureParameter)
	_, awaitsShow := findParameter(request.Query, push.WaitParameter)
	isTLS := usesTLS(request)
	return &joinRequest{
		host: string(request.Host), isTLS: isTLS, socket: request.Socket, isProxied: request.IsForwarded || isTLS && !request.IsTLS,
		isMeasured: isMeasured, awaitsShow: awaitsShow,
	}
}

// describePath offers adaptation if the connection may be the viewer's own, and adds what the viewer needs to check that.
func (j *joinRequest) describePath(session *push.Session) {
	if j.socket != nil && !j.isProxied {
		peer := httpserver.DescribePeer(j.socket)
		session.Adapts, session.PeerPort, session.RoundTripMicroseconds = true, peer.Port, peer.MinRoundTrip.Microseconds()
	}
}

// usesTLS reports whether the viewer's own connection has TLS, which a proxy may have terminated.
func usesTLS(request *httpserver.Request) bool {
	_, isDeclared := findParameter(request.Query, push.TLSParameter)
	return request.IsTLS || isDeclared
}

// getBaseURL returns the URL at which the viewer reaches self, which may be a proxy's.
func (j *joinRequest) getBaseURL(self cluster.Node) string {
	if j.isTLS {
		return cmp.Or(self.PublicURL, "https://"+j.host)
	}
	return cmp.Or(self.PublicURL, "http://"+j.host)
}

// selectURL returns the base URL at which viewers reach node: its public URL, or
// else the one with TLS if isTLS is set or node has no other.
func selectURL(node cluster.Node, isTLS bool) string {
	if isTLS {
		return cmp.Or(node.PublicURL, node.HTTPSURL, node.HTTPURL)
	}
	return cmp.Or(node.PublicURL, node.HTTPURL, node.HTTPSURL)
}

func describeEdge(node cluster.Node, url string) push.Edge {
	return push.Edge{Node: node.Name, Site: node.Site, Region: node.Region, URL: url}
}

func describeEdges(nodes []cluster.Node, isTLS bool) []push.Edge {
	edges := make([]push.Edge, len(nodes))
	for index, node := range nodes {
		edges[index] = describeEdge(node, selectURL(node, isTLS))
	}
	return edges
}
