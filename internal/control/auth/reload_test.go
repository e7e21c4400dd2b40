package auth

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRevokedTokenStaysRevokedAfterAnInvalidEditOnAnIdleNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "secrets")
		require.NoError(t, os.WriteFile(path, []byte(firstSecret), 0o600))
		tokens, err := LoadAPITokens(path)
		require.NoError(t, err)
		for _, text := range []string{secondSecret, secondSecret + " scopes=event"} {
			require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
			time.Sleep(1500 * time.Millisecond)
		}
		require.Nil(t, tokens.FindScopes(firstSecret))
		require.Equal(t, allScopes, tokens.FindScopes(secondSecret))
	})
}
