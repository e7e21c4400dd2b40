package capacity

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"time"
)

const (
	// joinBitsPerCoreSecond paces the growth of an audience. A pause
	// of the same length follows it, from settleTime to maxSettleTime.
	joinBitsPerCoreSecond = 1_200_000_000
	// maxHandshakesPerCoreSecond keeps a nearly full edge from refusing the TLS viewers of one step.
	maxHandshakesPerCoreSecond  = 300
	maxWebRTCJoinsPerCoreSecond = 25
	settleTime                  = time.Second
	maxSettleTime               = 3 * time.Second
	// partsPerViewerSecond is five parts each of audio and video.
	partsPerViewerSecond = 10
	// minDeliveredShare allows for the parts that are in flight at a window's ends.
	minDeliveredShare = 0.95
	// reservedDescriptors are left to a process for everything but viewers.
	reservedDescriptors = 1100
)

// trial is one run of one case.
type trial struct {
	options   Options
	measured  Case
	server    *runningServer
	audience  *audience
	idleBytes int64
}

// runCase starts the server and returns its largest passing measurement. If the
// first one fails, it starts again with fewer viewers.
func (b *bench) runCase(ctx context.Context, measured Case, seed uint64) (Measurement, error) {
	for {
		best, err := b.runTrial(ctx, measured, seed)
		if err != nil || best.Failure == "" || b.options.FixedWindows > 0 || measured.FirstViewerCount <= b.options.ChannelCount {
			return best, err
		}
		measured.FirstViewerCount = measured.FirstViewerCount * 2 / 3
	}
}

func (b *bench) runTrial(ctx context.Context, measured Case, seed uint64) (Measurement, error) {
	server, err := b.startServer(ctx, measured)
	if err != nil {
		return Measurement{}, err
	}
	defer server.stop()
	ctx, cancel := context.WithCancel(ctx)
	viewers := newAudience(measured.Mode, server.endpoint, server.tlsConfig, b.channels, seed)
	viewers.sessionLength = b.options.SessionLength
	defer viewers.tasks.Wait()
	defer cancel()
	if measured.Protocol == ProtocolHLS {
		if err := viewers.discoverAllPlaylists(ctx); err != nil {
			return Measurement{}, err
		}
	}
	// One viewer of each channel makes the server load its media.
	viewers.grow(ctx, len(b.channels), 0)
	time.Sleep(2 * settleTime)
	t := &trial{options: b.options, measured: measured, server: server, audience: viewers, idleBytes: readUsage(server.pid).residentBytes}
	if b.options.FixedWindows == 0 {
		return t.search(ctx)
	}
	t.growAudience(ctx, measured.FirstViewerCount)
	var last Measurement
	for window := 0; window < b.options.FixedWindows && err == nil; window++ {
		last, err = t.measureWindow(ctx)
	}
	return last, err
}

func (t *trial) growAudience(ctx context.Context, viewerCount int) {
	// A join's cost is mostly the media since the last keyframe.
	joinRate := max(1, joinBitsPerCoreSecond*len(t.options.ServerCores)/max(t.options.VideoBitrate, 1_000_000))
	if t.measured.Protocol == ProtocolWebRTC {
		joinRate = min(joinRate, maxWebRTCJoinsPerCoreSecond*len(t.options.ServerCores))
	} else if t.measured.Transport != TransportHTTP1 {
		joinRate = min(joinRate, maxHandshakesPerCoreSecond*len(t.options.ServerCores))
	}
	joinTime := time.Second * time.Duration(viewerCount-t.audience.viewerCount) / time.Duration(joinRate)
	t.audience.grow(ctx, viewerCount, max(joinTime, settleTime))
	time.Sleep(min(max(joinTime, settleTime), maxSettleTime))
}

// search adds viewers until two windows in a row fail.
func (t *trial) search(ctx context.Context) (best Measurement, err error) {
	maxViewerCount := readFileLimit() - reservedDescriptors
	if t.measured.Protocol == ProtocolHLS && t.measured.Transport != TransportHTTP2TLS {
		maxViewerCount /= chainsPerViewer
	}
	for viewerCount := t.measured.FirstViewerCount; ; {
		viewerCount = min(viewerCount, maxViewerCount)
		t.growAudience(ctx, viewerCount)
		current, err := t.measureWindow(ctx)
		if err == nil && current.Failure != "" {
			current, err = t.measureWindow(ctx)
		}
		switch {
		case err != nil || current.Failure != "" && best.ViewerCount == 0:
			return current, err
		case current.Failure != "":
			return best, nil
		case viewerCount == maxViewerCount:
			fmt.Fprintln(t.options.Progress, "the limit on open files ended the search")
			return current, nil
		}
		// Batching makes each viewer cheaper as load rises, so a busy server still has room.
		utilization := current.ServerCores / float64(len(t.options.ServerCores))
		best, viewerCount = current, int(float64(viewerCount)*min(3, max(1.07, 0.85/utilization)))+1
	}
}

func (t *trial) measureWindow(ctx context.Context) (Measurement, error) {
	t.audience.recorder.takeObservation()
	startTime, serverBefore, loadBefore := time.Now(), readUsage(t.server.pid), readProcessUsage(os.Getpid())
	burstContext, endBurst := context.WithCancel(ctx)
	burst := t.audience.newBurst()
	defer burst.tasks.Wait()
	defer endBurst()
	burst.tasks.Go(func() { burst.grow(burstContext, t.options.BurstViewerCount, time.Second) })
	select {
	case <-time.After(t.options.Window):
	case <-ctx.Done():
		return Measurement{}, ctx.Err()
	}
	observed, elapsed, serverAfter := t.audience.recorder.takeObservation(), time.Since(startTime).Seconds(), readUsage(t.server.pid)
	result := Measurement{
		ViewerCount: t.audience.viewerCount, P99: observed.p99,
		ServerCores:    (serverAfter.cpuTime - serverBefore.cpuTime).Seconds() / elapsed,
		LoadCores:      (readProcessUsage(os.Getpid()).cpuTime - loadBefore.cpuTime).Seconds() / elapsed,
		BytesPerViewer: (serverAfter.residentBytes - t.idleBytes) / int64(t.audience.viewerCount),
	}
	expectedRate, unit := float64(partsPerViewerSecond), "parts"
	if t.measured.Protocol == ProtocolFrames || t.measured.Protocol == ProtocolWebRTC {
		expectedRate, unit = framesPerViewerSecond, "single frames"
	}
	switch delivered := float64(observed.deliveryCount) / (expectedRate * elapsed * float64(result.ViewerCount)); {
	case observed.errorCount > 0:
		result.Failure = fmt.Sprintf("%d errors, the last: %.80v", observed.errorCount, observed.lastError)
	case observed.p99 >= t.options.MaxDelay:
		result.Failure = "too slow"
	case delivered < minDeliveredShare:
		result.Failure = fmt.Sprintf("%.0f%% of the %s delivered", 100*delivered, unit)
	}
	fmt.Fprintf(t.options.Progress, "%-25s %s\n", t.measured, result)
	joined, firstParts := burst.recorder.takeObservation(), burst.firstParts.takeObservation()
	if t.options.BurstViewerCount > 0 {
		fmt.Fprintf(t.options.Progress, "  burst: %d of %d viewers got video, p99 %d ms after their start; %d errors\n",
			firstParts.sampleCount, t.options.BurstViewerCount, firstParts.p99.Milliseconds(), joined.errorCount)
	}
	return result, cmp.Or(observed.wrongContent, joined.wrongContent)
}
