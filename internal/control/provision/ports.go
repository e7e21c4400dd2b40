package provision

import (
	"net"
	"strconv"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/topology"
)

// Listener is a kind of listening socket. Its value is its first port on a real machine.
type Listener int

// The listeners of a node.
const (
	ListenerRTMP    Listener = 1935
	ListenerRTMPS   Listener = 4935
	ListenerPublish Listener = 5935
	ListenerIngest  Listener = 6443
	ListenerSRT     Listener = 6935
	ListenerPeer    Listener = 7000
	ListenerAPI     Listener = 7500
	ListenerHTTP    Listener = 8080
	ListenerHTTPS   Listener = 8443
	ListenerAdmin   Listener = 9090
)

// loopbackHost is that of an admin address that is not exposed.
const loopbackHost = "127.0.0.1"

// PortAssigner returns the port of a node's listener.
type PortAssigner func(node topology.Node, listener Listener) int

// portTable has the ports of real machines by host and then by port. Its values
// name a node's listener. It is saved, so that a larger topology moves no port.
type portTable map[string]map[int]string

// assignPort gives the first listener of a kind on a host the kind's own port,
// and each further one the next free port.
func (t portTable) assignPort(node topology.Node, listener Listener) int {
	if t[node.Host] == nil {
		t[node.Host] = map[int]string{}
	}
	owner := formatOwner(node, listener)
	for port := int(listener); ; port++ {
		if current := t[node.Host][port]; current == "" || current == owner {
			t[node.Host][port] = owner
			return port
		}
	}
}

// wasAssignedElsewhere reports whether the listener of node has had port on a host that the node has left.
func (t portTable) wasAssignedElsewhere(node topology.Node, listener Listener, port string) bool {
	number, _ := strconv.Atoi(port) // No listener has port 0.
	for host, owners := range t {
		if host != node.Host && owners[number] == formatOwner(node, listener) {
			return true
		}
	}
	return false
}

func formatOwner(node topology.Node, listener Listener) string {
	return node.Name + "/" + strconv.Itoa(int(listener))
}

// CountPorts returns the number of ports that Write assigns to nodes.
func CountPorts(nodes []topology.Node) int {
	count := 0
	assignAddresses(nodes, func(topology.Node, Listener) int { count++; return count })
	return count
}

// assignAddresses assigns the optional listeners last, so that an assigner
// that counts gives the others the ports that they have without them.
func assignAddresses(topologyNodes []topology.Node, assignPort PortAssigner) (nodes []Node) {
	for _, topologyNode := range topologyNodes {
		nodes = append(nodes, assignRequiredAddresses(topologyNode, assignPort))
	}
	for index, topologyNode := range topologyNodes {
		if topologyNode.Role == cluster.RoleRegional {
			nodes[index].SRTURL = "srt://" + assignPort.formatAddress(topologyNode, ListenerSRT)
			nodes[index].IngestURL = "http://" + assignPort.formatAddress(topologyNode, ListenerIngest)
		}
	}
	return nodes
}

func (assignPort PortAssigner) formatAddress(node topology.Node, listener Listener) string {
	return net.JoinHostPort(node.Host, strconv.Itoa(assignPort(node, listener)))
}

func assignRequiredAddresses(topologyNode topology.Node, assignPort PortAssigner) Node {
	assignAddress := func(listener Listener) string { return assignPort.formatAddress(topologyNode, listener) }
	node := Node{Node: topologyNode.Node}
	node.PeerAddress = assignAddress(ListenerPeer)
	node.AdminAddress = loopbackHost + ":" + strconv.Itoa(assignPort(topologyNode, ListenerAdmin))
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
