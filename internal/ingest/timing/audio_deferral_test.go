package timing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
)

func TestTheLastAudioFrameOfEachPartCompletesIt(t *testing.T) {
	for _, sampleRate := range []uint32{16000, 32000, 44100, 48000, 96000} {
		audioDuration := media.TicksToDuration(media.AudioFrameSamples, sampleRate)
		for cut := cutInterval; cut < time.Minute; cut += cutInterval {
			last := media.FindAudioFrameIndex(cut, 0, sampleRate) - 1
			require.True(t, CompletesPart(media.TicksToDuration(last*media.AudioFrameSamples, sampleRate), audioDuration), "%d Hz, cut at %s", sampleRate, cut)
			require.False(t, CompletesPart(cut-cutInterval*3/4, audioDuration))
		}
	}
}
