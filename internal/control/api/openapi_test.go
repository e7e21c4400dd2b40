package api

import (
	"bytes"
	"maps"
	"os"
	"regexp"
	"slices"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/stretchr/testify/require"
)

// The end-to-end tests validate each operation's requests and responses.
func TestOpenAPIFileListsEveryRoute(t *testing.T) {
	document, err := openapi3.NewLoader().LoadFromFile("../../../api/openapi.yaml")
	require.NoError(t, err)
	require.NoError(t, document.Validate(t.Context()))
	// OpenAPI 3.0.3 allows nullable only beside type, which this validator does not check.
	content, err := os.ReadFile("../../../api/openapi.yaml")
	require.NoError(t, err)
	require.Len(t, regexp.MustCompile(`type: \w+,?\s+nullable: true`).FindAll(content, -1), bytes.Count(content, []byte("nullable:")))
	var documented []string
	for path, item := range document.Paths.Map() {
		for method := range item.Operations() {
			documented = append(documented, method+" "+path)
		}
	}
	var served []string
	for _, handlers := range new(Server).listRoutes() {
		served = slices.AppendSeq(served, maps.Keys(handlers))
	}
	require.ElementsMatch(t, documented, served)
}
