// Package auth checks API tokens and signs and verifies playback tokens.
package auth

import (
	"crypto/subtle"
	"fmt"
	"os"
	"strings"
	"sync"
	"time"
)

const (
	// MinSecretLength applies to stream keys, API tokens and playback keys.
	MinSecretLength = 16
	reloadInterval  = time.Second
)

// Secrets is a file with one secret per line. Changes take effect within a
// second. While the file is unreadable or invalid, its last valid content stays in force.
type Secrets struct {
	path string

	mutex    sync.Mutex // guards the fields below
	values   []string
	loadedAt time.Time
}

// LoadSecrets reads the file at path.
func LoadSecrets(path string) (*Secrets, error) {
	values, err := readSecrets(path)
	if err != nil {
		return nil, err
	}
	return &Secrets{path: path, values: values, loadedAt: time.Now()}, nil
}

func readSecrets(path string) ([]string, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read secrets: %w", err)
	}
	values := strings.Fields(strings.TrimPrefix(string(content), "\ufeff"))
	if len(values) == 0 {
		return nil, fmt.Errorf("%s has no secret", path)
	}
	for index, value := range values {
		if len(value) < MinSecretLength {
			return nil, fmt.Errorf("%s: secret %d has %d characters, expected at least %d", path, index+1, len(value), MinSecretLength)
		}
	}
	return values, nil
}

func (s *Secrets) getValues() []string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if time.Since(s.loadedAt) >= reloadInterval {
		s.loadedAt = time.Now()
		if values, err := readSecrets(s.path); err == nil {
			s.values = values
		}
	}
	return s.values
}

// Contains reports whether candidate is one of the secrets, in constant time.
func (s *Secrets) Contains(candidate string) bool {
	matches := 0
	for _, value := range s.getValues() {
		matches |= subtle.ConstantTimeCompare([]byte(value), []byte(candidate))
	}
	return matches == 1
}
