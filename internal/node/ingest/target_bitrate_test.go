package ingest

import (
	"sync/atomic"
	"testing"

	"github.com/sobel-market/livedge/internal/testbed/emulator"
	"github.com/sobel-market/livedge/internal/testbed/host"
)

func TestPublisherLearnsATargetBitrateThatFollowsItsUplink(t *testing.T) {
	f, uplink := newFixture(t), emulator.NewLastMile(emulator.Profile{Conditions: emulator.Conditions{Mbps: 20}})
	var target atomic.Int64
	started := f.startHost(func(options *host.Options) {
		options.Publisher.Dial = uplink.DialContext
		options.Publisher.OnTargetBitrate = func(bitrate int) { target.Store(int64(bitrate)) }
	})
	f.waitUntil(func() bool { return target.Load() > 2_000_000 })
	f.waitForParts(5)
	uplink.SetProfile(emulator.Profile{Conditions: emulator.Conditions{Mbps: 0.6}})
	f.waitUntil(func() bool {
		return target.Load() < 600_000 && started.publisher.Load().Stats().TargetBitrate < 600_000
	})
	uplink.SetProfile(emulator.Profile{})
	f.waitUntil(func() bool { return target.Load() > 2_000_000 })
	f.finishHost(started)
}
