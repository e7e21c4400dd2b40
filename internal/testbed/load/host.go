package load

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"github.com/sobel-market/livedge/client"
	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/testbed/emulator"
	"github.com/sobel-market/livedge/internal/testbed/history"
	"github.com/sobel-market/livedge/internal/testbed/host"
	"github.com/sobel-market/livedge/internal/testbed/scenario"
	"github.com/sobel-market/livedge/internal/testbed/synthetic"
)

// show is the host of one channel.
type show struct {
	*Generator
	channel *scenario.Channel

	mutex  sync.Mutex
	counts history.HostCounts
	err    error
}

func (g *Generator) runShow(ctx context.Context, channel *scenario.Channel) {
	s, group := &show{Generator: g, channel: channel}, channel.Group
	random := g.Scenario.NewRandom(scenario.StreamHosts, channel.Number)
	// Hosts start during the first half of the warm-up, so their cuts do not coincide.
	start := channel.Start - g.Scenario.Warmup + time.Duration(random.Float64()*float64(g.Scenario.Warmup/2))
	if !g.sleepUntil(ctx, start) {
		return
	}
	dialer := &interruptibleDialer{next: idealDialer.DialContext}
	if g.Cluster.ProxyAddress != "" {
		dialer.next = emulator.NewHostDialer(emulator.AssignHostProxy(g.Cluster.ProxyAddress, g.Cluster.ProxyCount, channel.Number), channel.Region)
	}
	dialer.next = dialNonblocking(dialer.next)
	if steps := group.Network.DrawBandwidth(random, start, channel.End, nil); !isIdeal(group.Network, steps) {
		lastMile := emulator.NewLastMile(emulator.Profile{})
		defer g.followSteps(lastMile, group.Network, steps)()
		dialer.next = lastMile.Wrap(dialer.next)
	}
	// The show outlasts its viewers, so that its end is no part of any session.
	publishing, cancel := context.WithDeadline(ctx, g.start.Add(channel.End+500*time.Millisecond))
	defer cancel()
	var workers sync.WaitGroup
	workers.Go(func() { s.publish(publishing, dialer.dial) })
	for _, event := range group.Events {
		workers.Go(func() {
			switch {
			case !g.sleepUntil(publishing, event.At):
			case event.Action == scenario.HostReconnect:
				dialer.interrupt(event.For)
			case event.Action == scenario.HostDuplicate:
				s.publish(publishing, dialer.dial)
			}
		})
	}
	workers.Wait()
	if s.err == nil && s.counts.Sent > 0 && s.counts.Saved == 0 {
		s.err = fmt.Errorf("none of its %d frames was saved, so the channel offered no load", s.counts.Sent)
	}
	event := history.Event{Kind: history.KindHost, Channel: channel.Number, Time: g.readClock(), Counts: &s.counts}
	if s.err != nil {
		event.Text = s.err.Error()
	}
	g.Recorder.Record(&event)
}

// listPublishURLs returns one regional node of the host's region, and of the two nearest.
func (s *show) listPublishURLs() (urls []string) {
	for _, region := range slices.Concat([]string{s.channel.Region}, s.Scenario.ListFollowerRegions(s.channel.Region)) {
		var candidates []string
		for _, node := range s.nodes {
			if node.Role == cluster.RoleRegional && node.Region == region {
				candidates = append(candidates, node.PublishURL)
			}
		}
		urls = append(urls, candidates[s.channel.Number%len(candidates)])
	}
	return urls
}

// EncodeClips prepares the real video of s in this process, which takes seconds and must precede the warm-up.
func EncodeClips(s *scenario.Scenario) error {
	var encoders errgroup.Group
	for index := range s.Channels {
		if group := &s.Channels[index]; group.EncodedWidth > 0 {
			encoders.Go(func() error {
				_, err := synthetic.NewSource(describeSource(s, group, s.ChannelPrefix+"0"))
				return err
			})
		}
	}
	return encoders.Wait()
}

func describeSource(s *scenario.Scenario, group *scenario.ChannelGroup, channel string) synthetic.Options {
	source := synthetic.Options{
		Channel: channel, AudioBitrate: int(group.AudioKbps * 1000), SampleRate: group.AudioSampleRate, FrameRate: group.FrameRate,
		KeyframeInterval: group.KeyframeInterval, KeyframeSizeFactor: group.KeyframeSize, BitrateVariation: group.BitrateVariation, Seed: s.Seed,
		EncodedWidth: group.EncodedWidth, EncodedHeight: group.EncodedHeight,
	}
	for _, kbps := range group.LadderKbps {
		source.VideoBitrates = append(source.VideoBitrates, int(kbps*1000))
	}
	return source
}

func (s *show) publish(ctx context.Context, dial emulator.DialFunc) {
	group, ledger := s.channel.Group, newFrameLedger(s.channel.Number, s.keepForReadBack)
	err := host.Run(ctx, host.Options{
		Source: describeSource(s.Scenario, group, s.channel.ID), EndShow: true, IsSuspended: s.isSuspended, SendInterval: group.SendInterval, DrainTimeout: group.DrainTimeout,
		DefersAudio: true,
		Publisher: client.PublisherOptions{
			URLs: s.listPublishURLs(), Channel: s.channel.ID, StreamKey: deriveStreamKey(s.Cluster, s.channel.ID), TLSConfig: s.tlsConfig, Dial: dial,
			Now:               func() time.Time { return time.Now().Add(group.ClockError) },
			OnAcknowledgement: func(acknowledgement client.Acknowledgement) { s.handleAcknowledgement(ledger, acknowledgement) },
		},
		OnFrame: func(frame synthetic.Frame, _ uint64) {
			hash := xxhash.Sum64(frame.Data)
			s.mutex.Lock()
			defer s.mutex.Unlock()
			ledger.addFrame(frame.Track, frame.Index, hash)
			s.counts.Sent++
		},
		OnLateFrame: func() {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			s.counts.Late++
		},
	})
	s.mutex.Lock()
	defer s.mutex.Unlock()
	ledger.closeParts()
	isDuplicated := slices.ContainsFunc(group.Events, func(event scenario.HostEvent) bool { return event.Action == scenario.HostDuplicate })
	// After the show, frames that the cluster did not save in time count as lost, not as an error.
	if err != nil && ctx.Err() == nil && (!isDuplicated || !errors.Is(err, client.ErrReplaced)) {
		s.err = err
	}
}

func (s *show) isSuspended(track media.Track) bool {
	return slices.ContainsFunc(s.channel.Group.Events, func(event scenario.HostEvent) bool {
		now := s.readClock()
		return event.At <= now && now < event.At+event.For && event.Suspends(track)
	})
}

func (s *show) handleAcknowledgement(ledger *frameLedger, acknowledgement client.Acknowledgement) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !acknowledgement.Saved {
		// A late answer of a former origin can still report the frames as saved.
		return
	}
	s.counts.Saved += ledger.addSavedRange(acknowledgement, s.readClock())
}
