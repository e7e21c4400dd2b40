package distribution

import (
	"math"
	"math/bits"

	"github.com/cespare/xxhash/v2"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/network/transport"
)

// band is a range of the ranks of transport.Video, with one rank for each rendition.
type band uint8

// The bands, in the order in which a link serves them.
const (
	// bandLive is the one copy of a watched rendition. Replication uses the same ranks.
	bandLive band = iota
	// bandDetour may be a second copy behind a shared bottleneck.
	bandDetour
	// bandBackfill is for parts that are no longer live, and answers to fetches.
	bandBackfill
	// bandOptional is for renditions that nobody watches.
	bandOptional
)

func (b band) getFirstPriority() transport.Priority {
	return transport.NewPriority(transport.Video, uint8(b)*transport.RanksPerBand, 0)
}

// videoPriority is the ShedRank and ShedKey of a video message.
type videoPriority struct {
	rank uint8
	key  uint16
}

// newVideoPriority ranks track in b by the number of lower renditions.
func newVideoPriority(b band, track media.Track, renditions media.TrackSet, key uint16) videoPriority {
	return videoPriority{rank: uint8(b)*transport.RanksPerBand + uint8(bits.OnesCount8(uint8(renditions>>(track+1)))), key: key}
}

func (p videoPriority) toTransport() transport.Priority {
	return transport.NewPriority(transport.Video, p.rank, p.key)
}

// getShedKey orders the channels of one rank. Those with a channelPriority, from
// 1 to 100, come first. Among the others, one with four times the audience has a lower key.
func getShedKey(channel string, channelPriority, viewerCount int) uint16 {
	const keysPerPriority, firstOrdinaryKey = 40, 100 * 40
	hash := xxhash.Sum64String(channel)
	if channelPriority > 0 {
		return uint16(max(firstOrdinaryKey-channelPriority*keysPerPriority, 0)) + uint16(hash%keysPerPriority)
	}
	// Only the magnitude of the audience counts, so that the order is stable. Each has the upper half of the keys that the smaller ones leave.
	const halfKeyCount = (math.MaxUint16 - firstOrdinaryKey) / 2
	return firstOrdinaryKey + uint16(halfKeyCount+hash%halfKeyCount)>>(bits.Len(uint(viewerCount))/2)
}
