package provision

import (
	"net"
	"strconv"

	"github.com/sobel-market/livedge/internal/cluster"
	"github.com/sobel-market/livedge/internal/topology"
)

// Listener is a kind of listening socket. Its value is its first port on a real machine.
type Listener int

// The listeners of a node.
const (
	ListenerRTMP    Listener = 1935
	ListenerRTMPS   Listener = 4935
	ListenerPublish Listener = 5935
	ListenerPeer    Listener = 7000
	ListenerAPI     Listener = 7500
	ListenerHTTP    Listener = 8080
	ListenerHTTPS   Listener = 8443
	ListenerAdmin   Listener = 9090
)

// PortAssigner returns a port on host that it has not returned before.
type PortAssigner func(host string, listener Listener) int

// NewFixedPorts returns an assigner for real machines. The first listener of a
// kind on a host gets the kind's own port, and each further one the next port.
func NewFixedPorts() PortAssigner {
	type hostPort struct {
		host string
		port int
	}
	assigned := map[hostPort]bool{}
	return func(host string, listener Listener) int {
		address := hostPort{host, int(listener)}
		for assigned[address] {
			address.port++
		}
		assigned[address] = true
		return address.port
	}
}

// CountPorts returns the number of ports that Write assigns to nodes.
func CountPorts(nodes []topology.Node) int {
	count := 0
	for _, node := range nodes {
		assignAddresses(node, func(string, Listener) int { count++; return count })
	}
	return count
}

func assignAddresses(topologyNode topology.Node, assignPort PortAssigner) Node {
	assignAddress := func(listener Listener) string {
		return net.JoinHostPort(topologyNode.Host, strconv.Itoa(assignPort(topologyNode.Host, listener)))
	}
	node := Node{Node: topologyNode.Node}
	node.PeerAddress = assignAddress(ListenerPeer)
	node.AdminAddress = "127.0.0.1:" + strconv.Itoa(assignPort(topologyNode.Host, ListenerAdmin))
	if node.Role != cluster.RoleEdge {
		node.APIURL = "http://" + assignAddress(ListenerAPI)
	}
	switch node.Role {
	case cluster.RoleRegional:
		node.RTMPURL = "rtmp://" + assignAddress(ListenerRTMP)
		node.RTMPSURL = "rtmps://" + assignAddress(ListenerRTMPS)
		node.PublishURL = "livedge://" + assignAddress(ListenerPublish)
	case cluster.RoleEdge:
		node.HTTPURL = "http://" + assignAddress(ListenerHTTP)
		node.HTTPSURL = "https://" + assignAddress(ListenerHTTPS)
	}
	return node
}
