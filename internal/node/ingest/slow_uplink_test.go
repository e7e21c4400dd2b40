package ingest

import (
	"context"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/config"
	"github.com/sobel-market/livedge/internal/testbed/emulator"
	"github.com/sobel-market/livedge/internal/testbed/host"
	"github.com/sobel-market/livedge/internal/testbed/knownbug"
)

// The host has 64 kbit/s of audio, and a link to each node.
func TestUplinkCapOfTwiceTheAudioRateInterruptsAudioForAtMostTwoSeconds(t *testing.T) {
	knownbug.ExpectFailure(t, "LIVE-5", func(t *testing.T) {
		const normalMbps, cappedMbps, capDuration = 20, 0.128, 7 * time.Second
		f := newSerialFixture(t, func(node *config.Node) { node.ReconnectWindow = time.Minute })
		links := map[string]*emulator.LastMile{}
		for _, node := range f.cluster.Membership.Nodes {
			links[strings.TrimPrefix(node.PublishURL, "livedge://")] = emulator.NewLastMile(emulator.Profile{})
		}
		setRate := func(mbps float64) {
			for _, link := range links {
				link.SetProfile(emulator.Profile{Conditions: emulator.Conditions{Delay: emulator.Duration(20 * time.Millisecond), Mbps: mbps}})
			}
		}
		setRate(normalMbps)
		started := f.startHost(func(options *host.Options) {
			options.Source.VideoBitrates = []int{1_200_000}
			options.Publisher.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
				return links[address].DialContext(ctx, network, address)
			}
		})
		f.waitForParts(18)
		setRate(cappedMbps)
		time.Sleep(capDuration)
		setRate(normalMbps)
		f.finishHost(started)

		// An increase of CutDelay is time in which no origin wrote audio for viewers.
		entries := f.readEntries()
		require.NotEmpty(t, entries)
		for index, entry := range entries[1:] {
			require.LessOrEqual(t, entry.CutDelay-entries[index].CutDelay, 2*time.Second, "the increase of CutDelay at entry %d", entry.Index)
		}
	})
}
