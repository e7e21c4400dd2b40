package e2e

import (
	"bufio"
	"context"
	"os/exec"
	"regexp"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/testbed/host"
	"github.com/sobel-market/livedge/internal/testbed/launcher"
)

func TestFFmpegKeepsAudioWhileVideoIsLost(t *testing.T) {
	const outageSeconds, slateWidth = 10, "64"
	ffmpeg := requireProgram(t, "ffmpeg")
	running := startCluster(t, launcher.Options{})
	channel := createChannel(t, running, "ch0", "east")
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var isVideoLost atomic.Bool
	publisher := startHost(t, running, channel, func(options *host.Options) {
		options.Source.VideoBitrates = []int{500_000}
		options.IsSuspended = func(track media.Track) bool { return track.IsVideo() && isVideoLost.Load() }
	})

	playlistURL := running.InSite("west-1")[0].HTTPURL + "/live/ch0/index.m3u8"
	waitForPlaylist(t, playlistURL)
	player := exec.CommandContext(ctx, ffmpeg, "-nostdin", "-nostats", "-loglevel", "level+info", "-copyts",
		"-i", playlistURL, "-map", "0:v:0", "-map", "0:a:0", "-vf", "showinfo", "-af", "ashowinfo", "-f", "null", "-")
	log, err := player.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, player.Start())
	defer func() {
		cancel()
		_ = player.Wait() // It is killed.
	}()

	framePattern := regexp.MustCompile(`Parsed_(a?)showinfo.* pts_time:(\S+)(?:.* s:(\d+)x)?`)
	var audioTime float64
	var slateFrameCount, resumedFrameCount int
	var startOutage sync.Once
	for lines := bufio.NewScanner(log); resumedFrameCount < 30; {
		require.True(t, lines.Scan(), "ffmpeg ended after %d slate frames", slateFrameCount)
		require.NotRegexp(t, `\[(error|fatal)\]|HTTP error|expired from playlists`, lines.Text())
		switch match := framePattern.FindStringSubmatch(lines.Text()); {
		case match == nil:
		case match[1] == "a":
			frameTime, err := strconv.ParseFloat(match[2], 64)
			require.NoError(t, err)
			require.True(t, audioTime == 0 || frameTime-audioTime < 0.03, "audio jumps from %.3f s to %.3f s", audioTime, frameTime)
			audioTime = frameTime
		case match[3] == slateWidth:
			slateFrameCount++
		case slateFrameCount > 0:
			resumedFrameCount++
		default:
			startOutage.Do(func() {
				isVideoLost.Store(true)
				time.AfterFunc(outageSeconds*time.Second, func() { isVideoLost.Store(false) })
			})
		}
	}
	assert.GreaterOrEqual(t, slateFrameCount, 5*outageSeconds, "every part of the outage has a slate")
	assert.Greater(t, audioTime, float64(outageSeconds))
	assert.NoError(t, publisher.stop())
}
