package restore

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/auth"
	"github.com/sobel-market/livedge/internal/control/provision"
	"github.com/sobel-market/livedge/internal/testbed/knownbug"
)

// Without a newer regional directory, the token may have been revoked since the backup.
func TestRestoreKeepsNoAPITokenThatMayBeRevoked(t *testing.T) {
	knownbug.ExpectFailure(t, "SEC-16", func(t *testing.T) {
		options := newOptions(t, latestBackup)
		tokenPath := filepath.Join(options.StateDirectory, provision.APITokenFile)
		earlier, err := os.ReadFile(tokenPath)
		require.NoError(t, err)
		runRestore(t, options)
		restored, err := os.ReadFile(tokenPath)
		require.NoError(t, err)
		require.NotContains(t, string(restored), string(earlier))
	})
}

func TestRestoreVoidsASelfSignedTokenWithoutAnIssueTime(t *testing.T) {
	knownbug.ExpectFailure(t, "SEC-16", func(t *testing.T) {
		in := newLaterInputs()
		grant := auth.Grant{Expiry: backupTime.Add(24 * time.Hour)}
		require.True(t, grant.AllowsChannel(backupTime, in.backup.Channels[0]))
		restored, _ := applyRestore(t, in)
		require.False(t, grant.AllowsChannel(in.now, restored.backup.Channels[0]), "the token is from before the restore")
	})
}
