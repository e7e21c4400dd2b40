package ingest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/client"
	"github.com/sobel-market/livedge/internal/control/config"
	"github.com/sobel-market/livedge/internal/testbed/emulator"
	"github.com/sobel-market/livedge/internal/testbed/host"
)

func TestHostThatWasReplacedInAnEarlierGenerationIsRefused(t *testing.T) {
	f := newFixture(t)
	replacedAt := time.Now().Add(-time.Second)
	f.record.PreviousSession = uint64(replacedAt.UnixMicro())
	f.cluster.PutChannel(f.record)
	require.ErrorIs(t, f.openControlLane().startSession(replacedAt.Add(-time.Second)), client.ErrReplaced)
	require.NoError(t, f.openControlLane().startSession(replacedAt))
}

func TestReplacedPublisherSavesItsBacklog(t *testing.T) {
	for name, beforeReturn := range map[string]func(*fixture, *testHost){
		"during the next host's show": func(*fixture, *testHost) {},
		"after a failover": func(f *fixture, _ *testHost) {
			f.cluster.Stop(f.getStatus().Origin)
			f.waitForParts(3)
		},
		"after the end of the show": (*fixture).finishHost,
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			uplink := emulator.NewLastMile(emulator.Profile{})
			older := f.startHost(func(options *host.Options) { options.Publisher.Dial = uplink.DialContext })
			f.waitForParts(3)
			uplink.SetProfile(emulator.Profile{Conditions: emulator.Conditions{Partition: true}})
			f.waitUntil(func() bool { return f.getStatus().State == StateReconnecting })
			writtenBeforeReplacement := older.publisher.Load().Stats().WrittenFrames
			newer := f.startHost(nil)
			f.waitUntil(func() bool { return f.getStatus().State == StateLive })
			f.waitForParts(5)
			writtenAfterReplacement := older.publisher.Load().Stats().WrittenFrames
			f.waitForParts(3)
			beforeReturn(f, newer)
			uplink.SetProfile(emulator.Profile{})
			require.ErrorIs(t, f.waitForHost(older), client.ErrReplaced)
			stats := older.publisher.Load().Stats()
			for track, savedCount := range stats.SavedFrames {
				require.GreaterOrEqual(t, savedCount, writtenBeforeReplacement[track])
				require.LessOrEqual(t, savedCount, writtenAfterReplacement[track], "frames from the next host's time are saved")
				require.Equal(t, stats.WrittenFrames[track], savedCount+stats.DiscardedFrames[track])
			}
			f.checkAcknowledgedSlots(older)
		})
	}
}

// The next host's session is the first at a new origin, so it has the holds that cover the failover.
func TestHostThatIsReplacedInAFailoverSavesItsBacklog(t *testing.T) {
	f := newFixture(t)
	uplink := emulator.NewLastMile(emulator.Profile{})
	older := f.startHost(func(options *host.Options) { options.Publisher.Dial = uplink.DialContext })
	f.waitForParts(5)
	origin := f.getStatus().Origin
	uplink.SetProfile(emulator.Profile{Conditions: emulator.Conditions{Partition: true}})
	f.cluster.Stop(origin)
	time.Sleep(time.Second)
	writtenBeforeReplacement := older.publisher.Load().Stats().WrittenFrames
	f.startHost(skipDrain)
	f.waitUntil(func() bool { status := f.getStatus(); return status.HostConnected && status.State == StateLive })
	f.waitForParts(3)
	uplink.SetProfile(emulator.Profile{})
	require.ErrorIs(t, f.waitForHost(older), client.ErrReplaced)
	for track, savedCount := range older.publisher.Load().Stats().SavedFrames {
		require.GreaterOrEqual(t, savedCount, writtenBeforeReplacement[track])
	}
}

func TestReplacedHostThatReturnsAfterItsSuccessorHasExpiredSavesNoLaterFrame(t *testing.T) {
	f := newConfiguredFixture(t, func(node *config.Node) { node.Retention = 10 * time.Second })
	uplink := emulator.NewLastMile(emulator.Profile{})
	older := f.startHost(func(options *host.Options) { options.Publisher.Dial = uplink.DialContext })
	f.waitForParts(3)
	uplink.SetProfile(emulator.Profile{Conditions: emulator.Conditions{Partition: true}})
	f.waitUntil(func() bool { return f.getStatus().State == StateReconnecting })
	writtenBeforeReplacement := older.publisher.Load().Stats().WrittenFrames
	f.startHost(skipDrain)
	f.waitUntil(func() bool { return f.getStatus().State == StateLive })
	f.waitForParts(5)
	writtenAfterReplacement, replacedBy := older.publisher.Load().Stats().WrittenFrames, f.getTime()
	require.Eventually(t, func() bool {
		for record, err := range f.reader.ScanIndex(t.Context(), testChannel, time.Time{}, time.Time{}) {
			return err == nil && record.Entry.CaptureTime.After(replacedBy.Add(time.Second))
		}
		return false
	}, 3*testTimeout, 100*time.Millisecond)
	uplink.SetProfile(emulator.Profile{})
	require.ErrorIs(t, f.waitForHost(older), client.ErrReplaced)
	for track, savedCount := range older.publisher.Load().Stats().SavedFrames {
		require.GreaterOrEqual(t, savedCount, writtenBeforeReplacement[track])
		require.LessOrEqual(t, savedCount, writtenAfterReplacement[track], "frames from the next host's time are saved")
	}
}
