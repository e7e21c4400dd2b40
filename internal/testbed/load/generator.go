// Package load runs a scenario's hosts and viewers against a cluster and
// reports everything that they send and receive to a history.Recorder.
//
// The load is open-loop: when a session starts and ends depends only on the
// scenario, never on how the cluster answers.
package load

import (
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/tls"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sobel-market/livedge/internal/testbed/emulator"
	"github.com/sobel-market/livedge/internal/testbed/history"
	"github.com/sobel-market/livedge/internal/testbed/launcher"
	"github.com/sobel-market/livedge/internal/testbed/scenario"
)

// Shard selects one generator's part of the load.
type Shard struct {
	// Index, from 0, is one of Count equal parts of what Sites selects.
	Index int `json:"index"`
	Count int `json:"count"`
	// Sites, unless empty, has regional sites for their hosts, and edge sites or
	// edge nodes for their viewers.
	Sites []string `json:"sites,omitempty"`
	// Only is OnlyHosts or OnlyViewers, or empty for both.
	Only string `json:"only,omitempty"`
	// HandoverPort, unless 0, is where the generator on each edge node's machine accepts sessions. Sites then names nodes.
	HandoverPort int `json:"handover_port,omitempty"`
}

// The values of Shard.Only.
const (
	OnlyHosts   = "hosts"
	OnlyViewers = "viewers"
)

// EstimateSize returns the number of hosts of the shard in sc, and its peak number of viewers.
func (s Shard) EstimateSize(sc *scenario.Scenario) (hostCount, viewerCount int) {
	viewers, nodes := 0.0, sc.Topology.ListNodes()
	for index, groups := range sc.EstimateTraffic().SiteViewers {
		site := sc.Topology.Sites[index]
		for _, node := range nodes {
			if node.Site == site.Name && s.contains(s.Index, node.Site, node.Name) {
				for _, count := range groups {
					viewers += count / float64(site.Nodes*s.Count)
				}
			}
		}
	}
	return len(listHostedChannels(sc.ListChannels(), s)), int(math.Ceil(viewers))
}

// EstimateViewerCores returns the CPU that an average viewer of sc costs its
// generator, in cores. journal/load-generator.md has the measurements.
func EstimateViewerCores(sc *scenario.Scenario) float64 {
	const idealCost, emulatorCost, payloadCost, cappedPayloadCost, chunkCost = 220e-6, 400e-6, 500e-6, 2500e-6, 1000e-6
	var total, viewerCount float64
	for index, cohort := range sc.Viewers {
		cost, count := idealCost+payloadCost*sc.Scale.Payload, float64(sc.NewAudience(index).ViewerCount())
		if network := cohort.Network; network.Kbps > 0 || network.Loss > 0 {
			cost += emulatorCost + cappedPayloadCost*sc.Scale.Payload // It handles each packet.
		} else if network.RoundTrip+network.Jitter > 0 {
			cost += emulatorCost
		}
		if cohort.Protocol != scenario.ProtocolHLS {
			cost += chunkCost
		}
		total, viewerCount = total+cost*count, viewerCount+count
	}
	return total / max(viewerCount, 1)
}

func (s Shard) contains(number int, locations ...string) bool {
	return number%s.Count == s.Index &&
		(len(s.Sites) == 0 || slices.ContainsFunc(locations, func(name string) bool { return slices.Contains(s.Sites, name) }))
}

// Options configures a Generator.
type Options struct {
	Scenario *scenario.Scenario
	Cluster  *launcher.Description
	Shard    Shard
	Recorder history.Recorder
}

// Generator runs one shard of a scenario's load.
type Generator struct {
	Options
	// start is time 0, without a monotonic reading, like the stamps in frames.
	start     time.Time
	tlsConfig *tls.Config
	// httpClient makes the requests of probes and read-backs.
	httpClient *http.Client
	channels   []scenario.Channel
	playlists  []playlistCache
	// nodes are in the order of the topology. nodeByURL has their live URLs, and
	// siteNodes the edge nodes of each edge site.
	nodes     []launcher.Node
	nodeByURL map[string]int
	siteNodes [][]int
	// siteByAddress has the edge site of each viewer port, as host:port.
	siteByAddress map[string]int
	// egressLinks has this shard's part of the egress of each edge site that has a cap.
	egressLinks map[int]*emulator.LastMile

	viewerCount  atomic.Int64
	sessions     activeSessions
	acknowledged acknowledgedParts
}

// New checks that the cluster has the scenario's topology and returns a Generator.
func New(options Options) (*Generator, error) {
	if err := EncodeClips(options.Scenario); err != nil {
		return nil, err
	}
	s := options.Scenario
	g := &Generator{Options: options, channels: s.ListChannels(), nodeByURL: map[string]int{}, siteNodes: make([][]int, len(s.Topology.Sites))}
	g.playlists = make([]playlistCache, len(g.channels))
	g.sessions.traces = map[*sessionTrace]struct{}{}
	var err error
	if g.tlsConfig, err = options.Cluster.LoadTLSConfig(); err != nil {
		return nil, err
	}
	g.httpClient = &http.Client{Transport: &http.Transport{TLSClientConfig: g.tlsConfig, MaxIdleConnsPerHost: readBackConcurrency, IdleConnTimeout: 2 * time.Second}}
	knownNames := map[string]bool{}
	for index, planned := range s.Topology.ListNodes() {
		node, found := options.Cluster.FindNode(planned.Name)
		if !found {
			return nil, fmt.Errorf("the cluster has no node %q, which the scenario's topology has", planned.Name)
		}
		g.nodes = append(g.nodes, node)
		g.nodeByURL[node.HTTPURL], g.nodeByURL[node.HTTPSURL] = index, index
		knownNames[node.Name], knownNames[node.Site] = true, true
		for siteIndex, site := range s.Topology.Sites {
			if site.Name == node.Site {
				g.siteNodes[siteIndex] = append(g.siteNodes[siteIndex], index)
			}
		}
	}
	g.indexSites()
	for _, name := range options.Shard.Sites {
		if !knownNames[name] {
			return nil, fmt.Errorf("the shard's site %q is not a site or a node of the topology", name)
		}
	}
	return g, nil
}

