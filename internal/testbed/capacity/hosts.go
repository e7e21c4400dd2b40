package capacity

import (
	"context"
	"fmt"
	"time"

	"github.com/sobel-market/livedge/client"
	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/testbed/host"
	"github.com/sobel-market/livedge/internal/testbed/launcher"
	"github.com/sobel-market/livedge/internal/testbed/synthetic"
)

const audioBitrate = 64_000

// startClusterHosts creates the channels and publishes them until the bench closes.
func (b *bench) startClusterHosts(ctx context.Context, running *launcher.Cluster, isImmediate bool) error {
	tlsConfig, err := running.LoadTLSConfig()
	if err != nil {
		return err
	}
	origin := running.WithRole(cluster.RoleRegional)[0]
	for rank, name := range b.channels {
		request := launcher.ChannelRequest{ID: name, Region: origin.Region}
		if isImmediate {
			request.Release = string(cluster.ReleaseImmediate)
		}
		channel, err := running.CreateChannel(ctx, request)
		if err != nil {
			return err
		}
		b.startHost(b.hostContext, rank, host.Options{
			Publisher: client.PublisherOptions{URLs: []string{origin.PublishURL}, Channel: name, StreamKey: channel.StreamKey, TLSConfig: tlsConfig},
		})
	}
	return nil
}

// startRTMPHosts publishes the channels to address until ctx ends.
func (b *bench) startRTMPHosts(ctx context.Context, address string) {
	for rank, name := range b.channels {
		b.startHost(ctx, rank, host.Options{Publisher: client.PublisherOptions{Channel: name, StreamKey: "unchecked"}, RTMPURLs: []string{"rtmp://" + address}})
	}
}

// startHost spreads the channels' cuts evenly over a part, and their keyframes over a second.
func (b *bench) startHost(ctx context.Context, rank int, options host.Options) {
	const partDuration, partsPerKeyframe = 200 * time.Millisecond, 5
	phase := partDuration*time.Duration(rank)/time.Duration(len(b.channels)) + partDuration*time.Duration(rank%partsPerKeyframe)
	options.Source = synthetic.Options{
		VideoBitrates: []int{b.options.VideoBitrate}, AudioBitrate: audioBitrate, Seed: uint64(rank),
		StartTime: time.Now().Truncate(time.Second).Add(time.Second + phase),
	}
	b.hosts.Go(func() {
		if err := host.Run(ctx, options); err != nil && ctx.Err() == nil {
			fmt.Fprintf(b.options.Progress, "the host of channel %s stopped: %v\n", options.Publisher.Channel, err)
		}
	})
}
