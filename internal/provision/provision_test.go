package provision

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/config"
	"github.com/sobel-market/livedge/internal/pki"
	"github.com/sobel-market/livedge/internal/topology"
)

func newOptions(directory string) Options {
	layout := topology.Default()
	nodes := layout.ListNodes()
	for index := range nodes {
		nodes[index].Host = nodes[index].Site + ".example"
	}
	return Options{Directory: directory, Nodes: nodes, AssignPort: NewFixedPorts(), SeparateMachines: true}
}

func TestNodeDirectoryIsSeparateMachines(t *testing.T) {
	deployment, err := Write(newOptions(t.TempDir()))
	require.NoError(t, err)
	edge := deployment.Nodes[len(deployment.Nodes)-1]
	require.Equal(t, "http://madrid.example:8080", edge.HTTPURL)

	moved := filepath.Join(t.TempDir(), "node")
	require.NoError(t, os.Rename(filepath.Dir(edge.ConfigFile), moved))
	settings, err := config.Load(filepath.Join(moved, "node.yaml"))
	require.NoError(t, err)
	identity, err := pki.LoadIdentity(settings.CAFile, settings.CertificateFile, settings.KeyFile)
	require.NoError(t, err)
	require.NoError(t, identity.Certificate().VerifyHostname("madrid.example"))
	require.FileExists(t, settings.MembersFile)
	require.NoFileExists(t, filepath.Join(moved, APITokenFile))
	require.NoFileExists(t, filepath.Join(moved, CAKeyFile))
}

func TestSecondWriteKeepsSecretsAndAddresses(t *testing.T) {
	directory := t.TempDir()
	first, err := Write(newOptions(directory))
	require.NoError(t, err)
	second, err := Write(newOptions(directory))
	require.NoError(t, err)
	require.Equal(t, first, second)
}
