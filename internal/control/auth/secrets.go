// Package auth checks API tokens and signs and verifies playback tokens.
package auth

import (
	"fmt"
	"iter"
	"strings"

	"github.com/sobel-market/livedge/internal/network/pki"
)

// MinSecretLength applies to stream keys, API tokens and playback keys.
const MinSecretLength = 16

// Secrets is a file with one secret per line, and comments that start with #. Changes take effect within a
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

// splitLines iterates over the number and the words of each line of content, except empty lines and comments.
func splitLines(content string) iter.Seq2[int, []string] {
	return func(yield func(int, []string) bool) {
		for index, line := range strings.Split(content, "\n") {
			if words := strings.Fields(strings.TrimPrefix(line, "\ufeff")); len(words) > 0 && !strings.HasPrefix(words[0], "#") && !yield(index+1, words) {
				return
			}
		}
	}
}

func parseSecrets(path string, content []byte) (values []string, _ error) {
	for lineNumber, words := range splitLines(string(content)) {
		if len(words) > 1 || strings.HasPrefix(words[0], namePrefix) || strings.Contains(words[0], scopesPrefix) {
			return nil, fmt.Errorf("%s: line %d must be one secret without a space or a label, or a comment that starts with #", path, lineNumber)
		} else if err := validateSecret(path, len(values), words[0]); err != nil {
			return nil, err
		}
		values = append(values, words[0])
	}
	if len(values) == 0 {
		return nil, fmt.Errorf("%s has no secret", path)
	}
	return values, nil
}

func validateSecret(path string, index int, value string) error {
	if len(value) < MinSecretLength {
		return fmt.Errorf("%s: secret %d has %d characters, expected at least %d", path, index+1, len(value), MinSecretLength)
	}
	return nil
}
