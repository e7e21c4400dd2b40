package transport_test

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/network/pki"
	"github.com/sobel-market/livedge/internal/node/service/servicetest"
)

func TestRemovalOfAnAuthorityEndsTheLinksThatDependOnIt(t *testing.T) {
	nodes := servicetest.Start(t, servicetest.Options{Nodes: []cluster.Node{
		{Name: "a", Role: cluster.RoleRegional, Region: "east"},
		{Name: "renewed", Role: cluster.RoleRegional, Region: "east"}, {Name: "outdated", Role: cluster.RoleRegional, Region: "east"},
	}})
	node := nodes.Node("a")
	require.Eventually(t, func() bool { return node.Transport.Peer("renewed").Alive && node.Transport.Peer("outdated").Alive }, time.Minute, time.Millisecond)
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	for _, name := range []string{"a", "renewed"} {
		pair, err := authority.Issue(name)
		settings := nodes.Node(name).Config
		require.NoError(t, errors.Join(err, os.WriteFile(settings.CertificateFile, pair.CertificatePEM, 0o600), os.WriteFile(settings.KeyFile, pair.KeyPEM, 0o600)))
	}
	require.NoError(t, os.WriteFile(node.Config.CAFile, authority.CertificatePEM, 0o600))
	// A busy machine can make a link silent for a moment before it ends.
	aliveAt := time.Now()
	require.Eventually(t, func() bool {
		if !node.Transport.Peer("outdated").Silent {
			aliveAt = time.Now()
		}
		return node.Transport.Peer("renewed").Alive && time.Since(aliveAt) > 2*time.Second
	}, time.Minute, time.Millisecond)
}
