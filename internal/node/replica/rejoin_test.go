package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRejoinFinishesIfTheRegistryCommitsAWriteThatTimedOut(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil, "a", "b", "c")
	origin := f.acquire("a")
	f.publish(origin, 5)
	f.cluster.Stop("c")
	f.lengthenSilence("a", "c")
	f.waitUntil(func() bool { return f.services["a"].getStatus(origin.stream).HasRecoverySnapshot })
	f.losesResponses.Store(true)
	f.restart("b")
	f.waitUntilRepaired("b")
	require.NoError(t, f.getScanError())
}
