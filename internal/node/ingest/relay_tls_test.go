package ingest

import (
	"crypto/tls"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/config"
	"github.com/sobel-market/livedge/internal/ingest/source"
	"github.com/sobel-market/livedge/internal/network/pki"
	"github.com/sobel-market/livedge/internal/protocol/publish"
	"github.com/sobel-market/livedge/internal/testbed/host"
)

func TestEncoderIsRelayedToReplicasWithAPublicCertificate(t *testing.T) {
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	pair, err := authority.Issue("ingest.example.test")
	require.NoError(t, err)
	f := newConfiguredFixture(t, func(node *config.Node) {
		if node.Name != "d" {
			node.PublicCertificateFile, node.PublicKeyFile = node.CertificateFile+".public", node.KeyFile+".public"
			require.NoError(t, pair.Save(node.PublicCertificateFile, node.PublicKeyFile))
		}
	})
	f.startHost(func(options *host.Options) { options.RTMPURLs = []string{f.cluster.Node("d").Self.RTMPURL} })
	f.waitForParts(3)
}

func TestRelayFollowsARotationOfTheAuthority(t *testing.T) {
	f := newFixture(t)
	node := f.cluster.Restart("d")
	options, err := f.startServices(node).authorizeEncoder(t.Context(), source.Request{Channel: testChannel, StreamKey: testStreamKey})
	require.NoError(t, err)
	canConnect := func() bool {
		conn, err := tls.Dial("tcp", strings.TrimPrefix(node.Self.PublishURL, publish.Scheme+"://"), options.TLSConfig)
		if err == nil {
			conn.Close()
		}
		return err == nil
	}
	f.waitUntil(canConnect)

	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	pair, err := authority.Issue("d", "127.0.0.1")
	require.NoError(t, err)
	require.NoError(t, pair.Save(node.Config.CertificateFile, node.Config.KeyFile))
	f.waitUntil(func() bool { return !canConnect() })
	require.NoError(t, os.WriteFile(node.Config.CAFile, authority.CertificatePEM, 0o600))
	f.waitUntil(canConnect)
}
