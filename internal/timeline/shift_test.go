package timeline

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/knownbug"
	"github.com/sobel-market/livedge/internal/media"
)

func TestFailoverAfterAJumpOfAnyLengthInABacklogLosesNoFrame(t *testing.T) {
	t.Parallel()
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		drawDuration := func(limit time.Duration) time.Duration {
			return time.Duration(random.Int64N(int64(limit))).Round(5 * time.Millisecond)
		}
		test := breakCase{
			frameRate: 30, jump: []time.Duration{-1500 * time.Millisecond, 100 * time.Second, -6 * time.Second}[seed%3] + drawDuration(1300*time.Millisecond),
			stallStart: 3500*time.Millisecond + drawDuration(2500*time.Millisecond), speed: []int{2, 100}[random.IntN(2)],
			dataDelay: drawDuration(3*time.Second) * time.Duration(random.IntN(2)),
		}
		test.stallEnd = test.stallStart + 2*time.Second + drawDuration(4*time.Second)
		test.failovers = []time.Duration{test.stallEnd + drawDuration(3*time.Second)}
		t.Run(fmt.Sprint("seed ", seed), test.checkNoFrameIsLost)
	}
}

func TestOriginStateKeepsShiftChangesAndLags(t *testing.T) {
	record := &media.IndexRecord{Entry: media.IndexEntry{Tracks: []media.TrackEntry{{Track: media.TrackAudio}, {Track: media.TrackVideo0}}}}
	expected := originState{session: 1, isAnchored: true, ranges: make([]frameRange, 2), shiftChanges: []shiftChange{
		{track: media.TrackVideo0, firstNumber: 7, shift: -time.Hour, captureOffset: time.Microsecond, offset: -time.Second},
	}}
	expected.lags[media.TrackVideo0] = time.Second
	record.OriginState = expected.encode(&record.Entry)
	actual, err := decodeOriginState(record)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestFailoverInABacklogOfAudioBetweenTwoGridPositionsLosesNoFrame(t *testing.T) {
	knownbug.ExpectFailure(t, "LOSS-10", breakCase{
		frameRate: 12, jump: -1375 * time.Millisecond, audioLag: 2569 * time.Millisecond,
		stallStart: 5817 * time.Millisecond, stallEnd: 9906 * time.Millisecond, speed: 2, failovers: []time.Duration{11886 * time.Millisecond},
	}.checkNoFrameIsLost)
}
