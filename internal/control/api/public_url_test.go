package api

import (
	"encoding/json"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
)

func TestRegistrationKeepsAPublicURLThatItOmits(t *testing.T) {
	f := startRegistryFixture(t)
	const fields = `{"role":"edge","region":"a","site":"new","peer_address":"127.0.0.1:0","http_url":"http://127.0.0.1:0","https_url":"https://127.0.0.1:0"`
	for _, step := range [][2]string{{`,"public_url":"https://live.example"}`, "https://live.example"}, {"}", "https://live.example"}, {`,"public_url":""}`, ""}} {
		var node cluster.Node
		require.NoError(t, json.Unmarshal(f.requireStatus(http.StatusOK, "a", "PUT /v1/nodes/new", fields+step[0]), &node))
		require.Equal(t, step[1], node.PublicURL, step[0])
	}
}