func (g *Generator) findNode(url string) int {
	if index, found := g.nodeByURL[url]; found {
		return index
	}
	return history.UnknownNode
}

// deriveStreamKey lets every generator with the API token publish any channel.
func deriveStreamKey(cluster *launcher.Description, channel string) string {
	mac := hmac.New(sha256.New, []byte(cluster.APIToken))
	mac.Write([]byte("bench stream key " + channel))
	return hex.EncodeToString(mac.Sum(nil)[:16])
}

// CreateChannels creates the channels whose hosts are in shard, unless they exist.
func CreateChannels(ctx context.Context, s *scenario.Scenario, cluster *launcher.Description, shard Shard) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(64)
	for _, channel := range listHostedChannels(s.ListChannels(), shard) {
		group.Go(func() error {
			_, err := cluster.CreateChannel(ctx, launcher.ChannelRequest{
				ID: channel.ID, StreamKey: deriveStreamKey(cluster, channel.ID), Region: channel.Region, Release: string(cmp.Or(channel.Group.Release, s.Release)),
				BudgetMilliseconds: channel.Group.Budget.Milliseconds(), Transcode: string(s.GetTranscodeMode(channel.Group)),
			})
			if status := new(*launcher.StatusError); errors.As(err, status) && (*status).Status == http.StatusConflict {
				return nil
			}
			return err
		})
	}
	return group.Wait()
}

func listHostedChannels(channels []scenario.Channel, shard Shard) (hosted []*scenario.Channel) {
	// Counting by region keeps the parts equal when a shard has only some regions.
	countByRegion := map[string]int{}
	for number, channel := range channels {
		if shard.Only != OnlyViewers && shard.contains(countByRegion[channel.Region], channel.Region) {
			hosted = append(hosted, &channels[number])
		}
		countByRegion[channel.Region]++
	}
	return hosted
}

// Run drives the load with time 0 at start, and then reads the acknowledged
// parts back. It returns the number of viewers that it started.
func (g *Generator) Run(ctx context.Context, start time.Time) (viewerCount int) {
	g.start = start.Round(0)
	if late := g.readClock() + g.Scenario.Warmup; late > g.Scenario.Warmup/2+100*time.Millisecond {
		g.invalidate("a generator started %s after the start of the warm-up", late.Round(time.Millisecond))
	}
	measurement, stopMeasurement := context.WithDeadline(ctx, g.start.Add(g.Scenario.Duration))
	defer stopMeasurement()
	var workers sync.WaitGroup
	for _, channel := range listHostedChannels(g.channels, g.Shard) {
		workers.Go(func() { g.runShow(ctx, channel) })
	}
	if g.Shard.Only != OnlyHosts {
		for cohortIndex := range g.Scenario.Viewers {
			workers.Go(func() { g.runCohort(ctx, cohortIndex) })
		}
		workers.Go(func() { g.runProbes(measurement) })
		if g.Shard.HandoverPort != 0 {
			workers.Go(func() { g.acceptSessions(measurement, func(plan *sessionPlan) { g.runSession(ctx, plan) }) })
		}
	}
	workers.Go(func() { g.sampleReadBacks(ctx, measurement) })
	workers.Go(func() { g.measureLag(measurement) })
	workers.Wait()
	g.readBackAll(ctx)
	g.httpClient.CloseIdleConnections()
	return int(g.viewerCount.Load())
}

// CountSessions returns the number of sessions that are running.
func (g *Generator) CountSessions() int { return g.sessions.count() }

func (g *Generator) readClock() time.Duration { return time.Since(g.start) }

// sleepUntil returns false if ctx is done first.
func (g *Generator) sleepUntil(ctx context.Context, at time.Duration) bool {
	return SleepUntil(ctx, g.start.Add(at))
}

// SleepUntil waits until deadline. It returns false if ctx is done first.
func SleepUntil(ctx context.Context, deadline time.Time) bool {
	if remaining := time.Until(deadline); remaining > 0 {
		timer := time.NewTimer(remaining)
		defer timer.Stop()
		select {
		case <-timer.C:
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

func (g *Generator) invalidate(format string, arguments ...any) {
	g.Recorder.Record(&history.Event{Kind: history.KindInvalid, Time: g.readClock(), Text: fmt.Sprintf(format, arguments...)})
}

// measureLag records how late this process wakes up, which delays every client in it.
func (g *Generator) measureLag(ctx context.Context) {
	for at := time.Duration(0); g.sleepUntil(ctx, at); at += 20 * time.Millisecond {
		g.Recorder.Record(&history.Event{Kind: history.KindLag, Requested: at, Time: g.readClock()})
	}
}
