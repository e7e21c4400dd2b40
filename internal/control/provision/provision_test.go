package provision

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/config"
	"github.com/sobel-market/livedge/internal/control/topology"
	"github.com/sobel-market/livedge/internal/network/pki"
)

func newOptions(directory string) Options {
	layout := topology.Default()
	nodes := layout.ListNodes()
	for index := range nodes {
		nodes[index].Host = nodes[index].Site + ".example"
	}
	return Options{Directory: directory, Nodes: nodes, SeparateMachines: true}
}

func TestNodeDirectoryIsSelfContained(t *testing.T) {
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
	const edited = "retention: 24h\n"
	require.NoError(t, os.WriteFile(first.Nodes[0].ConfigFile, []byte(edited), 0o600))

	options := newOptions(directory)
	added := options.Nodes[0]
	added.Name = "added"
	options.Nodes = append([]topology.Node{added}, options.Nodes...)
	second, err := Write(options)
	require.NoError(t, err)
	require.Equal(t, first.APIToken, second.APIToken)
	require.Equal(t, first.Nodes, second.Nodes[1:])
	require.Equal(t, added.Host+":7003", second.Nodes[0].PeerAddress)
	content, err := os.ReadFile(first.Nodes[0].ConfigFile)
	require.NoError(t, err)
	require.Equal(t, edited, string(content))
}

func TestInvalidHostIsRefusedBeforeAnyFileIsWritten(t *testing.T) {
	for host, expected := range map[string]string{"": "has no hosts", "a.example:7000": "without a scheme or a port", "https://a.example": "without a scheme"} {
		options := newOptions(filepath.Join(t.TempDir(), "output"))
		options.Nodes[1].Host = host
		_, err := Write(options)
		require.ErrorContains(t, err, expected)
		require.NoDirExists(t, options.Directory)
	}
}

func TestRotatedSecretReplacesEveryCopy(t *testing.T) {
	const rotated = "rotated-secret-0123456789\n"
	for _, pattern := range []string{".", "nodes/*", "nodes/us-east-regional-0"} {
		for _, name := range []string{APITokenFile, PlaybackKeyFile} {
			options := newOptions(t.TempDir())
			_, err := Write(options)
			require.NoError(t, err)
			editedPaths, _ := filepath.Glob(filepath.Join(options.Directory, pattern, name))
			require.NotEmpty(t, editedPaths)
			for _, path := range editedPaths {
				require.NoError(t, os.WriteFile(path, []byte(rotated), 0o600))
			}
			options.Nodes = append(options.Nodes, options.Nodes[0])
			options.Nodes[len(options.Nodes)-1].Name = "added"
			_, err = Write(options)
			require.NoError(t, err)
			for _, directory := range []string{".", "nodes/added", "nodes/" + options.Nodes[0].Name} {
				content, err := os.ReadFile(filepath.Join(options.Directory, directory, name))
				require.NoError(t, err)
				require.Equal(t, rotated, string(content), "%s in %s after an edit in %s", name, directory, pattern)
			}
		}
	}
}

func TestConflictingEditsOfASecretAreRefused(t *testing.T) {
	options := newOptions(t.TempDir())
	_, err := Write(options)
	require.NoError(t, err)
	for _, directory := range []string{".", "nodes/" + options.Nodes[0].Name} {
		require.NoError(t, os.WriteFile(filepath.Join(options.Directory, directory, PlaybackKeyFile), []byte("rotated-secret-in-"+directory), 0o600))
	}
	_, err = Write(options)
	require.ErrorContains(t, err, "delete the outdated copies")
}
