package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTokenFileHasTheFormatOfTheNodes(t *testing.T) {
	const expected = "expected-token-0123456789"
	for _, content := range []string{expected, expected + " scopes=read\n", "\ufeff" + expected + "\r\n", "other-token-0123456789 scopes=events\n" + expected + " scopes=read"} {
		flags := apiFlags{url: "http://127.0.0.1:7500", tokenFile: filepath.Join(t.TempDir(), "token")}
		require.NoError(t, os.WriteFile(flags.tokenFile, []byte(content), 0o600))
		description, err := flags.connect()
		require.NoError(t, err)
		require.Equal(t, expected, description.APIToken, "content %q", content)
	}
}
