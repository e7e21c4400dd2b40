// Package audit checks livedge's promises from outside. It uses the binary's
// public interfaces, and has its own viewers, MP4 parser and checker, written
// from docs/. journal/audit.md lists the promises and the findings.
package audit

import (
	"context"
	"crypto/tls"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/client"
)

var (
	faultsFlag        = flag.String("faults", defaultFaults, `comma-separated names from faults_test.go, or "all" or "single" for all or all within the fault model, in random order`)
	faultDurationFlag = flag.Duration("fault-duration", 2*time.Second, "mean duration of a fault")
	seedFlag          = flag.Uint64("seed", 1, "seed of the faults and the viewers")
	timingFlag        = flag.Bool("timing", false, "also enforce the promised time limits, which needs a machine with spare CPU")
	spareRegionFlag   = flag.Bool("spare-region", false, "add a fourth region, which the faults replacement and drain need")
	channelsFlag      = flag.Int("channels", 3, "number of native hosts")
	guardedFlag       = flag.Int("guarded", 1, "number of further channels whose access is withdrawn and restored all the time")
	nodesFlag         = flag.Int("nodes", 1, "nodes in each regional and edge site")
	viewersFlag       = flag.Int("viewers", 1, "viewers of each protocol and channel")
	bitrateFlag       = flag.Int("bitrate", 200_000, "bit/s of a native host's top rendition")
	binaryFlag        = flag.String("binary", os.Getenv("LIVEDGE_TEST_BINARY"), "livedge binary (default: build one)")
	releaseFlag       = flag.String("release", "", "binary of an earlier release that starts the cluster, which the fault upgrade or rolling-upgrade replaces")
	logsFlag          = flag.String("logs", "", "directory that receives the nodes' logs after a failure")
	clusterFlag       = flag.String("cluster", "", `cluster.json of a running cluster, such as one from "livedge init", into which the caller injects the faults`)
	durationFlag      = flag.Duration("duration", time.Minute, "duration of a run with -cluster")
)

// videoReturnLimit is the longest keyframe interval of encodings, plus 5 s.
const videoReturnLimit = 9 * time.Second

var encodings = []encoding{
	{frameRate: 30, keyframeFrames: 30, sampleRate: 48000},
	{frameRate: 24, keyframeFrames: 55, sampleRate: 44100},
	{frameRate: 60, keyframeFrames: 240, sampleRate: 32000},
	{frameRate: 15, keyframeFrames: 19, sampleRate: 16000},
}

func TestPromisesHoldUnderFaults(t *testing.T) {
	running := &cluster{}
	if *clusterFlag != "" {
		running.readDescription(t, *clusterFlag)
	} else {
		running = startCluster(t, "")
	}
	history, random := newRecord(t), rand.New(rand.NewPCG(*seedFlag, 0))
	defer history.report()
	var webhooks *webhookReceiver
	if *clusterFlag == "" {
		webhooks = startWebhookReceiver(t, running, history)
	}
	shows := startShows(t, running, history)
	stopClients := startClients(running, shows, random)
	defer stopClients()
	stopGuards := startGuardedChannels(t, running, history, random)
	defer stopGuards()
	waitForVideo(t, shows)
	if *clusterFlag != "" {
		history.logEvent("every show is live")
		time.Sleep(*durationFlag)
	} else {
		injectFaults(faultTarget{cluster: running, t: t, record: history, shows: shows, random: random})
	}
	waitForVideo(t, shows)
	stopClients()
	stopGuards()
	endTime := time.Now()

	ctx, cancel := context.WithTimeout(t.Context(), progressTimeout)
	defer cancel()
	for _, live := range shows {
		live.stopCapture()
	}
	for _, live := range shows {
		if live.isNative() {
			require.NoError(t, live.publisher.Finish(ctx, true), live.ID)
		}
	}
	if *clusterFlag == "" {
		// No host is left to resend what the site held.
		running.runFault(t, "kill site/west")
	}
	history.logEvent("reading everything back")
	var group sync.WaitGroup
	for _, live := range shows {
		group.Go(func() { t.Run(live.ID, func(t *testing.T) { live.readEverything(t, running) }) })
	}
	group.Wait()
	if webhooks != nil {
		webhooks.checkShows(t, shows, endTime)
	}
	history.requireSamples(
		"P1 a saved part reads back", "P1 a part that a viewer got reads back", "P2 a listed part never changes", "P3 entries are consecutive",
		"P3 playout never goes backward", "P4 audio and video align within one frame", "a recording has each confirmed event once",
	)
}

// startShows starts the native hosts, spread over the regions, and one RTMP host if ffmpeg is installed.
func startShows(t *testing.T, running *cluster, history *record) (shows []*show) {
	showCount, regionals, runID := *channelsFlag+1, running.listNodes("regional"), time.Now().Unix()%100_000
	if _, err := exec.LookPath("ffmpeg"); err != nil && os.Getenv("CI") != "true" {
		t.Log("ffmpeg is not installed, so no host uses RTMP")
		showCount--
	}
	for index := range showCount {
		created := running.createChannel(t, fmt.Sprintf("audit%d-%d", runID, index), regionals[index%len(regionals)].Region, false)
		live := newShow(created, history)
		if shows = append(shows, live); index == *channelsFlag {
			live.startRTMPHost(t)
			continue
		}
		live.startNativeHost(t, running, encodings[index%len(encodings)], time.Duration(index%3-1)*time.Hour)
	}
	return shows
}

