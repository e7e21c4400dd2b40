package auth

import (
	"cmp"
	"crypto/subtle"
	"fmt"
	"regexp"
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
	ScopeEnd        Scope = "end"
	ScopeChannels   Scope = "channels"
	ScopePlacement  Scope = "placement"
	ScopeCluster    Scope = "cluster"
)

var allScopes = []Scope{ScopeRead, ScopeEvents, ScopePlayback, ScopeRecordings, ScopeEnd, ScopeChannels, ScopePlacement, ScopeCluster}

// These start the words that limit and name the token before them.
const (
	scopesPrefix = "scopes="
	namePrefix   = "name="
)

var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._@-]{0,63}$`)

type apiToken struct {
	secret, name string
	scopes       []Scope
}

// APITokens is a file like Secrets, in which a line may end with words such as "name=shop" and "scopes=read,events".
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
	for lineNumber, words := range splitLines(content) {
		token, err := parseAPIToken(words, lineNumber)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		} else if err := validateSecret(path, len(tokens), token.secret); err != nil {
			return nil, err
		}
		tokens = append(tokens, token)
	}
	if len(tokens) == 0 {
		return nil, fmt.Errorf("%s has no secret", path)
	}
	return tokens, nil
}

func parseAPIToken(words []string, lineNumber int) (apiToken, error) {
	token := apiToken{secret: words[0]}
	// A mistyped word must not leave a token with every scope, or become a token itself.
	errSyntax := fmt.Errorf("line %d must be a token, optionally followed by a space and %sNAME,NAME, and by %sNAME", lineNumber, scopesPrefix, namePrefix)
	if strings.Contains(token.secret, scopesPrefix) || strings.HasPrefix(token.secret, namePrefix) {
		return token, errSyntax
	}
	for _, word := range words[1:] {
		if name, found := strings.CutPrefix(word, namePrefix); found && token.name == "" {
			if token.name = name; !namePattern.MatchString(name) {
				return token, fmt.Errorf("line %d: the name must be 1 to 64 letters, digits or characters of %q, and start with a letter or digit", lineNumber, "._@-")
			}
			continue
		}
		names, found := strings.CutPrefix(word, scopesPrefix)
		if !found || token.scopes != nil {
			return token, errSyntax
		}
		for name := range strings.SplitSeq(names, ",") {
			if token.scopes = append(token.scopes, Scope(name)); !slices.Contains(allScopes, Scope(name)) {
				return token, fmt.Errorf("line %d: scope %.16q must be one of %q", lineNumber, name, allScopes)
			}
		}
	}
	if token.scopes == nil {
		token.scopes = allScopes
	} else if slices.Contains(token.scopes, ScopeChannels) {
		token.scopes = append(token.scopes, ScopeEnd)
	}
	token.name = cmp.Or(token.name, fmt.Sprintf("line %d", lineNumber))
	return token, nil
}

// FindName returns the name of candidate, which is its line number if the file gives none, or "" if it is no token.
func (a *APITokens) FindName(candidate string) (name string) {
	for _, token := range a.tokens.Get() {
		if subtle.ConstantTimeCompare([]byte(token.secret), []byte(candidate)) == 1 {
			name = cmp.Or(name, token.name)
		}
	}
	return name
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
