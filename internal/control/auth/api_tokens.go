package auth

import (
	"crypto/subtle"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/sobel-market/livedge/internal/network/pki"
)

// Scope is a group of API routes.
type Scope string

// The scopes of an API token.
const (
	ScopeRead       Scope = "read"
	ScopeEvents     Scope = "events"
	ScopePlayback   Scope = "playback"
	ScopeRecordings Scope = "recordings"
	ScopeChannels   Scope = "channels"
	ScopePlacement  Scope = "placement"
	ScopeCluster    Scope = "cluster"
)

var allScopes = []Scope{ScopeRead, ScopeEvents, ScopePlayback, ScopeRecordings, ScopeChannels, ScopePlacement, ScopeCluster}

// scopesPrefix starts the word that limits the token before it.
const scopesPrefix = "scopes="

type apiToken struct {
	secret string
	scopes []Scope
}

// APITokens is a file like Secrets, in which a line may end with a word such as "scopes=read,events".
type APITokens struct {
	tokens *pki.Reloader[[]apiToken]
}

// LoadAPITokens reads the file at path.
func LoadAPITokens(path string) (*APITokens, error) {
	tokens, err := pki.NewReloader(func(contents [][]byte) ([]apiToken, error) { return parseAPITokens(path, string(contents[0])) }, path)
	if err != nil {
		return nil, err
	}
	return &APITokens{tokens}, nil
}

func parseAPITokens(path, content string) (tokens []apiToken, err error) {
	for index, line := range strings.Split(content, "\n") {
		words := strings.Fields(strings.TrimPrefix(line, "\ufeff"))
		if len(words) == 0 {
			continue
		}
		token := apiToken{secret: words[0], scopes: allScopes}
		// A mistyped word must not leave a token with every scope, or become a token itself.
		if len(words) > 2 || strings.Contains(token.secret, scopesPrefix) || len(words) == 2 && !strings.HasPrefix(words[1], scopesPrefix) {
			return nil, fmt.Errorf("%s: line %d must be a token, optionally followed by a space and %sNAME,NAME", path, index+1, scopesPrefix)
		}
		if err := validateSecret(path, len(tokens), token.secret); err != nil {
			return nil, err
		}
		if len(words) == 2 {
			token.scopes = nil
			for name := range strings.SplitSeq(strings.TrimPrefix(words[1], scopesPrefix), ",") {
				if token.scopes = append(token.scopes, Scope(name)); !slices.Contains(allScopes, Scope(name)) {
					return nil, fmt.Errorf("%s: line %d: scope %.16q must be one of %q", path, index+1, name, allScopes)
				}
			}
		}
		tokens = append(tokens, token)
	}
	if len(tokens) == 0 {
		return nil, fmt.Errorf("%s has no secret", path)
	}
	return tokens, nil
}

// FindScopes returns the scopes of candidate, or nil if it is no token. It compares in constant time.
func (a *APITokens) FindScopes(candidate string) (scopes []Scope) {
	for _, token := range a.tokens.Get() {
		if subtle.ConstantTimeCompare([]byte(token.secret), []byte(candidate)) == 1 {
			scopes = append(scopes, token.scopes...)
		}
	}
	return scopes
}

// SignGrant returns a JWT for resource that is valid for as long as token is.
func (a *APITokens) SignGrant(token, resource string, grant Grant) (string, error) {
	return signGrant(token, resource, grant)
}

// VerifyGrant accepts the result of SignGrant for any current token with scope.
func (a *APITokens) VerifyGrant(scope Scope, signed, resource string, now time.Time) (Grant, error) {
	var secrets []string
	for _, token := range a.tokens.Get() {
		if slices.Contains(token.scopes, scope) {
			secrets = append(secrets, token.secret)
		}
	}
	return verifyGrant(secrets, signed, resource, now)
}
