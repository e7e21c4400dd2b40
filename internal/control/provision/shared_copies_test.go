package provision

import (
	"crypto/x509"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/network/pki"
)

const regionalDirectory = "nodes/us-east-regional-0"

// readSecretFiles returns the content of every copy of the authority and the secrets, by relative path.
func readSecretFiles(t *testing.T, directory string) map[string]string {
	contents := map[string]string{}
	require.NoError(t, fs.WalkDir(os.DirFS(directory), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		switch entry.Name() {
		case CAFile, CAKeyFile, APITokenFile, PlaybackKeyFile:
			content, err := os.ReadFile(filepath.Join(directory, path))
			contents[path] = string(content)
			return err
		}
		return nil
	}))
	return contents
}

func writeDeployment(t *testing.T) Options {
	options := newOptions(t.TempDir())
	_, err := Write(options)
	require.NoError(t, err)
	return options
}

func requireRefusal(t *testing.T, options Options, expectedError string) {
	t.Helper()
	expected := readSecretFiles(t, options.Directory)
	_, err := Write(options)
	require.ErrorContains(t, err, expectedError)
	require.Equal(t, expected, readSecretFiles(t, options.Directory))
}

func TestDeletedTopLevelFileIsRestoredFromACopy(t *testing.T) {
	for _, name := range []string{CAFile, APITokenFile, PlaybackKeyFile} {
		t.Run(name, func(t *testing.T) {
			options := writeDeployment(t)
			expected := readSecretFiles(t, options.Directory)
			require.NoError(t, os.Remove(filepath.Join(options.Directory, name)))
			_, err := Write(options)
			require.NoError(t, err)
			require.Equal(t, expected, readSecretFiles(t, options.Directory))
		})
	}
}

func TestFileWithoutAnyCopyIsNotCreatedAgain(t *testing.T) {
	for _, name := range []string{CAFile, CAKeyFile, APITokenFile, PlaybackKeyFile} {
		t.Run(name, func(t *testing.T) {
			options := writeDeployment(t)
			require.NoError(t, os.RemoveAll(filepath.Join(options.Directory, nodesDirectory)))
			require.NoError(t, os.Remove(filepath.Join(options.Directory, name)))
			requireRefusal(t, options, name)
		})
	}
}

func TestAuthorityKeyIsNeverOverwritten(t *testing.T) {
	options := newOptions(t.TempDir())
	options.SeparateMachines = false
	_, err := Write(options)
	require.NoError(t, err)
	require.NoError(t, os.Remove(filepath.Join(options.Directory, CAFile)))
	requireRefusal(t, options, CAFile)
}

func TestInvalidEditReplacesNoCopy(t *testing.T) {
	otherAuthority, err := pki.NewAuthority()
	require.NoError(t, err)
	for name, contents := range map[string][]string{
		CAFile:          {"", string(otherAuthority.CertificatePEM)},
		APITokenFile:    {"", "short\n", "rotated-secret-0123456789 scopes=event\n"},
		PlaybackKeyFile: {"", "short\n"},
	} {
		for _, content := range contents {
			for _, directory := range []string{".", regionalDirectory} {
				options := writeDeployment(t)
				require.NoError(t, os.WriteFile(filepath.Join(options.Directory, directory, name), []byte(content), 0o600))
				requireRefusal(t, options, filepath.Join(directory, name))
			}
		}
	}
}

func TestOutdatedCopyDoesNotRestoreARevokedSecret(t *testing.T) {
	options := writeDeployment(t)
	revoked := readSecretFiles(t, options.Directory)[APITokenFile]
	require.NoError(t, os.WriteFile(filepath.Join(options.Directory, APITokenFile), []byte("rotated-secret-0123456789\n"), 0o600))
	_, err := Write(options)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(options.Directory, regionalDirectory, APITokenFile), []byte(revoked), 0o600))
	requireRefusal(t, options, "an earlier edit replaced")

	// An edit of the top-level file is explicit.
	require.NoError(t, os.WriteFile(filepath.Join(options.Directory, APITokenFile), []byte(revoked), 0o600))
	deployment, err := Write(options)
	require.NoError(t, err)
	require.Equal(t, revoked, deployment.APIToken+"\n")
}

func TestAppendedAuthorityIssuesCertificates(t *testing.T) {
	options := writeDeployment(t)
	appended, err := pki.NewAuthority()
	require.NoError(t, err)
	bundle := readSecretFiles(t, options.Directory)[CAFile] + string(appended.CertificatePEM)
	require.NoError(t, pki.KeyPair{CertificatePEM: []byte(bundle), KeyPEM: appended.KeyPEM}.Save(filepath.Join(options.Directory, CAFile), filepath.Join(options.Directory, CAKeyFile)))
	_, err = Write(options)
	require.NoError(t, err)
	require.Equal(t, bundle, readSecretFiles(t, options.Directory)[regionalDirectory+"/"+CAFile])

	directory := filepath.Join(options.Directory, regionalDirectory)
	identity, err := pki.LoadIdentity(filepath.Join(directory, CAFile), filepath.Join(directory, "certificate.pem"), filepath.Join(directory, "key.pem"))
	require.NoError(t, err)
	_, err = identity.Certificate().Verify(x509.VerifyOptions{Roots: appended.Pool()})
	require.NoError(t, err)
}
