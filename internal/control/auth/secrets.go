// Package auth checks API tokens and signs and verifies playback tokens.
package auth

import (
	"fmt"
	"strings"

	"github.com/sobel-market/livedge/internal/network/pki"
)

// MinSecretLength applies to stream keys, API tokens and playback keys.
const MinSecretLength = 16

// Secrets is a file with one secret per line. Changes take effect within a
// second. While the file is unreadable or invalid, its last valid content stays
// in force, with a warning in the log.
type Secrets struct {
	values *pki.Reloader[[]string]
}

// LoadSecrets reads the file at path.
func LoadSecrets(path string) (*Secrets, error) {
	values, err := pki.NewReloader(func(contents [][]byte) ([]string, error) { return parseSecrets(path, contents[0]) }, path)
	if err != nil {
		return nil, err
	}
	return &Secrets{values}, nil
}

func parseSecrets(path string, content []byte) ([]string, error) {
	values := strings.Fields(strings.TrimPrefix(string(content), "\ufeff"))
	if len(values) == 0 {
		return nil, fmt.Errorf("%s has no secret", path)
	}
	for index, value := range values {
		if err := validateSecret(path, index, value); err != nil {
			return nil, err
		}
	}
	return values, nil
}

func validateSecret(path string, index int, value string) error {
	if len(value) < MinSecretLength {
		return fmt.Errorf("%s: secret %d has %d characters, expected at least %d", path, index+1, len(value), MinSecretLength)
	}
	return nil
}
