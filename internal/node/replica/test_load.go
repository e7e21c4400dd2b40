package replica

import (
	"time"

	"github.com/sobel-market/livedge/internal/network/transport"
	"github.com/sobel-market/livedge/internal/storage/store"
)

// IgnoreTestLoad is for tests whose nodes share a busy machine. It hides CPU use and lag, disk lag and the
// silence of each node for which isRunning holds, all of which move an origin. Call it before Run.
func (s *Service) IgnoreTestLoad(isRunning func(name string) bool) {
	s.getLag = func(string) time.Duration { return 0 }
	s.readCPUTime = func() time.Duration { return 0 }
	s.readBusyTime = s.readCPUTime
	s.getPeer = func(name string) transport.PeerStatus {
		status := s.env.Transport.Peer(name)
		status.Silent = status.Silent && !isRunning(name)
		return status
	}
	s.getDiskHealth = func() store.Health {
		health := s.store.GetHealth()
		health.IndexLag, health.MediaLag, health.BacklogBytes, health.TooSlowForChunks = 0, 0, 0, false
		return health
	}
}
