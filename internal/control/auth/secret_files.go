package auth

import (
	"crypto/sha256"
	"fmt"
	"slices"
)

// SelectAPIToken returns the token that a client uses from content, the API token
// file at path: the first one with every scope, else with ScopeRead, else with any.
func SelectAPIToken(path string, content []byte) (string, error) {
	tokens, err := parseAPITokens(path, string(content))
	if err != nil {
		return "", err
	}
	for _, required := range [][]Scope{allScopes, {ScopeRead}} {
		for _, token := range tokens {
			if !slices.ContainsFunc(required, func(scope Scope) bool { return !slices.Contains(token.scopes, scope) }) {
				return token.secret, nil
			}
		}
	}
	return tokens[0].secret, nil
}

// FingerprintAPITokens returns what APITokens.ListFingerprints does for content, the file at path.
func FingerprintAPITokens(path string, content []byte) ([]string, error) {
	tokens, err := parseAPITokens(path, string(content))
	return fingerprintTokens(tokens), err
}

// FingerprintSecrets returns what Secrets.ListFingerprints does for content, the file at path.
func FingerprintSecrets(path string, content []byte) ([]string, error) {
	secrets, err := parseSecrets(path, content)
	return fingerprintSecrets(secrets), err
}

// ListFingerprints returns a one-way digest of each current token with its scopes.
func (a *APITokens) ListFingerprints() []string { return fingerprintTokens(a.tokens.Get()) }

// ListFingerprints returns a one-way digest of each current secret.
func (s *Secrets) ListFingerprints() []string { return fingerprintSecrets(s.values.Get()) }

func fingerprintTokens(tokens []apiToken) []string {
	var lines []string
	for _, token := range tokens {
		// ScopeChannels implies ScopeEnd, which the fingerprints in the files of earlier releases lack.
		scopes := slices.DeleteFunc(slices.Sorted(slices.Values(token.scopes)), func(scope Scope) bool {
			return scope == ScopeEnd && slices.Contains(token.scopes, ScopeChannels)
		})
		lines = append(lines, fmt.Sprint(token.secret, " ", slices.Compact(scopes)))
	}
	return fingerprintSecrets(lines)
}

func fingerprintSecrets(secrets []string) (fingerprints []string) {
	for _, secret := range secrets {
		// HMAC replaces a long key with its plain SHA-256, so that digest would be a signing key.
		digest := sha256.Sum256([]byte("livedge fingerprint " + secret))
		fingerprints = append(fingerprints, fmt.Sprintf("%x", digest[:16]))
	}
	return fingerprints
}
