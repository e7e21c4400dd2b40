package e2e

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/client"
	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/transcoding"
	"github.com/sobel-market/livedge/internal/node/controller"
	"github.com/sobel-market/livedge/internal/testbed/emulator"
	"github.com/sobel-market/livedge/internal/testbed/host"
	"github.com/sobel-market/livedge/internal/testbed/launcher"
)

// slowLastMile carries a rendition of 400 kbit/s, and none of 1.5 Mbit/s.
var slowLastMile = emulator.Conditions{Delay: emulator.Duration(30 * time.Millisecond), Mbps: 0.7}

// startSingleRenditionShow sends a loop of 1.5 Mbit/s with a keyframe every 2 s to url, until the test ends. -measure selects 1280x720.
func startSingleRenditionShow(t *testing.T, url string) {
	clip := encodeClip(t, "30", "-t", "4", "-s", chooseLength("320x180", "1280x720"), "-g", "60", "-tune", "zerolatency",
		"-b:v", "1500k", "-minrate", "1500k", "-maxrate", "1500k", "-bufsize", "750k", "-x264-params", "nal-hrd=cbr")
	format := "flv"
	if strings.HasPrefix(url, "srt:") {
		format = "mpegts"
	}
	publish := exec.CommandContext(t.Context(), "ffmpeg", "-nostdin", "-re", "-stream_loop", "-1", "-i", clip, "-c", "copy", "-f", format, url)
	require.NoError(t, publish.Start())
	t.Cleanup(func() { _ = publish.Wait() })
}

func createTranscodedChannel(t *testing.T, running *launcher.Cluster, id string, mode cluster.TranscodeMode) launcher.Channel {
	channel, err := running.CreateChannel(t.Context(), launcher.ChannelRequest{ID: id, Region: "east", Transcode: string(mode)})
	require.NoError(t, err)
	return channel
}

// waitForTranscoding returns the channel's stage once it has state, on a node other than formerNode.
func waitForTranscoding(t *testing.T, running *launcher.Cluster, channel string, state transcoding.State, formerNode string) transcoding.Status {
	t.Helper()
	var placement controller.ChannelPlacement
	waitUntil(t, 40*time.Second, func() error {
		placement = controller.ChannelPlacement{}
		if err := running.CallAPI(t.Context(), http.MethodGet, "/v1/channels/"+channel+"/placement", nil, &placement); err != nil {
			return err
		} else if status := placement.Transcoding; status.State != state || formerNode != "" && status.Node == formerNode {
			return fmt.Errorf("transcoding is %+v, expected the state %s", status, state)
		}
		return nil
	})
	return placement.Transcoding
}

// listTranscoders returns the child processes of the cluster's regional nodes.
func listTranscoders(t *testing.T, running *launcher.Cluster) (children []procfs.ProcStat) {
	processes, err := procfs.AllProcs()
	require.NoError(t, err)
	for _, process := range processes {
		stat, err := process.Stat()
		if err == nil && slices.ContainsFunc(running.WithRole(cluster.RoleRegional), func(node launcher.Node) bool { return node.PID == stat.PPID }) {
			children = append(children, stat)
		}
	}
	return children
}

// playedSpans has what a Go viewer has played.
type playedSpans struct {
	mutex sync.Mutex // guards spans
	spans []client.ViewerPlayed
}

func watchShow(t *testing.T, edgeURL string, protocol client.Protocol) *playedSpans {
	played := &playedSpans{}
	startViewer(t, client.ViewerOptions{EdgeURLs: []string{edgeURL}, Channel: "show", Protocol: protocol, Trace: client.ViewerTrace{OnPlayed: func(span client.ViewerPlayed) {
		played.mutex.Lock()
		defer played.mutex.Unlock()
		played.spans = append(played.spans, span)
	}}})
	return played
}

// listSince returns the spans of the tracks from lowest on that started after since.
func (p *playedSpans) listSince(since time.Time, isSelected func(client.Track) bool) []client.ViewerPlayed {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(p.spans), func(span client.ViewerPlayed) bool { return span.Start.Before(since) || !isSelected(span.Track) })
}

func isDerivedTrack(track client.Track) bool { return track > client.VideoTrack(0) }

