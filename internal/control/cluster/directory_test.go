package cluster_test

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/cluster/clustertest"
	"github.com/sobel-market/livedge/internal/testbed/property"
)

func TestDirectoryReturnsEveryFieldOfARecord(t *testing.T) {
	directory, revision := cluster.NewDirectory(cluster.Membership{}), int64(0)
	property.Check(t, func(t *rapid.T) {
		channel := clustertest.DrawChannel(t)
		revision++
		channel.Revision, channel.Release = revision, rapid.SampledFrom([]cluster.Release{"", cluster.ReleaseImmediate}).Draw(t, "release")
		if rapid.Bool().Draw(t, "has an invalid hash") {
			channel.StreamKeyHash = rapid.StringMatching(`[0-9a-gA]{0,5}`).Draw(t, "hash")
		}
		directory.Apply(cluster.Update{Channels: []*cluster.Channel{&channel}})
		require.Equal(t, channel, directory.GetChannelRecord(channel.ID))
	})
}

// fillDirectory applies count records as a marketplace has them, at the revisions that getRevision gives.
func fillDirectory(directory *cluster.Directory, count int, getRevision func(number int) int64) {
	for number := range count {
		directory.Apply(cluster.Update{Revision: getRevision(number), Channels: []*cluster.Channel{{
			ID: fmt.Sprint("seller-", number), Revision: getRevision(number), Region: "washington", Budget: cluster.DefaultBudget, EndedAt: time.Now(),
			ReplicaSet: cluster.ReplicaSet{Replicas: []string{"washington-regional-0", "dallas-regional-1", fmt.Sprint("frankfurt-regional-", number%10)}, CreatedAt: time.Now()},
		}}})
	}
}

func TestRecordTakesUnder100Bytes(t *testing.T) {
	const channelCount = 50_000
	measureHeap := func() int {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		return int(statistics.HeapAlloc)
	}
	directory, before := cluster.NewDirectory(cluster.Membership{}), measureHeap()
	fillDirectory(directory, channelCount, func(number int) int64 { return int64(number + 1) })
	require.Less(t, (measureHeap()-before)/channelCount, 100)
	require.Len(t, directory.ListChannels(), channelCount)
}

func TestPagesCopyADirectoryThatChangesMeanwhile(t *testing.T) {
	const channelCount = 3*cluster.PageSize + 7
	source, target := cluster.NewDirectory(cluster.Membership{}), cluster.NewDirectory(cluster.Membership{})
	// The records of a restored backup share one revision.
	fillDirectory(source, channelCount, func(int) int64 { return 5 })
	changeChannel := func(number int, revision, directoryRevision int64) {
		source.Apply(cluster.Update{Revision: directoryRevision, Channels: []*cluster.Channel{{ID: fmt.Sprint("seller-", number), Revision: revision, Private: true}}})
	}
	// Records can arrive ahead of the directory's revision, and those before them later.
	for number := range 2 * cluster.PageSize {
		changeChannel(number, int64(10+number), 0)
	}
	var cursor cluster.Cursor
	copyPage := func() {
		page := source.ReadPage(cursor)
		require.LessOrEqual(t, len(page.Update.Channels), cluster.PageSize)
		target.ApplyPage(page)
		cursor = page.Next
	}
	copyPage()
	copyPage()
	require.Zero(t, target.Revision(), "an incomplete copy has no revision")
	changeChannel(channelCount-1, 7, 10+2*cluster.PageSize)
	for cursor.HasMore() {
		copyPage()
	}
	require.EqualValues(t, 5, target.Revision())
	require.Len(t, target.ListChannels(), channelCount)
	for copyPage(); cursor.HasMore(); {
		copyPage()
	}
	require.Equal(t, source.ChangesSince(0), target.ChangesSince(0))
}

func TestLookupReturnsTheNewestRecordAfterManyOthers(t *testing.T) {
	const channelCount = 20_000
	directory := cluster.NewDirectory(cluster.Membership{})
	for round := range int64(2) {
		fillDirectory(directory, channelCount, func(number int) int64 { return round*channelCount + int64(number) + 1 })
		for number := range int64(channelCount) {
			require.Equal(t, round*channelCount+number+1, directory.GetChannelRecord(fmt.Sprint("seller-", number)).Revision)
		}
	}
}
