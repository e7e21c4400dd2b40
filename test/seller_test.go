package e2e

import (
	"flag"
	"fmt"
	"math"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/testbed/emulator"
	"github.com/sobel-market/livedge/internal/testbed/launcher"
)

// sellerShow is a show from the seller's page in region east, which another browser watches in region west.
type sellerShow struct {
	running *launcher.Cluster
	channel sellerChannel
	host    seller
	viewer  *browser
}

// startSellerShow returns once the viewer sees the show. uplink may be nil.
func startSellerShow(t *testing.T, settings map[string]any, uplink *emulator.LastMile) sellerShow {
	requireProgram(t, "chromium")
	requireProgram(t, "ffmpeg")
	show := sellerShow{running: startCluster(t, launcher.Options{})}
	show.channel = createSellerChannel(t, show.running, settings)
	if uplink != nil {
		show.host = startSeller(t, sellerDevicesScript, startUplink(t, show.channel, uplink)...)
	} else {
		show.host = startSeller(t, sellerDevicesScript)
	}
	show.viewer = startBrowser(t)
	show.host.open(show.channel.PublishURL)
	time.Sleep(time.Second) // A seller looks at the preview.
	edgeURL, clickedAt := show.running.InSite("west-1")[0].HTTPURL, show.host.goLive()
	waitForPlaylist(t, edgeURL+"/live/show/index.m3u8")
	checkTarget(t, "time until on air", float64(time.Since(clickedAt).Milliseconds()), 2000)
	show.viewer.openWatchPage(edgeURL, "")
	return show
}

// endAndCheckRecording requires each frame of the page once in the recording, and sound without a gap.
func (s sellerShow) endAndCheckRecording(t *testing.T) {
	stats := s.host.endShow()
	pictureCount, recording := len(s.host.listPictures()), downloadRecording(t, s.running, "show", "")
	pictureTimes, _ := listPackets(t, recording, "v")
	assert.Len(t, pictureTimes, pictureCount, "pictures in the recording")
	checkRecordedAudio(t, s.running, recording, stats.WrittenFrames-pictureCount)
	decodeFrames(t, recording)
}

// listSoundDelays returns for each mark by how many ms it was later than the picture that was shown with it.
func (r pageRecording) listSoundDelays() (delays []float64) {
	for _, heard := range r.Marks {
		if index := slices.IndexFunc(r.Frames, func(frame shownFrame) bool { return frame.Shown >= heard }); index > 0 {
			pictureDelay := r.Frames[index].Shown - r.Frames[index].Captured
			delays = append(delays, math.Round(math.Remainder(heard-pictureDelay, sellerMarkInterval)))
		}
	}
	return delays
}

func TestSellerGoesLiveFromThePage(t *testing.T) {
	show := startSellerShow(t, map[string]any{"release": "immediate"}, nil)
	time.Sleep(chooseLength(time.Second, 5*time.Second))
	recording := show.viewer.observe(chooseLength(8*time.Second, *sellerShowLength))
	delays, soundDelays := recording.listDelays(), recording.listSoundDelays()
	t.Logf("%d pictures, p50 delay %.0f ms, %.0f bit/s, %+v", len(delays), findPercentile(delays, 50), measureBitrate(show.host.listPictures(), time.Now()), show.host.readStats())
	checkTarget(t, "p99 delay", findPercentile(delays, 99), 500)
	assert.Less(t, findPercentile(delays, 50), 2000.0)
	require.NotEmpty(t, soundDelays)
	t.Logf("sound follows the picture by %v ms at the start and %v at the end", soundDelays[:min(len(soundDelays), 10)], soundDelays[max(len(soundDelays)-10, 0):])
	misalignment := math.Abs(findPercentile(soundDelays[max(len(soundDelays)-10, 0):], 50))
	checkTarget(t, "misalignment at the end", misalignment, 40)
	assert.Less(t, misalignment, 150.0)
	show.endAndCheckRecording(t)
}

func TestSellerSurvivesTheLossOfTheOriginsSite(t *testing.T) {
	show := startSellerShow(t, map[string]any{}, nil)
	time.Sleep(chooseLength(2*time.Second, 10*time.Second))
	// The origin starts in region east, and may have moved after a pause of the machine.
	originURL := show.host.readStats().OriginURL
	index := slices.Index(show.channel.SocketURLs, originURL)
	require.GreaterOrEqual(t, index, 0, "index of the origin %s in %v", originURL, show.channel.SocketURLs)
	site, _, _ := strings.Cut(show.channel.Replicas[index], "-")
	killedAt := time.Now()
	killSite(t, show.running, site)
	show.host.waitForCondition(fmt.Sprintf("![undefined, %q].includes(getBroadcastStats().originUrl)", originURL))
	show.viewer.waitForVideo(time.Now().Add(3*time.Second), 30)
	recording := show.viewer.readRecording(killedAt)
	freeze, _ := recording.findLongestFreeze()
	t.Logf("longest freeze %.0f ms, states %v", freeze, recording.States)
	assert.LessOrEqual(t, recording.findLongestSilence(), 2000.0)
	checkTarget(t, "longest silence", recording.findLongestSilence(), 2000)
	show.endAndCheckRecording(t)
}

