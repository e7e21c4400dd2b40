package e2e

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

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
	assert.Len(t, listPacketTimes(t, recording, "v"), pictureCount, "pictures in the recording")
	audioTimes := listPacketTimes(t, recording, "a")
	assert.Equal(t, stats.WrittenFrames-pictureCount, len(audioTimes), "audio frames in the recording")
	for index := 1; index < len(audioTimes); index++ {
		require.InDelta(t, 1024.0/48000, audioTimes[index]-audioTimes[index-1], 0.0001, "interval before audio frame %d", index)
	}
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
	require.Equal(t, show.channel.SocketURLs[0], show.host.readStats().OriginURL)
	killedAt := time.Now()
	for _, node := range show.running.InSite("east") {
		require.NoError(t, show.running.Kill(t.Context(), node.Name))
	}
	show.host.waitForCondition(fmt.Sprintf("![undefined, %q].includes(getBroadcastStats().originUrl)", show.channel.SocketURLs[0]))
	show.viewer.waitForVideo(time.Now().Add(3*time.Second), 30)
	recording := show.viewer.readRecording(killedAt)
	freeze, _ := recording.findLongestFreeze()
	t.Logf("longest freeze %.0f ms, states %v", freeze, recording.States)
	assert.LessOrEqual(t, recording.findLongestSilence(), 2000.0)
	checkTarget(t, "longest silence", recording.findLongestSilence(), 2000)
	show.endAndCheckRecording(t)
}

func TestSellerFollowsAnUplinkThatCollapses(t *testing.T) {
	profile := emulator.Profile{Conditions: emulator.Conditions{Delay: emulator.Duration(40 * time.Millisecond), Loss: 0.02, Mbps: 2.5}}
	uplink := emulator.NewLastMile(profile)
	show := startSellerShow(t, map[string]any{}, uplink)
	logStats := func(duration time.Duration, isDone func(sellerStats) bool) {
		for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(500 * time.Millisecond) {
			stats := show.host.readStats()
			if t.Logf("target %d, encoder %d, output %.0f bit/s, round trip %.0f ms, save delay %.0f ms",
				stats.TargetBitrate, stats.VideoBitrate, measureBitrate(show.host.listPictures(), time.Now()), stats.RoundTrip, stats.SaveDelay); isDone(stats) {
				return
			}
		}
	}
	logStats(chooseLength(2*time.Second, 10*time.Second), func(sellerStats) bool { return false })
	slow, fellAt := profile, time.Now()
	slow.Mbps = 0.6
	uplink.SetProfile(slow)
	logStats(chooseLength(8*time.Second, 20*time.Second), func(sellerStats) bool { return false })
	assert.Less(t, show.host.readStats().VideoBitrate, 800_000)
	show.host.waitForText("#uplink", "Weak connection")
	uplink.SetProfile(profile)
	recoveredAt := time.Now()
	logStats(20*time.Second, func(stats sellerStats) bool {
		return stats.VideoBitrate == stats.MaxVideoBitrate && measureBitrate(show.host.listPictures(), time.Now()) > 0.8*float64(stats.MaxVideoBitrate)
	})
	checkTarget(t, "return of the full bitrate", float64(time.Since(recoveredAt).Milliseconds()), 10000)
	assert.Less(t, time.Since(recoveredAt), 20*time.Second)

	recording := show.viewer.readRecording(fellAt.Add(-time.Second))
	freeze, position := recording.findLongestFreeze()
	t.Logf("%d pictures, p50 delay %.0f ms, p99 %.0f ms, longest freeze at %.0f ms, silences %v, states %v", len(recording.Frames), findPercentile(recording.listDelays(), 50),
		findPercentile(recording.listDelays(), 99), recording.Frames[position].Shown-toMilliseconds(fellAt), recording.Silences, recording.States)
	checkTarget(t, "longest silence", recording.findLongestSilence(), 500)
	checkTarget(t, "longest time without video", freeze, 3000)
	assert.Less(t, recording.findLongestSilence(), 2000.0)
	assert.Less(t, freeze, 6000.0)
	show.endAndCheckRecording(t)
}
