package ingest

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/sobel-market/livedge/internal/network/transport"
)

func TestEventsTakeAnEighthOfLinksWithoutRoomForVideo(t *testing.T) {
	const duration, interval, eventBytes, bitsPerSecond = time.Minute, 10 * time.Millisecond, 400, 160_000
	audioOnly := transport.PeerStatus{BitsPerSecond: bitsPerSecond, Cutoff: transport.NewPriority(transport.Video, 0, 5)}
	queued := transport.PeerStatus{BitsPerSecond: bitsPerSecond / 2, Cutoff: transport.NoCutoff, QueueDelay: 2 * narrowQueueDelay}
	withVideo := transport.PeerStatus{BitsPerSecond: bitsPerSecond, Cutoff: transport.NewPriority(transport.Video, 1, 0)}
	free := transport.PeerStatus{BitsPerSecond: math.MaxInt64, Cutoff: transport.NoCutoff}
	silent := free
	silent.Silent = true
	const offeredBitsPerSecond = 8 * eventBytes * float64(time.Second/interval)
	for name, test := range map[string]struct {
		links                 []transport.PeerStatus
		expectedBitsPerSecond float64
	}{
		"both narrow":       {[]transport.PeerStatus{audioOnly, queued}, bitsPerSecond / 8},
		"narrow and silent": {[]transport.PeerStatus{silent, queued}, bitsPerSecond / 16},
		"one carries video": {[]transport.PeerStatus{audioOnly, withVideo}, offeredBitsPerSecond},
		"one free":          {[]transport.PeerStatus{queued, free}, offeredBitsPerSecond},
		"no follower is up": {[]transport.PeerStatus{silent, silent}, offeredBitsPerSecond},
	} {
		var budget eventBudget
		acceptedBytes := 0
		for elapsed := time.Duration(0); elapsed < duration; elapsed += interval {
			if budget.takeBytes(time.Unix(1_800_000_000, 0).Add(elapsed), eventBytes, test.links) {
				acceptedBytes += eventBytes
			}
		}
		assert.InEpsilon(t, test.expectedBitsPerSecond, 8*float64(acceptedBytes)/duration.Seconds(), 0.1, name)
	}
}
