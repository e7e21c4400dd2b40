package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/storage/replication"
)

func TestNodeKeepsTheRecordOfAChannelOnlyWithAStream(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil, "a", "b", "c", "d")
	spare, stream := f.services["d"], replication.StreamID{Channel: testChannel, Generation: 1}
	spare.lock()
	defer spare.unlock()
	spare.applyChannel(f.getChannel())
	require.Empty(t, spare.channels)

	spare.addStream(stream)
	require.True(t, spare.isCurrent(stream))
	require.Empty(t, spare.otherChannels)
}
