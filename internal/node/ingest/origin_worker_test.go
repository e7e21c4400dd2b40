package ingest

import (
	"testing"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/testbed/host"
)

func TestLockedChannelStopsNoOtherChannel(t *testing.T) {
	const otherChannel = "other"
	f := newFixture(t)
	record := f.record
	record.ID = otherChannel
	f.cluster.PutChannel(record)
	f.startHost(nil)
	other := f.startHost(func(options *host.Options) { options.Publisher.Channel = otherChannel })
	f.waitForParts(3)
	countSavedFrames := func() uint64 { return other.publisher.Load().Stats().SavedFrames[media.TrackAudio] }
	f.waitUntil(func() bool { return other.publisher.Load() != nil && countSavedFrames() > 0 })
	// The channel is locked on every replica, so the other one gains nothing by a failover.
	for _, name := range replicaNames {
		service, _ := f.services.Load(name)
		locked := service.(*Service).retainChannel(testChannel)
		locked.mutex.Lock()
		defer locked.mutex.Unlock()
	}
	// A hold entry needs the channel's tick, and the acknowledgements need its save notices.
	initialCount := countSavedFrames()
	f.waitUntil(func() bool { return countSavedFrames() > initialCount+50 })
	other.publisher.Load().Close()
	f.waitUntil(func() bool {
		status, _ := GetShowStatus(t.Context(), f.cluster.Node("d").Environment, otherChannel)
		return status.State == StateReconnecting || status.State == StateEnded
	})
}
