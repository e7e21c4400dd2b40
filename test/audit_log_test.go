package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/provision"
	"github.com/sobel-market/livedge/internal/testbed/launcher"
)

func TestChangesAreLoggedWithTheNameOfTheirToken(t *testing.T) {
	t.Parallel()
	const moderatorToken, shopToken, streamKey = "moderator-token-0123456789", "shop-token-0123456789", "stream-key-0123456789"
	directory := t.TempDir()
	api := newAPIClient(t, startCluster(t, launcher.Options{Topology: newSmallTopology(), StateDirectory: directory})).viaNode("east-registry-0")
	content := fmt.Sprintf("%s\n%s scopes=read,end name=moderator\n%s name=shop scopes=channels\n", api.APIToken, moderatorToken, shopToken)
	require.NoError(t, os.WriteFile(filepath.Join(directory, provision.APITokenFile), []byte(content), 0o600))
	moderator, shop := api.viaNode("east-registry-0"), api.viaNode("east-registry-0")
	moderator.APIToken, shop.APIToken = moderatorToken, shopToken
	waitUntil(t, 10*time.Second, func() error { return moderator.CallAPI(t.Context(), http.MethodGet, "/v1/nodes", nil, nil) })

	shop.call(201, "POST /v1/channels", `{"id": "lot", "stream_key": "`+streamKey+`"}`)
	moderator.call(403, "DELETE /v1/channels/lot", "")
	moderator.call(200, "POST /v1/channels/lot/end", "")
	shop.call(200, "PATCH /v1/channels/lot", `{"ended": false}`)
	shop.call(200, "POST /v1/channels/lot/end", "")
	api.call(204, "DELETE /v1/channels/lot", "")

	var log []byte
	var lines []string
	waitUntil(t, 5*time.Second, func() (err error) {
		log, err = os.ReadFile(filepath.Join(directory, "nodes", "east-registry-0", "node.log"))
		if lines = listAuditLines(log); len(lines) < 12 {
			return fmt.Errorf("the log has %d audit lines, error %w", len(lines), err)
		}
		return nil
	})
	require.ElementsMatch(t, []string{
		"shop POST /v1/channels 0 map[]", "shop POST /v1/channels 201 map[id:lot stream_key:omitted]",
		"moderator DELETE /v1/channels/lot 0 map[]", "moderator DELETE /v1/channels/lot 403 map[]",
		"moderator POST /v1/channels/lot/end 0 map[]", "moderator POST /v1/channels/lot/end 200 map[]",
		"shop PATCH /v1/channels/lot 0 map[]", "shop PATCH /v1/channels/lot 200 map[ended:false]",
		"shop POST /v1/channels/lot/end 0 map[]", "shop POST /v1/channels/lot/end 200 map[]",
		"line 1 DELETE /v1/channels/lot 0 map[]", "line 1 DELETE /v1/channels/lot 204 map[]",
	}, lines)
	for _, secret := range []string{api.APIToken, moderatorToken, shopToken, streamKey} {
		require.NotContains(t, string(log), secret)
	}
}

func listAuditLines(log []byte) (lines []string) {
	for line := range bytes.Lines(log) {
		var record struct {
			TokenName    string `json:"token_name"`
			Method, Path string
			Status       int
			Fields       map[string]any
		}
		if json.Unmarshal(line, &record) == nil && record.TokenName != "" {
			lines = append(lines, fmt.Sprint(record.TokenName, " ", record.Method, " ", record.Path, " ", record.Status, record.Fields))
		}
	}
	return lines
}
