package load

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/testbed/history"
	"github.com/sobel-market/livedge/internal/testbed/scenario"
	"github.com/sobel-market/livedge/internal/testbed/synthetic"
)

const (
	// readBackConcurrency allows for the round trip between regions with which the API confirms a channel for each read.
	readBackConcurrency = 768
	// readBackTimeout is longer than the promised 10 s, so that the record shows the excess.
	readBackTimeout = 12 * time.Second
	// maxReadBackFailures ends the read-back of a cluster that has stopped answering.
	maxReadBackFailures = 1000
	// Parts that are acknowledged within faultWindow of a fault's start are all read back.
	faultWindow = 3 * time.Second
)

// acknowledgedPart is what a host sent as one saved part, or as one acknowledged range of a backlog record.
type acknowledgedPart struct {
	index, firstFrame, digest uint64
	channel, frameCount       int32
	track                     media.Track
	savedAt                   time.Duration
	// lastFrame is set if isBacklog is true.
	isBacklog bool
	lastFrame uint64
}

type acknowledgedParts struct {
	mutex sync.Mutex
	parts []acknowledgedPart
}

func (a *acknowledgedParts) list() []acknowledgedPart {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.parts
}

// keepForReadBack stores part if it is in the scenario's sample.
func (g *Generator) keepForReadBack(part acknowledgedPart) {
	isNearFault := slices.ContainsFunc(g.Scenario.Faults, func(fault scenario.Fault) bool { return (part.savedAt - fault.At).Abs() <= faultWindow })
	if isNearFault || float64(part.digest>>11)/(1<<53) < g.Scenario.ReadBackShare {
		g.acknowledged.mutex.Lock()
		defer g.acknowledged.mutex.Unlock()
		g.acknowledged.parts = append(g.acknowledged.parts, part)
	}
}

// sampleReadBacks reads parts back during the measurement, and so during its faults.
func (g *Generator) sampleReadBacks(ctx, measurement context.Context) {
	random := g.Scenario.NewRandom(scenario.StreamProbes, g.Shard.Count+g.Shard.Index)
	interval := time.Duration(float64(time.Second) * float64(g.Shard.Count) / g.Scenario.ProbesPerSecond)
	var reads sync.WaitGroup
	defer reads.Wait()
	for at := time.Duration(0); g.sleepUntil(measurement, at); at += interval {
		if parts := g.acknowledged.list(); len(parts) > 0 {
			part := parts[random.IntN(len(parts))]
			reads.Go(func() { g.readBack(ctx, part) })
		}
	}
}

func (g *Generator) readBackAll(ctx context.Context) {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(readBackConcurrency)
	var failures struct {
		sync.Mutex
		count int
	}
	for _, part := range g.acknowledged.list() {
		if ctx.Err() != nil {
			break
		}
		group.Go(func() error {
			if g.readBack(ctx, part) {
				return nil
			}
			failures.Lock()
			defer failures.Unlock()
			if failures.count++; failures.count == maxReadBackFailures {
				return fmt.Errorf("the read-back stopped after %d failed requests", failures.count)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		g.invalidate("%v", err)
	}
}

// readBack records one attempt, and returns false if it got no part.
func (g *Generator) readBack(ctx context.Context, part acknowledgedPart) bool {
	channel := &g.channels[part.channel]
	event := history.Event{
		Kind: history.KindReadBack, Channel: channel.Number, Node: g.selectAPINode(channel, part.index), Track: part.track, Index: part.index,
		Sent: history.Frames{First: part.firstFrame, Count: int(part.frameCount), Digest: part.digest},
	}
	if event.Node == history.UnknownNode {
		return true
	}
	if part.isBacklog {
		event.Flags = history.FlagBacklog
	}
	url := fmt.Sprintf("%s/v1/channels/%s/parts/%s/%d", g.nodes[event.Node].APIURL, channel.ID, part.track, part.index)
	body, _, err := g.get(ctx, &event, url, g.Cluster.APIToken, readBackTimeout)
	switch event.Time = g.readClock(); {
	case ctx.Err() != nil:
		return true
	case err != nil:
		event.Text = err.Error()
	case event.Status != http.StatusOK:
		event.Text = fmt.Sprintf("%.200s", body)
	case part.isBacklog:
		event.Frames = describeBacklog(body, channel.ID, part)
	default:
		event.Hash = xxhash.Sum64(body)
		event.Frames, event.Samples = describeFrames(nil, body, channel, part.track, g.start, 0)
	}
	g.Recorder.Record(&event)
	return event.Status == http.StatusOK
}

// selectAPINode returns a regional node that no fault has stopped or cut off
// around this time, in the nearest region to the channel's host that has one.
func (g *Generator) selectAPINode(channel *scenario.Channel, draw uint64) int {
	const startTime = 5 * time.Second
	now := g.readClock()
	for _, region := range slices.Concat([]string{channel.Region}, g.Scenario.ListFollowerRegions(channel.Region)) {
		var candidates []int
		for index, node := range g.nodes {
			if node.Region != region || node.Role != cluster.RoleRegional {
				continue
			}
			if !slices.ContainsFunc(g.Scenario.Faults, func(fault scenario.Fault) bool {
				kind, _ := fault.Target.Split()
				return (fault.StopsNodes() || fault.Kind == scenario.FaultPartition) && fault.At <= now+readBackTimeout && now < fault.End()+startTime &&
					(fault.Target.Contains(node.Node) || kind == scenario.TargetOrigin)
			}) {
				candidates = append(candidates, index)
			}
		}
		if len(candidates) > 0 {
			return candidates[draw%uint64(len(candidates))]
		}
	}
	return history.UnknownNode
}

// describeBacklog returns the frames of part in a backlog record, which may also have others, in any order.
func describeBacklog(fragments []byte, channelID string, part acknowledgedPart) (frames history.Frames) {
	readStamp, hashes := synthetic.ReadVideoStamp, map[uint64]uint64{}
	if part.track == media.TrackAudio {
		readStamp = synthetic.ReadAudioStamp
	}
	for len(fragments) > 0 {
		// A fragment is a moof box and an mdat box.
		header, headerErr := findBox(fragments, "moof")
		samples, samplesErr := findBox(fragments, "mdat")
		size := min(len(header)+len(samples)+16, len(fragments))
		err := errors.Join(headerErr, samplesErr, walkSamples(fragments[:size], func(_, _, _ int64, sample []byte) {
			if stamp, _ := readStamp(sample); string(stamp.Channel) != channelID || stamp.Track != part.track {
				frames.Defect = fmt.Sprintf("holds frame %d of %s/%s", stamp.Index, stamp.Channel, stamp.Track)
			} else if stamp.Index >= part.firstFrame && stamp.Index <= part.lastFrame {
				hashes[stamp.Index] = xxhash.Sum64(sample)
			}
		}))
		if fragments = fragments[size:]; err != nil {
			return history.Frames{Defect: fmt.Sprintf("is not a sequence of fragments: %v", err)}
		}
	}
	for _, index := range slices.Sorted(maps.Keys(hashes)) {
		if frames.Count++; frames.Count == 1 {
			frames.First = index
		}
		frames.Last, frames.Digest = index, chainDigest(frames.Digest, hashes[index])
	}
	return frames
}
