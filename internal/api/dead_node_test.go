package api

import (
	"net/http"
	"testing"

	"github.com/sobel-market/livedge/internal/knownbug"
)

// Each of the three regional nodes is a replica of ch0.
func TestDeadRegionalNodeCanBeRemovedWithoutASpare(t *testing.T) {
	knownbug.ExpectFailure(t, "HANG-4", func(t *testing.T) {
		f := startRegistryFixture(t)
		f.Stop("c")
		f.requireStatus(http.StatusNoContent, "a", "PUT /v1/nodes/c/drain", "")
		f.requireStatus(http.StatusNoContent, "a", "DELETE /v1/nodes/c", "")
	})
}
