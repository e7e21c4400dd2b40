package ingest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/client"
)

func TestHostThatWasReplacedInAnEarlierGenerationIsRefused(t *testing.T) {
	f := newFixture(t)
	replacedAt := time.Now().Add(-time.Second)
	f.record.PreviousSession = uint64(replacedAt.UnixMicro())
	f.cluster.PutChannel(f.record)
	require.ErrorIs(t, f.openControlLane().startSession(replacedAt.Add(-time.Second)), client.ErrReplaced)
	require.NoError(t, f.openControlLane().startSession(replacedAt))
}
