package ingest

import (
	"math"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/sobel-market/livedge/internal/network/transport"
)

const (
	// eventLinkShare is the part of a narrow link's rate that the normal events of all of a node's shows may take.
	eventLinkShare = 0.125
	// minEventBurstBytes holds any one event.
	minEventBurstBytes = 2 * maxEventDataSize
	// narrowQueueDelay shows a narrow link that has no video to shed.
	narrowQueueDelay = 100 * time.Millisecond
)

// eventBudget limits normal events while the links to a show's followers have no room for video. Events
// travel in the entries with the audio, and a channel's quota is five times the usual audio bitrate. The zero value is ready to use.
type eventBudget struct {
	mutex   sync.Mutex
	limiter *rate.Limiter
}

// takeBytes reports whether the best of links has room for an event of byteCount bytes, and if so charges it.
func (b *eventBudget) takeBytes(now time.Time, byteCount int, links []transport.PeerStatus) bool {
	var bitsPerSecond int64
	for _, link := range links {
		if link.Silent {
			continue
		} else if link.BitsPerSecond == math.MaxInt64 || link.Cutoff >= transport.NewPriority(transport.Video, 1, 0) && link.QueueDelay < narrowQueueDelay {
			return true
		}
		bitsPerSecond = max(bitsPerSecond, link.BitsPerSecond)
	}
	if bitsPerSecond == 0 {
		return true // The event waits for a follower or for the next origin.
	}
	bytesPerSecond := eventLinkShare * float64(bitsPerSecond) / 8
	burstBytes := max(int(bytesPerSecond), minEventBurstBytes)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.limiter == nil {
		b.limiter = rate.NewLimiter(rate.Limit(bytesPerSecond), burstBytes)
	}
	b.limiter.SetLimitAt(now, rate.Limit(bytesPerSecond))
	b.limiter.SetBurstAt(now, burstBytes)
	return b.limiter.AllowN(now, byteCount)
}

// listFollowerLinks returns the state of the links to the other replicas of channel.
func (s *Service) listFollowerLinks(channel string) (links []transport.PeerStatus) {
	record := s.env.Directory.GetChannelRecord(channel)
	for _, name := range listVoters(&record) {
		if name != s.env.Self.Name {
			links = append(links, s.env.Transport.Peer(name))
		}
	}
	return links
}
