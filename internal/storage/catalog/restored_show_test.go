package catalog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBacklogThatReachesBeyondAShowOfAnEarlierClusterIsKept(t *testing.T) {
	shows := Catalog{Shows: []*Show{{Start: firstStart, End: firstStart.Add(6 * time.Second), ClusterID: 1}}}
	require.True(t, shows.isOfRestoredShow(newRun(0, 5*time.Second, 5900*time.Millisecond, true)))
	require.False(t, shows.isOfRestoredShow(newRun(0, 5*time.Second, 20*time.Second, true)))
}
