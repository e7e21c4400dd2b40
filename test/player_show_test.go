package e2e

import (
	"net/http"
	"os/exec"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/testbed/emulator"
	"github.com/sobel-market/livedge/internal/testbed/host"
)

func TestPlayerShowsEachStateOfAPrivateChannel(t *testing.T) {
	running, channel := startSingleSite(t)
	var playback struct{ Token string }
	require.NoError(t, running.CallAPI(t.Context(), http.MethodPatch, "/v1/channels/show", map[string]bool{"private": true}, nil))
	require.NoError(t, running.CallAPI(t.Context(), http.MethodPost, "/v1/channels/show/playback-tokens", struct{}{}, &playback))
	edgeURL, tab := running.InSite("west-1")[0].HTTPURL, startBrowser(t)
	tab.run(chromedp.Navigate(edgeURL + "/watch/show"))
	tab.waitForText("#notice-detail", "playback token")
	tab.run(chromedp.Navigate(edgeURL + "/watch/show?token=" + playback.Token))
	tab.waitForText("#notice-title", "No live show")

	var suspended atomic.Int32 // A media.TrackSet.
	show := startHost(t, running, channel, func(options *host.Options) {
		options.EndShow = true
		options.IsSuspended = func(track media.Track) bool { return media.TrackSet(suspended.Load()).Contains(track) }
	})
	tab.waitForVideo(time.Now(), 10)
	topRendition := media.TrackSet(0).With(media.VideoTrack(0))
	allVideo := topRendition.With(media.VideoTrack(1)).With(media.VideoTrack(2))
	for _, step := range []struct {
		tracks             media.TrackSet
		selector, expected string
	}{
		{topRendition.With(media.VideoTrack(1)), "#rung", "v2"},
		{allVideo, "#rung", "Audio only"},
		{allVideo.With(media.TrackAudio), "#state-badge", "Hold"},
		{0, "#state-badge", "Live"},
	} {
		suspended.Store(int32(step.tracks))
		tab.waitForText(step.selector, step.expected)
	}

	links := emulator.Client{URL: running.EmulatorURL}
	require.NoError(t, links.SetFault(t.Context(), emulator.Fault{ID: "cut", Target: "site/west-1", Conditions: emulator.Conditions{Partition: true}}))
	tab.waitForText("#degraded-badge:not([hidden])", "Stream degraded")
	require.NoError(t, links.RemoveFault(t.Context(), "cut"))
	tab.waitForVideo(time.Now(), 10)

	waitUntil(t, 30*time.Second, func() error {
		watch := exec.CommandContext(t.Context(), getBinary(t), "watch", "show", "--protocol", "hls", "--duration", "3s", "--edge", edgeURL)
		watch.Env = append(watch.Environ(), "LIVEDGE_PLAYBACK_TOKEN="+playback.Token)
		return watch.Run()
	})
	output, err := exec.CommandContext(t.Context(), getBinary(t), "watch", "show", "--edge", edgeURL).CombinedOutput()
	assert.Error(t, err)
	assert.Contains(t, string(output), "playback token is missing")

	require.NoError(t, show.stop())
	tab.waitForText("#notice-title", "The show has ended")
	// The next shows have other tracks.
	show = startHost(t, running, channel, func(options *host.Options) { options.EndShow, options.Source.AudioBitrate = true, 0 })
	tab.waitForVideo(time.Now(), 30)
	require.NoError(t, show.stop())
	tab.waitForText("#notice-title", "The show has ended")
	startHost(t, running, channel, func(options *host.Options) { options.Source.VideoBitrates = nil })
	tab.waitForText("#rung", "Audio only")
}