func TestSellerUploadsWhatAnOutageHasDelayed(t *testing.T) {
	profile := emulator.Profile{Conditions: healthyLastMile}
	uplink := emulator.NewLastMile(profile)
	show := startSellerShow(t, map[string]any{}, uplink)
	uplink.SetProfile(emulator.Profile{Conditions: emulator.Conditions{Partition: true}})
	show.host.waitForText("#uplink", "No connection")
	show.host.checkLayout("seller-offline")
	time.Sleep(chooseLength(5*time.Second, 25*time.Second))
	uplink.SetProfile(profile)
	recoveredAt := time.Now()
	frames := show.viewer.waitForVideo(recoveredAt, 30).Frames
	checkTarget(t, "return of video", frames[0].Shown-toMilliseconds(recoveredAt), 6000)
	assert.Less(t, frames[0].Shown-frames[0].Captured, 3000.0, "viewers resume at the live point")
	show.endAndCheckRecording(t)
}

var sellerQueue = flag.Duration("seller-queue", 0, "queue before the cap of a seller's uplink, if not the emulator's default")

// mobileUplink has a round trip of 80 ms and 2% loss.
var mobileUplink = emulator.Profile{Conditions: emulator.Conditions{Delay: emulator.Duration(40 * time.Millisecond), Loss: 0.02, Mbps: 2.5}}

// collapseResult has what a viewer got, and the time from the end of the cap until the host sent 80% of its earlier bitrate, in ms.
type collapseResult struct{ silence, freeze, recovery float64 }

// collapseUplink caps uplink to 0.6 Mbit/s for a while. getBitrate returns the host's mean video bitrate of the last two seconds.
func collapseUplink(t *testing.T, uplink *emulator.LastMile, viewer *browser, getBitrate func() float64) (result collapseResult) {
	sampleBitrates := func(duration time.Duration, isDone func(float64) bool) (bitrates []float64) {
		for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(500 * time.Millisecond) {
			if bitrates = append(bitrates, math.Round(getBitrate()/1000)); isDone != nil && isDone(bitrates[len(bitrates)-1]) {
				break
			}
		}
		t.Logf("kbit/s: %v", bitrates)
		return bitrates
	}
	fullBitrate := findPercentile(sampleBitrates(chooseLength(2*time.Second, 15*time.Second), nil), 75)
	slow, fellAt := mobileUplink, time.Now()
	slow.Mbps, slow.Queue = 0.6, emulator.Duration(*sellerQueue)
	uplink.SetProfile(slow)
	sampleBitrates(chooseLength(8*time.Second, 20*time.Second), nil)
	uplink.SetProfile(mobileUplink)
	recoveredAt := time.Now()
	sampleBitrates(chooseLength(8*time.Second, 40*time.Second), func(bitrate float64) bool { return bitrate >= 0.8*fullBitrate })
	result.recovery = float64(time.Since(recoveredAt).Milliseconds())

	viewer.waitForVideo(time.Now(), 5)
	recording := viewer.readRecording(fellAt.Add(-time.Second))
	result.freeze, _ = recording.findLongestFreeze()
	result.silence = recording.findLongestSilence()
	t.Logf("%+v; %d pictures, delay p50 %.0f ms, p99 %.0f ms, %d silences, states %v", result, len(recording.Frames),
		findPercentile(recording.listDelays(), 50), findPercentile(recording.listDelays(), 99), len(recording.Silences), recording.States)
	return result
}

func TestSellerFollowsAnUplinkThatCollapses(t *testing.T) {
	uplink := emulator.NewLastMile(mobileUplink)
	show := startSellerShow(t, map[string]any{}, uplink)
	var highestOutput float64
	lowestSetting := math.MaxInt
	result := collapseUplink(t, uplink, show.viewer, func() float64 {
		output := measureBitrate(show.host.listPictures(), time.Now())
		highestOutput, lowestSetting = max(highestOutput, output), min(lowestSetting, show.host.readStats().VideoBitrate)
		return output
	})
	// A machine that is too busy to encode at twice the cap may never have a queue.
	if highestOutput > 1_200_000 {
		assert.Less(t, lowestSetting, 600_000, "the encoder's setting falls below the cap")
	}
	uplink.SetProfile(emulator.Profile{})
	show.host.waitForCondition("getBroadcastStats().videoBitrate === 2e6 && getBroadcastStats().videoSize.width === 1280")
	show.viewer.waitForVideo(time.Now(), 30)
	checkTarget(t, "longest silence", result.silence, 500)
	checkTarget(t, "longest time without video", result.freeze, 3000)
	checkTarget(t, "return of the full bitrate", result.recovery, 10000)
	show.endAndCheckRecording(t)
}

// The browser's own congestion control decides the figures, so the test requires only that the show survives.
func TestWHIPHostSurvivesAnUplinkThatCollapses(t *testing.T) {
	requireProgram(t, "chromium")
	running, uplink := startIngestCluster(t), emulator.NewLastMile(mobileUplink)
	channel, edgeURL := createChannel(t, running, "show", "east"), running.InSite("west-1")[0].HTTPURL
	port, err := uplink.ForwardDatagrams(t.Context(), netip.MustParseAddrPort(strings.Split(channel.WHIPURLs[0], "/")[2]))
	require.NoError(t, err)
	host, viewer := startSeller(t, sellerDevicesScript, chromedp.Flag("allow-loopback-in-peer-connection", true)), startBrowser(t)
	host.run(chromedp.Navigate(edgeURL + "/time"))
	require.Equal(t, http.StatusCreated, awaitStatus(host.browser, fmt.Sprintf("publishByWHIP(%q, %q, %d)", channel.WHIPURLs[0], channel.StreamKey, port)))
	viewer.openWatchPage(edgeURL, "")
	collapseUplink(t, uplink, viewer, func() float64 { return measureBitrate(host.listPictures(), time.Now()) })
	viewer.waitForVideo(time.Now(), 30)
}
