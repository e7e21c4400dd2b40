package ingest

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/ingest/timeline"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/publish"
)

type discardingLog struct{ timeline.Log }

func (discardingLog) Append(media.Part) {}

func TestSessionThatStartedInAnOutageWaitsForTheBacklogOfItsPredecessor(t *testing.T) {
	const predecessorAge, connectDelay, frameDuration = 10 * time.Second, 310 * time.Millisecond, 64 * time.Millisecond
	for name, test := range map[string]struct{ sessionAge, sendInterval, expectedWait time.Duration }{
		"recent session":     {time.Second, 0, 0},
		"absent predecessor": {5 * time.Second, 0, predecessorConnectTimeout},
		"fast uplink":        {5 * time.Second, 8 * time.Millisecond, connectDelay + 5*time.Second/8},
		"slow uplink":        {5 * time.Second, 32 * time.Millisecond, predecessorBacklogTimeout},
	} {
		synctest.Test(t, func(t *testing.T) {
			startedAt := time.Now()
			predecessor := uint64(startedAt.Add(-predecessorAge).UnixMicro())
			cutter, err := timeline.NewCutter(timeline.Options{Log: discardingLog{}}, startedAt)
			require.NoError(t, err)
			waiting := &channel{show: &show{cutter: cutter}}
			go func() {
				time.Sleep(connectDelay)
				for number := 0; test.sendInterval > 0 && number < 100; number++ {
					waiting.mutex.Lock()
					cutter.Start(publish.Start{Session: predecessor}, time.Now())
					assert.NoError(t, cutter.Configure(media.TrackConfig{Track: media.TrackAudio, Data: []byte{0x14, 0x08}}))
					frame := publish.Frame{Track: media.TrackAudio, Number: uint64(number), DecodeTime: time.Duration(number) * frameDuration, Size: 1, Data: []byte{1}}
					assert.NoError(t, cutter.AddFrame(frame, time.Now()))
					waiting.show.hostHeardAt = time.Now()
					waiting.mutex.Unlock()
					time.Sleep(test.sendInterval)
				}
			}()
			waiting.waitForPredecessor(t.Context(), uint64(startedAt.Add(-test.sessionAge).UnixMicro()), predecessor, time.Now)
			assert.InDelta(t, test.expectedWait, time.Since(startedAt), float64(2*predecessorPollInterval), name)
			time.Sleep(predecessorAge)
		})
	}
}
