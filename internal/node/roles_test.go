package node

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/network/transport"
	"github.com/sobel-market/livedge/internal/node/health"
	"github.com/sobel-market/livedge/internal/node/service"
	"github.com/sobel-market/livedge/internal/node/service/servicetest"
)

// startRoles starts one node of each role, named after it, and a regional node called "removed" that the others have removed.
func startRoles(t *testing.T) (nodes *servicetest.Cluster, members []cluster.Node) {
	for _, role := range []cluster.Role{cluster.RoleRegional, cluster.RoleEdge, cluster.RoleController, cluster.RoleRegistry} {
		members = append(members, cluster.Node{Name: string(role), Role: role, Region: "east"})
	}
	nodes = servicetest.Start(t, servicetest.Options{Nodes: append(members, cluster.Node{Name: "removed", Role: cluster.RoleRegional, Region: "east"})})
	remaining := cluster.Membership{Nodes: nodes.Membership.Nodes[:len(members)]}
	for _, member := range members {
		nodes.Node(member.Name).Directory.Apply(cluster.Update{Revision: 2, MembershipRevision: 2, Membership: &remaining})
	}
	return nodes, members
}

func TestMethodsRefuseEdgesAndRemovedNodes(t *testing.T) {
	nodes, members := startRoles(t)
	for _, member := range members {
		started := nodes.Node(member.Name)
		n := &node{env: started.Environment, admin: &adminServer{}}
		require.NoError(t, n.addRoleServices())
		health.Serve(started.Transport, func() health.Status { return health.Status{} })
		for _, run := range n.services {
			started.Run(run)
		}
	}
	// The request is not valid, so no handler acts on it.
	call := func(caller, server, method string) *transport.RemoteError {
		_, err := transport.CallBytes(t.Context(), nodes.Node(caller).Transport, server, method, nil)
		remoteError, isRemote := errors.AsType[*transport.RemoteError](err)
		require.True(t, isRemote, "%s calls %s on %s: %v", caller, method, server, err)
		return remoteError
	}
	var edgeMethods []string
	for method := range service.Permissions.Methods {
		isServed := false
		for _, member := range members {
			isServed = isServed || !strings.Contains(call(member.Name, member.Name, method).Message, "does not serve")
			require.True(t, call("removed", member.Name, method).IsRefusal, "%s on %s", method, member.Name)
		}
		require.True(t, isServed, "no role serves method %s", method)
		if !call("edge", "regional", method).IsRefusal {
			edgeMethods = append(edgeMethods, method)
		}
	}
	require.ElementsMatch(t, []string{"directory.poll", "directory.poll_page", "directory.get_record", "ingest.GetShowStatus", "ingest.ListEventEntries", "ingest.ListEventEntries.v2", "edge.get_offer", "replica.read_segment.v1", "shows.add_audience.v1", "shows.read_file.v1", "shows.read_thumbnail.v1"}, edgeMethods)
}

func TestMessagesNeedTheSendersRole(t *testing.T) {
	const replicationKind transport.Kind = 16
	nodes, _ := startRoles(t)
	receiver, senders := nodes.Node("controller").Transport, make(chan string, 3)
	receiver.Handle(replicationKind, func(from string, _, _ []byte) { senders <- from })
	for _, name := range []string{"removed", "edge", "regional"} {
		sender := nodes.Node(name).Transport
		sender.Send("controller", transport.Message{Kind: replicationKind, Deadline: sender.Now().Add(time.Minute)})
		// Control messages stay in order, so the response follows the delivery.
		_, err := transport.CallBytes(t.Context(), sender, "controller", "missing", nil)
		require.ErrorAs(t, err, new(*transport.RemoteError))
	}
	require.Len(t, senders, 1)
	require.Equal(t, "regional", <-senders)
}
