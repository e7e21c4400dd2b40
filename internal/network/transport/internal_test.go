package transport

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/network/transport/clock"
)

func TestParseProxy(t *testing.T) {
	settings, err := parseProxy("socks5://127.0.0.1:1080?direct=site", "a")
	require.NoError(t, err)
	require.Equal(t, &proxy{scheme: "socks5", address: "127.0.0.1:1080", user: "a", isDirectInSite: true}, settings)
	for _, invalid := range []string{"http://user:secret@127.0.0.1:1", "socks5://user:secret@127.0.0.1", "gateway://127.0.0.1:1", "://"} {
		_, err := parseProxy(invalid, "a")
		require.ErrorContains(t, err, "dial_proxy")
		require.NotContains(t, err.Error(), "secret")
	}
}

func TestDatagramIsEncryptedAndAuthenticatedInEveryEpoch(t *testing.T) {
	secret, content := bytes.Repeat([]byte{1}, 32), []byte("the content of a datagram")
	sender, receiver, stranger := &keySchedule{secret: secret}, &keySchedule{secret: secret}, &keySchedule{secret: make([]byte, 32)}
	// A datagram of the previous epoch may arrive late.
	for _, number := range []uint64{0, 1 << epochShift, 1<<epochShift - 1, 2 << epochShift, 1<<48 - 1} {
		plaintext := slices.Concat(binary.BigEndian.AppendUint64(nil, number)[2:], content)
		sealed := slices.Concat([]byte{1, 2, 3, 4}, plaintext, make([]byte, tagBytes))
		sender.seal(sealed)
		require.NotContains(t, string(sealed), string(content))
		for index := range sealed {
			changed := slices.Clone(sealed)
			changed[index] ^= 1
			_, isAuthentic := receiver.open(changed)
			require.False(t, isAuthentic, "number %d, byte %d changed", number, index)
			_, isAuthentic = receiver.open(slices.Clone(sealed[:index]))
			require.False(t, isAuthentic, "number %d, cut to %d bytes", number, index)
		}
		_, isAuthentic := stranger.open(slices.Clone(sealed))
		require.False(t, isAuthentic, "number %d, another secret", number)
		opened, _ := receiver.open(sealed)
		require.Equal(t, plaintext, opened)
	}
}

func TestCeilingIsTheBackhaulOfAnotherSite(t *testing.T) {
	capacity := cluster.Capacity{BackhaulBitsPerSecond: 10e6}
	nodes := []cluster.Node{
		{Name: "relay", Role: cluster.RoleRegional, Region: "east", Site: "east"},
		{Name: "edge-1", Role: cluster.RoleEdge, Region: "east", Site: "town", Capacity: capacity},
		{Name: "edge-2", Role: cluster.RoleEdge, Region: "east", Site: "town", Capacity: capacity},
	}
	members := cluster.NewMembers(cluster.Membership{Nodes: nodes})
	require.Equal(t, int64(20e6), findCeiling(members, nodes[0], "edge-1"))
	require.Zero(t, findCeiling(members, nodes[2], "edge-1"))
	require.Zero(t, findCeiling(members, nodes[1], "relay"))
}

func TestClockResponseThatWaitedThroughAPauseIsIgnored(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		references := []cluster.Node{{Name: "b", Region: "west"}, {Name: "c", Region: "north"}}
		node := &Transport{clock: clock.New(), directory: cluster.NewDirectory(cluster.Membership{Nodes: references})}
		node.clock.SetReferences(references)
		compareClocks := func(pause time.Duration) {
			response := encodeFields(node.incarnation, uint64(node.clock.Monotonic()), uint64(time.Now().UnixNano()))
			time.Sleep(pause)
			for _, reference := range references {
				node.handleClockResponse(reference.Name, response, nil)
			}
			node.clock.Synchronize()
		}
		compareClocks(0)
		node.clock.InjectFault(-3*time.Second, 0)
		compareClocks(4500 * time.Millisecond)
		require.Zero(t, time.Until(node.Now()))
	})
}

func TestOnlyAStaleNodeTakesAnAddressFromAHello(t *testing.T) {
	directory := cluster.NewDirectory(cluster.Membership{})
	directory.Apply(cluster.Update{Revision: 2, MembershipRevision: 2, Membership: &cluster.Membership{Nodes: []cluster.Node{{Name: "a", PeerAddress: "registered"}}}})
	findAddress := func(revision int64) string {
		return (&Transport{directory: directory}).findNode("a", hello{Address: "announced", MembershipRevision: revision}).PeerAddress
	}
	require.Equal(t, "registered", findAddress(3))
	directory.SetCurrentFor(0)
	require.Equal(t, "announced", findAddress(3))
	require.Equal(t, "registered", findAddress(2))
}
