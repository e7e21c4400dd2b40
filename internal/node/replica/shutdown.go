package replica

import (
	"context"

	"github.com/sobel-market/livedge/internal/system/periodic"
)

// LeaveRecoverySnapshots returns once the node can catch up after its next start without
// the replicas that are silent now, or when ctx ends. Call it before the node stops.
func (s *Service) LeaveRecoverySnapshots(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	periodic.Run(ctx, tickInterval, func() {
		s.lock()
		defer s.unlock()
		if s.machine.LeaveRecoverySnapshots() {
			cancel()
		}
	})
}
