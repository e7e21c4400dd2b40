package auth

import (
	"os"
	"path/filepath"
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
	token, err := secrets.SignPlaybackToken("ch0", now.Add(time.Minute))
	require.NoError(t, err)

	expiry, err := secrets.VerifyPlaybackToken(token, "ch0", now)
	require.NoError(t, err)
	require.Equal(t, now.Add(time.Minute), expiry)
	_, err = secrets.VerifyPlaybackToken(token, "ch1", now)
	require.ErrorContains(t, err, "subject")
	_, err = secrets.VerifyPlaybackToken(token, "ch0", expiry)
	require.ErrorContains(t, err, "expired")
	_, err = secrets.VerifyPlaybackToken(token+"\n", "ch0", now)
	require.Error(t, err)

	other, err := loadText(t, secondSecret)
	require.NoError(t, err)
	_, err = other.VerifyPlaybackToken(token, "ch0", now)
	require.ErrorContains(t, err, "signature")
	rotated, err := loadText(t, "\ufeff"+secondSecret+"\r\n"+firstSecret+"\r\n")
	require.NoError(t, err)
	_, err = rotated.VerifyPlaybackToken(token, "ch0", now)
	require.NoError(t, err)
}

func TestSecretsReloadAndSurviveAnInvalidFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "secrets")
		require.NoError(t, os.WriteFile(path, []byte(firstSecret), 0o600))
		secrets, err := LoadSecrets(path)
		require.NoError(t, err)
		for _, text := range []string{secondSecret, ""} {
			require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
			time.Sleep(time.Second)
			require.True(t, secrets.Contains(secondSecret))
			require.False(t, secrets.Contains(firstSecret))
			require.False(t, secrets.Contains(""))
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
		_, err = secrets.VerifyPlaybackToken(token, "ch0", time.Now())
		require.Equal(t, isValid, err == nil, "audience %s: %v", audience, err)
	}
}
