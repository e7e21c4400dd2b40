package e2e

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/client"
	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/testbed/emulator"
	"github.com/sobel-market/livedge/internal/testbed/host"
	"github.com/sobel-market/livedge/internal/testbed/launcher"
	"github.com/sobel-market/livedge/internal/testbed/synthetic"
)

// runningHost is a synthetic host in the background.
type runningHost struct {
	cancel context.CancelFunc
	done   chan struct{}
	// err is the result of host.Run once done is closed.
	err error
}

// startHost publishes the standard ladder from region east until the test ends
// or the host is stopped. configure may be nil.
func startHost(t *testing.T, running *launcher.Cluster, channel launcher.Channel, configure func(*host.Options)) *runningHost {
	t.Helper()
	tlsConfig, err := running.LoadTLSConfig()
	require.NoError(t, err)
	options := host.Options{
		Publisher: client.PublisherOptions{Channel: channel.ID, StreamKey: channel.StreamKey, TLSConfig: tlsConfig},
		Source:    synthetic.Options{VideoBitrates: []int{2_500_000, 1_200_000, 500_000}, AudioBitrate: 64_000},
	}
	if running.ProxyAddress != "" {
		options.Publisher.Dial = emulator.NewHostDialer(running.ProxyAddress, "east")
	}
	for _, node := range running.WithRole(cluster.RoleRegional) {
		options.Publisher.URLs = append(options.Publisher.URLs, node.PublishURL)
	}
	if configure != nil {
		configure(&options)
	}
	ctx, cancel := context.WithCancel(context.Background())
	started := &runningHost{cancel: cancel, done: make(chan struct{})}
	go func() {
		defer close(started.done)
		started.err = host.Run(ctx, options)
	}()
	t.Cleanup(func() {
		if err := started.stop(); err != nil {
			t.Logf("host of channel %s: %v", channel.ID, err)
		}
	})
	return started
}

// useLowBitrates configures a host with two small renditions.
func useLowBitrates(options *host.Options) { options.Source.VideoBitrates = []int{400_000, 220_000} }

// endShowOnStop is useLowBitrates for a host that ends its show when it stops.
func endShowOnStop(options *host.Options) {
	useLowBitrates(options)
	options.EndShow = true
}

// stop ends the host, waits for its last frames to be saved and returns its result.
func (h *runningHost) stop() error {
	h.cancel()
	<-h.done
	return h.err
}

// waitForRefusal returns the error with which the cluster ends the host.
func (h *runningHost) waitForRefusal(t *testing.T) error {
	t.Helper()
	select {
	case <-h.done:
	case <-time.After(15 * time.Second):
		t.Fatal("the host is still publishing after 15s")
	}
	return h.err
}
