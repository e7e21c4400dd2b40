package e2e

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestConsolePreviewsTheStartOfALargeRecording(t *testing.T) {
	t.Parallel()
	// 61 s at 20 Mbit/s exceed the preview's 128 MiB, which hold about 53 s.
	file, err := exec.CommandContext(t.Context(), requireProgram(t, "ffmpeg"), "-f", "lavfi", "-i", "testsrc=size=160x90:rate=10:duration=61",
		"-c:v", "libx264", "-pix_fmt", "yuv420p", "-g", "10", "-b:v", "20M", "-maxrate", "20M", "-bufsize", "2M", "-x264-params", "filler=1",
		"-movflags", "frag_keyframe+empty_moov+default_base_moof", "-f", "mp4", "-").Output()
	require.NoError(t, err)
	api := startConsoleAPI(t)
	api.responses.Store("/recording.mp4", string(file))
	api.openConsole()
	api.press("[name=recording]")
	api.waitForText("dialog[open] .warning", "only the start")
	api.waitForCondition("$('dialog video')?.duration > 50 && $('dialog video').duration < 56")
	evaluate[float64](api.browser, "document.querySelector('dialog video').currentTime = 50")
	api.waitForCondition("$('dialog video')?.ended")
}