// waitForDerivedVideo returns the first spans after since that make up duration without a stall.
func (p *playedSpans) waitForDerivedVideo(t *testing.T, since time.Time, duration time.Duration) (run []client.ViewerPlayed) {
	t.Helper()
	waitUntil(t, 40*time.Second, func() error {
		run = nil
		for _, span := range p.listSince(since, isDerivedTrack) {
			if len(run) > 0 && span.Start.Sub(run[len(run)-1].End) > 150*time.Millisecond {
				run = nil
			}
			if run = append(run, span); span.End.Sub(run[0].Start) >= duration {
				return nil
			}
		}
		return fmt.Errorf("the viewer has played %d spans of a derived rendition in a row, expected %s", len(run), duration)
	})
	return run
}

func TestSlowViewerGetsADerivedRenditionThroughAKilledTranscoder(t *testing.T) {
	running, channel := startSingleSite(t)
	edgeURL := running.InSite("west-1")[0].HTTPURL
	startSingleRenditionShow(t, channel.RTMPURLs[0])
	waitForPlaylist(t, edgeURL+"/live/show/index.m3u8")
	fast := watchShow(t, edgeURL, client.ProtocolPush)
	time.Sleep(chooseLength(3*time.Second, 3*time.Second+time.Duration(time.Now().UnixNano()%2e9)))
	if *measure {
		// A starved machine makes any viewer look slow.
		assert.Equal(t, "no viewer needs a lower rendition", waitForTranscoding(t, running, "show", transcoding.StateIdle, "").Reason)
	}

	joinedAt := time.Now()
	slow := watchShow(t, setLastMile(t, running, "west-1", slowLastMile), client.ProtocolPush)
	run := slow.waitForDerivedVideo(t, joinedAt, chooseLength(2*time.Second, 10*time.Second))
	checkTarget(t, "time from the join until a moving picture", float64(run[0].Start.Sub(joinedAt).Milliseconds()), 3000)
	checkTarget(t, "its largest delay", float64(slices.MaxFunc(run, func(a, b client.ViewerPlayed) int { return int(a.Delay - b.Delay) }).Delay.Milliseconds()), 1500)
	status := waitForTranscoding(t, running, "show", transcoding.StateRunning, "")
	t.Logf("transcoding: %+v; track %s; last delay %s", status, run[len(run)-1].Track, run[len(run)-1].Delay)
	assert.Equal(t, "east-regional-0", status.Node)

	transcoders := listTranscoders(t, running)
	require.Len(t, transcoders, 1)
	assert.Equal(t, 19, transcoders[0].Nice)
	killedAt := time.Now()
	require.NoError(t, syscall.Kill(transcoders[0].PID, syscall.SIGKILL))
	slow.waitForDerivedVideo(t, killedAt.Add(1500*time.Millisecond), 2*time.Second)
	checkTarget(t, "longest time without video after the kill", findLongestPause(slow.listSince(killedAt, isDerivedTrack)), 4000)
	checkTarget(t, "longest silence of the slow viewer", findLongestPause(slow.listSince(killedAt, func(track client.Track) bool { return track == client.TrackAudio })), 500)
	checkTarget(t, "longest pause of the source", findLongestPause(fast.listSince(joinedAt, func(track client.Track) bool { return track == client.VideoTrack(0) })), 50)
	assert.NotEqual(t, transcoders[0].PID, listTranscoders(t, running)[0].PID)
}

// findLongestPause returns the longest time between two spans, in ms.
func findLongestPause(spans []client.ViewerPlayed) (longest float64) {
	for position := 1; position < len(spans); position++ {
		longest = max(longest, float64(spans[position].Start.Sub(spans[position-1].End).Milliseconds()))
	}
	return longest
}

