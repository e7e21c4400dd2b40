package auth

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/require"
)

const firstSecret, secondSecret = "first-secret-0123456789", "second-secret-0123456789"

func loadText(t *testing.T, text string) (*Secrets, error) {
	path := filepath.Join(t.TempDir(), "secrets")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return LoadSecrets(path)
}

func TestPlaybackTokenIsBoundToChannelExpiryAndKey(t *testing.T) {
	secrets, err := loadText(t, firstSecret)
	require.NoError(t, err)
	now := time.Unix(1_800_000_000, 0)
	token, err := secrets.SignGrant("ch0", Grant{Subject: "alice", Expiry: now.Add(time.Minute)})
	require.NoError(t, err)

	grant, err := secrets.VerifyGrant(token, "ch0", now)
	require.NoError(t, err)
	require.Equal(t, Grant{Subject: "alice", Expiry: now.Add(time.Minute)}, grant)
	require.True(t, grant.Allows(now, []string{"bob"}))
	require.False(t, grant.Allows(now, []string{"alice", "bob"}))
	_, err = secrets.VerifyGrant(token, "ch1", now)
	require.ErrorContains(t, err, "subject")
	_, err = secrets.VerifyGrant(token, "ch0", grant.Expiry)
	require.ErrorContains(t, err, "expired")
	_, err = secrets.VerifyGrant(token+"\n", "ch0", now)
	require.Error(t, err)

	other, err := loadText(t, secondSecret)
	require.NoError(t, err)
	_, err = other.VerifyGrant(token, "ch0", now)
	require.ErrorContains(t, err, "signature")
	rotated, err := loadText(t, "\ufeff"+secondSecret+"\r\n"+firstSecret+"\r\n")
	require.NoError(t, err)
	_, err = rotated.VerifyGrant(token, "ch0", now)
	require.NoError(t, err)
}

func TestSecretsReloadAndSurviveAnInvalidFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "secrets")
		require.NoError(t, os.WriteFile(path, []byte(firstSecret), 0o600))
		tokens, err := LoadAPITokens(path)
		require.NoError(t, err)
		for _, text := range []string{secondSecret, ""} {
			require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
			time.Sleep(time.Second)
			require.Equal(t, allScopes, tokens.FindScopes(secondSecret))
			require.Nil(t, tokens.FindScopes(firstSecret))
			require.Nil(t, tokens.FindScopes(""))
		}
	})
}

func TestShortSecretIsRefusedWithoutQuotingIt(t *testing.T) {
	_, err := loadText(t, "hunter2")
	require.ErrorContains(t, err, "secret 1 has 7 characters")
	require.NotContains(t, err.Error(), "hunter2")
}

func TestPlaybackTokenForAnotherAudienceIsRefused(t *testing.T) {
	secrets, err := loadText(t, firstSecret)
	require.NoError(t, err)
	for audience, isValid := range map[string]bool{"livedge": true, "checkout": false} {
		claims := jwt.MapClaims{"sub": "ch0", "exp": time.Now().Add(time.Hour).Unix(), "aud": audience}
		token, err := jwt.NewWithClaims(jwt.SigningMethodHS256, claims).SignedString([]byte(firstSecret))
		require.NoError(t, err)
		_, err = secrets.VerifyGrant(token, "ch0", time.Now())
		require.Equal(t, isValid, err == nil, "audience %s: %v", audience, err)
	}
}

func TestAPITokenScopes(t *testing.T) {
	tokens, err := parseAPITokens("file", "\ufeff"+firstSecret+"\r\n\n"+secondSecret+" scopes=read,events\r\n")
	require.NoError(t, err)
	require.Equal(t, []apiToken{{firstSecret, "line 1", allScopes}, {secondSecret, "line 3", []Scope{ScopeRead, ScopeEvents}}}, tokens)
	for _, suffix := range []string{" name=", " name=a name=b", " name=a b", " name=<a>", "\nname=a-name-as-long-as-a-token", " scopes=read scopes=end", " scopes=", " scopes=bids", " scope=read,events,playback", " scopes=read, events", "\nscopes=read,events,playback", "scopes=read"} {
		_, err := parseAPITokens("file", firstSecret+suffix)
		require.ErrorContains(t, err, "line", suffix)
		require.NotContains(t, err.Error(), firstSecret)
	}
}

func TestFingerprintOfATokenIsThatOfEarlierReleases(t *testing.T) {
	fingerprints, err := FingerprintAPITokens("file", []byte(firstSecret+" name=admin\n"+secondSecret+" scopes=read,channels"))
	require.NoError(t, err)
	require.Equal(t, fingerprintSecrets([]string{
		firstSecret + " [channels cluster events placement playback read recordings]", secondSecret + " [channels read]",
	}), fingerprints)
}

func TestLabelsAndCommentsAreNoSecrets(t *testing.T) {
	const secret, retired = "0123456789abcdef", "fedcba9876543210"
	commented := "# rotated in the first week of 2027\r\n#" + retired + "\r\n  # " + retired + "\r\n" + secret + "\r\n"
	secrets, err := parseSecrets("playback-key", []byte(commented))
	require.NoError(t, err)
	require.Equal(t, []string{secret}, secrets)
	tokens, err := parseAPITokens("api-token", commented)
	require.NoError(t, err)
	require.Equal(t, []apiToken{{secret: secret, name: "line 4", scopes: allScopes}}, tokens)
	for _, content := range []string{secret + " name=rotation-2027", secret + " " + retired, secret + "\nname=rotation-2027", "#" + retired} {
		_, err := parseSecrets("playback-key", []byte(content))
		require.Error(t, err, content)
		require.NotContains(t, err.Error(), secret)
	}
}

func TestTokenWhoseSubjectCannotBeRevokedIsRefused(t *testing.T) {
	const secret = "0123456789abcdef"
	now := time.Now()
	for subject, isValid := range map[string]bool{"": true, "idp|17": true, "..": false, strings.Repeat("7", MaxSubjectBytes+1): false} {
		token, err := signGrant(secret, "ch0", Grant{Subject: subject, Expiry: now.Add(time.Hour)})
		require.NoError(t, err)
		_, err = verifyGrant([]string{secret}, token, "ch0", now)
		require.Equal(t, isValid, err == nil, "%q: %v", subject, err)
	}
}
