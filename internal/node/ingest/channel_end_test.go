package ingest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/testbed/knownbug"
)

func TestEndAndReopeningByAClockThatWasAheadEndNoLaterShow(t *testing.T) {
	knownbug.ExpectFailure(t, "WRONG-32", func(t *testing.T) {
		sessionStart := time.Now()
		reopened := &cluster.Channel{EndedAt: sessionStart.Add(time.Hour)}
		require.False(t, hasEndedSince(reopened, sessionStart, sessionStart.Add(2*time.Hour)))
	})
}
