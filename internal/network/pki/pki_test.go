package pki

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// writeIdentity writes the files of the node called name, issued by issuer, into directory.
func writeIdentity(t *testing.T, directory, name string, issuer *Authority, trusted ...*Authority) {
	pair, err := issuer.Issue(name, "127.0.0.1")
	require.NoError(t, err)
	require.NoError(t, pair.Save(filepath.Join(directory, "node.pem"), filepath.Join(directory, "node.key")))
	var bundle []byte
	for _, authority := range trusted {
		bundle = slices.Concat(bundle, authority.CertificatePEM)
	}
	require.NoError(t, os.WriteFile(filepath.Join(directory, "ca.pem"), bundle, 0o600))
}

func createIdentity(t *testing.T, name string, issuer *Authority, trusted ...*Authority) (identity *Identity, directory string) {
	directory = t.TempDir()
	writeIdentity(t, directory, name, issuer, trusted...)
	identity, err := LoadIdentity(filepath.Join(directory, "ca.pem"), filepath.Join(directory, "node.pem"), filepath.Join(directory, "node.key"))
	require.NoError(t, err)
	return identity, directory
}

func createAuthority(t *testing.T) *Authority {
	authority, err := NewAuthority()
	require.NoError(t, err)
	return authority
}

// connect returns the name under which server knows client.
func connect(client, server *Identity, serverName string) (string, error) {
	near, far := net.Pipe()
	defer far.Close()
	clientErr := make(chan error, 1)
	go func() {
		err := tls.Client(near, client.ClientConfig(serverName)).Handshake()
		clientErr <- err
		_, _ = io.Copy(io.Discard, near)
	}()
	_ = far.SetDeadline(time.Now().Add(time.Second))
	_ = near.SetDeadline(time.Now().Add(time.Second))
	accepted := tls.Server(far, server.ServerConfig())
	err := errors.Join(accepted.Handshake(), <-clientErr)
	return PeerName(accepted.ConnectionState()), err
}

func TestHandshakeChecksBothEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authority, other := createAuthority(t), createAuthority(t)
		client, _ := createIdentity(t, "a", authority, authority)
		server, _ := createIdentity(t, "b", authority, authority)
		stranger, _ := createIdentity(t, "a", other, authority)
		name, err := connect(client, server, "b")
		require.NoError(t, err)
		require.Equal(t, "a", name)
		_, err = connect(client, server, "c")
		require.ErrorContains(t, err, "not c")
		name, err = connect(stranger, server, "b")
		require.Error(t, err)
		require.Empty(t, name)
	})
}

func TestAuthorityIsReplacedWithoutARestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		previous, next := createAuthority(t), createAuthority(t)
		client, _ := createIdentity(t, "a", next, next)
		server, directory := createIdentity(t, "b", previous, previous)
		_, err := connect(client, server, "b")
		require.Error(t, err)

		writeIdentity(t, directory, "b", next, previous, next)
		time.Sleep(reloadInterval)
		_, err = connect(client, server, "b")
		require.NoError(t, err)

		require.NoError(t, os.WriteFile(filepath.Join(directory, "node.key"), []byte("incomplete"), 0o600))
		time.Sleep(reloadInterval)
		_, err = connect(client, server, "b")
		require.NoError(t, err)
	})
}

func TestAuthorityRoundTrip(t *testing.T) {
	authority, directory := createAuthority(t), t.TempDir()
	certificateFile, keyFile := filepath.Join(directory, "ca.pem"), filepath.Join(directory, "ca.key")
	require.NoError(t, authority.Save(certificateFile, keyFile))
	loaded, err := LoadAuthority(certificateFile, keyFile)
	require.NoError(t, err)
	require.True(t, authority.Pool().Equal(loaded.Pool()))
	info, err := os.Stat(keyFile)
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o600), info.Mode().Perm())
}
