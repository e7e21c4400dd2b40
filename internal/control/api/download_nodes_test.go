package api

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/testbed/knownbug"
)

// A restarted node has new downloads too, so secondNode also stands for the first one after a restart.
func TestIndistinguishableClientsThatStartAtDifferentNodesDoNotJoinTwoVersions(t *testing.T) {
	knownbug.ExpectFailure(t, "WRONG-37", func(t *testing.T) {
		firstNode, secondNode := newDownloads(), newDownloads()
		prefix := requestFile(t, firstNode, "first", false).Body.String()[:2]
		requestFile(t, secondNode, "second", false)
		response := requestFile(t, secondNode, "second", false, "Range", "bytes=2-")
		file := response.Body.String()
		if response.Code == http.StatusPartialContent {
			file = prefix + file
		}
		require.Contains(t, []string{"first", "second"}, file, "the file of the client that started at firstNode")
	})
}
