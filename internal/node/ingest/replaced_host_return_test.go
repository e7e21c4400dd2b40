package ingest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/client"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/testbed/emulator"
	"github.com/sobel-market/livedge/internal/testbed/host"
)

func TestPublisherThatReturnsJustAfterItsReplacementSavesItsBacklog(t *testing.T) {
	f := newFixture(t)
	uplink := emulator.NewLastMile(emulator.Profile{})
	older := f.startHost(func(options *host.Options) { options.Publisher.Dial = uplink.DialContext })
	f.waitForParts(3)
	uplink.SetProfile(emulator.Profile{Conditions: emulator.Conditions{Partition: true}})
	f.waitUntil(func() bool { return f.getStatus().State == StateReconnecting })
	writtenBeforeReplacement := older.publisher.Load().Stats().WrittenFrames[media.TrackAudio]
	f.startHost(skipDrain)
	f.waitUntil(func() bool { return f.getStatus().State == StateLive })
	uplink.SetProfile(emulator.Profile{})
	require.ErrorIs(t, f.waitForHost(older), client.ErrReplaced)
	require.GreaterOrEqual(t, older.publisher.Load().Stats().SavedFrames[media.TrackAudio], writtenBeforeReplacement)
}
