package ingest

import (
	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/ingest/browser"
	"github.com/sobel-market/livedge/internal/protocol/publish"
)

// listSocketURLs returns the WebSocket endpoints of the nodes at publishURLs that have one, in that order.
func listSocketURLs(members *cluster.Members, publishURLs []string) (socketURLs []string) {
	for _, name := range findNodeNames(members, publishURLs) {
		if node, _ := members.FindNode(name); node.IngestURL != "" {
			socketURLs = append(socketURLs, browser.FormatSocketURL(node.IngestURL))
		}
	}
	return socketURLs
}

// hasHostURL reports whether a host knows node as url, over TLS or over WebSocket.
func hasHostURL(node cluster.Node, url string) bool {
	return url != "" && (url == node.PublishURL || url == browser.FormatSocketURL(node.IngestURL))
}

// convertRoute returns route with the URLs that host can connect to.
func (s *Service) convertRoute(host *connection, route publish.Route) publish.Route {
	if _, isSocket := host.conn.(browser.Conn); isSocket {
		route.SelfURL, route.URLs = browser.FormatSocketURL(s.env.Self.IngestURL), listSocketURLs(s.env.Directory.Members(), route.URLs)
	}
	return route
}