func TestDerivedRenditionsSurviveTheLossOfTheirNodes(t *testing.T) {
	requireProgram(t, "ffmpeg")
	layout := newSmallTopology()
	layout.Sites = layout.Sites[1:]
	running := startCluster(t, launcher.Options{Topology: layout})
	channel, edgeURL := createTranscodedChannel(t, running, "show", cluster.TranscodeAlways), running.InSite("west-1")[0].HTTPURL
	startSingleRenditionShow(t, formatStreamURL(startGateway(t, running, findRegionalNode(running, "north")), channel))
	first := waitForTranscoding(t, running, "show", transcoding.StateRunning, "")
	// The origin reports the stage before an entry with its tracks has reached the edge.
	var variants []string
	waitUntil(t, 10*time.Second, func() error {
		if variants = regexp.MustCompile(`(?m)^v\d/`).FindAllString(waitForBody(t, edgeURL+"/live/show/index.m3u8"), -1); len(variants) != 1+len(first.Renditions) {
			return fmt.Errorf("index.m3u8 has the variants %v, expected %d", variants, 1+len(first.Renditions))
		}
		return nil
	})
	lowest := strings.TrimSuffix(variants[len(variants)-1], "/")
	stopObserving := observeTracks(t, edgeURL, "show", "v0", lowest)
	slow := watchShow(t, setLastMile(t, running, "west-1", slowLastMile), client.ProtocolPush)
	slow.waitForDerivedVideo(t, time.Now(), 2*time.Second)

	killedAt := time.Now()
	require.NoError(t, running.Kill(t.Context(), first.Node))
	running.APIURL = findRegionalNode(running, "west").APIURL
	waitForTranscoding(t, running, "show", transcoding.StateRunning, first.Node)
	slow.waitForDerivedVideo(t, killedAt.Add(1500*time.Millisecond), 2*time.Second)
	checkTarget(t, "longest time without video after the failover", findLongestPause(slow.listSince(killedAt.Add(-time.Second), isDerivedTrack)), 4000)
	newAPIClient(t, running).call(http.StatusOK, "POST /v1/channels/show/end", "")
	for track, observer := range stopObserving() {
		assert.Zero(t, observer.countDiscontinuities(), track)
	}
	pictures, _ := decodeFrames(t, downloadRecording(t, running, "show", "?rendition="+lowest))
	assert.Greater(t, len(pictures), 120)
}

func TestTranscodingIsRefusedWithoutFFmpeg(t *testing.T) {
	getBinary(t)
	t.Setenv("PATH", os.DevNull)
	running := startCluster(t, launcher.Options{})
	api := newAPIClient(t, running)
	assert.Contains(t, string(api.call(http.StatusNotImplemented, "POST /v1/channels", `{"id": "show", "transcode": "always"}`)), "needs ffmpeg")
	assert.Contains(t, string(api.call(http.StatusBadRequest, "POST /v1/channels", `{"id": "show", "transcode": "yes"}`)), `must be \"auto\"`)
	channel := createChannel(t, running, "show", "east")
	assert.Contains(t, string(api.call(http.StatusNotImplemented, "PATCH /v1/channels/show", `{"transcode": "always"}`)), "needs ffmpeg")
	assert.Equal(t, "auto", api.callObject(http.StatusOK, "GET /v1/channels/show", "")["transcode"])

	startHost(t, running, channel, func(options *host.Options) { options.Source.VideoBitrates = []int{1_500_000} })
	watchShow(t, setLastMile(t, running, "west-1", slowLastMile), client.ProtocolPush)
	assert.Contains(t, waitForTranscoding(t, running, "show", transcoding.StateWaiting, "").Reason, "needs ffmpeg")
	api.waitForShowState("show", "live")
}

func TestTranscodersShareTheCoresOfARegionAndBadVideoStopsOnlyItsOwn(t *testing.T) {
	requireProgram(t, "ffmpeg")
	layout := newSmallTopology()
	layout.Sites, layout.Regions[0].Nodes = layout.Sites[1:], 2
	// Each node has cores for one transcoder of startSingleRenditionShow.
	layout.Regions[0].TranscodeCores = new(chooseLength(0.06, 0.3))
	running := startCluster(t, launcher.Options{Topology: layout})
	edgeURL, api := running.InSite("west-1")[0].HTTPURL, newAPIClient(t, running)
	// Three channels have one origin.
	byOrigin := map[string][]launcher.Channel{}
	var shared []launcher.Channel
	for index := 0; len(shared) < 3; index++ {
		channel := createTranscodedChannel(t, running, fmt.Sprint("ch", index), cluster.TranscodeOff)
		origin := api.getReplicas(channel.ID)[0]
		byOrigin[origin] = append(byOrigin[origin], channel)
		shared = byOrigin[origin]
	}
	var nodes []string
	for _, channel := range shared[:2] {
		startSingleRenditionShow(t, channel.SRTURLs[0])
		api.call(http.StatusOK, "PATCH /v1/channels/"+channel.ID, `{"transcode": "always"}`)
		status := waitForTranscoding(t, running, channel.ID, transcoding.StateRunning, "")
		nodes = append(nodes, status.Node)
	}
	origin := api.getReplicas(shared[0].ID)[0]
	require.Equal(t, origin, nodes[0], "the origin's own cores add the least delay")
	require.NotEqual(t, origin, nodes[1])
	waitForDerivedParts(t, edgeURL, shared[1].ID)
	t.Logf("remote: %+v", waitForTranscoding(t, running, shared[1].ID, transcoding.StateRunning, ""))

	// Every slice of this video refers to a missing PPS.
	video := encodeVideo(t, "-s 320x180 -b:v 1500k -x264-params sps-id=1")
	other := encodeVideo(t, "-s 320x180")
	api.call(http.StatusOK, "PATCH /v1/channels/"+shared[2].ID, `{"transcode": "always"}`)
	publishVideoLoop(t, running, shared[2], encodeAVCConfig([][]byte{other.SPS}, [][]byte{other.PPS}), video)
	assert.Contains(t, waitForTranscoding(t, running, shared[2].ID, transcoding.StateWaiting, "").Reason, "transcode_cores")
	api.call(http.StatusOK, "PATCH /v1/channels/"+shared[0].ID, `{"transcode": "off"}`)
	assert.Contains(t, waitForTranscoding(t, running, shared[2].ID, transcoding.StateFailed, "").Reason, "ffmpeg")
	api.waitForShowState(shared[2].ID, "live")
	waitForDerivedParts(t, edgeURL, shared[1].ID)
}

