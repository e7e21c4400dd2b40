package whip

import (
	"fmt"
	"sync"
)

// maxConvertersPerCore is the number of Opus conversions that saturates a core.
const maxConvertersPerCore = 32

// converterLimiter limits the channels whose audio a node converts. The gateway limits the sessions of each.
type converterLimiter struct {
	maxChannelCount int

	mutex         sync.Mutex // guards sessionCounts
	sessionCounts map[string]int
}

// reserveConverter always succeeds for a channel that has a session, so that its host can reconnect.
func (l *converterLimiter) reserveConverter(channel string) (release func(), err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.sessionCounts[channel] == 0 && len(l.sessionCounts) >= l.maxChannelCount {
		return nil, fmt.Errorf("this node has reached its limit of %d channels with WHIP audio", l.maxChannelCount)
	}
	l.sessionCounts[channel]++
	return func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if l.sessionCounts[channel]--; l.sessionCounts[channel] == 0 {
			delete(l.sessionCounts, channel)
		}
	}, nil
}
