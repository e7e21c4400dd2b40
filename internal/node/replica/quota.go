package replica

import (
	"time"

	"github.com/sobel-market/livedge/internal/system/cgroup"
)

// A quota can change at any time. It is read every quotaInterval, and at every tick that is late, as under a lower one.
const quotaInterval = time.Second

// quotaReader caches the process's CPU quota. The zero value is ready to use.
type quotaReader struct {
	cores            float64
	readAt, tickedAt time.Time
}

// readCores is called at each tick.
func (r *quotaReader) readCores(now time.Time) float64 {
	if now.Sub(r.readAt) >= quotaInterval || now.Sub(r.tickedAt) >= 3*tickInterval/2 && now.Sub(r.readAt) >= quotaInterval/10 {
		r.cores, r.readAt = cgroup.ReadCPUQuota(), now
	}
	r.tickedAt = now
	return r.cores
}
