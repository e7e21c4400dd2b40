package restore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
)

func TestDifferentStreamKeyReopensAChannelWhoseDeletionIsUndone(t *testing.T) {
	const oldKey, newKey = "old-key", "new-key"
	for name, test := range map[string]struct {
		isEndedInBackup bool
		// change runs between the restore and the new key.
		change     func(*cluster.Channel)
		streamKey  string
		isReopened bool
	}{
		"different key":       {streamKey: newKey, isReopened: true},
		"same key":            {streamKey: oldKey},
		"ended in the backup": {streamKey: newKey, isEndedInBackup: true},
		"ended afterwards":    {streamKey: newKey, change: func(channel *cluster.Channel) { channel.SetEnded(true) }},
		"restored again": {streamKey: newKey, isReopened: true, change: func(channel *cluster.Channel) {
			newer := *channel
			channel.SetEnded(false)
			mergeEnd(channel, &newer)
		}},
		"ended before the next restore": {streamKey: newKey, change: func(channel *cluster.Channel) { mergeEnd(channel, &cluster.Channel{Ended: true}) }},
	} {
		channel := cluster.Channel{StreamKeyHash: cluster.HashStreamKey(oldKey), Ended: test.isEndedInBackup}
		closeDeletedChannel(&channel, &cluster.Channel{Deleted: true}, 1, backupTime)
		if test.change != nil {
			test.change(&channel)
		}
		channel.SetStreamKeyHash(cluster.HashStreamKey(test.streamKey))
		require.Equal(t, test.isReopened, channel.AcceptsStreamKey(test.streamKey), name)
		require.True(t, channel.Private, name)
	}
}
