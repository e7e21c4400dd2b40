// Package demo runs the synthetic channels and viewers of "livedge up".
package demo

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/sobel-market/livedge/client"
	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/testbed/emulator"
	"github.com/sobel-market/livedge/internal/testbed/host"
	"github.com/sobel-market/livedge/internal/testbed/launcher"
	"github.com/sobel-market/livedge/internal/testbed/synthetic"
)

const (
	channelCount = 3
	// maxEdgeCount bounds the edge nodes that get a viewer of each channel.
	maxEdgeCount = 6
	// retryInterval is the pause before a host or a viewer that ended starts again.
	retryInterval = 2 * time.Second
)

// Demo is a set of channels that exist in a cluster.
type Demo struct {
	// Channels have a synthetic host each.
	Channels []launcher.Channel
	// OpenChannel has no host, so that the user can publish to it.
	OpenChannel launcher.Channel
	cluster     *launcher.Cluster
}

// Prepare creates the channels, or gives those of an earlier run new stream keys.
func Prepare(ctx context.Context, running *launcher.Cluster) (*Demo, error) {
	demo := &Demo{cluster: running}
	for index := range channelCount {
		channel, err := ensureChannel(ctx, running, fmt.Sprint("demo-", index+1), demo.getRegion(index))
		if err != nil {
			return nil, err
		}
		demo.Channels = append(demo.Channels, channel)
	}
	var err error
	demo.OpenChannel, err = ensureChannel(ctx, running, "my-show", demo.getRegion(0))
	return demo, err
}

func (d *Demo) getRegion(index int) string {
	return d.cluster.Topology.Regions[index%len(d.cluster.Topology.Regions)].Name
}

func ensureChannel(ctx context.Context, running *launcher.Cluster, id, region string) (launcher.Channel, error) {
	channel, err := running.CreateChannel(ctx, launcher.ChannelRequest{ID: id, Region: region})
	if status, found := errors.AsType[*launcher.StatusError](err); found && status.Status == http.StatusConflict {
		err = running.CallAPI(ctx, http.MethodPost, "/v1/channels/"+id+"/stream-key", nil, &channel)
	}
	return channel, err
}

// Run publishes and watches until ctx ends.
func (d *Demo) Run(ctx context.Context) error {
	tlsConfig, err := d.cluster.LoadTLSConfig()
	if err != nil {
		return err
	}
	var publishURLs, edgeURLs []string
	for _, node := range d.cluster.WithRole(cluster.RoleRegional) {
		publishURLs = append(publishURLs, node.PublishURL)
	}
	for _, node := range d.cluster.WithRole(cluster.RoleEdge) {
		edgeURLs = append(edgeURLs, node.HTTPURL)
	}
	var group sync.WaitGroup
	defer group.Wait()
	for index, channel := range d.Channels {
		hostOptions := host.Options{
			Publisher: client.PublisherOptions{
				URLs: publishURLs, Channel: channel.ID, StreamKey: channel.StreamKey, TLSConfig: tlsConfig,
				Dial: emulator.NewHostDialer(d.cluster.ProxyAddress, d.getRegion(index)),
			},
			Source: synthetic.Options{Channel: channel.ID, VideoBitrates: []int{800e3, 500e3, 300e3}, AudioBitrate: 64e3, Seed: uint64(index)},
		}
		group.Go(func() { repeat(ctx, "host", channel.ID, func() error { return host.Run(ctx, hostOptions) }) })
		for edgeIndex := range min(len(edgeURLs), maxEdgeCount) {
			viewerOptions := client.ViewerOptions{EdgeURLs: slices.Concat(edgeURLs[edgeIndex:], edgeURLs[:edgeIndex]), Channel: channel.ID}
			group.Go(func() { repeat(ctx, "viewer", channel.ID, func() error { return watch(ctx, viewerOptions) }) })
		}
	}
	return nil
}

func watch(ctx context.Context, options client.ViewerOptions) error {
	viewer, err := client.NewViewer(options)
	if err != nil {
		return err
	}
	return viewer.Run(ctx)
}

// repeat calls run until ctx ends, so that the demo recovers from any fault.
func repeat(ctx context.Context, role, channel string, run func() error) {
	for {
		err := run()
		select {
		case <-ctx.Done():
			return
		case <-time.After(retryInterval):
			slog.Debug("restarting a demo client", "role", role, "channel", channel, "error", err)
		}
	}
}
