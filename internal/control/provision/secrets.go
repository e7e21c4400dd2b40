package provision

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/google/renameio/v2"

	"github.com/sobel-market/livedge/internal/control/auth"
	"github.com/sobel-market/livedge/internal/network/pki"
)

// fingerprintFunctions has the parser of each secret file, by name.
var fingerprintFunctions = map[string]func(path string, content []byte) ([]string, error){
	APITokenFile: auth.FingerprintAPITokens, PlaybackKeyFile: auth.FingerprintSecrets,
}

func loadOrCreateAuthority(directory string) (*pki.Authority, error) {
	certificateFile, keyFile := filepath.Join(directory, CAFile), filepath.Join(directory, CAKeyFile)
	if _, err := os.Stat(certificateFile); !errors.Is(err, fs.ErrNotExist) {
		return pki.LoadAuthority(certificateFile, keyFile)
	}
	if _, err := os.Stat(keyFile); !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s exists without %s: restore the certificate, or delete the key to create a new authority", keyFile, CAFile)
	}
	authority, err := pki.NewAuthority()
	if err != nil {
		return nil, err
	}
	return authority, authority.Save(certificateFile, keyFile)
}

// loadOrCreateSecrets returns the fingerprints of each secret file in directory, by name.
func loadOrCreateSecrets(directory string) (map[string][]string, error) {
	fingerprints := map[string][]string{}
	for name, computeFingerprints := range fingerprintFunctions {
		path := filepath.Join(directory, name)
		content, err := os.ReadFile(path)
		if errors.Is(err, fs.ErrNotExist) {
			content = []byte(rand.Text() + rand.Text() + "\n")
			err = renameio.WriteFile(path, content, 0o600)
		}
		if err != nil {
			return nil, err
		}
		if fingerprints[name], err = computeFingerprints(path, content); err != nil {
			return nil, err
		}
	}
	return fingerprints, nil
}

// RequireUnrevokedSecrets returns an error if a secret file in directory has a secret with one of the fingerprints revoked.
func RequireUnrevokedSecrets(directory string, revoked []string) error {
	for name, computeFingerprints := range fingerprintFunctions {
		path := filepath.Join(directory, name)
		content, err := os.ReadFile(path)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return err
		}
		fingerprints, err := computeFingerprints(path, content)
		if err != nil {
			return err
		}
		if slices.ContainsFunc(fingerprints, func(fingerprint string) bool { return slices.Contains(revoked, fingerprint) }) {
			return fmt.Errorf("%s has a secret that the cluster has revoked: replace the file with the current one or with new secrets, run \"livedge init\" and copy it to the hosts", path)
		}
	}
	return nil
}

// ReadAPIToken returns the token that a client uses from the API token file at path.
func ReadAPIToken(path string) (string, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return "", err
	}
	return auth.SelectAPIToken(path, content)
}