// startClients starts the viewers and the API clients, and returns a function that stops them.
func startClients(running *cluster, shows []*show, random *rand.Rand) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	newRandom := func() *rand.Rand { return rand.New(rand.NewPCG(random.Uint64(), 0)) }
	newViewer := func(live *show, name string) viewer {
		created := viewer{name: live.ID + " " + name, show: live, record: live.record, client: running.newHTTPClient(), random: newRandom(), cluster: running}
		for _, edge := range running.listNodes("edge") {
			created.edgeURLs = append(created.edgeURLs, []string{edge.HTTPURL, edge.HTTPSURL}[random.IntN(2)])
		}
		random.Shuffle(len(created.edgeURLs), func(a, b int) { created.edgeURLs[a], created.edgeURLs[b] = created.edgeURLs[b], created.edgeURLs[a] })
		return created
	}
	for showIndex, live := range shows {
		for index := range *viewersFlag {
			videoTrack := trackVideo0
			if live.isNative() {
				videoTrack += (showIndex + index) % 2
			}
			push := &pushViewer{viewer: newViewer(live, fmt.Sprint("push ", index)), videoTrack: videoTrack}
			hls := &hlsViewer{viewer: newViewer(live, fmt.Sprint("hls ", index)), track: []int{trackVideo0, videoTrack, trackAudio}[(showIndex+index)%3]}
			group.Go(func() { push.run(ctx) })
			group.Go(func() { hls.run(ctx) })
			if live.isNative() {
				protocol := []client.Protocol{client.ProtocolPush, client.ProtocolHLS}[(showIndex+index)%2]
				player := &playerViewer{viewer: newViewer(live, fmt.Sprintf("player %d (protocol %d)", index, protocol)), protocol: protocol, tlsConfig: &tls.Config{RootCAs: running.authorities}}
				group.Go(func() { player.run(ctx) })
			}
		}
		apiClients := []func(context.Context, *cluster, *rand.Rand){live.readPartsContinuously, live.sendEventsContinuously}
		if showIndex < 3 {
			apiClients = append(apiClients, live.readManifestsContinuously)
		}
		for _, run := range apiClients {
			clientRandom := newRandom()
			group.Go(func() { run(ctx, running, clientRandom) })
		}
	}
	return func() { cancel(); group.Wait() }
}

// waitForVideo returns when a push viewer of each show has received further video.
func waitForVideo(t *testing.T, shows []*show) {
	t.Helper()
	counts := map[*show]int{}
	for _, live := range shows {
		counts[live] = live.record.getCount("video parts of " + live.ID)
	}
	waitUntil(t, func() error {
		for live, count := range counts {
			if live.record.getCount("video parts of "+live.ID) < count+3**viewersFlag {
				return fmt.Errorf("the viewers of %s receive no video", live.ID)
			}
		}
		return nil
	})
}

func selectFaults(t *testing.T, random *rand.Rand) (selected []fault) {
	if *faultsFlag == "all" || *faultsFlag == "single" {
		for _, index := range random.Perm(len(faults)) {
			if (*faultsFlag == "all" || faults[index].severity != severityBeyondModel) && !strings.HasSuffix(faults[index].name, upgradeFault) && (*spareRegionFlag || !faults[index].needsSpareRegion) {
				selected = append(selected, faults[index])
			}
		}
		return selected
	}
	for name := range strings.SplitSeq(*faultsFlag, ",") {
		index := slices.IndexFunc(faults, func(candidate fault) bool { return candidate.name == name })
		require.GreaterOrEqual(t, index, 0, "-faults has the unknown name %q", name)
		selected = append(selected, faults[index])
	}
	return selected
}

// injectFaults starts each fault once the previous one is repaired.
func injectFaults(target faultTarget) {
	for _, next := range selectFaults(target.t, target.random) {
		regions, order := []string{"east", "west", "north"}, target.random.Perm(3)
		target.first, target.second, target.third = regions[order[0]], regions[order[1]], regions[order[2]]
		if next.severity == severityHealthy {
			// P4 allows this long for the recovery from the previous fault.
			time.Sleep(map[bool]time.Duration{true: videoReturnLimit}[*timingFlag])
		}
		target.record.logEvent("fault %s on %s, then %s", next.name, target.first, target.second)
		target.record.setSeverity(next.severity)
		target.record.setVideoPath(!next.limitsVideo && next.severity != severityBeyondModel)
		if next.losesParts {
			target.record.setPartLossTime(time.Now().Add(time.Hour))
		}
		next.run(target)
		target.record.setVideoPath(true)
		target.checkRecovery(next)
		target.waitForRepair(target.t)
		waitForVideo(target.t, target.shows)
		if next.losesParts {
			target.record.setPartLossTime(time.Now())
		}
		target.record.setSeverity(severitySingle)
		target.record.endFault(next.name)
	}
}
