package api

import (
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/auth"
)

func TestEveryChangeRefusesUnknownKeysAndParameters(t *testing.T) {
	f := startRegistryFixture(t)
	document, err := openapi3.NewLoader().LoadFromFile("../../../api/openapi.yaml")
	require.NoError(t, err)
	for path, item := range document.Paths.Map() {
		for method, operation := range item.Operations() {
			request := method + " " + regexp.MustCompile(`\{\w+\}`).ReplaceAllString(path, "ch0")
			require.Equal(t, operation.RequestBody != nil, slices.Contains(routesWithBody, method+" "+path), request)
			require.Contains(t, string(f.requireStatus(http.StatusBadRequest, "a", request+"?to=%zz", "")), "%zz")
			if method != http.MethodGet {
				require.Contains(t, string(f.requireStatus(http.StatusBadRequest, "a", request, `{"until":1}`)), "until")
				require.Contains(t, string(f.requireStatus(http.StatusBadRequest, "a", request+"?until=1", "")), "until")
			}
		}
	}
}

func TestSubjectsOfIdentityProvidersCanBeRevoked(t *testing.T) {
	f := startRegistryFixture(t)
	f.requireStatus(http.StatusCreated, "a", "POST /v1/channels", `{"id":"private","private":true}`)
	subjects := []string{"idp|17", "https://idp.example/users/17", "Zoë Ng", "_17", strings.Repeat("7", auth.MaxSubjectBytes)}
	for _, subject := range subjects {
		f.requireStatus(http.StatusOK, "a", "PUT /v1/channels/private/revoked-subjects/"+url.PathEscape(subject), "")
	}
	require.ElementsMatch(t, subjects, f.Node("a").Directory.GetChannelRecord("private").RevokedSubjects)
}

func TestAuditLogOmitsEventDataUnderAnySpelling(t *testing.T) {
	require.Equal(t, map[string]any{"data": "omitted", "Data": "omitted", "DATA": "omitted"}, describeFields([]byte(`{"data":1,"Data":4711,"DATA":true}`)))
}