// waitForDerivedParts waits until the edge serves the newest segment of v1.
func waitForDerivedParts(t *testing.T, edgeURL, channel string) {
	t.Helper()
	waitUntil(t, 40*time.Second, func() error {
		base := edgeURL + "/live/" + channel + "/v1/"
		segments := regexp.MustCompile(`s\d+\.m4s`).FindAllString(waitForBody(t, base+"playlist.m3u8"), -1)
		if len(segments) == 0 {
			return errors.New("the playlist has no segment")
		}
		// Without fallback=slate, the URL has only the transcoder's pictures.
		_, _, err := fetchBody(t.Context(), base+segments[len(segments)-1]) //nolint:bodyclose // fetchBody closes it.
		return err
	})
}

// waitForPictureSize waits until the page has decoded further pictures, and shows one whose size is accepted.
func (b *browser) waitForPictureSize(isAccepted func(width, height int) bool) {
	b.t.Helper()
	const expression = `(({videoWidth, videoHeight} = {}, quality) => [videoWidth, videoHeight, quality])(document.querySelector("video"), document.querySelector("video")?.getVideoPlaybackQuality().totalVideoFrames).map(value => value ?? 0)`
	firstCount := -1
	waitUntil(b.t, 60*time.Second, func() error {
		shown := evaluate[[]int](b, expression)
		if !isAccepted(shown[0], shown[1]) || firstCount < 0 {
			firstCount = shown[2]
		}
		if shown[2] < firstCount+30 {
			return fmt.Errorf("the picture has %dx%d pixels, and %d have been decoded since the size was accepted", shown[0], shown[1], shown[2]-firstCount)
		}
		return nil
	})
}

func isDerivedSize(_, height int) bool { return height > 36 && height < chooseLength(180, 720) }

func TestBrowsersOnASlowLinkShowDerivedRenditions(t *testing.T) {
	runInBrowserSlot(t)
	pageURL := serveStockPlayers(t)
	running, channel := startSingleSite(t)
	startSingleRenditionShow(t, channel.RTMPURLs[0])
	waitForPlaylist(t, running.InSite("west-1")[0].HTTPURL+"/live/show/index.m3u8")
	slowURL, tab := setLastMile(t, running, "west-1", slowLastMile), startBrowser(t)
	tab.run(chromedp.Navigate(slowURL + "/watch/show"))
	tab.waitForPictureSize(isDerivedSize)
	recording := tab.readRecording(time.Time{})
	// The source's first pictures may be shown before the link falls behind.
	_, position := recording.findLongestFreeze()
	if len(recording.Frames) < 2 || position >= len(recording.Frames) || recording.Frames[position].Shown-recording.Frames[max(position-1, 0)].Shown < 300 {
		position = 0
	}
	checkTarget(t, "time from the join until a moving picture", recording.Frames[position].Shown-recording.Joined, 3000)
	t.Log(recording.States)

	tab.openStockPlayer(pageURL, "hls.js", slowURL+"/live/show/index.m3u8")
	tab.waitForPictureSize(isDerivedSize)
}
